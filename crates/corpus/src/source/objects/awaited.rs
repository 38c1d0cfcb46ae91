//! The request that a process waits to have served. Only if the store serves just that one to another machine is the
//! process cut off: an outage may be of one object, or of one kind of request.

use std::{ops::Range, sync::Mutex};

use object_store::{GetOptions, GetRange, path::Path};
use serde::{Deserialize, Serialize};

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
