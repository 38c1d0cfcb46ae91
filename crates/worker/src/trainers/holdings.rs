//! What trainers say that an earlier process of this worker has handed them. The disk cannot tell, as it may be
//! empty or old. Only the latest release that any of them names counts: all ranks had left the earlier ones.
//! But a process may be left from another job, or from an earlier run of this one, and its word counts for nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshuffle_node::{Time, machine::ms};
use reshuffle_wire::{
    control::Release,
    local::{Holding, Lease, LocalRank},
};

use super::barrier::Ask;
use crate::epoch::EpochState;

/// Trainers look for a restart ten times as often.
const SPEAK_WITHIN: Duration = ms(1000);
const MOST_TURNS: usize = 64;

#[derive(Default)]
pub struct Holdings {
    /// By serial, until the worker knows as much itself.
    claims: BTreeMap<(u64, Lease), Claim>,
    /// Whatever their word was worth, as (ranks, rank).
    heard: BTreeSet<(u16, u16)>,
    all_have_spoken_at: Option<Time>,
    /// What each has last asked for, as (ranks, rank).
    asks: BTreeMap<(u16, u16), Ask>,
}

struct Claim {
    release: Release,
    /// Of each trainer that has asked for no other since, how many ranks it said that there are.
    holders: BTreeSet<u16>,
    /// The others, as (ranks, rank).
    left: BTreeSet<(u16, u16)>,
    /// What all ranks have asked for at one time since, by rank. Only a master's word tells whether that is this release.
    turns: Vec<Vec<Ask>>,
}

impl Claim {
    /// Ranks that have all asked for something else have left the slice, even if they have since come back to it.
    fn follow_turns(&mut self, state: &EpochState) {
        for asks in self.turns.drain(..) {
            let ranks = asks.len() as u16;
            if !asks.iter().any(|ask| ask.is_met_by(&self.release, state)) && self.holders.remove(&ranks) {
                self.left.extend((0..ranks).map(|index| (ranks, index)));
            }
        }
    }
}

impl Holdings {
    pub fn add(&mut self, Holding { rank, lease, release, has_left }: Holding) {
        self.heard.insert((rank.of, rank.index));
        let (holders, left, turns) = Default::default();
        let claim =
            self.claims.entry((release.serial, lease)).or_insert(Claim { release, holders, left, turns });
        _ = if has_left { claim.left.insert((rank.of, rank.index)) } else { claim.holders.insert(rank.of) };
    }

    pub fn note_ask(&mut self, rank: LocalRank, ask: &Ask) {
        self.asks.insert((rank.of, rank.index), ask.clone());
        let asks = self.asks.range((rank.of, 0)..(rank.of, rank.of)).map(|(_, ask)| ask);
        for claim in self.claims.values_mut().filter(|claim| claim.turns.len() < MOST_TURNS) {
            let turn = Vec::from_iter(asks.clone().cloned());
            if turn.len() == usize::from(rank.of) && !claim.turns.contains(&turn) {
                claim.turns.push(turn);
            }
        }
    }

    /// Whether each of so many ranks has last asked for something other than the slice that trainers have.
    pub fn have_all_moved_on(&self, ranks: u16, state: &EpochState) -> bool {
        let is_for_another = |ask: &Ask| state.leased().is_some_and(|(held, _)| !ask.is_met_by(held, state));
        (0..ranks).all(|index| self.asks.get(&(ranks, index)).is_some_and(is_for_another))
    }

    /// Returns whether the ranks that ask must wait for another, which may still read an earlier slice than the last.
    pub fn tell(
        &mut self,
        now: Time,
        asking: &[LocalRank],
        has_had_a_slice: &dyn Fn(LocalRank) -> bool,
        state: &mut EpochState,
    ) -> bool {
        if state.is_directed() {
            self.claims.values_mut().for_each(|claim| claim.follow_turns(state));
        }
        let is_early = now < *self.all_have_spoken_at.get_or_insert(now + SPEAK_WITHIN);
        let is_past = |release: &Release| {
            release.serial < state.job.serial() || state.job.release.as_ref() == Some(release)
        };
        let latest = self.of_this_job(state).rfind(|(_, it)| is_past(&it.release)).map(|(key, _)| key);
        let Some(Claim { release, holders, left, .. }) = latest.map(|key| &self.claims[&key]) else {
            return state.is_unsure()
                && !asking.is_empty()
                && !are_all(&BTreeSet::new(), asking)
                && (is_early || self.unheard_beside(asking).any(has_had_a_slice));
        };
        let have_all_left = !state.knows_its_readers() && holders.is_empty() && are_all(left, &[]);
        state.rule_out_slices_before(release.serial.saturating_add(have_all_left.into()));
        if !holders.is_empty() {
            state.restore_in_hand(release);
        }
        state.is_unsure() && release.serial == state.oldest_serial() && !are_all(left, asking)
    }

    /// The release with this lease, if a trainer has it and the master has yet to. That may have been superseded.
    pub fn ahead(&self, lease: Lease, state: &EpochState) -> Option<&Release> {
        let (_, claim) = self.of_this_job(state).find(|((_, it), _)| *it == lease)?;
        Some(&claim.release).filter(|it| it.serial > state.job.serial() && !claim.holders.is_empty())
    }

    /// Trainers go by this master, so whoever is ahead of it is left from an earlier run.
    pub fn forget_those_ahead(&mut self, state: &EpochState) {
        self.claims.retain(|&(serial, _), _| serial <= state.job.serial());
    }

    /// Forgets what the worker now knows itself. Returns the holders of the slice that trainers have.
    pub fn settle(&mut self, state: &EpochState) -> BTreeSet<u16> {
        let is_settled = |serial| state.knows_its_readers() && serial <= state.job.serial();
        let settled = self.claims.extract_if(.., |&(serial, _), _| is_settled(serial));
        let current = settled.filter(|((_, lease), _)| state.leased().is_some_and(|it| it.1 == *lease));
        current.flat_map(|(_, claim)| claim.holders).collect()
    }

    /// The other ranks of those that ask, if they have said nothing.
    fn unheard_beside(&self, asking: &[LocalRank]) -> impl Iterator<Item = LocalRank> {
        let counts = BTreeSet::from_iter(asking.iter().map(|rank| rank.of));
        let ranks = counts.into_iter().flat_map(|of| (0..of).map(move |index| LocalRank { index, of }));
        ranks.filter(|rank| !asking.contains(rank) && !self.heard.contains(&(rank.of, rank.index)))
    }

    fn of_this_job(&self, state: &EpochState) -> std::vec::IntoIter<((u64, Lease), &Claim)> {
        let claims = self.claims.iter().map(|(&key, claim)| (key, claim));
        Vec::from_iter(claims.filter(|((_, lease), it)| state.is_lease_on(&it.release, *lease))).into_iter()
    }
}

/// Whether, of some number of ranks, each has left the slice or asks now.
fn are_all(left: &BTreeSet<(u16, u16)>, asking: &[LocalRank]) -> bool {
    let is_heard = |of, index| left.contains(&(of, index)) || asking.contains(&LocalRank { index, of });
    let mut counts = left.iter().map(|&(of, _)| of).chain(asking.iter().map(|rank| rank.of));
    counts.any(|of| (0..of).all(|index| is_heard(of, index)))
}

#[cfg(test)]
mod tests {
    use reshuffle_node::Memory;
    use reshuffle_plan::{DiskLimit, JobSpec, Membership, Portion, SchemeKind, SizeProfile};
    use reshuffle_wire::{
        control::{Directive, RunId},
        record::{Decisions, JobRecord},
    };

    use super::*;

    #[test]
    fn a_slice_is_given_up_once_all_ranks_have_asked_for_another_even_before_a_master_speaks() {
        let members = Membership::numbered(1).unwrap();
        let release = |epoch| Release { serial: epoch, epoch, checkpoint: None, members: members.clone() };
        let spec = JobSpec::of_sizes(SchemeKind::Ring, 0.5, SizeProfile::of(4, |_| 1));
        let decided =
            Decisions { release: Some(release(4)), ..Decisions::first(None, spec, members.clone()) };
        let record = JobRecord::origin(RunId(1), decided);
        let is_held_after = |asks: [(u16, _); 4]| {
            let mut state =
                EpochState::new("w0".into(), DiskLimit::default(), Memory { bytes: u64::MAX }, &record);
            let (mut holdings, rank) = (Holdings::default(), |index| LocalRank { index, of: 2 });
            let lease = state.lease_on(&release(3)).unwrap();
            holdings.add(Holding { rank: rank(0), lease, release: release(3), has_left: false });
            for (index, epoch) in asks {
                let portion = Portion { epoch, checkpoint: None };
                holdings.note_ask(rank(index), &Ask { portion, members: None, early_start: None });
            }
            state.take_directive(None, &Directive { record: None, goal: None, checkpoint: None }, false);
            holdings.tell(ms(0), &[], &|_| true, &mut state);
            state.is_behind()
        };
        assert!(is_held_after([(0, 4), (0, 3), (1, 4), (1, 3)]));
        assert!(!is_held_after([(0, 4), (1, 4), (0, 3), (1, 3)]));
    }
}
