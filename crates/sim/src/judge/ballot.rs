//! A master claims a term only while it hears a majority, or has no rival and may reach one. It builds on the latest
//! record that it is told of, and changes the members only for a reason. It commits only what a quorum has saved, and
//! confirms only what it has committed.
//!
//! A proposal first shows when its save begins, which may be a little after it was made. So it is held against all that
//! the master has known since the save before began.

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_marks::mark;
use reshuffle_node::Time;
use reshuffle_plan::Membership;
use reshuffle_wire::{
    ballot::{FromHolder, LedgerReport, ToHolder},
    control::{BallotNumber, LaunchId, MasterId, Order, RoleInfo, RunId, Term, ToMaster},
    patch::Patch,
    record::{HolderSummary, JobHolder, JobRecord, seat_of},
};

use super::{
    Verdict, ensure,
    eviction::SilenceWatch,
    quorum::{Basis, Turnout},
    records::{Entry, Records},
    votes::Votes,
};
use crate::{
    network::{End, Host},
    scenario::Scenario,
};

/// An operator's request.
#[derive(Clone)]
struct Change {
    add: Vec<String>,
    remove: Vec<String>,
    is_forced: bool,
    is_committed: bool,
    is_answered: bool,
}

impl Change {
    fn is_in(&self, members: &Membership) -> bool {
        self.add.iter().all(|name| members.contains(name))
            && !self.remove.iter().any(|name| members.contains(name))
    }
}

/// What counts for a proposal beside the votes.
#[derive(Default)]
struct Setting {
    changes: Vec<Change>,
    awaited: BTreeSet<String>,
    overdue: BTreeSet<String>,
}

/// What one master process has heard and proposed.
pub struct BallotWatch {
    master: Host,
    id: MasterId,
    launch: Option<LaunchId>,
    /// The first members of the job, or of this master's launch.
    first_members: Membership,
    has_etcd: bool,
    may_found: bool,
    pub votes: Votes,
    silence: SilenceWatch,
    /// The true records that it has been shown, or has made.
    known: BTreeSet<BallotNumber>,
    /// Those of them that it has been shown, or has made, as committed.
    known_as_committed: BTreeSet<BallotNumber>,
    /// One that another master has just proposed to it here. It refuses that by hanging up at once.
    offered: Option<(End, BallotNumber)>,
    /// The last of those that a holder has sent it, if that was news.
    last_fetched: Option<BallotNumber>,
    /// The run that each worker's hello remembered.
    runs: BTreeMap<End, RunId>,
    changes: BTreeMap<End, Change>,
    /// The setting of its last proposal.
    setting: Setting,
    term: Term,
    /// The records that other masters' reports have brought, unless this master has hung up on those.
    shown_elsewhere: BTreeSet<BallotNumber>,
}

impl BallotWatch {
    pub fn new(scenario: &Scenario, master: Host, id: MasterId, found: &JobHolder, has_init: bool) -> Self {
        let (has_etcd, launch) = (scenario.shares_a_ledger, scenario.launches.id_of(master));
        let is_first = has_etcd || master == Host::Master(0);
        Self {
            master,
            id,
            launch,
            first_members: scenario.members_for(master),
            has_etcd,
            may_found: has_init || launch.is_some() || scenario.job.is_none() && is_first,
            votes: Votes::new(if has_etcd { 0 } else { scenario.masters - 1 }, HolderSummary::of(found)),
            silence: SilenceWatch::new(scenario),
            known: found.record().map(|record| record.number).into_iter().collect(),
            known_as_committed: found
                .record()
                .filter(|it| it.is_committed)
                .map(|it| it.number)
                .into_iter()
                .collect(),
            offered: None,
            last_fetched: None,
            runs: BTreeMap::new(),
            changes: BTreeMap::new(),
            setting: Setting::default(),
            term: Term(0),
            shown_elsewhere: BTreeSet::new(),
        }
    }

    pub fn ledger(&self) -> Host {
        if self.has_etcd { Host::Master(0) } else { self.master }
    }

    pub fn has_made(&self, record: BallotNumber) -> bool {
        record.master == self.id
    }

    /// The master's last proposal, if an operator on this connection still waits for a commit.
    pub fn proposal_for(&self, operator: End) -> Option<BallotNumber> {
        self.changes.get(&operator).filter(|change| !change.is_committed)?;
        self.known.iter().copied().rfind(|&number| self.has_made(number))
    }

    /// The latest first, without any proposal that the master must know to pass over a committed record.
    fn known<'a>(&self, records: &'a Records) -> impl Iterator<Item = &'a JobRecord> {
        let gives_way = |it: &JobRecord| {
            let last_commit = self.known_as_committed.range(..=it.number).rfind(|it| self.known.contains(it));
            last_commit.is_some_and(|&last| {
                it.ancestors.pass_over(it.number, last) && records.passes_over(it.number, last)
            })
        };
        let known = self.known.iter().rev().filter_map(|&number| Some(&records.get(number)?.record));
        known.filter(move |it| !gives_way(it))
    }

    fn note_if_committed(&mut self, patch: &Patch) {
        self.known_as_committed.extend(patch.is_committed().then(|| patch.number()));
    }

    pub fn takes_a_turn(&mut self, now: Time, records: &Records) {
        let latest = self.known(records).next();
        self.silence.takes_a_turn(now, latest);
    }

    pub fn heard(&mut self, at: End, message: &ToMaster) {
        self.silence.heard(at, message);
        match message {
            ToMaster::Hello { name, incarnation, role, .. } => {
                if let RoleInfo::Worker(info) = &**role {
                    self.votes.greeted(at, name.clone(), seat_of(info.folder_secret, *incarnation));
                    self.runs.extend(info.holder.record.as_ref().map(|label| (at, label.run)));
                }
            }
            ToMaster::ChangeMembers { add, remove, force } => {
                let (add, remove, is_forced) = (add.clone(), remove.clone(), *force);
                self.changes
                    .insert(at, Change { add, remove, is_forced, is_committed: false, is_answered: false });
            }
            ToMaster::Init => self.may_found = true,
            ToMaster::Vote(vote) => self.heard_vote(at, vote),
            ToMaster::Ballot(ToHolder::Propose(patch)) => {
                self.offered = self.known.insert(patch.number()).then_some((at, patch.number()))
            }
            ToMaster::Ballot(ToHolder::Commit(patch)) => {
                self.known.insert(patch.number());
                self.note_if_committed(patch);
            }
            _ => {}
        }
    }

    pub fn heard_vote(&mut self, at: End, vote: &FromHolder) {
        self.votes.heard(at, vote);
        if let FromHolder::Record(patch) = vote {
            self.last_fetched = Some(patch.number()).filter(|&number| self.known.insert(number));
            self.note_if_committed(patch);
        }
    }

    pub fn heard_report(&mut self, at: End, report: &LedgerReport) {
        self.votes.ledger_reported(at.peer, report);
        report.shown.iter().for_each(|patch| self.note_if_committed(patch));
        if let Some(number) = report.shown.as_ref().map(|patch| patch.number())
            && self.known.insert(number)
        {
            self.offered = Some((at, number));
            self.shown_elsewhere.insert(number);
        }
    }

    pub fn acted(&mut self) {
        self.offered = None;
    }

    pub fn closed(&mut self, at: End) {
        if let Some((_, refused)) = self.offered.take_if(|(end, _)| *end == at) {
            mark!("a master refuses another's proposal");
            self.known.remove(&refused);
            self.shown_elsewhere.remove(&refused);
        }
        self.silence.closed(at);
        self.changes.entry(at).and_modify(|change| change.is_answered = true);
    }

    pub fn ordered(&mut self, from: End, order: &Order, records: &Records) -> Verdict {
        if let Some(change) = self.changes.get_mut(&from) {
            change.is_answered = true;
            ensure!(
                change.is_committed || !matches!(order, Order::Status(_)),
                "members: {} confirms a change that it has not committed",
                self.master
            );
        }
        match order {
            Order::Ballot(request) => return self.requests(from, request, records),
            Order::Vote(vote) => return self.votes.answers(self.master, vote),
            // A converted record has no seal.
            Order::WrongJob(line) if line.contains("credentials") => {
                self.known.retain(|&number| Some(number) != self.last_fetched || number.term > Term(0));
            }
            Order::WrongJob(_)
                if self.runs.get(&from).is_some_and(|&run| self.known(records).any(|it| it.run != run)) =>
            {
                self.silence.disregard_hello(from);
            }
            _ => {}
        }
        Ok(())
    }

    pub fn requests(&mut self, from: End, request: &ToHolder, records: &Records) -> Verdict {
        if let &ToHolder::Ask(run, BallotNumber { term, .. }) = request
            && std::mem::replace(&mut self.term, term) != term
            && let Some(latest) = self.known(records).find(|record| record.run == run)
        {
            ensure!(
                self.silence.hears_majority(latest)
                    || self.silence.may_reach_majority(latest) && self.votes.has_no_rival(run)
                    || self.launch > Some(latest.payload.roster.launch.id)
                    || self.changes.values().any(|change| change.is_forced),
                "fencing: {} claims term {term} without a quorum, and so would unseat a master that has one",
                self.master
            );
        }
        self.votes.requests(from, request)
    }

    pub fn save_has_begun(&mut self) {
        self.silence.save_has_begun();
        self.changes.retain(|_, change| !change.is_answered);
    }

    /// Checks a new proposal of this master's, and returns its base and basis. The base is not on the wire: it is the
    /// latest known record that the proposal can rightly follow.
    pub fn proposes(
        &mut self,
        proposal: &JobRecord,
        records: &Records,
    ) -> Result<(Option<BallotNumber>, Basis), String> {
        self.votes.proposes(self.master, proposal)?;
        self.setting = Setting {
            changes: self.changes.values().cloned().collect(),
            awaited: self.silence.awaited(),
            overdue: self.silence.overdue(),
        };
        let try_base = |base: Option<&JobRecord>| {
            self.check_members(base, proposal)?;
            let basis = self.basis(base, proposal, self.votes.turnout(proposal, |_| true), records)?;
            Ok((base.map(|base| base.number), basis))
        };
        let bases = self.known(records).filter(|it| it.run == proposal.run && it.number < proposal.number);
        let outcome = bases
            .take(3)
            .map(Some)
            .map(try_base)
            .reduce(|first, next| first.or_else(|why: String| next.or(Err(why))));
        let outcome = outcome.unwrap_or_else(|| try_base(None));
        self.known.insert(proposal.number);
        let (base, basis) = outcome?;
        let is_of_the_run =
            |it: &&BallotNumber| records.get(**it).is_some_and(|it| it.record.run == proposal.run);
        let shown = self.shown_elsewhere.iter().rfind(is_of_the_run).copied();
        ensure!(
            base >= shown,
            "promise 4: {} builds on {base:?}, though another master has sent it {shown:?}",
            self.master
        );
        Ok((base, basis))
    }

    /// Checks the votes for this master's last proposal, which it takes for committed. Returns the basis, and who saved it.
    pub fn commits(
        &mut self,
        number: BallotNumber,
        records: &Records,
    ) -> Result<(Basis, BTreeSet<End>), String> {
        let mut line = records.line(number).map(|entry| &entry.record);
        let (proposal, base) = (line.next().expect("it was proposed"), line.next());
        let savers = self.votes.savers(number, base.map(|base| base.number))?.clone();
        let basis =
            self.basis(base, proposal, self.votes.turnout(proposal, |end| savers.contains(end)), records)?;
        self.known_as_committed.insert(number);
        for change in self.changes.values_mut() {
            change.is_committed |= change.is_in(&proposal.payload.roster.members);
        }
        Ok((basis, savers))
    }

    /// What the master shows to nodes and operators while this is its latest record. It leaves out its own open proposals.
    pub fn shown<'a>(&self, latest: BallotNumber, records: &'a Records) -> Option<&'a JobRecord> {
        let mut line = records.line(latest);
        line.find(|it| it.is_committed || !self.has_made(it.record.number)).map(|entry| &entry.record)
    }

    fn basis(
        &self,
        base: Option<&JobRecord>,
        proposal: &JobRecord,
        mut turnout: Turnout,
        records: &Records,
    ) -> Result<Basis, String> {
        let (master, members) = (self.master, &proposal.payload.roster.members);
        let Some(base) =
            base.filter(|base| base.payload.roster.launch.id == proposal.payload.roster.launch.id)
        else {
            ensure!(
                self.may_found || self.setting.changes.iter().any(|it| it.is_forced),
                "{master} founds a job with no word to do so"
            );
            let absent = self
                .first_members
                .names()
                .iter()
                .find(|name| members.contains(name) && !turnout.workers.contains_key(*name));
            ensure!(absent.is_none(), "launch: {master} does not wait for {absent:?}");
            ensure!(
                self.launch.is_none() || turnout.has_every_ledger,
                "launch: {master} does not wait for every ledger"
            );
            return Ok(Basis::Beginning {
                had_every_ledger: turnout.has_every_ledger,
                is_forced: self.setting.changes.iter().any(|it| it.is_forced && it.is_in(members)),
            });
        };
        // The lists are taken from the line itself, and not from what records say of it.
        let is_open = |it: &&Entry| !it.is_committed && !matches!(it.basis, Basis::Beginning { .. });
        let open = records.line(base.number).take_while(is_open).count();
        let lists = records.line(base.number).take(open + 1).map(|it| &it.record.voters);
        let shown =
            self.shown(base.number, records).map_or(&self.first_members, |it| &it.payload.roster.members);
        let is_awaited = |name: &&String| match proposal.payload.roster.is_evicted(name) {
            true => !self.setting.overdue.contains(*name),
            false => self.setting.awaited.contains(*name) && members.contains(name),
        };
        // A master that has found an open eviction no longer shows that member, which is still a voter.
        let lately =
            records.line(base.number).take(open + 1).flat_map(|it| it.record.payload.roster.members.names());
        let evicted = lately.filter(|name| proposal.payload.roster.is_evicted(name));
        turnout.awaited = shown.names().iter().chain(evicted).filter(is_awaited).cloned().collect();
        turnout.has_etcd = self.has_etcd;
        let lacks_quorum =
            || format!("promise 1: {master} has no quorum for {:?}, with {turnout:?}", proposal.number);
        let mut needed = Basis::Quorum;
        for list in lists.chain([&proposal.voters]) {
            let basis = turnout.basis(list, |name| members.contains(name) && shown.contains(name));
            needed = needed.max(basis.ok_or_else(lacks_quorum)?);
        }
        let words =
            self.setting.changes.iter().filter(|change| change.is_in(members)).map(|change| match change {
                Change { is_forced: true, .. } => Basis::Force { had_every_ledger: turnout.has_every_ledger },
                _ => Basis::Quorum,
            });
        ensure!(needed <= words.max().unwrap_or(Basis::Quorum), "{}", lacks_quorum());
        ensure!(
            needed == Basis::Quorum || proposal.number.generation > base.number.generation,
            "ballot: {master} goes on at an operator's word, and begins no generation"
        );
        Ok(needed)
    }

    fn check_members(&self, base: Option<&JobRecord>, proposal: &JobRecord) -> Verdict {
        let (master, roster) = (self.master, &proposal.payload.roster);
        let Some(base) = base.filter(|base| base.payload.roster.launch.id == roster.launch.id) else {
            ensure!(
                roster.launch.id == self.launch.unwrap_or_default()
                    && base.is_none_or(|base| base.payload.roster.launch.id < roster.launch.id)
                    && (roster.members == self.first_members
                        || self.launch.is_none()
                            && self.setting.changes.iter().any(|it| it.is_in(&roster.members))),
                "launch: {master} begins with {roster:?}"
            );
            return Ok(());
        };
        ensure!(
            self.launch.is_none_or(|own| own == roster.launch.id),
            "launch: {master} writes to another's record"
        );
        let (before, changes) = (&base.payload.roster.members, &self.setting.changes);
        for name in roster.members.names() {
            let was_asked_for = changes.iter().any(|change| change.add.contains(name));
            ensure!(before.contains(name) || was_asked_for, "members: {master} adds {name} unasked");
            let keeps_its_vote = proposal.voters.contains_key(name) || !base.voters.contains_key(name);
            ensure!(keeps_its_vote, "ballot: {master} takes the vote of {name}, which is a member");
        }
        let was_asked_for = |name: &String| {
            !roster.is_evicted(name) && changes.iter().any(|change| change.remove.contains(name))
        };
        let left = before.names().iter().filter(|name| !roster.members.contains(name));
        let evicted = Vec::from_iter(left.filter(|name| !was_asked_for(name)));
        if evicted.is_empty() { Ok(()) } else { self.silence.evicts(master, &evicted, base, proposal) }
    }
}
