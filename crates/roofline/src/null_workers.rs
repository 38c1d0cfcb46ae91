//! Workers that speak the real protocol and store nothing. Each has room for the whole stream, and is ready for the next
//! epoch as soon as that has crossed and its repairs are answered.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use reshuffle_node::{HEARTBEAT, LinkId, Machine, Outbox, Time};
use reshuffle_plan::{Needs, SEGMENTS, Stream};
use reshuffle_shell::Network;
use reshuffle_wire::{
    access::Role,
    ballot::{FromHolder, ToHolder},
    control::{Directive, FromMaster, GoalProgress, Order, RoleInfo, ToMaster, WorkerInfo, WorkerReport},
    frame::Incarnation,
    message,
    numbering::Numbering,
    patch::Patch,
    record::{HolderSummary, JobHolder},
    relay::{ACK_BYTES, FromRelay, ToRelay},
    repair::RepairRequest,
};
use rustc_hash::FxHashMap;

use crate::{bench::Bench, company::Company, node::Node};

/// This time only bounds a hang.
const PATIENCE: Duration = Duration::from_secs(120);

/// Sees each message from a relay or a sender, and returns the repairs that its worker should ask for.
pub type Listener<'a> = &'a (dyn Fn(&FromRelay) -> Vec<RepairRequest> + Sync);

#[derive(Default)]
pub struct NullWorkers {
    /// Otherwise they want nothing of the first epoch, which then passes at once.
    pub want_first_epoch: bool,
    /// The workers leave the relays after the first epoch, so the stream is coded for them and never copied to
    /// them. If they never dialled, a new relay would wait a second for them.
    pub are_deaf: bool,
    /// If given, they want only the groups that worker 0 hears.
    pub company: Option<Company>,
    /// Ends [`Self::run`].
    pub stop: AtomicBool,
    pub releases: AtomicU64,
}

impl NullWorkers {
    /// Runs the workers with these numbers on the far host, until they are stopped.
    pub fn run(&self, bench: &Bench, numbers: Range<u32>, threads: usize, listener: Listener) -> Result<()> {
        let run_crowd = |first| {
            let workers = numbers.clone().skip(first).step_by(threads);
            let workers = workers.map(|number| NullWorker { number, ..Default::default() }).collect();
            let mut crowd = Crowd {
                shared: self,
                master_address: bench.master_address(),
                listener,
                workers,
                links: Default::default(),
                beat_at: Time::ZERO,
            };
            let exit = Network::new(bench.security(Role::Worker)?)?.run(&mut crowd)?;
            ensure!(self.stop.swap(true, Ordering::Relaxed), "a null worker failed: {exit}");
            Ok(())
        };
        bench.far.run(|| {
            thread::scope(|scope| {
                let all = Vec::from_iter((0..threads).map(|first| scope.spawn(move || run_crowd(first))));
                all.into_iter().try_for_each(|it| it.join().expect("null workers do not panic"))
            })
        })
    }

    /// Returns at the next release.
    pub fn await_release(&self, nodes: &mut [Node]) -> Result<()> {
        let (before, start) = (self.releases.load(Ordering::Relaxed), Instant::now());
        while self.releases.load(Ordering::Relaxed) == before {
            nodes.iter_mut().try_for_each(Node::ensure_running)?;
            ensure!(start.elapsed() < PATIENCE && !self.stop.load(Ordering::Relaxed), "the job is stuck");
            thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }
}

/// The workers of one thread.
struct Crowd<'a> {
    shared: &'a NullWorkers,
    master_address: String,
    listener: Listener<'a>,
    workers: Vec<NullWorker>,
    /// Each link's worker.
    links: FxHashMap<LinkId, usize>,
    beat_at: Time,
}

#[derive(Default)]
struct NullWorker {
    number: u32,
    master: Option<LinkId>,
    holder: JobHolder,
    /// With the role of those that bring the stream.
    job: Option<(Numbering, Role)>,
    report: WorkerReport,
    upstreams: FxHashMap<LinkId, Upstream>,
    stream_is_over: bool,
    unanswered_repairs: usize,
}

#[derive(Default)]
struct Upstream {
    address: String,
    consumed_bytes: u64,
    acked_bytes: u64,
}

impl NullWorker {
    fn name(&self) -> String {
        format!("w{}", self.number)
    }

    fn hello(&self) -> ToMaster {
        let (folder_secret, holder) = (u64::from(self.number) + 1, HolderSummary::of(&self.holder));
        ToMaster::Hello {
            job: None,
            term_seen: self.holder.promised().term,
            name: self.name(),
            incarnation: Incarnation(self.number + 1),
            role: RoleInfo::Worker(WorkerInfo { folder_secret, holder, ..Default::default() }).into(),
        }
    }

    fn tell(&self, message: ToMaster, out: &mut Outbox) {
        if let Some(master) = self.master {
            out.send(master, &message);
        }
    }

    fn obey(&mut self, order: Order, all: &NullWorkers, out: &mut Outbox) -> Result<()> {
        match order {
            Order::Welcome { run, spec, link, .. } => {
                self.job = Some((
                    Numbering::of(run, &spec),
                    if link.uses_relays() { Role::Relay } else { Role::Sender },
                ));
                self.report.asking.get_or_insert(0);
            }
            Order::Relays(relays) if !self.is_deaf(all) => {
                for address in relays.into_iter().map(|relay| relay.address) {
                    if self.upstreams.values().all(|it| it.address != address) {
                        self.dial(address, out).context("no welcome came")?;
                    }
                }
            }
            Order::Ballot(ballot) => {
                let vote = self.vote(ballot).context("a ballot cannot be accepted")?;
                self.tell(ToMaster::Vote(vote), out);
            }
            Order::Direct(directive) => self.follow(&directive, all, out)?,
            Order::StreamOver { goal } => {
                self.stream_is_over |= self.report.progress.is_some_and(|it| it.goal == goal);
                self.report_if_ready(out);
            }
            Order::Ping { number } => self.tell(ToMaster::Pong { number }, out),
            Order::Refused(line) | Order::WrongJob(line) => bail!(line),
            _ => {}
        }
        Ok(())
    }

    fn is_deaf(&self, all: &NullWorkers) -> bool {
        all.are_deaf && self.report.release_serial > 0
    }

    fn dial(&mut self, address: String, out: &mut Outbox) -> Option<LinkId> {
        let (job, role) = self.job.clone()?;
        let link = out.dial(role, &address);
        out.send(link, &ToRelay::hello_worker(job, self.name(), None));
        self.upstreams.insert(link, Upstream { address, ..Default::default() });
        Some(link)
    }

    fn vote(&mut self, ballot: ToHolder) -> Option<FromHolder> {
        let holder = &mut self.holder;
        Some(match ballot {
            ToHolder::RollCall => FromHolder::Present,
            ToHolder::Fetch => FromHolder::Record(Arc::new(Patch::between(None, holder.record()?))),
            ToHolder::Ask(run, ballot) => {
                FromHolder::Promised { ballot, record: holder.promise(run, ballot).ok()? }
            }
            ToHolder::Propose(patch) => {
                holder.accept(patch.apply(holder.record())?).ok()?;
                FromHolder::Saved(patch.number())
            }
            ToHolder::Commit(_) => return None,
        })
    }

    fn follow(&mut self, directive: &Directive, all: &NullWorkers, out: &mut Outbox) -> Result<()> {
        if let Some(patch) = &directive.record {
            let record = patch.apply(self.holder.record()).context("a record cannot be read")?;
            self.report.release_serial = record.payload.serial();
            self.report.roster_version = record.payload.roster.version;
            self.holder.learn(record);
        }
        if self.is_deaf(all) {
            self.upstreams.drain().for_each(|(link, _)| out.close(link));
        }
        if let Some(goal) =
            directive.goal.filter(|goal| self.report.progress.is_none_or(|it| it.goal != goal.id))
        {
            let wants = goal.stream == Stream::Step || all.want_first_epoch;
            let needs = match all.company.as_ref().zip(self.holder.record()) {
                _ if !wants => Needs::NOTHING,
                Some((company, record)) => company.needs(&record.payload, goal.epoch, &self.name()),
                None => Needs::NO_EXCEPTIONS,
            };
            self.tell(ToMaster::Needs { goal: goal.id, needs }, out);
            (self.report.asking, self.stream_is_over) = (Some(goal.epoch), false);
            self.report.progress =
                Some(GoalProgress { goal: goal.id, segment_limit: SEGMENTS, ..Default::default() });
        }
        self.tell(ToMaster::Worker(self.report.clone()), out);
        Ok(())
    }

    fn report_if_ready(&mut self, out: &mut Outbox) {
        if let Some(progress) = self.report.progress.as_mut().filter(|it| it.ready.is_none())
            && self.stream_is_over
            && self.unanswered_repairs == 0
        {
            progress.ready = Some(0);
            self.tell(ToMaster::Worker(self.report.clone()), out);
        }
    }

    fn consume(&mut self, link: LinkId, body: &[u8], listener: Listener, out: &mut Outbox) -> Result<()> {
        let upstream = self.upstreams.get_mut(&link).context("a message came from nowhere")?;
        let (message, _) = message::decode_head(body)?;
        for request in listener(&message) {
            self.unanswered_repairs += 1;
            out.send(link, &ToRelay::Repair(request));
        }
        upstream.consumed_bytes += match &message {
            FromRelay::Frames => body.len() as u64,
            FromRelay::Announced(blocks) => blocks.iter().map(|it| u64::from(it.block_bytes)).sum(),
            _ => 0,
        };
        if upstream.consumed_bytes >= upstream.acked_bytes + ACK_BYTES {
            upstream.acked_bytes = upstream.consumed_bytes;
            out.send(link, &ToRelay::Consumed { bytes: upstream.consumed_bytes });
        }
        if let FromRelay::Repaired { .. } = message {
            self.unanswered_repairs -= 1;
            self.report_if_ready(out);
        }
        Ok(())
    }
}

impl Machine for Crowd<'_> {
    fn receive(&mut self, _: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        let at = self.links[&link];
        let worker = &mut self.workers[at];
        let outcome = if worker.master == Some(link) {
            let order = message::decode::<FromMaster>(&body).map_err(|error| anyhow!(error));
            let outcome = order.and_then(|it| worker.obey(it.order, self.shared, out));
            self.links.extend(worker.upstreams.keys().map(|&link| (link, at)));
            self.shared.releases.fetch_max(worker.report.release_serial, Ordering::Relaxed);
            outcome
        } else {
            worker.consume(link, &body, self.listener, out)
        };
        outcome.unwrap_or_else(|error| out.fail(error));
    }

    fn closed(&mut self, _: Time, link: LinkId, out: &mut Outbox) {
        let at = self.links.remove(&link);
        match at.map(|at| &mut self.workers[at]) {
            // The master may not be listening yet.
            Some(worker) if worker.job.is_none() => worker.master = None,
            // A relay turns callers away until the master has welcomed it.
            Some(worker) if worker.upstreams.get(&link).is_some_and(|it| it.consumed_bytes == 0) => {
                let again = worker.upstreams.remove(&link).and_then(|it| worker.dial(it.address, out));
                self.links.extend(again.zip(at));
            }
            _ => out.fail("one of its links broke"),
        }
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        if self.shared.stop.load(Ordering::Relaxed) {
            out.fail("stopped");
        }
        if now >= self.beat_at {
            self.beat_at = now + HEARTBEAT;
            for (at, worker) in self.workers.iter_mut().enumerate() {
                if worker.master.is_some() {
                    worker.tell(ToMaster::Worker(worker.report.clone()), out);
                } else {
                    self.links.insert(*worker.master.insert(out.dial_master(&self.master_address)), at);
                    worker.tell(worker.hello(), out);
                }
            }
        }
        self.beat_at
    }
}
