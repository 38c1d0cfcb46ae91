//! Large jobs between peers in which a quarter of the machines fall silent together, just as an exchange begins.

use std::time::Duration;

use reshuffle_node::Vitals;
use reshuffle_plan::SchemeKind;
use reshuffle_wire::peer::PeerSettings;

use crate::{
    corpus::MemoryCorpus,
    judge::ensure,
    limits::FOR_GOOD,
    network::Host,
    random::Random,
    scenario::{FaultMix, Scenario},
    trace::Trace,
    world::World,
};

const SAMPLE_BYTES: u64 = 100;
/// In smaller jobs a slice has a sample for each worker, and comes from about two thirds of them.
const MOST_SLICE_SAMPLES: usize = 256;
const LOOK_EVERY: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(300);
/// Outlasts every wait for a silent node.
const PAUSE: Duration = Duration::from_secs(16);

/// The machines that fall silent: a quarter of the workers, with their trainers, and a quarter of the senders.
#[derive(Clone, Copy, Debug)]
pub struct Rack {
    /// In the whole job.
    pub workers: usize,
    /// Otherwise they follow each other in the membership.
    pub is_scattered: bool,
    pub has_the_leader: bool,
}

/// What the time from one release to the next has cost.
#[derive(Debug)]
pub struct Period {
    pub lasts: Duration,
    pub bytes_from_senders: u64,
}

impl Rack {
    fn has(self, number: usize, of: usize) -> bool {
        if self.is_scattered { number % 4 == 1 } else { (of / 4..of / 2).contains(&number) }
    }

    /// A job that has just made its second release.
    fn job(self, evict_after: Duration, peers: PeerSettings) -> Result<World, String> {
        let sizes = vec![SAMPLE_BYTES; self.workers * self.workers.min(MOST_SLICE_SAMPLES)];
        let random = &mut Random::new(0, "lost rack");
        let mut scenario = Scenario::plain(MemoryCorpus::new(sizes, u32::MAX), self.workers, random);
        scenario.workers.iter_mut().for_each(|worker| (worker.ranks, worker.discards_as_read) = (1, false));
        (scenario.link.peers, scenario.spec.scheme) = (Some(peers), SchemeKind::Lookahead);
        let scenario = Scenario {
            fault_mix: FaultMix::Random,
            job: Some("job".parse().expect("that is a name")),
            masters: 3,
            shares_a_ledger: false,
            senders: 16,
            relays: 0,
            first_epoch: 0,
            evict_after,
            longest_delay: Duration::from_millis(2),
            longest_training: Duration::from_millis(20),
            ..scenario
        };
        let mut world = World::new(scenario, 0, Trace::default());
        world.launcher.borrow_mut().restless = false;
        for _ in 0..2 {
            world.next_period()?;
        }
        Ok(world)
    }

    fn silence(self, world: &mut World, lasts: Duration) {
        let senders = world.scenario.senders;
        let workers = (0..self.workers).filter(|&it| self.has(it, self.workers));
        let hosts = (workers.flat_map(|it| [Host::Worker(it), Host::Trainer(it, 0)]))
            .chain((0..senders).filter(|&it| self.has(it, senders)).map(Host::Sender))
            .chain(world.leader.filter(|_| self.has_the_leader));
        hosts.for_each(|host| world.pause(host, world.now + lasts));
    }

    /// The rack's workers stay members. Returns how long it is until all others hold their next slices.
    pub fn wait_for_slices(self) -> Result<Duration, String> {
        let mut world = self.job(FOR_GOOD, PeerSettings::default())?;
        self.silence(&mut world, FOR_GOOD);
        let is_whole = |world: &World, worker| {
            let machine = world.processes[&Host::Worker(worker)].machine.as_ref();
            let Some(Vitals::Follower(follower)) = machine.and_then(|it| it.vitals(world.now)) else {
                return false;
            };
            let report = follower.worker.filter(|it| it.release_serial == world.releases());
            report.and_then(|it| it.progress).is_some_and(|it| it.held_samples == it.slice_samples)
        };
        let lost_at = world.now;
        world.run_for(Duration::from_secs(1))?;
        ensure!(!is_whole(&world, 0), "script: the exchange was over before the loss");
        while !(0..self.workers).all(|it| self.has(it, self.workers) || is_whole(&world, it)) {
            ensure!(world.now < lost_at + PATIENCE, "stuck: the slices are not whole");
            world.run_for(LOOK_EVERY)?;
        }
        Ok(world.now - lost_at)
    }

    /// The rack's workers are evicted as soon as may be. Returns how long it is until the others' next epoch.
    pub fn wait_for_an_epoch(self) -> Result<Duration, String> {
        let mut world = self.job(Duration::from_secs(3), PeerSettings::default())?;
        self.silence(&mut world, FOR_GOOD);
        Ok(world.next_period()?.lasts)
    }

    /// No machine falls silent, but the first worker reaches none outside the rack. Returns how long it is until the next epoch.
    pub fn wait_behind_a_cut(self) -> Result<Duration, String> {
        let mut world = self.job(FOR_GOOD, PeerSettings::default())?;
        for owner in (1..self.workers).filter(|&it| !self.has(it, self.workers)) {
            world.network.wall_off(Host::Worker(0), Host::Worker(owner), world.now + FOR_GOOD);
        }
        Ok(world.next_period()?.lasts)
    }

    /// Returns the period before a pause of the rack, and the three after the one that it falls into.
    pub fn periods_around_a_pause(self) -> Result<(Period, Vec<Period>), String> {
        // The cap makes an exchange take seconds, so that chance has little part in a period.
        let mut world =
            self.job(FOR_GOOD, PeerSettings { bits_per_second: Some(400 * self.workers as u64) })?;
        let before = world.next_period()?;
        self.silence(&mut world, PAUSE);
        ensure!(world.next_period()?.bytes_from_senders > 0, "script: no owner was given up");
        Ok((before, (0..3).map(|_| world.next_period()).collect::<Result<_, _>>()?))
    }
}

impl World {
    fn next_period(&mut self) -> Result<Period, String> {
        let (began, releases, bytes) = (self.now, self.releases(), self.judge.link.payload_bytes);
        ensure!(self.run_until(began + PATIENCE, |it| it.releases() > releases)?, "stuck: no epoch follows");
        Ok(Period { lasts: self.now - began, bytes_from_senders: self.judge.link.payload_bytes - bytes })
    }
}
