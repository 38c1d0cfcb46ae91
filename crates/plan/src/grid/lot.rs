//! A lot: samples that joined together and have one weight, as rows, bands, and an endless list of passes.

use std::{ops::Range, sync::Arc};

use super::{Band, BandIx, LotPace, Reader, Shape, Slot, Tick, Weight};
use crate::{Epoch, Permutation, Place, RandomKey, SampleId};

/// Ticks wrap here, so that a braid's start fits a signed number. To the workers that is a jump.
const TICKS: u128 = 1 << 62;

/// How a lot's places map to its ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrangement {
    /// In order, so that a band is one range of sizes, and XORs pad little.
    BySize,
    /// By one permutation, so that a round, which reads few bands, is a fair draw from the lot.
    Scattered,
    /// By a fresh permutation in each pass.
    Independent,
}

/// Bands of one shape that lie side by side.
struct Run {
    shape: &'static Shape,
    first_row: u32,
    first_band: u32,
}

/// A lot's first places, in the order of size, are *holes*, which fill it up to whole rows.
pub struct Lot {
    pub(super) key: RandomKey,
    pub(super) readers: u32,
    /// Any permutation of the readers, from which others are quick to make.
    pub(super) of_readers: Permutation,
    pub(super) first_band: BandIx,
    of_places: Permutation,
    content: Content,
    runs: Vec<Run>,
    bands: u32,
    /// Sorted. They are holes too.
    dropped: Vec<SampleId>,
}

/// What a lot holds, and when it is read.
#[derive(Clone, Debug)]
pub struct Content {
    /// The source's place among the job's sources.
    pub source: usize,
    pub ids: Range<u64>,
    /// The source's slot, with the id that the lot's first sample has there.
    pub slot: Slot,
    pub weight: Weight,
    /// The epoch in which its first pass begins.
    pub first_epoch: Epoch,
    /// Under `--mix` this says when it is read, and the weight is 1.
    pub pace: Option<LotPace>,
    pub arrangement: Arrangement,
}

impl Content {
    /// About how many passes the epoch makes.
    pub(super) fn passes_in(&self, epoch: Epoch) -> f64 {
        match &self.pace {
            Some(pace) => pace.passes_in(epoch),
            None if self.first_epoch <= epoch => self.weight.as_f64(),
            None => 0.0,
        }
    }

    pub(super) fn rows(&self, readers: u32) -> u32 {
        (self.ids.end - self.ids.start).div_ceil(readers.into()) as u32
    }

    pub(super) fn holes(&self, readers: u32) -> u32 {
        self.rows(readers) * readers - (self.ids.end - self.ids.start) as u32
    }

    /// The ids at these places, if they are in the order of size.
    pub(super) fn ids_at(&self, places: Range<u64>, readers: u32) -> Range<u64> {
        let id = |place: u64| self.ids.start + place.saturating_sub(self.holes(readers).into());
        id(places.start)..id(places.end)
    }
}

pub struct Whereabouts<'a> {
    pub band: Band<'a>,
    pub row: u32,
    pub reader: Reader,
}

/// What each purpose of a lot's key is told apart by.
pub(super) enum Purpose {
    Scatter = 0,
    Pass = 1,
    Band = 2,
}

impl Lot {
    /// `shapes` has each with a number of bands, from the first row up.
    pub(super) fn new(
        seed: u64,
        readers: u32,
        content: Content,
        first_band: BandIx,
        shapes: impl Iterator<Item = (&'static Shape, u32)>,
    ) -> Self {
        let (mut runs, mut rows, mut bands) = (Vec::<Run>::new(), 0, 0);
        for (shape, count) in shapes {
            if runs.last().is_none_or(|last| last.shape.index() != shape.index()) {
                runs.push(Run { shape, first_row: rows, first_band: bands });
            }
            (rows, bands) = (rows + count * shape.rows(), bands + count);
        }
        assert_eq!(rows, content.rows(readers));
        let key = RandomKey::new(seed, "grid").with(content.slot.first_id);
        let (of_readers, of_places) = (Permutation::new(key, readers), Permutation::new(key, rows * readers));
        Self { key, readers, of_readers, first_band, of_places, content, runs, bands, dropped: Vec::new() }
    }

    /// Makes holes of those that are its own.
    pub(super) fn drop_samples(&mut self, samples: impl Iterator<Item = SampleId>) {
        self.dropped.extend(samples.filter(|sample| self.content.ids.contains(&sample.0)));
        // They are a few sorted runs, which this sort merges.
        self.dropped.sort();
    }

    pub fn has_dropped(&self, sample: SampleId) -> bool {
        self.dropped.binary_search(&sample).is_ok()
    }

    pub fn content(&self) -> &Content {
        &self.content
    }

    pub fn rows(&self) -> u32 {
        self.content.rows(self.readers)
    }

    pub fn bands(&self) -> impl ExactSizeIterator<Item = Band<'_>> {
        (0..self.bands).map(|number| self.band(number))
    }

    /// By its number within the lot.
    pub(crate) fn band(&self, number: u32) -> Band<'_> {
        assert!(number < self.bands);
        let run = &self.runs[self.runs.partition_point(|run| run.first_band <= number) - 1];
        Band::new(self, run.shape, number, run.first_row + (number - run.first_band) * run.shape.rows())
    }

    /// The band that has this row of the lot.
    fn band_with(&self, row: u32) -> Band<'_> {
        let run = &self.runs[self.runs.partition_point(|run| run.first_row <= row) - 1];
        self.band(run.first_band + (row - run.first_row) / run.shape.rows())
    }

    /// `None` for a hole. Only an independent lot looks at the tick.
    pub(super) fn sample_at(&self, tick: Tick, Place(place): Place) -> Option<SampleId> {
        let rank = self.scatter(tick).map_or(place, |scatter| scatter.forward(place));
        let from_the_end = self.of_places.size() - rank;
        let sample = self.content.ids.end.checked_sub(from_the_end.into());
        sample.filter(|id| self.content.ids.contains(id)).map(SampleId).filter(|&id| !self.has_dropped(id))
    }

    /// Where one of its samples is in a pass.
    pub fn locate(&self, tick: Tick, sample: SampleId) -> Whereabouts<'_> {
        let place = self.place_of(tick, sample);
        let (band, row) = self.row_with(place);
        Whereabouts { band, row, reader: band.reader_at(tick, place) }
    }

    fn place_of(&self, tick: Tick, sample: SampleId) -> Place {
        let rank = self.of_places.size() - (self.content.ids.end - sample.0) as u32;
        Place(self.scatter(tick).map_or(rank, |scatter| scatter.inverse(rank)))
    }

    fn scatter(&self, tick: Tick) -> Option<Permutation> {
        let draw = match self.content.arrangement {
            Arrangement::BySize => return None,
            Arrangement::Scattered => 0,
            Arrangement::Independent => tick,
        };
        Some(self.of_places.with_key(self.key.with(Purpose::Scatter as u64).with(draw)))
    }

    /// The holes that fill the lot up to whole rows.
    fn fillers(&self, tick: Tick) -> impl Iterator<Item = Place> {
        let (ranks, scatter) = (0..self.content.holes(self.readers), self.scatter(tick));
        ranks.map(move |rank| Place(scatter.as_ref().map_or(rank, |scatter| scatter.inverse(rank))))
    }

    /// The places of those of these samples, in rising order, that are the lot's.
    pub(super) fn places_of(&self, tick: Tick, samples: &[SampleId]) -> impl Iterator<Item = Place> {
        let [first, end] =
            [self.content.ids.start, self.content.ids.end].map(|id| samples.partition_point(|it| it.0 < id));
        samples[first..end].iter().map(move |&sample| self.place_of(tick, sample))
    }

    pub(super) fn holes(&self, tick: Tick) -> impl Iterator<Item = Place> {
        self.fillers(tick).chain(self.places_of(tick, &self.dropped))
    }

    /// The band that has a place, and its row there.
    pub(super) fn row_with(&self, Place(place): Place) -> (Band<'_>, u32) {
        let band = self.band_with(place / self.readers);
        (band, (place - band.places().start) % band.shape().rows())
    }

    /// How many rows of the endless list have been read after so many epochs of the lot's own.
    ///
    /// The weight gives a number of rows, which is rounded down. But where the pass so far has had so many holes that
    /// the lot would lag by more than a row's samples, it is rounded up.
    fn rows_after(&self, epochs: u128) -> u128 {
        let (one, rows) = (u128::from(Weight::ONE.millionths()), u128::from(self.rows()));
        let millionths = epochs * u128::from(self.content.weight.millionths());
        let (passes, fraction) = (millionths / one, millionths % one);
        let (read, samples) = (fraction * rows / one, self.content.ids.end - self.content.ids.start);
        let lags_with = |holes: usize| {
            fraction * u128::from(samples) + holes as u128 * one > (read + 1) * u128::from(self.readers) * one
        };
        let lags = lags_with(self.content.holes(self.readers) as usize)
            && lags_with(self.pass((passes % TICKS) as Tick).fillers_before(read as u32));
        passes * rows + read + u128::from(lags)
    }

    /// The rows of the endless list that the epoch reads.
    fn rows_of(&self, epoch: Epoch) -> Range<u128> {
        if let Some(pace) = &self.content.pace {
            return pace.rows_before(epoch, 0, 1)..pace.rows_before(epoch, 1, 1);
        }
        let epochs = epoch.checked_sub(self.content.first_epoch).map(u128::from);
        epochs.map_or(0..0, |epochs| self.rows_after(epochs)..self.rows_after(epochs + 1))
    }

    /// The share of a pass that the epoch's first round reads. No other reads more.
    pub(super) fn first_rounds_share(&self, epoch: Epoch, rounds: u32) -> f64 {
        let read = self.rows_of(epoch);
        (read.end - read.start).div_ceil(rounds.into()) as f64 / f64::from(self.rows())
    }

    /// For each round of the epoch, what it reads of each pass. A round's share is rounded up, since some readers of
    /// a mixture come to a row before the others.
    pub(super) fn read_in(&self, epoch: Epoch, rounds: u32) -> Vec<Vec<(Arc<Pass<'_>>, Range<u32>)>> {
        let (rows, read, mut last) = (u128::from(self.rows()), self.rows_of(epoch), None::<Arc<Pass>>);
        let edge = |round| match &self.content.pace {
            Some(pace) => pace.rows_before(epoch, round, rounds),
            None => read.start + ((read.end - read.start) * u128::from(round)).div_ceil(rounds.into()),
        };
        let of_round = |round: u32| {
            let [mut from, end] = [round, round + 1].map(edge);
            let mut parts = Vec::new();
            while from < end {
                let (tick, first) = ((from / rows % TICKS) as Tick, from % rows);
                let pass = last.take().filter(|it| it.tick == tick).unwrap_or_else(|| self.pass(tick).into());
                let count = (end - from).min(rows - first);
                parts.push((last.insert(pass).clone(), first as u32..(first + count) as u32));
                from += count;
            }
            parts
        };
        (0..rounds).map(of_round).collect()
    }

    /// The bands that planning the epoch must look at, by number. They may go round the lot's end. Under a mix they are
    /// just those that it reads, since each is one row, and no disk keeps anything for the others.
    pub(crate) fn bands_in_play(&self, epoch: Epoch) -> Range<u32> {
        if self.content.pace.is_none() {
            return 0..self.bands;
        }
        let (read, bands) = (self.rows_of(epoch), u128::from(self.bands));
        let first = (read.start % bands) as u32;
        first..first + (read.end - read.start).min(bands) as u32
    }

    /// The pass in which the lot stands as the epoch begins.
    pub(crate) fn pass_at(&self, epoch: Epoch) -> Tick {
        (self.rows_of(epoch).start / u128::from(self.rows()) % TICKS) as Tick
    }

    /// As [`Self::ticks_before`], for the [bands in play](Self::bands_in_play).
    pub(crate) fn ticks_in_play(&self, epoch: Epoch) -> Vec<Option<Tick>> {
        if self.content.pace.is_none() {
            return self.ticks_before(epoch);
        }
        let tick = self.pass_at(epoch);
        let tick_of = |number| if number < self.bands { tick.checked_sub(1) } else { Some(tick) };
        self.bands_in_play(epoch).map(tick_of).collect()
    }

    /// Each band's last tick before the epoch, if it has had one.
    pub(super) fn ticks_before(&self, epoch: Epoch) -> Vec<Option<Tick>> {
        let (read, rows) = (self.rows_of(epoch).start, u128::from(self.rows()));
        let tick = (read / rows % TICKS) as Tick;
        let mut ticks = vec![tick.checked_sub(1); self.bands as usize];
        for (band, _) in self.pass(tick).bands(0..(read % rows) as u32) {
            ticks[(band.index() - self.first_band) as usize] = Some(tick);
        }
        ticks
    }

    fn pass(&self, tick: Tick) -> Pass<'_> {
        let mut turns = Vec::new();
        if self.content.arrangement == Arrangement::Scattered {
            let (mut bands, mut first_row) = (Vec::from_iter(0..self.bands), 0);
            self.key.with(Purpose::Pass as u64).with(tick).shuffle(&mut bands);
            for band in bands {
                turns.push(Turn { first_row, band });
                first_row += self.band(band).shape().rows();
            }
        }
        let mut first_rows = vec![0; turns.len()];
        turns.iter().for_each(|turn| first_rows[turn.band as usize] = turn.first_row);
        Pass { lot: self, tick, turns, first_rows }
    }
}

/// Every row of a lot once, band after band.
pub(super) struct Pass<'a> {
    lot: &'a Lot,
    pub tick: Tick,
    /// A fresh order of the bands. Empty where the order makes no difference, and they keep the lot's.
    turns: Vec<Turn>,
    /// The same, by band.
    first_rows: Vec<u32>,
}

struct Turn {
    /// Within the pass.
    first_row: u32,
    band: u32,
}

impl<'a> Pass<'a> {
    /// The band that has this row of the pass, and the row's number there.
    pub fn row(&self, row: u32) -> (Band<'a>, u32) {
        match self.turns[..self.turns.partition_point(|turn| turn.first_row <= row)].last() {
            Some(turn) => (self.lot.band(turn.band), row - turn.first_row),
            None => {
                let band = self.lot.band_with(row);
                (band, row - band.first_row())
            }
        }
    }

    pub fn has(&self, band: Band) -> bool {
        std::ptr::eq(self.lot, band.lot())
    }

    /// The row of the pass with which one of its bands begins.
    pub fn first_row_of(&self, band: Band) -> u32 {
        self.first_rows
            .get((band.index() - self.lot.first_band) as usize)
            .copied()
            .unwrap_or(band.first_row())
    }

    /// How many of the lot's fillers are in so many first rows of the pass.
    fn fillers_before(&self, rows: u32) -> usize {
        let mut read = vec![0; self.lot.bands as usize];
        for (band, rows) in self.bands(0..rows) {
            read[(band.index() - self.lot.first_band) as usize] = rows.end;
        }
        let fillers = self.lot.fillers(self.tick).map(|place| self.lot.row_with(place));
        fillers.filter(|(band, row)| *row < read[(band.index() - self.lot.first_band) as usize]).count()
    }

    /// These rows of the pass, as the rows of one band after another.
    pub fn bands(&self, mut rows: Range<u32>) -> impl Iterator<Item = (Band<'a>, Range<u32>)> {
        std::iter::from_fn(move || {
            let (band, first) = self.row(rows.clone().next()?);
            let count = (rows.end - rows.start).min(band.shape().rows() - first);
            rows.start += count;
            Some((band, first..first + count))
        })
    }
}
