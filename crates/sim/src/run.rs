//! One seed from start to end, and many seeds.

use std::{
    collections::BTreeMap,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    time::Duration,
};

use rayon::prelude::*;
use reshuffle_marks::{Marks, mark};
use reshuffle_node::Time;

use crate::{
    corpus::SLOW_FETCH_TAKES,
    faults::Fault,
    judge::{Verdict, ensure},
    network::Host,
    scenario::{FaultMix, OVERHEAD_BYTES, Scenario},
    trace::Trace,
    world::World,
};

/// Once the faults have ended, so many more epochs must be released and read, each within this time.
const EPOCHS_TO_FINISH: u64 = 2;
const EPOCH_DEADLINE: Duration = Duration::from_secs(120);

/// Beyond that time, lost datagrams that are sent again must have taken one part in so many of the cap all along.
/// Senders leave up to half of it to requests, announcements and pings.
const CAP_PER_RESENT_BYTE: u64 = 3;
/// And some must cross in each such time, or what they have earned could be spent on a standstill.
const RESENDS_CROSS_EVERY: Duration = Duration::from_secs(5);

/// What a master's crash may cause to be sent twice, however many senders and relays there are.
const RESENT_BYTES_A_CRASH: u64 = 96 << 10;

/// Under half of what it would take if the slow owner were waited for.
const PERIOD_WITH_A_SLOW_OWNER_S: f64 = 50.0;

/// The most seeds that a search runs side by side.
const LONGEST_BATCH: u64 = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The hash of every message and the time that it arrived.
    pub fingerprint: u64,
    pub releases: u64,
    pub simulated: Duration,
    pub faults: BTreeMap<Fault, u64>,
    /// The situations that arose.
    pub marks: Marks,
}

#[derive(Debug, Default)]
pub struct Sweep {
    /// The sum of the seeds that passed.
    pub total: Outcome,
    pub failures: BTreeMap<u64, String>,
}

/// On failure, the promise that was broken and how.
pub fn run(seed: u64) -> Result<Outcome, String> {
    run_job(seed, seed)
}

/// Runs one seed's job with the delays and faults of another.
fn run_job(job: u64, seed: u64) -> Result<Outcome, String> {
    catch_unwind(AssertUnwindSafe(|| play(job, seed, Trace::default()))).unwrap_or_else(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(format!("panic: {}", text.unwrap_or_default()))
    })
}

/// Runs one seed's job with the delays and faults of `seed`, printing every message and fault.
pub fn replay(job: u64, seed: u64) -> Result<Outcome, String> {
    println!("{}", Scenario::draw(job));
    play(job, seed, Trace::printing())
}

/// Runs one seed's job with the delays and faults of each of the `courses`. Returns the first breach.
pub fn breach_in_other_courses(job: u64, courses: Range<u64>) -> Option<String> {
    let breach = |seed| Some(format!("course {seed}: {}", play(job, seed, Trace::default()).err()?));
    courses.into_par_iter().find_map_first(breach)
}

pub fn sweep(seeds: Range<u64>) -> Sweep {
    let outcomes: Vec<_> = seeds.into_par_iter().map(|seed| (seed, run(seed))).collect();
    let mut sweep = Sweep::default();
    for (seed, outcome) in outcomes {
        match outcome {
            Ok(outcome) => sweep.total.add(outcome),
            Err(breach) => drop(sweep.failures.insert(seed, breach)),
        }
    }
    sweep
}

/// The first of these seeds that fails, or in which all of these marks are hit, with its outcome. Each runs its own
/// job, unless one is given.
pub fn find(
    job: Option<u64>,
    seeds: Range<u64>,
    marks: &[impl AsRef<str> + Sync],
) -> Option<(u64, Result<Outcome, String>)> {
    let ends_the_search = |(_, outcome): &(u64, Result<Outcome, String>)| {
        outcome.as_ref().ok().is_none_or(|it| marks.iter().all(|mark| it.marks.contains(mark.as_ref())))
    };
    // Each batch is as long as all before it, so the first seed runs alone.
    let mut start = seeds.start;
    while start < seeds.end {
        let end = seeds.end.min(start + (start - seeds.start).clamp(1, LONGEST_BATCH));
        let run = |seed| (seed, run_job(job.unwrap_or(seed), seed));
        let found = (start..end).into_par_iter().map(run).find_first(ends_the_search);
        if found.is_some() {
            return found;
        }
        start = end;
    }
    None
}

impl Outcome {
    fn add(&mut self, other: Self) {
        self.fingerprint ^= other.fingerprint;
        self.releases += other.releases;
        self.simulated += other.simulated;
        self.marks.extend(other.marks);
        for (fault, count) in other.faults {
            *self.faults.entry(fault).or_default() += count;
        }
    }
}

fn play(job: u64, seed: u64, trace: Trace) -> Result<Outcome, String> {
    reshuffle_marks::take();
    let mut world = World::new(Scenario::draw(job), seed, trace);
    let began = world.now;
    world.run_until_faults_have_ended()?;
    world.finish()?;
    if world.scenario.fault_mix != FaultMix::Random {
        world.await_the_figures()?;
    }
    mark!("the job has no faults", world.scenario.fault_mix == FaultMix::None);
    mark!("only the master crashes", world.scenario.fault_mix == FaultMix::MasterCrashes);
    match world.scenario.fault_mix {
        FaultMix::None if world.scenario.has_stragglers && world.scenario.is_one_pass() => {
            check_the_accounts(&world).and(world.check_what_stragglers_cost(seed))?
        }
        FaultMix::None => check_the_accounts(&world).and(world.scenario.check_the_stores_reads())?,
        FaultMix::MasterCrashes => check_nothing_was_resent(&world, seed)?,
        FaultMix::SlowOwner => check_what_a_slow_owner_cost(&world)?,
        FaultMix::Random if world.scenario.slow_sender.is_some() => check_what_a_slow_sender_cost(&world)?,
        FaultMix::Random if world.scenario.has_one_loss => check_what_one_loss_cost(&world)?,
        FaultMix::Random => {}
    }
    let (fingerprint, releases) = (world.trace.fingerprint, world.releases());
    Ok(Outcome {
        fingerprint,
        releases,
        simulated: world.now - began,
        faults: world.injection.counts,
        marks: reshuffle_marks::take(),
    })
}

/// Each packet counts once, towards the release that it was sent for. The last one's count may be on its way.
fn check_the_accounts(world: &World) -> Verdict {
    let record = &world.ledger_stores[0].saved.as_ref().ok_or("there is no record")?.logbook;
    // Such a job's workers may fetch and copy as a period ends, which each node hears of a little later.
    let never_rests = world.scenario.link.peers.is_some() && !world.scenario.is_one_pass();
    let mut recorded = 0;
    for (figures, &sent) in record.epochs.iter().rev().skip(1).rev().zip(&world.judge.link.payload_by_release)
    {
        recorded += figures.payload_bytes;
        let as_heard = world.judge.link.payload_by_serial.range(..=figures.serial).map(|it| it.1).sum();
        let sent = if never_rests { as_heard } else { sent };
        ensure!(
            recorded == sent,
            "accounts: up to epoch {} senders sent {sent} bytes of packets, and the record has {recorded}",
            figures.epoch
        );
    }
    let recorded = Vec::from_iter(record.epochs.iter().map(|figures| figures.peer_bytes));
    for (period, &bytes) in recorded.iter().enumerate().rev().skip(1) {
        let received = world.judge.peers.received_by_release.get(&period).copied().unwrap_or(0);
        ensure!(
            bytes == received,
            "accounts: workers got {received} bytes from each other in period {period}, and the record has {bytes}"
        );
    }
    let sent = &world.judge.peers.bytes_by_release;
    let ended = recorded.len() - usize::from(world.judge.link.open.is_some());
    ensure!(
        recorded[..ended] == *sent || never_rests,
        "accounts: workers sent each other {sent:?} bytes, and the record has {recorded:?}"
    );
    Ok(())
}

/// Some time, and no more from the senders than it had to give.
fn check_what_a_slow_owner_cost(world: &World) -> Verdict {
    let record = &world.ledger_stores[0].saved.as_ref().ok_or("there is no record")?.logbook;
    let (spec, members) = (&world.scenario.spec, world.scenario.members as u64);
    let readers = spec.grid.as_ref().map_or(members, |grid| grid.readers.into());
    let slice_bytes = spec.sizes.bytes() * readers.div_ceil(members) / readers;
    let totals = world.judge.link.payload_by_release.windows(2);
    for (figures, totals) in record.epochs.iter().skip(1).zip(totals) {
        let (epoch, period_s, sent) = (figures.epoch, figures.period_s, totals[1] - totals[0]);
        ensure!(
            period_s <= PERIOD_WITH_A_SLOW_OWNER_S && sent <= slice_bytes,
            "a slow owner: epoch {epoch} took {period_s:.0} s, and {sent} bytes from senders for slices of {slice_bytes}"
        );
    }
    Ok(())
}

/// No epoch waits for an answer of the slow sender.
fn check_what_a_slow_sender_cost(world: &World) -> Verdict {
    let record = &world.ledger_stores[0].saved.as_ref().ok_or("there is no record")?.logbook;
    for figures in &record.epochs {
        let (epoch, period_s) = (figures.epoch, figures.period_s);
        ensure!(
            period_s < SLOW_FETCH_TAKES.as_secs_f64(),
            "a slow sender: epoch {epoch} took {period_s:.0} s"
        );
    }
    Ok(())
}

/// Beyond the first pass, senders send at most a tenth of a slice. What the lost worker had for two epochs in a row
/// comes on top, twice: until its next owner has copied it no peer has it, and then both may fetch it.
fn check_what_one_loss_cost(world: &World) -> Verdict {
    let Some((worker, epoch)) = world.injection.loss else { return Ok(()) };
    let spec = &world.scenario.spec;
    let mut layout = reshuffle_plan::layout(spec, &world.scenario.first_members());
    // The next release may have been under way.
    let [before, slice, next] = [epoch - 1, epoch, epoch + 1].map(|it| layout.slice(it, worker as u32));
    let shared = |other: &Vec<_>| slice.iter().filter(|&sample| other.contains(sample)).count() as u64;
    let allowed = slice.len() as u64 / 10 + 2 * shared(&before).max(shared(&next));
    let sent = world.judge.link.payload_bytes.saturating_sub(spec.sizes.bytes()) / spec.sizes.largest();
    ensure!(sent <= allowed, "refill: one loss took {sent} samples from senders, and {allowed} are allowed");
    Ok(())
}

fn check_nothing_was_resent(faulty: &World, seed: u64) -> Verdict {
    let scenario = Scenario { faults: Vec::new(), ..faulty.scenario.clone() };
    let mut faultless = World::new(scenario, seed, Trace::default());
    faultless.run_until_faults_have_ended()?;
    faultless.finish()?;
    let crashes: u64 = faulty.injection.counts.values().sum();
    let mut totals =
        faulty.judge.link.payload_by_release.iter().zip(&faultless.judge.link.payload_by_release);
    let (&sent, &needed) = totals.next_back().ok_or("no epoch was released")?;
    ensure!(
        sent <= needed + crashes * RESENT_BYTES_A_CRASH,
        "promise 4: {sent} bytes were sent with {crashes} master crashes, and {needed} with none"
    );
    Ok(())
}

impl World {
    pub fn releases(&self) -> u64 {
        self.launcher.borrow().releases
    }

    /// Whether `done` came true before the deadline.
    pub fn run_until(&mut self, deadline: Time, done: impl Fn(&Self) -> bool) -> Result<bool, String> {
        while !done(self) && self.now < deadline {
            self.step()?;
        }
        Ok(done(self))
    }

    pub fn run_with_faults(&mut self) -> Verdict {
        let (lasts, releases) = self.scenario.faults_last;
        self.run_until(self.now + lasts, |world| world.releases() >= releases).map(drop)
    }

    fn run_until_faults_have_ended(&mut self) -> Verdict {
        self.run_with_faults()?;
        self.injection.is_over = true;
        self.outlast_the_breakdown()?;
        self.launcher.borrow_mut().restless = false;
        // Epochs that go by while a fault wears off prove nothing, and only make the seed slow.
        self.launcher.borrow_mut().resting = true;
        self.run_until(self.injection.repaired_at, |_| false)?;
        self.launcher.borrow_mut().resting = false;
        Ok(())
    }

    pub fn finish(&mut self) -> Verdict {
        self.note(format_args!("all faults have ended"));
        let deadline = EPOCH_DEADLINE * self.scenario.slowdown;
        for _ in 0..EPOCHS_TO_FINISH {
            let (before, began) = (self.releases(), self.now);
            let sent = (self.judge.link.payload_bytes, self.judge.link.blocks);
            let resent_bytes = self.judge.link.resent_bytes;
            let is_whole = |world: &Self| world.releases() > before || !world.launcher.borrow().is_filling;
            let is_whole = self.run_until(began + deadline, is_whole)?
                || self.run_while_resends_fill_the_link(began, resent_bytes, is_whole)?;
            ensure!(is_whole, "stuck: all faults have ended, but the slices of an early start are not whole");
            // Two streams lie between an early release and a normal one. Where a pass is long, the first is allowed one.
            let filling = (self.now - began).min(self.scenario.long_pass.unwrap_or_default());
            let is_released = |world: &Self| world.releases() > before;
            let is_released = self.run_until(began + filling + deadline, is_released)?
                || self.run_while_repeats_cross(sent, is_released)?
                || self.run_while_resends_fill_the_link(began, resent_bytes, is_released)?;
            ensure!(is_released, "stuck: all faults have ended, but no epoch is released");
        }
        let before = self.releases();
        let is_over = |world: &Self| world.releases() > before || world.all_have_read();
        let was_read = self.run_until(self.now + deadline, is_over)?;
        ensure!(was_read, "stuck: all faults have ended, but a trainer cannot read its slice");
        Ok(())
    }

    /// A release's figures are saved just after it is announced.
    fn await_the_figures(&mut self) -> Verdict {
        let are_saved = |world: &Self| {
            let saved = world.ledger_stores[0].saved.as_ref();
            saved.is_some_and(|it| it.logbook.epochs.last().is_some_and(|it| it.serial == world.releases()))
        };
        self.run_until(self.now + 2 * self.scenario.longest_save, are_saved).map(drop)
    }

    /// The cap is chosen for one pass. But the rest of an epoch may give a sample to each of far more members than the
    /// corpus has samples, and on so slow a link their pings take half of it. Only what has crossed since the link's
    /// counts were `sent` earns time, so a job that is stuck earns none. A rest that is already released can have
    /// repeats to come only after an early start.
    fn run_while_repeats_cross(
        &mut self,
        sent: (u64, u64),
        done: impl Fn(&Self) -> bool,
    ) -> Result<bool, String> {
        let saved =
            self.leader.and_then(|leader| self.ledger_store(leader).saved.clone()).unwrap_or_default();
        let was_early = saved.logbook.epochs.last().is_some_and(|it| it.filling_s > 0.0);
        let state = saved.holder.record().map(|it| &it.payload).filter(|state| {
            saved.logbook.course.jump.as_ref().is_some_and(|it| it.checkpoint.is_some())
                || was_early && state.release.as_ref().is_some_and(|it| it.checkpoint.is_some())
        });
        let (Some(state), Some(cap)) = (state, self.scenario.link.bits_per_second) else { return Ok(false) };
        let repeats = u64::from(state.roster.members.count()).saturating_sub(state.spec.sizes.samples());
        let began = self.now;
        loop {
            let link = &self.judge.link;
            let bytes = (link.payload_bytes - sent.0).min(repeats * state.spec.sizes.largest())
                + (link.blocks - sent.1).min(repeats) * OVERHEAD_BYTES;
            let deadline = began + Duration::from_secs(2 * 8 * bytes / cap);
            if self.now >= deadline || self.run_until(deadline, &done)? {
                return Ok(done(self));
            }
        }
    }

    /// The cap is chosen for one pass, but loss outlasts the faults, and a lost datagram may go again to each of many
    /// workers. This adds nothing to a deadline. It is another one, from the same start `began`, and is the later only
    /// where the link was full of such copies. Each counts once, up to one corpus a worker, so a loop earns no time.
    fn run_while_resends_fill_the_link(
        &mut self,
        began: Time,
        resent_bytes: u64,
        done: impl Fn(&Self) -> bool,
    ) -> Result<bool, String> {
        let Scenario { link, fabric, spec, workers, .. } = &self.scenario;
        let loses = link.loss.rate > 0.0 || fabric.loses_runs.is_some();
        let Some(cap) = link.bits_per_second.filter(|_| loses) else { return Ok(false) };
        let pass_bytes = spec.sizes.bytes() + 2 * OVERHEAD_BYTES * spec.sizes.samples();
        let (most_bytes, mut last_bytes) = (workers.len() as u64 * pass_bytes, None);
        loop {
            let bytes = (self.judge.link.resent_bytes - resent_bytes).min(most_bytes);
            mark!("resent datagrams take an epoch past its usual deadline", !done(self));
            let deadline = began + Duration::from_secs(CAP_PER_RESENT_BYTE * 8 * bytes / cap);
            if self.now >= deadline
                || last_bytes.replace(bytes) == Some(bytes)
                || self.run_until(deadline.min(self.now + RESENDS_CROSS_EVERY), &done)?
            {
                return Ok(done(self));
            }
        }
    }

    pub fn all_have_read(&self) -> bool {
        let launcher = self.launcher.borrow();
        (0..self.folders.len()).all(|worker| {
            let name = Host::Worker(worker).to_string();
            self.scenario.trainers(worker).all(|trainer| launcher.unread(trainer, &name).is_none())
        })
    }
}
