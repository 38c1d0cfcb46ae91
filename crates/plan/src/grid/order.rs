//! The reading order: which row each reader reads at each step of an epoch.
//!
//! A step is the next sample of every reader, so neither it nor a global batch depends on the membership. Sources take
//! turns by one [`Interleaving`] for the whole epoch. Each reader shuffles a source's rows within a round and pass.

use std::{ops::Range, sync::Arc};

use super::{
    BandIx, Grid, Reader, Step, Tick, Whereabouts,
    interleaving::{Interleaving, Turn},
    lot::Pass,
};
use crate::{Epoch, Permutation, RandomKey, ReadingOrder, SampleId};

/// One use of a sample: what is trained on. A sample that is repeated may be drawn twice for one slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Drawn {
    pub sample: SampleId,
    /// Which pass over its lot this is.
    pub tick: Tick,
    pub step: Step,
    /// The one that delivers it. In a mixture, up to one row of each source comes in a round before its step's,
    /// unless the epoch [has rounds of steps](Grid::has_rounds_of_steps).
    pub round: u32,
    pub reader: Reader,
    pub band: BandIx,
    pub row: u32,
}

pub struct Order<'a> {
    interleaving: Interleaving,
    readers: u32,
    /// In the order of their turns.
    decks: Vec<Deck<'a>>,
    /// For each round, the steps that can be read once it is whole.
    steps_by_round: Vec<Step>,
    has_rounds_of_steps: bool,
}

/// Rows that a reader shuffles together: what one round reads of one pass over a source.
struct Deck<'a> {
    first_turn: Turn,
    round: u32,
    key: RandomKey,
    /// Any permutation of its rows, from which each reader's is quick to make.
    of_rows: Permutation,
    /// For each lot: how many rows come before its own, its pass, and its first row there.
    lots: Vec<(u32, Arc<Pass<'a>>, u32)>,
}

impl<'a> Order<'a> {
    pub(super) fn new(grid: &'a Grid, epoch: Epoch) -> Self {
        let (key, rounds) = (grid.order_key.with(epoch), grid.rounds as usize);
        let (mut decks, mut turns, mut delivered) = (Vec::new(), 0, Vec::new());
        let mut sources =
            Vec::from_iter(grid.lots.chunk_by(|one, other| one.content().source == other.content().source));
        sources.sort_by_key(|lots| lots[0].content().slot.number);
        for lots in sources {
            let mut read = Vec::from_iter(lots.iter().map(|lot| lot.read_in(epoch, grid.rounds).into_iter()));
            let first_turn = turns;
            for round in 0..grid.rounds {
                let mut parts = Vec::from_iter(read.iter_mut().flat_map(Iterator::next).flatten());
                parts.sort_by_key(|(pass, _)| pass.tick);
                for parts in parts.chunk_by(|(one, _), (other, _)| one.tick == other.tick) {
                    let key = key.with(round.into()).with(lots[0].content().slot.number as u64);
                    let deck = Deck::new(turns, round, key.with(parts[0].0.tick), parts);
                    turns += deck.of_rows.size();
                    decks.push(deck);
                }
                delivered.push(turns - first_turn);
            }
        }
        let by_round = |round: usize| delivered[round..].iter().step_by(rounds).copied();
        let interleaving = Interleaving::new(by_round(rounds - 1), grid.readers, key.named("mix"));
        let has_rounds_of_steps = grid.has_rounds_of_steps(epoch);
        let end_of = |round: usize| match has_rounds_of_steps {
            true => (interleaving.steps() as usize * (round + 1) / rounds).max(1) as Step,
            false => interleaving.steps_within(by_round(round)),
        };
        let steps_by_round = (0..rounds).map(end_of).collect();
        Self { interleaving, readers: grid.readers, decks, steps_by_round, has_rounds_of_steps }
    }

    /// The number of steps, which is the same for every reader.
    pub fn steps(&self) -> Step {
        self.interleaving.steps()
    }

    /// For each round, the steps that it makes whole.
    pub fn rounds(&self) -> impl ExactSizeIterator<Item = Range<Step>> {
        let mut first = 0;
        self.steps_by_round.iter().map(move |&end| std::mem::replace(&mut first, end)..end)
    }

    /// The first round after which every reader can take this step.
    pub fn round_of(&self, step: Step) -> u32 {
        self.steps_by_round.partition_point(|&end| end <= step) as u32
    }

    /// What these readers train on. For a mixture, its cost goes by the steps.
    pub fn of<'b>(&'b self, readers: &'b [Reader]) -> Columns<'b> {
        Columns { order: self, readers, schedules: self.interleaving.schedules(readers) }
    }

    /// What these readers train on from a step to the epoch's end, step by step.
    pub fn slice<'b>(&'b self, readers: &'b [Reader], from_step: Step) -> impl Iterator<Item = Drawn> {
        let (columns, width) = (self.of(readers), readers.len() as u64);
        (u64::from(from_step) * width..u64::from(self.steps()) * width)
            .filter_map(move |cell| columns.draw((cell % width) as usize, (cell / width) as Step))
    }

    /// The samples of one segment of a stream in reading order, each with its pass. Such a stream has the turns in the
    /// order in which they fall due, and each turn reader by reader.
    pub fn in_segment(&self, segment: u32) -> impl Iterator<Item = (SampleId, Tick)> {
        let width = self.readers as usize;
        let cells = ReadingOrder::positions(segment..segment + 1, self.steps() as usize * width);
        let lines = cells.start / width..cells.end.div_ceil(width);
        lines.clone().zip(self.interleaving.in_due_order(lines.start as u32)).flat_map(move |(line, turn)| {
            let cells = cells.start.max(line * width)..cells.end.min((line + 1) * width);
            let drawn = cells.filter_map(move |cell| self.draw((cell % width) as Reader, turn, line as Step));
            drawn.map(|it| (it.sample, it.tick))
        })
    }

    /// Whether every reader has taken, before this step, the turn in which a pass draws a sample. Only for one round.
    pub fn is_read_before(
        &self,
        step: Step,
        tick: Tick,
        &Whereabouts { band, row, reader }: &Whereabouts,
    ) -> bool {
        let turn_in = |deck: &Deck| {
            let (before, pass, first) =
                deck.lots.iter().find(|(_, pass, _)| pass.tick == tick && pass.has(band))?;
            let place = (before + pass.first_row_of(band) + row).checked_sub(*first)?;
            let of_rows = deck.of_rows.with_key(deck.key.with(reader.into()));
            (place < of_rows.size()).then(|| deck.first_turn + of_rows.inverse(place))
        };
        self.decks.iter().find_map(turn_in).is_some_and(|turn| self.interleaving.is_over_before(step, turn))
    }

    fn draw(&self, reader: Reader, turn: Turn, step: Step) -> Option<Drawn> {
        let deck = &self.decks[self.decks.partition_point(|deck| deck.first_turn <= turn) - 1];
        let place = deck.of_rows.with_key(deck.key.with(reader.into())).forward(turn - deck.first_turn);
        let (before, pass, first) = &deck.lots[deck.lots.partition_point(|lot| lot.0 <= place) - 1];
        let ((band, row), tick) = (pass.row(first + place - before), pass.tick);
        let sample = band.sample(tick, row, reader)?;
        let round = if self.has_rounds_of_steps { self.round_of(step) } else { deck.round };
        Some(Drawn { sample, tick, step, round, reader, band: band.index(), row })
    }
}

impl<'a> Deck<'a> {
    fn new(first_turn: Turn, round: u32, key: RandomKey, parts: &[(Arc<Pass<'a>>, Range<u32>)]) -> Self {
        let (mut lots, mut count) = (Vec::new(), 0);
        for (pass, rows) in parts {
            lots.push((count, pass.clone(), rows.start));
            count += rows.len() as u32;
        }
        Self { first_turn, round, key, of_rows: Permutation::new(key, count), lots }
    }
}

/// The reading order of some readers, with a column for each.
pub struct Columns<'a> {
    order: &'a Order<'a>,
    readers: &'a [Reader],
    schedules: Option<Vec<Vec<Turn>>>,
}

impl Columns<'_> {
    /// `None` where the corpus has a hole.
    pub fn draw(&self, column: usize, step: Step) -> Option<Drawn> {
        let turn = self.schedules.as_ref().map_or(step, |schedules| schedules[column][step as usize]);
        self.order.draw(self.readers[column], turn, step)
    }

    /// Cell by cell, the segment of a stream in reading order. Empty if there is one source, so that turns are steps.
    pub(super) fn segments(&self) -> Vec<u16> {
        let Some(schedules) = &self.schedules else { return Vec::new() };
        let mut lines = vec![0; self.order.steps() as usize];
        for (line, turn) in (0..).zip(self.order.interleaving.in_due_order(0)) {
            lines[turn as usize] = line;
        }
        let (steps, width) = (lines.len(), self.order.readers as usize);
        let segment = |cell: usize| {
            let (step, column) = (cell / self.readers.len(), cell % self.readers.len());
            let place = lines[schedules[column][step] as usize] * width + self.readers[column] as usize;
            ReadingOrder::segment(place, steps * width).expect("every turn falls due") as u16
        };
        (0..steps * self.readers.len()).map(segment).collect()
    }
}
