//! A master, with the test playing every other node.

#![allow(dead_code, reason = "each test file uses a part")]

use std::time::Duration;

use reshuffle_master::{Ledger, Master, MasterConfig, Record};
use reshuffle_node::{Action, LinkId, Machine, Outbox, Time, Vitals};
use reshuffle_plan::{JobSpec, Membership, SchemeKind, SizeProfile};
use reshuffle_wire::{
    control::{
        FromMaster, JobState, LinkSettings, Order, RoleInfo, Roster, Seal, Term, ToMaster, WorkerReport,
    },
    election::{RollCall, Standing, Voter},
    message::{self, LENGTH_BYTES},
    status::Status,
};

pub const WORKER: RoleInfo = remembering(None, None);

pub const fn remembering(remembered: Option<JobState>, seal: Option<(Term, Seal)>) -> RoleInfo {
    RoleInfo::Worker { disk: reshuffle_plan::DiskLimit::JobSpare, remembered, seal, launch: None }
}

pub fn config(workers: usize) -> MasterConfig {
    MasterConfig {
        incarnation: 1,
        spec: JobSpec::of_sizes(SchemeKind::Ring, 0.5, SizeProfile::of(4, |_| 1)),
        members: Membership::numbered(workers).unwrap(),
        launch: None,
        link: Default::default(),
        corpus: Default::default(),
        evict_after: Duration::from_secs(600),
        sealer: Default::default(),
        objection_to_founding: None,
    }
}

/// Of a worker that lists this master first and one other, which has answered and is no further.
pub fn answered() -> RollCall {
    RollCall { masters: 2, is_first: true, voided: Some(Term::MAX), ..RollCall::default() }
}

pub struct AnyLedger {
    pub is_shared: bool,
}

impl Ledger for AnyLedger {
    fn save(&mut self, _: &Record) -> Result<(), String> {
        Ok(())
    }

    fn is_shared(&self) -> bool {
        self.is_shared
    }
}

pub struct Stage {
    master: Master,
    pub out: Outbox,
    pub now: Time,
}

impl Stage {
    pub fn new(workers: usize, link: LinkSettings) -> Self {
        Self::start(MasterConfig { link, ..config(workers) }, None, AnyLedger { is_shared: false })
    }

    pub fn start(config: MasterConfig, found: Option<Record>, ledger: AnyLedger) -> Self {
        let master = Master::take_over(config, found, Box::new(ledger), Time::ZERO).unwrap();
        Self { master, out: Outbox::default(), now: Time::ZERO }
    }

    pub fn greet(&mut self, link: LinkId, name: &str, role: RoleInfo) {
        self.greet_as(link, name, role, Voter::default());
    }

    /// The process is told by its link, and has seen the term that it has promised.
    pub fn greet_as(&mut self, link: LinkId, name: &str, role: RoleInfo, voter: Voter) {
        let (name, incarnation, role, term_seen) =
            (name.into(), link.0 as u32, role.into(), voter.promised.term);
        self.say(link, &ToMaster::Hello { term_seen, name, incarnation, role, voter: voter.into() });
    }

    /// For long enough that an election or an eviction can run its course.
    pub fn answer_polls(&mut self, workers: &[LinkId]) {
        for &worker in workers.iter().cycle().take(10 * workers.len()) {
            self.vote(worker);
        }
    }

    pub fn vote(&mut self, worker: LinkId) {
        let rounds = self.orders_to(worker).filter_map(|order| match order {
            Order::Poll(poll) => Some(poll.round),
            _ => None,
        });
        self.say(worker, &ToMaster::Vote { round: rounds.last().unwrap_or(0) });
    }

    /// The last that the worker was told.
    pub fn roster_of(&self, worker: LinkId) -> Roster {
        let rosters = self.orders_to(worker).filter_map(|order| match order {
            Order::Direct(directive) => directive.roster,
            _ => None,
        });
        rosters.last().unwrap()
    }

    /// The report of a worker that has saved that.
    pub fn having_saved(&self, worker: LinkId) -> ToMaster {
        let roster = self.roster_of(worker);
        let (roster_version, saved_roster) = (roster.version, roster.digest());
        ToMaster::Worker(WorkerReport { roster_version, saved_roster, ..Default::default() })
    }

    /// As last announced, or answered.
    pub fn standing_told_to(&self, link: LinkId) -> Standing {
        let standings = self.orders_to(link).filter_map(|order| match order {
            Order::Standing(standing) => Some(standing),
            _ => None,
        });
        standings.last().unwrap()
    }

    /// Each worker says what it has heard from the other masters.
    pub fn report_roll_call(&mut self, workers: &[LinkId], call: RollCall) {
        let report = WorkerReport { roll_call: Some(call.into()), ..Default::default() };
        workers.iter().for_each(|&link| self.say(link, &ToMaster::Worker(report.clone())));
    }

    /// As a worker that follows this master asks the other. Returns the term up to which that has voided votes.
    pub fn probe(&self, worker: LinkId, other: &mut Self) -> Option<Term> {
        let (Standing { job, voided, ballot, .. }, probe) = (self.standing_told_to(worker), LinkId(99));
        let (voided, follows) = (voided.map(|(voided, seal)| (job, voided, seal)), Some((job, ballot.term)));
        other.say(probe, &ToMaster::AskStanding { voided, follows, worker: None });
        other.standing_told_to(probe).voided.map(|(voided, _)| voided.1)
    }

    pub fn status(&self) -> Status {
        let Some(Vitals::Leader(status)) = self.master.vitals(self.now) else { unreachable!() };
        *status
    }

    pub fn say(&mut self, link: LinkId, message: &ToMaster) {
        self.master.receive(self.now, link, message::encode(message).slice(LENGTH_BYTES..), &mut self.out);
        self.wait();
    }

    pub fn hang_up(&mut self, link: LinkId) {
        self.master.closed(self.now, link, &mut self.out);
        self.wait();
    }

    /// The master stands still, and then reads a heartbeat from each of these.
    pub fn stall(&mut self, lasts: Duration, workers: &[LinkId]) {
        self.now += lasts;
        for &link in workers {
            let heartbeat = message::encode(&ToMaster::Worker(Default::default()));
            self.master.receive(self.now, link, heartbeat.slice(LENGTH_BYTES..), &mut self.out);
        }
        self.master.poll(self.now, &mut self.out);
    }

    pub fn wait(&mut self) {
        self.now += Duration::from_millis(200);
        self.master.poll(self.now, &mut self.out);
    }

    pub fn orders_to(&self, to: LinkId) -> impl Iterator<Item = Order> {
        self.out.actions.iter().filter_map(move |action| match action {
            Action::Send { link, head, .. } if *link == to => {
                Some(message::decode::<FromMaster>(&head[LENGTH_BYTES..]).unwrap().order)
            }
            _ => None,
        })
    }
}
