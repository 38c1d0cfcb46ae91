//! Who has answered one master's ballots, and what its own ledger has saved.

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_wire::{
    ballot::{FromHolder, LedgerReport, ToHolder},
    control::{BallotNumber, RunId},
    record::{HolderSummary, JobRecord, Seat},
};

use super::{Verdict, ensure, quorum::Turnout, records::Records};
use crate::network::{End, Host};

#[derive(Default)]
struct Answers {
    /// With the number of the record that each had.
    promised: BTreeMap<End, Option<BallotNumber>>,
    offered: BTreeSet<End>,
    saved: BTreeSet<End>,
    /// The record of that run in the master's own ledger, as it promised.
    own_record: Option<BallotNumber>,
    /// The masters that held another run as it was proposed.
    foreign: Vec<Host>,
}

#[derive(Default)]
pub struct Votes {
    /// How many masters have ledgers beside this one's.
    other_ledgers: usize,
    /// The run that each of those has last said it holds.
    runs_held: BTreeMap<Host, RunId>,
    /// As each last said.
    have_quorums: BTreeMap<Host, bool>,
    /// By the master's end, as each hello said.
    workers: BTreeMap<End, (String, Seat)>,
    ballots: BTreeMap<BallotNumber, Answers>,
    durable: HolderSummary,
    saving: Option<HolderSummary>,
}

impl Votes {
    pub fn new(other_ledgers: usize, durable: HolderSummary) -> Self {
        Self { other_ledgers, durable, ..Self::default() }
    }

    pub fn greeted(&mut self, at: End, name: String, seat: Seat) {
        self.workers.insert(at, (name, seat));
    }

    pub fn ledger_reported(&mut self, ledger: Host, report: &LedgerReport) {
        self.runs_held.extend(report.holder.record.as_ref().map(|label| (ledger, label.run)));
        self.have_quorums.insert(ledger, report.has_warm_quorum);
    }

    /// Whether every other master has said that it has no quorum, or is of another run. With etcd, none need say so.
    pub fn has_no_rival(&self, run: RunId) -> bool {
        let is_foreign = |ledger: &Host| self.runs_held.get(ledger).is_some_and(|&held| held != run);
        self.have_quorums.iter().filter(|&(ledger, has)| !has || is_foreign(ledger)).count()
            >= self.other_ledgers
    }

    pub fn is_saving(&self) -> bool {
        self.saving.is_some()
    }

    pub fn save_begins(&mut self, master: Host, summary: HolderSummary, records: &Records) -> Verdict {
        let rank = |summary: &HolderSummary| summary.record.as_ref().map(|label| label.rank());
        let gives_way =
            self.durable.record.as_ref().zip(summary.record.as_ref()).is_some_and(|(old, new)| {
                !old.is_committed && new.is_committed && records.passes_over(old.number, new.number)
            });
        ensure!(
            summary.promised >= self.durable.promised && (gives_way || rank(&summary) >= rank(&self.durable)),
            "promise 4: the ledger of {master} goes back from {:?} to {summary:?}",
            self.durable
        );
        ensure!(self.saving.replace(summary).is_none(), "{master} has two saves under way");
        Ok(())
    }

    pub fn save_ends(&mut self, is_saved: bool) {
        if let Some(summary) = self.saving.take().filter(|_| is_saved) {
            self.durable = summary;
        }
    }

    pub fn has_saved(&self, record: BallotNumber) -> bool {
        self.durable.record.as_ref().is_some_and(|label| label.number >= record)
    }

    /// The master's ledger answers another master.
    pub fn answers(&self, master: Host, vote: &FromHolder) -> Verdict {
        let is_saved = match vote {
            FromHolder::Promised { ballot, .. } => self.durable.promised >= *ballot,
            FromHolder::Saved(ballot) => self.has_saved(*ballot),
            FromHolder::Record(patch) => self.has_saved(patch.number()),
            FromHolder::Present => false,
        };
        ensure!(is_saved, "ballot: {master} answers {vote:?} before its ledger has saved that");
        Ok(())
    }

    pub fn proposes(&mut self, master: Host, proposal: &JobRecord) -> Verdict {
        ensure!(
            self.durable.promised >= proposal.number,
            "ballot: {master} proposes before its own ledger has promised"
        );
        let own = self.durable.record.as_ref().filter(|label| label.run == proposal.run);
        let answers = self.ballots.entry(proposal.number).or_default();
        answers.own_record = own.map(|label| label.number);
        answers.foreign = self.runs_held.iter().filter(|it| *it.1 != proposal.run).map(|it| *it.0).collect();
        Ok(())
    }

    pub fn requests(&mut self, from: End, request: &ToHolder) -> Verdict {
        let ToHolder::Propose(patch) = request else { return Ok(()) };
        let (master, holder) = (from.host, from.peer);
        ensure!(self.has_saved(patch.number()), "ballot: {master} sends a proposal that it has not saved");
        let answers = self.ballots.entry(patch.number()).or_default();
        ensure!(answers.promised.contains_key(&from), "ballot: {holder} has promised {master} nothing");
        answers.offered.insert(from);
        Ok(())
    }

    pub fn heard(&mut self, at: End, vote: &FromHolder) {
        match *vote {
            FromHolder::Promised { ballot, record } => {
                self.ballots.entry(ballot).or_default().promised.insert(at, record);
            }
            FromHolder::Saved(ballot) => _ = self.ballots.entry(ballot).or_default().saved.insert(at),
            FromHolder::Record(_) | FromHolder::Present => {}
        }
    }

    /// The holders that have saved a proposal. They must be all that were sent it, and none may have had a later
    /// record than its base.
    pub fn savers(
        &self,
        proposal: BallotNumber,
        base: Option<BallotNumber>,
    ) -> Result<&BTreeSet<End>, String> {
        let Answers { promised, offered, saved, own_record, .. } = &self.ballots[&proposal];
        ensure!(
            saved == offered && self.has_saved(proposal),
            "ballot: {proposal:?} is committed before all that answered have saved it"
        );
        let latest = saved.iter().map(|end| promised[end]).fold(*own_record, Option::max);
        ensure!(latest <= base, "ballot: {proposal:?} builds on {base:?}, though a holder had {latest:?}");
        Ok(saved)
    }

    /// The holders that have promised, and the masters that have excused themselves for holding another run.
    pub fn answerers(&self, proposal: &JobRecord) -> impl Iterator<Item = Host> {
        let answers = &self.ballots[&proposal.number];
        answers.promised.keys().map(|end| end.peer).chain(answers.foreign.iter().copied())
    }

    /// Of those that have promised, the ones that count.
    pub fn turnout(&self, proposal: &JobRecord, counts: impl Fn(&End) -> bool) -> Turnout {
        let answers = &self.ballots[&proposal.number];
        let (mut turnout, mut ledgers) = (Turnout::default(), BTreeMap::new());
        // A master that holds another run saves nothing of this one. Under etcd its copy is no ledger.
        ledgers.extend(answers.foreign.iter().filter(|_| self.other_ledgers > 0).map(|&it| (it, false)));
        for (end, record) in answers.promised.iter().filter(|(end, _)| counts(end)) {
            match self.workers.get(end) {
                Some((name, seat)) if proposal.voters.get(name).is_some_and(|listed| listed != seat) => {}
                Some((name, seat)) => _ = turnout.workers.insert(name.clone(), (*seat, record.is_some())),
                None => _ = ledgers.insert(end.peer, record.is_some()),
            }
        }
        turnout.has_every_ledger = ledgers.len() == self.other_ledgers;
        turnout.has_blank_ledger =
            answers.own_record.is_none() || ledgers.values().any(|has_record| !has_record);
        turnout
    }
}
