//! What senders must supply between peers, who keep what they have read for as long as there is room.
//!
//! A full disk gives up the source that is read least, and of that the lowest ids. A row has ids from all over its
//! source, so of all rows that were last read in one round, the same share is left.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use reshuffle_plan::{
    Epoch, SLACK_DIVISOR,
    grid::{Grid, Stretch},
};

use crate::job::Job;

/// A pass of more rounds is followed only over its last ones, since each then changes next to nothing.
const MOST_ROUNDS_BEFORE: u64 = 256;

/// For each source, how many of its rows the senders supply in one epoch, and how many the workers.
#[derive(Clone)]
pub(super) struct Supply {
    pub sent_rows: Vec<f64>,
    pub passed_rows: Vec<f64>,
}

/// The rows of one source that were last read in one round.
#[derive(Clone, Copy)]
struct Generation {
    rows: f64,
    kept_share: f64,
}

struct SourceOnDisks {
    row_bytes: f64,
    /// By round. No share is less than an earlier one.
    generations: BTreeMap<u32, Generation>,
}

pub(super) fn supplies(job: &Job, grid: &Grid, budget_bytes: f64, epochs: Range<Epoch>) -> Vec<Supply> {
    let first = epochs.start.saturating_sub(MOST_ROUNDS_BEFORE.div_ceil(job.spec.rounds().into()));
    let mut disks = Disks::new(job, grid, budget_bytes, first > 0);
    Vec::from_iter((first..epochs.end).map(|epoch| disks.read(epoch)))
        .split_off((epochs.start - first) as usize)
}

/// All workers' together.
struct Disks<'a> {
    grid: &'a Grid,
    workers: f64,
    budget_bytes: f64,
    sources: Vec<SourceOnDisks>,
    /// Their numbers, from the one that is read most.
    by_weight: Vec<usize>,
    /// By band and row. Rounds count from 1, and a row that is absent has 0.
    last_rounds: BTreeMap<(u32, u32), u32>,
    round: u32,
}

impl<'a> Disks<'a> {
    fn new(job: &Job, grid: &'a Grid, budget_bytes: f64, has_read_before: bool) -> Self {
        let listed = job.spec.grid.as_ref().expect("the job has readers").sources_of(&job.spec.sizes);
        let mut by_weight = Vec::from_iter(0..listed.len());
        by_weight.sort_by_key(|&number| Reverse(listed[number].0.weight));
        let sources = listed.into_iter().enumerate().map(|(number, (_, ids))| {
            let rows = rows_of(grid, number);
            let all = Generation { rows, kept_share: f64::from(u8::from(has_read_before)) };
            SourceOnDisks {
                row_bytes: job.spec.sizes.estimate_range(ids) as f64 / rows,
                generations: [(0, all)].into(),
            }
        });
        let (sources, workers) = (sources.collect(), job.members.count().into());
        Self { grid, workers, budget_bytes, sources, by_weight, last_rounds: BTreeMap::new(), round: 0 }
    }

    fn read(&mut self, epoch: Epoch) -> Supply {
        let none = vec![0.0; self.sources.len()];
        let mut supply = Supply { sent_rows: none.clone(), passed_rows: none };
        for stretches in self.grid.stretches(epoch).chunk_by(|one, other| one.round == other.round) {
            let held_bytes = self.read_round(stretches, epoch == 0 && stretches[0].round == 0, &mut supply);
            let mut room_bytes = self.budget_bytes - held_bytes - held_bytes / SLACK_DIVISOR as f64;
            for &source in &self.by_weight {
                room_bytes -= self.sources[source].shrink_to(room_bytes.max(0.0), self.round);
            }
        }
        supply
    }

    /// Returns the bytes that the round takes on the disks.
    fn read_round(&mut self, stretches: &[Stretch], is_first: bool, supply: &mut Supply) -> f64 {
        let mut reads =
            Vec::from_iter(stretches.iter().flat_map(|it| it.rows.clone().map(|row| (it.band, row))));
        reads.sort_unstable();
        self.round += 1;
        let mut held_bytes = 0.0;
        for uses in reads.chunk_by(PartialEq::eq) {
            let number = self.grid.band(uses[0].0).lot().content().source;
            let (source, elsewhere) = (&mut self.sources[number], 1.0 - 1.0 / self.workers);
            let kept = source.read_row(self.last_rounds.insert(uses[0], self.round).unwrap_or(0), self.round);
            let owners = self.workers * (1.0 - elsewhere.powi(uses.len() as i32));
            let sent_to = if is_first { 1.0 } else { owners };
            supply.sent_rows[number] += (1.0 - kept) * sent_to;
            supply.passed_rows[number] += kept * owners * elsewhere + (1.0 - kept) * (owners - sent_to);
            held_bytes += owners * source.row_bytes;
        }
        held_bytes
    }
}

pub(super) fn rows_of(grid: &Grid, source: usize) -> f64 {
    grid.lots().iter().filter(|lot| lot.content().source == source).map(|lot| f64::from(lot.rows())).sum()
}

impl SourceOnDisks {
    /// Returns the share of the row that was on the disks.
    fn read_row(&mut self, last_round: u32, round: u32) -> f64 {
        self.generations.entry(round).or_insert(Generation { rows: 0.0, kept_share: 1.0 }).rows += 1.0;
        let last = self.generations.get_mut(&last_round).expect("every row is in one");
        last.rows -= 1.0;
        let Generation { rows, kept_share } = *last;
        if rows == 0.0 {
            self.generations.remove(&last_round);
        }
        kept_share
    }

    /// Lowers the greatest shares of the rows that `round` does not read, until they fit. Returns their bytes.
    fn shrink_to(&mut self, room_bytes: f64, round: u32) -> f64 {
        let mut later_rows: f64 = self.generations.range(..round).map(|(_, it)| it.rows).sum();
        let mut bytes = 0.0;
        for (_, it) in self.generations.range_mut(..round) {
            it.kept_share = it.kept_share.min((room_bytes - bytes).max(0.0) / (later_rows * self.row_bytes));
            bytes += it.kept_share * it.rows * self.row_bytes;
            later_rows -= it.rows;
        }
        bytes
    }
}
