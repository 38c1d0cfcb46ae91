//! Cuts the corpus into segments by sample id.

use std::ops::Range;

use crate::{NarrowId, SEGMENTS, SizeProfile, search::first_where};

/// About what a sample costs on the link besides its bytes. It also spreads empty samples evenly.
pub(crate) const HEADER_BYTES: u64 = 64;

/// Samples of this many times the mean size are sent first, while disks have most room.
const HUGE_SIZE_FACTOR: u64 = 32;

/// Ranges that are brought forward come this many times as densely. Any more, and their small samples would
/// overload workers.
const EARLY_DENSITY: u16 = 3;

/// Ranges of ids with about equal bytes, in an order that jumps about the corpus. Small samples cost a
/// worker more for each byte than large ones, so every stretch of the stream gets some of both.
pub(crate) struct Segments {
    /// Descending: the range of rank `r` is `bounds[r + 1]..bounds[r]`.
    bounds: Vec<NarrowId>,
    rank_of_segment: Vec<u16>,
    segment_of_rank: Vec<u16>,
}

impl Segments {
    /// Cuts a stream that carries each sample once.
    pub fn new(sizes: &SizeProfile) -> Self {
        Self::weighted(sizes, |end| link_bytes(sizes, 0..end))
    }

    /// Cuts a stream that spends `weight_before` on all samples before an id. That must not decrease.
    pub fn weighted(sizes: &SizeProfile, weight_before: impl Fn(NarrowId) -> f64) -> Self {
        let samples = sizes.narrow_samples();
        let total = weight_before(samples);
        let bound = |rank: u32| {
            let target = total * f64::from(SEGMENTS - rank) / f64::from(SEGMENTS);
            first_where(0..samples, |end| weight_before(end) >= target)
        };
        let bounds: Vec<_> = [samples].into_iter().chain((1..=SEGMENTS).map(bound)).collect();

        let mean_bytes = sizes.bytes() / u64::from(samples);
        let huge = bounds[1..]
            .partition_point(|&first| sizes.estimate(u64::from(first)) / HUGE_SIZE_FACTOR > mean_bytes);
        Self::in_order(bounds, ranks_in_order((huge as u16).min(SEGMENTS as u16 / 4)))
    }

    /// These ranges, with those that end by `end` brought forward into the first part of the stream.
    pub fn bringing_forward(self, end: NarrowId) -> Self {
        let Self { bounds, mut rank_of_segment, segment_of_rank } = self;
        rank_of_segment.sort_by_key(|&rank| {
            let segment = segment_of_rank[usize::from(rank)];
            if bounds[usize::from(rank)] <= end { segment / EARLY_DENSITY } else { segment }
        });
        Self::in_order(bounds, rank_of_segment)
    }

    fn in_order(bounds: Vec<NarrowId>, rank_of_segment: Vec<u16>) -> Self {
        let mut segment_of_rank = vec![0; SEGMENTS as usize];
        for (segment, &rank) in (0..).zip(&rank_of_segment) {
            segment_of_rank[usize::from(rank)] = segment;
        }
        Self { bounds, rank_of_segment, segment_of_rank }
    }

    pub fn samples(&self, segment: u32) -> Range<NarrowId> {
        let rank = usize::from(self.rank_of_segment[segment as usize]);
        self.bounds[rank + 1]..self.bounds[rank]
    }

    pub fn of(&self, sample: NarrowId) -> u32 {
        self.segment_of_rank[self.bounds.partition_point(|&bound| bound > sample) - 1].into()
    }
}

/// The order in which ranges are sent: the `leading` ranks, then the rest counting down with their bits
/// reversed. So any run of them is spread evenly over the sizes, and what little trend remains leaves the
/// fewest samples for the end.
fn ranks_in_order(leading: u16) -> Vec<u16> {
    const { assert!(SEGMENTS.is_power_of_two()) };
    let spread =
        (0..SEGMENTS as u16).rev().map(|index| index.reverse_bits() >> (u16::BITS - SEGMENTS.ilog2()));
    (0..leading).chain(spread.filter(|&rank| rank >= leading)).collect()
}

/// The cost of sending each of `samples` once.
pub(crate) fn link_bytes(sizes: &SizeProfile, samples: Range<NarrowId>) -> f64 {
    (samples.len() as u64 * HEADER_BYTES + sizes.estimate_range(samples)) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_brought_forward_come_early_and_both_directions_still_agree() {
        let segments = Segments::new(&SizeProfile::of(10_240, |_| 1_000)).bringing_forward(1_000);
        assert!((0..10_240).all(|sample| segments.samples(segments.of(sample)).contains(&sample)));
        let latest = (0..1_000).map(|sample| segments.of(sample)).max();
        assert!((SEGMENTS / 3..SEGMENTS * 45 / 100).contains(&latest.unwrap()));
    }
}
