//! Asks a store whether it serves this machine: at all, or with the request that another process waits for.

use object_store::{GetOptions, ObjectMeta, list::PaginatedListOptions, path::Path};

use super::{
    awaited::{StoreRequest, Wanted},
    client::block_on,
    source::Objects,
};
use crate::{Location, source::Patience};

/// The most entries that are listed to find a file to read, and the most folders that are entered.
const MOST_LOOKED_AT: usize = 100;

impl Location {
    /// Whether all of the corpus is in object stores or on web servers.
    pub fn is_in_stores(&self) -> bool {
        match self {
            Self::Mixture(sources) => sources.iter().all(|it| it.location.is_in_stores()),
            other => matches!(other, Self::Objects(_)),
        }
    }

    /// Whether this machine can find a file in each of the corpus's stores, and read its first byte.
    pub fn can_be_read_from_stores(&self) -> bool {
        match self {
            Self::Mixture(sources) => sources.iter().all(|it| it.location.can_be_read_from_stores()),
            Self::Objects(url) => Objects::new(url, Patience::Reports)
                .is_ok_and(|objects| block_on(objects.read_a_byte(url.root_and_files().1)).is_some()),
            _ => false,
        }
    }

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
    /// `named` has the corpus's files, if its URL names them.
    async fn read_a_byte(&self, named: Option<Vec<String>>) -> Option<()> {
        let object = match named {
            Some(files) => self.object(files.first()?.as_bytes()).ok()?,
            None => self.find_a_file().await?,
        };
        let options = GetOptions { range: Some((0..1).into()), ..Default::default() };
        self.retrier.ask(|| self.client.objects.get_opts(&object, options.clone())).await.ok().map(drop)
    }

    async fn find_a_file(&self) -> Option<Path> {
        let first_in = |objects: Vec<ObjectMeta>| Some(objects.into_iter().find(|it| it.size > 0)?.location);
        if let Some(pages) = &self.client.pages {
            let options = PaginatedListOptions { max_keys: Some(MOST_LOOKED_AT), ..Default::default() };
            let page = self.retrier.ask(|| pages.list_paginated(self.prefix(), options.clone())).await;
            return first_in(page.ok()?.result.objects);
        }
        let mut folders = vec![Path::parse(&self.root).ok()?];
        for _ in 0..MOST_LOOKED_AT {
            let folder = folders.pop()?;
            let listed =
                self.retrier.ask(|| self.client.objects.list_with_delimiter(Some(&folder))).await.ok()?;
            if let Some(file) = first_in(listed.objects) {
                return Some(file);
            }
            folders.extend(listed.common_prefixes);
        }
        None
    }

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
