//! Divides a slice into stretches of positions, and turns a stretch's extents into requests to the disk.

use std::ops::Range;

use crate::ready::Extent;

/// A worker may store short samples together if their positions are in the same one of so many bands.
const BANDS: usize = 16;
const SHORT_SAMPLE_BYTES: u64 = 8 << 10;
/// The pages of a stretch that is not a band. Hints cover the reader's stretch and the next.
const STRETCH_BYTES: u64 = 32 << 20;
const MOST_HALVINGS: u32 = 4;
/// A stretch of such samples is about one in so many of those that the reader has passed.
const LONG_SAMPLE_BYTES: u64 = 32 << 10;
const PASSED_DIVISOR: u64 = 8;
/// A stretch may fill one in so many of the memory that is available.
const MEMORY_DIVISOR: u64 = 16;
const PAGE_BYTES: u64 = 4096;
/// Reading across a gap of this size costs less than another request.
const GAP_BYTES: u64 = 2 * PAGE_BYTES;
/// The kernel cuts a hint short at the device's read-ahead, which is at least this much by default.
const PIECE_BYTES: u64 = 128 << 10;

/// Equal parts of a slice. Their count is a power of two, so their ends are ends of bands.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stretches {
    positions: usize,
    count: usize,
    /// The most that the hints of one stretch may bring into the cache.
    pub most_bytes: u64,
}

impl Stretches {
    /// Stretches that are just long enough to keep a disk busy. With short samples none is longer than a band, since
    /// their tiles lie together only by bands.
    pub fn short(positions: usize, mean_bytes: u64, memory_bytes: u64, halvings: u32) -> Self {
        let most_bytes = memory_bytes / MEMORY_DIVISOR;
        let band_bytes = (mean_bytes + PAGE_BYTES).saturating_mul(positions.div_ceil(BANDS) as u64);
        let longest_bytes = if mean_bytes <= SHORT_SAMPLE_BYTES { band_bytes } else { u64::MAX };
        let stretch_bytes = STRETCH_BYTES.min(most_bytes).min(longest_bytes) >> halvings.min(MOST_HALVINGS);
        Self { positions, count: count(positions, mean_bytes + PAGE_BYTES, stretch_bytes), most_bytes }
    }

    /// Whole bands, or the largest parts of them that memory allows. Absent unless the samples are short.
    pub fn bands(positions: usize, mean_bytes: u64, memory_bytes: u64) -> Option<Self> {
        let most_bytes = memory_bytes / MEMORY_DIVISOR;
        let count = count(positions, mean_bytes + mean_bytes / 4, most_bytes).max(BANDS);
        let are_longer = count <= Self::short(positions, mean_bytes, memory_bytes, 0).count;
        (mean_bytes <= SHORT_SAMPLE_BYTES && are_longer).then_some(Self { positions, count, most_bytes })
    }

    /// Whether a stretch's extents lie so close together that reading all at once saves half of the disk's work.
    pub fn are_worthwhile(&self, extents: &[Extent]) -> bool {
        let pieces = pieces(extents.iter().copied(), u64::MAX);
        let bytes: u64 = pieces.iter().map(|it| it.end - it.start).sum();
        let singly: u64 = extents.iter().map(|it| it.1 + PAGE_BYTES + GAP_BYTES).sum();
        bytes <= self.most_bytes && 2 * (bytes + GAP_BYTES * pieces.len() as u64) < singly
    }

    /// The positions of a stretch, give or take one.
    pub fn length(&self) -> usize {
        self.positions / self.count
    }

    /// From this position to the end of its stretch. It is empty beyond the slice's end.
    pub fn rest_from(&self, position: usize) -> Range<usize> {
        let next = position * self.count / self.positions + 1;
        position..(next * self.positions).div_ceil(self.count).min(self.positions)
    }
}

/// Stretches of long samples start short, and grow with the samples that the reader has `passed`. So a cache that is
/// smaller than it seems costs only a part of what has been read, and a reader's first samples do not queue behind later ones.
pub(super) fn halvings_at_first(passed: usize, mean_bytes: u64) -> u32 {
    let earned_bytes = mean_bytes.saturating_mul(passed as u64) / PASSED_DIVISOR;
    if mean_bytes < LONG_SAMPLE_BYTES { 0 } else { (STRETCH_BYTES / earned_bytes.max(1)).max(1).ilog2() }
}

fn count(positions: usize, bytes_each: u64, stretch_bytes: u64) -> usize {
    let count = bytes_each.saturating_mul(positions as u64).div_ceil(stretch_bytes.max(1));
    (count.min(positions as u64) as usize).next_power_of_two().min(positions)
}

/// The pages of these extents, with neighbours merged, in pieces for one hint each. Those that are needed first
/// come first, so that a reader can follow the hints closely.
pub(super) fn pieces(extents: impl Iterator<Item = Extent>, most_bytes: u64) -> Vec<Range<u64>> {
    let pages = |(offset, length): Extent| {
        offset / PAGE_BYTES * PAGE_BYTES
            ..offset.saturating_add(length + PAGE_BYTES - 1) / PAGE_BYTES * PAGE_BYTES
    };
    let mut ranges = Vec::from_iter(extents.filter(|it| it.1 > 0).map(pages).zip(0_usize..));
    ranges.sort_unstable_by_key(|(range, _)| range.start);
    ranges.dedup_by(|(range, turn), (merged, first_turn)| {
        let is_near = range.start <= merged.end + GAP_BYTES;
        if is_near {
            (merged.end, *first_turn) = (merged.end.max(range.end), (*first_turn).min(*turn));
        }
        is_near
    });
    ranges.sort_unstable_by_key(|&(_, turn)| turn);
    let pieces = ranges.into_iter().flat_map(|(Range { start, end }, _)| {
        (start..end).step_by(PIECE_BYTES as usize).map(move |at| at..end.min(at + PIECE_BYTES))
    });
    let mut bytes = 0;
    Vec::from_iter(pieces.take_while(|piece| {
        bytes += piece.end - piece.start;
        bytes <= most_bytes
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1 << 30;

    #[test]
    fn short_samples_go_by_whole_bands_if_memory_allows() {
        let band = |mean, memory| Some(Stretches::bands(1_600_001, mean, memory)?.rest_from(7));
        assert_eq!(band(4000, 64 * GB), Some(7..100_001));
        assert_eq!(band(4000, 4 * GB), Some(7..50_001));
        assert_eq!(band(110_000, 64 * GB), None);
        let short = |mean, halvings| Stretches::short(1_600_001, mean, 64 * GB, halvings).rest_from(7);
        assert_eq!([short(110_000, 0), short(110_000, 1), short(GB, 0)], [7..196, 7..98, 7..8]);
        assert!(Stretches::short(10, 1, GB, 0).rest_from(10).is_empty());
    }

    #[test]
    fn stretches_of_long_samples_grow_with_what_has_been_read() {
        let length = |passed| {
            Stretches::short(1 << 16, 1_000_000, 64 * GB, halvings_at_first(passed, 1_000_000)).length()
        };
        assert_eq!([0, 24, 60, 300].map(length), [2, 4, 8, 32]);
        assert_eq!(halvings_at_first(0, 4000), 0);
    }

    #[test]
    fn a_band_is_worth_reading_whole_only_if_its_samples_lie_together() {
        let bands = Stretches::bands(1_600_000, 4000, 64 * GB).unwrap();
        let one_in = |step: u64| Vec::from_iter((0..1000).map(|it| (it * 7 % 1000 * 4000 * step, 4000)));
        assert!(bands.are_worthwhile(&one_in(1)) && !bands.are_worthwhile(&one_in(16)));
    }

    #[test]
    fn pieces_are_merged_and_come_as_they_are_needed() {
        let extents = [(1 << 30, 10), (200_000, 100_000), (0, 0), (100_000, 100_000), (1 << 20, 1)];
        let expected =
            [1 << 30..(1 << 30) + 4096, 98_304..229_376, 229_376..303_104, 1 << 20..(1 << 20) + 4096];
        assert_eq!(pieces(extents.into_iter(), GB), expected);
        assert_eq!(pieces(extents.into_iter(), 140_000), expected[..2]);
    }
}
