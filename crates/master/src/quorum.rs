//! Whose word a master needs before it releases an epoch or evicts a member.
//!
//! The voters are the members of the last release, or else the first members of the job or of its last launch.
//! A quorum is more than half of them, counting only those that have caught up. After a power cut none has, so
//! hearing every one of them is a quorum too, once [the other masters](super::roll_call) are ruled out.

use std::{cmp::Ordering, collections::BTreeSet};

use reshuffle_wire::control::JobState;

use super::callers::{VotingRights, WorkerSlot};

/// Who can tell a master what earlier ones have released.
#[derive(Clone, Copy, PartialEq)]
pub enum Witness {
    /// All masters share it, and it is not known to have lost anything. So it does not matter what a worker has
    /// forgotten, once the other masters' own copies are ruled out.
    Ledger,
    Workers,
}

impl Witness {
    pub fn vouches_for(self, slot: &WorkerSlot) -> bool {
        slot.votes.is_caught_up() || self == Self::Ledger && slot.votes.rules_out_other_masters()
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
        let released = state.release_since_launch().map(|release| &release.members);
        let voters = released.or(roster.first_members.as_ref()).unwrap_or(&roster.members);
        let evicted = roster.evicted.iter().filter(|name| voters.contains(name));
        let kept: BTreeSet<_> = roster.members.names().iter().chain(evicted).cloned().collect();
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
        // Those that an operator has left may be a quorum elsewhere, so those removed are none without one of them.
        let has_a_kept_one = workers.clone().any(|slot| slot.rights.is_required && witness.vouches_for(slot));
        if has_a_kept_one && self.is_majority(workers.clone(), witness) {
            return true;
        }
        let mut required = workers.filter(|slot| slot.rights.is_required);
        if required.clone().count() < self.required.len() {
            return false;
        }
        // Half of all the voters have one in common with every majority that there has been. But they need have
        // none with another half, which twins of the rest could make up.
        let caught_up = required.clone().filter(|slot| slot.votes.is_caught_up()).count();
        let has_twins = required.clone().any(|WorkerSlot { votes, .. }| {
            votes.may_have_a_twin && !votes.is_caught_up() && !votes.rules_out_other_masters()
        });
        self.is_whole() && caught_up * 2 >= self.voters.len() && (!has_twins || witness == Witness::Ledger)
            || required.all(|slot| {
                slot.votes.rules_out_other_masters()
                    || witness == Witness::Ledger && slot.votes.is_caught_up()
            })
    }

    /// Whether no operator has removed a voter.
    pub fn is_whole(&self) -> bool {
        self.required == self.voters
    }

    /// Whether an operator has left under half of the voters.
    pub fn leaves_a_few(&self) -> bool {
        self.kept_against_half().is_lt()
    }

    /// How many of the voters an operator has left, against half of them.
    pub fn kept_against_half(&self) -> Ordering {
        (self.required.intersection(&self.voters).count() * 2).cmp(&self.voters.len())
    }
}
