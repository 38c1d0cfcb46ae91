//! Makes the answers of ordinary servers acceptable to object_store, which is stricter than HTTP.

use async_trait::async_trait;
use bytes::Bytes;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService},
};
use reqwest::{
    Method, StatusCode,
    header::{
        ACCEPT_ENCODING, CONTENT_LENGTH, CONTENT_RANGE, HeaderMap, HeaderValue, LAST_MODIFIED, RANGE,
        RETRY_AFTER,
    },
};

use crate::object_url::Store;

/// Wraps a connector, or a client that it has made.
#[derive(Debug)]
pub struct Tolerant<T>(pub T, pub Store);

impl<T: HttpConnector> HttpConnector for Tolerant<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Tolerant(self.0.connect(options)?, self.1)))
    }
}

#[async_trait]
impl HttpService for Tolerant<HttpClient> {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Self(client, store) = self;
        // Otherwise Google unpacks an object that is stored with this encoding, and ignores the range.
        if *store == Store::Google && request.method().is_safe() && request.uri().query().is_none() {
            request.headers_mut().insert(ACCEPT_ENCODING, HeaderValue::from_static("gzip"));
        }
        let web_head = (store.is_web() && request.method() == Method::HEAD).then(|| request.clone());
        let mut reply = client.execute(request).await?;
        if let Some(request) = web_head.filter(|_| is_no_answer_to_a_head(&reply)) {
            reply = head_by_a_get(client, request).await?;
        }
        mend_headers(reply.headers_mut());
        Ok(reply)
    }
}

/// A site may redirect to a URL that is signed for GET alone, and need not give a length. A proxy may give that of
/// the empty body.
fn is_no_answer_to_a_head(reply: &HttpResponse) -> bool {
    match reply.status().as_u16() {
        200 => reply.headers().get(CONTENT_LENGTH).is_none_or(|length| length == "0"),
        status => matches!(status, 403 | 405 | 501) && !reply.headers().contains_key(RETRY_AFTER),
    }
}

/// Asks for the first byte, and returns what a HEAD would have.
async fn head_by_a_get(client: &HttpClient, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
    *request.method_mut() = Method::GET;
    request.headers_mut().insert(RANGE, HeaderValue::from_static("bytes=0-0"));
    let (mut head, _) = client.execute(request).await?.into_parts();
    let range = head.headers.remove(CONTENT_RANGE);
    let length = range.and_then(|range| range.to_str().ok()?.rsplit_once('/')?.1.parse::<u64>().ok());
    // Only an empty file has no first byte.
    let length = length.or((head.status == StatusCode::RANGE_NOT_SATISFIABLE).then_some(0));
    if let (206, Some(length)) | (416, Some(length @ 0)) = (head.status.as_u16(), length) {
        head.status = StatusCode::OK;
        head.headers.insert(CONTENT_LENGTH, length.into());
    }
    Ok(HttpResponse::from_parts(head, Bytes::new().into()))
}

/// object_store fails on a header that is not ASCII, such as a file's name with an accent, and on a date in `UTC`.
fn mend_headers(headers: &mut HeaderMap) {
    for (name, value) in headers {
        let mended = match value.to_str() {
            Err(_) => value.as_bytes().escape_ascii().to_string(),
            Ok(date) if name == LAST_MODIFIED && date.ends_with("UTC") => date.replace("UTC", "GMT"),
            Ok(_) => continue,
        };
        *value = HeaderValue::try_from(mended).expect("it is printable ASCII");
    }
}
