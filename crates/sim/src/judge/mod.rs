//! Holds every message, save and disk against the promises, at the moment that it happens. The judge
//! sees only what crosses a node's boundary, never its memory.

mod damage;
mod disk;
mod fence;
mod history;
mod launch;
mod link;
mod master;
mod peers;
mod quorum;
mod rest;
mod slices;
mod validation;
mod waits;
mod worker;

use std::collections::BTreeMap;

use reshuffle_node::Time;
use reshuffle_plan::Membership;
use reshuffle_wire::{
    control::{FromMaster, JobState, LaunchId, Release, Term, ToMaster},
    message,
};

pub use self::link::LinkWatch;
use self::{
    fence::Fence, history::History, launch::LaunchWatch, master::MasterWatch, peers::PeerWatch,
    quorum::QuorumWatch, slices::Slices, waits::WaitWatch, worker::WorkerWatch,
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
    masters: MasterWatch,
    quorums: BTreeMap<Host, QuorumWatch>,
    launches: BTreeMap<Host, LaunchWatch>,
    /// The launch that each process was started for.
    launch_of: BTreeMap<Host, LaunchId>,
    /// Of the latest launch.
    pub history: History,
    workers: Vec<WorkerWatch>,
    pub link: LinkWatch,
    pub peers: PeerWatch,
    pub waits: WaitWatch,
}

impl Judge {
    pub fn new(scenario: &Scenario, folders: &[Folder]) -> Self {
        let watch = |(worker, folder)| WorkerWatch::new(worker, scenario, folder);
        Self {
            slices: Slices::new(scenario),
            fence: Fence::default(),
            masters: MasterWatch::default(),
            quorums: BTreeMap::new(),
            launches: BTreeMap::new(),
            launch_of: BTreeMap::new(),
            history: History::new(scenario.first_members(), scenario.launches.latest()),
            workers: folders.iter().enumerate().map(watch).collect(),
            link: LinkWatch::new(scenario),
            peers: PeerWatch::new(scenario),
            waits: WaitWatch::new(scenario),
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
            Host::Master(_) => {
                self.quorums.insert(host, QuorumWatch::new(scenario, host));
                self.launches
                    .extend(launch.map(|id| (host, LaunchWatch::new(id, scenario.members_for(host)))));
            }
            Host::Worker(worker) => self.workers[worker].restart(scenario),
            _ => {}
        }
    }

    pub fn launched(&mut self, members: Membership) {
        self.history.begin_next_launch(members);
    }

    /// What an earlier launch goes on to do is no part of the history, and must only keep out of it.
    fn is_stale(&self, host: Host) -> bool {
        self.launch_of.get(&host).is_some_and(|&id| id < self.history.launch())
    }

    pub fn takes_a_turn(&mut self, host: Host, now: Time) {
        self.quorums.entry(host).and_modify(|watch| watch.takes_a_turn(now));
    }

    pub fn sent(&mut self, now: Time, from: End, body: &[u8]) -> Verdict {
        self.link.sent(now, from, body)?;
        match (from.host, from.peer) {
            (Host::Master(_), _) => {
                let order: FromMaster = read(body);
                self.quorums.get_mut(&from.host).map_or(Ok(()), |watch| watch.ordered(from, &order.order))?;
                self.fence.ordered(from, &order)?;
                self.launches.get(&from.host).map_or(Ok(()), |watch| watch.ordered(from, &order.order))?;
                self.masters.ordered(from, &order.order)
            }
            (host, Host::Master(_)) => {
                let message = read(body);
                // Its only hellos are forgeries, and no node's word on the terms that it has seen.
                if host != Host::Operator {
                    self.fence.told_master(from, &message);
                }
                if !self.is_stale(host) {
                    self.history.told_master(host, &message);
                }
                let Host::Worker(worker) = host else { return Ok(()) };
                self.workers[worker].told_master(now, &message, &mut self.slices)
            }
            (Host::Worker(worker), Host::Trainer(..)) => {
                let response = read(body);
                self.waits.answered(now, self.link.payload_bytes, from, &response)?;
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

    pub fn received(&mut self, at: End, body: &[u8]) -> Verdict {
        match (at.host, at.peer) {
            (Host::Master(_), Host::Worker(_) | Host::Operator) => {
                let message: ToMaster = read(body);
                if !self.launches.get_mut(&at.host).is_some_and(|watch| watch.heard(at, &message)) {
                    self.quorums.entry(at.host).and_modify(|watch| watch.heard(at, &message));
                }
                self.masters.heard(at, message);
            }
            (host, Host::Master(_)) => {
                let order: FromMaster = read(body);
                if let (true, Host::Worker(worker)) = (self.fence.admits(at, &order), host) {
                    if !self.is_stale(host) {
                        self.history.obeys(host, &order.order);
                    }
                    self.workers[worker].obeys(order, &mut self.slices)?;
                }
            }
            (Host::Worker(worker), Host::Trainer(..)) => {
                let request = read(body);
                self.waits.asked(at, &request);
                self.workers[worker].asked(at, request, &mut self.slices)?;
            }
            (Host::Worker(worker), Host::Relay(_) | Host::Sender(_)) => {
                self.workers[worker].heard_relay(at, body)
            }
            _ => {}
        }
        Ok(())
    }

    pub fn closed(&mut self, at: End) {
        self.fence.closed(at);
        self.launches.entry(at.host).and_modify(|watch| watch.closed(at));
        self.quorums.entry(at.host).and_modify(|watch| watch.closed(at));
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
        if let Host::Worker(worker) = host { self.workers[worker].check_folder() } else { Ok(()) }
    }

    /// `before` is the release that the master's ledger held.
    pub fn saved(&mut self, master: Host, before: Option<Release>, term: Term, state: &JobState) -> Verdict {
        let (is_stale, watch) = (self.is_stale(master), self.launches.get_mut(&master));
        let may_change_history =
            self.history.is_lost() || is_stale || watch.as_ref().is_some_and(|watch| !watch.is_in_effect());
        let is_launch = watch.map_or(Ok(false), |watch| watch.saved(master, state))?;
        if is_launch && !is_stale {
            self.history.launch_took_effect(state);
        }
        self.quorums.get_mut(&master).expect("it has started").saved(master, term, state, is_launch)?;
        self.masters.saved_filling(master, term, state)?;
        if let Some(release) = self.masters.saved(master, before, state, may_change_history)? {
            self.quorums[&master].released(master, &release, state)?;
            if !is_stale {
                self.history.released(&release)?;
            }
            self.link.released(release, self.peers.released());
        }
        if state.is_filling { Ok(()) } else { self.link.close_period(&mut self.slices) }
    }

    pub fn term_seen_by(&self, node: Host) -> Term {
        self.fence.term_seen_by(node)
    }

    pub fn lost_power(&mut self, worker: usize) -> Verdict {
        self.workers[worker].lost_power()
    }

    pub fn damage(&mut self, worker: usize, harm: impl FnOnce()) {
        self.workers[worker].disk.damage(harm);
    }

    pub fn disk_broke(&mut self, worker: usize) {
        self.workers[worker].disk.broke();
    }

    pub fn disk_repaired(&mut self, worker: usize) {
        self.workers[worker].disk.faults -= 1;
    }

    pub fn disk_swapped(&mut self, worker: usize) {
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
