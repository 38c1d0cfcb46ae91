//! Finding the samples of the released slice for a trainer, and sending for those that the disk lacks.
//!
//! A request may take many turns of the loop. Each has a [`LookupPhase`], so that a turn does not start over.

use reshuffle_plan::SampleId;
use reshuffle_wire::local::Entry;

use super::{
    discards::Discards,
    listing::{EntryState, Listing, is_servable},
};
use crate::cache::SampleCache;

/// How far ahead of a reader a lost or damaged slice is fetched. What it never gets to is fetched in vain.
const AHEAD_SAMPLES: usize = 4096;
const AHEAD_BYTES: u64 = 64 << 20;

pub struct Lookup<'a> {
    /// In training order.
    pub slice: &'a [SampleId],
    pub listing: &'a mut Listing,
    pub discards: &'a mut Discards,
    pub cache: &'a mut SampleCache,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum LookupPhase {
    #[default]
    New,
    /// For one sample: the copy that the trainer could not read is being hashed.
    Checking { was_held: bool },
    /// For one sample: it has been sent for, if need be.
    Fetching,
    /// For the whole slice: the samples before this position have been seen to be readable.
    ReadableBefore(usize),
}

impl Lookup<'_> {
    /// Whether the list has every sample as readable. If not, the trainer has to wait on. It never waits for a sample
    /// that was discarded, even if a restart has taken its key: a trainer that does read it will ask. Nor does it wait for
    /// the `withdrawn` positions, which are sorted.
    pub fn whole_slice(&mut self, withdrawn: &[usize], phase: &mut LookupPhase) -> bool {
        let seen = if let LookupPhase::ReadableBefore(position) = *phase { position } else { 0 };
        // A sample may have been lost since it was seen.
        let is_unfit = |it: &usize| !self.is_fit(*it) && withdrawn.binary_search(it).is_err();
        let Some(unfit) = (seen..self.slice.len()).chain(0..seen).find(is_unfit) else {
            return !self.listing.is_behind() && !self.cache.reservation.is_moving();
        };
        if *phase == LookupPhase::New {
            self.listing.sweep();
        }
        *phase = LookupPhase::ReadableBefore(unfit);
        if is_servable(self.slice[unfit], self.cache) {
            self.listing.extend_if_full();
        }
        self.make_fit(unfit);
        false
    }

    fn is_fit(&self, position: usize) -> bool {
        self.listing.states()[position] == EntryState::Readable || self.discards.contains(position)
    }

    /// If the list is full, that takes a `Locate`.
    fn is_readable(&self, position: usize) -> bool {
        match self.listing.states()[position] {
            EntryState::Named => self.listing.is_full() && is_servable(self.slice[position], self.cache),
            state => state == EntryState::Readable,
        }
    }

    /// Whether some key cannot be known yet, since its sample has never been here. In a long slice this may show only
    /// once those before it have been listed.
    pub fn lacks_names(&self) -> bool {
        let unlisted =
            self.slice.iter().zip(self.listing.states()).filter(|(_, it)| **it == EntryState::Absent);
        unlisted.take(AHEAD_SAMPLES).any(|(&sample, _)| !self.is_held(sample))
    }

    /// The entry at this position, once its sample is readable or has been discarded. Absent if the trainer has to wait on.
    pub fn listed(&mut self, position: usize, phase: &mut LookupPhase) -> Option<Entry> {
        let (sample, plan) = (self.slice[position], self.cache.plan());
        let is_discarded = !plan.is_pinned(sample) && !plan.is_on_its_way(sample);
        if self.is_readable(position)
            || (is_discarded && self.listing.states()[position] != EntryState::Absent)
        {
            return self.listing.entry(position, self.cache);
        }
        if *phase == LookupPhase::New && !self.is_held(sample) && !self.cache.plan().is_on_its_way(sample) {
            if self.discards.contains(position) {
                self.discards.read_again(position, self.slice, self.cache);
            }
            self.look_ahead(position, false);
            *phase = LookupPhase::Fetching;
        }
        self.make_fit(position);
        None
    }

    /// A good copy of the sample that the trainer could not read. Absent if the trainer has to wait on.
    /// It does not wait for a move: if the place is out of date, the trainer just asks again.
    pub fn one_sample(&mut self, position: usize, phase: &mut LookupPhase) -> Option<Entry> {
        let sample = self.slice[position];
        if *phase == LookupPhase::New {
            *phase = LookupPhase::Checking { was_held: self.is_held(sample) };
            self.check_if_held(sample);
        }
        if let LookupPhase::Checking { was_held } = *phase
            && !self.cache.pipeline.checks.is_in_doubt(sample.into())
            && !self.cache.plan().is_on_its_way(sample)
        {
            if self.discards.contains(position) {
                self.discards.read_again(position, self.slice, self.cache);
            }
            if !self.is_held(sample) {
                self.look_ahead(position, was_held);
            }
            *phase = LookupPhase::Fetching;
        }
        self.make_fit(position);
        self.listing.entry(position, self.cache).filter(|entry| entry.extents.is_some())
    }

    /// Sets going whatever the sample still lacks: its bytes, a sync, or its entry.
    fn make_fit(&mut self, position: usize) {
        let sample = self.slice[position];
        self.cache.policy.pin(sample);
        if self.cache.store().is_written(sample) {
            if !self.cache.store().is_durable(sample) {
                self.cache.pipeline.sync_soon();
            }
            if !self.is_readable(position) && is_servable(sample, self.cache) {
                self.listing.request(position);
            }
        }
    }

    /// Fetches the next samples too if they are missing, and after damage checks those that are there. Trainers
    /// read in order, and would otherwise wait for a round trip for each sample of a wiped disk or a bad stretch.
    fn look_ahead(&mut self, position: usize, suspects_damage: bool) {
        let mut bytes = 0_u64;
        for (position, &sample) in self.slice.iter().enumerate().skip(position).take(AHEAD_SAMPLES) {
            bytes = bytes.saturating_add(self.cache.sizes().bounds(sample).1);
            if bytes > AHEAD_BYTES {
                break;
            }
            if suspects_damage {
                self.check_if_held(sample);
            }
            // With rounds the disk may have no room for so many.
            if !self.is_held(sample) && !self.discards.contains(position) && !self.cache.plan().has_rounds() {
                self.cache.policy.pin(sample);
            }
        }
    }

    fn check_if_held(&mut self, sample: SampleId) {
        if self.is_held(sample) {
            self.cache.pipeline.checks.check_urgently(sample.into());
        }
    }

    fn is_held(&self, sample: SampleId) -> bool {
        self.cache.store().size_of(sample).is_some()
    }
}
