//! A worker's way to one epoch, worked out but not yet begun.

use reshuffle_plan::{Budget, Intake, SampleId, Share, SizeProfile};
use reshuffle_store::Store;

/// The order to begin is sent before the stream is, so only a race makes blocks early, and only a few.
const MAX_EARLY_BYTES: usize = 16 << 20;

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

/// Good for as long as the store holds just what it did.
pub struct Leg {
    pub intake: Intake,
    pub members: u32,
    /// What the intake already counts as gone.
    pub to_remove: Vec<SampleId>,
    /// Blocks of its stream that overtook the order to begin.
    pub early: Vec<Vec<u8>>,
    early_bytes: usize,
}

impl Leg {
    pub fn new(bearing: Bearing, store: &Store, sizes: &SizeProfile) -> Self {
        let Bearing { share, budget, pinned, outgoing_bytes, members } = bearing;
        let mut intake =
            Intake::new(share, sizes, budget, store.samples(), pinned.iter().copied(), outgoing_bytes);
        let to_remove = [intake.take_spent(), intake.shed_excess()].concat();
        Self { intake, members, to_remove, early: Vec::new(), early_bytes: 0 }
    }

    /// What does not fit is lost, and fetched in the end like any other loss.
    pub fn keep_early(&mut self, block: &[u8]) {
        if self.early_bytes + block.len() <= MAX_EARLY_BYTES {
            self.early_bytes += block.len();
            self.early.push(block.to_vec());
        }
    }
}
