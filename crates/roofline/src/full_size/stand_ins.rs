//! The real master, with stand-ins for all members but one.
//!
//! The stand-ins repeat what the real worker tells the master, as if every member were equally fast. So the
//! stream waits for the real worker, and never leaves it behind as a straggler. Only their needs differ:
//! each wants just what it takes from the groups that the real worker hears. The sender then codes those
//! groups exactly as in the whole job, and skips all others.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use bytes::Bytes;
use reshuffle_master::Master;
use reshuffle_node::{Action, HEARTBEAT, LinkId, Machine, Outbox, Time, Vitals};
use reshuffle_plan::{Needs, Wanted, WorkerIx};
use reshuffle_wire::{
    ballot::{FromHolder, ToHolder},
    control::{BallotNumber, FromMaster, Order, ToMaster, WorkerReport},
    message::{self, LENGTH_BYTES},
};

use super::job::{Job, REAL_WORKER};

/// What the master's thread shares with the scenario.
#[derive(Clone, Default)]
pub struct Observer(Arc<Mutex<Observed>>);

#[derive(Default)]
struct Observed {
    last_heartbeat: Option<Instant>,
    longest_gap: Duration,
    has_resumed: bool,
}

impl Observer {
    /// The most that a heartbeat has been late by since the last call, after which the count starts afresh.
    pub fn take_heartbeat_delay(&self) -> Duration {
        let mut observed = self.lock();
        let open_gap = observed.last_heartbeat.take().map_or(Duration::ZERO, |last| last.elapsed());
        std::mem::take(&mut observed.longest_gap).max(open_gap).saturating_sub(HEARTBEAT)
    }

    /// Until this call, the stand-ins have no room for the stream that follows the last steady epoch.
    pub fn resume_stream(&self) {
        self.lock().has_resumed = true;
    }

    fn note_heartbeat(&self) {
        let (mut observed, now) = (self.lock(), Instant::now());
        if let Some(last) = observed.last_heartbeat.replace(now) {
            observed.longest_gap = observed.longest_gap.max(now - last);
        }
    }

    fn lock(&self) -> MutexGuard<'_, Observed> {
        self.0.lock().expect("nothing panics while it holds the lock")
    }
}

pub struct MasterWithStandIns {
    master: Master,
    job: Job,
    observer: Observer,
    /// No socket is behind these links, so the master's orders to them are dropped.
    stand_ins: Vec<(WorkerIx, LinkId)>,
    /// Repeated while the real worker is silent or dead, since the others would live on.
    last_report: Option<WorkerReport>,
    repeat_at: Time,
    /// The number of the last proposal, which the stand-ins say that they have saved.
    saved: Option<BallotNumber>,
}

impl MasterWithStandIns {
    pub fn new(master: Master, job: Job, observer: Observer) -> Self {
        Self {
            master,
            job,
            observer,
            stand_ins: Vec::new(),
            last_report: None,
            repeat_at: Time::MAX,
            saved: None,
        }
    }

    fn say_hello(&mut self, now: Time, mut hello: ToMaster, out: &mut Outbox) {
        for worker in (0..self.job.members.count()).filter(|&worker| worker != REAL_WORKER) {
            if let ToMaster::Hello { name, .. } = &mut hello {
                name.clone_from(&self.job.members.names()[worker as usize]);
            }
            let link = out.new_link();
            self.stand_ins.push((worker, link));
            self.master.receive(now, link, body_of(&hello), out);
        }
    }

    /// Answers the ballots among the master's orders.
    fn vote(&mut self, now: Time, out: &mut Outbox) {
        let mut votes = Vec::new();
        out.actions.retain(|action| {
            let Action::Send { link, head, .. } = action else { return true };
            if self.stand_ins.binary_search_by_key(link, |&(_, link)| link).is_err() {
                return true;
            }
            match message::decode(&head[LENGTH_BYTES..]).map(|FromMaster { order, .. }| order) {
                Ok(Order::Ballot(ToHolder::Ask(_, ballot))) => {
                    votes.push((*link, FromHolder::Promised { ballot, record: self.saved }));
                }
                Ok(Order::Ballot(ToHolder::Propose(patch))) => {
                    votes.push((*link, FromHolder::Saved(*self.saved.insert(patch.number()))));
                }
                _ => {}
            }
            false
        });
        for (link, vote) in votes {
            self.master.receive(now, link, body_of(&ToMaster::Vote(vote)), out);
        }
    }

    fn say_needs(&mut self, now: Time, mut message: ToMaster, out: &mut Outbox) {
        let Some(Vitals::Leader(status)) = self.master.vitals(now) else { return };
        let Some(plan) = status.next.and_then(|next| self.job.plan(next.epoch?)) else { return };
        for &(worker, link) in &self.stand_ins {
            if let ToMaster::Needs { needs, .. } = &mut message {
                let wanted =
                    Wanted::Only(plan.wanted_by[worker as usize].iter().map(|&it| it.into()).collect());
                *needs = Needs { wanted, ..Needs::NO_EXCEPTIONS };
            }
            self.master.receive(now, link, body_of(&message), out);
        }
    }

    fn say_report(&mut self, now: Time, out: &mut Outbox) {
        let Some(mut report) = self.last_report.clone() else { return };
        // Epochs are released in order, so the number of releases tells the epoch under way.
        let epoch = self.job.first_epoch + report.release_serial;
        let is_held = epoch > self.job.last_steady_epoch && !self.observer.lock().has_resumed;
        if let Some(progress) = &mut report.progress {
            progress.missed_much = false;
            if is_held {
                progress.segment_limit = 0;
            }
        }
        let body = body_of(&ToMaster::Worker(report));
        for &(_, link) in &self.stand_ins {
            self.master.receive(now, link, body.clone(), out);
        }
        self.repeat_at = now + HEARTBEAT;
    }
}

impl Machine for MasterWithStandIns {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        let message = message::decode::<ToMaster>(&body);
        self.master.receive(now, link, body, out);
        let Ok(message) = message else { return };
        match message {
            ToMaster::Hello { ref name, .. }
                if name == self.job.real_worker_name() && self.stand_ins.is_empty() =>
            {
                self.say_hello(now, message, out);
            }
            ToMaster::Needs { .. } => self.say_needs(now, message, out),
            ToMaster::Worker(report) => {
                self.observer.note_heartbeat();
                self.last_report = Some(report);
                self.say_report(now, out);
            }
            _ => {}
        }
    }

    fn closed(&mut self, now: Time, link: LinkId, out: &mut Outbox) {
        self.master.closed(now, link, out);
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        if now >= self.repeat_at {
            self.say_report(now, out);
        }
        self.master.poll(now, out);
        self.vote(now, out);
        self.master.poll(now, out).min(self.repeat_at)
    }
}

fn body_of(message: &ToMaster) -> Bytes {
    message::encode(message).slice(LENGTH_BYTES..)
}
