//! One object that is no part of a corpus: a manifest that machines share, or a file beside it.

use std::{fs, io::Write, os::unix::fs::FileExt, path::Path, thread, time::Duration};

use object_store::{
    Attribute, Attributes, ObjectStoreExt, PutMode, PutPayload, WriteMultipart, list::PaginatedListOptions,
};

use super::{Objects, client::block_on};
use crate::{
    CorpusError, ObjectUrl,
    source::{File, Patience, Source},
};

const PART_BYTES: usize = 16 << 20;
const PARTS_AT_ONCE: usize = 2;
/// A request must be sent before its reply counts as late.
const MAX_REQUEST_BYTES: u64 = 32 << 20;
const CONFLICT_RETRIES: u32 = 5;
const CONFLICT_PAUSE: Duration = Duration::from_millis(200);

/// Asks again and again whether objects of one bucket exist. It keeps its login and its connection, so each time is one
/// request, and it fails while the store is down.
pub struct ObjectLookout(Objects);

impl ObjectLookout {
    pub fn on_the_bucket_of(url: &ObjectUrl) -> Result<Self, CorpusError> {
        Objects::new(&url.of_bucket(), Patience::Reports).map(Self)
    }

    pub fn finds(&self, url: &ObjectUrl) -> Result<bool, CorpusError> {
        Ok(block_on(self.0.head(url.path().as_bytes()))?.is_some())
    }
}

pub struct LoneObject<'a> {
    url: &'a ObjectUrl,
    bucket: Objects,
}

impl<'a> LoneObject<'a> {
    pub fn new(url: &'a ObjectUrl) -> Result<Self, CorpusError> {
        Ok(Self { url, bucket: Objects::new(&url.of_bucket(), Patience::Waits)? })
    }

    /// As [`Self::new`], but calls fail while the store is down.
    pub fn impatient(url: &'a ObjectUrl) -> Result<Self, CorpusError> {
        Ok(Self { url, bucket: Objects::new(&url.of_bucket(), Patience::Reports)? })
    }

    pub fn find(&self) -> Result<Option<File>, CorpusError> {
        block_on(self.bucket.head(self.url.path().as_bytes()))
    }

    pub fn exists(&self) -> Result<bool, CorpusError> {
        Ok(self.find()?.is_some())
    }

    /// What follows its name in each name that begins with it. `None` if the store or the keys allow no such listing.
    pub fn endings(&self) -> Result<Option<Vec<String>>, CorpusError> {
        let Some(pages) = &self.bucket.client.pages else { return Ok(None) };
        let start = self.bucket.object(self.url.path().as_bytes())?;
        let (mut endings, mut options) = (Vec::new(), PaginatedListOptions::default());
        loop {
            let page =
                self.bucket.retrier.ask(|| pages.list_paginated(Some(start.as_ref()), options.clone()));
            let page = match block_on(page).map_err(|it| it.about(self.url.to_string(), self.url.store)) {
                Err(error) if !error.is_transient() => return Ok(None),
                page => page?,
            };
            let names = page.result.objects.iter().map(|it| it.location.as_ref());
            endings.extend(names.filter_map(|name| name.strip_prefix(start.as_ref())).map(String::from));
            options.page_token = page.page_token.filter(|token| !token.is_empty());
            if options.page_token.is_none() {
                return Ok((!self.bucket.client.raw_pages.take_last().is_truncated).then_some(endings));
            }
        }
    }

    /// Copies up to `most_bytes` of it into `file`, which lies at `path`. Returns whether it exists.
    pub fn download(&self, file: impl Write, path: &Path, most_bytes: u64) -> Result<bool, CorpusError> {
        let Some(object) = self.find()? else { return Ok(false) };
        self.copy(&object, file, path, most_bytes).map(|()| true)
    }

    /// As [`Self::download`], for the version that [`Self::find`] has returned.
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
            self.bucket.read_at(object, offset, &mut part)?;
            file.write_all(&part).map_err(CorpusError::writing(path))?;
        }
        Ok(())
    }

    pub fn replace(&self, bytes: &[u8]) -> Result<(), CorpusError> {
        let (store, object) = (&self.bucket.client.objects, self.bucket.object(self.url.path().as_bytes())?);
        let uncached = || Attributes::from_iter([(Attribute::CacheControl, "no-cache")]);
        let put = || store.put_opts(&object, bytes.to_vec().into(), uncached().into());
        let outcome = block_on(self.bucket.retrier.ask(put));
        outcome.map(drop).map_err(|it| it.about_a_write(self.url.to_string(), self.url.store))
    }

    /// Whether the store turns down a write of these bytes on the condition that the object is new. If it is new, this
    /// makes it first.
    pub fn is_written_only_once(&self, bytes: &'static [u8]) -> Result<bool, CorpusError> {
        let (store, object) = (&self.bucket.client.objects, self.bucket.object(self.url.path().as_bytes())?);
        let put = || store.put_opts(&object, bytes.into(), self.mode(true).into());
        for _ in 0..2 {
            match block_on(self.bucket.retrier.ask(put)) {
                Ok(_) => {}
                Err(failure) if matches!(failure.status, Some(304 | 409 | 412)) => return Ok(true),
                Err(failure) if failure.status == Some(501) => break,
                Err(failure) => return Err(failure.about_a_write(self.url.to_string(), self.url.store)),
            }
        }
        Ok(false)
    }

    /// The client of a web server adds the condition itself.
    fn mode(&self, is_conditional: bool) -> PutMode {
        if is_conditional && !self.url.store.is_web() { PutMode::Create } else { PutMode::Overwrite }
    }

    /// Does nothing if somebody else has made it first.
    pub fn create(&self, from: &Path) -> Result<(), CorpusError> {
        let (store, object) = (&self.bucket.client.objects, self.bucket.object(self.url.path().as_bytes())?);
        let file = fs::File::open(from).map_err(|cause| CorpusError::reading(from, cause))?;
        let size = file.metadata().map_err(|cause| CorpusError::reading(from, cause))?.len();
        let read = |offset: u64, most: u64| {
            let mut bytes = vec![0; most.min(size - offset) as usize];
            let unreadable = |cause| object_store::Error::Generic { store: "file", source: Box::new(cause) };
            file.read_exact_at(&mut bytes, offset).map(|()| bytes).map_err(unreadable)
        };
        let upload = async |is_conditional: bool| {
            if size <= MAX_REQUEST_BYTES || self.url.store.is_web() {
                return store
                    .put_opts(&object, PutPayload::from(read(0, size)?), self.mode(is_conditional).into())
                    .await
                    .map(drop);
            }
            let mut parts =
                WriteMultipart::new_with_chunk_size(store.put_multipart(&object).await?, PART_BYTES);
            for offset in (0..size).step_by(PART_BYTES) {
                parts.wait_for_capacity(PARTS_AT_ONCE).await?;
                parts.put(read(offset, PART_BYTES as u64)?.into());
            }
            // Only S3 takes a condition on an upload in parts.
            parts.wait_for_capacity(0).await?;
            if store.head(&object).await.is_ok() {
                _ = parts.abort().await;
                return Ok(());
            }
            match parts.finish().await {
                // If the parts may not be deleted, that error hides the failed condition.
                Err(_) if store.head(&object).await.is_ok() => Ok(()),
                finished => finished.map(drop),
            }
        };
        let write = |is_conditional| block_on(self.bucket.retrier.ask(|| upload(is_conditional)));
        let (mut outcome, mut retries) = (write(true), 1..=CONFLICT_RETRIES);
        loop {
            let Err(failure) = outcome else { return Ok(()) };
            outcome = match (failure.status, retries.next()) {
                (Some(304 | 412), _) => return Ok(()),
                (Some(409), _) if self.exists().is_ok_and(|exists| exists) => return Ok(()),
                // From S3 it means that another write was under way, which may have failed.
                (Some(409), Some(retry)) => {
                    thread::sleep(CONFLICT_PAUSE * retry);
                    write(true)
                }
                // The store takes no condition.
                (Some(501), Some(1)) => {
                    if self.exists()? {
                        Ok(())
                    } else {
                        write(false)
                    }
                }
                _ => return Err(failure.about_a_write(self.url.to_string(), self.url.store)),
            };
        }
    }
}
