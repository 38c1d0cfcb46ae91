//! Makes each PUT to a web server conditional on there being no such file, which object_store cannot ask of one.

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService},
};
use reqwest::{
    Method,
    header::{HeaderValue, IF_NONE_MATCH},
};

/// Wraps a connector, or a client that it has made.
#[derive(Debug)]
pub struct CreateOnly<T>(pub T);

impl<T: HttpConnector> HttpConnector for CreateOnly<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(CreateOnly(self.0.connect(options)?)))
    }
}

#[async_trait]
impl HttpService for CreateOnly<HttpClient> {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method() == Method::PUT {
            request.headers_mut().insert(IF_NONE_MATCH, HeaderValue::from_static("*"));
        }
        self.0.execute(request).await
    }
}
