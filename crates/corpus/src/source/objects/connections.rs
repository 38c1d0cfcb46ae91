//! The bottom of every client: the process's pools of connections, and when a request counts as silent.

use std::{
    collections::BTreeMap,
    io,
    pin::pin,
    sync::{Arc, Mutex, OnceLock, Weak},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::future::{Either, select};
use http_body_util::BodyExt;
use object_store::{
    ClientConfigKey, ClientOptions, PutPayload,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
        ReqwestConnector,
    },
};
use reqwest::{Method, header::CONTENT_LENGTH};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

/// A smaller body takes no time worth counting.
const LEAST_UPLOAD_BYTES: usize = 16 << 10;
const LEAST_BYTES_PER_S: f64 = 8e3;
/// Sockets and proxies may hold so much of an upload, and nothing shows how far that has come.
const MOST_BUFFERED_BYTES: usize = 8 << 20;
/// What they hold is given the time that it takes at this rate.
const LEAST_BUFFERED_BYTES_PER_S: f64 = 64e3;

/// By their settings. A pool for each client would keep a set of idle sockets for each source of a corpus.
static POOLS: Mutex<BTreeMap<String, Weak<Pool>>> = Mutex::new(BTreeMap::new());

#[derive(Debug)]
pub struct SharedPools;

#[derive(Debug)]
struct Pool {
    options: ClientOptions,
    client: HttpClient,
    /// It has no read timeout, since reqwest's runs from the start of a request, and so covers all of its upload.
    for_uploads: OnceLock<HttpClient>,
}

#[derive(Debug)]
struct Connections(Arc<Pool>);

impl HttpConnector for SharedPools {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let (mut pools, settings) = (POOLS.lock().unwrap(), format!("{options:?}"));
        let pool = match pools.get(&settings).and_then(Weak::upgrade) {
            Some(pool) => pool,
            None => {
                let client = ReqwestConnector::default().connect(options)?;
                Arc::new(Pool { options: options.clone(), client, for_uploads: OnceLock::new() })
            }
        };
        pools.insert(settings, Arc::downgrade(&pool));
        Ok(HttpClient::new(Connections(pool)))
    }
}

#[async_trait]
impl HttpService for Connections {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Pool { options, client, for_uploads } = &*self.0;
        let is_an_upload =
            request.method() == Method::PUT && request.body().content_length() >= LEAST_UPLOAD_BYTES;
        let read_timeout = is_an_upload.then(|| options.get_config_value(&ClientConfigKey::ReadTimeout));
        let Some(silence) = read_timeout.flatten().and_then(|it| humantime::parse_duration(&it).ok()) else {
            return client.execute(request).await;
        };
        if for_uploads.get().is_none() {
            let made = ReqwestConnector::default().connect(&options.clone().with_read_timeout_disabled());
            _ = for_uploads.set(made.map_err(|error| HttpError::new(HttpErrorKind::Connect, error))?);
        }
        let bytes = request.body().content_length();
        let time_for = |bytes: usize, per_s| silence + Duration::from_secs_f64(bytes as f64 / per_s);
        let patience = Patience {
            to_take_it: time_for(bytes, LEAST_BYTES_PER_S),
            to_answer: time_for(bytes.min(MOST_BUFFERED_BYTES), LEAST_BUFFERED_BYTES_PER_S),
        };
        upload(for_uploads.get().expect("it was just set"), request, patience).await
    }
}

/// How long the other end of an upload is given.
struct Patience {
    /// Only a last resort: reqwest has the kernel end a connection that has taken no byte for 30 s.
    to_take_it: Duration,
    /// From when the connection has taken the last byte.
    to_answer: Duration,
}

/// A piece of an upload. The connection drops it, and so the channel's end, once it has taken all pieces.
struct Piece {
    bytes: Bytes,
    _unsent: mpsc::Sender<()>,
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

async fn upload(
    client: &HttpClient,
    request: HttpRequest,
    patience: Patience,
) -> Result<HttpResponse, HttpError> {
    let ((mut head, mut body), (unsent, mut all_taken)) = (request.into_parts(), mpsc::channel(1));
    head.headers.insert(CONTENT_LENGTH, body.content_length().into());
    let mut pieces = Vec::new();
    while let Some(frame) = body.frame().await {
        let bytes = frame?.into_data().unwrap_or_default();
        pieces.push(Bytes::from_owner(Piece { bytes, _unsent: unsent.clone() }));
    }
    drop(unsent);
    let is_late = async {
        if timeout(patience.to_take_it, all_taken.recv()).await.is_ok() {
            sleep(patience.to_answer).await;
        }
    };
    let silent = || HttpError::new(HttpErrorKind::Timeout, io::Error::other("operation timed out"));
    let reply = client.execute(HttpRequest::from_parts(head, PutPayload::from_iter(pieces).into()));
    let Either::Left((reply, _)) = select(pin!(reply), pin!(is_late)).await else { return Err(silent()) };
    let (head, body) = reply?.into_parts();
    let bytes = timeout(patience.to_answer, body.bytes()).await.map_err(|_| silent())??;
    Ok(HttpResponse::from_parts(head, bytes.into()))
}

#[cfg(test)]
mod tests {
    use std::{net::TcpListener, thread};

    use super::*;
    use crate::source::objects::client::block_on;

    #[test]
    fn the_wait_for_an_uploads_answer_begins_once_all_of_it_has_been_taken() {
        const BYTES: u64 = 64 << 20;
        let (listener, to_answer) = (TcpListener::bind("127.0.0.1:0").unwrap(), Duration::from_millis(100));
        let mut request = HttpRequest::new(vec![0; BYTES as usize].into());
        *request.uri_mut() = format!("http://{}/", listener.local_addr().unwrap()).parse().unwrap();
        *request.method_mut() = Method::PUT;
        let slow_and_then_silent = thread::spawn(move || {
            let mut stream = listener.accept().unwrap().0;
            thread::sleep(5 * to_answer);
            io::copy(&mut stream, &mut io::sink()).unwrap()
        });
        let options = ClientOptions::new().with_allow_http(true).with_timeout_disabled();
        let client = ReqwestConnector::default().connect(&options).unwrap();
        let patience = Patience { to_take_it: Duration::from_secs(3600), to_answer };
        assert_eq!(block_on(upload(&client, request, patience)).unwrap_err().kind(), HttpErrorKind::Timeout);
        assert!(slow_and_then_silent.join().unwrap() > BYTES);
    }
}
