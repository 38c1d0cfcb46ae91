//! A process that calls one master under a worker's name, and takes part in its ballots as a real worker would. It has
//! no samples and no trainers.

use std::{cell::RefCell, rc::Rc, sync::Arc};

use bytes::Bytes;
use reshuffle_node::{HEARTBEAT, LinkId, Machine, Outbox, Time};
use reshuffle_wire::{
    ballot::{FromHolder, ToHolder},
    control::{FromMaster, Order, RoleInfo, ToMaster},
    message,
    patch::Patch,
    record::{HolderSummary, JobHolder},
};

use crate::{
    faults::Repair,
    network::Host,
    world::{Process, World},
};

#[derive(Clone)]
pub struct Impostor {
    hello: ToMaster,
    /// The impostor's clones are further calls of the same process.
    holder: Rc<RefCell<JobHolder>>,
    master: usize,
    link: Option<LinkId>,
    speak_at: Time,
}

impl Impostor {
    pub fn new(hello: ToMaster, holder: JobHolder) -> Self {
        Self { hello, holder: Rc::new(holder.into()), master: 0, link: None, speak_at: Time::ZERO }
    }

    fn vote(&mut self, request: ToHolder) -> Option<FromHolder> {
        let mut holder = self.holder.borrow_mut();
        Some(match request {
            ToHolder::Fetch => FromHolder::Record(Arc::new(Patch::between(None, holder.record()?))),
            ToHolder::Ask(run, ballot) => {
                FromHolder::Promised { ballot, record: holder.promise(run, ballot).ok()? }
            }
            ToHolder::Propose(patch) => {
                let proposal = patch.apply(holder.record())?;
                holder.accept(proposal).ok()?;
                FromHolder::Saved(patch.number())
            }
            ToHolder::RollCall => FromHolder::Present,
            ToHolder::Commit(_) => return None,
        })
    }
}

impl Machine for Impostor {
    fn receive(&mut self, _: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        match message::decode(&body).map(|FromMaster { order, .. }| order) {
            Ok(Order::Ballot(request)) => match self.vote(request) {
                Some(vote) => _ = out.send(link, &ToMaster::Vote(vote)),
                None => out.close(self.link.take().unwrap_or(link)),
            },
            Ok(Order::Direct(directive)) => {
                let mut holder = self.holder.borrow_mut();
                if let Some(record) = directive.record.and_then(|patch| patch.apply(holder.record())) {
                    holder.learn(record);
                }
            }
            _ => {}
        }
    }

    fn closed(&mut self, _: Time, _: LinkId, _: &mut Outbox) {
        self.link = None;
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        if now < self.speak_at {
            return self.speak_at;
        }
        if let Some(link) = self.link {
            out.send(link, &ToMaster::Worker(Default::default()));
        } else {
            if let ToMaster::Hello { role, .. } = &mut self.hello
                && let RoleInfo::Worker(info) = &mut **role
            {
                (info.holder, info.dialled) = (HolderSummary::of(&self.holder.borrow()), self.master as u32);
            }
            let link = *self.link.insert(out.dial_master(&Host::Master(self.master).to_string()));
            out.send(link, &self.hello);
        }
        self.speak_at = now + HEARTBEAT;
        self.speak_at
    }
}

impl World {
    pub fn run_impostor(&mut self, impostor: Impostor, master: usize, until: Time) -> Host {
        self.injection.impostors += 1;
        let host = Host::Impostor(self.injection.impostors);
        self.processes.insert(host, Process::new(Some(Box::new(Impostor { master, ..impostor }))));
        self.wake(host, self.now);
        self.repair_after(until - self.now, Repair::Impostor(host));
        host
    }
}
