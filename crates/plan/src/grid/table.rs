//! A worker's slice as trainers see it: a table with a line for each step and a column for each of its readers.

use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{BandIx, Grid, Lot, Reader, Removal, Step, Tick};
use crate::{
    Epoch, Place, ReadingOrder, SampleId,
    search::first_where,
    threads::{in_parallel, threads_for},
};

const SAMPLES_A_THREAD: u64 = 1 << 17;

/// Says which step and reader each position of a slice has. The slice is the table line by line, without its holes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepTable {
    pub job_readers: u32,
    /// The worker's, in rising order.
    pub readers: Vec<Reader>,
    /// The steps that the slice covers. They end with the epoch.
    pub steps: Range<Step>,
    /// In rising order, as `step * readers.len() + column`. Those before `steps` are listed too.
    pub holes: Vec<u64>,
    /// The most that any reader of the job has in the epoch.
    pub most_holes: u32,
    /// The holes of all readers together.
    pub all_holes: u64,
    /// The steps and the `most_holes` that the next epoch will have, unless the corpus changes.
    pub next_epoch: (Step, u32),
    /// The positions whose samples come in a round before their step's, each with that round. Only workers need them.
    #[serde(skip)]
    pub early: Box<[(usize, u32)]>,
    /// In a mixture, each cell's segment of a stream in reading order. Only workers need them.
    #[serde(skip)]
    pub segments: Box<[u16]>,
}

impl StepTable {
    /// How many samples of the slice come before a step.
    pub fn positions_before(&self, step: Step) -> usize {
        self.samples_before(step.clamp(self.steps.start, self.steps.end))
            - self.samples_before(self.steps.start)
    }

    /// The samples before a step, counted from the epoch's start.
    fn samples_before(&self, step: Step) -> usize {
        let cells = u64::from(step) * self.readers.len() as u64;
        cells as usize - self.holes.partition_point(|&hole| hole < cells)
    }

    /// What these segments of a stream in reading order carry of the slice.
    pub fn positions(&self, segments: Range<u32>) -> impl Iterator<Item = usize> {
        let all = 0..self.positions_before(self.steps.end) as u32;
        let first_of = |segment| first_where(all.clone(), |it| self.segment(it as usize) >= Some(segment));
        let is_sorted = self.segments.is_empty();
        let within = if is_sorted { first_of(segments.start)..first_of(segments.end) } else { all };
        within
            .map(|it| it as usize)
            .filter(move |&it| self.segment(it).is_some_and(|of| segments.contains(&of)))
    }

    /// The segment that carries this position. Absent if the slice has no such position.
    pub fn segment(&self, position: usize) -> Option<u32> {
        let position = position + self.samples_before(self.steps.start);
        let is_later = |hole: u32| self.holes[hole as usize] - u64::from(hole) > position as u64;
        let cell = position + first_where(0..self.holes.len() as u32, is_later) as usize;
        if !self.segments.is_empty() {
            return self.segments.get(cell).map(|&segment| segment.into());
        }
        let (step, width) = (cell.checked_div(self.readers.len())?, self.job_readers as usize);
        let reader = self.readers[cell % self.readers.len()] as usize;
        ReadingOrder::segment(step * width + reader, self.steps.end as usize * width)
    }
}

impl Grid {
    /// What these readers train on from a step to the epoch's end.
    pub fn slice(&self, epoch: Epoch, readers: &[Reader], from_step: Step) -> (Vec<SampleId>, StepTable) {
        let (order, width) = (self.order(epoch), readers.len() as u64);
        let threads = threads_for((u64::from(order.steps()) * width).div_ceil(SAMPLES_A_THREAD)) as u64;
        let edge = |part: u64| (u64::from(order.steps()) * part / threads) as Step;
        let columns = order.of(readers);
        let parts = in_parallel(Vec::from_iter(0..threads), |part| {
            let (mut samples, mut holes, mut early) = (Vec::new(), Vec::new(), Vec::new());
            for step in edge(part)..edge(part + 1) {
                let round = order.round_of(step);
                for column in 0..readers.len() {
                    match columns.draw(column, step) {
                        None => holes.push(u64::from(step) * width + column as u64),
                        Some(drawn) if step >= from_step => {
                            early.extend((drawn.round < round).then_some((samples.len(), drawn.round)));
                            samples.push(drawn.sample);
                        }
                        Some(_) => {}
                    }
                }
            }
            (samples, holes, early)
        });
        let mut samples = Vec::with_capacity(parts.iter().map(|(samples, ..)| samples.len()).sum());
        let (mut holes, mut early) = (Vec::new(), Vec::new());
        for (more_samples, more_holes, more_early) in parts {
            early.extend(more_early.into_iter().map(|(position, round)| (samples.len() + position, round)));
            samples.extend(more_samples);
            holes.extend(more_holes);
        }
        let (steps, counts) = (from_step.min(order.steps())..order.steps(), HoleCounts::of(self, epoch));
        let (most_holes, all_holes) = (counts.most(), counts.by_reader.iter().sum());
        let next = epoch.saturating_add(1);
        (
            samples,
            StepTable {
                job_readers: self.readers,
                readers: readers.into(),
                steps,
                holes,
                most_holes,
                all_holes,
                next_epoch: (self.order(next).steps(), HoleCounts::of(self, next).most()),
                early: early.into(),
                segments: columns.segments().into(),
            },
        )
    }

    /// The `most_holes` of an epoch before each of these removals, none of which this grid has.
    pub(super) fn most_holes_before(&self, epoch: Epoch, removals: &[Removal]) -> Vec<u32> {
        let (mut counts, passes) = (HoleCounts::of(self, epoch), self.passes(epoch));
        let before = |removal: &Removal| {
            let most = counts.most();
            for &(lot, tick) in &passes {
                counts.add(lot, tick, lot.places_of(tick, &removal.samples));
            }
            most
        };
        removals.iter().map(before).collect()
    }

    fn passes(&self, epoch: Epoch) -> Vec<(&Lot, Tick)> {
        let of_lots = self.lots.iter().map(|lot| (lot, lot.read_in(epoch, 1).concat()));
        of_lots.flat_map(|(lot, read)| read.into_iter().map(move |(pass, _)| (lot, pass.tick))).collect()
    }
}

/// How many holes each reader has in an epoch. Its cost goes by the holes, and not by the corpus.
struct HoleCounts {
    /// The rows that the epoch reads.
    read: FxHashMap<(BandIx, Tick), Range<u32>>,
    by_reader: Vec<u64>,
}

impl HoleCounts {
    fn of(grid: &Grid, epoch: Epoch) -> Self {
        let mut counts = Self { read: FxHashMap::default(), by_reader: vec![0; grid.readers as usize] };
        for stretch in grid.stretches(epoch) {
            // A band's stretches of one tick follow each other with no gap.
            counts.read.entry((stretch.band, stretch.tick)).or_insert(stretch.rows.clone()).end =
                stretch.rows.end;
        }
        for (lot, tick) in grid.passes(epoch) {
            counts.add(lot, tick, lot.holes(tick));
        }
        counts
    }

    fn add(&mut self, lot: &Lot, tick: Tick, places: impl Iterator<Item = Place>) {
        for place in places {
            let (band, row) = lot.row_with(place);
            if self.read.get(&(band.index(), tick)).is_some_and(|rows| rows.contains(&row)) {
                self.by_reader[band.reader_at(tick, place) as usize] += 1;
            }
        }
    }

    fn most(&self) -> u32 {
        self.by_reader.iter().max().map_or(0, |&most| most as u32)
    }
}
