//! How a worker treats a slice of many short samples between peers. Its plans and the forecast both go by these rules.

use crate::{DiskLimit, JobSpec, SchemeKind};

/// A longer sample is worth a read of its own.
pub const SHORT_SAMPLE_BYTES: u64 = 8 << 10;
/// The tables of a longer slice do not stay in a core's cache.
pub const MOST_CACHED_SAMPLES: usize = 100_000;
/// A smaller slice is not laid out in tiles, which would be a few pages each.
pub const LEAST_TILED_BYTES: u64 = 8 << 20;

impl JobSpec {
    /// Whether a slice of so many samples is laid out in tiles. Those need room that comes free in runs, and so a spare
    /// of a whole slice.
    pub fn do_tiles_pay(&self, slice_samples: usize, disk: DiskLimit, least_tiled_bytes: u64) -> bool {
        let mean_bytes = self.sizes.bytes() / self.sizes.samples();
        matches!(self.scheme, SchemeKind::Lookahead | SchemeKind::Uncoded)
            && mean_bytes <= SHORT_SAMPLE_BYTES
            && mean_bytes * slice_samples as u64 >= least_tiled_bytes
            && disk == DiskLimit::JobSpare
            && self.spare >= 1.0
    }

    /// Whether a worker keeps copies for its peers' refills. That takes time and memory for each sample, which a long
    /// slice of short samples is not worth.
    pub fn do_copies_pay(&self, slice_samples: usize) -> bool {
        let mean_bytes = self.sizes.bytes() / self.sizes.samples();
        self.has_plain_epochs() && (slice_samples <= MOST_CACHED_SAMPLES || mean_bytes > SHORT_SAMPLE_BYTES)
    }
}
