//! Stands in for thousands of workers at a real master, in one process. Each has a real link and agrees to everything, but
//! has no samples and keeps only the label of its record.
//!
//! It takes the master's address and how many workers. For each epoch on its input, all ask for that one, and it prints
//! the epoch once all have it.

use std::{collections::HashMap, env, io, sync::mpsc, thread};

use bytes::Bytes;
use reshuffle_node::{Action, Identity, LinkId, Machine, Outbox, Time, machine::ms, master_link::MasterLink};
use reshuffle_plan::Epoch;
use reshuffle_shell::{Network, security::Security};
use reshuffle_wire::{
    ballot::{FromHolder, ToHolder},
    control::{BallotNumber, GoalProgress, Order, RoleInfo, Term, ToMaster, WorkerInfo, WorkerReport},
    frame::Incarnation,
    patch::Patch,
    record::{HolderSummary, JobRecord, RecordLabel},
};

struct StandIn {
    master: MasterLink,
    holder: HolderSummary,
    report: WorkerReport,
    epoch: Option<Epoch>,
    poll_at: Time,
}

struct Crowd {
    workers: Vec<StandIn>,
    by_link: HashMap<LinkId, usize>,
    records: HashMap<BallotNumber, (JobRecord, RecordLabel)>,
    /// All are sent the same long messages, which take milliseconds to decode.
    last_long: Option<(Bytes, Order)>,
    requests: mpsc::Receiver<Epoch>,
    wanted: Option<Epoch>,
}

impl Crowd {
    fn take(&mut self, worker: usize, patch: &Patch, is_committed: bool) -> &JobRecord {
        let holder = &mut self.workers[worker].holder;
        if !self.records.contains_key(&patch.number()) {
            let held = holder.record.as_ref().map(|label| &self.records[&label.number].0);
            let record = patch.apply(held).expect("it is for the record held");
            let label = RecordLabel::of(&record);
            self.records.insert(patch.number(), (record, label));
        }
        let (record, label) = &self.records[&patch.number()];
        if holder.record.as_ref().is_none_or(|held| held.number <= label.number) {
            holder.record = Some(RecordLabel { is_committed, ..label.clone() });
        }
        record
    }

    fn obey(&mut self, worker: usize, order: &Order) -> Option<FromHolder> {
        match order {
            &Order::Ballot(ToHolder::Ask(_, ballot)) => {
                let holder = &mut self.workers[worker].holder;
                holder.promised = ballot;
                Some(FromHolder::Promised {
                    ballot,
                    record: holder.record.as_ref().map(|label| label.number),
                })
            }
            Order::Ballot(ToHolder::Propose(patch)) => {
                Some(FromHolder::Saved(self.take(worker, patch, false).number))
            }
            Order::Direct(directive) => {
                if let Some(patch) = &directive.record {
                    let decided = &self.take(worker, patch, true).payload;
                    let known = (
                        decided.serial(),
                        decided.roster.version,
                        decided.release.as_ref().map(|it| it.epoch),
                    );
                    let StandIn { report, epoch, .. } = &mut self.workers[worker];
                    (report.release_serial, report.roster_version, *epoch) = known;
                }
                let ready = |goal| GoalProgress { goal, ready: Some(0), ..GoalProgress::default() };
                self.workers[worker].report.progress = directive.goal.map(|goal| ready(goal.id));
                self.report(worker);
                None
            }
            _ => None,
        }
    }

    /// Has the worker report in this turn.
    fn report(&mut self, worker: usize) {
        let StandIn { report, epoch, poll_at, .. } = &mut self.workers[worker];
        report.asking = self.wanted.filter(|_| self.wanted != *epoch);
        (report.has_waiting_trainer, *poll_at) = (report.asking.is_some(), Time::ZERO);
    }
}

impl Machine for Crowd {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        let worker = self.by_link[&link];
        let master = &mut self.workers[worker].master;
        let order = match self.last_long.take_if(|(last, _)| *last == body) {
            Some((_, order)) => {
                master.receive_part(now, link);
                Some(order)
            }
            None => master.receive(now, link, &body, out),
        };
        let Some(order) = order else { return };
        if let Some(vote) = self.obey(worker, &order) {
            self.workers[worker].master.send(&ToMaster::Vote(vote), out);
        }
        if body.len() > 10_000 && matches!(order, Order::Ballot(_)) {
            self.last_long = Some((body, order));
        }
    }

    fn closed(&mut self, now: Time, link: LinkId, _: &mut Outbox) {
        let worker = &mut self.workers[self.by_link[&link]];
        worker.master.closed(now, link);
        worker.poll_at = now;
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        if let Ok(epoch) = self.requests.try_recv() {
            self.wanted = Some(epoch);
            (0..self.workers.len()).for_each(|worker| self.report(worker));
        }
        for (number, it) in self.workers.iter_mut().enumerate().filter(|(_, it)| now >= it.poll_at) {
            let (before, folder_secret) = (out.actions.len(), number as u64);
            let role = || {
                RoleInfo::Worker(WorkerInfo {
                    folder_secret,
                    holder: it.holder.clone(),
                    ..Default::default()
                })
            };
            let has_changed = it.poll_at == Time::ZERO;
            it.poll_at = it.master.poll(now, out, role).min(now + ms(100));
            if has_changed || it.master.repeat_is_due(now) {
                it.master.report(now, &ToMaster::Worker(it.report.clone()), out);
            }
            for action in &out.actions[before..] {
                if let Action::Dial { link, .. } = action {
                    self.by_link.insert(*link, number);
                }
            }
        }
        if let Some(epoch) =
            self.wanted.take_if(|&mut epoch| self.workers.iter().all(|it| it.epoch == Some(epoch)))
        {
            println!("{epoch}");
        }
        now + ms(2)
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, address, count] = Vec::from_iter(env::args()).try_into().expect("give an address and a count");
    let (asker, requests) = mpsc::channel();
    thread::spawn(move || {
        io::stdin().lines().map_while(|line| line.ok()?.parse().ok()).for_each(|epoch| _ = asker.send(epoch));
        std::process::exit(0);
    });
    let stand_in = |number: u32| {
        let identity =
            Identity { name: format!("w{number}"), incarnation: Incarnation(number.wrapping_mul(617)) };
        let master = MasterLink::new(identity, None, vec![address.clone()], Term(0));
        let (holder, report, epoch, poll_at) = Default::default();
        StandIn { master, holder, report, epoch, poll_at }
    };
    let (workers, (by_link, records, last_long, wanted)) =
        ((0..count.parse()?).map(stand_in).collect(), Default::default());
    let mut crowd = Crowd { workers, by_link, records, last_long, requests, wanted };
    Err(Network::new(Security::Loopback)?.run(&mut crowd)?.into())
}
