//! Divides many ranges of one stratum nearly evenly, for far less movement than a stratum for each.
//!
//! A worker passes over a cell if it has reached its cap for that kind of cell. Caps add up to a
//! little more than there is, so a cell that a change of membership frees soon finds a worker with room.

use std::collections::BTreeMap;

use super::stratum::{Cells, Seat};
use crate::{RandomKey, WorkerIx};

/// A cap is at least this part of a cell too large. Tighter ones move more seats.
const LEAST_SLACK_DIVISOR: u64 = 5;

/// With so many seats of each range a worker, the slack is a whole cell, and it grows with the square.
/// Chance alone divides long ranges well enough, and moves least.
const SEATS_FOR_A_CELL_OF_SLACK: u64 = 32;

/// The last free cells may suit nobody, so caps end after so many rounds for each cell of a worker.
const ROUNDS_A_CELL: u64 = 64;

pub(super) struct Caps {
    /// Cells between two of these are of one kind: each range has as many seats in one as in another.
    kind_bounds: Vec<u32>,
    workers: u32,
    /// In cells of each kind, for all workers together.
    slack: u64,
    rounds: u64,
    /// By worker and kind.
    left: BTreeMap<(WorkerIx, usize), u64>,
}

impl Caps {
    pub fn new(cells: &Cells, cuts: &[Seat], workers: u32) -> Self {
        let first_cells = cuts.iter().map(|cut| (cut - cells.seats.start) % cells.count);
        let mut kind_bounds: Vec<_> = first_cells.chain([0, cells.count]).collect();
        kind_bounds.sort_unstable();
        let (range_len, everyone) = ((cells.seats.len() / cuts.len().max(1)) as u64, u64::from(workers));
        let slack = (range_len / SEATS_FOR_A_CELL_OF_SLACK).pow(2) / everyone;
        let slack = slack.max(everyone / LEAST_SLACK_DIVISOR);
        let rounds = if cuts.is_empty() { 0 } else { ROUNDS_A_CELL * u64::from(cells.count) / everyone };
        Self { kind_bounds, workers, slack, rounds, left: BTreeMap::new() }
    }

    /// Counts `cell` against the worker's cap, unless that is reached. Returns whether it may take the cell.
    pub fn try_take(&mut self, worker: WorkerIx, key: RandomKey, cell: u32, round: u64) -> bool {
        if round >= self.rounds {
            return true;
        }
        let kind = self.kind_bounds.partition_point(|&bound| bound <= cell);
        let left = self.left.entry((worker, kind)).or_insert_with(|| {
            let cells = self.kind_bounds[kind] - self.kind_bounds[kind - 1];
            // Each worker rounds at a point of its own, so no change of membership alters every cap.
            let rounding = key.with(kind as u64).draw_below(0, self.workers);
            (u64::from(cells + rounding) + self.slack) / u64::from(self.workers)
        });
        let is_allowed = *left > 0;
        *left -= u64::from(is_allowed);
        is_allowed
    }
}
