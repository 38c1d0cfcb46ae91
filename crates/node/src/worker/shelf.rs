//! The store and the policy that runs it, kept in step: decode, verify, write, sync, and only then free.

use std::{collections::BTreeMap, io, ops::Range, time::Duration};

use reshuffle_plan::{Budget, Intake, Label, Mask, SampleId, Share, SizeProfile, bits};
use reshuffle_store::{Location, PutError, Store};
use reshuffle_wire::{block::Block, local::Entry, message::Malformed};

use super::leg::{Bearing, Leg};
use crate::{Time, machine::ms};

/// Bounds what a crash costs. A sync cuts short every run that is being written, so they are kept few.
const SYNC_EVERY: Duration = ms(8000);
const RETRY_DISK_AFTER: Duration = ms(1000);

pub struct Shelf {
    store: Store,
    pub intake: Intake,
    /// The leg after this one, until anything is put or removed.
    next: Option<Leg>,
    sizes: SizeProfile,
    /// Samples that come in stripes, with the byte ranges that are still to come.
    drafts: BTreeMap<SampleId, Vec<Range<u64>>>,
    /// When the oldest write that is not yet durable was made.
    unsynced_since: Option<Time>,
    /// Something has happened that may call for a fetch.
    pub lacks_more: bool,
    /// The horizon may have moved.
    pub has_changed: bool,
    pub damaged_samples: u64,
    trouble: Option<Trouble>,
    shrink_again_at: Option<Time>,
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
            next: None,
            sizes,
            drafts: BTreeMap::new(),
            unsynced_since: None,
            lacks_more: false,
            has_changed: false,
            trouble: None,
            shrink_again_at: None,
            scratch: Vec::new(),
        }
    }

    /// Turns to a new share of the layout.
    pub fn aim(&mut self, now: Time, bearing: Bearing) {
        self.drafts().collect::<Vec<_>>().into_iter().for_each(|sample| self.discard(sample));
        self.sync(now);
        self.next = Some(Leg::new(bearing, &self.store, &self.sizes));
        self.begin_next(now);
    }

    /// Works out the leg after this one, and disturbs nothing. Only for a shelf that [is ready](Self::is_ready).
    pub fn prepare(&mut self, bearing: Bearing) -> &Intake {
        &self.next.insert(Leg::new(bearing, &self.store, &self.sizes)).intake
    }

    /// Returns whether there was one to begin.
    pub fn begin_next(&mut self, now: Time) -> bool {
        let Some(Leg { intake, to_remove, early, .. }) = self.next.take() else { return false };
        self.intake = intake;
        self.store.remove_all(&to_remove);
        self.fit_to_budget(now);
        (self.lacks_more, self.has_changed) = (true, true);
        for mut block in early {
            // It was found sound when it came.
            _ = self.receive(now, &mut block);
        }
        true
    }

    fn fit_to_budget(&mut self, now: Time) {
        self.shrink_again_at = None;
        if let Err(error) = self.store.shrink_to(self.intake.limit().max(self.store.used_bytes())) {
            self.complain(now, &error);
            // Moving samples syncs, and a failure there is held over for the next sync to report.
            (self.unsynced_since, self.shrink_again_at) = (Some(now), Some(now + RETRY_DISK_AFTER));
        }
        self.store.allow_growth_to(self.intake.limit());
    }

    pub fn receive(&mut self, now: Time, bytes: &mut [u8]) -> Result<(), Malformed> {
        let mut block = Block::parse(bytes)?;
        let (mut holds, mut wants) = (0 as Mask, 0 as Mask);
        for (index, label) in block.header.labels.iter().enumerate() {
            let (least, most) = self.sizes.bounds(label.sample);
            if !(least..=most).contains(&label.size) {
                return Err(Malformed("label"));
            }
            holds |= Mask::from(self.store.size_of(label.sample) == Some(label.size)) << index;
            wants |= Mask::from(self.wants(label.sample)) << index;
        }
        let is_for = |next: &&mut Leg| block.header.labels.iter().any(|it| next.intake.wants(it.sample));
        if let Some(next) = self.next.as_mut().filter(|next| wants == 0 && is_for(next)) {
            next.keep_early(bytes);
            return Ok(());
        }
        let segment = bits(wants).find_map(|index| self.intake.segment_of(block.header.labels[index].sample));
        if segment.is_some_and(|segment| self.intake.cohort_has_left_by(segment)) && self.intake.has_spent() {
            self.sync(now);
        }
        let mut used = Vec::new();
        let decoding = block.decode(holds, wants, &mut self.scratch, |label, offset, into| {
            used.push(label.sample);
            self.store.read_at(label.sample, offset, into)
        });

        let (labels, is_whole) = (&block.header.labels, block.header.stripes() == 1);
        if is_whole {
            // All of it is in memory now, so if room is short the side information can make way.
            bits(wants).for_each(|index| self.intake.stop_awaiting(labels[index].sample));
        }
        let mut suspect = decoding.is_err();
        for index in bits(wants) {
            let label = &labels[index];
            let mut outcome = self.take_from(now, &block, index);
            // Side information makes way only while the limit is squeezed, and the next copy may come later.
            if let Err(PutError::Io(error)) = &outcome
                && is_full(error)
            {
                self.discard(label.sample);
                self.complain(now, error);
                outcome = self.take_from(now, &block, index);
            }
            match &outcome {
                Ok(true) => continue,
                Ok(false) => {}
                Err(PutError::WrongHash) => suspect = true,
                Err(PutError::Io(error)) => self.complain(now, error),
            }
            self.discard(label.sample);
            self.intake.stop_awaiting(label.sample);
        }
        if suspect {
            used.into_iter().for_each(|sample| _ = self.verify(sample));
        }
        self.has_changed = true;
        Ok(())
    }

    /// Whether the sample was decoded, and there was room.
    fn take_from(&mut self, now: Time, block: &Block, index: usize) -> Result<bool, PutError> {
        let (label, is_whole) = (&block.header.labels[index], block.header.stripes() == 1);
        match block.decoded(index) {
            _ if self.store.size_of(label.sample).is_some() => Ok(true),
            Some(bytes) if is_whole && !self.drafts.contains_key(&label.sample) => {
                self.put(now, label, bytes)
            }
            Some(bytes) => self.put_stripe(now, label, block.header.span(index), bytes),
            None => Ok(false),
        }
    }

    fn wants(&self, sample: SampleId) -> bool {
        self.intake.wants(sample) || self.drafts.contains_key(&sample)
    }

    /// Whether there was room.
    fn put(&mut self, now: Time, label: &Label, bytes: &[u8]) -> Result<bool, PutError> {
        if !self.make_room(now, label) {
            return Ok(false);
        }
        self.store.put_among(self.intake.join_cohort(label.sample), label, bytes)?;
        self.intake.stored(label.sample, label.size);
        self.wrote(now);
        Ok(true)
    }

    fn put_stripe(
        &mut self,
        now: Time,
        label: &Label,
        span: Range<u64>,
        bytes: &[u8],
    ) -> Result<bool, PutError> {
        if !self.drafts.contains_key(&label.sample) {
            if !self.make_room(now, label) {
                return Ok(false);
            }
            self.store.begin(label)?;
            self.intake.join_cohort(label.sample);
            self.intake.stored(label.sample, label.size);
        }
        let to_come =
            self.drafts.entry(label.sample).or_insert_with(|| std::iter::once(0..label.size).collect());
        let around =
            |gap: &Range<u64>| [gap.start..gap.end.min(span.start), gap.start.max(span.end)..gap.end];
        *to_come = to_come.iter().flat_map(around).filter(|gap| !gap.is_empty()).collect();
        let is_last = to_come.is_empty();
        if !bytes.is_empty() {
            self.store.write_part(label.sample, span.start, bytes)?;
        }
        if is_last {
            self.drafts.remove(&label.sample);
            self.store.finish(label.sample)?;
            self.intake.stop_awaiting(label.sample);
        }
        self.wrote(now);
        Ok(true)
    }

    fn make_room(&mut self, now: Time, label: &Label) -> bool {
        self.next = None;
        if !self.intake.has_room(label.size) && self.intake.has_spent() {
            self.sync(now);
            self.intake.make_headroom(label.size).into_iter().for_each(|victim| self.discard(victim));
        }
        let Some(victims) = self.intake.make_room(label.sample, label.size) else { return false };
        victims.into_iter().for_each(|victim| self.discard(victim));
        true
    }

    fn wrote(&mut self, now: Time) {
        self.unsynced_since.get_or_insert(now);
        self.trouble.iter_mut().for_each(|trouble| trouble.easing = now >= trouble.retry_at);
    }

    fn discard(&mut self, sample: SampleId) {
        self.next = None;
        self.store.remove(sample);
        self.drafts.remove(&sample);
        self.intake.removed(sample);
        self.lacks_more = true;
    }

    /// The samples that have come in part.
    pub fn drafts(&self) -> impl Iterator<Item = SampleId> {
        self.drafts.keys().copied()
    }

    /// The first bytes that a draft lacks.
    pub fn first_gap(&self, sample: SampleId) -> Option<Range<u64>> {
        self.drafts.get(&sample)?.first().cloned()
    }

    /// Makes what was written durable, or forgets it, and then frees what it was decoded from.
    pub fn sync(&mut self, now: Time) {
        if self.unsynced_since.take().is_some() {
            match self.store.sync() {
                Ok(()) => self.trouble = self.trouble.take().filter(|trouble| !trouble.easing),
                Err(error) => {
                    self.complain(now, &error.source);
                    error.lost.into_iter().for_each(|sample| self.discard(sample));
                }
            }
        }
        self.free_spent();
    }

    fn free_spent(&mut self) {
        let spent = self.intake.take_spent();
        self.store.remove_all(&spent);
        for sample in spent {
            self.next = None;
            self.drafts.remove(&sample);
        }
    }

    pub fn poll(&mut self, now: Time) {
        if self.trouble.as_ref().is_none_or(|trouble| now >= trouble.retry_at) {
            self.intake.squeeze(None);
        }
        if self.shrink_again_at.is_some_and(|at| now >= at) {
            self.fit_to_budget(now);
        }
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
        self.intake.squeeze(is_full.then(|| self.store.used_bytes()));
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

    /// Hashes the sample again, and drops it if it has gone bad.
    pub fn verify(&mut self, sample: SampleId) -> bool {
        let (is_held, is_intact) = (self.store.size_of(sample).is_some(), self.store.verify(sample));
        if is_held && !is_intact {
            self.condemn(sample);
        }
        is_intact
    }

    /// Where trainers find the sample. Drops it if its record has gone bad.
    pub fn entry(&mut self, sample: SampleId) -> Option<Entry> {
        let location = self.store.locate(sample).inspect_err(|_| self.condemn(sample)).ok()??;
        Some(entry_at(location))
    }

    /// The [`entry`](Self::entry) of each.
    pub fn entries(&mut self, samples: &[SampleId]) -> impl Iterator<Item = Option<Entry>> {
        let located = self.store.locate_all(samples).into_iter().zip(samples);
        located.map(|(location, &sample)| location.map(entry_at).or_else(|| self.entry(sample)))
    }

    fn condemn(&mut self, sample: SampleId) {
        tracing::warn!(sample, "a sample on this disk is damaged; dropped it");
        self.damaged_samples += 1;
        self.discard(sample);
    }

    pub fn store_identity(&self) -> u64 {
        self.store.identity()
    }

    pub fn set_note(&mut self, note: &[u8]) -> io::Result<()> {
        self.store.set_note(note)
    }
}

fn entry_at(Location { key, hash, extents }: Location) -> Entry {
    Entry { key, hash, extents: Some(extents) }
}

fn is_full(error: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge)
}

#[cfg(test)]
pub(super) mod tests {
    use reshuffle_plan::{Holding, JobId};
    use reshuffle_store::MemoryDisk;
    use reshuffle_wire::block::{Header, encode};

    use super::*;

    fn sample(id: SampleId, size: usize) -> (Label, Vec<u8>) {
        let bytes = vec![id as u8 + 1; size];
        (Label::of(id, "key", &bytes), bytes)
    }

    /// It holds sample 1 as side information, and its budget has room for both.
    pub fn shelf_wanting_sample_0(disk: &MemoryDisk, size: usize) -> Shelf {
        let mut store = Store::open(Box::new(disk.clone()), JobId([0; 16]), "w0", 1).unwrap();
        let (label, bytes) = sample(1, size);
        store.put(&label, &bytes).unwrap();
        let mut shelf = Shelf::new(store, SizeProfile::of(2, |_| size as u64));
        let holdings = [0, 1].map(|sample| Holding { sample, due: Some(sample) }).into();
        let (share, budget) = (Share { holdings, ..Share::NONE }, Budget::Fixed(3 * size as u64));
        shelf.aim(Time::ZERO, Bearing { share, budget, pinned: &[], outgoing_bytes: 0 });
        shelf
    }

    pub fn deliver(shelf: &mut Shelf, id: SampleId, size: usize, stripe: u32) {
        let ((label, bytes), mut buffer) = (sample(id, size), Vec::new());
        let header = Header { labels: vec![label], packets: [1].into_iter().collect(), stripe };
        let block = encode::<()>(&header, &mut buffer, &mut Vec::new(), |_, offset, into| {
            into.copy_from_slice(&bytes[offset as usize..][..into.len()]);
            Ok(())
        });
        shelf.receive(Time::ZERO, &mut block.unwrap().to_vec()).unwrap();
    }

    #[test]
    fn side_information_makes_way_for_the_very_sample_that_finds_the_disk_full() {
        let disk = MemoryDisk::new();
        let mut shelf = shelf_wanting_sample_0(&disk, 1 << 20);
        disk.set_capacity(Some(3 << 19));
        deliver(&mut shelf, 0, 1 << 20, 0);
        assert_eq!(shelf.intake.held(), [0]);
    }
}
