//! Where every band stands once a leg has been delivered.

use std::{ops::Range, sync::OnceLock};

use smallvec::SmallVec;

use super::turn::{Fate, fates};
use crate::{
    Epoch, Leg, SampleId,
    grid::{Band, BandIx, Grid, Lot, Reader, Shape, Tick, Whereabouts},
    leg::stretches_by_leg,
};

pub(super) struct Clocks {
    lots: Vec<LotClocks>,
    /// For each lot, the passes that the round reads by this leg, in order.
    passes_due: Vec<SmallVec<[Tick; 2]>>,
    /// For each lot, the last pass that has begun.
    last_passes: Vec<Option<Tick>>,
    /// Of all that is due, each sample has gone only to its first reader.
    pub has_only_first_draws: bool,
}

/// A clock is absent for a band that has never ticked. Only the [bands in play](Lot::bands_in_play) have one each, so that
/// a short epoch's cost does not grow with the corpus.
struct LotClocks {
    first_band: BandIx,
    bands: u32,
    first_in_play: u32,
    in_play: Vec<Option<Clock>>,
    /// The clocks of the other bands that come before those, and after.
    resting: [Option<Clock>; 2],
}

impl LotClocks {
    fn before(lot: &Lot, epoch: Epoch) -> Self {
        let (pass, in_play) = (lot.pass_at(epoch), lot.bands_in_play(epoch));
        let bands = lot.bands().len() as u32;
        let has_bands_before = in_play.start > 0 && in_play.len() < bands as usize;
        Self {
            first_band: lot.band(0).index(),
            bands,
            first_in_play: in_play.start,
            in_play: lot.ticks_in_play(epoch).into_iter().map(|tick| tick.map(Clock::at)).collect(),
            resting: [has_bands_before.then_some(pass), pass.checked_sub(1)].map(|tick| tick.map(Clock::at)),
        }
    }

    /// A band's place among those in play. It is beyond their end if it rests.
    fn place_of(&self, number: u32) -> usize {
        number.checked_sub(self.first_in_play).unwrap_or_else(|| number + self.bands - self.first_in_play)
            as usize
    }

    fn of(&self, number: u32) -> Option<&Clock> {
        let resting = || &self.resting[usize::from(number >= self.first_in_play)];
        self.in_play.get(self.place_of(number)).unwrap_or_else(resting).as_ref()
    }
}

#[derive(Clone)]
pub(super) struct Clock {
    pub tick: Tick,
    /// Whether this leg brings that tick.
    pub is_ticking: bool,
    /// The rows that the round reads, of that tick and of earlier ones.
    due: SmallVec<[(Tick, Range<u32>); 1]>,
    /// From this row on, that tick's are left for a later round.
    first_later_row: Option<u32>,
}

impl Clocks {
    pub fn new(grid: &Grid, epoch: Epoch, leg: Leg) -> Self {
        let mut lots = Vec::from_iter(grid.lots().iter().map(|lot| LotClocks::before(lot, epoch)));
        for (due_from, stretch) in stretches_by_leg(grid, epoch) {
            let lot = lots.partition_point(|lot| lot.first_band <= stretch.band) - 1;
            let place = lots[lot].place_of(stretch.band - lots[lot].first_band);
            let clock = &mut lots[lot].in_play[place];
            if due_from <= leg {
                let clock = clock.get_or_insert_with(|| Clock::at(stretch.tick));
                (clock.tick, clock.first_later_row) = (stretch.tick, Some(stretch.rows.end));
                clock.is_ticking = due_from == leg && stretch.rows.start == 0;
                clock.due.extend((due_from.round == leg.round).then_some((stretch.tick, stretch.rows)));
            } else if let Some(clock) = clock.as_mut().filter(|clock| clock.tick == stretch.tick) {
                clock.first_later_row.get_or_insert(stretch.rows.start);
            }
        }
        let (mut passes_due, mut last_passes) = (Vec::new(), Vec::new());
        for lot in &lots {
            let clocks = || lot.in_play.iter().chain(&lot.resting).flatten();
            let mut passes: SmallVec<_> = clocks().flat_map(|it| &it.due).map(|&(tick, _)| tick).collect();
            passes.sort_unstable();
            passes.dedup();
            passes_due.push(passes);
            last_passes.push(clocks().map(|clock| clock.tick).max());
        }
        Self { lots, passes_due, last_passes, has_only_first_draws: false }
    }

    /// Between peers, the leg before [`Leg::REPEATS`] has each sample of its round once. One tick of each band would
    /// have some twice, if the round begins in the middle of a pass.
    pub fn between_peers(grid: &Grid, epoch: Epoch, leg: Leg) -> Self {
        let precedes_repeats =
            leg.is_first() && stretches_by_leg(grid, epoch).any(|(leg, _)| leg.round == 0 && leg.number > 0);
        let clocks = Self::new(grid, epoch, if precedes_repeats { Leg::REPEATS } else { leg });
        Self { has_only_first_draws: precedes_repeats, ..clocks }
    }

    pub fn of(&self, band: Band) -> Option<&Clock> {
        self.lots[self.lots.partition_point(|lot| lot.first_band <= band.index()) - 1].of(band.number())
    }

    /// In a job without mixes these are all bands, in order.
    pub fn bands_in_play(&self) -> impl Iterator<Item = BandIx> {
        self.lots.iter().flat_map(|lot| {
            (0..lot.in_play.len() as u32)
                .map(|place| lot.first_band + (lot.first_in_play + place) % lot.bands)
        })
    }

    /// The passes in which the round reads the sample by this leg, each with its reader.
    pub fn draws(&self, grid: &Grid, sample: SampleId) -> impl Iterator<Item = (Tick, Reader)> {
        let lot = grid.lot_of(sample);
        let draws = self.passes_due[lot].iter().filter_map(move |&tick| {
            let Whereabouts { band, row, reader } = grid.lots()[lot].locate(tick, sample);
            self.lots[lot].of(band.number())?.is_due(tick, row).then_some((tick, reader))
        });
        draws.take(if self.has_only_first_draws { 1 } else { usize::MAX })
    }

    /// The reader that was last given the sample.
    pub fn keeper(&self, grid: &Grid, sample: SampleId) -> Option<Reader> {
        if self.has_only_first_draws
            && let Some((_, reader)) = self.draws(grid, sample).next()
        {
            return Some(reader);
        }
        let lot = grid.lot_of(sample);
        (0..=self.last_passes[lot]?).rev().take(2).find_map(|tick| {
            let Whereabouts { band, row, reader } = grid.lots()[lot].locate(tick, sample);
            let clock = self.lots[lot].of(band.number())?;
            (tick < clock.tick || (tick == clock.tick && !clock.is_left_for_later(row))).then_some(reader)
        })
    }
}

impl Clock {
    fn at(tick: Tick) -> Self {
        Self { tick, is_ticking: false, due: SmallVec::new(), first_later_row: None }
    }

    /// Each row that the round reads, with its tick.
    pub fn due_rows(&self) -> impl Iterator<Item = (Tick, u32)> {
        self.due.iter().flat_map(|(tick, rows)| rows.clone().map(|row| (*tick, row)))
    }

    pub fn is_due(&self, tick: Tick, row: u32) -> bool {
        self.due.iter().any(|(of, rows)| *of == tick && rows.contains(&row))
    }

    pub fn is_left_for_later(&self, row: u32) -> bool {
        self.first_later_row.is_some_and(|first| first <= row)
    }

    /// Who a fill gives this row to: its readers of so many ticks ahead.
    pub fn filled(&self, shape: &'static Shape, row: u32) -> impl Iterator<Item = u32> + use<> {
        let fate = fate_of(shape, self.tick, row);
        let is_held = fate.outlasts_a_fill || self.is_due(self.tick, row) || self.is_left_for_later(row);
        is_held.then_some(0).into_iter().chain(fate.filled_ahead.iter().copied())
    }
}

pub(super) fn fate_of(shape: &'static Shape, tick: Tick, row: u32) -> &'static Fate {
    static FATES: OnceLock<Vec<OnceLock<Vec<Fate>>>> = OnceLock::new();
    let of_shape = &FATES.get_or_init(|| vec![OnceLock::new(); Shape::all().len()])[shape.index()];
    &of_shape.get_or_init(|| fates(shape))[((tick + u64::from(row)) % u64::from(shape.rows())) as usize]
}
