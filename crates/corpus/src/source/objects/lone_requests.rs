//! What the requests for a manifest, and for the files beside it, need and object_store cannot ask for.

use std::io;

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService},
};
use reqwest::{
    Method, StatusCode,
    header::{AGE, CACHE_CONTROL, HeaderValue, IF_NONE_MATCH},
};

use crate::{object_url::Store, parallel::unique_number};

/// Stands for a 501 in answer to a write's condition. object_store would take that for an outage, and ask ten times more.
pub const TAKES_NO_CONDITION: u16 = 417;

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
    async fn past_caches(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_stored = |reply: &HttpResponse| reply.headers().get(AGE).is_some_and(|age| age != "0");
        request.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-cache"));
        let mut reply = self.0.execute(request.clone()).await?;
        if is_stored(&reply) && self.1.is_web() {
            let unique = format!("{}?{:x}", request.uri(), unique_number());
            *request.uri_mut() =
                unique.parse().map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?;
            reply = self.0.execute(request).await?;
        }
        if is_stored(&reply) {
            let cause = "a cache answers in its place, and may hide a takedown. Give the store's own URL";
            return Err(HttpError::new(HttpErrorKind::Unknown, io::Error::other(cause)));
        }
        Ok(reply)
    }
}
