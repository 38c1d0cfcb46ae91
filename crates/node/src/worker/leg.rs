//! A worker's way to one epoch.

use reshuffle_plan::{Budget, SampleId, Share};

/// All that a leg is worked out from, besides what the disk holds.
pub struct Bearing<'a> {
    pub share: Share,
    pub budget: Budget,
    /// What trainers may still read. Only what is held stays pinned.
    pub pinned: &'a [SampleId],
    pub outgoing_bytes: u64,
    /// How many workers the job has. All of them may share this one's file system.
    pub members: u32,
}

#[cfg(test)]
impl Bearing<'_> {
    /// For a lone worker whose trainers have no slice yet.
    pub fn first(share: Share, budget: Budget) -> Self {
        Self { share, budget, pinned: &[], outgoing_bytes: 0, members: 1 }
    }
}
