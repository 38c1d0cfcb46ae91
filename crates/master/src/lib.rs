//! The master decides, and touches no payload: who the members are, which epoch the link works towards,
//! which sender takes which segments, and when an epoch is released. Every decision that a trainer can
//! see is in the ledger before anyone is told of it, and a release has been accepted by a quorum of the
//! workers too. All else is rebuilt from the nodes' reports.
//!
//! Messages only update what the master knows. [`Master::decide`] then acts on it, in the order of this table.
//!
//! | modules | their part |
//! |---|---|
//! | `admission`, `namesakes`, `reports` | what comes in. It is kept in the types of `callers` |
//! | `election`, `quorum`, `roll_call` | whether this master leads, and the vote on each release |
//! | `roster`, `eviction`, `launch` | who the members are |
//! | `barrier`, `pace` | which epoch is the goal, how soon it is needed, and when it is released |
//! | `early_start` | a release that does not wait for the slices, and the stream that goes on after it |
//! | `delivery`, `segments`, `relay_rates` | who sends which part of the stream, and how fast |
//! | `exchange` | where workers find each other, and when those that pass samples on are stuck |
//! | `repeat`, `outage` | when a stream is sent again |
//! | `orders`, `status`, `waits` | what goes out |
//! | `record`, `accounts`, `restore` | what is saved, and how it is got back from the workers |
//! | `seals` | how a master knows that what workers hand back is a master's word |
//! | `standby` | what a master says until etcd elects it |

mod accounts;
mod admission;
mod barrier;
mod callers;
mod delivery;
mod early_start;
mod election;
mod eviction;
mod exchange;
mod launch;
mod namesakes;
mod orders;
mod other_job;
mod outage;
mod pace;
mod quorum;
mod record;
mod relay_rates;
mod repeat;
mod reports;
mod restore;
mod roll_call;
mod roster;
mod seals;
mod segments;
mod standby;
mod status;
mod waits;

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use reshuffle_node::{Action, Exit, LinkId, Machine, Outbox, Time, Vitals, machine::ms};
use reshuffle_plan::{DiskLimit, JobId, JobSpec, Membership};
use reshuffle_wire::{
    control::{FromMaster, JobState, LaunchId, LinkSettings, Order, RelayAddress, Roster, RunId, ToMaster},
    frame::Incarnation,
    message,
    status::CorpusPaths,
};

use self::{
    accounts::Accounts,
    callers::{Caller, Node, WorkerSlot},
    delivery::Delivery,
    election::Election,
    exchange::Directory,
    launch::OwnLaunch,
    outage::TotalOutage,
    quorum::Electorate,
    relay_rates::RelayRates,
    restore::DoubtfulCopy,
    roster::PendingChange,
};
pub use self::{
    record::{Ledger, Record},
    seals::Sealer,
    standby::Standby,
};

/// Deciding takes time in proportion to the workers, so it is not done for every single report.
const DECIDE_EVERY: Duration = ms(2);
const IDLE_TICK: Duration = ms(100);
const HEARTBEAT_EVERY: Duration = ms(500);
/// How long a new master listens for workers before it acts on what it knows.
const GATHER_FOR: Duration = ms(2000);

#[derive(Clone)]
pub struct MasterConfig {
    /// Random, to tell this master from another that claims the same term.
    pub incarnation: Incarnation,
    pub spec: JobSpec,
    /// The first membership. A job that has a record, or workers that remember one, ignores it.
    pub members: Membership,
    /// The launch that this master is started for, if any. Then `members` replace those of any earlier one.
    pub launch: Option<LaunchId>,
    pub link: LinkSettings,
    pub corpus: CorpusPaths,
    pub evict_after: Duration,
    pub sealer: Sealer,
    /// Why it may only take over a job that has begun, if so. It fails with this line where it would begin one.
    pub objection_to_founding: Option<String>,
}

impl MasterConfig {
    /// What a master starts from if it has found no record.
    pub fn blank_record(&self) -> Record {
        let roster = Roster { run: self.incarnation, ..Roster::first(self.members.clone()) };
        let record = Record::new(0, JobState::new(self.spec.clone(), roster, None));
        Record { is_in_doubt: true, corpus: self.corpus.clone(), ..record }
    }
}

pub struct Master {
    record: Record,
    ledger: Box<dyn Ledger>,
    job: JobId,
    sealer: Sealer,
    /// Until its first campaign.
    objection_to_founding: Option<String>,
    remembered_jobs: other_job::RememberedJobs,
    /// Those that it was started with.
    given_members: Membership,
    launch: Option<OwnLaunch>,
    election: Election,
    electorate: Electorate,
    evict_after: Duration,
    /// When silence was last counted.
    had_majority: bool,
    /// Why members that are overdue are still members, and what an operator can do.
    eviction_withheld: Option<String>,
    callers: BTreeMap<LinkId, Caller>,
    workers: BTreeMap<String, WorkerSlot>,
    /// Senders and relays.
    nodes: BTreeMap<LinkId, Node>,
    relays: Vec<RelayAddress>,
    relay_rates: RelayRates,
    directory: Directory,
    delivery: Option<Delivery>,
    goals_set: u64,
    outage: TotalOutage,
    accounts: Accounts,
    /// Until then, or until every member has reported, no node is welcomed: one of them may know of a
    /// later term, release or roster than the record does.
    gathering_until: Option<Time>,
    /// Workers that were turned away for remembering another run of the job, and when last.
    of_other_runs: BTreeMap<String, (RunId, Time)>,
    /// Nothing is decided while there is one.
    doubtful_copy: Option<DoubtfulCopy>,
    /// An operator has said to.
    takes_doubtful_copies: bool,
    /// Under a shared ledger, until the workers have asked whether a standby's own copy is further.
    awaits_standbys: bool,
    /// Operators' changes that came while gathering.
    deferred: Vec<(LinkId, ToMaster)>,
    /// By the operator's link.
    unconfirmed: BTreeMap<LinkId, PendingChange>,
    /// A save has failed.
    deposed: bool,
    has_news: bool,
    decided_at: Time,
    heartbeat_at: Time,
}

impl Master {
    /// Starts a master, which may write to `ledger`. `found` is the record that the ledger held, if it held one.
    pub fn take_over(
        config: MasterConfig,
        found: Option<Record>,
        mut ledger: Box<dyn Ledger>,
        now: Time,
    ) -> Result<Self, Exit> {
        let found = found.filter(|record| record.binds_a_master_of(&config.spec));
        let mut record = found.unwrap_or_else(|| config.blank_record());
        record.check_job(&config.spec)?;
        record.check_launch(config.launch)?;
        let MasterConfig {
            incarnation,
            members,
            launch,
            link,
            corpus,
            evict_after,
            sealer,
            objection_to_founding,
            ..
        } = config;
        let own_launch = launch.map(|id| OwnLaunch::new(id, members.clone()));
        (record.link, record.corpus) = (link, corpus);
        record.is_in_doubt |= ledger.was_found_behind();
        let found_term = record.term;
        ledger.save(&record).map_err(Exit::Deposed)?;
        let mut master = Self {
            job: record.state.spec.id(),
            sealer,
            objection_to_founding,
            remembered_jobs: Default::default(),
            given_members: members,
            launch: own_launch,
            election: Election::new(incarnation, found_term),
            electorate: Electorate::default(),
            record,
            awaits_standbys: ledger.is_shared(),
            ledger,
            evict_after,
            had_majority: false,
            eviction_withheld: None,
            callers: BTreeMap::new(),
            workers: BTreeMap::new(),
            nodes: BTreeMap::new(),
            relays: Vec::new(),
            relay_rates: RelayRates::default(),
            directory: Directory::default(),
            delivery: None,
            goals_set: 0,
            outage: TotalOutage::default(),
            accounts: Accounts::default(),
            gathering_until: Some(now + GATHER_FOR),
            of_other_runs: BTreeMap::new(),
            doubtful_copy: None,
            takes_doubtful_copies: false,
            deferred: Vec::new(),
            unconfirmed: BTreeMap::new(),
            deposed: false,
            has_news: true,
            decided_at: now,
            heartbeat_at: now,
        };
        master.update_slots(now);
        Ok(master)
    }

    /// Saves the record. On failure the master falls silent for good, so nobody hears of what was not saved.
    fn save(&mut self, out: &mut Outbox) -> bool {
        if let (false, Err(cause)) = (self.deposed, self.ledger.save(&self.record)) {
            self.deposed = true;
            out.actions.push(Action::Exit(Exit::Deposed(cause)));
        }
        !self.deposed
    }

    /// Sends an order in this master's term. Those to workers cross the shared link, and are counted.
    fn order(&mut self, link: LinkId, order: Order, out: &mut Outbox) {
        if self.deposed {
            return;
        }
        let bytes = out.send(link, &FromMaster { term: self.record.term, order });
        if let Some(Caller::Worker(_)) = self.callers.get(&link) {
            self.accounts.control_bytes += bytes;
        }
    }

    fn send_orders(&mut self, orders: impl IntoIterator<Item = (LinkId, Order)>, out: &mut Outbox) {
        for (link, order) in orders {
            self.order(link, order, out);
        }
    }

    fn members(&self) -> impl Iterator<Item = (&String, &WorkerSlot)> + Clone {
        self.workers.iter().filter(|(_, slot)| slot.index.is_some())
    }

    /// The members and their disks, once each has said what it has.
    pub fn member_disks(&self) -> Option<(Membership, Vec<DiskLimit>)> {
        let disks = self.members().map(|(_, slot)| slot.incarnation.map(|_| slot.disk));
        let disks = disks.collect::<Option<_>>()?;
        Some((self.record.state.roster.members.clone(), disks))
    }

    fn is_ready_to_act(&self) -> bool {
        self.gathering_until.is_none() && self.pending_launch().is_none()
    }

    fn decide(&mut self, now: Time, out: &mut Outbox) {
        // A master that was itself paused must not blame the silence on everybody else.
        if now > self.decided_at + callers::SILENT_AFTER {
            self.discount_own_pause(now);
            self.doubt_lead_after_a_pause(now);
        } else {
            self.count_silence(now, now.saturating_sub(self.decided_at));
        }
        (self.decided_at, self.has_news) = (now, false);
        self.watch_for_silence(now, out);
        self.review_doubt(now);
        self.launch_if_all_have_come(now, out);
        let all_have_reported = self.members().all(|(_, slot)| slot.report.is_some());
        self.gathering_until.take_if(|until| now >= *until || all_have_reported);
        if self.is_ready_to_act() {
            for (link, request) in std::mem::take(&mut self.deferred) {
                self.on_first_message(now, link, request, out);
            }
            self.publish_roster_if_saved(out);
            self.call_the_roll(now, out);
            self.campaign_if_followed(now, out);
            self.count_votes(now, out);
            self.call_for_a_round_if_in_doubt();
            self.begin_generation_if_voted(now, out);
            self.evict(now, out);
            self.sign_off_changes(now, out);
            if !self.is_superseded() {
                self.direct_the_job(now, out);
            }
            self.confirm_minority(out);
            self.confirm_changes(now, out);
        }
        self.announce_standing(now, out);
        if now >= self.heartbeat_at {
            self.heartbeat_at = now + HEARTBEAT_EVERY;
            self.send_heartbeats(now, out);
        }
    }

    /// All but a new release is safe without a quorum, so a master that lacks one still serves the last
    /// release and fetches the next.
    fn direct_the_job(&mut self, now: Time, out: &mut Outbox) {
        self.end_filling_if_due(now, out);
        self.repeat_after_setback(now, out);
        self.propose_if_ready(now);
        self.choose_goal(out);
        self.restart_delivery_in_outage(now, out);
        self.consider_repeating(now, out);
        self.divide_the_cap(now);
        self.welcome_newcomers(now, out);
        self.update_senders_and_relays(out);
        self.drive_stream(now, out);
        self.announce_addresses(now, out);
        self.update_workers(out);
        self.tell_of_crossed_segments(out);
        self.catch_workers_up(out);
        self.poll_workers(now, out);
    }
}

impl Machine for Master {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        if self.deposed {
            return;
        }
        self.has_news = true;
        match (message::decode(&body), self.callers.get(&link)) {
            (Ok(message), None) => self.on_first_message(now, link, message, out),
            (Ok(message), Some(Caller::Worker(name))) => {
                self.on_worker_message(now, &name.clone(), message, out)
            }
            (Ok(message), Some(Caller::Node)) => self.on_node_message(now, link, message, out),
            (Ok(_), Some(Caller::Challenger(_))) => self.on_challenger_message(now, link),
            (Err(error), _) => self.on_undecodable(now, link, error, out),
        }
    }

    fn closed(&mut self, now: Time, link: LinkId, _: &mut Outbox) {
        self.has_news = true;
        self.forget(now, link);
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        let due = |master: &Self| master.decided_at + if master.has_news { DECIDE_EVERY } else { IDLE_TICK };
        if !self.deposed && now >= due(self) {
            self.decide(now, out);
        }
        due(self).max(now + ms(1))
    }

    fn vitals(&self, now: Time) -> Option<Vitals> {
        Some(Vitals::Leader(Box::new(self.status(now))))
    }
}
