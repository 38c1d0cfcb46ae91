//! What the requests for a manifest, and for the files beside it, need and object_store cannot ask for.

use std::time::Instant;

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService},
};
use reqwest::{
    Method, StatusCode,
    header::{AGE, CACHE_CONTROL, HeaderValue, IF_NONE_MATCH},
};

use crate::{object_url::Store, parallel::unique_number};

/// Stands for a 501 in answer to a write's condition. object_store would take that for an outage, and ask ten times more.
pub const TAKES_NO_CONDITION: u16 = 417;

/// Stands for an answer from a cache that says that there is no such object.
pub const ABSENT_FROM_A_CACHE: u16 = 424;

/// What a client is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// Its requests go as they are.
    ReadingACorpus,
    /// No cache may answer it, and it writes only objects that are new.
    Creating,
    /// No cache may answer it.
    Replacing,
}

/// Wraps a connector, or a client that it has made.
#[derive(Debug)]
pub struct LoneRequests<T>(pub T, pub Store, pub Purpose);

impl<T: HttpConnector> HttpConnector for LoneRequests<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = self.0.connect(options)?;
        Ok(match self.2 {
            Purpose::ReadingACorpus => client,
            purpose => HttpClient::new(LoneRequests(client, self.1, purpose)),
        })
    }
}

#[async_trait]
impl HttpService for LoneRequests<HttpClient> {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Self(client, store, purpose) = self;
        if request.method().is_safe() {
            return self.past_caches(request).await;
        }
        // object_store renames by a copy, which a reader may see half done.
        if request.method() == "COPY" {
            *request.method_mut() = Method::from_bytes(b"MOVE").expect("it is a token");
        }
        let ends_parts = *store == Store::S3
            && request.method() == Method::POST
            && request.uri().query().is_some_and(|it| it.contains("uploadId="));
        // An upload in parts looks for the object just before it ends, so it may do without the condition.
        let unconditional = ends_parts.then(|| request.clone());
        if *purpose == Purpose::Creating && (ends_parts || store.is_web() && request.method() == Method::PUT)
        {
            // S3 lets the header go unsigned.
            request.headers_mut().insert(IF_NONE_MATCH, HeaderValue::from_static("*"));
        }
        let is_conditional = request.headers().contains_key(IF_NONE_MATCH);
        let mut reply = client.execute(request).await?;
        if is_conditional && reply.status() == StatusCode::NOT_IMPLEMENTED {
            if let Some(request) = unconditional {
                return client.execute(request).await;
            }
            *reply.status_mut() = StatusCode::from_u16(TAKES_NO_CONDITION).expect("it is a status");
        }
        Ok(reply)
    }
}

impl LoneRequests<HttpClient> {
    /// An answer with an age says nothing of the present. A cache that ignores `no-cache` may still tell queries apart.
    /// Some give no age, so a web server is never taken at its first word that a file is missing.
    async fn past_caches(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let began = Instant::now();
        // A cache may count the time that the store took to answer, and round it up.
        let is_stored = |reply: &HttpResponse| {
            let age_s = reply.headers().get(AGE).and_then(|it| it.to_str().ok()?.parse::<u64>().ok());
            age_s > Some(began.elapsed().as_secs() + 1)
        };
        request.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-cache"));
        let mut reply = self.0.execute(request.clone()).await?;
        if (is_stored(&reply) || reply.status() == StatusCode::NOT_FOUND)
            && self.1.is_web()
            && let Ok(unique) = format!("{}?{:x}", request.uri(), unique_number()).parse()
        {
            *request.uri_mut() = unique;
            let second = self.0.execute(request).await?;
            // A server may take no queries.
            if is_stored(&reply) || !matches!(second.status().as_u16(), 400 | 401 | 403 | 405 | 501) {
                reply = second;
            }
        }
        if is_stored(&reply) && matches!(reply.status().as_u16(), 403 | 404) {
            *reply.status_mut() = StatusCode::from_u16(ABSENT_FROM_A_CACHE).expect("it is a status");
        }
        Ok(reply)
    }
}
