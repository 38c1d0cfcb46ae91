//! Finding the samples of the released slice for a trainer, and sending for those that the disk lacks.
//!
//! A request may take many turns of the loop. Each has a [`LookupPhase`], so that a turn does not start over.

use reshuffle_plan::SampleId;
use reshuffle_wire::local::Entry;

use super::{
    discards::Discards,
    listing::{Listing, Scope, is_servable},
    pages::{Sent, one_page},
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
    /// The samples before this position have been seen on the disk.
    Fetching(usize),
    /// All have been, and those before this position are fit to be listed.
    Finishing(usize),
    /// The whole slice is fit to be listed.
    Found,
}

/// The lookup of all that a slice holds, which for millions of samples takes seconds. All requests share it, and it
/// outlasts them, so that a trainer that asks with a short timeout, again and again, finds it further each time.
#[derive(Default)]
pub struct SharedLookup {
    pub phase: LookupPhase,
    is_delivered: bool,
}

impl SharedLookup {
    pub fn note(&mut self, sent: Sent) {
        self.is_delivered |= sent == Sent::LastPage && self.phase == LookupPhase::Found;
    }

    /// All who were waiting have been answered. Once one has had it all, whoever asks next gets a new look.
    pub fn end_turn(&mut self) {
        if self.is_delivered {
            *self = Self::default();
        }
    }
}

/// What a listing of the whole slice must contain. It never waits for a sample that was discarded, even if a
/// restart has taken its key: a trainer that does read it will ask.
#[derive(Clone, Copy, PartialEq)]
pub enum Completeness {
    /// A trainer begins the epoch, so every sample must be there.
    AllSamples,
    /// A loader process joins it. It needs every key, and a key that we never listed comes only with its bytes.
    AllNames,
}

impl Lookup<'_> {
    /// Whether the slice is fit to be listed. If not, the trainer has to wait on.
    pub fn whole_slice(&mut self, wanted: Completeness, phase: &mut LookupPhase) -> bool {
        if *phase == LookupPhase::Found {
            return true;
        }
        let slice = self.slice;
        let needs_bytes = |this: &Self, position: usize| {
            !this.discards.contains(position)
                && (wanted == Completeness::AllSamples || !this.listing.has(slice[position]))
        };
        if *phase == LookupPhase::New {
            for (position, &sample) in slice.iter().enumerate() {
                if needs_bytes(self, position) {
                    self.cache.pin(sample);
                }
            }
            if wanted == Completeness::AllSamples {
                self.listing.request(Scope::All);
            }
            *phase = LookupPhase::Fetching(0);
        }
        if let LookupPhase::Fetching(position) = phase {
            *position += (*position..slice.len())
                .take_while(|&it| self.is_held(slice[it]) || !needs_bytes(self, it))
                .count();
            if let Some(&missing) = slice.get(*position) {
                self.cache.pin(missing);
                return false;
            }
            *phase = LookupPhase::Finishing(0);
        }
        let LookupPhase::Finishing(position) = phase else { unreachable!("only single samples are checked") };
        let is_fit = |&it: &usize| {
            !needs_bytes(self, it) || (self.listing.has(slice[it]) && is_servable(slice[it], self.cache))
        };
        *position += (*position..slice.len()).take_while(is_fit).count();
        if *position == slice.len() && !self.cache.is_moving() && !self.listing.is_busy() {
            // A sample may have been lost since it was counted.
            *position = (0..slice.len()).take_while(is_fit).count();
            if *position == slice.len() {
                *phase = LookupPhase::Found;
                return true;
            }
        }
        if let Some(&unfit) = slice.get(*position) {
            self.make_fit(unfit);
        }
        false
    }

    /// Whether some key cannot be known yet, since its sample has never been here.
    pub fn lacks_names(&self) -> bool {
        self.slice.iter().any(|&sample| !self.listing.has(sample) && !self.is_held(sample))
    }

    /// The entry at this position, and those of the next that are ready. Absent if the trainer has to wait on.
    pub fn page_from(&mut self, position: usize, phase: &mut LookupPhase) -> Option<Vec<Option<Entry>>> {
        let (sample, rest) = (self.slice[position], self.slice[position..].iter());
        let page =
            one_page(rest.map_while(|&sample| self.listing.settled_entry(sample, self.cache)).map(Some));
        if !page.is_empty() {
            return Some(page);
        }
        if *phase == LookupPhase::New && !self.is_held(sample) && !self.cache.plan().is_on_its_way(sample) {
            if self.discards.contains(position) {
                self.discards.read_again(position, self.slice, self.cache);
            }
            self.look_ahead(position, false);
            *phase = LookupPhase::Fetching(position);
        }
        self.make_fit(sample);
        None
    }

    /// A good copy of the sample that the trainer could not read. Absent if the trainer has to wait on.
    /// Unlike a listing, it does not wait for a move: if the place is out of date, the trainer just asks again.
    pub fn one_sample(&mut self, position: usize, phase: &mut LookupPhase) -> Option<Entry> {
        let sample = self.slice[position];
        if *phase == LookupPhase::New {
            *phase = LookupPhase::Checking { was_held: self.is_held(sample) };
            self.check_if_held(sample);
        }
        if let LookupPhase::Checking { was_held } = *phase
            && !self.cache.is_in_doubt(sample)
            && !self.cache.plan().is_on_its_way(sample)
        {
            if self.discards.contains(position) {
                self.discards.read_again(position, self.slice, self.cache);
            }
            if !self.is_held(sample) {
                self.look_ahead(position, was_held);
            }
            *phase = LookupPhase::Fetching(position);
        }
        self.make_fit(sample);
        self.listing.entry(sample, self.cache).filter(|entry| entry.extents.is_some())
    }

    /// Sets going whatever the sample still lacks: its bytes, a sync, or its name.
    fn make_fit(&mut self, sample: SampleId) {
        self.cache.pin(sample);
        if self.cache.store().is_written(sample) {
            if !self.cache.store().is_durable(sample) {
                self.cache.sync_soon();
            }
            if !self.listing.has(sample) && !self.cache.is_in_doubt(sample) {
                self.listing.request(Scope::Missing);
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
                self.cache.pin(sample);
            }
        }
    }

    fn check_if_held(&mut self, sample: SampleId) {
        if self.is_held(sample) {
            self.cache.check_urgently(sample);
        }
    }

    fn is_held(&self, sample: SampleId) -> bool {
        self.cache.store().size_of(sample).is_some()
    }
}
