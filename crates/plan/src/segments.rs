//! Cuts the corpus into segments by sample id.

use std::ops::Range;

use crate::{SEGMENTS, SampleId, SizeProfile};

/// About what a sample costs on the link besides its bytes. It also spreads empty samples evenly.
const HEADER_BYTES: u64 = 64;

/// Samples of this many times the mean size are sent first, while disks have most room.
const GIANT: u64 = 32;

/// Hastened ranges come this many times as thick. Any thicker, and their small samples would swamp workers.
const HASTE: u16 = 3;

/// Ranges of ids with about equal bytes, in an order that jumps about the corpus. Small samples cost a
/// worker more for each byte than large ones, so every stretch of the stream gets its share of both.
pub(crate) struct Segments {
    /// Descending: the range of rank `r` is `bounds[r + 1]..bounds[r]`.
    bounds: Vec<SampleId>,
    rank_of_segment: Vec<u16>,
    segment_of_rank: Vec<u16>,
}

impl Segments {
    /// For a stream that carries each sample once.
    pub fn new(sizes: &SizeProfile) -> Self {
        Self::weighted(sizes, |end| link_bytes(sizes, 0..end))
    }

    /// `weight_before` is what the stream spends on all samples before an id. It must not decrease.
    pub fn weighted(sizes: &SizeProfile, weight_before: impl Fn(SampleId) -> f64) -> Self {
        let samples = sizes.samples();
        let total = weight_before(samples);
        let bound = |rank: u32| {
            let target = total * f64::from(SEGMENTS - rank) / f64::from(SEGMENTS);
            first_where(0..samples, |end| weight_before(end) >= target)
        };
        let bounds: Vec<_> = [samples].into_iter().chain((1..=SEGMENTS).map(bound)).collect();

        let mean_bytes = sizes.bytes() / u64::from(samples);
        let giants = bounds[1..].partition_point(|&first| sizes.estimate(first) / GIANT > mean_bytes);
        Self::in_order(bounds, ranks_in_order((giants as u16).min(SEGMENTS as u16 / 4)))
    }

    /// The same ranges, with those that end by `end` brought forward into the first part of the stream.
    pub fn hastening(self, end: SampleId) -> Self {
        let Self { bounds, mut rank_of_segment, segment_of_rank } = self;
        rank_of_segment.sort_by_key(|&rank| {
            let segment = segment_of_rank[usize::from(rank)];
            if bounds[usize::from(rank)] <= end { segment / HASTE } else { segment }
        });
        Self::in_order(bounds, rank_of_segment)
    }

    fn in_order(bounds: Vec<SampleId>, rank_of_segment: Vec<u16>) -> Self {
        let mut segment_of_rank = vec![0; SEGMENTS as usize];
        (0..).zip(&rank_of_segment).for_each(|(segment, &rank)| segment_of_rank[usize::from(rank)] = segment);
        Self { bounds, rank_of_segment, segment_of_rank }
    }

    pub fn samples(&self, segment: u32) -> Range<SampleId> {
        let rank = usize::from(self.rank_of_segment[segment as usize]);
        self.bounds[rank + 1]..self.bounds[rank]
    }

    pub fn of(&self, sample: SampleId) -> u32 {
        self.segment_of_rank[self.bounds.partition_point(|&bound| bound > sample) - 1].into()
    }
}

/// The first ranks lead. The rest count down with their bits reversed, so that any run of them is spread
/// evenly over the sizes, and what little trend remains leaves the fewest samples for the end.
fn ranks_in_order(leading: u16) -> Vec<u16> {
    const { assert!(SEGMENTS.is_power_of_two()) };
    let spread =
        (0..SEGMENTS as u16).rev().map(|index| index.reverse_bits() >> (u16::BITS - SEGMENTS.ilog2()));
    (0..leading).chain(spread.filter(|&rank| rank >= leading)).collect()
}

/// The cost of sending each of `samples` once.
pub(crate) fn link_bytes(sizes: &SizeProfile, samples: Range<SampleId>) -> f64 {
    (samples.len() as u64 * HEADER_BYTES + sizes.estimate_range(samples)) as f64
}

/// Binary search for the point from which on `reached` holds; the range's end if there is none.
pub(crate) fn first_where(mut range: Range<u32>, reached: impl Fn(u32) -> bool) -> u32 {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        if reached(middle) {
            range.end = middle;
        } else {
            range.start = middle + 1;
        }
    }
    range.start
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hastened_samples_come_early_and_both_directions_still_agree() {
        let segments = Segments::new(&SizeProfile::of(10_240, |_| 1_000)).hastening(1_000);
        assert!((0..10_240).all(|sample| segments.samples(segments.of(sample)).contains(&sample)));
        let latest = (0..1_000).map(|sample| segments.of(sample)).max();
        assert!((SEGMENTS / 3..SEGMENTS * 45 / 100).contains(&latest.unwrap()));
    }
}
