//! Whose word a master needs before it releases an epoch or evicts a member.
//!
//! The voters are the members of the last release, or else the first members of the job or of its last launch.
//! A quorum is more than half of them, counting only those that have caught up. After a power cut none has, so
//! hearing every one of them is a quorum too.

use std::collections::BTreeSet;

use reshuffle_wire::control::JobState;

use super::callers::{VotingRights, WorkerSlot};

/// Who can tell a master what earlier ones have released.
#[derive(Clone, Copy, PartialEq)]
pub enum Witness {
    /// All masters share it, and it has lost nothing. So it does not matter what a worker has forgotten.
    Ledger,
    Workers,
}

impl Witness {
    pub fn vouches_for(self, slot: &WorkerSlot) -> bool {
        self == Self::Ledger || slot.votes.is_caught_up
    }
}

#[derive(Default)]
pub struct Electorate {
    voters: BTreeSet<String>,
    /// The voters that no operator has removed. An eviction does not excuse one: it may be what knows of
    /// another master.
    required: BTreeSet<String>,
}

impl Electorate {
    pub fn of(state: &JobState) -> Self {
        let roster = &state.roster;
        let kept: BTreeSet<_> = roster.members.names().iter().chain(&roster.evicted).cloned().collect();
        let released = state.release_since_launch().map(|release| &release.members);
        let voters = released.or(roster.first_members.as_ref()).unwrap_or(&roster.members);
        let voters = voters.names().iter().cloned().collect();
        let required = if kept.is_disjoint(&voters) { kept } else { &kept & &voters };
        Self { voters, required }
    }

    pub fn rights(&self, name: &str) -> VotingRights {
        VotingRights { is_voter: self.voters.contains(name), is_required: self.required.contains(name) }
    }

    pub fn voters(&self) -> &BTreeSet<String> {
        &self.voters
    }

    pub fn required(&self) -> &BTreeSet<String> {
        &self.required
    }

    pub fn is_majority<'a>(&self, workers: impl Iterator<Item = &'a WorkerSlot>, witness: Witness) -> bool {
        let voters = workers.filter(|slot| slot.rights.is_voter && witness.vouches_for(slot));
        voters.count() * 2 > self.voters.len()
    }

    pub fn is_quorum<'a>(
        &self,
        workers: impl Iterator<Item = &'a WorkerSlot> + Clone,
        witness: Witness,
    ) -> bool {
        self.is_majority(workers.clone(), witness)
            || workers.filter(|slot| slot.rights.is_required).count() == self.required.len()
    }
}
