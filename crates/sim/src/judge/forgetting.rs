//! What each holder has forgotten. Only a fault that the simulation has made may cause that.

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_marks::mark;
use reshuffle_wire::{
    ballot::FromHolder,
    control::{BallotNumber, RoleInfo, ToMaster},
    record::HolderSummary,
};

use super::{Verdict, ensure, records::Records};
use crate::network::Host;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LossKind {
    WipedLedger,
    OldLedger,
    WipedWorker,
    /// On an old disk, as also after a save that failed, or replaced and still running.
    OutdatedWorker,
}

#[derive(Clone, Copy, Debug)]
pub struct Loss {
    pub kind: LossKind,
    /// The latest ballot that the holder had answered. Absent for a replaced process, which knows nothing of its successor.
    latest: Option<BallotNumber>,
}

impl Loss {
    pub fn is_of_a_ballot_after(&self, record: BallotNumber) -> bool {
        self.latest.is_none_or(|latest| latest > record)
    }
}

/// Whether a ledger and a worker have both forgotten something, and one of them was put back from a copy.
pub fn reach_the_first_limit<'a>(losses: impl Iterator<Item = &'a Loss> + Clone) -> bool {
    use LossKind::*;
    let has = |kind| losses.clone().any(|loss| loss.kind == kind);
    has(OldLedger) && (has(WipedWorker) || has(OutdatedWorker)) || has(WipedLedger) && has(OutdatedWorker)
}

/// The latest promise and the latest record that a folder has vouched for.
type Vouched = (BallotNumber, Option<BallotNumber>);

#[derive(Default)]
pub struct Forgetting {
    /// The folder of each worker's last hello.
    folders: BTreeMap<Host, u64>,
    vouched: BTreeMap<u64, Vouched>,
    /// The workers whose disks the simulation has swapped or harmed, until an unharmed process has saved a record there.
    tampered_with: BTreeSet<Host>,
    /// The workers whose present processes have had a sound disk throughout.
    unharmed: BTreeSet<Host>,
    /// etcd goes by the first master's name.
    losses: Vec<(Host, Loss)>,
    /// The number that each converted record had before. Only those can be compared with other ballots'.
    originals: BTreeMap<BallotNumber, BallotNumber>,
    /// The last such record that each folder has shown.
    last_converted: BTreeMap<u64, BallotNumber>,
}

impl Forgetting {
    pub fn tamper_with(&mut self, worker: usize) {
        self.tampered_with.insert(Host::Worker(worker));
        self.unharmed.remove(&Host::Worker(worker));
    }

    pub fn started_on_a_sound_disk(&mut self, worker: usize) {
        self.unharmed.insert(Host::Worker(worker));
    }

    pub fn was_tampered_with(&self, worker: usize) -> bool {
        self.tampered_with.contains(&Host::Worker(worker))
    }

    /// `after` is absent if the ledger was wiped.
    pub fn ledger_went_back(&mut self, ledger: Host, before: HolderSummary, after: Option<HolderSummary>) {
        let kind = if after.is_some() { LossKind::OldLedger } else { LossKind::WipedLedger };
        let [before, after] = [before, after.unwrap_or_default()].map(|it| self.shown_by(&it));
        let earlier = self.earlier_loss(ledger, after).filter(|_| after.1.is_some());
        if let Some(latest) = latest_forgotten(before, after).max(earlier) {
            self.losses.push((ledger, Loss { kind, latest: Some(latest) }));
        }
    }

    pub fn replaced_worker_runs(&mut self, process: Host) {
        self.losses.push((process, Loss { kind: LossKind::OutdatedWorker, latest: None }));
    }

    /// All records have been converted. No promise has outlasted that, and of each record only what `kept` gives.
    pub fn convert(
        &mut self,
        originals: BTreeMap<BallotNumber, BallotNumber>,
        kept: impl Fn(BallotNumber) -> Option<BallotNumber>,
    ) {
        self.originals = originals;
        for vouched in self.vouched.values_mut() {
            *vouched = (BallotNumber::default(), vouched.1.and_then(&kept));
        }
    }

    fn shown_by(&self, holder: &HolderSummary) -> Vouched {
        let original = |number| self.originals.get(&number).copied().unwrap_or(number);
        (holder.promised, holder.record.as_ref().map(|label| original(label.number)))
    }

    /// A launch has a history of its own, in which no earlier loss counts.
    pub fn launched(&mut self) {
        let Self { tampered_with, unharmed, .. } = std::mem::take(self);
        *self = Self { tampered_with, unharmed, ..Self::default() };
    }

    pub fn has_lost_a_folder(&self) -> bool {
        self.losses.iter().any(|(_, loss)| loss.kind == LossKind::WipedWorker)
    }

    pub fn has_reached_the_first_limit(&self) -> bool {
        reach_the_first_limit(self.losses.iter().map(|(_, loss)| loss))
    }

    /// Likewise, by what was forgotten of the ballots after this record.
    pub fn has_reached_the_first_limit_after(&self, record: BallotNumber) -> bool {
        reach_the_first_limit(
            self.losses.iter().map(|(_, loss)| loss).filter(|it| it.is_of_a_ballot_after(record)),
        )
    }

    pub fn losses_of(&self, holders: &BTreeSet<Host>) -> Vec<Loss> {
        self.losses.iter().filter(|(holder, _)| holders.contains(holder)).map(|&(_, loss)| loss).collect()
    }

    pub fn told_master(&mut self, worker: Host, message: &ToMaster, records: &Records) -> Verdict {
        match (message, self.folders.get(&worker).copied()) {
            (ToMaster::Hello { role, .. }, last) => {
                let RoleInfo::Worker(info) = &**role else { return Ok(()) };
                self.folders.insert(worker, info.folder_secret);
                let shown = self.shown_by(&info.holder);
                self.cross_a_fork(worker, info.folder_secret, &info.holder)?;
                self.give_way(worker, info.folder_secret, &info.holder, records);
                return last.map_or(Ok(()), |last| self.greets(worker, [last, info.folder_secret], shown));
            }
            (ToMaster::Vote(FromHolder::Promised { ballot, .. }), Some(folder)) => {
                self.vouched.entry(folder).or_default().0 = *ballot;
            }
            (ToMaster::Vote(FromHolder::Saved(ballot)), Some(folder)) => {
                self.vouched.entry(folder).or_default().1 = Some(*ballot);
                if self.unharmed.contains(&worker) {
                    self.tampered_with.remove(&worker);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// A proposal that gives way to a committed record which it passes over is not forgotten, and excuses nothing.
    fn give_way(&mut self, worker: Host, folder: u64, holder: &HolderSummary, records: &Records) {
        let held =
            holder.record.as_ref().filter(|it| it.is_committed && !self.tampered_with.contains(&worker));
        if let Some((held, (_, Some(vouched)))) = held.zip(self.vouched.get_mut(&folder))
            && records.passes_over(*vouched, held.number)
        {
            *vouched = held.number;
        }
    }

    /// The two sides of a fork may rank the other way round once they are converted. A worker must go by that order.
    fn cross_a_fork(&mut self, worker: Host, folder: u64, holder: &HolderSummary) -> Verdict {
        let converted = holder.record.as_ref().and_then(|it| self.originals.get_key_value(&it.number));
        if let Some((&now, &original)) = converted.filter(|_| !self.tampered_with.contains(&worker))
            && let Some(before) = self.last_converted.insert(folder, now)
        {
            ensure!(before <= now, "promise 4: {worker} has gone back from {before:?} to {now:?}");
            // A record that it has voted for since is not excused.
            let left = self.originals.get(&before).copied();
            if let Some((_, record)) = self.vouched.get_mut(&folder).filter(|it| it.1 == left) {
                *record = left.min(Some(original));
            }
        }
        Ok(())
    }

    fn greets(&mut self, worker: Host, [last, folder]: [u64; 2], shown: Vouched) -> Verdict {
        let [of_last, of_this] = [last, folder].map(|it| self.vouched.get(&it).copied());
        ensure!(
            of_last.is_none_or(|(_, record)| record <= shown.1 && (record.is_none() || last == folder))
                || self.tampered_with.contains(&worker),
            "promise 4: {worker} has forgotten {of_last:?}, though nothing has happened to its disk"
        );
        let in_this = of_this.and_then(|vouched| latest_forgotten(vouched, shown));
        let in_last = of_last.filter(|_| last != folder).map(latest_in);
        // A folder from before the launch has vouched for nothing since, and shows its age only by its record.
        let is_back = last != folder && (of_this.is_some() || shown.1.is_some());
        mark!(
            "a worker comes back on a disk from before a launch or an upgrade",
            is_back && of_this.is_none()
        );
        let kinds = [
            in_last.map(|_| LossKind::WipedWorker),
            (is_back || in_this.is_some()).then_some(LossKind::OutdatedWorker),
        ];
        let latest = Some(in_this.max(in_last).unwrap_or_default());
        let earlier = self.earlier_loss(worker, shown);
        let loss = |kind| match kind {
            LossKind::OutdatedWorker => Loss { kind, latest: latest.max(earlier) },
            _ => Loss { kind, latest },
        };
        self.losses.extend(kinds.into_iter().flatten().map(|kind| (worker, loss(kind))));
        Ok(())
    }

    /// The latest ballot that the holder had lost before, if the copy that is put back lacks it too. A blank holder says that
    /// it has forgotten, and the copy hides that.
    fn earlier_loss(&self, holder: Host, (_, record): Vouched) -> Option<BallotNumber> {
        let lost = self.losses.iter().filter(|(it, _)| *it == holder).filter_map(|(_, loss)| loss.latest);
        let latest = lost.max().filter(|&latest| Some(latest) > record);
        mark!("a holder that was wiped is put back from a copy", latest.is_some() && record.is_some());
        latest
    }
}

fn latest_in((promised, record): Vouched) -> BallotNumber {
    promised.max(record.unwrap_or_default())
}

fn latest_forgotten(before: Vouched, after: Vouched) -> Option<BallotNumber> {
    if after.0 < before.0 { Some(latest_in(before)) } else { before.1.filter(|_| after.1 < before.1) }
}
