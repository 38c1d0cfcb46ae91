//! Large jobs in which many senders, relays or masters fall silent at once. The wait must not grow with their number.

use std::time::Duration;

use crate::{
    corpus::MemoryCorpus,
    judge::ensure,
    limits::{A_WHILE, FOR_GOOD},
    network::Host,
    processes::RESTART_AFTER,
    random::Random,
    scenario::{FaultMix, Scenario},
    trace::Trace,
    world::World,
};

const LEASE: Duration = Duration::from_secs(5);
const WORKERS: usize = 24;
/// Or relays, where those run.
const SENDERS: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Transport {
    Relays,
    Multicast,
    Peers,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Loss {
    /// A quarter of the senders and relays.
    Senders,
    /// Those are cut off only from the workers, so the master still lists them.
    SendersWays,
    /// The leader and the 11 that are listed after it, of 16.
    Masters { has_etcd: bool },
    /// Those masters, and a quarter of the senders and relays.
    Both { has_etcd: bool },
}

/// The loss comes as the first epoch's stream runs, or else as a worker has lost its disk in a later one. Returns the
/// time until the next release.
pub fn wait_after(
    loss: Loss,
    transport: Transport,
    is_in_first_epoch: bool,
    seed: u64,
) -> Result<Duration, String> {
    let mut world = World::new(job(loss, transport, seed), seed, Trace::default());
    world.launcher.borrow_mut().restless = false;
    let has_begun = |it: &World| it.judge.link.payload_bytes > 0 && (is_in_first_epoch || it.releases() == 2);
    ensure!(world.run_until(world.now + 4 * A_WHILE, has_begun)?, "script: the job has not begun");
    let (lost_at, releases) = (world.now, world.releases());
    if !is_in_first_epoch {
        world.swap_disk(0, &Default::default(), RESTART_AFTER)?;
    }
    world.silence(loss)?;
    ensure!(
        world.run_until(lost_at + 10 * A_WHILE, |it| it.releases() > releases)?,
        "stuck: no epoch follows"
    );
    Ok(world.now - lost_at)
}

/// A quarter of a coded job's workers, senders and relays stand still for 15 s in its sixth step. Returns the bytes of
/// packets of each of twenty steps.
pub fn steps_around_a_pause(seed: u64) -> Result<Vec<u64>, String> {
    let mut world = World::new(job(Loss::Senders, Transport::Relays, seed), seed, Trace::default());
    world.launcher.borrow_mut().restless = false;
    ensure!(
        world.run_until(world.now + 4 * A_WHILE, |it| it.releases() == 6)?,
        "script: the job has not begun"
    );
    let Scenario { senders, relays, .. } = world.scenario;
    let nodes = (0..senders / 4).map(Host::Sender).chain((0..relays / 4).map(Host::Relay));
    nodes.chain((0..WORKERS / 4).map(Host::Worker)).for_each(|node| world.pause(node, world.now + A_WHILE));
    ensure!(world.run_until(world.now + 8 * A_WHILE, |it| it.releases() > 20)?, "stuck: no epoch follows");
    Ok(world.judge.link.payload_by_release.windows(2).map(|pair| pair[1] - pair[0]).collect())
}

fn job(loss: Loss, transport: Transport, seed: u64) -> Scenario {
    let random = &mut Random::new(seed, "silent nodes");
    let mut scenario =
        Scenario::plain(MemoryCorpus::new(vec![2000; WORKERS * 20], u32::MAX), WORKERS, random);
    scenario.workers.iter_mut().for_each(|worker| worker.ranks = 1);
    (scenario.senders, scenario.relays) =
        if transport == Transport::Relays { (8, SENDERS) } else { (SENDERS, 0) };
    scenario = match transport {
        Transport::Relays => scenario,
        Transport::Multicast => scenario.over_multicast(random),
        Transport::Peers => scenario.between_peers(random),
    };
    scenario.link.peers.iter_mut().for_each(|peers| peers.bits_per_second = None);
    // A pass takes a second.
    scenario.link.bits_per_second = Some(8 * scenario.spec.sizes.bytes());
    if let Loss::Masters { has_etcd } | Loss::Both { has_etcd } = loss {
        (scenario.masters, scenario.shares_a_ledger) = (16, has_etcd);
    }
    let (longest_delay, longest_training) = (Duration::from_millis(2), Duration::from_millis(100));
    let job = Some("job".parse().expect("that is a name"));
    Scenario { fault_mix: FaultMix::Random, job, first_epoch: 0, longest_delay, longest_training, ..scenario }
}

impl World {
    fn silence(&mut self, loss: Loss) -> Result<(), String> {
        let Scenario { senders, relays, masters, .. } = self.scenario;
        let mut lost = Vec::new();
        if !matches!(loss, Loss::Masters { .. }) {
            lost.extend((0..senders / 4).map(Host::Sender).chain((0..relays / 4).map(Host::Relay)));
        }
        if masters > 1 {
            self.hold_election()?;
            let Some(Host::Master(leader)) = self.leader else { return Err("script: none leads".into()) };
            lost.extend((leader..leader + masters * 3 / 4).map(|it| Host::Master(it % masters)));
        }
        for node in lost {
            for other in self.scenario.nodes() {
                if loss != Loss::SendersWays || matches!(other, Host::Worker(_)) {
                    self.network.cut(node, other, self.now + FOR_GOOD);
                    self.network.cut(other, node, self.now + FOR_GOOD);
                }
            }
            if loss != Loss::SendersWays {
                self.pause(node, self.now + FOR_GOOD);
            }
        }
        if masters > 1 && self.scenario.shares_a_ledger {
            self.run_for(LEASE)?;
            self.expire_lease();
        }
        Ok(())
    }
}
