//! Runs the job by its current record, and keeps the links to the nodes.
//!
//! | modules | their part |
//! |---|---|
//! | `nodes`, `waiting_senders`, `namesakes`, `reports` | what comes in. It is kept in the types of `callers` |
//! | `eviction` | who is heard, and who has been silent for too long |
//! | `breakdowns` | who is heard but can do no work, and should leave |
//! | `record` | following the job record as it changes |
//! | `barrier`, `pace` | which epoch is the goal, how soon it is needed, and when it is due for release |
//! | `early_start` | a release that does not wait for the slices, and the stream that goes on after it |
//! | `file_order` | when a first epoch goes in the order of the corpus's files |
//! | `legs` | an epoch that takes several streams, as with rounds |
//! | `delivery`, `segments`, `relay_loads`, `relay_rates`, `stopwatch` | who sends which part of the stream, and how fast |
//! | `run_on` | when the next stream begins before the release |
//! | `exchange` | where workers find each other, and when those that pass samples on are stuck |
//! | `repeat`, `outage` | when a stream is sent again |
//! | `orders`, `holders`, `status`, `accounts`, `waits`, `holdups` | what goes out |

mod accounts;
mod barrier;
mod breakdowns;
mod callers;
mod delivery;
mod early_start;
mod erasure;
mod eviction;
mod exchange;
mod file_order;
mod fill_speed;
mod holders;
mod holdups;
mod legs;
mod namesakes;
mod nodes;
mod orders;
mod outage;
mod pace;
mod record;
mod relay_loads;
mod relay_rates;
mod repeat;
mod reports;
mod run_on;
mod segments;
mod status;
mod stopwatch;
mod waiting_senders;
mod waits;

use std::{cell::Cell, collections::BTreeMap, mem, sync::Arc, time::Duration};

use reshuffle_node::{LinkId, Outbox, Time, machine::ms};
use reshuffle_plan::{DiskLimit, Epoch, JobSpec, Membership};
use reshuffle_wire::{
    control::{FromMaster, JobState, Order, RelayAddress, Roster, Term, WorkerInfo},
    frame::Incarnation,
    roster::RequestId,
    version,
};

pub use self::eviction::Evictions;
use self::{
    accounts::Accounts,
    callers::{Applicant, Caller, Node, WorkerSlot},
    delivery::Delivery,
    eviction::Eviction,
    exchange::Directory,
    holdups::Holdups,
    outage::TotalOutage,
    record::Founded,
    relay_loads::RelayLoads,
    relay_rates::RelayRates,
    waiting_senders::WaitingSenders,
};
use crate::{LinkFor, Logbook, MasterConfig, council::Council, courier::Courier};

/// How long a new master waits for all members before it sets the link to work. Who misses the start of a stream must be
/// sent that part plain.
const GATHER_FOR: Duration = ms(2000);

/// Comings and goings that the [`Council`] must hear of.
pub enum Movement {
    WorkerCame {
        link: LinkId,
        name: String,
        incarnation: Incarnation,

        /// Some seconds ago, if it has had to wait for its name.
        heard_at: Time,
        info: Box<WorkerInfo>,
    },
    WorkerLeft(LinkId),
    /// A sender or a relay of this job.
    NodeCame {
        link: LinkId,
        term_seen: Term,
    },
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// The record may be out of date, so no node is told anything.
    Idle,
    Gathering {
        until: Time,
    },
    Directing,
}

pub struct Director {
    /// Absent while the master knows of no record.
    job: Option<Founded>,
    /// Until then, its members are those that the master was started with.
    state: JobState,
    phase: Phase,
    term: Term,
    log: Logbook,
    is_log_to_be_saved: bool,
    link_for: LinkFor,
    has_credentials: bool,
    eviction: Eviction,
    /// Why nothing is decided until an operator acts.
    obstacle: Option<String>,

    callers: BTreeMap<LinkId, Caller>,
    workers: BTreeMap<String, WorkerSlot>,
    challengers: BTreeMap<LinkId, Applicant>,
    /// For each link that has asked for the status: the roster's last request at that time.
    pub last_request_shown: BTreeMap<LinkId, Option<RequestId>>,
    /// Senders and relays.
    nodes: BTreeMap<LinkId, Node>,
    waiting_senders: WaitingSenders,
    movements: Vec<Movement>,
    courier: Courier,

    relays: Vec<RelayAddress>,
    relay_loads: RelayLoads,
    relay_rates: RelayRates,
    directory: Directory,
    holders: holders::Holders,
    delivery: Option<Delivery>,
    goals_set: u64,
    has_released: bool,
    /// The bytes that changed owner in those rounds of the last release that are whole.
    moved_in_earlier_rounds: u64,
    /// [`JobSpec::fills_every_epoch`] for a corpus of so many samples. It is too slow to work out at every turn.
    fills_every_epoch: Cell<(u64, bool)>,
    has_taken_work_back: bool,
    outage: TotalOutage,
    holdups: Holdups,
    accounts: Accounts,
    fill_speed: fill_speed::FillSpeed,
}

impl Director {
    pub fn new(config: &MasterConfig, log: Logbook, now: Time) -> Self {
        let mut director = Self {
            job: None,
            state: JobState::new(Roster::first(config.members.clone()), None),
            phase: Phase::Idle,
            term: Term(0),
            log: Logbook { corpus: config.corpus.clone(), ..log },
            is_log_to_be_saved: false,
            link_for: config.link.clone(),
            has_credentials: config.sealer.has_credentials(),
            eviction: Eviction::new(config.evict_after),
            obstacle: None,
            callers: BTreeMap::new(),
            workers: BTreeMap::new(),
            challengers: BTreeMap::new(),
            last_request_shown: BTreeMap::new(),
            nodes: BTreeMap::new(),
            waiting_senders: WaitingSenders::default(),
            movements: Vec::new(),
            courier: Courier::default(),
            relays: Vec::new(),
            relay_loads: RelayLoads::default(),
            relay_rates: RelayRates::default(),
            directory: Directory::default(),
            holders: Default::default(),
            delivery: None,
            goals_set: 0,
            has_released: false,
            moved_in_earlier_rounds: 0,
            fills_every_epoch: Cell::default(),
            has_taken_work_back: false,
            outage: TotalOutage::default(),
            holdups: Holdups::default(),
            accounts: Accounts::default(),
            fill_speed: Default::default(),
        };
        director.update_slots(now);
        director
    }

    pub fn roster(&self) -> &Roster {
        &self.state.roster
    }

    pub fn logbook(&self) -> &Logbook {
        &self.log
    }

    pub fn take_need_to_save(&mut self) -> bool {
        mem::take(&mut self.is_log_to_be_saved)
    }

    /// Senders whose work was taken back must be told the goal again at once.
    pub fn take_need_for_another_turn(&mut self) -> bool {
        mem::take(&mut self.has_taken_work_back)
    }

    pub fn set_found_epoch(&mut self, epoch: Option<Epoch>) {
        self.is_log_to_be_saved |= mem::replace(&mut self.log.found_epoch, epoch) != epoch;
    }

    pub fn set_has_init(&mut self, has_init: bool) {
        self.is_log_to_be_saved |= mem::replace(&mut self.log.has_init, has_init) != has_init;
    }

    /// The ledger's record was made under this version of the protocol.
    pub fn note_own_protocol(&mut self) {
        self.log.protocol = Some(version::NODES.version);
    }

    pub fn set_link_for(&mut self, spec: &JobSpec) {
        self.log.link = (self.link_for)(spec);
    }

    pub fn set_term(&mut self, term: Term) {
        self.term = term;
    }

    /// Notes a fault.
    pub fn note(&mut self, now: Time, text: String) {
        self.log.note(&self.state, now, text);
    }

    pub fn take_movements(&mut self) -> Vec<Movement> {
        mem::take(&mut self.movements)
    }

    pub fn count_control_bytes(&mut self, bytes: u64) {
        self.accounts.control_bytes += bytes;
    }

    /// Sends an order in this master's term. Those to workers cross the shared link, and are counted.
    pub fn order(&mut self, link: LinkId, order: Order, out: &mut Outbox) {
        let bytes = self.courier.send(link, FromMaster { term: self.term, order }, out);
        if let Some(Caller::Worker(_)) = self.callers.get(&link) {
            self.count_control_bytes(bytes);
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
        Some((self.state.roster.members.clone(), disks.collect::<Option<_>>()?))
    }

    pub fn senders_mtu(&self) -> Option<u16> {
        self.nodes.values().filter_map(|node| node.kind.report()?.mtu).min()
    }

    fn spec(&self) -> Arc<JobSpec> {
        self.job.as_ref().expect("only a job that has a record is directed").spec.clone()
    }

    /// Gives the nodes their orders, if the council is sure of the record.
    pub fn direct_the_job(
        &mut self,
        now: Time,
        council: &mut Council,
        is_heartbeat_due: bool,
        out: &mut Outbox,
    ) {
        if !council.may_direct() {
            self.phase = Phase::Idle;
            return;
        }
        if self.phase == Phase::Idle {
            self.phase = if self.delivery.is_some() {
                Phase::Directing
            } else {
                Phase::Gathering { until: now + GATHER_FOR }
            };
        }
        if let Phase::Gathering { until } = self.phase {
            if now < until && self.members().any(|(_, slot)| slot.report.is_none()) {
                return;
            }
            self.phase = Phase::Directing;
            self.resume_course();
        }
        self.end_filling_if_due(now);
        self.go_to_next_leg_if_due(now);
        self.repeat_after_setback(now, out);
        self.choose_goal(out);
        self.restart_delivery_in_outage(now, out);
        self.consider_repeating(now, out);
        self.run_on_if_due();
        self.divide_the_cap(now);
        self.welcome_newcomers(council, out);
        self.announce_holders(now, out);
        self.update_senders_and_relays(out);
        self.have_senders_copy_ahead(out);
        self.drive_stream(now, out);
        self.announce_addresses(now, is_heartbeat_due, out);
        self.update_workers(council, out);
        self.tell_of_crossed_segments(out);
        self.tell_of_busy_senders(now, out);
    }
}
