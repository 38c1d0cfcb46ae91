//! One object that is no part of a corpus: a manifest that machines share, or a file beside it.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    fs,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::Path,
    sync::Mutex,
    thread,
    time::Duration,
};

use futures_util::{StreamExt, stream};
use object_store::{
    Attribute, Attributes, ObjectStoreExt, PutMode, PutOptions, WriteMultipart, list::PaginatedListOptions,
    path::Path as Key,
};

use super::{
    Objects,
    client::{self, Client, block_on},
    failure::Failure,
    lone_requests::{Purpose, TAKES_NO_CONDITION},
    versions::stamp,
};
use crate::{
    CorpusError, ObjectUrl,
    parallel::unique_number,
    source::{File, Patience, Source, Stamp},
};

const PART_BYTES: usize = 16 << 20;
/// S3 and Google take no more for one object.
const MOST_PARTS: u64 = 10_000;
const PARTS_AT_ONCE: usize = 2;
/// A larger object goes in parts, where the store takes those.
const MAX_REQUEST_BYTES: u64 = 32 << 20;
const CONFLICT_RETRIES: u32 = 5;
const CONFLICT_PAUSE: Duration = Duration::from_millis(200);
const HEADS_AT_ONCE: usize = 32;

/// By their buckets' addresses. A master looks again and again, and so keeps its login and its connections.
static CLIENTS: Mutex<BTreeMap<(String, Purpose), Client>> = Mutex::new(BTreeMap::new());

/// What is to be written.
#[derive(Clone, Copy)]
pub enum Content<'a> {
    Bytes(&'a [u8]),
    File(&'a fs::File),
}

impl Content<'_> {
    fn size(self) -> io::Result<u64> {
        match self {
            Self::Bytes(bytes) => Ok(bytes.len() as u64),
            Self::File(file) => Ok(file.metadata()?.len()),
        }
    }

    fn part(self, offset: u64, most: u64) -> io::Result<Vec<u8>> {
        let mut part = vec![0; most.min(self.size()? - offset) as usize];
        match self {
            Self::Bytes(bytes) => io::Read::read_exact(&mut &bytes[offset as usize..], &mut part)?,
            Self::File(file) => file.read_exact_at(&mut part, offset)?,
        }
        Ok(part)
    }
}

fn part_bytes_for(object_bytes: u64) -> usize {
    PART_BYTES.max(object_bytes.div_ceil(MOST_PARTS) as usize)
}

fn bucket_of(url: &ObjectUrl, patience: Patience, purpose: Purpose) -> Result<Objects, CorpusError> {
    let bucket = url.of_bucket();
    Objects::through(&bucket, patience, || match CLIENTS.lock().unwrap().entry((url.base(), purpose)) {
        Entry::Occupied(known) => Ok(known.get().clone()),
        Entry::Vacant(new) => Ok(new.insert(client::connect(&bucket, purpose)?).clone()),
    })
}

pub struct LoneObject<'a> {
    url: &'a ObjectUrl,
    patience: Patience,
    bucket: Objects,
}

impl<'a> LoneObject<'a> {
    pub fn new(url: &'a ObjectUrl, patience: Patience) -> Result<Self, CorpusError> {
        Ok(Self { url, patience, bucket: bucket_of(url, patience, Purpose::Creating)? })
    }

    pub fn find(&self) -> Result<Option<File>, CorpusError> {
        block_on(self.bucket.head(self.url.path().as_bytes()))
    }

    /// As [`Self::find`] for each object whose name has one of these extensions too, all at once.
    pub fn find_beside(&self, extensions: &[String]) -> Vec<Result<Option<File>, CorpusError>> {
        let head = async |it: &String| self.bucket.head(self.url.with_extension(it).path().as_bytes()).await;
        block_on(stream::iter(extensions).map(head).buffered(HEADS_AT_ONCE).collect())
    }

    pub fn exists(&self) -> Result<bool, CorpusError> {
        Ok(self.find()?.is_some())
    }

    /// The objects whose names begin with this one's, by what follows it. `None` if the store or the keys allow no such
    /// listing.
    pub fn endings(&self) -> Result<Option<BTreeMap<String, Stamp>>, CorpusError> {
        let Some(pages) = &self.bucket.client.pages else { return Ok(None) };
        let (start, mut endings, mut options) =
            (self.key()?, BTreeMap::new(), PaginatedListOptions::default());
        loop {
            let page =
                self.bucket.retrier.ask(|| pages.list_paginated(Some(start.as_ref()), options.clone()));
            let page = match block_on(page).map_err(|it| it.about(self.url.to_string(), self.url.store)) {
                Err(error) if !error.is_transient() => return Ok(None),
                page => page?,
            };
            for object in &page.result.objects {
                let ending = object.location.as_ref().strip_prefix(start.as_ref());
                endings.extend(ending.map(|it| (it.into(), stamp(object, self.url.store))));
            }
            options.page_token = page.page_token.filter(|token| !token.is_empty());
            if options.page_token.is_none() {
                return Ok((!self.bucket.client.raw_pages.take_last().is_truncated).then_some(endings));
            }
        }
    }

    /// Copies up to `most_bytes` of the version that [`Self::find`] has returned into `file`, which lies at `path`.
    pub fn copy(
        &self,
        object: &File,
        mut file: impl Write,
        path: &Path,
        most_bytes: u64,
    ) -> Result<(), CorpusError> {
        let bytes = object.stamp.bytes.min(most_bytes);
        for offset in (0..bytes).step_by(PART_BYTES) {
            let mut part = vec![0; PART_BYTES.min((bytes - offset) as usize)];
            self.bucket.read_at(object, offset, &mut part).map_err(|error| match error {
                CorpusError::Changed { name, .. } => {
                    CorpusError::Unavailable { name, cause: "it was replaced while it was read".into() }
                }
                other => other,
            })?;
            file.write_all(&part).map_err(CorpusError::writing(path))?;
        }
        Ok(())
    }

    pub fn replace(&self, content: Content) -> Result<(), CorpusError> {
        let bucket = bucket_of(self.url, self.patience, Purpose::Replacing)?;
        self.write(&bucket, &self.key()?, content, false)?.map_err(|it| self.unwritten(it))
    }

    /// Does nothing if somebody else has made it first.
    pub fn create(&self, content: Content) -> Result<(), CorpusError> {
        for retry in 1.. {
            let Err(failure) = self.write(&self.bucket, &self.key()?, content, true)? else { break };
            match failure.status {
                Some(304 | 412) => break,
                Some(409) if self.exists().is_ok_and(|exists| exists) => break,
                // From S3 it means that another write was under way, which may have failed.
                Some(409) if retry <= CONFLICT_RETRIES => thread::sleep(CONFLICT_PAUSE * retry),
                Some(TAKES_NO_CONDITION) => {
                    return if self.exists()? { Ok(()) } else { self.replace(content) };
                }
                _ => return Err(self.unwritten(failure)),
            }
        }
        Ok(())
    }

    /// Whether the store turns down a write of these bytes on the condition that the object is new. If it is new, this
    /// makes it first.
    pub fn is_written_only_once(&self, bytes: &[u8]) -> Result<bool, CorpusError> {
        for _ in 0..2 {
            match self.write(&self.bucket, &self.key()?, Content::Bytes(bytes), true)? {
                Ok(()) => {}
                Err(Failure { status: Some(304 | 409 | 412), .. }) => return Ok(true),
                Err(Failure { status: Some(TAKES_NO_CONDITION), .. }) => break,
                Err(failure) => return Err(self.unwritten(failure)),
            }
        }
        Ok(false)
    }

    /// A WebDAV server checks a PUT's condition before it reads the body, and may show or keep a part of that. So it gets
    /// a draft, and then a MOVE.
    fn write(
        &self,
        bucket: &Objects,
        key: &Key,
        content: Content,
        is_conditional: bool,
    ) -> Result<Result<(), Failure>, CorpusError> {
        // A server may choose a file's type, and who may write it, by its extension.
        let extension = key.extension().map(|it| format!(".{it}")).unwrap_or_default();
        let draft = bucket.object(format!("{key}.draft-{:016x}{extension}", unique_number()).as_bytes())?;
        if !self.moves_files(&draft, key) {
            return Ok(block_on(bucket.retrier.ask(|| self.put(bucket, key, content, is_conditional))));
        }
        let bucket = bucket_of(self.url, self.patience, Purpose::Replacing)?;
        let store = &bucket.client.objects;
        let put_in_place = async || match is_conditional {
            true => store.copy_if_not_exists(&draft, key).await,
            false => store.copy(&draft, key).await,
        };
        // A MOVE whose answer was lost finds no draft when it is repeated, so the draft goes again too.
        let both = async || match self.put(&bucket, &draft, content, false).await {
            Ok(()) => put_in_place().await,
            failed => failed,
        };
        let mut outcome = block_on(bucket.retrier.ask(both));
        if matches!(outcome, Err(Failure { status: Some(404), .. })) {
            outcome = block_on(bucket.retrier.ask(both));
        }
        if let (Err(_), Some(hasty)) = (&outcome, &bucket.client.without_retries) {
            _ = block_on(hasty.delete(&draft));
        }
        Ok(outcome)
    }

    /// Whether this is a web server that does not say that it lacks MOVE. `draft` does not exist yet.
    fn moves_files(&self, draft: &Key, key: &Key) -> bool {
        self.bucket.client.without_retries.as_ref().is_some_and(|server| {
            let answer = block_on(server.copy_if_not_exists(draft, key)).map_err(Failure::from);
            !matches!(answer, Err(Failure { status: Some(400 | 405 | 501), .. }))
        })
    }

    async fn put(
        &self,
        bucket: &Objects,
        key: &Key,
        content: Content<'_>,
        is_conditional: bool,
    ) -> object_store::Result<()> {
        let unreadable = |cause| object_store::Error::Generic { store: "file", source: Box::new(cause) };
        let (store, size) = (&bucket.client.objects, content.size().map_err(unreadable)?);
        if size <= MAX_REQUEST_BYTES || self.url.store.is_web() {
            let options = match is_conditional {
                // The client of a web server adds the condition itself.
                true if self.url.store.is_web() => PutOptions::default(),
                true => PutMode::Create.into(),
                false => Attributes::from_iter([(Attribute::CacheControl, "no-cache")]).into(),
            };
            let payload = content.part(0, size).map_err(unreadable)?.into();
            return store.put_opts(key, payload, options).await.map(drop);
        }
        let part_bytes = part_bytes_for(size);
        let mut parts = WriteMultipart::new_with_chunk_size(store.put_multipart(key).await?, part_bytes);
        for offset in (0..size).step_by(part_bytes) {
            parts.wait_for_capacity(PARTS_AT_ONCE).await?;
            parts.put(content.part(offset, part_bytes as u64).map_err(unreadable)?.into());
        }
        // Only S3 takes a condition on an upload in parts.
        parts.wait_for_capacity(0).await?;
        if is_conditional && store.head(key).await.is_ok() {
            _ = parts.abort().await;
            return Ok(());
        }
        match parts.finish().await {
            // If the parts may not be deleted, that error hides the failed condition.
            Err(_) if is_conditional && store.head(key).await.is_ok() => Ok(()),
            finished => finished.map(drop),
        }
    }

    fn key(&self) -> Result<Key, CorpusError> {
        self.bucket.object(self.url.path().as_bytes())
    }

    fn unwritten(&self, failure: Failure) -> CorpusError {
        failure.about_a_write(self.url.to_string(), self.url.store)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_manifest_of_the_largest_corpus_takes_no_more_parts_than_s3_allows() {
        for bytes in [MAX_REQUEST_BYTES + 1, (156 << 30) + (256 << 20) + 1, 200 << 32] {
            assert!(bytes.div_ceil(part_bytes_for(bytes) as u64) <= 10_000, "{bytes}");
        }
    }
}
