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
    /// For a stream that carries each sample once.
    pub fn new(sizes: &SizeProfile) -> Self {
        Self::weighted(sizes.samples(), |end| link_bytes(sizes, 0..end))
    }

    /// `weight_before` is what the stream spends on all samples before an id. It must not decrease.
    pub fn weighted(samples: u32, weight_before: impl Fn(SampleId) -> f64) -> Self {
        let total = weight_before(samples);
        let bound = |segment: u32| {
            let target = total * f64::from(SEGMENTS - segment) / f64::from(SEGMENTS);
            first_where(0..samples, |end| weight_before(end) >= target)
        };
        Self { bounds: [samples].into_iter().chain((1..=SEGMENTS).map(bound)).collect() }
    }

    pub fn samples(&self, segment: u32) -> Range<SampleId> {
        self.bounds[segment as usize + 1]..self.bounds[segment as usize]
    }

    pub fn of(&self, sample: SampleId) -> u32 {
        self.bounds.partition_point(|&bound| bound > sample) as u32 - 1
    }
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
