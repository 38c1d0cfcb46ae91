//! Gives a bucket's passing troubles the form in which every layer above knows to ask again.

use std::io;

use async_trait::async_trait;
use aws_runtime::retries::classifiers::{THROTTLING_ERRORS, TRANSIENT_ERRORS};
use futures_util::stream;
use http_body::Frame;
use http_body_util::StreamBody;
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody,
        HttpService,
    },
};
use reqwest::{
    Method, StatusCode,
    header::{CONTENT_TYPE, ETAG},
};

use super::failure::code_in;
use crate::object_url::Store;

/// Wraps a connector, or a client that it has made.
#[derive(Debug)]
pub struct PassingErrors<T>(pub T, pub Store);

impl<T: HttpConnector> HttpConnector for PassingErrors<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = self.0.connect(options)?;
        Ok(if self.1.is_web() { client } else { HttpClient::new(PassingErrors(client, self.1)) })
    }
}

#[async_trait]
impl HttpService for PassingErrors<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let method = request.method().clone();
        let (mut head, body) = self.0.execute(request).await?.into_parts();
        let is_html =
            head.headers.get(CONTENT_TYPE).is_some_and(|it| it.as_bytes().starts_with(b"text/html"));
        // Every object in a bucket has an ETag. The replies to a GET are checked against what it asks for.
        let may_be_a_page =
            head.status.is_success() && method != Method::GET && !head.headers.contains_key(ETAG);
        if !may_be_a_page && !matches!(head.status.as_u16(), 400 | 403) {
            return Ok(HttpResponse::from_parts(head, body));
        }
        let bytes = match body.bytes().await {
            Ok(bytes) => bytes,
            Err(error) => {
                let broken = StreamBody::new(stream::iter([Err::<Frame<_>, _>(error)]));
                return Ok(HttpResponse::from_parts(head, HttpResponseBody::new(broken)));
            }
        };
        let text = String::from_utf8_lossy(&bytes);
        // Some imitations of S3 call all their answers HTML.
        if may_be_a_page && (is_html && method == Method::HEAD || text.to_ascii_lowercase().contains("<html"))
        {
            let cause = io::Error::other("a page comes in place of the store's answer");
            return Err(HttpError::new(HttpErrorKind::Interrupted, cause));
        }
        if head.status.is_client_error() {
            head.status = code_in(&text).and_then(status_of_a_passing_error).unwrap_or(head.status);
        }
        Ok(HttpResponse::from_parts(head, bytes.into()))
    }
}

/// For the codes after which Amazon's own clients ask again. S3 passes some on from its service for keys.
fn status_of_a_passing_error(code: &str) -> Option<StatusCode> {
    let code = code.trim_start_matches("KMS.");
    let throttles = THROTTLING_ERRORS.contains(&code).then_some(StatusCode::TOO_MANY_REQUESTS);
    throttles.or(TRANSIENT_ERRORS.contains(&code).then_some(StatusCode::REQUEST_TIMEOUT))
}
