//! The request that a process waits to have served. Only if the store serves just that one to another machine is the
//! process cut off: an outage may be of one object, or of one kind of request.

use std::{ops::Range, sync::Mutex};

use object_store::{GetOptions, GetRange, list::PaginatedListOptions, path::Path};
use serde::{Deserialize, Serialize};

use super::{Objects, client::block_on};
use crate::{Location, source::Patience};

static AWAITED: Mutex<Option<StoreRequest>> = Mutex::new(None);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreRequest {
    pub(super) url: String,
    pub(super) wanted: Wanted,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wanted {
    /// With no range, only its headers.
    Object {
        key: String,
        range: Option<Range<u64>>,
    },
    Page {
        token: Option<String>,
    },
}

impl Wanted {
    pub fn object(key: &Path, options: &GetOptions) -> Self {
        let range =
            if let Some(GetRange::Bounded(range)) = &options.range { Some(range.clone()) } else { None };
        Self::Object { key: key.to_string(), range }
    }
}

/// One for which this process waits out what looks like an outage.
pub fn awaited_request() -> Option<StoreRequest> {
    AWAITED.lock().unwrap().clone()
}

/// Its request is the awaited one until it is dropped.
pub struct Awaiting(());

impl Awaiting {
    pub fn if_first(request: StoreRequest) -> Option<Self> {
        let mut awaited = AWAITED.lock().unwrap();
        awaited.is_none().then(|| {
            *awaited = Some(request);
            Self(())
        })
    }
}

impl Drop for Awaiting {
    fn drop(&mut self) {
        *AWAITED.lock().unwrap() = None;
    }
}

impl Location {
    /// Makes another machine's request, if it is for a part of this corpus.
    pub fn serves(&self, request: &StoreRequest) -> bool {
        match self {
            Self::Mixture(sources) => sources.iter().any(|it| it.location.serves(request)),
            Self::Objects(url) if url.to_string() == request.url => Objects::new(url, Patience::Reports)
                .is_ok_and(|objects| block_on(objects.try_for(&request.wanted)).is_some()),
            _ => false,
        }
    }
}

impl Objects {
    async fn try_for(&self, wanted: &Wanted) -> Option<()> {
        match wanted.clone() {
            Wanted::Object { key, range } => {
                let object = self.object(key.strip_prefix(&self.root)?.as_bytes()).ok()?;
                let options =
                    GetOptions { head: range.is_none(), range: range.map(Into::into), ..Default::default() };
                self.client.objects.get_opts(&object, options).await.ok().map(drop)
            }
            Wanted::Page { token } => {
                let options = PaginatedListOptions { page_token: token, ..Default::default() };
                self.client.pages.as_ref()?.list_paginated(self.prefix(), options).await.ok().map(drop)
            }
        }
    }
}
