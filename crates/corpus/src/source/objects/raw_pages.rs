//! Checks that the answer to a listing is a whole page of one. object_store takes any XML for an empty last page.
//!
//! Also reads from the page's text what object_store drops: that more follows, which a store that knows just the first
//! version of ListObjects says with no token, and that a key ends in a slash.

use std::{
    io, mem,
    sync::{Arc, Mutex},
};

use async_trait::async_trait;
use object_store::{
    ClientOptions, ObjectMeta,
    client::{HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService},
};
use quick_xml::{Reader, events::Event};
use reqwest::StatusCode;
use serde::Deserialize;

use super::connections::SharedPools;

/// Keeps the last page, so pages must be asked for one at a time.
#[derive(Clone, Debug, Default)]
pub struct RawPages(Arc<Mutex<RawPage>>);

#[derive(Debug, Default)]
pub struct RawPage {
    pub is_truncated: bool,
    /// The answer was 404.
    pub is_missing: bool,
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
        Self {
            is_truncated: xml.contains("<IsTruncated>true<"),
            is_missing: false,
            folders: folders.collect(),
        }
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
        let client = SharedPools.connect(options)?;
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
        let Some(kind) = ListingKind::asked_by(&request) else { return self.client.execute(request).await };
        let response = self.client.execute(request).await?;
        if !response.status().is_success() {
            let is_missing = response.status() == StatusCode::NOT_FOUND;
            *self.raw_pages.0.lock().unwrap() = RawPage { is_missing, ..RawPage::default() };
            return Ok(response);
        }
        let (mut head, body) = response.into_parts();
        let mut page = body.bytes().await?;
        if kind.is_a_whole_page(&page) {
            *self.raw_pages.0.lock().unwrap() = RawPage::of(&String::from_utf8_lossy(&page));
        } else if kind == ListingKind::WebDav && head.status != StatusCode::MULTI_STATUS {
            // A server without WebDAV may answer any request with a web page.
            head.status = StatusCode::METHOD_NOT_ALLOWED;
            page.clear();
        } else {
            // object_store asks again after this kind of error.
            return Err(HttpError::new(
                HttpErrorKind::Interrupted,
                io::Error::other("its answer is no listing"),
            ));
        }
        Ok(HttpResponse::from_parts(head, page.into()))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum ListingKind {
    /// Google's too.
    S3,
    Azure,
    WebDav,
}

impl ListingKind {
    fn asked_by(request: &HttpRequest) -> Option<Self> {
        let has = |pair| request.uri().query().is_some_and(|query| query.split('&').any(|it| it == pair));
        match request.method().as_str() {
            "PROPFIND" => Some(Self::WebDav),
            _ if has("list-type=2") => Some(Self::S3),
            _ => has("comp=list").then_some(Self::Azure),
        }
    }

    /// Stores that imitate S3 have several names for the root, such as `ListObjectsV2Output`.
    fn is_root(self, name: &[u8]) -> bool {
        match self {
            Self::S3 => name.starts_with(b"ListBucket") || name.starts_with(b"ListObjects"),
            Self::Azure => name == b"EnumerationResults",
            Self::WebDav => name == b"multistatus",
        }
    }

    /// Whether the text has this kind's root, comes to that root's end, and reports no error on the way.
    fn is_a_whole_page(self, xml: &[u8]) -> bool {
        let (mut reader, mut depth) = (Reader::from_reader(xml), 0);
        loop {
            match reader.read_event() {
                Ok(Event::Start(tag)) if depth == 0 && !self.is_root(tag.local_name().as_ref()) => {
                    return false;
                }
                Ok(Event::Start(tag)) if tag.local_name().as_ref() == b"Error" => return false,
                Ok(Event::Start(_)) => depth += 1,
                Ok(Event::End(_)) if depth == 1 => return true,
                Ok(Event::End(_)) => depth -= 1,
                Ok(Event::Empty(_)) if depth == 0 => return false,
                Ok(Event::Eof) | Err(_) => return false,
                Ok(_) => {}
            }
        }
    }
}
