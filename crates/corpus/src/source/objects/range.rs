//! Reads one range of an object, and asks for the rest of it again if the reply breaks off or trickles.

use std::{
    pin::pin,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Instant,
};

use futures_util::{
    TryStreamExt,
    future::{Either, select},
};
use object_store::{GetOptions, GetResult, ObjectStoreExt, path::Path};
use tokio::sync::SemaphorePermit;

use super::{
    awaited::Wanted,
    client::RETRIES_WITHIN,
    download_pace,
    failure::Failure,
    requests,
    retry::{CUT_SHORT_ATTEMPTS, CUT_SHORT_PAUSE},
    source::Objects,
    traffic,
    versions::{condition_for, may_be_one_version, stamp},
};
use crate::{
    Change, CorpusError,
    source::{File, Source},
};

/// How often the rest of a body that trickles is asked for.
const MOST_RESUMPTIONS: u32 = 2;

enum BodyEnd {
    Whole,
    OfAnotherLength,
    Trickles,
}

impl Objects {
    /// For a part of a `download`, it keeps to the pace of those, and raises that count of bytes as `into` fills.
    pub(super) async fn read(
        &self,
        file: &File,
        offset: u64,
        into: &mut [u8],
        download: Option<&AtomicU64>,
    ) -> Result<(), CorpusError> {
        let (_reading, mut abandoned) = (traffic::Reading::begin(), self.abandoned.clone());
        let abandoned = pin!(async {
            _ = abandoned.changed().await;
            Err(CorpusError::unusable(
                self.name(&file.path),
                "is no longer read here",
                "leave it to the other senders",
            ))
        });
        select(abandoned, pin!(self.read_range(file, offset, into, download))).await.factor_first().0
    }

    async fn read_range(
        &self,
        file: &File,
        offset: u64,
        into: &mut [u8],
        download: Option<&AtomicU64>,
    ) -> Result<(), CorpusError> {
        let failed = |failure| match failure {
            Failure { status: Some(404), .. } => self.changed(&file.path, Change::Removed),
            Failure { status: Some(412), .. } => self.changed(&file.path, Change::Modified),
            Failure { status: Some(416), .. } => self.changed(&file.path, Change::Truncated),
            failure => failure.about(self.name(&file.path), self.store),
        };
        // The bytes that are kept of earlier replies, and the condition that asks for their version.
        let (all_bytes, mut kept_bytes, mut kept_of) = (into.len() as u64, 0, None);
        let (mut attempt, mut resumptions) = (1, 0);
        // HTTP has no empty range.
        while kept_bytes < all_bytes {
            let object = self.object(&file.path)?;
            let options = GetOptions {
                if_match: condition_for(&file.stamp),
                range: Some((offset + kept_bytes..offset + all_bytes).into()),
                ..Default::default()
            };
            let began = Instant::now();
            let (reply, permit) = match self.get(&object, &options, all_bytes - kept_bytes).await {
                Err(failure) if failure.is_whole && self.has_a_stand_in(&object, file).await => {
                    self.wait_out_a_page().await.map_err(failed)?;
                    continue;
                }
                // The page may just have gone.
                Err(failure) if failure.is_whole && attempt == 1 => {
                    attempt += 1;
                    continue;
                }
                reply => reply.map_err(failed)?,
            };
            // Not every store honours If-Match.
            let version = stamp(&reply.meta, self.store);
            if !may_be_one_version(&file.stamp, &version) {
                return Err(self.changed(&file.path, Change::Modified));
            }
            if std::mem::replace(&mut kept_of, condition_for(&version)) != kept_of && kept_bytes > 0 {
                kept_bytes = 0;
                continue;
            }
            let (has_etag, filled) = (reply.meta.e_tag.is_some(), AtomicU64::new(kept_bytes));
            let end = {
                let trickles = async {
                    match resumptions < MOST_RESUMPTIONS {
                        true => self.repeats.until_it_trickles(|| all_bytes - filled.load(Relaxed)).await,
                        false => std::future::pending().await,
                    }
                };
                match select(pin!(fill(into, reply, &filled, download)), pin!(trickles)).await {
                    Either::Left((end, _)) => end.map_err(Failure::from),
                    Either::Right(_) => Ok(BodyEnd::Trickles),
                }
            };
            drop(permit);
            kept_bytes = if kept_of.is_some() { filled.into_inner() } else { 0 };
            // object_store goes on with a reply that breaks off, but only if it has an ETag, only for so long, and
            // with no new keys.
            let has_not_gone_on = |failure: &Failure| {
                !has_etag || began.elapsed() >= RETRIES_WITHIN || failure.may_be_of_lapsed_keys()
            };
            match end {
                Ok(BodyEnd::Whole) => break,
                Ok(BodyEnd::Trickles) => resumptions += 1,
                Ok(BodyEnd::OfAnotherLength) => {
                    let (name, cause) = (self.name(&file.path), "the reply had the wrong length".into());
                    return Err(CorpusError::Unavailable { name, cause });
                }
                Err(failure) if self.retrier.waits_out(&failure).await => {}
                Err(failure) if has_not_gone_on(&failure) && attempt < CUT_SHORT_ATTEMPTS => {
                    tokio::time::sleep(CUT_SHORT_PAUSE * attempt).await;
                    attempt += 1;
                }
                Err(failure) => return Err(failed(failure)),
            }
        }
        Ok(())
    }

    /// No permit is held while an outage is waited out, since the process's other stores may be up.
    async fn get(
        &self,
        object: &Path,
        options: &GetOptions,
        bytes: u64,
    ) -> Result<(GetResult, SemaphorePermit<'static>), Failure> {
        let once = || {
            traffic::count_request();
            self.client.objects.get_opts(object, options.clone())
        };
        let with_a_permit = || async move {
            let permit = requests::permit().await;
            Ok((self.repeats.hedged(bytes, once).await?, permit))
        };
        self.retrier.ask_for(|| Some(Wanted::object(object, options)), with_a_permit).await
    }

    async fn wait_out_a_page(&self) -> Result<(), Failure> {
        let failure = Failure::outage("a page comes in place of a file");
        if self.retrier.waits_out(&failure).await { Ok(()) } else { Err(failure) }
    }

    /// Whether something else is served under a file's name, such as a page about maintenance. A server that merely
    /// lacks ranges gives the file itself.
    async fn has_a_stand_in(&self, object: &Path, file: &File) -> bool {
        let size = async {
            let _permit = requests::permit().await;
            match self.client.objects.get(object).await {
                Ok(reply) => Some(reply.meta.size),
                Err(_) => Some(self.client.objects.head(object).await.ok()?.size),
            }
        };
        !self.is_companion && size.await != Some(file.stamp.bytes)
    }
}

/// Puts the body behind the bytes of `into` that are `filled`, and raises both counts.
async fn fill(
    into: &mut [u8],
    reply: GetResult,
    filled: &AtomicU64,
    download: Option<&AtomicU64>,
) -> object_store::Result<BodyEnd> {
    let (mut body, mut rest) = (reply.into_stream(), &mut into[filled.load(Relaxed) as usize..]);
    while let Some(piece) = body.try_next().await? {
        traffic::count_bytes(piece.len());
        let Some(place) = rest.split_off_mut(..piece.len()) else { return Ok(BodyEnd::OfAnotherLength) };
        place.copy_from_slice(&piece);
        filled.fetch_add(piece.len() as u64, Relaxed);
        if let Some(arrived_bytes) = download {
            arrived_bytes.fetch_max(filled.load(Relaxed), Relaxed);
            download_pace::pay_for(piece.len()).await;
        }
    }
    Ok(if rest.is_empty() { BodyEnd::Whole } else { BodyEnd::OfAnotherLength })
}
