//! What a validation split adds to a job. It has no part in any epoch's stream, so the rest is forecast without it.

use std::fmt;

use reshuffle_plan::SizeProfile;
use reshuffle_program::units::show_bytes;
use serde::Serialize;

use super::table::show_seconds;

#[derive(Clone, Copy, Serialize)]
pub struct ValidationCost {
    samples: usize,
    /// The validation samples cross the link once.
    bytes: u64,
    link_s: f64,
    /// The mean part, which comes on top of the spare, or out of a `--disk`.
    pub disk_bytes_a_worker: u64,
}

impl ValidationCost {
    pub fn of(sizes: &SizeProfile, workers: u32, bits_per_second: u64) -> Option<Self> {
        let (samples, bytes) = (sizes.validation_ids().count(), sizes.validation_bytes());
        let link_s = bytes as f64 * 8.0 / bits_per_second as f64;
        (samples > 0).then_some(Self {
            samples,
            bytes,
            link_s,
            disk_bytes_a_worker: bytes.div_ceil(workers.into()),
        })
    }
}

impl fmt::Display for ValidationCost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "The validation split of {} samples crosses the link once, in {}, and takes another {} on each disk.",
            self.samples,
            show_seconds(self.link_s),
            show_bytes(self.disk_bytes_a_worker)
        )
    }
}
