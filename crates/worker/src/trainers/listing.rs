//! Keeps the list of one slice, which trainers map, in step with the store.
//!
//! Tasks copy keys and hashes from the index. The loop only chooses the samples and sets the pointers, a bounded number
//! in each turn. An entry outlasts its sample, so keys and sizes are known after a discard too.

use std::{
    hash::BuildHasher,
    io, mem,
    ops::Range,
    sync::{Arc, mpsc::Receiver},
    time::Duration,
};

use hashbrown::HashTable;
use reshuffle_list::List;
use reshuffle_node::{Time, machine::ms};
use reshuffle_plan::{RecordId, SampleId};
use reshuffle_wire::local::Entry;
use rustc_hash::FxBuildHasher;

use crate::{
    cache::SampleCache,
    config::NewList,
    tasks::{DiskPool, ListCause, ListTask, Listed, MOST_SWEEP_READS, Task},
};

/// Each takes a few lookups that miss the processor's cache, so these are some milliseconds.
pub const POSITIONS_A_TURN: usize = 32_768;
/// Most are of other slices, and cost one lookup.
const DEPARTURES_A_TURN: usize = 131_072;
/// Trainers read in order, so these are listed together with one that is asked for.
const POSITIONS_AHEAD: usize = 4096;
/// A sample that moves or is fetched anew takes a new record. So that a list stays bounded, only as many do as it has
/// positions, or this many. Trainers then ask the worker where such a sample is.
const LEAST_SPARE_RECORDS: usize = 65_536;
const TRY_AGAIN_AFTER: Duration = ms(1000);

pub struct Listing {
    /// In training order.
    samples: Arc<[SampleId]>,
    new_list: NewList,
    /// Absent until it has been made.
    list: Option<Arc<List>>,
    states: Vec<EntryState>,
    is_being_read: Vec<bool>,
    /// The positions that are at least [`EntryState::Current`], by their samples.
    current: HashTable<u32>,
    /// What the store removes or moves.
    departures: Receiver<RecordId>,
    has_departures_left: bool,
    spare_records: usize,
    /// What is left of a pass over all positions.
    sweep: Range<usize>,
    is_sweep_due: bool,
    sweep_reads: usize,
    /// The positions that trainers wait for.
    requested: Vec<usize>,
    is_reading_requested: bool,
    /// What went wrong with the list's memory at the last attempt.
    failure: Option<io::Error>,
    try_again_at: Option<Time>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum EntryState {
    Absent,
    /// It has the key, hash and size, but the sample has left the place that it gives.
    Named,
    /// It gives the place of the copy that is held, which fell into doubt while it was being listed.
    Current,
    Readable,
}

impl Listing {
    /// Lists nothing until it is told to.
    pub fn new(samples: Arc<[SampleId]>, new_list: NewList, cache: &mut SampleCache) -> Self {
        let len = samples.len();
        Self {
            samples,
            new_list,
            list: None,
            states: vec![EntryState::Absent; len],
            is_being_read: vec![false; len],
            current: HashTable::with_capacity(len),
            departures: cache.watch_departures(),
            has_departures_left: false,
            spare_records: len.max(LEAST_SPARE_RECORDS),
            sweep: 0..0,
            is_sweep_due: false,
            sweep_reads: 0,
            requested: Vec::new(),
            is_reading_requested: false,
            failure: None,
            try_again_at: None,
        }
    }

    /// Whether it lists these samples. If so it shares them from now on, which makes the next call quick.
    pub fn adopt(&mut self, samples: &Arc<[SampleId]>) -> bool {
        let are_the_same = Arc::ptr_eq(&self.samples, samples) || self.samples == *samples;
        if are_the_same {
            self.samples = samples.clone();
        }
        are_the_same
    }

    pub fn list(&self) -> Option<&Arc<List>> {
        self.list.as_ref()
    }

    /// By position.
    pub fn states(&self) -> &[EntryState] {
        &self.states
    }

    /// Whether some entry may still be readable though its sample has left.
    pub fn is_behind(&self) -> bool {
        self.has_departures_left
    }

    /// Whether an entry that is only [`EntryState::Named`] will stay so.
    pub fn is_full(&self) -> bool {
        self.spare_records == 0
    }

    /// Has every sample listed that is durable.
    pub fn sweep(&mut self) {
        self.is_sweep_due = true;
    }

    /// Has this sample listed ahead of any sweep, and those that follow it.
    pub fn request(&mut self, position: usize) {
        self.requested.push(position);
    }

    pub fn problem(&self) -> Option<String> {
        let cause = self.failure.as_ref()?;
        Some(format!("cannot list its samples for trainers ({cause}); check its memory and its ulimits"))
    }

    /// Absent if the position is not listed. It has no extents unless trainers may read the sample now.
    pub fn entry(&self, position: usize, cache: &SampleCache) -> Option<Entry> {
        let sample = self.samples[position];
        let extents = cache.store().extents_of(sample).filter(|_| is_servable(sample, cache));
        self.list()?.with_entry(position, |listed| Entry {
            key: listed.key.into(),
            hash: *listed.hash,
            extents,
        })
    }

    /// Takes back the places of samples that have left them. Call it before trainers are answered.
    pub fn follow_the_store(&mut self, now: Time, cache: &SampleCache) {
        self.try_again_at.take_if(|at| now >= *at);
        if self.list.is_none() && self.try_again_at.is_none() {
            match (self.new_list)(self.samples.len()) {
                Ok(list) => (self.list, self.failure) = (Some(Arc::new(list)), None),
                Err(error) => self.fail(now, error),
            }
        }
        let departed = Vec::from_iter(self.departures.try_iter().take(DEPARTURES_A_TURN));
        self.has_departures_left = departed.len() == DEPARTURES_A_TURN;
        for sample in departed.into_iter().filter_map(RecordId::sample) {
            // A slice may have a sample more than once.
            while let Some(position) = self.take_current(sample) {
                self.set_state(position as usize, EntryState::Named);
                self.is_sweep_due |= cache.store().is_written(sample);
            }
        }
    }

    /// Begins the reads that are due. Returns whether it has more to do at once.
    pub fn begin_reads(&mut self, cache: &SampleCache, pool: &mut dyn DiskPool) -> bool {
        let mut requested = mem::take(&mut self.requested);
        if self.list.is_none() || self.try_again_at.is_some() {
            return false;
        }
        let mut has_news = self.has_departures_left;
        if !self.is_reading_requested && !requested.is_empty() {
            requested.sort_unstable();
            requested.dedup();
            let ends = requested.iter().copied().skip(1).chain([self.samples.len()]);
            let ahead =
                requested.iter().zip(ends).flat_map(|(&first, end)| first..end.min(first + POSITIONS_AHEAD));
            has_news |= self.update(ahead.take(POSITIONS_A_TURN), ListCause::Request, cache, pool);
        }
        if self.sweep.is_empty() && !cache.is_moving() && mem::take(&mut self.is_sweep_due) {
            (self.sweep, has_news) = (0..self.samples.len(), true);
        }
        if !self.sweep.is_empty() && self.sweep_reads < MOST_SWEEP_READS.min(pool.width()) {
            let readable =
                self.states[self.sweep.clone()].iter().take_while(|&&it| it == EntryState::Readable);
            let start = self.sweep.start + readable.count();
            self.sweep.start = self.sweep.end.min(start + POSITIONS_A_TURN);
            self.update(start..self.sweep.start, ListCause::Sweep, cache, pool);
            has_news = true;
        }
        has_news
    }

    pub fn has_begun(&self, listed: &Listed) -> bool {
        self.list() == Some(&listed.list)
    }

    pub fn finish_read(&mut self, now: Time, listed: Listed, cache: &mut SampleCache) {
        match listed.cause {
            ListCause::Sweep => self.sweep_reads -= 1,
            ListCause::Request => self.is_reading_requested = false,
        }
        let are_still_held = cache.finish_describing(listed.records);
        self.failure = None;
        let entries = listed.entries.unwrap_or_else(|error| {
            self.fail(now, error);
            self.is_being_read.fill(false);
            Vec::new()
        });
        for ((position, pointer), is_still_held) in entries.into_iter().zip(are_still_held) {
            let (at, sample) = (position as usize, self.samples[position as usize]);
            self.is_being_read[at] = false;
            let Some(pointer) = pointer.filter(|_| self.states[at] < EntryState::Current) else { continue };
            listed.list.publish(at, pointer);
            let mut state = EntryState::Named;
            if is_still_held {
                self.current
                    .insert_unique(hash_of(sample), position, |&it| hash_of(self.samples[it as usize]));
                state = if is_servable(sample, cache) { EntryState::Readable } else { EntryState::Current };
            }
            self.set_state(at, state);
        }
    }

    /// Begins one read of the records that these positions lack. Returns whether any became readable without one.
    fn update(
        &mut self,
        among: impl Iterator<Item = usize>,
        cause: ListCause,
        cache: &SampleCache,
        pool: &mut dyn DiskPool,
    ) -> bool {
        let (mut records, mut positions, mut has_news) = (Default::default(), Vec::new(), false);
        for at in among {
            let (sample, state) = (self.samples[at], self.states[at]);
            let is_final = state == EntryState::Readable || (state == EntryState::Named && self.is_full());
            if is_final || self.is_being_read[at] || !is_servable(sample, cache) {
                continue;
            }
            if state != EntryState::Current && cache.store().describe_in(&mut records, sample) {
                self.is_being_read[at] = true;
                self.spare_records -= usize::from(state == EntryState::Named);
                positions.push(at as u32);
            } else if state == EntryState::Current {
                self.set_state(at, EntryState::Readable);
                has_news = true;
            }
        }
        if let Some(list) = self.list.clone().filter(|_| !positions.is_empty()) {
            match cause {
                ListCause::Sweep => self.sweep_reads += 1,
                ListCause::Request => self.is_reading_requested = true,
            }
            pool.submit(Task::List(ListTask { list, cause, positions, records }));
        }
        has_news
    }

    fn fail(&mut self, now: Time, error: io::Error) {
        (self.failure, self.try_again_at, self.is_sweep_due) =
            (Some(error), Some(now + TRY_AGAIN_AFTER), true);
    }

    fn take_current(&mut self, sample: SampleId) -> Option<u32> {
        let found = self.current.find_entry(hash_of(sample), |&it| self.samples[it as usize] == sample);
        Some(found.ok()?.remove().0)
    }

    fn set_state(&mut self, position: usize, state: EntryState) {
        self.states[position] = state;
        if let Some(list) = &self.list {
            list.set_readable(position, state == EntryState::Readable);
        }
    }
}

fn hash_of(sample: SampleId) -> u64 {
    FxBuildHasher.hash_one(sample)
}

/// Whether the sample is durable, and nothing speaks against it. After a restart that holds before it has been
/// verified: trainers hash all that they read, and ask again for what fails.
pub fn is_servable(sample: SampleId, cache: &SampleCache) -> bool {
    cache.store().is_durable(sample) && !cache.is_in_doubt(sample)
}
