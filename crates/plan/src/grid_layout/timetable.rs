//! The order of a step's blocks, and their segments.
//!
//! A step goes band by band, and within a band the oldest braids come first, since they free the most. So a disk is
//! never much fuller than at the step's end.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::clocks::{Clock, Clocks};
use crate::{
    SEGMENTS,
    grid::{Band, BandIx, Grid, Time, at},
    segments::HEADER_BYTES,
};

pub(super) struct Timetable {
    runs: Vec<Run>,
    /// For each band that ticks, its runs.
    of_bands: FxHashMap<BandIx, Range<usize>>,
    bytes: u64,
}

/// Blocks of one kind that follow each other.
pub(super) struct Run {
    pub band: BandIx,
    pub blocks: Blocks,
    count: u64,
    bytes_before: u64,
    block_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Blocks {
    /// For each braid that is so many ticks old, its packets.
    Braids(Time),
    /// A band's first tick builds on nothing. For each reader and row, that sample, plain.
    Fill,
}

impl Blocks {
    /// The blocks that bring a band to its tick, in order.
    fn of(band: Band, clock: &Clock) -> Vec<Self> {
        if clock.tick == 0 {
            return vec![Self::Fill];
        }
        let has_packets = |&now: &Time| at(band.shape().packets(), now).next().is_some();
        band.shape().life().rev().filter(has_packets).map(Self::Braids).collect()
    }
}

impl Timetable {
    pub fn new(grid: &Grid, clocks: &Clocks) -> Self {
        let (count, readers) = (grid.band_count(), u64::from(grid.readers()));
        let mut table = Self { runs: Vec::new(), of_bands: FxHashMap::default(), bytes: 0 };
        // The largest samples come while disks have most room. After that, any stretch has some of all sizes.
        let mut order = Vec::from_iter(clocks.bands_in_play());
        order.sort_by_key(|&index| (count - 1 - index).reverse_bits());
        for band in order.into_iter().map(|index| grid.band(index)) {
            let Some(clock) = clocks.of(band).filter(|clock| clock.is_ticking) else { continue };
            let (first, samples) = (table.runs.len(), readers * u64::from(band.shape().rows()));
            let packet_bytes = HEADER_BYTES + grid.bytes_of(band) / samples;
            for blocks in Blocks::of(band, clock) {
                let (count, packets) = match blocks {
                    Blocks::Braids(now) => (readers, at(band.shape().packets(), now).count() as u64),
                    Blocks::Fill => (samples, 1),
                };
                let (bytes_before, block_bytes) = (table.bytes, packets * packet_bytes);
                table.runs.push(Run { band: band.index(), blocks, count, bytes_before, block_bytes });
                table.bytes += count * block_bytes;
            }
            table.of_bands.insert(band.index(), first..table.runs.len());
        }
        table
    }

    /// Absent if the step has no such blocks.
    pub fn run(&self, band: Band, blocks: Blocks) -> Option<&Run> {
        self.runs[self.of_bands.get(&band.index())?.clone()].iter().find(|run| run.blocks == blocks)
    }

    pub fn segment_of(&self, run: &Run, block: u64) -> u32 {
        let before = u128::from(run.bytes_before + block * run.block_bytes);
        (before * u128::from(SEGMENTS) / u128::from(self.bytes)) as u32
    }

    /// The runs that reach into a segment, each with the blocks of it that lie there.
    pub fn within(&self, segment: u32) -> impl Iterator<Item = (&Run, Range<u64>)> {
        let edge = |segment| (u128::from(self.bytes) * u128::from(segment)).div_ceil(SEGMENTS.into()) as u64;
        let [start, end] = [segment, segment + 1].map(edge);
        let first = self.runs.partition_point(|run| run.bytes_before <= start).saturating_sub(1);
        self.runs[first..].iter().take_while(move |run| run.bytes_before < end).map(move |run| {
            let from = |at: u64| at.saturating_sub(run.bytes_before).div_ceil(run.block_bytes).min(run.count);
            (run, from(start)..from(end))
        })
    }
}
