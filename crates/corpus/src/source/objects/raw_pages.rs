//! Reads from the text of a listing's page what object_store drops: that more follows, which a store that knows just
//! the first version of ListObjects says with no token, and that a key ends in a slash.

use std::{
    mem,
    sync::{Arc, Mutex},
};

use async_trait::async_trait;
use object_store::{
    ClientOptions, ObjectMeta,
    client::{
        HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
    },
};
use serde::Deserialize;

/// Keeps the last page, so pages must be asked for one at a time.
#[derive(Clone, Debug, Default)]
pub struct RawPages(Arc<Mutex<RawPage>>);

#[derive(Debug, Default)]
pub struct RawPage {
    pub is_truncated: bool,
    /// The objects whose keys end in a slash.
    folders: Vec<Contents>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Contents {
    key: String,
    size: u64,
}

impl RawPages {
    pub fn take_last(&self) -> RawPage {
        mem::take(&mut self.0.lock().unwrap())
    }
}

impl RawPage {
    fn of(xml: &str) -> Self {
        let objects = xml.split_inclusive("</Contents>").filter(|object| object.contains("/</Key>"));
        let folders = objects.filter_map(|it| quick_xml::de::from_str(&it[it.find("<Contents>")?..]).ok());
        Self { is_truncated: xml.contains("<IsTruncated>true<"), folders: folders.collect() }
    }

    /// `objects` are this page's. A file `a` is listed before a folder `a/`, and under the same name.
    pub fn drop_folders(&self, objects: &mut Vec<ObjectMeta>) {
        for Contents { key, size } in &self.folders {
            let is_it =
                |it: &ObjectMeta| it.size == *size && key.strip_suffix('/') == Some(it.location.as_ref());
            if let Some(index) = objects.iter().rposition(is_it) {
                objects.remove(index);
            }
        }
    }
}

impl HttpConnector for RawPages {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(Watched { client, raw_pages: self.clone() }))
    }
}

#[derive(Debug)]
struct Watched {
    client: HttpClient,
    raw_pages: RawPages,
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
        *self.raw_pages.0.lock().unwrap() = RawPage::of(&String::from_utf8_lossy(&page));
        Ok(HttpResponse::from_parts(head, page.into()))
    }
}
