//! A worker's disk policy on the way to one epoch: what to ask for, what to free and when, what to give
//! up when room is short, and how far the broadcast may run ahead of the trainer.
//!
//! It only keeps accounts. The caller stores and removes samples as it is told.

mod cohorts;
mod entry;
mod horizon;
mod room;
mod sample_map;
mod share;
#[cfg(test)]
mod tests;
mod wants;

use std::collections::BinaryHeap;

use self::{
    cohorts::Cohorts,
    entry::{Entry, Place},
    sample_map::SampleMap,
};
pub use self::{
    cohorts::{Cohort, Departure},
    room::Budget,
    share::Share,
};
use crate::{Arrival, SampleId, SizeProfile, Stream};

pub struct Intake {
    sizes: SizeProfile,
    stream: Stream,
    entries: SampleMap<Entry>,
    cohorts: Cohorts,
    /// In stream order, each with the number of its wants that are still to come.
    arrivals: Vec<(Arrival, u32)>,
    /// Samples still expected from the stream.
    awaited: u32,
    slice_missing: u32,
    slice_samples: u32,
    /// No longer of use, but to be freed only once what they yielded is durable.
    spent: Vec<SampleId>,
    pinned_samples: u32,
    /// Samples of the readable slice that the coming layout has no place for.
    lingering: u32,

    budget: Budget,
    /// See [`Self::set_forced_limit`].
    forced_limit: Option<u64>,
    /// See [`Self::set_voluntary_limit`].
    voluntary_limit: Option<u64>,
    used_bytes: u64,
    /// A lower bound too, if samples of the readable slice were lost before their size was known.
    outgoing_bytes: u64,
    pinned_bytes: u64,
    /// A lower bound on the coming slice, which becomes exact as its samples arrive.
    incoming_bytes: u64,
    /// One for each [`room::Claim`], built the first time that room is short for it. Entries go stale and
    /// are checked when popped.
    victims: [Option<BinaryHeap<room::Victim>>; 2],
    /// How many samples that this stream had brought have made way for trainers.
    pushed_out: u32,
    /// See [`Self::make_headroom`].
    syncs_for_room: u32,
}

impl Intake {
    /// `held` is what the disk holds now, with sizes. `pinned` is what trainers may still read, and
    /// `outgoing_bytes` the size of their whole slice. What has no further use is left for [`Self::take_spent`].
    pub fn new(
        share: Share,
        sizes: &SizeProfile,
        budget: Budget,
        held: impl IntoIterator<Item = (SampleId, u64)>,
        pinned: impl IntoIterator<Item = SampleId>,
        outgoing_bytes: u64,
    ) -> Self {
        let held: Vec<_> = held.into_iter().collect();
        let samples = share.holdings.iter().map(|it| it.sample).chain(held.iter().map(|it| it.0)).collect();
        let mut entries = SampleMap::new(samples, |sample| Entry::new(sizes.bounds(sample).0, Place::None));
        for &holding in &share.holdings {
            let entry = &mut entries[holding.sample];
            entry.place = holding
                .due
                .map_or(Place::Lasting, |due| if due == 0 { Place::Slice } else { Place::DueIn(due) });
            (entry.offered, entry.departure) =
                (share.stream != Stream::Step, Some(Departure::after(holding)));
        }
        for &last_use in &share.last_uses {
            let departure = entries.get_mut(last_use.sample).and_then(|entry| entry.departure.as_mut());
            departure.into_iter().for_each(|departure| *departure = Departure::at(last_use));
        }
        for (sample, size) in held {
            let entry = &mut entries[sample];
            (entry.size, entry.held, entry.departure) = (size, true, None);
        }
        for sample in pinned {
            entries.get_mut(sample).into_iter().for_each(|entry| entry.pinned = entry.held);
        }

        let slice = || entries.values().filter(|entry| entry.place == Place::Slice);
        let pinned_bytes = entries.values().filter(|entry| entry.pinned).map(|entry| entry.size).sum();
        let mut intake = Self {
            sizes: sizes.clone(),
            stream: share.stream,
            cohorts: Cohorts::of(sizes, &entries),
            arrivals: Vec::new(),
            awaited: 0,
            slice_missing: slice().filter(|entry| !entry.held).count() as u32,
            slice_samples: slice().count() as u32,
            spent: Vec::new(),
            pinned_samples: entries.values().filter(|entry| entry.pinned).count() as u32,
            lingering: entries.values().filter(|entry| entry.lingers()).count() as u32,
            budget,
            forced_limit: None,
            voluntary_limit: None,
            used_bytes: entries.values().filter(|entry| entry.held).map(|entry| entry.size).sum(),
            outgoing_bytes: outgoing_bytes.max(pinned_bytes),
            pinned_bytes,
            incoming_bytes: slice().map(|entry| entry.size).sum(),
            victims: [None, None],
            pushed_out: 0,
            syncs_for_room: 0,
            entries,
        };
        intake.choose_wants(share.arrivals);
        intake.spent = intake.sorted(|entry| entry.held && entry.worth() == Place::None);
        intake
    }

    pub fn holds(&self, sample: SampleId) -> bool {
        self.is(sample, |entry| entry.held)
    }

    /// The coming layout has it, and the disk does not.
    pub fn has_place_for(&self, sample: SampleId) -> bool {
        self.is(sample, |entry| !entry.held && entry.place != Place::None)
    }

    pub fn is_pinned(&self, sample: SampleId) -> bool {
        self.is(sample, |entry| entry.pinned)
    }

    /// The sample now takes up room, which [`Self::make_room`] found for it.
    pub fn stored(&mut self, sample: SampleId, size: u64) {
        self.learn_size(sample, size);
        self.update(sample, |entry| entry.held = true);
    }

    /// As [`Self::stored`], for a sample of which only the first part has come.
    pub fn began_draft(&mut self, sample: SampleId, size: u64) {
        self.stored(sample, size);
        self.entries[sample].draft = true;
    }

    pub fn finished_draft(&mut self, sample: SampleId) {
        self.entries[sample].draft = false;
        self.stop_awaiting(sample);
    }

    /// The sample is off the disk, for whatever reason.
    pub fn removed(&mut self, sample: SampleId) {
        self.update(sample, |entry| (entry.held, entry.draft) = (false, false));
    }

    /// Trainers want to read this sample, so it is kept, or fetched if need be.
    pub fn pin(&mut self, sample: SampleId) {
        self.entries.get_or_insert(sample, || Entry::new(self.sizes.bounds(sample).0, Place::None));
        self.update(sample, |entry| entry.pinned = true);
    }

    pub fn unpin(&mut self, sample: SampleId) {
        self.update(sample, |entry| entry.pinned = false);
    }

    pub fn pinned(&self) -> Vec<SampleId> {
        self.sorted(|entry| entry.pinned)
    }

    pub fn held(&self) -> Vec<SampleId> {
        self.sorted(|entry| entry.held)
    }

    pub fn has_spent(&self) -> bool {
        !self.spent.is_empty()
    }

    /// Samples to remove now. Unless all that was stored is durable, a crash may then cost plain sends.
    pub fn take_spent(&mut self) -> Vec<SampleId> {
        let mut spent = std::mem::take(&mut self.spent);
        spent.retain(|&sample| {
            let useless = self.is(sample, |entry| entry.held && entry.worth() == Place::None);
            if useless {
                self.removed(sample);
            }
            useless
        });
        spent
    }

    /// (held, all) samples of the coming slice.
    pub fn slice_progress(&self) -> (u32, u32) {
        (self.slice_samples - self.slice_missing, self.slice_samples)
    }

    /// The slice is whole and no side information is still on its way.
    pub fn is_settled(&self) -> bool {
        self.slice_missing == 0 && self.awaited == 0
    }

    /// More than a twentieth of a slice is still expected from the stream.
    pub fn awaits_much(&self) -> bool {
        self.awaited > self.slice_samples / 20
    }

    /// Trainers went back to a slice that they had let go, at the expense of much that the stream had brought.
    pub fn was_set_back(&self) -> bool {
        self.pushed_out > self.slice_samples / 20
    }

    pub fn awaits_stream(&self) -> bool {
        self.awaited > 0
    }

    /// How many samples [`Self::horizon`] and [`Self::to_fetch`] have to go through.
    pub fn tracked_samples(&self) -> usize {
        self.entries.len()
    }

    fn learn_size(&mut self, sample: SampleId, size: u64) {
        let entry = &mut self.entries[sample];
        let (was, place, pinned) = (std::mem::replace(&mut entry.size, size), entry.place, entry.pinned);
        if pinned {
            self.pinned_bytes = self.pinned_bytes - was + size;
            self.outgoing_bytes = self.outgoing_bytes.max(self.pinned_bytes);
        }
        if place == Place::Slice {
            self.incoming_bytes = self.incoming_bytes - was + size;
        }
    }

    /// Every change but of size that bears on the totals goes through here.
    fn update(&mut self, sample: SampleId, change: impl FnOnce(&mut Entry)) {
        let Some(entry) = self.entries.get_mut(sample) else { return };
        let before = *entry;
        change(entry);
        let after = *entry;
        let bytes = |entry: Entry| if entry.held { entry.size } else { 0 };
        let missing = |entry: Entry| u32::from(entry.place == Place::Slice && !entry.held);
        self.used_bytes = self.used_bytes - bytes(before) + bytes(after);
        let pinned = |entry: Entry| if entry.pinned { entry.size } else { 0 };
        self.pinned_bytes = self.pinned_bytes - pinned(before) + pinned(after);
        self.slice_missing = self.slice_missing - missing(before) + missing(after);
        self.pinned_samples = self.pinned_samples - u32::from(before.pinned) + u32::from(after.pinned);
        self.lingering = self.lingering - u32::from(before.lingers()) + u32::from(after.lingers());
        if after.held && (!before.held || (before.worth(), before.pinned) != (after.worth(), after.pinned)) {
            if after.worth() == Place::None {
                self.spent.push(sample);
            }
            for (victims, claim) in self.victims.iter_mut().zip(room::Claim::ALL) {
                victims.iter_mut().for_each(|victims| victims.push(room::Victim::new(sample, &after, claim)));
            }
        }
    }

    fn is(&self, sample: SampleId, test: impl FnOnce(&Entry) -> bool) -> bool {
        self.entries.get(sample).is_some_and(test)
    }

    fn sorted(&self, test: impl Fn(&Entry) -> bool) -> Vec<SampleId> {
        let mut samples: Vec<_> =
            self.entries.iter().filter(|(_, entry)| test(entry)).map(|(s, _)| s).collect();
        samples.sort();
        samples
    }
}
