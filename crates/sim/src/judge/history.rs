//! No two releases with one serial differ, whichever masters made them.
//!
//! Without a shared ledger that rests on the workers, and `docs/promises.md` names two cases in which it
//! cannot: all that knew of a release forget it, or an operator removes a majority.

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_plan::Membership;
use reshuffle_wire::control::{Order, Release, RoleInfo, ToMaster};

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

/// The serials of the last release that a worker has been told of, and has voted for.
#[derive(Default)]
struct Knowledge {
    told: u64,
    voted: u64,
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
                    voter.accepted.as_ref().filter(|it| it.release.is_some()).map_or(0, |it| it.serial);
                self.knowledge.insert(from.to_string(), Knowledge { told, voted });
            }
            _ => return,
        }
        self.look_for_loss();
    }

    pub fn obeys(&mut self, worker: Host, order: &Order) {
        let known = self.knowledge.entry(worker.to_string()).or_default();
        match order {
            Order::Direct(directive) => known.told = directive.release.as_ref().map_or(known.told, |it| it.0),
            Order::Poll(poll) => {
                if let Some((serial, Some(_))) = poll.proposal {
                    known.voted = serial;
                }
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
        let is_lost = self.electorates().zip(1..).any(|(voters, serial)| {
            let mut kept = voters.names().iter().filter(|name| !self.removed_by_operator.contains(*name));
            let knows = |name| self.knowledge.get(name).is_some_and(|it| it.told.max(it.voted) >= serial);
            kept.clone().count() * 2 < voters.names().len()
                || serial <= self.releases.len() as u64 && !kept.any(knows)
        });
        self.is_lost |= is_lost;
    }
}
