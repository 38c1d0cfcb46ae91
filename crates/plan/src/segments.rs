//! Cuts the corpus into segments by sample id.

use std::ops::Range;

use crate::{SEGMENTS, SampleId, SizeProfile};

/// About what a sample costs on the link besides its bytes. It also spreads empty samples evenly.
const HEADER_BYTES: u64 = 64;

/// Ranges of ids with about equal bytes. The biggest samples come first, while disks have most room.
pub(crate) struct Segments {
    /// Descending: segment `s` is `bounds[s + 1]..bounds[s]`.
    bounds: Vec<SampleId>,
}

impl Segments {
    pub fn new(sizes: &SizeProfile) -> Self {
        let weight = |end: SampleId| u128::from(sizes.estimate_range(0..end) + u64::from(end) * HEADER_BYTES);
        let total = weight(sizes.samples());
        let bound = |segment: u32| {
            let target = total * u128::from(SEGMENTS - segment);
            first_where(0..sizes.samples(), |end| weight(end) * u128::from(SEGMENTS) >= target)
        };
        Self { bounds: (0..=SEGMENTS).map(bound).collect() }
    }

    pub fn samples(&self, segment: u32) -> Range<SampleId> {
        self.bounds[segment as usize + 1]..self.bounds[segment as usize]
    }

    pub fn of(&self, sample: SampleId) -> u32 {
        self.bounds.partition_point(|&bound| bound > sample) as u32 - 1
    }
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
