//! The store and the policy that runs it, kept in step: decode, verify, write, sync, and only then free.

mod arrival;
mod audit;
mod postponed;
mod reserve;
#[cfg(test)]
pub(super) mod tests;

use std::{collections::BTreeMap, io, ops::Range, time::Duration};

use reshuffle_plan::{Budget, Intake, SampleId, Share, SizeProfile};
use reshuffle_store::Store;

use self::{postponed::Postponed, reserve::Reserve};
use super::leg::Bearing;
use crate::{Time, machine::ms};

/// Bounds what a crash costs. A sync cuts short every run that is being written, so they are kept few.
const SYNC_EVERY: Duration = ms(8000);
const RETRY_DISK_AFTER: Duration = ms(1000);

pub struct Shelf {
    store: Store,
    pub intake: Intake,
    /// See [`Bearing::members`].
    members: u32,
    sizes: SizeProfile,
    /// Samples that come in stripes, with the byte ranges that are still to come.
    drafts: BTreeMap<SampleId, Vec<Range<u64>>>,
    /// When the oldest write that is not yet durable was made.
    unsynced_since: Option<Time>,
    /// The turn of the last sync, until a later poll has seen how long it took.
    sync_began: Option<Time>,
    /// Something has happened that may call for a fetch.
    pub lacks_more: bool,
    /// The horizon may have moved.
    pub has_changed: bool,
    pub damaged_samples: u64,
    trouble: Option<Trouble>,
    shrink_again_at: Option<Time>,
    reserve: Reserve,
    postponed: Postponed,
    scratch: Vec<u8>,
}

struct Trouble {
    what: String,
    retry_at: Time,
    /// A write has succeeded since, so a good sync ends it.
    easing: bool,
}

impl Shelf {
    /// Keeps all that the store holds until [`Self::aim`] says what is needed.
    pub fn new(store: Store, sizes: SizeProfile) -> Self {
        let held = || store.samples();
        let intake = Intake::new(
            Share::NONE,
            &sizes,
            Budget::Fixed(u64::MAX),
            held(),
            held().map(|(sample, _)| sample),
            0,
        );
        Self {
            damaged_samples: store.recovery().dropped as u64,
            store,
            intake,
            members: 1,
            sizes,
            drafts: BTreeMap::new(),
            unsynced_since: None,
            sync_began: None,
            lacks_more: false,
            has_changed: false,
            trouble: None,
            shrink_again_at: None,
            reserve: Reserve::default(),
            postponed: Postponed::default(),
            scratch: Vec::new(),
        }
    }

    /// Turns to a new share of the layout.
    pub fn aim(&mut self, now: Time, bearing: Bearing) {
        self.drafts().collect::<Vec<_>>().into_iter().for_each(|sample| self.delete(sample));
        self.write_postponed(now);
        self.sync(now);
        let Bearing { share, budget, pinned, outgoing_bytes, members } = bearing;
        let (held, pinned) = (self.store.samples(), pinned.iter().copied());
        self.intake = Intake::new(share, &self.sizes, budget, held, pinned, outgoing_bytes);
        self.members = members;
        let to_remove = [self.intake.take_spent(), self.intake.shed_excess()].concat();
        self.intake.set_voluntary_limit(self.reserve.voluntary_limit);
        self.reserve.begin_leg();
        self.postponed.begin_leg();
        self.store.remove_all(&to_remove);
        self.fit_to_budget(now);
        (self.lacks_more, self.has_changed) = (true, true);
    }

    pub fn horizon(&self) -> u32 {
        self.intake.horizon(self.postponed.bytes)
    }

    fn fit_to_budget(&mut self, now: Time) {
        self.shrink_again_at = None;
        if self.shrink_to(now, self.intake.limit().max(self.store.used_bytes())).is_err() {
            self.shrink_again_at = Some(now + RETRY_DISK_AFTER);
        }
        self.store.allow_growth_to(self.intake.limit());
    }

    fn shrink_to(&mut self, now: Time, bytes: u64) -> io::Result<()> {
        let outcome = self.store.shrink_to(bytes);
        self.store.take_damaged().into_iter().for_each(|sample| _ = self.verify(sample));
        outcome.inspect_err(|error| {
            self.complain(now, error);
            // Moving samples syncs, and a failure there is held over for the next sync to report.
            self.unsynced_since = Some(now);
        })
    }

    fn delete(&mut self, sample: SampleId) {
        self.store.remove(sample);
        self.drafts.remove(&sample);
        self.intake.removed(sample);
        self.lacks_more = true;
    }

    /// Makes what was written durable, or forgets it, and then frees what it was decoded from.
    pub fn sync(&mut self, now: Time) {
        if self.unsynced_since.take().is_some() {
            self.sync_began = Some(now);
            match self.store.sync() {
                Ok(()) => self.trouble = self.trouble.take().filter(|trouble| !trouble.easing),
                Err(error) => {
                    self.complain(now, &error.source);
                    error.lost.into_iter().for_each(|sample| self.delete(sample));
                }
            }
        }
        self.free_spent();
    }

    /// A worker has no clock, so it learns how long a sync took by asking to be polled again at once.
    pub fn is_timing_a_sync(&self) -> bool {
        self.sync_began.is_some()
    }

    fn free_spent(&mut self) {
        let spent = self.intake.take_spent();
        self.store.remove_all(&spent);
        for sample in spent {
            self.drafts.remove(&sample);
        }
    }

    /// Samples may move, so call it before telling trainers where they lie.
    pub fn fit_to_disk(&mut self, now: Time) {
        if self.shrink_again_at.is_some_and(|at| now >= at) {
            self.fit_to_budget(now);
        }
        self.watch_reserve(now);
    }

    pub fn poll(&mut self, now: Time) {
        if self.trouble.as_ref().is_none_or(|trouble| now >= trouble.retry_at) {
            self.intake.set_forced_limit(None);
        }
        self.watch_postponed(now);
        // Only a good sync ends trouble.
        let patience = if self.trouble.is_some() { RETRY_DISK_AFTER } else { SYNC_EVERY };
        if self.unsynced_since.is_none_or(|since| now >= since + patience || self.intake.is_settled()) {
            self.sync(now);
        }
    }

    pub fn complain(&mut self, now: Time, error: &io::Error) {
        let is_full = is_full(error);
        let what = format!(
            "cannot write to its disk: {error}; {}",
            if is_full { "make room on it" } else { "check the disk" }
        );
        if self.trouble.is_none() {
            tracing::warn!("this worker {what}");
        }
        // The data file cannot grow, but side information inside it can still make way for the slice.
        self.intake.set_forced_limit(is_full.then(|| self.store.used_bytes()));
        if is_full {
            // Or it would take whatever its neighbours give back, and they would never stop giving.
            self.set_voluntary_limit(
                self.store.data_file_bytes().min(self.reserve.voluntary_limit.unwrap_or(u64::MAX)),
            );
        }
        self.trouble = Some(Trouble { what, retry_at: now + RETRY_DISK_AFTER, easing: false });
    }

    pub fn problem(&self) -> Option<String> {
        self.trouble.as_ref().map(|trouble| trouble.what.clone())
    }

    /// The coming slice is verified and durable, and nothing else is on its way.
    pub fn is_ready(&self) -> bool {
        self.intake.is_settled() && self.drafts.is_empty() && self.unsynced_since.is_none()
    }

    pub fn size_of(&self, sample: SampleId) -> Option<u64> {
        self.store.size_of(sample)
    }

    /// How long to leave between passes over all samples, so that they take a small share of the time.
    pub fn pause_between_passes(&self) -> Duration {
        ms(10) + Duration::from_micros(self.intake.tracked_samples() as u64)
    }

    pub fn most_bytes(&self, sample: SampleId) -> u64 {
        self.sizes.bounds(sample).1
    }

    pub fn store_identity(&self) -> u64 {
        self.store.identity()
    }

    pub fn set_note(&mut self, note: &[u8]) -> io::Result<()> {
        self.store.set_note(note)
    }
}

fn is_full(error: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge)
}
