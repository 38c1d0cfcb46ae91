//! The reading order: which row each reader reads at each step of an epoch.
//!
//! A step is the next sample of every reader, so neither it nor a global batch depends on the membership. Within a
//! round, lots take turns by one even pattern, which each reader enters at a place of its own. Each reader shuffles
//! its rows within a lot and pass.

use std::{cmp::Ordering, ops::Range, sync::Arc};

use super::{Band, BandIx, Grid, Reader, Step, Tick, lot::Pass};
use crate::{Epoch, Permutation, RandomKey, SampleId, search::first_where};

/// One use of a sample: what is trained on. A sample that is repeated may be drawn twice for one slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Drawn {
    pub sample: SampleId,
    /// Which pass over its lot this is.
    pub tick: Tick,
    pub step: Step,
    pub reader: Reader,
    pub band: BandIx,
    pub row: u32,
}

pub struct Order<'a> {
    rounds: Vec<Round<'a>>,
}

struct Round<'a> {
    steps: Range<Step>,
    key: RandomKey,
    /// From the readers to the places at which they enter the pattern.
    entries: Permutation,
    pattern: Pattern,
    /// For each lot, what the round reads of each pass.
    lots: Vec<Vec<(Arc<Pass<'a>>, Range<u32>)>>,
}

impl<'a> Order<'a> {
    pub(super) fn new(grid: &'a Grid, epoch: Epoch) -> Self {
        let mut read =
            Vec::from_iter(grid.lots.iter().map(|lot| lot.read_in(epoch, grid.rounds).into_iter()));
        let mut first_step = 0;
        let round = |round: u32| {
            let lots = Vec::from_iter(read.iter_mut().flat_map(Iterator::next));
            let rows = lots.iter().map(|parts| parts.iter().map(|(_, rows)| rows.len() as u32).sum());
            let (pattern, key) =
                (Pattern::new(rows.collect()), grid.order_key.with(epoch).with(round.into()));
            let steps = first_step..first_step + pattern.rows.iter().sum::<u32>();
            first_step = steps.end;
            Round { steps, key, entries: Permutation::new(key.named("entry"), grid.readers), pattern, lots }
        };
        Self { rounds: (0..grid.rounds).map(round).collect() }
    }

    /// The same for every reader.
    pub fn steps(&self) -> Step {
        self.rounds.last().map_or(0, |round| round.steps.end)
    }

    /// The steps of each round.
    pub fn rounds(&self) -> impl ExactSizeIterator<Item = Range<Step>> {
        self.rounds.iter().map(|round| round.steps.clone())
    }

    /// The band, its tick and its row that the reader reads at this step.
    pub fn row(&self, reader: Reader, step: Step) -> (Band<'a>, Tick, u32) {
        let round = &self.rounds[self.rounds.partition_point(|round| round.steps.end <= step)];
        let (lot, mut place) = round.pattern.at(|| round.entries.forward(reader), step - round.steps.start);
        for (pass, rows) in &round.lots[lot] {
            let count = rows.len() as u32;
            if place < count {
                let key = round.key.with(lot as u64).with(pass.tick).with(reader.into());
                let (band, row) = pass.row(rows.start + Permutation::new(key, count).forward(place));
                return (band, pass.tick, row);
            }
            place -= count;
        }
        unreachable!("the pattern has a turn for each row")
    }

    /// `None` where the corpus has a hole.
    pub fn draw(&self, reader: Reader, step: Step) -> Option<Drawn> {
        let (band, tick, row) = self.row(reader, step);
        Some(Drawn { sample: band.sample(tick, row, reader)?, tick, step, reader, band: band.index(), row })
    }

    /// What these readers train on from a step to the epoch's end, step by step.
    pub fn slice(&self, readers: &[Reader], from_step: Step) -> impl Iterator<Item = Drawn> {
        (from_step..self.steps())
            .flat_map(move |step| readers.iter().filter_map(move |&reader| self.draw(reader, step)))
    }
}

/// The order in which lots take turns, by Sainte-Laguë's method: the k-th of a lot's n rows comes at (k + 1/2) / n.
struct Pattern {
    /// Of each lot.
    rows: Vec<u32>,
    /// Each is a lot and a row of it. Empty if there is only one lot.
    turns: Vec<(u32, u32)>,
}

impl Pattern {
    fn new(rows: Vec<u32>) -> Self {
        let mut pattern = Self { rows, turns: Vec::new() };
        if pattern.rows.len() > 1 {
            let of_lot = |(lot, &rows): (u32, &u32)| (0..rows).map(move |row| (lot, row));
            let mut turns = Vec::from_iter((0..).zip(&pattern.rows).flat_map(of_lot));
            turns.sort_by(|&one, &other| pattern.compare(one, other));
            pattern.turns = turns;
        }
        pattern
    }

    fn compare(&self, (lot, row): (u32, u32), (other_lot, other_row): (u32, u32)) -> Ordering {
        let scaled = |row: u32, by: u32| (2 * u64::from(row) + 1) * u64::from(self.rows[by as usize]);
        (scaled(row, other_lot), lot).cmp(&(scaled(other_row, lot), other_lot))
    }

    /// For a reader that has come so many steps from its entry: whose turn it is, and how many that lot has had.
    fn at(&self, entry: impl FnOnce() -> u32, steps: u32) -> (usize, u32) {
        if self.turns.is_empty() {
            return (0, steps);
        }
        let entry = entry() as usize % self.turns.len();
        let (lot, row) = self.turns[(entry + steps as usize) % self.turns.len()];
        let rows = self.rows[lot as usize];
        let skipped = first_where(0..rows, |row| self.compare((lot, row), self.turns[entry]).is_ge());
        (lot as usize, (row + rows - skipped) % rows)
    }
}
