//! Holds every message, save and disk against the promises, at the moment that it happens. The judge
//! sees only what crosses a node's boundary, never its memory.

mod ballot;
mod changes;
mod control;
mod course;
mod damage;
mod disk;
mod eviction;
mod fence;
mod forgetting;
mod history;
mod launch;
mod legs;
mod link;
mod master;
mod mixes;
mod peers;
mod quorum;
mod records;
mod recovery;
mod rest;
mod slices;
mod takedowns;
mod validation;
mod votes;
mod waits;
mod worker;

use std::{collections::BTreeMap, sync::Arc};

use reshuffle_list::List;
use reshuffle_node::Time;
use reshuffle_plan::grid::Schedule;
use reshuffle_wire::{
    control::{BallotNumber, FromMaster, LaunchId, Order, Release, Term},
    message,
};

pub use self::link::LinkWatch;
use self::{
    ballot::BallotWatch, changes::ChangeWatch, fence::Fence, forgetting::Forgetting, history::History,
    launch::LaunchWatch, master::MasterWatch, mixes::MixWatch, peers::PeerWatch, records::Records,
    slices::Slices, waits::WaitWatch, worker::WorkerWatch,
};
use crate::{
    clients::Folder,
    network::{End, Host},
    scenario::Scenario,
};

/// On failure, the promise that was broken and how.
pub type Verdict = Result<(), String>;

macro_rules! ensure {
    ($holds:expr, $($breach:tt)+) => {
        let holds: bool = $holds;
        if !holds {
            return Err(format!($($breach)+));
        }
    };
}
pub(crate) use ensure;

pub struct Judge {
    slices: Slices,
    fence: Fence,
    changes: ChangeWatch,
    mixes: MixWatch,
    masters: MasterWatch,
    ballots: BTreeMap<Host, BallotWatch>,
    records: Records,
    /// The record that each master last directed a worker by, and whether the job was filling.
    directed: BTreeMap<Host, (BallotNumber, bool)>,
    /// That has changed, and the launcher is yet to hear of it.
    pub has_directed_anew: bool,
    /// Every release that a worker has been sent.
    announced: Vec<Release>,
    launches: BTreeMap<Host, LaunchWatch>,
    /// The launch that each process was started for.
    launch_of: BTreeMap<Host, LaunchId>,
    /// The history of the latest launch.
    pub history: History,
    pub forgetting: Forgetting,
    workers: Vec<WorkerWatch>,
    pub link: LinkWatch,
    pub peers: PeerWatch,
    pub waits: WaitWatch,
    pub takedowns: takedowns::TakedownWatch,
}

impl Judge {
    pub fn new(scenario: &Scenario, folders: &[Folder]) -> Self {
        let watch = |(worker, folder)| WorkerWatch::new(worker, scenario, folder);
        Self {
            slices: Slices::new(scenario),
            fence: Fence::default(),
            mixes: MixWatch::new(&scenario.spec),
            changes: ChangeWatch::default(),
            masters: MasterWatch::default(),
            ballots: BTreeMap::new(),
            records: Records::default(),
            directed: BTreeMap::new(),
            has_directed_anew: false,
            announced: Vec::new(),
            launches: BTreeMap::new(),
            launch_of: BTreeMap::new(),
            history: History::new(scenario.launches.latest()),
            forgetting: Forgetting::default(),
            workers: folders.iter().enumerate().map(watch).collect(),
            link: LinkWatch::new(scenario),
            peers: PeerWatch::new(scenario),
            waits: WaitWatch::new(scenario),
            takedowns: Default::default(),
        }
    }

    pub fn started(&mut self, host: Host, scenario: &Scenario) {
        self.fence.started(host);
        self.masters.started(host);
        self.peers.started(host);
        self.waits.started(host);
        let launch = scenario.launches.id_of(host);
        self.launch_of.extend(launch.map(|id| (host, id)));
        match host {
            Host::Master(_) => self.launches.extend(launch.map(|id| (host, LaunchWatch::new(id)))),
            Host::Worker(worker) => {
                self.workers[worker].restart(scenario);
                if self.workers[worker].disk.faults == 0 {
                    self.forgetting.started_on_a_sound_disk(worker);
                }
            }
            _ => {}
        }
    }

    pub fn launched(&mut self, launch: LaunchId, schedule: Option<&Schedule>) {
        self.mixes.launched(launch, schedule);
        self.history = History::new(launch);
        self.forgetting.launched();
    }

    /// What an earlier launch goes on to do is no part of the history, and must only keep out of it.
    fn is_stale(&self, host: Host) -> bool {
        self.launch_of.get(&host).is_some_and(|&id| id < self.history.launch())
    }

    pub fn takes_a_turn(&mut self, host: Host, now: Time) {
        self.ballots.entry(host).and_modify(|watch| watch.takes_a_turn(now, &self.records));
    }

    /// The worker's next answer to a trainer comes with this list.
    pub fn attached(&mut self, worker: usize, list: Arc<List>) {
        self.workers[worker].attached(list);
    }

    pub fn sent(&mut self, now: Time, from: End, body: &[u8]) -> Verdict {
        self.link.sent(now, from, body)?;
        match (from.host, from.peer) {
            (Host::Master(_), _) if from.has_dialled() => self.master_asks_another(from, &read(body)),
            (Host::Master(_), _) => self.master_orders(from, &read(body)),
            (Host::Impostor(_) | Host::Operator, _) => Ok(()),
            (host, Host::Master(_)) => {
                let message = read(body);
                self.fence.told_master(from, &message);
                let Host::Worker(worker) = host else { return Ok(()) };
                if !self.is_stale(host) {
                    self.forgetting.told_master(host, &message, &self.records)?;
                }
                self.workers[worker].told_master(now, &message, &mut self.slices)
            }
            (Host::Worker(worker), Host::Trainer(..)) => {
                let response = read(body);
                self.waits.answered(now, self.link.payload_bytes, from, &response)?;
                if !self.is_stale(from.host) && !self.history.is_lost() {
                    self.changes.answered(from, &response, &self.forgetting)?;
                }
                let obeyed = self.changes.obeyed_by(from.host).and_then(|it| self.records.get(it));
                self.takedowns.answered(from, &response, obeyed.map(|it| &it.record.payload.spec))?;
                self.mixes.answered(self.launch_of.get(&from.host).copied(), &response)?;
                self.workers[worker].answered(from, &response, &mut self.slices)
            }
            (Host::Worker(worker), Host::Relay(_) | Host::Sender(_)) => {
                self.workers[worker].told_relay(from, &read(body), &self.slices)
            }
            (Host::Worker(worker), Host::Worker(_)) => {
                if !from.is_from_peer() {
                    self.workers[worker].told_peer(&read(body))?;
                }
                self.peers.sent(now, from, body)
            }
            _ => Ok(()),
        }
    }

    pub fn received(&mut self, now: Time, at: End, body: &[u8]) -> Verdict {
        match (at.host, at.peer) {
            (Host::Master(_), Host::Sender(_) | Host::Relay(_)) | (Host::Impostor(_), _) => {}
            (Host::Master(_), _) if at.has_dialled() => {
                self.master_hears_another(at, &read::<FromMaster>(body).order)
            }
            (Host::Master(_), _) => self.master_hears(at, read(body)),
            (host, Host::Master(_)) => {
                let message: FromMaster = read(body);
                if let Order::StartGoal { goal, members, .. } = &message.order {
                    self.link.legs.iter_mut().for_each(|legs| legs.began(*goal, members, &self.slices));
                    self.waits.began(*goal);
                }
                if let Order::RelayAssignment(assignment) = &message.order {
                    self.link.serials.insert(host, assignment.serial);
                }
                let is_admitted = self.fence.admits(at, &message);
                if let (true, Host::Worker(worker), &Order::RunOn { goal, next }) =
                    (is_admitted, host, &message.order)
                {
                    self.workers[worker].runs_on(goal, next);
                }
                if let (true, Host::Worker(worker), Order::Direct(directive)) =
                    (is_admitted, host, &message.order)
                {
                    directive.goal.inspect(|goal| self.peers.obeys(host, goal.id));
                    let entry = directive.record.as_ref().and_then(|patch| self.records.get(patch.number()));
                    let record = entry.map(|entry| &entry.record);
                    record.inspect(|it| self.changes.obeys(host, it.number));
                    let may_have_forked = self.history.is_lost() || self.is_stale(host);
                    self.workers[worker].obeys(
                        message.term,
                        directive,
                        record,
                        (&self.records, may_have_forked),
                        &mut self.slices,
                    )?;
                }
            }
            (Host::Worker(worker), Host::Trainer(..)) => {
                let request = read(body);
                self.waits.asked(at, &request);
                self.takedowns.asked(now, at, &request);
                self.changes.asked(at, &request, self.history.changed_samples());
                self.workers[worker].asked(at, request, &mut self.slices)?;
            }
            (Host::Worker(worker), Host::Relay(_) | Host::Sender(_)) => {
                self.workers[worker].heard_relay(at, body)
            }
            (Host::Worker(_), Host::Worker(_)) => self.peers.received(at, body),
            _ => {}
        }
        Ok(())
    }

    pub fn closed(&mut self, at: End) {
        self.fence.closed(at);
        self.ballots.entry(at.host).and_modify(|watch| watch.closed(at));
        self.peers.closed(at);
        self.waits.closed(at);
        match (at.host, at.peer) {
            (Host::Master(_), _) => self.masters.closed(at),
            (Host::Worker(worker), Host::Master(_)) => self.workers[worker].lost_master(),
            (Host::Worker(worker), Host::Trainer(..)) => self.workers[worker].trainer_left(at),
            _ => {}
        }
    }

    /// After each call of a machine, once its actions are carried out.
    pub fn acted(&mut self, host: Host) -> Verdict {
        self.fence.acted()?;
        self.ballots.entry(host).and_modify(BallotWatch::acted);
        if let Host::Worker(worker) = host { self.workers[worker].check_folder() } else { Ok(()) }
    }

    pub fn term_seen_by(&self, node: Host) -> Term {
        self.fence.term_seen_by(node)
    }

    pub fn lost_power(&mut self, worker: usize) -> Verdict {
        self.workers[worker].lost_power()
    }

    pub fn damage(&mut self, worker: usize, harm: impl FnOnce()) {
        self.forgetting.tamper_with(worker);
        self.workers[worker].disk.damage(harm);
    }

    pub fn check_ready_and_intact(&self, worker: usize) -> Verdict {
        self.workers[worker].check_ready_and_intact()
    }

    pub fn disk_broke(&mut self, worker: usize) {
        self.forgetting.tamper_with(worker);
        self.workers[worker].disk.broke();
    }

    pub fn disk_repaired(&mut self, worker: usize) {
        self.workers[worker].disk.faults -= 1;
    }

    pub fn disk_swapped(&mut self, worker: usize) {
        self.forgetting.tamper_with(worker);
        self.workers[worker].disk_swapped();
    }

    pub fn first_slice_exceeds_disk(&self, worker: usize) -> bool {
        self.slice_exceeds_disk(worker) && !self.workers[worker].knows_a_release()
    }

    pub fn slice_exceeds_disk(&self, worker: usize) -> bool {
        self.workers[worker].slice_exceeds_disk()
    }

    pub fn released_slice_exceeds_disk(&self, worker: usize) -> bool {
        self.workers[worker].released_slice_exceeds_disk()
    }
}

fn read<T: message::Message>(body: &[u8]) -> T {
    message::decode(body).expect("nodes send only well-formed messages")
}
