//! Which machines a master's machine asks the job to take in while the launch runs.

use std::collections::BTreeSet;

use reshuffle_wire::{
    control::{JoiningId, ToMaster},
    status::{Presence, Status},
};

use super::{place::MachineCount, rendezvous::protocol::Roll};

pub struct Newcomers {
    count: MachineCount,
    /// The joinings at the last look.
    seen: BTreeSet<JoiningId>,
    /// The joinings that the job's record is known to have.
    recorded: BTreeSet<JoiningId>,
}

impl Newcomers {
    pub fn new(count: MachineCount) -> Self {
        Self { count, seen: BTreeSet::new(), recorded: BTreeSet::new() }
    }

    /// Takes in each machine that has joined. And where the launcher takes a machine back that was evicted, so does
    /// the job. The record keeps each joining, so that none can undo an operator's later removal.
    pub fn request(&mut self, status: &Status, roll: &Roll) -> Option<ToMaster> {
        let live = status.workers.iter().filter(|worker| worker.presence == Presence::Live);
        let live: BTreeSet<_> = live.map(|worker| &worker.name).collect();
        // A `run` that wakes reads the rolls that it has missed, so one look may catch an old one.
        let before = std::mem::replace(&mut self.seen, roll.joined.iter().map(|it| it.id).collect());
        // The head needs only a worker's credentials, so it is held to what this machine's launcher allows.
        let mut places = 0..self.count.max.saturating_sub(status.members.names().len());
        let mut fits = |name: &String| {
            !roll.ended.contains(name) && (status.members.contains(name) || places.next().is_some())
        };

        let (mut joining, mut returning) = (Vec::new(), Vec::new());
        for machine in roll.joined.iter().filter(|it| before.contains(&it.id)) {
            let name = &machine.worker;
            // The job would stand still for a new member whose worker has yet to call, or cannot.
            let is_due = status.members.contains(name) || live.contains(name);
            // One that has yet to begin may have been evicted for its predecessor's silence.
            if machine.returns || self.recorded.contains(&machine.id) {
                if is_due && status.evicted.contains(name) && fits(name) {
                    returning.push(name.clone());
                }
            } else if is_due && fits(name) {
                joining.push((name.clone(), machine.id));
            }
        }
        let is_back = |name: &&String| {
            live.contains(name)
                && !returning.contains(name)
                && joining.iter().all(|(joins, _)| joins != *name)
        };
        let evicted = status.evicted.iter().filter(|_| !self.count.is_fixed());
        let woken = Vec::from_iter(evicted.filter(is_back).filter(|name| fits(name)).cloned());
        returning.extend(woken);
        (!joining.is_empty() || !returning.is_empty()).then_some(ToMaster::TakeIn { joining, returning })
    }

    pub fn note_committed(&mut self, request: &ToMaster) {
        if let ToMaster::TakeIn { joining, .. } = request {
            self.recorded.extend(joining.iter().map(|(_, id)| id));
        }
    }
}
