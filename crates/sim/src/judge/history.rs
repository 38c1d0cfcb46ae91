//! No two releases with one serial differ, whichever masters made them, and no committed record is lost.
//!
//! That has two limits. A ledger may have lost its record while workers are back on old disks, were replaced and still
//! run, or were wiped beside an old ledger. And an operator's word, which a launch is too, may overrule what it cannot
//! hear. Each launch has a history of its own, which goes on from the release that it found.

use std::collections::BTreeMap;

use reshuffle_wire::{
    ballot::FromHolder,
    control::{BallotNumber, LaunchId, Release, RoleInfo, ToMaster},
    record::JobRecord,
};

use super::{Verdict, ensure, quorum::Basis, records::Records};
use crate::network::Host;

#[derive(Default)]
pub struct History {
    launch: LaunchId,
    /// The latest committed record.
    head: Option<BallotNumber>,
    /// By serial.
    releases: BTreeMap<u64, Release>,
    /// The folder of each worker's last hello.
    folders: BTreeMap<Host, u64>,
    /// For each folder that has voted, the latest promise and the latest record that it has vouched for.
    vouched: BTreeMap<u64, (BallotNumber, Option<BallotNumber>)>,
    losses: Losses,
    is_lost: bool,
}

/// What holders have forgotten.
#[derive(Debug, Default)]
struct Losses {
    wiped_ledger: bool,
    old_ledger: bool,
    wiped_worker: bool,
    /// On an old disk, as also after a save that failed, or replaced and still running.
    outdated_worker: bool,
}

impl History {
    pub fn new(launch: LaunchId) -> Self {
        Self { launch, ..Self::default() }
    }

    pub fn launch(&self) -> LaunchId {
        self.launch
    }

    pub fn record_was_lost(&mut self, was_put_back: bool) {
        *if was_put_back { &mut self.losses.old_ledger } else { &mut self.losses.wiped_ledger } = true;
    }

    /// All records have been converted, and no vote has outlasted that.
    pub fn renumber(&mut self, numbers: &BTreeMap<BallotNumber, BallotNumber>) {
        self.head = self.head.and_then(|head| numbers.get(&head).copied());
        self.vouched.values_mut().for_each(|vouched| *vouched = Default::default());
    }

    pub fn replaced_worker_runs(&mut self) {
        self.losses.outdated_worker = true;
    }

    pub fn has_lost_a_folder(&self) -> bool {
        self.losses.wiped_worker
    }

    /// The history has forked, within one of the limits. From then on releases may contradict each other.
    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    pub fn told_master(&mut self, worker: Host, message: &ToMaster) {
        match (message, self.folders.get(&worker)) {
            (ToMaster::Hello { role, .. }, last) => {
                let RoleInfo::Worker(info) = &**role else { return };
                self.losses.wiped_worker |=
                    last.is_some_and(|last| *last != info.folder_secret && self.vouched.contains_key(last));
                self.losses.outdated_worker |= self.vouched.get(&info.folder_secret).is_some_and(|it| {
                    last != Some(&info.folder_secret)
                        || info.holder.promised < it.0
                        || info.holder.record.as_ref().map(|label| label.number) < it.1
                });
                self.folders.insert(worker, info.folder_secret);
            }
            (ToMaster::Vote(FromHolder::Promised { ballot, .. }), Some(&folder)) => {
                self.vouched.entry(folder).or_default().0 = *ballot;
            }
            (ToMaster::Vote(FromHolder::Saved(ballot)), Some(&folder)) => {
                self.vouched.entry(folder).or_default().1 = Some(*ballot);
            }
            _ => {}
        }
    }

    pub fn committed(&mut self, record: &JobRecord, records: &Records) -> Verdict {
        let (new, head) = (record.number, *self.head.get_or_insert(record.number));
        let [lost, gained] = [(head, new), (new, head)]
            .map(|(one, other)| Vec::from_iter(records.only_in(one, other).map(|entry| entry.basis)));
        if !gained.is_empty() {
            self.head = Some(new);
        }
        if !self.is_lost && !lost.is_empty() && !gained.is_empty() {
            self.is_lost = lost.iter().chain(&gained).any(|&basis| self.losses.may_fork(basis));
            ensure!(
                self.is_lost,
                "promise 4: {new:?} undoes the committed {head:?}, after {:?}",
                self.losses
            );
        }
        if let Some(release) = record.payload.release.as_ref().filter(|_| !self.is_lost) {
            let earlier = self.releases.entry(release.serial).or_insert_with(|| release.clone());
            ensure!(earlier == release, "promise 1: {release:?} contradicts {earlier:?}");
        }
        Ok(())
    }
}

impl Losses {
    /// Whether a ballot that passed on this basis may have missed a committed record.
    fn may_fork(&self, basis: Basis) -> bool {
        let ledger_forgot = self.wiped_ledger || self.old_ledger;
        match basis {
            Basis::Quorum => ledger_forgot && self.outdated_worker || self.old_ledger && self.wiped_worker,
            Basis::Removal => ledger_forgot,
            Basis::Force => true,
            Basis::Beginning { had_every_ledger } => {
                (self.wiped_worker || self.outdated_worker) && (ledger_forgot || !had_every_ledger)
            }
        }
    }
}
