//! No two releases with one serial differ, whichever masters made them.
//!
//! Without a shared ledger that rests on the workers, and there are two cases in which it cannot: all that knew
//! of a release forget it, or an operator removes a majority. Even then the masters' records keep it, unless one is
//! lost, or a blank master begins the job anew. Each launch has a history
//! of its own, which goes on from the release that it found.

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_plan::Membership;
use reshuffle_wire::{
    control::{JobState, LaunchId, Order, Release, RoleInfo, ToMaster},
    election::{Poll, ProposedRelease},
};

use super::{Verdict, ensure};
use crate::network::Host;

pub struct History {
    first_members: Membership,
    launch: LaunchId,
    /// The release that the launch found, once it has taken effect.
    found: Option<Option<Release>>,
    /// By serial, from the one after that.
    releases: Vec<Release>,
    knowledge: BTreeMap<String, Knowledge>,
    removed_by_operator: BTreeSet<String>,
    is_lost: bool,
    /// No record has been lost, no majority removed, and the job begun only once.
    is_on_record: bool,
}

/// What one worker remembers.
#[derive(Default)]
struct Knowledge {
    /// The serial of the last release that it has been told of.
    told: u64,
    /// The last release that it has voted for, which may have lost to another with the same serial.
    voted: Option<Release>,
    roster: Option<Membership>,
}

impl History {
    pub fn new(first_members: Membership, launch: LaunchId) -> Self {
        let (found, releases, knowledge, removed_by_operator) = Default::default();
        Self {
            first_members,
            launch,
            found,
            releases,
            knowledge,
            removed_by_operator,
            is_lost: false,
            is_on_record: true,
        }
    }

    pub fn launch(&self) -> LaunchId {
        self.launch
    }

    /// An operator's request may still be on its way, so those of the earlier launch count too.
    pub fn begin_next_launch(&mut self, members: Membership) {
        let removed_by_operator = std::mem::take(&mut self.removed_by_operator);
        *self = Self { removed_by_operator, ..Self::new(members, self.launch + 1) };
    }

    /// Two masters of a launch find different releases only if all its workers lack one that a master has.
    pub fn launch_took_effect(&mut self, state: &JobState) {
        if *self.found.get_or_insert_with(|| state.release.clone()) != state.release {
            (self.is_lost, self.is_on_record) = (true, false);
        }
    }

    pub fn record_was_lost(&mut self) {
        self.is_on_record = false;
    }

    fn first_serial(&self) -> u64 {
        self.found.as_ref().and_then(Option::as_ref).map_or(1, |found| found.serial + 1)
    }

    fn release(&self, serial: u64) -> Option<&Release> {
        self.releases.get(serial.checked_sub(self.first_serial())? as usize)
    }

    /// One of the two cases has come about. From then on releases may contradict each other.
    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    /// The first members, and then each release's. Each votes on the release after.
    fn electorates(&self) -> impl Iterator<Item = &Membership> {
        [&self.first_members].into_iter().chain(self.releases.iter().map(|release| &release.members))
    }

    pub fn told_master(&mut self, from: Host, message: &ToMaster) {
        match message {
            ToMaster::ChangeMembers { remove, .. } => self.removed_by_operator.extend(remove.iter().cloned()),
            ToMaster::Hello { role, voter, .. } => {
                let RoleInfo::Worker { remembered, .. } = &**role else { return };
                let remembered = remembered.as_ref().filter(|state| state.roster.launch.id == self.launch);
                let told = remembered.map_or(0, |state| state.serial());
                let voted =
                    voter.accepted.as_ref().and_then(|it| as_release(it.serial, it.release.as_ref()?, None));
                self.knowledge.insert(from.to_string(), Knowledge { told, voted, roster: None });
            }
            _ => return,
        }
        self.look_for_loss();
    }

    pub fn obeys(&mut self, worker: Host, order: &Order) {
        let known = self.knowledge.entry(worker.to_string()).or_default();
        match order {
            Order::Direct(directive) => {
                known.told = directive.release.as_ref().map_or(known.told, |it| it.0);
                known.roster = directive.roster.as_ref().map(|it| it.members.clone()).or(known.roster.take());
            }
            Order::Poll(Poll { proposal: Some((serial, Some(release))), .. }) => {
                known.voted = as_release(*serial, release, known.roster.as_ref());
            }
            _ => {}
        }
    }

    pub fn released(&mut self, release: &Release) -> Verdict {
        self.is_on_record &= release.serial != self.first_serial() || self.releases.is_empty();
        match self.release(release.serial) {
            Some(earlier) => {
                let is_excused = self.is_lost && !self.is_on_record;
                ensure!(earlier == release || is_excused, "promise 1: {release:?} contradicts {earlier:?}");
            }
            None => self.releases.push(release.clone()),
        }
        self.look_for_loss();
        Ok(())
    }

    fn look_for_loss(&mut self) {
        let mut lacks_majority = false;
        let is_lost = self.electorates().zip(self.first_serial()..).any(|(voters, serial)| {
            let kept = voters.names().iter().filter(|name| !self.removed_by_operator.contains(*name));
            let is_forgotten = |release: &Release| {
                let knows = |it: &Knowledge| it.told >= serial || it.voted.as_ref() == Some(release);
                !kept.clone().filter_map(|name| self.knowledge.get(name)).any(knows)
            };
            lacks_majority = kept.clone().count() * 2 < voters.names().len();
            lacks_majority || self.release(serial).is_some_and(is_forgotten)
        });
        self.is_lost |= is_lost;
        self.is_on_record &= !lacks_majority;
    }
}

fn as_release(serial: u64, proposed: &ProposedRelease, roster: Option<&Membership>) -> Option<Release> {
    let members = proposed.members.as_ref().or(roster)?.clone();
    Some(Release { serial, epoch: proposed.epoch, checkpoint: proposed.checkpoint.clone(), members })
}
