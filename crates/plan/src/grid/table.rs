//! A worker's slice as trainers see it: a table with a line for each step and a column for each of its readers.

use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Grid, Reader, Step};
use crate::{
    Epoch, ReadingOrder, SampleId,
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
    /// Those that the slice covers. They end with the epoch.
    pub steps: Range<Step>,
    /// In rising order, as `step * readers.len() + column`. Those before `steps` are listed too.
    pub holes: Vec<u64>,
    /// The most that any reader of the job has in the epoch.
    pub most_holes: u32,
    /// Of all readers together.
    pub all_holes: u64,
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
        let samples_before = |step: Step| {
            let cells = u64::from(step) * self.readers.len() as u64;
            cells as usize - self.holes.partition_point(|&hole| hole < cells)
        };
        samples_before(step.clamp(self.steps.start, self.steps.end)) - samples_before(self.steps.start)
    }

    /// What these segments of a stream in reading order carry of a whole slice.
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
        let (steps, counts) = (from_step.min(order.steps())..order.steps(), self.holes_by_reader(epoch));
        let (most_holes, all_holes) =
            (counts.iter().max().map_or(0, |&most| most as u32), counts.iter().sum());
        (
            samples,
            StepTable {
                job_readers: self.readers,
                readers: readers.into(),
                steps,
                holes,
                most_holes,
                all_holes,
                early: early.into(),
                segments: columns.segments().into(),
            },
        )
    }

    /// Its cost goes by the holes, and not by the corpus.
    fn holes_by_reader(&self, epoch: Epoch) -> Vec<u64> {
        let (mut read, mut holes) = (FxHashMap::<_, Range<u32>>::default(), vec![0; self.readers as usize]);
        for stretch in self.stretches(epoch) {
            // A band's stretches of one tick follow each other with no gap.
            read.entry((stretch.band, stretch.tick)).or_insert(stretch.rows.clone()).end = stretch.rows.end;
        }
        for lot in &self.lots {
            for (pass, _) in lot.read_in(epoch, 1).concat() {
                for place in lot.holes(pass.tick) {
                    let (band, row) = lot.row_with(place);
                    if read.get(&(band.index(), pass.tick)).is_some_and(|rows| rows.contains(&row)) {
                        holes[band.reader_at(pass.tick, place) as usize] += 1;
                    }
                }
            }
        }
        holes
    }
}
