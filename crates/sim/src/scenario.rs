//! The job that a seed stands for. Jobs are tiny, because bugs are found by the number of runs.

use std::{fmt, sync::Arc, time::Duration};

use reshuffle_plan::{Epoch, JobSpec, Membership, SchemeKind};
use reshuffle_wire::{
    block::MAX_PAYLOAD_BYTES,
    control::{LinkSettings, Loss},
    repair::RepairMode,
};

use crate::{corpus::MemoryCorpus, dice::Dice, faults::Fault, network::Host};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weather {
    /// No faults, and a job for which half the bytes of uncoded delivery are promised.
    Calm,
    /// Only the master dies, so the bytes can be held against those of the same job left in peace.
    MasterCrashes,
    Storm,
}

#[derive(Clone)]
pub struct Scenario {
    pub weather: Weather,
    pub corpus: Arc<MemoryCorpus>,
    pub spec: JobSpec,
    pub link: LinkSettings,
    pub masters: usize,
    /// As with etcd. Otherwise each master has a record of its own.
    pub shares_a_ledger: bool,
    pub senders: usize,
    pub relays: usize,
    /// The first `members` of these start the job; the rest may join.
    pub workers: Vec<WorkerSetup>,
    pub members: usize,
    pub evict_after: Duration,
    pub first_epoch: Epoch,
    pub longest_delay: Duration,
    pub longest_training: Duration,
    /// Whether every sync takes a quarter of a second.
    pub disks_lag: bool,
    /// Each storm has only a few kinds of fault, so that those meet each other often.
    pub faults: Vec<Fault>,
    pub fault_gap: Duration,
    /// The faults end after this long or this many releases.
    pub storm_lasts: (Duration, u64),
}

#[derive(Clone, Copy, Debug)]
pub struct WorkerSetup {
    pub disk_bytes: Option<u64>,
    pub ranks: u16,
    pub discards_as_read: bool,
}

impl Scenario {
    pub fn draw(seed: u64) -> Self {
        let dice = &mut Dice::new(seed, "scenario");
        match dice.below(40) {
            0 => Self::calm(dice),
            1 => Self::master_crashes(dice),
            2 => Self::lagging_storm(dice),
            32.. => Self::rival_masters(dice),
            _ => Self::storm(dice),
        }
    }

    pub fn plain(corpus: MemoryCorpus, members: usize, dice: &mut Dice) -> Self {
        let (sizes, digest) = (corpus.sizes(), MemoryCorpus::DIGEST);
        let worker = |_| WorkerSetup {
            disk_bytes: None,
            ranks: dice.pick(&[1, 1, 2, 3]),
            discards_as_read: dice.one_in(3),
        };
        Self {
            weather: Weather::Calm,
            workers: (0..members).map(worker).collect(),
            corpus: Arc::new(corpus),
            spec: JobSpec {
                seed: dice.any(),
                scheme: SchemeKind::Ring,
                spare: 2.0,
                sizes,
                corpus: digest,
                classes: String::new(),
            },
            link: LinkSettings::default(),
            masters: 1,
            shares_a_ledger: true,
            senders: dice.pick(&[1, 1, 2, 3]),
            relays: dice.pick(&[1, 1, 2]),
            members,
            evict_after: Duration::from_secs(3600),
            first_epoch: dice.pick(&[0, 0, 0, 1, 7, 30]),
            longest_delay: dice.millis(1..20),
            longest_training: dice.millis(20..2000),
            disks_lag: false,
            faults: Vec::new(),
            fault_gap: Duration::from_secs(3),
            storm_lasts: (Duration::from_secs(60), 4),
        }
    }

    fn calm(dice: &mut Dice) -> Self {
        let members = 2 + dice.below(9);
        let most = dice.pick(&[2001, 3000]);
        let sizes = (0..members * 24 + dice.below(20)).map(|_| dice.within(2000..most)).collect();
        let mut scenario = Self::plain(MemoryCorpus::new(sizes, u32::MAX), members, dice);
        scenario.spec.spare = dice.pick(&[2.0, 2.0, 2.5, 4.0]);
        scenario.link.bits_per_second = dice.pick(&[None, Some(8_000_000)]);
        scenario.maybe_start_before_a_restart(24, dice);
        scenario.disks_lag = dice.one_in(4);
        scenario
    }

    /// Seldom, because every process then replays a whole era.
    fn maybe_start_before_a_restart(&mut self, odds: usize, dice: &mut Dice) {
        let restarts = reshuffle_plan::first_restarts(&self.spec);
        if !restarts.is_empty() && dice.one_in(odds) {
            self.first_epoch = dice.pick(&restarts) - dice.within(1..4);
        }
    }

    /// The corpus is far larger than what can be on its way when the master dies.
    fn master_crashes(dice: &mut Dice) -> Self {
        let mut scenario = Self::plain(MemoryCorpus::new(vec![6000; 200], u32::MAX), 6, dice);
        scenario.spec.scheme = dice.pick(&SchemeKind::ALL);
        scenario.link.bits_per_second = Some(4_000_000);
        scenario.masters = dice.pick(&[1, 2]);
        // A worker that is held up by a sync is slow to dial, so it shows if one hangs up on a live relay.
        (scenario.disks_lag, scenario.relays) = dice.pick(&[(false, 1), (false, 1), (true, 1), (true, 3)]);
        let (weather, faults) = (Weather::MasterCrashes, vec![Fault::KillMaster]);
        Self { weather, faults, storm_lasts: (Duration::from_secs(600), 2), ..scenario }
    }

    fn storm(dice: &mut Dice) -> Self {
        let corpus = MemoryCorpus::new(sample_sizes(dice), dice.pick(&[1, 3, u32::MAX, u32::MAX, u32::MAX]));
        // Only in a larger job does the master leave a slow worker behind.
        let hosts = match dice.below(200) {
            0 => 64,
            1..6 => 16 + dice.below(4),
            _ => 1 + dice.below(8),
        };
        Self::storm_over(hosts, corpus, dice)
    }

    fn storm_over(hosts: usize, corpus: MemoryCorpus, dice: &mut Dice) -> Self {
        let mut scenario = Self::plain(corpus, hosts, dice);
        scenario.weather = Weather::Storm;
        scenario.members = hosts - dice.below(hosts.min(3));
        scenario.masters = dice.pick(&[1, 2, 3]);
        scenario.shares_a_ledger = dice.one_in(2);
        scenario.spec.scheme = dice.pick(&SchemeKind::ALL);
        scenario.spec.spare = dice.pick(&[0.0, 0.3, 0.5, 1.0, 1.5, 2.0, 2.0, 2.0, 3.25, 20.0]);

        let corpus_bytes = scenario.spec.sizes.bytes();
        let (all_whole, some_fixed) = (dice.one_in(16), dice.one_in(3));
        for worker in &mut scenario.workers {
            let slices = dice.pick(&[1.0, 1.1, 1.5, 2.0, 4.0, hosts as f64]);
            let fixed = (slices * corpus_bytes as f64 / scenario.members as f64) as u64;
            worker.disk_bytes =
                if all_whole { Some(corpus_bytes) } else { (some_fixed && dice.one_in(2)).then_some(fixed) };
        }

        let pass_bits = 8.0 * (corpus_bytes + 100 * u64::from(scenario.spec.sizes.samples())) as f64;
        let rate = (pass_bits / dice.millis(50..3000).as_secs_f64()) as u64;
        scenario.link.bits_per_second = (!dice.one_in(4)).then_some(rate);
        scenario.link.repair = dice.pick(&[RepairMode::Parity, RepairMode::Resend]);
        if dice.one_in(3) {
            let by_worker = dice.one_in(4).then(|| (Host::Worker(dice.below(hosts)).to_string(), 0.3));
            scenario.link.loss = Loss {
                rate: dice.pick(&[0.01, 0.05, 0.2]),
                burst_frames: dice.pick(&[1.0, 4.0]),
                by_worker: by_worker.into_iter().collect(),
            };
        }

        if dice.one_in(3) {
            scenario.evict_after = dice.millis(1500..6000);
        }
        scenario.longest_delay = dice.millis(1..100);
        scenario.faults = (0..dice.scale(1..17)).map(|_| dice.pick(&Fault::ALL)).collect();
        scenario.fault_gap = dice.millis(200..3000);
        scenario.storm_lasts = (dice.millis(3000..24_000), 8);
        scenario.disks_lag = dice.one_in(4);
        scenario.maybe_start_before_a_restart(40, dice);
        scenario
    }

    /// Masters with no shared ledger, each of which has what it needs to evict workers and release epochs.
    fn rival_masters(dice: &mut Dice) -> Self {
        let hosts = if dice.one_in(100) { 64 } else { dice.pick(&[2, 3, 3, 3, 4, 5, 5, 7]) };
        let corpus = MemoryCorpus::new(vec![100; hosts * 3], u32::MAX);
        let mut storm = Self::storm_over(hosts, corpus, dice);
        storm.faults.truncate(dice.below(3));
        storm.faults.extend([Fault::Split, Fault::Split, Fault::PauseMaster]);
        Self {
            masters: dice.pick(&[2, 2, 3]),
            shares_a_ledger: false,
            senders: 2,
            relays: 2,
            members: hosts,
            evict_after: dice.millis(1500..4000),
            storm_lasts: (dice.millis(10_000..40_000), 16),
            ..storm
        }
    }

    /// Most storms' streams are over after a sync or two, before a backlog can build up. These are not.
    fn lagging_storm(dice: &mut Dice) -> Self {
        let (Self { corpus, spec, workers, members, first_epoch, .. }, mut storm) =
            (Self::calm(dice), Self::storm(dice));
        storm.link.bits_per_second = Some(1_000_000);
        (storm.storm_lasts.0, storm.fault_gap) = (storm.storm_lasts.0 * 3, storm.fault_gap * 2);
        Self {
            corpus,
            spec,
            workers,
            members: members - dice.below(2),
            first_epoch,
            disks_lag: true,
            ..storm
        }
    }

    pub fn first_members(&self) -> Membership {
        Membership::numbered(self.members).expect("a scenario has members")
    }

    pub fn nodes(&self) -> Vec<Host> {
        let masters = (0..self.masters).map(Host::Master);
        let (senders, relays) = ((0..self.senders).map(Host::Sender), (0..self.relays).map(Host::Relay));
        masters.chain(senders).chain(relays).chain((0..self.workers.len()).map(Host::Worker)).collect()
    }

    pub fn trainers(&self, worker: usize) -> impl Iterator<Item = Host> + use<> {
        (0..self.workers[worker].ranks).map(move |rank| Host::Trainer(worker, rank))
    }
}

fn sample_sizes(dice: &mut Dice) -> Vec<u64> {
    let count = if dice.one_in(8) { dice.within(1..10) } else { dice.within(10..120) };
    let equal = dice.scale(1..2000);
    match dice.below(400) {
        // One sample that takes several stripes, with whatever it is coded against.
        0 | 1 => (0..6).map(|_| dice.scale(1..100_000)).chain([MAX_PAYLOAD_BYTES + 1000]).collect(),
        2..5 => vec![0; count as usize],
        // Several frames a sample, so that lost ones are repaired.
        5..50 => (0..count.min(20)).map(|_| dice.scale(4000..40_000)).collect(),
        50..130 => (0..count).map(|_| dice.pick(&[0, 0, 1, equal, equal])).collect(),
        130..270 => (0..count).map(|_| dice.scale(8..4096)).collect(),
        _ => vec![equal; count as usize],
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { weather, masters, senders, relays, members, faults, evict_after, .. } = self;
        let JobSpec { scheme, spare, sizes, .. } = &self.spec;
        writeln!(f, "{weather:?}: {faults:?}{}", if self.disks_lag { ", and slow syncs" } else { "" })?;
        writeln!(f, "{scheme}, spare {spare}, {} samples, {} bytes", sizes.samples(), sizes.bytes())?;
        let ledgers = if self.shares_a_ledger { "one ledger" } else { "a ledger each" };
        writeln!(
            f,
            "{masters} masters with {ledgers}, {senders} senders, {relays} relays, evicting after {evict_after:?}"
        )?;
        write!(f, "{members} members of {:?}\n{:?}", self.workers, self.link)
    }
}
