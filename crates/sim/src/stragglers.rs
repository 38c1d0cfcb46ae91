//! Jobs under a cap whose workers take turns at having a slow port, so that the link runs on for much of the time.

use std::time::Duration;

use reshuffle_node::Memory;
use reshuffle_plan::{SampleId, SchemeKind, grid::CorpusChange};
use reshuffle_store::File;

use crate::{
    corpus::MemoryCorpus,
    faults::Fault,
    judge::{Verdict, ensure},
    network::{End, Host},
    random::Random,
    scenario::{FaultMix, Scenario},
    trace::Trace,
    world::World,
};

/// From here on, some workers are behind at the end of most streams. One job in four has no fault besides.
pub const FIRST_STRAGGLERS_SEED: u64 = 27_000_000_000;

/// From here on there is no fault, but one worker's syncs are slow, and the next stream would overflow its queue.
pub const FIRST_FULL_QUEUES_SEED: u64 = 27_900_000_000;

/// So that a worker's queue is full at 8 MiB.
pub const RELAY_MEMORY: Memory = Memory { bytes: 16 << 20 };

/// About what a step of `ring` takes at the cap.
const STEP: Duration = Duration::from_secs(1);

/// A worker that is behind works its room out from rough sizes, and may give up a copy or two for that.
const EXTRA_BYTES_DIVISOR: u64 = 50;

impl Scenario {
    /// Disks have room for a whole step ahead.
    pub fn full_queues(random: &mut Random) -> Self {
        let mut scenario = Self::plain(MemoryCorpus::new(vec![500_000; 6 * 34], u32::MAX), 6, random);
        scenario.link.bits_per_second = Some(2_000_000_000);
        scenario.workers.iter_mut().for_each(|worker| worker.own_spare = Some(3.5));
        let (longest_delay, longest_training) = (Duration::from_millis(1), Duration::from_millis(20));
        let faults_last = (Duration::from_secs(60), 2);
        Self {
            has_stragglers: true,
            has_one_slow_disk: true,
            relays: 1,
            longest_delay,
            longest_training,
            faults_last,
            ..scenario
        }
    }

    pub fn stragglers(random: &mut Random) -> Self {
        use Fault::*;
        let members = if random.one_in(20) { 17 } else { 5 + random.below(4) };
        let is_calm = random.one_in(4);
        let sizes = if is_calm { 2000..random.pick(&[2001, 3000]) } else { 100..random.pick(&[101, 400]) };
        let sizes = (0..members * 30 + random.below(20)).map(|_| random.within(sizes.clone())).collect();
        let mut scenario = Self::plain(MemoryCorpus::new(sizes, u32::MAX), members, random);
        let step_bits = 8 * (scenario.spec.sizes.bytes() / 6 + 60 * scenario.spec.sizes.samples());
        scenario.link.bits_per_second = Some(step_bits / STEP.as_secs());
        scenario.spec.spare = random.pick(&[2.0, 2.5, 3.0]);
        scenario.longest_training = random.millis(20..400);
        scenario.has_stragglers = true;
        if is_calm {
            return scenario;
        }
        scenario.members -= random.below(2);
        scenario.spec.scheme =
            if random.one_in(4) { random.pick(&SchemeKind::ALL) } else { SchemeKind::Ring };
        scenario.link.loss.rate = if random.one_in(16) { 0.05 } else { 0.0 };
        let slice_bytes = scenario.spec.sizes.bytes() / scenario.members as u64;
        match random.below(8) {
            0 => scenario.workers[0].own_spare = Some(random.pick(&[0.0, 1.0])),
            1 => scenario.workers[0].disk_bytes = Some(slice_bytes * random.pick(&[11, 20, 33]) / 10),
            _ => {}
        }
        let likeliest = [KillMaster, KillTrainer, KillTrainer, Kill, Reset, FlipBytes, Wipe, Leave, Join];
        let mut faults = Vec::from_iter((0..random.below(4)).map(|_| random.pick(&Fault::ALL)));
        faults.push(random.pick(&likeliest));
        Self {
            fault_mix: FaultMix::Random,
            faults,
            masters: random.pick(&[1, 2]),
            shares_a_ledger: random.one_in(2),
            disks_lag: random.one_in(4),
            evict_after: Duration::from_secs(random.pick(&[4, 3600, 3600])),
            fault_gap: random.millis(300..4000),
            faults_last: (Duration::from_secs(60), 7),
            ..scenario
        }
    }
}

/// What befalls a job in the middle of its second step.
#[derive(Clone, Copy, Default)]
pub struct Upsets {
    /// The first worker's port stands still until the link has sent all of the next step.
    pub has_a_straggler: bool,
    /// A few of that worker's samples go bad, so it has to fetch.
    pub has_damage: bool,
    /// Two steps' time later, every other worker restarts.
    pub has_restarts: bool,
    /// At that time, the master restarts.
    pub has_a_new_master: bool,
    /// The job has readers, and dropped a sample some epochs ago.
    pub has_an_old_drop: bool,
}

fn releases(count: usize) -> impl Fn(&World) -> bool {
    move |world| world.judge.link.payload_by_release.len() >= count
}

/// A job with no fault, whose disks have room for a whole step ahead.
fn job_after_its_first_step(has_an_old_drop: bool) -> Result<World, String> {
    let mut scenario =
        Scenario::plain(MemoryCorpus::new(vec![2000; 320], u32::MAX), 8, &mut Random::new(0, "run on"));
    (scenario.link.bits_per_second, scenario.fault_mix) = (Some(1_000_000), FaultMix::Random);
    (scenario.relays, scenario.longest_training) = (1, Duration::from_millis(20));
    scenario.workers.iter_mut().for_each(|worker| worker.own_spare = Some(3.5));
    if has_an_old_drop {
        scenario.spec = scenario.spec.clone().with_readers(8);
        scenario.spec.scheme = SchemeKind::Grid;
    }
    let mut world = World::new(scenario, 0, Trace::default());
    world.launcher.borrow_mut().restless = false;
    if has_an_old_drop {
        ensure!(world.run_until(world.now + 60 * STEP, releases(1))?, "script: no epoch was released");
        world.request_change(Host::Master(0), CorpusChange::Drop([SampleId(0)].into_iter().collect()));
        ensure!(world.run_until(world.now + 60 * STEP, releases(4))?, "script: no epoch follows the drop");
    }
    ensure!(world.run_until(world.now + 60 * STEP, releases(2))?, "script: no step was released");
    Ok(world)
}

/// A worker has its slice before its trainer asks, and turns ahead. Some of that slice goes bad, its hashes expire, and the
/// master restarts. The worker must mend the slice before it tells the new master that it is ready.
pub fn restart_the_master_over_old_hashes() -> Verdict {
    let mut world = job_after_its_first_step(false)?;
    world.pause(Host::Trainer(1, 0), world.now + 3 * STEP / 2);
    world.run_for(STEP / 2)?;
    world.network.cut(Host::Relay(0), Host::Worker(0), world.now + 9 * STEP);
    world.run_for(3 * STEP)?;
    ensure!(world.judge.link.run_on_bytes.0 > 50_000, "script: the link has not run on");
    let disk = world.folders[1].disk.clone();
    (0..24).for_each(|it| world.judge.damage(1, || disk.flip_byte(File::Data, 11_000 * it)));
    ensure!(world.judge.check_ready_and_intact(1).is_err(), "script: the damage has missed the slice");
    world.stop(Host::Master(0), STEP / 10, true);
    world.run_for(5 * STEP)?;
    world.judge.check_ready_and_intact(1)?;
    ensure!(world.run_until(world.now + 60 * STEP, releases(4))?, "stuck: no epoch follows");
    Ok(())
}

/// Returns the bytes of packets from the second step to two releases later.
pub fn bytes_around_a_run_on(upsets: Upsets) -> Result<u64, String> {
    let mut world = job_after_its_first_step(upsets.has_an_old_drop)?;
    let released = world.judge.link.payload_by_release.len();
    world.run_for(STEP / 2)?;
    if upsets.has_damage {
        let disk = world.folders[0].disk.clone();
        (0..12).for_each(|it| world.judge.damage(0, || disk.flip_byte(File::Data, 23_000 * it)));
    }
    if upsets.has_a_straggler {
        world.network.cut(Host::Relay(0), Host::Worker(0), world.now + 5 * STEP / 2);
    }
    world.run_for(2 * STEP)?;
    let has_run_on = world.judge.link.run_on_bytes.0 > 50_000;
    ensure!(has_run_on || !upsets.has_a_straggler, "script: the link has not run on");
    if upsets.has_restarts {
        (1..8).for_each(|worker| world.stop(Host::Worker(worker), STEP / 10, true));
    }
    if upsets.has_a_new_master {
        world.stop(Host::Master(0), STEP / 10, true);
    }
    ensure!(world.run_until(world.now + 60 * STEP, releases(released + 2))?, "stuck: no epoch follows");
    let totals = &world.judge.link.payload_by_release;
    Ok(totals[released + 1] - totals[released - 1])
}

impl World {
    /// Between two releases, about one worker in five takes two to three steps' time for what a step brings it.
    /// In a job with faults that is one of them, which lasts until the last slowed packet has come.
    pub fn delay_a_straggler(&mut self, from: End, bytes: usize) {
        let Scenario { has_stragglers: true, members, relays, ref spec, .. } = self.scenario else { return };
        let (Host::Relay(_), Host::Worker(worker)) = (from.host, from.peer) else { return };
        let random = &mut Random::new(spec.seed ^ self.releases() << 8 ^ worker as u64, "stragglers");
        let is_over = self.injection.is_over && self.scenario.fault_mix != FaultMix::None;
        if !self.scenario.has_one_slow_disk && self.releases() > 0 && !is_over && random.one_in(5) {
            let intake_bytes = (spec.sizes.bytes() + 100 * spec.sizes.samples()) / (members * relays) as u64;
            let takes = STEP.mul_f64(random.pick(&[2.0, 3.0]) * bytes as f64 / intake_bytes as f64);
            let arrives_at = self.network.slow_down(self.now, from.other(), takes);
            if self.scenario.fault_mix != FaultMix::None {
                self.injection.repaired_at = self.injection.repaired_at.max(arrives_at);
            }
        }
    }

    /// With no cap the link never runs on, so that job's bytes are the measure. With several legs they depend on the cap itself.
    pub fn check_what_stragglers_cost(&self, seed: u64) -> Verdict {
        let mut scenario = Scenario { has_stragglers: false, ..self.scenario.clone() };
        scenario.link.bits_per_second = None;
        let (mut plain, totals) =
            (World::new(scenario, seed, Trace::default()), &self.judge.link.payload_by_release);
        let has_caught_up = |it: &World| it.judge.link.payload_by_release.len() >= totals.len();
        ensure!(
            plain.run_until(self.now + 60 * STEP, has_caught_up)?,
            "stuck: without its cap the job stands still"
        );
        let [sent, needed] =
            [totals, &plain.judge.link.payload_by_release].map(|it| it[totals.len() - 1] - it[0]);
        ensure!(
            sent <= needed + needed / EXTRA_BYTES_DIVISOR,
            "stragglers: steps took {sent} bytes of packets, and {needed} where the link did not run on"
        );
        Ok(())
    }
}
