//! Lets Amazon's library use our HTTP client, so that it needs no TLS of its own and obeys `Retry-After`.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use aws_smithy_runtime_api::client::{
    http::{HttpClient, HttpConnector, HttpConnectorFuture, HttpConnectorSettings, SharedHttpConnector},
    orchestrator::{HttpRequest, HttpResponse},
    result::ConnectorError,
    runtime_components::RuntimeComponents,
};
use aws_smithy_types::body::SdkBody;
use bytes::Bytes;
use reqwest::StatusCode;

use super::{ANSWER_WITHIN, LoginError};

#[derive(Clone, Debug)]
pub struct AmazonHttp {
    client: object_store::client::HttpClient,
    timeout: Duration,
    last_failure: Arc<Mutex<Option<LoginError>>>,
}

impl AmazonHttp {
    pub fn new(client: object_store::client::HttpClient) -> Self {
        Self { client, timeout: ANSWER_WITHIN, last_failure: Arc::default() }
    }

    /// How the last request failed, if it did. The library's errors do not say whether to try again.
    pub fn last_failure(&self) -> Option<LoginError> {
        self.last_failure.lock().unwrap().clone()
    }

    async fn exchange(
        &self,
        request: HttpRequest,
    ) -> Result<HttpResponse, Box<dyn std::error::Error + Send + Sync>> {
        *self.last_failure.lock().unwrap() = Some(LoginError::NoAnswer);
        let request = request
            .try_into_http1x()?
            .map(|body| Bytes::copy_from_slice(body.bytes().unwrap_or_default()).into());
        let (head, body) = self.client.execute(request).await?.into_parts();
        let body = body.bytes().await?;
        let status = meant_status(head.status, &String::from_utf8_lossy(&body));
        let mut reply = HttpResponse::new(head.status.into(), SdkBody::from(body));
        *reply.headers_mut() = head.headers.try_into()?;
        *self.last_failure.lock().unwrap() = (!status.is_success()).then_some(LoginError::Status(status));
        Ok(reply)
    }
}

/// STS answers 400 also when it throttles, or cannot reach the identity's provider. Only the error's code tells.
fn meant_status(status: StatusCode, body: &str) -> StatusCode {
    let has_code = |codes: &[&str]| codes.iter().any(|code| body.contains(&format!("<Code>{code}")));
    match status {
        StatusCode::BAD_REQUEST if has_code(&["Throttling", "RequestLimitExceeded"]) => {
            StatusCode::TOO_MANY_REQUESTS
        }
        StatusCode::BAD_REQUEST if has_code(&["IDPCommunicationError"]) => StatusCode::BAD_GATEWAY,
        _ => status,
    }
}

impl HttpClient for AmazonHttp {
    fn http_connector(&self, settings: &HttpConnectorSettings, _: &RuntimeComponents) -> SharedHttpConnector {
        // These are short for the metadata service, which most machines lack.
        let asked =
            settings.connect_timeout().zip(settings.read_timeout()).map(|(connect, read)| connect + read);
        SharedHttpConnector::new(Self { timeout: asked.unwrap_or(self.timeout), ..self.clone() })
    }
}

impl HttpConnector for AmazonHttp {
    fn call(&self, request: HttpRequest) -> HttpConnectorFuture {
        let http = self.clone();
        HttpConnectorFuture::new(async move {
            let reply = tokio::time::timeout(http.timeout, http.exchange(request)).await;
            reply.map_err(|late| ConnectorError::timeout(late.into()))?.map_err(ConnectorError::io)
        })
    }
}
