//! A prefix in an S3-compatible bucket, or one shard there.

mod client;
mod failure;
mod traffic;

use std::{sync::Arc, time::Duration};

use client::block_on;
use failure::Failure;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{
    GetOptions, GetResult, ObjectMeta, ObjectStore, ObjectStoreExt,
    aws::AmazonS3,
    list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore},
    path::Path,
};

use self::traffic::Traffic;
use super::interface::{DistantSource, File, Part, Reads, Source, Stamp};
use crate::{Change, CorpusError, Location, S3Prefix, file_kind::FileKind, filter::Filter, key::printable};

/// Threads for reads of megabytes, each of which holds that much memory.
const LARGE_READS: usize = 32;
/// Of one call to read ahead. A request that only waits for its turn takes kilobytes too.
const BEGUN_READS: usize = 128;
/// For a listing that lacks ETags.
const LISTING_HEADS: usize = 32;
const CUT_SHORT_ATTEMPTS: u32 = 3;

#[derive(Clone)]
pub struct Bucket {
    location: Location,
    store: AmazonS3,
    traffic: Arc<Traffic>,
    /// `s3://bucket/`
    url: String,
    /// Keys are relative to this. Empty, or ends in a slash.
    root: String,
    /// The shard's name, if the corpus is one shard and not all of `root`.
    only: Option<String>,
}

impl Bucket {
    pub fn new(at: &S3Prefix) -> Result<Self, CorpusError> {
        let location = Location::S3(at.clone());
        let traffic = Arc::new(Traffic::new());
        let store = client::connect(&at.bucket, traffic.most_reads).map_err(|cause| {
            CorpusError::unusable(
                location.to_string(),
                format!("cannot be opened: {cause}"),
                failure::SETTINGS,
            )
        })?;
        let (root, only) = if FileKind::by_name(at.prefix.as_bytes()) == FileKind::Tar {
            let (root, name) = at.prefix.split_at(at.prefix.rfind('/').map_or(0, |slash| slash + 1));
            (root.into(), Some(name.into()))
        } else {
            (if at.prefix.is_empty() { String::new() } else { format!("{}/", at.prefix) }, None)
        };
        Ok(Self { location, store, traffic, url: format!("s3://{}/", at.bucket), root, only })
    }

    fn object(&self, path: &[u8]) -> Result<Path, CorpusError> {
        let path_text =
            str::from_utf8(path).ok().filter(|&text| self.only.as_ref().is_none_or(|only| only == text));
        let object = path_text.and_then(|text| Path::parse(format!("{}{text}", self.root)).ok());
        object.ok_or_else(|| self.changed(path, Change::Removed))
    }

    async fn page(&self, page_token: Option<String>) -> Result<PaginatedListResult, CorpusError> {
        let options = PaginatedListOptions { page_token, ..Default::default() };
        let prefix = Some(self.root.as_str()).filter(|root| !root.is_empty());
        let page = again_if_cut_short(|| self.store.list_paginated(prefix, options.clone())).await;
        page.map_err(|error| Failure::from(error).about(self.location.to_string()))
    }

    /// `None` for what is not a file of the corpus.
    async fn describe(&self, listed: ObjectMeta, filter: &Filter) -> Result<Option<File>, CorpusError> {
        let path = listed.location.as_ref().strip_prefix(&self.root).unwrap_or_default().as_bytes();
        if path.is_empty() || filter.excludes(path) {
            return Ok(None);
        }
        if listed.size > 0 && listed.e_tag.is_some() {
            return Ok(Some(File { path: path.into(), stamp: stamp(&listed) }));
        }
        // Some stores list no ETags. And the marker "folder/" that consoles create is listed as an empty
        // object "folder"; only asking for it tells it from a real one.
        Ok(self.head(path).await?.filter(|file| file.stamp.bytes == listed.size || listed.size > 0))
    }

    async fn head(&self, path: &[u8]) -> Result<Option<File>, CorpusError> {
        match self.store.head(&self.object(path)?).await.map_err(Failure::from) {
            Ok(meta) => Ok(Some(File { path: path.into(), stamp: stamp(&meta) })),
            Err(Failure { status: Some(404), .. }) => Ok(None),
            Err(failure) => Err(failure.about(self.name(path))),
        }
    }

    async fn list_prefix(&self, filter: &Filter, found: &(dyn Fn(File) + Sync)) -> Result<(), CorpusError> {
        let mut token = None;
        loop {
            let page = self.page(token).await?;
            let files = stream::iter(page.result.objects).map(|listed| self.describe(listed, filter));
            let files: Vec<_> = files.buffer_unordered(LISTING_HEADS).try_collect().await?;
            files.into_iter().flatten().for_each(found);
            token = page.page_token;
            if token.is_none() {
                return Ok(());
            }
        }
    }

    /// A store that turns this request away while it serves others is not down, only busy.
    async fn get(&self, object: &Path, options: &GetOptions) -> Result<GetResult, Failure> {
        loop {
            let served = self.traffic.served();
            match self
                .traffic
                .hedged(|| again_if_cut_short(|| self.store.get_opts(object, options.clone())))
                .await
                .map_err(Failure::from)
            {
                Err(Failure { status: Some(429 | 503), .. }) if self.traffic.served() > served => {}
                reply => return reply,
            }
        }
    }

    async fn read(&self, file: &File, offset: u64, mut into: &mut [u8]) -> Result<(), CorpusError> {
        // HTTP has no empty range.
        if into.is_empty() {
            return Ok(());
        }
        let failed = |failure| match failure {
            Failure { status: Some(404), .. } => self.changed(&file.path, Change::Removed),
            Failure { status: Some(412), .. } => self.changed(&file.path, Change::Modified),
            Failure { status: Some(416), .. } => self.changed(&file.path, Change::Truncated),
            failure => failure.about(self.name(&file.path)),
        };
        let etag = str::from_utf8(&file.stamp.version).ok();
        let options = GetOptions {
            if_match: etag
                .filter(|etag| !etag.is_empty() && !etag.contains(char::is_control))
                .map(|etag| format!("\"{etag}\"")),
            range: Some((offset..offset + into.len() as u64).into()),
            ..Default::default()
        };
        let _turn = self.traffic.turn().await;
        let reply = self.get(&self.object(&file.path)?, &options).await.map_err(failed)?;
        // Not every store honours If-Match.
        if !file.stamp.admits(&stamp(&reply.meta)) {
            return Err(self.changed(&file.path, Change::Modified));
        }
        let wrong_length = || CorpusError::Unavailable {
            name: self.name(&file.path),
            cause: "the reply had the wrong length".into(),
        };
        let mut body = reply.into_stream();
        while let Some(piece) = body.try_next().await.map_err(Failure::from).map_err(failed)? {
            into.split_off_mut(..piece.len()).ok_or_else(wrong_length)?.copy_from_slice(&piece);
        }
        if into.is_empty() { Ok(()) } else { Err(wrong_length()) }
    }

    async fn read_part(&self, part: Result<Part, CorpusError>) -> Result<Vec<u8>, CorpusError> {
        let (file, range) = part?;
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.read(&file, range.start, &mut bytes).await.map(|()| bytes)
    }
}

/// object_store does not ask again if a listing breaks off, or the text of an error, whose status is then lost.
async fn again_if_cut_short<T, F>(ask: impl Fn() -> F) -> object_store::Result<T>
where
    F: Future<Output = object_store::Result<T>>,
{
    let mut attempt = 1;
    loop {
        match ask().await {
            Err(error) if attempt < CUT_SHORT_ATTEMPTS && error.to_string().contains("response body") => {}
            reply => return reply,
        }
        tokio::time::sleep(Duration::from_millis(100) * attempt).await;
        attempt += 1;
    }
}

impl DistantSource for Bucket {
    fn most_reads(&self) -> usize {
        self.traffic.most_reads
    }

    fn read_ahead(&self, parts: Vec<Result<Part, CorpusError>>, done: Box<dyn FnOnce(Reads) + Send>) {
        let bucket = self.clone();
        client::spawn(async move {
            let mut reads = Reads::with_capacity(parts.len());
            let mut replies = stream::iter(parts).map(|part| bucket.read_part(part)).buffered(BEGUN_READS);
            while !reads.last().is_some_and(Result::is_err)
                && let Some(read) = replies.next().await
            {
                reads.push(read);
            }
            done(reads);
        });
    }
}

/// Some stores quote an ETag in a reply's header but not in a listing.
fn stamp(meta: &ObjectMeta) -> Stamp {
    Stamp { bytes: meta.size, version: meta.e_tag.as_deref().unwrap_or_default().trim_matches('"').into() }
}

impl Source for Bucket {
    fn location(&self) -> &Location {
        &self.location
    }

    fn list(&self, filter: &Filter, found: &(dyn Fn(File) + Sync)) -> Result<(), CorpusError> {
        let Some(name) = &self.only else { return block_on(self.list_prefix(filter, found)) };
        let shard = block_on(self.head(name.as_bytes()))?;
        shard.map(found).ok_or_else(|| CorpusError::NoCorpus { corpus: self.location.to_string() })
    }

    fn read_at(&self, file: &File, offset: u64, into: &mut [u8]) -> Result<(), CorpusError> {
        block_on(self.read(file, offset, into))
    }

    fn name(&self, path: &[u8]) -> String {
        printable(&[self.url.as_bytes(), self.root.as_bytes(), path].concat())
    }

    fn useful_concurrency(&self) -> usize {
        LARGE_READS
    }

    fn distant(&self) -> Option<&dyn DistantSource> {
        Some(self)
    }

    fn scan_bytes(&self) -> usize {
        4 << 20
    }
}
