//! The master's part in agreeing on the job record. It gives [`reshuffle_agreement`] its links, its saves and its clock.
//!
//! | module | its part |
//! |---|---|
//! | `remote`, `peers`, `ledger` | the holders: workers, other masters' ledgers, and this master's own |
//! | `records` | the records that it knows |
//! | `intake` | which holders belong to the job, and what they know that this master does not |
//! | `changes` | the changes of the corpus that the latest record lacks |
//! | `outlook` | whether those that are there would be a quorum, and what may be served without one |
//! | `roll_call` | showing a worker that its record is the latest |
//! | `voting` | the ballot under way, and this master's answers to those of others |

mod changes;
mod intake;
mod ledger;
mod outlook;
mod peers;
mod records;
mod remote;
mod roll_call;
mod voting;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use reshuffle_agreement::{Attendance, Attendee, Numbering, Party};
use reshuffle_node::{LinkId, Outbox, Time};
use reshuffle_wire::{
    ballot::ToHolder,
    control::{FromMaster, Order, RunId, Term, ToMaster, WorkerInfo},
    frame::Incarnation,
    record::{Decisions, JobHolder, JobName, JobRecord},
};

use self::{
    changes::KnownChanges,
    intake::{Intake, RunsSeen},
    ledger::OwnLedger,
    peers::Peers,
    records::Records,
    remote::{GONE_AFTER, Remote},
    voting::Round,
};
pub use self::{ledger::Ledger, remote::MOST_MASTERS, voting::Motion};
use crate::{Logbook, MasterConfig, courier::Courier};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum HolderId {
    Own,
    Link(LinkId),
}

/// What the rest of the master must act on.
pub enum News {
    /// The current record has changed, and not by this master's commit.
    Record { is_from_a_worker: bool },
    /// This worker is to be hung up on, with this line if there is one.
    Dismissed(LinkId, Option<String>),
}

pub struct Council {
    config: MasterConfig,
    ledger: OwnLedger,
    remotes: BTreeMap<LinkId, Remote>,
    peers: Peers,
    records: Records,
    intake: Intake,
    changes: KnownChanges,
    runs_seen: RunsSeen,
    /// A worker has shown a record of it that has this master's `--job`, last at that time.
    run_with_the_name: Option<(RunId, Time)>,
    numbering: Numbering,
    /// The workers that are present, against the latest record.
    attendance: Attendance,
    /// Likewise, with those that may only have stalled. In a large job, not all are ever present at once.
    in_reach: Attendance,
    round: Option<Round>,
    /// The term of this master's last commit, and when that was proposed.
    last_commit: Option<(Term, Time)>,
    last_question: remote::Serial,
    news: Vec<News>,
    courier: Courier,
    /// Sent to workers, and not yet counted.
    control_bytes: u64,
}

impl Council {
    pub fn new(config: MasterConfig, holder: JobHolder, ledger: Box<dyn Ledger>) -> Self {
        let mut council = Self {
            numbering: Numbering::new(config.id, config.launch),
            config,
            ledger: OwnLedger::new(ledger, holder),
            remotes: BTreeMap::new(),
            peers: Peers::default(),
            records: Records::default(),
            intake: Intake::default(),
            changes: KnownChanges::default(),
            runs_seen: RunsSeen::default(),
            run_with_the_name: None,
            attendance: Attendance::default(),
            in_reach: Attendance::default(),
            round: None,
            last_commit: None,
            last_question: 0,
            news: Vec::new(),
            courier: Courier::default(),
            control_bytes: 0,
        };
        council.numbering.hear(council.ledger.durable().promised());
        if let Some(record) = council.ledger.record().cloned() {
            council.adopt(record, false);
        }
        council
    }

    /// The record that nodes and operators are shown. It is never a proposal of this master's.
    pub fn current(&self) -> Option<&JobRecord> {
        self.records.current()
    }

    pub fn latest(&self) -> Option<&JobRecord> {
        self.records.latest()
    }

    /// That of the latest record, or else the one that it would found.
    fn run(&self) -> RunId {
        self.latest().map_or(self.config.fresh_run, |record| record.run)
    }

    pub fn decisions_to_build_on(&self) -> Option<Decisions> {
        self.records.decisions_to_build_on()
    }

    /// As [`reshuffle_plan::JobSpec::changes_mark`], of the latest record.
    pub fn changes_mark(&self) -> u64 {
        self.records.latest_label().map_or(0, |label| label.changes)
    }

    pub fn job_name(&self) -> Option<&JobName> {
        self.config.job.as_ref().or_else(|| self.latest()?.payload.name.as_ref())
    }

    /// The term in which nodes are given orders.
    pub fn term(&self) -> Term {
        self.numbering.highest_term()
    }

    /// The term in which this master has last led, if it has.
    pub fn led_in(&self) -> Option<Term> {
        self.last_commit.map(|(term, _)| term)
    }

    /// Whether it has committed the current record, and heard of no other master's ballot since.
    pub fn is_leading(&self) -> bool {
        self.numbering.is_on_top() && self.led_in() == Some(self.term())
    }

    /// Whether it was started for a launch that has yet to be proposed.
    pub fn is_launch_pending(&self) -> bool {
        self.config.launch > self.latest().map(|record| record.payload.roster.launch.id)
    }

    pub fn has_own_record(&self) -> bool {
        self.ledger.record().is_some()
    }

    /// Whether the latest record is a founding that was cut short, and the ledger has no other run.
    pub fn has_only_a_founding(&self) -> bool {
        self.records.latest_label().is_some_and(|latest| {
            latest.is_unfinished_founding() && self.ledger.record().is_none_or(|own| own.run == latest.run)
        })
    }

    pub fn has_saved_a_record(&self) -> bool {
        self.ledger.durable().record().is_some()
    }

    /// Whether its ledger has taken a proposal since this master started.
    pub fn has_accepted(&self) -> bool {
        self.ledger.has_accepted()
    }

    pub fn has_etcd(&self) -> bool {
        self.ledger.is_etcd()
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        self.ledger.is_stalled(now)
    }

    pub fn has_saved_all(&self) -> bool {
        self.ledger.has_saved_all()
    }

    pub fn begin_save_if_due(&mut self, now: Time, logbook: &Logbook, has_logbook_changed: bool) {
        if has_logbook_changed {
            self.ledger.save_soon();
        }
        self.ledger.begin_save_if_due(now, logbook);
    }

    pub fn take_news(&mut self) -> Vec<News> {
        mem::take(&mut self.news)
    }

    pub fn take_control_bytes(&mut self) -> u64 {
        mem::take(&mut self.control_bytes)
    }

    /// Other machines have taken the place of the masters at these addresses.
    pub fn excuse_ledgers(&mut self, addresses: Vec<String>) {
        self.peers.set_replaced(addresses);
    }

    pub fn is_peer(&self, link: LinkId) -> bool {
        self.peers.has(link)
    }

    /// The worker has been given its name. No other link has that.
    pub fn add_worker(
        &mut self,
        now: Time,
        link: LinkId,
        name: String,
        process: Incarnation,
        info: WorkerInfo,
    ) {
        let mut remote = Remote::worker(now, name, process, info);
        remote.find_place(self.latest());
        self.remotes.insert(link, remote);
    }

    pub fn note_heard(&mut self, now: Time, link: LinkId) {
        if let Some(remote) = self.remotes.get_mut(&link) {
            remote.heard_at = now;
        }
    }

    pub fn closed(&mut self, link: LinkId) {
        self.peers.closed(link);
        self.remove_remote(link);
    }

    fn remove_remote(&mut self, link: LinkId) {
        if let Some(name) = self.remotes.remove(&link).as_ref().and_then(Remote::name) {
            self.attendance.leave(name);
            self.in_reach.leave(name);
        }
        self.go_on_without(link);
    }

    /// Takes in what holders know, and works out who is present.
    pub fn review(&mut self, now: Time, silent_after: Duration, all_masters: &[String], out: &mut Outbox) {
        self.examine_holders(now, out);
        let run = self.run();
        for remote in self.remotes.values_mut() {
            let has_record = remote.has_record_of(run);
            let measures = [
                (&mut self.attendance, &mut remote.is_present, silent_after),
                (&mut self.in_reach, &mut remote.is_in_reach, GONE_AFTER),
            ];
            for (attendance, counted, patience) in measures {
                let counts = remote.is_examined && now < remote.heard_at + patience;
                match (&remote.party, mem::replace(counted, counts), counts) {
                    (Party::Worker { name, seat }, false, true) => {
                        attendance.arrive(name, Attendee { seat: *seat, has_record })
                    }
                    (Party::Worker { name, .. }, true, false) => attendance.leave(name),
                    _ => {}
                }
            }
        }
        self.poll_peers(now, all_masters, out);
        self.call_the_roll(out);
        self.end_round_if_hopeless(now);
    }

    fn poll_peers(&mut self, now: Time, all_masters: &[String], out: &mut Outbox) {
        let was_given =
            |remote: &Remote| remote.name().is_some_and(|name| self.config.members.contains(name));
        let has_left_its_run = self.ledger.record().is_some_and(|own| own.run != self.run());
        let counts = |remote: &&Remote| match self.records.latest().filter(|_| !self.is_launch_pending()) {
            Some(_) => remote.takes_part() || has_left_its_run && was_given(remote),
            None => was_given(remote),
        };
        let mut listed = BTreeSet::new();
        // etcd speaks for all masters, unless it has been put back along with the workers' disks. So the other masters are
        // asked only while the workers cannot rule that out.
        let may_be_put_back = self.is_launch_pending() || self.latest().is_some() && !self.has_warm_quorum();
        if !self.has_etcd() || may_be_put_back {
            listed.extend(self.remotes.values().filter(counts).flat_map(|remote| &remote.other_masters));
            listed.extend(self.intake.masters_that_may_vouch());
        }
        let (job, label) = (self.job_name().cloned(), self.records.latest_label());
        let shown = if self.is_leading() && self.has_warm_quorum() { all_masters } else { &[] };
        let question = || ToMaster::AskLedger {
            job: job.clone(),
            record: label.cloned().map(Box::new),
            listed_at_leader: shown.to_vec(),
        };
        for link in self.peers.poll(now, listed, question, out) {
            self.remove_remote(link);
        }
    }

    /// The other masters, if their folders are ledgers.
    fn other_ledgers(&self) -> Option<&Peers> {
        (!self.has_etcd()).then_some(&self.peers)
    }

    /// The latest record has changed.
    fn recount(&mut self) {
        self.attendance.set_base(self.records.latest());
        self.in_reach.set_base(self.records.latest());
        for remote in self.remotes.values_mut() {
            remote.find_place(self.records.latest());
        }
    }

    fn answer_peer(&self, link: LinkId, order: Order, out: &mut Outbox) {
        out.send(link, &FromMaster { term: self.term(), order });
    }

    fn send(&mut self, link: LinkId, request: ToHolder, out: &mut Outbox) {
        if self.peers.has(link) {
            out.send(link, &ToMaster::Ballot(request));
        } else {
            self.control_bytes +=
                self.courier.send(link, FromMaster { term: self.term(), order: Order::Ballot(request) }, out);
        }
    }
}
