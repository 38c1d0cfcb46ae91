//! Keeps the list of one slice, which trainers map, in step with the store.
//!
//! Tasks copy keys and hashes from the index, or from the write that has just made them. The loop only chooses the samples and sets the pointers, a bounded number
//! in each turn. An entry outlasts its sample, so keys and sizes are known after a discard too.
//!
//! Training order is random, and would take a read of the index for each sample. So a long slice is listed in the order in
//! which it was written, and a pass over the positions only finds what that has missed.

use std::{
    collections::VecDeque,
    io, mem,
    ops::Range,
    sync::{Arc, mpsc::Receiver},
};

use reshuffle_list::{List, ListEntry, Pointer};
use reshuffle_plan::{Label, RecordId, SampleId};
use reshuffle_store::{FreshRecords, PREFETCHED, tasks::DescribeTask};
use reshuffle_wire::local::Entry;

use crate::{
    cache::SampleCache,
    config::NewList,
    sample_table::Positions,
    tasks::{DiskPool, ListCause, ListSource, ListTask, Listed, ListedCopies, MOST_SWEEP_READS, Task},
};

/// Each takes a few lookups that miss the processor's cache, so these are some milliseconds.
pub const POSITIONS_A_TURN: usize = 32_768;
/// While the slice arrives, each step of a handshake or a request waits for a turn to end.
const AHEAD_A_TURN: usize = 4096;
/// So few of the store's rows are quicker looked up than found by a pass over all.
const FEW_ROWS_DIVISOR: usize = 6;
/// Most are of other slices, and cost one lookup.
const DEPARTURES_A_TURN: usize = 16_384;
/// Fewer are not worth a task.
const LEAST_ARRIVALS: usize = 4096;
/// Trainers read in order, so these are listed together with one that is asked for.
const POSITIONS_AHEAD: usize = 4096;
/// A sample that moves or is fetched anew takes a new record. So that a list stays bounded, only as many do as it has
/// positions, or this many. Trainers then ask the worker where such a sample is.
const LEAST_SPARE_RECORDS: usize = 65_536;

pub struct Listing {
    /// In training order.
    samples: Arc<[SampleId]>,
    list: Arc<List>,
    states: Vec<EntryState>,
    readable: usize,
    is_being_read: Vec<bool>,
    absent: usize,
    positions: Arc<Positions>,
    /// The writes whose samples have yet to be entered, and how many they have.
    writes: Vec<FreshRecords>,
    written_samples: usize,
    /// How many tasks are entering such, and how many entries those have made.
    entering_writes: usize,
    entries_from_writes: usize,
    /// Other samples that were written and have yet to be entered, oldest first.
    arrivals: VecDeque<RecordId>,
    /// What is left of a pass over the store's rows.
    rows: Range<usize>,
    /// What the store removes or moves.
    departures: Receiver<RecordId>,
    has_departures_left: bool,
    spare_records: usize,
    /// What is left of a pass over all positions.
    sweep: Range<usize>,
    is_sweep_due: bool,
    /// Whether sweeps also enter samples that are written, but not yet durable.
    sweeps_ahead: bool,
    /// What is left of a pass that only looks for records that have gone bad.
    recheck: Range<usize>,
    sweep_reads: usize,
    /// The positions that trainers wait for.
    requested: Vec<usize>,
    is_reading_requested: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum EntryState {
    Absent,
    /// The entry has the key, hash and size, but the sample has left the place that it gives.
    Named,
    /// The entry gives the place of the copy that is held, which is not durable yet, or fell into doubt while it
    /// was listed.
    Current,
    Readable,
}

/// A position that may lack its record.
#[derive(Clone, Copy)]
struct Candidate {
    at: usize,
    sample: SampleId,
    /// In the store, if that is known without a lookup.
    row: Option<usize>,
}

impl Listing {
    /// Lists nothing until it is told to.
    pub fn new(
        samples: Arc<[SampleId]>,
        positions: Arc<Positions>,
        new_list: NewList,
        cache: &mut SampleCache,
    ) -> Self {
        let len = samples.len();
        Self {
            samples,
            list: Arc::new(new_list(len).unwrap_or_else(|error| {
                warn_of_private_list(&error);
                List::private(len)
            })),
            states: vec![EntryState::Absent; len],
            readable: 0,
            is_being_read: vec![false; len],
            absent: len,
            positions,
            writes: Vec::new(),
            written_samples: 0,
            entering_writes: 0,
            entries_from_writes: 0,
            arrivals: VecDeque::new(),
            rows: 0..0,
            departures: cache.policy.store.watch_departures(),
            has_departures_left: false,
            spare_records: len.max(LEAST_SPARE_RECORDS),
            sweep: 0..0,
            is_sweep_due: false,
            sweeps_ahead: false,
            recheck: 0..0,
            sweep_reads: 0,
            requested: Vec::new(),
            is_reading_requested: false,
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

    pub fn list(&self) -> &Arc<List> {
        &self.list
    }

    /// By position.
    pub fn states(&self) -> &[EntryState] {
        &self.states
    }

    pub fn is_readable_but_for(&self, positions: Range<usize>) -> bool {
        let mut others =
            self.states.iter().take(positions.start).chain(self.states.iter().skip(positions.end));
        !self.is_behind()
            && self.readable + positions.len() >= self.samples.len()
            && (self.readable == self.samples.len() || others.all(|&state| state == EntryState::Readable))
    }

    /// Whether some entry may still be readable though its sample has left.
    pub fn is_behind(&self) -> bool {
        self.has_departures_left
    }

    /// Whether a pass over all of the store is under way, which only a long slice takes.
    pub fn is_scanning_the_store(&self) -> bool {
        !self.rows.is_empty()
    }

    /// Whether an entry that is only [`EntryState::Named`] will stay so.
    pub fn is_full(&self) -> bool {
        self.spare_records == 0
    }

    /// Makes room for one [request](Self::request), since a slice is handed over only with the place of every sample.
    pub fn extend_if_full(&mut self) {
        if self.is_full() {
            self.spare_records = POSITIONS_AHEAD;
        }
    }

    /// Has every sample listed that is durable.
    pub fn sweep(&mut self) {
        (self.is_sweep_due, self.sweeps_ahead) = (true, false);
    }

    /// Has every sample entered that is written, so that the [sweep](Self::sweep) after a sync need not read it.
    pub fn sweep_ahead(&mut self, cache: &SampleCache) {
        let rows = cache.store().held_samples() as usize;
        if cache.plan().slice_progress().0 as usize > rows / FEW_ROWS_DIVISOR {
            self.rows = 0..rows;
        } else {
            self.arrivals.extend(cache.plan().held_of_slice());
        }
        self.sweeps_ahead = true;
    }

    /// Likewise, for samples that have been written since.
    pub fn enter_ahead(&mut self, writes: Vec<FreshRecords>) {
        for write in writes.into_iter().filter(|write| write.samples().len() > 0) {
            self.sweeps_ahead = true;
            // Records that wait take memory, and a task enters them whether or not the list has them.
            if self.written_samples < POSITIONS_A_TURN && self.entries_from_writes < self.samples.len() {
                self.written_samples += write.samples().len();
                self.writes.push(write);
            } else {
                self.arrivals.extend(write.samples());
            }
        }
    }

    /// Has this sample listed ahead of any sweep, and those that follow it.
    pub fn request(&mut self, position: usize) {
        self.requested.push(position);
    }

    /// Has all records read again, so that those which have gone bad are found together.
    pub fn recheck(&mut self) {
        self.recheck = 0..self.samples.len();
    }

    /// Absent if the position is not listed. It has no extents unless trainers may read the sample now.
    pub fn entry(&self, position: usize, cache: &SampleCache) -> Option<Entry> {
        let sample = self.samples[position];
        let extents = cache.store().extents_of(sample).filter(|_| is_servable(sample, cache));
        self.list.with_entry(position, |listed| Entry {
            key: listed.key.into(),
            hash: *listed.hash,
            size: listed.extents.iter().map(|&(_, len)| len).sum(),
            original_size: listed.original_size,
            extents,
        })
    }

    /// Takes back the places of samples that have left them. Call it before trainers are answered.
    pub fn follow_the_store(&mut self, cache: &SampleCache) {
        let departed = Vec::from_iter(self.departures.try_iter().take(DEPARTURES_A_TURN));
        self.has_departures_left = departed.len() == DEPARTURES_A_TURN;
        for Candidate { at: position, sample, .. } in self.positions_of(&departed, None) {
            if self.states[position] >= EntryState::Current {
                self.set_state(position, EntryState::Named);
                self.is_sweep_due |= cache.store().is_written(sample);
            }
        }
    }

    /// `first_row` is given if the records are in consecutive rows of the store.
    fn positions_of(&self, records: &[RecordId], first_row: Option<usize>) -> Vec<Candidate> {
        let candidate = |(nth, at): (u32, u32)| Candidate {
            at: at as usize,
            sample: records[nth as usize].greatest_sample(),
            row: first_row.map(|row| row + nth as usize),
        };
        self.positions.find_each(records).into_iter().map(candidate).collect()
    }

    fn candidates(&self, positions: impl Iterator<Item = usize>) -> Vec<Candidate> {
        positions
            .take(POSITIONS_A_TURN)
            .map(|at| Candidate { at, sample: self.samples[at], row: None })
            .collect()
    }

    fn least_arrivals(&self) -> usize {
        if self.sweeps_ahead { LEAST_ARRIVALS.min(self.absent / 2) } else { 0 }
    }

    /// The next positions of the passes that are under way.
    fn next_to_sweep(&mut self, cache: &SampleCache) -> Option<Vec<Candidate>> {
        if self.arrivals.len() > self.least_arrivals() {
            let arrivals = Vec::from_iter(self.arrivals.drain(..self.arrivals.len().min(POSITIONS_A_TURN)));
            return Some(self.positions_of(&arrivals, None));
        }
        if !self.rows.is_empty() {
            let most_rows = if self.sweeps_ahead { AHEAD_A_TURN } else { POSITIONS_A_TURN };
            let (first_row, rows) = (self.rows.start, self.rows.by_ref().take(most_rows));
            let held = Vec::from_iter(rows.filter_map(|row| cache.store().sample_in_row(row)));
            return Some(self.positions_of(&held, Some(first_row)));
        }
        if self.sweep.is_empty() || self.entering_writes > 0 {
            return None;
        }
        let readable = self.states[self.sweep.clone()].iter().take_while(|&&it| it == EntryState::Readable);
        self.sweep.start += readable.count();
        let next = self.candidates(self.sweep.clone());
        self.sweep.start += next.len();
        Some(next)
    }

    /// Begins the reads that are due. Returns whether it has more to do at once.
    pub fn begin_reads(&mut self, cache: &SampleCache, pool: &mut dyn DiskPool) -> bool {
        let mut requested = mem::take(&mut self.requested);
        let mut has_news = self.has_departures_left;
        if !self.is_reading_requested && !requested.is_empty() {
            requested.sort_unstable();
            requested.dedup();
            let ends = requested.iter().copied().skip(1).chain([self.samples.len()]);
            let ahead =
                requested.iter().zip(ends).flat_map(|(&first, end)| first..end.min(first + POSITIONS_AHEAD));
            has_news |= self.update(self.candidates(ahead), ListCause::Request, cache, pool);
        }
        if self.sweep.is_empty() && !cache.reservation.is_moving() && mem::take(&mut self.is_sweep_due) {
            (self.sweep, has_news) = (0..self.samples.len(), true);
            let held = cache.store().held_samples() as usize;
            if self.absent > POSITIONS_A_TURN.max(held / 8) {
                self.rows = 0..held;
            }
        }
        let most_reads = MOST_SWEEP_READS.min(pool.width());
        if self.sweep_reads < most_reads && self.written_samples > self.least_arrivals() {
            let source =
                ListSource::Writes { writes: mem::take(&mut self.writes), slice: self.positions.clone() };
            pool.submit(Task::List(ListTask { list: self.list.clone(), cause: ListCause::Sweep, source }));
            (self.written_samples, self.entering_writes) = (0, self.entering_writes + 1);
            self.sweep_reads += 1;
        }
        if self.sweep_reads < most_reads
            && let Some(positions) = self.next_to_sweep(cache)
        {
            self.update(positions, ListCause::Sweep, cache, pool);
            has_news = true;
        }
        if !self.recheck.is_empty() && self.sweep_reads == 0 {
            let mut records = Default::default();
            let positions = self.recheck.by_ref().take(POSITIONS_A_TURN);
            for row in positions.filter_map(|position| cache.store().row_of(self.samples[position])) {
                cache.store().describe_in(&mut records, row);
            }
            let (list, source) = (self.list.clone(), ListSource::Index { positions: Vec::new(), records });
            pool.submit(Task::List(ListTask { list, cause: ListCause::Sweep, source }));
            self.sweep_reads += 1;
        }
        has_news
    }

    fn begin_private_list(&mut self, cause: &std::io::Error, cache: &mut SampleCache) {
        warn_of_private_list(cause);
        *self = Self::new(self.samples.clone(), self.positions.clone(), |len| Ok(List::private(len)), cache);
        self.sweep();
    }

    /// Enters the labels and original sizes of positions that are not listed yet.
    pub fn name<'a>(
        &mut self,
        labels: impl Iterator<Item = (usize, &'a (Label, u64))>,
        cache: &mut SampleCache,
    ) {
        let (positions, labels): (Vec<_>, Vec<_>) =
            labels.filter(|&(at, _)| self.states[at] == EntryState::Absent).unzip();
        let entry = |(Label { key, hash, size, .. }, original_size): &'a (Label, u64)| {
            let original_size = Some(*original_size);
            ListEntry { key, hash, original_size, extents: [(0, *size)][..].into(), is_readable: false }
        };
        match self.list.append(labels.into_iter().map(entry)) {
            Ok(pointers) => {
                for (at, pointer) in positions.into_iter().zip(pointers) {
                    self.list.publish(at, pointer);
                    self.set_state(at, EntryState::Named);
                    // Its sample takes another record when it comes.
                    self.spare_records += 1;
                }
            }
            Err(error) => self.begin_private_list(&error, cache),
        }
    }

    pub fn has_begun(&self, listed: &Listed) -> bool {
        self.list == listed.list
    }

    pub fn finish_read(&mut self, listed: Listed, cache: &mut SampleCache) {
        match listed.cause {
            ListCause::Sweep => self.sweep_reads -= 1,
            ListCause::Request => self.is_reading_requested = false,
        }
        match (listed.copies, listed.entries) {
            (ListedCopies::Described(described), Ok(entries)) => {
                for ((at, pointer), is_still_held) in
                    entries.into_iter().zip(cache.finish_describing(described))
                {
                    self.is_being_read[at as usize] = false;
                    self.enter(at as usize, pointer, is_still_held, cache);
                }
            }
            (ListedCopies::PlacedSince(since), Ok(entries)) => {
                self.entering_writes -= 1;
                self.entries_from_writes += entries.len();
                let are_still_held = since.is_none_or(|since| cache.store().has_kept_all(since));
                for (at, pointer) in entries {
                    match pointer.filter(|_| are_still_held) {
                        Some(pointer) => self.enter(at as usize, Some(pointer), true, cache),
                        None => self.arrivals.push_back(self.samples[at as usize].into()),
                    }
                }
            }
            (copies, Err(error)) => {
                if let ListedCopies::Described(described) = copies {
                    cache.finish_describing(described);
                }
                self.begin_private_list(&error, cache)
            }
        }
    }

    #[inline]
    fn enter(&mut self, at: usize, pointer: Option<Pointer>, is_still_held: bool, cache: &SampleCache) {
        let Some(pointer) = pointer.filter(|_| self.states[at] < EntryState::Current) else { return };
        self.list.publish(at, pointer);
        let state = match is_still_held {
            false => EntryState::Named,
            true if self.is_still_servable(at, cache) => EntryState::Readable,
            true => EntryState::Current,
        };
        self.set_state(at, state);
    }

    /// Begins one read of the records that these positions lack. Returns whether any became readable without one.
    fn update(
        &mut self,
        among: Vec<Candidate>,
        cause: ListCause,
        cache: &SampleCache,
        pool: &mut dyn DiskPool,
    ) -> bool {
        let (mut unlisted, mut has_news) = (among, false);
        let is_ahead = self.sweeps_ahead && cause == ListCause::Sweep;
        unlisted.retain(|&Candidate { at, .. }| {
            if self.states[at] == EntryState::Current && !is_ahead && self.is_still_servable(at, cache) {
                self.set_state(at, EntryState::Readable);
                has_news = true;
            }
            self.states[at] < EntryState::Current && !self.is_being_read[at]
        });
        let mut records = DescribeTask::with_capacity(unlisted.len());
        let mut positions = Vec::with_capacity(unlisted.len());
        for some in unlisted.chunks_mut(PREFETCHED).filter(|some| some[0].row.is_none()) {
            let rows = cache.store().rows_of(&Vec::from_iter(some.iter().map(|it| it.sample.into())));
            some.iter_mut().zip(rows).for_each(|(it, row)| it.row = row);
        }
        for Candidate { at, sample, row } in unlisted {
            let (state, Some(row)) = (self.states[at], row) else { continue };
            let is_servable =
                || cache.store().is_row_durable(row) && !cache.pipeline.checks.is_in_doubt(sample.into());
            if (state == EntryState::Named && self.is_full()) || !(is_ahead || is_servable()) {
                continue;
            }
            // A sample may have arrived twice.
            if !self.is_being_read[at] && cache.store().describe_in(&mut records, row) {
                self.is_being_read[at] = true;
                self.spare_records -= usize::from(state == EntryState::Named);
                positions.push(at as u32);
            }
        }
        if !positions.is_empty() {
            match cause {
                ListCause::Sweep => self.sweep_reads += 1,
                ListCause::Request => self.is_reading_requested = true,
            }
            let source = ListSource::Index { positions, records };
            pool.submit(Task::List(ListTask { list: self.list.clone(), cause, source }));
        }
        has_news
    }

    /// As [`is_servable`], for a sample that was held at the last look. Mostly that needs no lookup.
    fn is_still_servable(&self, position: usize, cache: &SampleCache) -> bool {
        let sample = self.samples[position];
        if cache.store().is_all_durable() && !self.is_behind() {
            return !cache.pipeline.checks.is_in_doubt(sample.into());
        }
        !self.sweeps_ahead && is_servable(sample, cache)
    }

    fn set_state(&mut self, position: usize, state: EntryState) {
        let was = mem::replace(&mut self.states[position], state);
        self.absent -= usize::from(was == EntryState::Absent);
        self.readable -= usize::from(was == EntryState::Readable);
        self.readable += usize::from(state == EntryState::Readable);
        self.list.set_readable(position, state == EntryState::Readable);
    }
}

fn warn_of_private_list(error: &io::Error) {
    tracing::warn!(%error, "cannot share the slice's list, so trainers must ask for each sample; check memory and ulimits");
}

/// Whether the sample is durable, and nothing speaks against it. After a restart that holds before it has been
/// verified: trainers hash all that they read, and ask again for what fails.
pub fn is_servable(sample: SampleId, cache: &SampleCache) -> bool {
    cache.store().is_durable(sample) && !cache.pipeline.checks.is_in_doubt(sample.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        cache::tests::{Rig, disk_with, sample, slice_of},
        tasks::Done,
        trainers::lookup::{Lookup, LookupPhase},
    };

    #[test]
    fn a_sample_that_leaves_while_its_write_is_listed_never_becomes_readable() {
        for leaves in [false, true] {
            let (rig, slice) = (&mut Rig::wanting(slice_of(4), 4, 10), Arc::from_iter((0..4).map(SampleId)));
            rig.deliver(0, 0);
            rig.cache.pipeline.take_arrivals();
            let positions = Positions::in_slice(&slice).into();
            let listing = &mut Listing::new(slice, positions, |len| Ok(List::private(len)), &mut rig.cache);
            (1..4).for_each(|id| rig.deliver(id, 0));
            listing.enter_ahead(rig.cache.pipeline.take_arrivals());
            for turn in 0..5 {
                let mut tasks: Vec<Task> = Vec::new();
                listing.begin_reads(&rig.cache, &mut tasks);
                if turn == 0 {
                    assert!(
                        matches!(&tasks[..], [Task::List(it)] if matches!(it.source, ListSource::Writes { .. }))
                    );
                    rig.cache.policy.store.remove_all(&Vec::from_iter(leaves.then_some(2.into())));
                    listing.follow_the_store(&rig.cache);
                    listing.sweep();
                }
                for task in tasks {
                    let Done::List(listed) = task.run(&rig.disk) else {
                        panic!("a listing has no other tasks")
                    };
                    listing.finish_read(listed, &mut rig.cache);
                }
            }
            for at in 0..4 {
                let place = listing.list.with_entry(at, |it| it.is_readable.then_some(it.extents)).flatten();
                assert_eq!(place, rig.cache.store().extents_of(at as u64), "position {at}");
            }
        }
    }

    #[test]
    fn a_full_list_is_handed_over_only_with_every_place() {
        let Rig { mut cache, disk, .. } = Rig::new(disk_with(0..3, 10), 3, 10);
        let (slice, cache) = (Arc::from_iter((0..3).map(SampleId)), &mut cache);
        let positions = Positions::in_slice(&slice).into();
        let listing = &mut Listing::new(slice.clone(), positions, |len| Ok(List::private(len)), cache);
        let labels = [0, 1, 2].map(|id| (sample(id, 10).0, 10));
        listing.name(labels.iter().enumerate(), cache);
        listing.spare_records = 0;

        let (discards, phase) = (&mut Default::default(), &mut LookupPhase::New);
        let is_handed_over = (0..5).any(|_| {
            let mut tasks: Vec<Task> = Vec::new();
            listing.begin_reads(cache, &mut tasks);
            for task in tasks {
                let Done::List(listed) = task.run(&disk) else { panic!("a listing has no other tasks") };
                listing.finish_read(listed, cache);
            }
            Lookup { slice: &slice, listing, discards, cache }.whole_slice(&[], phase)
        });
        assert!(is_handed_over);
        assert!((0..3).all(|position| listing.list.with_entry(position, |it| it.is_readable) == Some(true)));
    }
}
