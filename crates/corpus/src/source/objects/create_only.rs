//! Makes writes conditional on there being no such object, where object_store cannot ask for that.

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService},
};
use reqwest::{
    Method, StatusCode,
    header::{CACHE_CONTROL, HeaderValue, IF_NONE_MATCH},
};

/// Wraps a connector, or a client that it has made. The function picks the requests that make an object.
#[derive(Debug)]
pub struct CreateOnly<T>(T, fn(&HttpRequest) -> bool);

impl<T> CreateOnly<T> {
    /// An object that may not be cached is one that is meant to be replaced.
    pub fn on_a_web_server(connector: T) -> Self {
        Self(connector, |request| {
            request.method() == Method::PUT && !request.headers().contains_key(CACHE_CONTROL)
        })
    }

    /// For the request that ends an upload in parts. S3 lets the header go unsigned.
    pub fn in_s3(connector: T) -> Self {
        Self(connector, |request| {
            request.method() == Method::POST
                && request.uri().query().is_some_and(|it| it.contains("uploadId="))
        })
    }
}

impl<T: HttpConnector> HttpConnector for CreateOnly<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(CreateOnly(self.0.connect(options)?, self.1)))
    }
}

#[async_trait]
impl HttpService for CreateOnly<HttpClient> {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if !self.1(&request) {
            return self.0.execute(request).await;
        }
        // An upload in parts looks for the object just before it ends, so it may do without the condition.
        let unconditional = (request.method() == Method::POST).then(|| request.clone());
        request.headers_mut().insert(IF_NONE_MATCH, HeaderValue::from_static("*"));
        match (self.0.execute(request).await?, unconditional) {
            (reply, Some(request)) if reply.status() == StatusCode::NOT_IMPLEMENTED => {
                self.0.execute(request).await
            }
            (reply, _) => Ok(reply),
        }
    }
}
