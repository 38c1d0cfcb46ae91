//! No two releases with one serial differ, whichever masters made them.
//!
//! Without a shared ledger that rests on the workers, and `docs/promises.md` names two cases in which it
//! cannot: all that knew of a release forget it, or an operator removes a majority.

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_plan::Membership;
use reshuffle_wire::{
    control::{Order, Release, RoleInfo, ToMaster},
    election::{Poll, ProposedRelease},
};

use super::{Verdict, ensure};
use crate::network::Host;

pub struct History {
    first_members: Membership,
    /// By serial, from 1.
    releases: Vec<Release>,
    knowledge: BTreeMap<String, Knowledge>,
    removed_by_operator: BTreeSet<String>,
    is_lost: bool,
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
    pub fn new(first_members: Membership) -> Self {
        let (releases, knowledge, removed_by_operator) = Default::default();
        Self { first_members, releases, knowledge, removed_by_operator, is_lost: false }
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
                let told = remembered.as_ref().map_or(0, |state| state.serial());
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
        match self.releases.get(release.serial as usize - 1) {
            Some(earlier) => {
                ensure!(earlier == release || self.is_lost, "promise 1: {release:?} contradicts {earlier:?}");
            }
            None => self.releases.push(release.clone()),
        }
        self.look_for_loss();
        Ok(())
    }

    fn look_for_loss(&mut self) {
        let is_lost = self.electorates().zip(1_u64..).any(|(voters, serial)| {
            let kept = voters.names().iter().filter(|name| !self.removed_by_operator.contains(*name));
            let is_forgotten = |release: &Release| {
                let knows = |it: &Knowledge| it.told >= serial || it.voted.as_ref() == Some(release);
                !kept.clone().filter_map(|name| self.knowledge.get(name)).any(knows)
            };
            kept.clone().count() * 2 < voters.names().len()
                || self.releases.get(serial as usize - 1).is_some_and(is_forgotten)
        });
        self.is_lost |= is_lost;
    }
}

fn as_release(serial: u64, proposed: &ProposedRelease, roster: Option<&Membership>) -> Option<Release> {
    let members = proposed.members.as_ref().or(roster)?.clone();
    Some(Release { serial, epoch: proposed.epoch, checkpoint: proposed.checkpoint.clone(), members })
}
