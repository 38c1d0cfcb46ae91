//! Asks a store whether it serves, to this machine, the request that another process waits for.

use object_store::{GetOptions, list::PaginatedListOptions};

use super::{
    awaited::{StoreRequest, Wanted},
    client::block_on,
    source::Objects,
};
use crate::{Location, source::Patience};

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
