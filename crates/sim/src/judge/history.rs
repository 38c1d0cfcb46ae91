//! No two releases with one serial differ, whichever masters made them, and no committed record is lost.
//!
//! That has two limits. A ledger may have lost its record while workers are back on old disks, were replaced and still
//! run, or were wiped beside an old ledger. And an operator's word, which a launch is too, may overrule what it cannot
//! hear. Each fork needs an excuse of its own, in the ballots since the two lines parted: the holders that answered those
//! must have forgotten a ballot of that time. Each launch has a history of its own, which goes on from the release that
//! it found.

use reshuffle_marks::mark;
use reshuffle_wire::{
    control::{BallotNumber, LaunchId, Term},
    record::JobRecord,
};

use super::{
    Verdict, ensure,
    forgetting::{LossKind, reach_the_first_limit},
    quorum::Basis,
    records::{Entry, Records},
};

#[derive(Default)]
pub struct History {
    launch: LaunchId,
    /// The committed records that no other descends from. There is one until the history forks.
    heads: Vec<BallotNumber>,
    is_lost: bool,
    changed_samples: u64,
}

impl History {
    pub fn new(launch: LaunchId) -> Self {
        Self { launch, ..Self::default() }
    }

    pub fn launch(&self) -> LaunchId {
        self.launch
    }

    /// The history has forked, within one of the limits.
    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    /// The most samples that any committed record has added or dropped.
    pub fn changed_samples(&self) -> u64 {
        self.changed_samples
    }

    pub fn committed(&mut self, record: &JobRecord, records: &Records) -> Verdict {
        self.changed_samples = self.changed_samples.max(record.payload.spec.changed_samples());
        let (new, mut is_head) = (record.number, true);
        for head in std::mem::take(&mut self.heads) {
            let [lost, gained] =
                [(head, new), (new, head)].map(|(one, other)| Vec::from_iter(records.only_in(one, other)));
            if !lost.is_empty() && !gained.is_empty() {
                let parted_at = parting_of([&lost, &gained], records);
                let ballots = [lost.as_slice(), &gained].concat();
                ensure!(
                    may_fork(&ballots, parted_at, records),
                    "promise 4: {new:?} undoes the committed {head:?}, after {:?}",
                    Vec::from_iter(ballots.iter().map(|entry| (entry.basis, &entry.losses)))
                );
                mark!(
                    "a forced fork shows only after an upgrade",
                    ballots.iter().any(|it| it.record.number.term == Term(0))
                        && ballots.iter().any(|it| matches!(it.basis, Basis::Force { .. }))
                );
                self.is_lost = true;
            }
            if gained.is_empty() {
                is_head = false;
                check_releases(head, records)?;
            }
            self.heads.extend(Some(head).filter(|_| gained.is_empty() || !lost.is_empty()));
        }
        self.heads.extend(Some(new).filter(|_| is_head));
        check_releases(new, records)
    }
}

/// The last record that two lines share, or an earlier number if a master that had forgotten it has used one. A converted
/// record ranks below every ballot, and so is passed over.
fn parting_of(lines: [&[&Entry]; 2], records: &Records) -> BallotNumber {
    let of_a_ballot = |entry: &Entry| Some(entry.record.number).filter(|it| it.term > Term(0));
    let base = lines[0].last().and_then(|first| first.base);
    let shared = base.and_then(|base| records.line(base).find_map(of_a_ballot)).unwrap_or_default();
    lines.iter().filter_map(|line| line.iter().rev().copied().find_map(of_a_ballot)).fold(shared, Ord::min)
}

/// Within one line nothing is excused: serials never fall, and each stands for one release.
fn check_releases(head: BallotNumber, records: &Records) -> Verdict {
    let committed =
        || records.line(head).filter(|entry| entry.is_committed).map(|entry| &entry.record.payload);
    for (later, earlier) in committed().zip(committed().skip(1)) {
        ensure!(
            later.serial() > earlier.serial() || later.release == earlier.release,
            "promise 1: {:?} contradicts {:?}",
            later.release,
            earlier.release
        );
    }
    Ok(())
}

/// Whether these ballots, which all followed that record, may have missed each other.
fn may_fork(ballots: &[&Entry], parted_at: BallotNumber, records: &Records) -> bool {
    let losses =
        ballots.iter().flat_map(|entry| &entry.losses).filter(|it| it.is_of_a_ballot_after(parted_at));
    let has = |kind| losses.clone().any(|it| it.kind == kind);
    let ledger_forgot = has(LossKind::WipedLedger) || has(LossKind::OldLedger);
    let both_were_wiped = ledger_forgot && has(LossKind::WipedWorker);
    let overrules_half = |removal: &Entry| {
        let leaves_out_half_of = |other: &Entry| {
            let (voters, kept) = (&other.record.voters, &removal.record.payload.roster.members);
            2 * voters.keys().filter(|name| !kept.contains(name)).count() >= voters.len()
        };
        ledger_forgot && ballots.iter().copied().chain(records.get(parted_at)).any(leaves_out_half_of)
    };
    reach_the_first_limit(losses.clone())
        || ballots.iter().any(|entry| match entry.basis {
            Basis::Quorum => false,
            Basis::Force { had_every_ledger } | Basis::Beginning { had_every_ledger, is_forced: true } => {
                !had_every_ledger || both_were_wiped || overrules_half(entry)
            }
            // Nothing was left of the job. Only an operator who knows that founds it without a master, and no launch does.
            Basis::Beginning { is_forced: false, .. } => both_were_wiped || overrules_half(entry),
        })
}
