//! Which slots of the index file are taken. Pure: [`index_file`](crate::index_file) reads and writes them.
//!
//! The records of a cohort lie side by side as its samples do, so that they dirty few pages and leave few holes.
//! Trainers never read them, so all bands of a column of tiles are one cohort here.

use std::{mem, ops::Range};

use reshuffle_plan::{Cohort, Departure};
use rustc_hash::FxHashMap;

use crate::{
    record::{CELL_BYTES, Slot},
    space::Space,
};

const GROWTH_BYTES: u64 = 16 << 10;
const LONGEST_RUN_BYTES: u64 = 128 << 10;
/// Room that is set aside counts against the allowance for bookkeeping, so each cohort gets little.
const MIN_COHORT_RUNS_A_FILE: u64 = 1024;
/// However many cohorts there are, together they get no more than this part of the file.
const ALL_RUNS_DIVISOR: u64 = 32;
/// A run ends in a scrap of up to one record. With longer records, that would outweigh what the allowance leaves over.
const MAX_RECORD_BYTES_IN_A_RUN: u64 = 256;
/// A few second records, with which a data file can be cut back until there is room for more.
const FOR_MOVES_BYTES: u64 = 512;
/// A hole with room for so many records is used as a run, if there is none of a run's full length.
const LEAST_RECORDS_A_RUN: u64 = 16;
/// Freed slots that lie end to end are erased as one, of up to this length.
const MOST_ERASED_BYTES: u64 = 32 << 10;
const MAX_FILE_BYTES: u64 = u32::MAX as u64 * CELL_BYTES;

#[derive(Debug)]
pub(crate) struct Index {
    /// May reach beyond the file's end, until the next write.
    pub space: Space,
    /// What is left of the room set aside for each cohort. In `space` it counts as taken.
    cohort_runs: FxHashMap<Departure, Range<u64>>,
    /// Set aside likewise, so that new samples never take the last room in a file that cannot grow.
    for_moves: Option<u64>,
    /// Freed, but still to be zeroed on disk. The next write does that before it uses any of them.
    pub to_erase: Vec<Slot>,
    /// The length that the next write gives the file, so that a disk which fills up leaves it some working room.
    pub extend_to: Option<u64>,
}

impl Index {
    /// Counts the whole file as free, until recovery claims the slots that it keeps.
    pub fn new(file_bytes: u64) -> Self {
        let len = file_bytes.min(MAX_FILE_BYTES);
        Self {
            space: Space::new(len - len % CELL_BYTES),
            cohort_runs: FxHashMap::default(),
            for_moves: None,
            to_erase: Vec::new(),
            extend_to: None,
        }
    }

    /// A slot behind the cohort's last where there is room. Absent if the file is as long as it can be.
    pub fn take(&mut self, len: u64, cohort: Cohort) -> Option<Slot> {
        if self.for_moves.is_none() {
            // Best at the end, where it parts no records.
            let last = self.space.end().saturating_sub(FOR_MOVES_BYTES);
            self.for_moves = if self.space.claim(last, FOR_MOVES_BYTES) {
                Some(last)
            } else {
                self.space.take_whole(FOR_MOVES_BYTES)
            };
        }
        // For a cohort of one, a run would only use up the long holes, which the records of much divided samples need.
        if cohort.departure == Cohort::OF_ONE.departure || len > MAX_RECORD_BYTES_IN_A_RUN {
            return self.take_anywhere(len);
        }
        // A column's records are sure to come, so room that is set aside for all of them costs nothing.
        let expected_bytes = (len * u64::from(cohort.column_to_come + 1)).min(LONGEST_RUN_BYTES);
        let take =
            |index: &mut Self| index.take_from_run(len, cohort.departure.of_its_column(), expected_bytes);
        self.take_or_grow_by(len, expected_bytes.next_multiple_of(GROWTH_BYTES), take)
    }

    /// The hole that fits best, if one does.
    pub fn take_hole(&mut self, len: u64) -> Option<Slot> {
        Some(Slot::at(self.space.take_whole(len)?, len))
    }

    /// As [`Self::take`], in the hole that fits best.
    pub fn take_anywhere(&mut self, len: u64) -> Option<Slot> {
        self.take_or_grow(len, |index| index.space.take_whole(len))
    }

    pub fn take_at(&mut self, offset: u64, len: u64) -> Option<Slot> {
        self.space.claim(offset, len).then(|| Slot::at(offset, len))
    }

    /// As [`Self::take`], behind all records.
    pub fn take_last(&mut self, len: u64) -> Option<Slot> {
        self.take_or_grow(len, |index| Some(index.take_at(index.space.used_end(), len)?.offset()))
    }

    pub fn free_all(&mut self, mut slots: Vec<Slot>) {
        slots.sort_unstable_by_key(|slot| slot.start);
        slots.dedup_by(|next, slot| {
            let joins = slot.end() == next.offset() && slot.len() + next.len() <= MOST_ERASED_BYTES;
            slot.cells += if joins { next.cells } else { 0 };
            joins
        });
        self.to_erase.extend(&slots);
        self.space.free_each(slots.iter().map(|slot| (slot.offset(), slot.len())).collect());
    }

    /// Makes holes of the room that is set aside.
    pub fn close_runs(&mut self) {
        if let Some(offset) = self.for_moves.take() {
            self.space.free(offset, FOR_MOVES_BYTES);
        }
        for run in mem::take(&mut self.cohort_runs).into_values() {
            self.space.free(run.start, run.end - run.start);
        }
    }

    /// Forgets the free room at the end. After a failed write the file may not reach so far, and on a full
    /// disk that room would pass for a hole which no record can be written to.
    pub fn trim(&mut self, file_bytes: u64) {
        self.close_runs();
        self.extend_to = None;
        self.space.trim(file_bytes - file_bytes % CELL_BYTES);
    }

    fn take_or_grow(&mut self, len: u64, take: impl Fn(&mut Self) -> Option<u64>) -> Option<Slot> {
        self.take_or_grow_by(len, GROWTH_BYTES, take)
    }

    fn take_or_grow_by(
        &mut self,
        len: u64,
        growth: u64,
        take: impl Fn(&mut Self) -> Option<u64>,
    ) -> Option<Slot> {
        loop {
            if let Some(offset) = take(self) {
                return Some(Slot::at(offset, len));
            }
            if self.space.end() + growth > MAX_FILE_BYTES {
                return None;
            }
            self.space.grow(growth);
            self.extend_to = Some(self.space.end());
        }
    }

    /// Absent if neither the cohort's run nor any hole is big enough.
    fn take_from_run(&mut self, len: u64, cohort: Departure, expected_bytes: u64) -> Option<u64> {
        let runs_a_file = MIN_COHORT_RUNS_A_FILE.max(ALL_RUNS_DIVISOR * self.cohort_runs.len() as u64);
        let run = self.cohort_runs.entry(cohort).or_default();
        if run.end - run.start < len {
            self.space.free(run.start, run.end - run.start);
            *run = 0..0;
            let guessed_bytes = (self.space.end() / runs_a_file).min(GROWTH_BYTES);
            let records = (if cohort.tile > 0 { expected_bytes } else { guessed_bytes } / len).max(1);
            // Records differ in length, so lesser holes go by best fit, or they would all end as scraps.
            let fitting = self.space.largest_hole() / len;
            let bytes =
                len * if fitting >= records.min(LEAST_RECORDS_A_RUN) { records.min(fitting) } else { 1 };
            *run = self.space.take_whole(bytes).map(|offset| offset..offset + bytes)?;
        }
        run.start += len;
        Some(run.start - len)
    }
}
