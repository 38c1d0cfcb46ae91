//! Notices a listing that says that more follows. object_store goes only by the token for the next page, which a
//! store that knows just the first version of ListObjects never gives.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
    },
};

/// Pages must be asked for one at a time.
#[derive(Clone, Debug, Default)]
pub struct Truncation(Arc<AtomicBool>);

impl Truncation {
    pub fn is_last_page_cut(&self) -> bool {
        self.0.load(Relaxed)
    }
}

impl HttpConnector for Truncation {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(Watched { client, truncation: self.clone() }))
    }
}

#[derive(Debug)]
struct Watched {
    client: HttpClient,
    truncation: Truncation,
}

#[async_trait]
impl HttpService for Watched {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type=2"));
        let response = self.client.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let page = body.bytes().await?;
        self.truncation.0.store(String::from_utf8_lossy(&page).contains("<IsTruncated>true<"), Relaxed);
        Ok(HttpResponse::from_parts(head, page.into()))
    }
}
