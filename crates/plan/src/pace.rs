//! How far a stream must have got, if it is to end when the trainers do.

use serde::{Deserialize, Serialize};

use crate::SEGMENTS;

/// The link is taken to be so much slower than its cap. That leaves time for orders and the last sync, and
/// for a link or a disk that stumbles.
const MARGIN: f64 = 1.12;

/// A little more than a disk of three slices has room for at a release.
const HEAD_START: u32 = SEGMENTS / 4;

/// The segments that the link can send while trainers read a slice. Only the wait and the bytes depend on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pace(u32);

impl Default for Pace {
    /// The pace until one is measured: about the quickest that a disk of three slices follows at little cost.
    fn default() -> Self {
        Self(SEGMENTS * 5 / 4)
    }
}

impl Pace {
    /// As [`Self::segments_due`], for room that costs the link nothing. A link that is slower than the trainers may have
    /// run on before the release, and should not then rest until they have read as far.
    pub(crate) fn segments_wanted(self, unread_samples: u32, slice_samples: u32) -> u32 {
        let head_start = if self.0 <= SEGMENTS { HEAD_START } else { 0 };
        (self.segments_due(unread_samples, slice_samples) + head_start).min(SEGMENTS)
    }

    /// The pace of an epoch with these times. A link that is slower than the trainers need only be kept busy.
    pub fn new(training_s: f64, link_s: f64) -> Self {
        Self(((f64::from(SEGMENTS) * training_s / (link_s * MARGIN)) as u32).max(SEGMENTS))
    }

    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// The segments that there will be no time for while trainers read the rest of their slice.
    pub(crate) fn segments_due(self, unread_samples: u32, slice_samples: u32) -> u32 {
        let still_sent = u64::from(self.0) * u64::from(unread_samples) / u64::from(slice_samples.max(1));
        u64::from(SEGMENTS).saturating_sub(still_sent) as u32
    }
}
