//! What trainers say that an earlier process of this worker has handed them. The disk cannot tell, as it may be
//! empty or old. Only the latest release that any of them names counts: all ranks had left the earlier ones.

use std::collections::BTreeSet;

use reshuffle_wire::{
    control::Release,
    local::{Holding, Lease, LocalRank},
};

use crate::worker::epoch::EpochState;

pub struct Holdings {
    pub release: Release,
    pub lease: Lease,
    /// Of each trainer that has asked for no other since, how many ranks it said that there are.
    pub holders: BTreeSet<u16>,
    /// The others, as (ranks, rank).
    left: BTreeSet<(u16, u16)>,
}

impl Holdings {
    pub fn add(known: Option<Self>, Holding { rank, lease, release, has_left }: Holding) -> Self {
        let mut this = known
            .filter(|it| it.release.serial > release.serial || it.lease == lease)
            .unwrap_or(Self { release, lease, holders: BTreeSet::new(), left: BTreeSet::new() });
        if this.lease == lease {
            _ = if has_left { this.left.insert((rank.of, rank.index)) } else { this.holders.insert(rank.of) };
        }
        this
    }

    pub fn tell(&self, state: &mut EpochState) {
        if !state.is_lease_on(&self.release, self.lease) {
            return;
        }
        let have_all_left = !state.knows_its_readers() && self.holders.is_empty() && !self.lacks_a_rank(&[]);
        state.rule_out_slices_before(self.release.serial.saturating_add(have_all_left.into()));
        if !self.holders.is_empty() {
            state.restore_in_hand(&self.release);
        }
    }

    /// Whether a trainer has a later release than the master knows of. That master may have been superseded.
    pub fn are_ahead(&self, state: &EpochState) -> bool {
        let is_later = self.release.serial > state.job.serial();
        is_later && !self.holders.is_empty() && state.is_lease_on(&self.release, self.lease)
    }

    /// Whether some ranks have left the slice, and another has neither said so nor is among those that ask.
    pub fn lacks_a_rank(&self, asking: &[LocalRank]) -> bool {
        let is_heard =
            |of, index| self.left.contains(&(of, index)) || asking.contains(&LocalRank { index, of });
        let mut counts = BTreeSet::from_iter(self.left.iter().map(|&(of, _)| of));
        counts.extend(asking.iter().map(|rank| rank.of).filter(|&of| of > 1));
        !counts.into_iter().any(|of| (0..of).all(|index| is_heard(of, index)))
    }
}
