//! A master, with the test playing every other node. Only workers' votes come by themselves.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use reshuffle_master::{Master, MasterConfig};
use reshuffle_node::{Action, LinkId, Machine, Outbox, Time};
use reshuffle_wire::{
    control::{FromMaster, LinkSettings, Order, RoleInfo, Term, ToMaster, WorkerInfo},
    frame::Incarnation,
    message::{self, LENGTH_BYTES},
    record::JobHolder,
    status::Status,
};

use super::{TestLedger, body_of, config, spec, start_master, status_of, worker::obey};

/// Time enough for the master to decide again.
const STEP: Duration = Duration::from_millis(2);

pub struct Stage {
    master: Master,
    pub out: Outbox,
    pub now: Time,
    pub holders: BTreeMap<LinkId, JobHolder>,
    /// How many of the master's actions the holders have seen.
    seen: usize,
}

impl Stage {
    pub fn new(workers: usize, link: LinkSettings) -> Self {
        Self::evicting_after(Duration::from_secs(600), workers, link)
    }

    pub fn evicting_after(evict_after: Duration, workers: usize, link: LinkSettings) -> Self {
        let link = Arc::new(move |_: &_| link.clone());
        let config = MasterConfig { link, evict_after: Some(evict_after), ..config(workers) };
        let (out, now, holders, seen) = Default::default();
        Self { master: start_master(config, spec(), &TestLedger::default(), now), out, now, holders, seen }
    }

    pub fn greet_as_worker(&mut self, link: LinkId, name: &str) {
        self.holders.insert(link, JobHolder::default());
        self.greet(link, name, RoleInfo::Worker(WorkerInfo { folder_secret: link.0, ..Default::default() }));
    }

    pub fn greet(&mut self, link: LinkId, name: &str, role: RoleInfo) {
        let (name, incarnation, role) = (name.into(), Incarnation(link.0 as u32), role.into());
        self.say(link, &ToMaster::Hello { job: None, term_seen: Term(0), name, incarnation, role });
    }

    pub fn status(&self) -> Status {
        status_of(&self.master, self.now)
    }

    /// Takes 200 ms.
    pub fn say(&mut self, link: LinkId, message: &ToMaster) {
        self.say_at_once([(link, message.clone())]);
    }

    pub fn hang_up(&mut self, link: LinkId) {
        self.master.closed(self.now, link, &mut self.out);
    }

    /// Takes 200 ms for all of them.
    pub fn say_at_once(&mut self, messages: impl IntoIterator<Item = (LinkId, ToMaster)>) {
        for (link, message) in messages {
            self.master.receive(self.now, link, body_of(&message), &mut self.out);
        }
        self.now += 90 * STEP;
        for _ in 0..10 {
            self.now += STEP;
            self.master.poll(self.now, &mut self.out);
            self.vote();
        }
    }

    fn vote(&mut self) {
        let seen = std::mem::replace(&mut self.seen, self.out.actions.len());
        for (link, order) in Vec::from_iter(self.out.actions[seen..].iter().filter_map(order_in)) {
            if let Some(vote) = self.holders.get_mut(&link).and_then(|holder| obey(holder, &order).unwrap()) {
                self.master.receive(self.now, link, body_of(&ToMaster::Vote(vote)), &mut self.out);
            }
        }
    }

    /// Forgets all that the master has sent so far.
    pub fn take_orders_to(&mut self, to: LinkId) -> Vec<Order> {
        let orders = self.orders_to(to).collect();
        self.out.actions.drain(..std::mem::take(&mut self.seen));
        orders
    }

    pub fn orders_to(&self, to: LinkId) -> impl Iterator<Item = Order> {
        self.out
            .actions
            .iter()
            .filter_map(order_in)
            .filter(move |(link, _)| *link == to)
            .map(|(_, order)| order)
    }
}

fn order_in(action: &Action) -> Option<(LinkId, Order)> {
    let Action::Send { link, head, .. } = action else { return None };
    Some((*link, message::decode::<FromMaster>(&head[LENGTH_BYTES..]).unwrap().order))
}
