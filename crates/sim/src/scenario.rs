//! The job that a seed stands for. Jobs are tiny, because bugs are found by the number of runs.

use std::{fmt, sync::Arc, time::Duration};

use reshuffle_plan::{Epoch, JobSpec, Membership, SampleId, SchemeKind};
use reshuffle_wire::{
    block::MAX_PAYLOAD_BYTES,
    control::{LinkSettings, Loss},
    multicast::MulticastSettings,
    peer::PeerSettings,
    record::JobName,
    repair::RepairMode,
};

use crate::{
    corpus::MemoryCorpus,
    fabric::FabricFaults,
    faults::{Fault, Misconduct},
    launches::Launches,
    network::Host,
    random::Random,
    readers::FIRST_READERS_SEED,
    shards::{FIRST_FILE_ORDER_SEED, Store},
};

/// Jobs from this seed on use multicast, and from the next on peers.
pub const FIRST_MULTICAST_SEED: u64 = 1_000_000_000;
pub const FIRST_PEERS_SEED: u64 = 2_000_000_000;

/// Jobs from this seed on use peers too, and one or all of those are slow.
pub const FIRST_SLOW_OWNER_SEED: u64 = 3_000_000_000;

/// In jobs from this seed on, disks keep being damaged and nodes restarted.
pub const FIRST_DAMAGE_SEED: u64 = 4_000_000_000;

/// In jobs from this seed on, masters are cut off just as they make a release.
pub const FIRST_UNHEARD_RELEASE_SEED: u64 = 5_000_000_000;

/// In jobs from this seed on, peers have a cap, and nodes keep being paused.
pub const FIRST_CAPPED_PEERS_SEED: u64 = 6_000_000_000;

/// From here on, somebody with a worker's key lies to rival masters.
pub const FIRST_FORGERY_SEED: u64 = 7_000_000_000;

/// From here on, an operator keeps changing the members at rival masters.
pub const FIRST_OPERATOR_SEED: u64 = 8_000_000_000;

/// In jobs from this seed on, workers that were replaced wake and call a master.
pub const FIRST_REPLACEMENT_SEED: u64 = 9_000_000_000;

/// From here on, ledgers and workers keep losing what they have saved, and an operator uses force.
pub const FIRST_LEDGER_SEED: u64 = 10_000_000_000;

/// From here on, jobs go on from what 0.2.0 has saved.
pub const FIRST_UPGRADE_SEED: u64 = 11_000_000_000;

/// From here on, most workers keep standing still for a moment, each at its own times.
pub const FIRST_STALL_SEED: u64 = 12_000_000_000;

/// From here on, jobs are as small as can be, and meet so many faults at once that their histories often fork.
pub const FIRST_FORK_SEED: u64 = 13_000_000_000;
/// From here on they also have any transport, several ranks, early starts and validation splits.
const FIRST_VARIED_FORK_SEED: u64 = FIRST_FORK_SEED + FIRST_VALIDATION_SEED;

/// From here on, the smallest jobs lose every copy of their record, and backups of earlier runs are put back.
pub const FIRST_BACKUP_SEED: u64 = 14_000_000_000;

/// From here on, trainers keep making new process groups without some machines.
pub const FIRST_REGROUPING_SEED: u64 = 15_000_000_000;
/// From here on, the first that they leave out is a machine that was added and has yet to start.
pub const FIRST_NEWCOMER_SEED: u64 = 15_800_000_000;
/// From here on, the next master finds each such eviction open, and has no warm quorum.
pub const FIRST_OPEN_EVICTION_SEED: u64 = 15_900_000_000;

/// From here on, workers that still answer their master can do no work for minutes.
pub const FIRST_BREAKDOWN_SEED: u64 = 16_000_000_000;

/// From here on, a job between peers loses one worker or its disk, and meets no other fault.
pub const FIRST_REFILL_SEED: u64 = 20_000_000_000;

/// From here on, a worker loses its disk, and one of the senders is very slow to answer fetches.
pub const FIRST_SLOW_SENDER_SEED: u64 = 21_000_000_000;

/// From here on, samples are large enough to fill the queues of several relays, whose links keep being cut.
pub const FIRST_LARGE_BURSTS_SEED: u64 = 22_000_000_000;

/// From here on, such jobs have slow relays, and meet loss, wipes and crashes.
pub const FIRST_SLOW_RELAY_SEED: u64 = 22_500_000_000;

/// What a sample is reckoned to take on the link beside its own bytes.
pub const OVERHEAD_BYTES: u64 = 100;

/// In each transport's range of seeds, jobs from this one on are launched again and again.
pub const FIRST_LAUNCH_SEED: u64 = 500_000_000;

/// With launches and without, jobs from this one on have a validation split.
pub const FIRST_VALIDATION_SEED: u64 = 250_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultMix {
    /// No faults, and a job for which half the bytes of uncoded delivery are promised.
    None,
    /// Only the master dies, so the bytes can be held against those of the same job with no faults.
    MasterCrashes,
    /// Only one peer is slow, so the time and the bytes that it costs can be judged.
    SlowOwner,
    Random,
}

#[derive(Clone)]
pub struct Scenario {
    pub fault_mix: FaultMix,
    pub corpus: Arc<MemoryCorpus>,
    /// Present if the corpus lies in the shards of an object store.
    pub store: Option<Arc<Store>>,
    pub spec: JobSpec,
    pub link: LinkSettings,
    pub fabric: FabricFaults,
    pub bad_peer: Option<(usize, Misconduct)>,
    /// So many workers, from the first, serve the others just above the rate at which they would be given up.
    pub slow_owners: usize,
    /// So many workers, from the first, stand still for 2 s in about 12.
    pub stalling_workers: usize,
    /// Only one fault is injected, in the second epoch or later, so what it takes from the senders can be judged.
    pub has_one_loss: bool,
    /// This worker is no member at first, and starts late.
    pub newcomer: Option<usize>,
    pub slow_sender: Option<usize>,
    /// The first so many relays.
    pub slow_relays: usize,
    /// Workers take turns at having a slow port.
    pub has_stragglers: bool,
    /// The one straggler is the first worker, whose syncs are slow, and not its port.
    pub has_one_slow_disk: bool,
    pub masters: usize,
    /// As with etcd. Otherwise each master has a record of its own.
    pub shares_a_ledger: bool,
    pub job: Option<JobName>,
    pub has_credentials: bool,
    /// The longest save of a ledger.
    pub longest_save: Duration,
    pub senders: usize,
    pub relays: usize,
    /// The first `members` of these start the job; the rest may join.
    pub workers: Vec<WorkerSetup>,
    pub members: usize,
    pub launches: Launches,
    pub evict_after: Duration,
    pub first_epoch: Epoch,
    pub longest_delay: Duration,
    pub longest_training: Duration,
    /// Whether trainers now and then begin in the middle of an epoch, as from a checkpoint.
    pub trainers_resume: bool,
    /// The time of a pass, if that is so long that reads can be held to a small part of it.
    pub long_pass: Option<Duration>,
    /// How many times its usual time a stream may take.
    pub slowdown: u32,
    /// Whether every sync takes a quarter of a second.
    pub disks_lag: bool,
    /// Each job has only a few kinds of fault, so that those meet each other often.
    pub faults: Vec<Fault>,
    pub fault_gap: Duration,
    /// The faults end after this long or this many releases.
    pub faults_last: (Duration, u64),
}

#[derive(Clone, Copy, Debug)]
pub struct WorkerSetup {
    pub disk_bytes: Option<u64>,
    /// Counts only where there is no `disk_bytes`.
    pub own_spare: Option<f64>,
    pub ranks: u16,
    pub discards_as_read: bool,
    /// How many of its ranks ask for an early start.
    pub early_ranks: u16,
}

impl Scenario {
    pub fn draw(seed: u64) -> Self {
        let (mut scenario, random) =
            (Self::draw_job(seed % FIRST_READERS_SEED), &mut Random::new(seed, "masters"));
        if seed >= crate::FIRST_TAKEDOWNS_SEED {
            scenario.add_takedowns(seed);
        } else if seed >= FIRST_READERS_SEED {
            scenario.add_readers(seed);
        }
        if seed % FIRST_READERS_SEED >= FIRST_FILE_ORDER_SEED {
            scenario.put_in_a_store(&mut Random::new(seed, "store"));
        }
        // A node that lists several masters must be given a name.
        scenario.job =
            (scenario.masters > 1 || random.one_in(2)).then(|| "job".parse().expect("that is a name"));
        if scenario.fault_mix == FaultMix::Random {
            scenario.longest_save = Duration::from_millis(random.pick(&[4, 4, 50, 1000]));
            scenario.has_credentials = scenario.faults.contains(&Fault::Forgery) || !random.one_in(3);
        }
        scenario
    }

    fn draw_job(seed: u64) -> Self {
        let random = &mut Random::new(seed, "scenario");
        match seed {
            FIRST_FILE_ORDER_SEED.. => {
                return Self::draw_job(seed - FIRST_FILE_ORDER_SEED + FIRST_PEERS_SEED);
            }
            crate::FIRST_HALVES_SEED.. => return Self::with_halves(random),
            crate::FIRST_FULL_QUEUES_SEED.. => return Self::full_queues(random),
            crate::FIRST_STRAGGLERS_SEED.. => return Self::stragglers(random),
            FIRST_SLOW_RELAY_SEED.. => return Self::slow_relays(random),
            FIRST_LARGE_BURSTS_SEED.. => return Self::large_bursts(random),
            FIRST_SLOW_SENDER_SEED.. => return Self::slow_sender(random),
            FIRST_REFILL_SEED.. => return Self::one_loss(random),
            FIRST_BREAKDOWN_SEED.. => return Self::breakdowns(random),
            FIRST_OPEN_EVICTION_SEED.. => return Self::open_evictions(random),
            FIRST_NEWCOMER_SEED.. => return Self::late_newcomer(random),
            FIRST_REGROUPING_SEED.. => return Self::regroupings(random),
            FIRST_BACKUP_SEED.. => return Self::backups(random),
            FIRST_VARIED_FORK_SEED.. => return Self::varied_forks(random),
            FIRST_FORK_SEED.. => return Self::forks(random),
            FIRST_STALL_SEED.. => return Self::stalls(random),
            FIRST_UPGRADE_SEED.. => return Self::upgrade(random),
            FIRST_LEDGER_SEED.. => return Self::forgetful_holders(random),
            FIRST_REPLACEMENT_SEED.. => return Self::replacements(random),
            FIRST_OPERATOR_SEED.. => return Self::busy_operator(random),
            FIRST_FORGERY_SEED.. => return Self::forgeries(random),
            FIRST_CAPPED_PEERS_SEED.. => return Self::capped_peers(random),
            FIRST_UNHEARD_RELEASE_SEED.. => return Self::unheard_releases(random),
            FIRST_DAMAGE_SEED.. => return Self::damage_and_restarts(random),
            FIRST_SLOW_OWNER_SEED.. => return Self::slow_owners(random),
            _ => {}
        }
        let has_launches = seed % FIRST_MULTICAST_SEED >= FIRST_LAUNCH_SEED;
        let is_multicast = (FIRST_MULTICAST_SEED..FIRST_PEERS_SEED).contains(&seed);
        let scenario = match random.below(40) {
            _ if has_launches => Self::launches(random),
            0 => Self::faultless(random),
            1 => Self::master_crashes(random),
            2 => Self::slow_disks(random),
            3 => Self::long_early_start(random),
            4 if is_multicast => Self::long_early_start_on_a_bad_fabric(random),
            32.. => Self::rival_masters(random),
            _ => Self::random_faults(random),
        };
        let mut scenario = match seed {
            ..FIRST_MULTICAST_SEED => scenario,
            FIRST_MULTICAST_SEED..FIRST_PEERS_SEED => scenario.over_multicast(random),
            // The bytes between peers are judged only where there is no fault.
            _ if !has_launches && random.one_in(8) => Self::faultless(random).between_peers(random),
            _ => scenario.between_peers(random),
        };
        scenario.maybe_start_early(&mut Random::new(seed, "early start"));
        if seed % FIRST_LAUNCH_SEED >= FIRST_VALIDATION_SEED {
            scenario.add_validation(&mut Random::new(seed, "validation"));
        }
        scenario
    }

    pub fn between_peers(mut self, random: &mut Random) -> Self {
        let slice_bits = 8 * self.spec.sizes.bytes() / self.members as u64;
        let bits_per_second = random.one_in(4).then(|| (slice_bits * random.pick(&[1, 10])).max(100_000));
        (self.relays, self.link.peers) = (0, Some(PeerSettings { bits_per_second }));
        match self.fault_mix {
            FaultMix::None => {
                (self.spec.scheme, self.spec.spare) =
                    (random.pick(&SchemeKind::ALL), random.pick(&[0.1, 0.1, 0.3, 1.1, 2.0]));
            }
            FaultMix::Random if random.one_in(3) => {
                self.bad_peer = Some((random.below(self.workers.len()), random.pick(&Misconduct::ALL)));
            }
            FaultMix::Random | FaultMix::MasterCrashes | FaultMix::SlowOwner => {}
        }
        self
    }

    pub fn over_multicast(mut self, random: &mut Random) -> Self {
        let is_faulty = self.fault_mix == FaultMix::Random;
        self.relays = 0;
        self.link.multicast = Some(MulticastSettings {
            range: "239.192.0.0/16".parse().expect("that is a range"),
            max_groups: random.pick(&[1, 127, 127, 1093]),
            has_braids: false,
            port: 1,
            ttl: 1,
            mtu: random.pick(if is_faulty { &[576, 1500, 9000] } else { &[1500, 9000] }),
        });
        // A long pass has a scenario of its own for this.
        if is_faulty && self.long_pass.is_none() {
            self.fabric = FabricFaults::draw(self.workers.len(), random);
        }
        self
    }

    pub fn plain(corpus: MemoryCorpus, members: usize, random: &mut Random) -> Self {
        let (sizes, digest) = (corpus.sizes(), MemoryCorpus::DIGEST);
        let worker = |_| WorkerSetup {
            disk_bytes: None,
            own_spare: None,
            ranks: random.pick(&[1, 1, 2, 3]),
            discards_as_read: random.one_in(3),
            early_ranks: 0,
        };
        Self {
            fault_mix: FaultMix::None,
            workers: (0..members).map(worker).collect(),
            corpus: Arc::new(corpus),
            store: None,
            spec: JobSpec {
                seed: random.any(),
                scheme: SchemeKind::Ring,
                spare: 2.0,
                sizes,
                corpus: digest,
                classes: Default::default(),
                grid: None,
            },
            link: LinkSettings::default(),
            fabric: FabricFaults::default(),
            bad_peer: None,
            slow_owners: 0,
            stalling_workers: 0,
            has_one_loss: false,
            newcomer: None,
            slow_sender: None,
            slow_relays: 0,
            has_stragglers: false,
            has_one_slow_disk: false,
            masters: 1,
            shares_a_ledger: true,
            job: None,
            has_credentials: true,
            longest_save: Duration::from_millis(4),
            senders: random.pick(&[1, 1, 2, 3]),
            relays: random.pick(&[1, 1, 2]),
            members,
            launches: Launches::default(),
            evict_after: Duration::from_secs(3600),
            first_epoch: random.pick(&[0, 0, 0, 1, 7, 30]),
            longest_delay: random.millis(1..20),
            longest_training: random.millis(20..2000),
            trainers_resume: false,
            long_pass: None,
            slowdown: 1,
            disks_lag: false,
            faults: Vec::new(),
            fault_gap: Duration::from_secs(3),
            faults_last: (Duration::from_secs(60), 4),
        }
    }

    fn faultless(random: &mut Random) -> Self {
        let members = 2 + random.below(9);
        let most = random.pick(&[2001, 3000]);
        let sizes = (0..members * 24 + random.below(20)).map(|_| random.within(2000..most)).collect();
        let mut scenario = Self::plain(MemoryCorpus::new(sizes, u32::MAX), members, random);
        scenario.spec.spare = random.pick(&[2.0, 2.0, 2.5, 4.0]);
        scenario.link.bits_per_second = random.pick(&[None, Some(8_000_000)]);
        scenario.maybe_start_before_a_restart(24, random);
        scenario.disks_lag = random.one_in(4);
        scenario
    }

    /// Seldom, because every process then replays a whole era.
    fn maybe_start_before_a_restart(&mut self, odds: usize, random: &mut Random) {
        let restarts = reshuffle_plan::first_restarts(&self.spec);
        if !restarts.is_empty() && random.one_in(odds) {
            self.first_epoch = random.pick(&restarts) - random.within(1..4);
        }
    }

    /// The corpus is far larger than what can be on its way when the master dies.
    fn master_crashes(random: &mut Random) -> Self {
        let mut scenario = Self::plain(MemoryCorpus::new(vec![6000; 200], u32::MAX), 6, random);
        scenario.spec.scheme = random.pick(&SchemeKind::ALL);
        scenario.link.bits_per_second = Some(4_000_000);
        scenario.masters = random.pick(&[1, 2]);
        // A worker that is held up by a sync is slow to dial, so it shows if one hangs up on a live relay.
        (scenario.disks_lag, scenario.relays) = random.pick(&[(false, 1), (false, 1), (true, 1), (true, 3)]);
        let (fault_mix, faults) = (FaultMix::MasterCrashes, vec![Fault::KillMaster]);
        Self { fault_mix, faults, faults_last: (Duration::from_secs(600), 2), ..scenario }
    }

    fn random_faults(random: &mut Random) -> Self {
        let corpus =
            MemoryCorpus::new(sample_sizes(random), random.pick(&[1, 3, u32::MAX, u32::MAX, u32::MAX]));
        // Only in a larger job does the master leave a slow worker behind.
        let hosts = match random.below(200) {
            0 => 64,
            1..6 => 16 + random.below(4),
            _ => 1 + random.below(8),
        };
        Self::random_faults_on(hosts, corpus, random)
    }

    pub(crate) fn random_faults_on(hosts: usize, corpus: MemoryCorpus, random: &mut Random) -> Self {
        let mut scenario = Self::plain(corpus, hosts, random);
        scenario.fault_mix = FaultMix::Random;
        scenario.members = hosts - random.below(hosts.min(3));
        scenario.masters = random.pick(&[1, 2, 3]);
        scenario.shares_a_ledger = random.one_in(2);
        scenario.spec.scheme = random.pick(&SchemeKind::ALL);
        scenario.spec.spare = random.pick(&[0.0, 0.3, 0.5, 1.0, 1.5, 2.0, 2.0, 2.0, 3.25, 20.0]);

        let corpus_bytes = scenario.spec.sizes.bytes();
        let (all_whole, some_fixed) = (random.one_in(16), random.one_in(3));
        for worker in &mut scenario.workers {
            let slices = random.pick(&[1.0, 1.1, 1.5, 2.0, 4.0, hosts as f64]);
            let fixed = (slices * corpus_bytes as f64 / scenario.members as f64) as u64;
            worker.disk_bytes = if all_whole {
                Some(corpus_bytes)
            } else {
                (some_fixed && random.one_in(2)).then_some(fixed)
            };
        }

        let spares = &mut Random::new(scenario.spec.seed, "own spares");
        if spares.one_in(6) {
            for worker in &mut scenario.workers {
                worker.own_spare = spares.pick(&[None, Some(0.0), Some(0.5), Some(3.0), Some(20.0)]);
            }
        }

        let pass_bits = 8.0 * (corpus_bytes + OVERHEAD_BYTES * scenario.spec.sizes.samples()) as f64;
        let rate = (pass_bits / random.millis(50..3000).as_secs_f64()) as u64;
        scenario.link.bits_per_second = (!random.one_in(4)).then_some(rate);
        scenario.link.repair = random.pick(&[RepairMode::Parity, RepairMode::Resend]);
        if random.one_in(3) {
            let by_worker = random.one_in(4).then(|| (Host::Worker(random.below(hosts)).to_string(), 0.3));
            scenario.link.loss = Loss {
                rate: random.pick(&[0.01, 0.05, 0.2]),
                burst_frames: random.pick(&[1.0, 4.0]),
                by_worker: by_worker.into_iter().collect(),
            };
        }

        if random.one_in(3) {
            scenario.evict_after = random.millis(1500..6000);
        }
        scenario.longest_delay = random.millis(1..100);
        scenario.faults = (0..random.scale(1..17)).map(|_| random.pick(&Fault::ALL)).collect();
        scenario.fault_gap = random.millis(200..3000);
        scenario.faults_last = (random.millis(3000..24_000), 8);
        scenario.disks_lag = random.one_in(4);
        scenario.maybe_start_before_a_restart(40, random);
        scenario
    }

    /// Masters with no shared ledger, each of which has what it needs to evict workers and release epochs.
    fn rival_masters(random: &mut Random) -> Self {
        let hosts = if random.one_in(100) { 64 } else { random.pick(&[2, 3, 3, 3, 4, 5, 5, 7]) };
        let corpus = MemoryCorpus::new(vec![100; hosts * 3], u32::MAX);
        let mut scenario = Self::random_faults_on(hosts, corpus, random);
        scenario.faults.truncate(random.below(3));
        scenario.faults.extend([Fault::Split, Fault::Split, Fault::PauseMaster]);
        Self {
            masters: random.pick(&[2, 2, 3]),
            shares_a_ledger: false,
            senders: 2,
            relays: 2,
            members: hosts,
            evict_after: random.millis(1500..4000),
            faults_last: (random.millis(10_000..40_000), 16),
            ..scenario
        }
    }

    /// The next master can learn of such a release only from the workers' votes.
    fn unheard_releases(random: &mut Random) -> Self {
        let mut scenario = Self::rival_masters(random);
        scenario.faults.truncate(random.below(3));
        scenario.faults.extend([Fault::UnheardRelease; 2]);
        scenario
    }

    fn forgeries(random: &mut Random) -> Self {
        let mut scenario = Self::rival_masters(random);
        scenario.faults.truncate(random.below(3));
        scenario.faults.retain(|fault| !matches!(fault, Fault::LoseRecord | Fault::OlderRecord));
        scenario.faults.extend([Fault::Forgery; 2]);
        scenario
    }

    /// Elsewhere an operator seldom removes so many that a minority is left.
    fn busy_operator(random: &mut Random) -> Self {
        let mut scenario = Self::rival_masters(random);
        scenario.faults.extend([Fault::Leave, Fault::Leave, Fault::Join]);
        Self { fault_gap: random.millis(200..1000), ..scenario }
    }

    /// No record is lost, since a standby that has lost its own must believe such workers.
    fn replacements(random: &mut Random) -> Self {
        let mut faults = vec![Fault::Replace, Fault::WakeReplaced, Fault::WakeReplaced, Fault::WakeReplaced];
        faults.push(random.pick(&[Fault::KillMaster, Fault::PauseMaster, Fault::Kill, Fault::Reset]));
        Self {
            faults,
            fault_gap: random.millis(2000..6000),
            faults_last: (Duration::from_secs(60), 40),
            ..Self::rival_masters(random)
        }
    }

    /// Elsewhere ledgers and workers seldom forget at the same time.
    fn forgetful_holders(random: &mut Random) -> Self {
        use Fault::*;
        let of_ledgers = [LoseRecord, LoseRecord, OlderRecord, HangSaves, FailSaves, KillMaster];
        let of_workers = [Wipe, Wipe, OlderDisk, Kill, Blackout, FailSyncs];
        let others =
            [Split, Partition, OneWayPartition, Leave, Join, Force, PauseMaster, HangSaves, Blackout];
        let kinds = [&of_ledgers[..], &of_workers, &of_workers, &others, &others];
        Self {
            faults: kinds.map(|kinds| random.pick(kinds)).into(),
            masters: random.pick(&[1, 2, 2, 3]),
            shares_a_ledger: random.one_in(3),
            ..Self::rival_masters(random)
        }
    }

    /// Elsewhere a job is seldom founded twice.
    fn backups(random: &mut Random) -> Self {
        use Fault::*;
        let hosts = random.pick(&[1, 2, 2, 2, 3, 3]);
        let mut faults =
            vec![LoseEverything, random.pick(&[OlderRecord, OlderDisk]), random.pick(&[Wipe, Kill])];
        let of_holders =
            [OlderRecord, LoseRecord, OlderDisk, OlderDisk, FailSyncs, Blackout, FailSaves, HangSaves];
        let others = [Split, Partition, Leave, Join, Force, PauseMaster, KillMaster, Upgrade, Launch];
        faults.extend([&of_holders[..], &others, &others].map(|kinds| random.pick(kinds)));
        let mut scenario = Self {
            fault_mix: FaultMix::Random,
            masters: random.pick(&[1, 2, 2, 3]),
            shares_a_ledger: random.one_in(2),
            senders: 1,
            relays: 1,
            evict_after: Duration::from_secs(random.pick(&[2, 3, 3600])),
            faults,
            fault_gap: random.millis(500..2000),
            faults_last: (random.millis(5000..20_000), 16),
            disks_lag: random.one_in(2),
            ..Self::plain(MemoryCorpus::new(vec![100; hosts * 3], u32::MAX), hosts, random)
        };
        if scenario.faults.contains(&Launch) {
            scenario.launches = Launches::first(scenario.first_members(), scenario.nodes());
        }
        scenario
    }

    fn upgrade(random: &mut Random) -> Self {
        let mut scenario =
            random.pick(&[Self::forgetful_holders, Self::busy_operator, Self::launches])(random);
        scenario.faults.extend([Fault::Upgrade; 2]);
        scenario
    }

    /// Elsewhere force, a partition and a loss of records seldom fall together.
    fn forks(random: &mut Random) -> Self {
        use Fault::*;
        let members = random.pick(&[2, 2, 3, 3, 3, 4, 5]);
        let mut scenario = Self::plain(MemoryCorpus::new(vec![20; members], u32::MAX), members, random);
        scenario.workers.iter_mut().for_each(|worker| worker.ranks = 1);
        let cuts = [Split, Split, Partition, OneWayPartition, UnheardRelease, PauseMaster];
        let words = [Force, Force, Leave, Upgrade];
        let (of_ledgers, of_workers) = ([LoseRecord, OlderRecord], [Wipe, OlderDisk, OlderDisk, FailSyncs]);
        let others = [Kill, KillMaster, Blackout, Pause, HangSaves, FailSaves, Reset, Stall, Join, Join];
        let mut faults = vec![random.pick(&[ForcedSplit, Amnesia])];
        for kinds in [&[ForcedSplit, Amnesia][..], &cuts, &words, &of_ledgers, &of_workers, &others] {
            if random.one_in(2) {
                faults.push(random.pick(kinds));
            }
        }
        (scenario.senders, scenario.relays, scenario.masters) = (2, 2, random.pick(&[1, 2, 2, 2, 3, 3]));
        if random.one_in(4) {
            faults.push(Launch);
            scenario.launches = Launches::first(scenario.first_members(), scenario.nodes());
        }
        Self {
            fault_mix: FaultMix::Random,
            faults,
            disks_lag: random.one_in(3),
            shares_a_ledger: random.one_in(4),
            first_epoch: 0,
            evict_after: random.millis(1500..4000),
            longest_delay: random.millis(1..100),
            fault_gap: random.millis(400..3000),
            faults_last: (random.millis(10_000..40_000), 16),
            ..scenario
        }
    }

    fn varied_forks(random: &mut Random) -> Self {
        let mut scenario = Self::forks(random);
        scenario.corpus = Arc::new(MemoryCorpus::new(vec![100; scenario.members * 3], u32::MAX));
        (scenario.spec.sizes, scenario.spec.scheme) =
            (scenario.corpus.sizes(), random.pick(&SchemeKind::ALL));
        scenario.workers.iter_mut().for_each(|worker| worker.ranks = random.pick(&[1, 2]));
        scenario.faults.extend(random.one_in(3).then_some(Fault::Upgrade));
        let mut scenario = match random.below(3) {
            0 => scenario,
            1 => scenario.over_multicast(random),
            _ => scenario.between_peers(random),
        };
        scenario.maybe_start_early(random);
        if random.one_in(3) {
            scenario.add_validation(random);
        }
        scenario
    }

    /// In the larger of these jobs, there is hardly a moment at which all workers run.
    fn stalls(random: &mut Random) -> Self {
        let members = random.pick(&[6, 12, 24, 60]);
        let scenario = Self::plain(MemoryCorpus::new(vec![100; members * 2], u32::MAX), members, random);
        let faults = [Fault::KillMaster, Fault::Kill, Fault::Wipe, Fault::Blackout, Fault::Leave];
        Self {
            fault_mix: FaultMix::Random,
            stalling_workers: members * 5 / 6,
            masters: random.pick(&[1, 2]),
            shares_a_ledger: random.one_in(2),
            faults: vec![random.pick(&faults)],
            fault_gap: Duration::from_secs(15),
            faults_last: (Duration::from_secs(40), 3),
            ..scenario
        }
    }

    /// Both an old launch and a new one are likely to have all that it takes to evict workers and release epochs.
    fn launches(random: &mut Random) -> Self {
        let mut scenario = Self::rival_masters(random);
        scenario.faults.retain(|&fault| fault != Fault::Split || random.one_in(4));
        scenario.faults.extend([Fault::Launch, Fault::KillMaster]);
        scenario.shares_a_ledger = random.one_in(3);
        scenario.launches = Launches::first(scenario.first_members(), scenario.nodes());
        Self { fault_gap: random.millis(1000..6000), ..scenario }
    }

    /// Most jobs' streams are over after a sync or two, before a backlog can build up. These are not.
    fn slow_disks(random: &mut Random) -> Self {
        let (Self { corpus, spec, workers, members, first_epoch, .. }, mut scenario) =
            (Self::faultless(random), Self::random_faults(random));
        scenario.link.bits_per_second = Some(1_000_000);
        (scenario.faults_last.0, scenario.fault_gap) = (scenario.faults_last.0 * 3, scenario.fault_gap * 2);
        Self {
            corpus,
            spec,
            workers,
            members: members - random.below(2),
            first_epoch,
            disks_lag: true,
            ..scenario
        }
    }

    /// Elsewhere a worker seldom restarts between the damage to a sample and its use as side information.
    fn damage_and_restarts(random: &mut Random) -> Self {
        let corpus = MemoryCorpus::new(vec![500; 40], u32::MAX);
        let mut scenario = Self::plain(corpus, 3 + random.below(3), random);
        scenario.spec.scheme = random.pick(&SchemeKind::ALL);
        scenario.disks_lag = random.one_in(2);
        Self {
            fault_mix: FaultMix::Random,
            faults: [vec![Fault::FlipBytes; 4], vec![Fault::Kill, Fault::Blackout]].concat(),
            fault_gap: random.millis(200..1000),
            faults_last: (Duration::from_secs(30), 8),
            ..scenario
        }
    }

    /// Under the cap a request is one sample. So one slow owner would take two minutes or more for an epoch, and the
    /// others a quarter of a minute. If all are slow, that is no fault, and slices are shorter.
    fn slow_owners(random: &mut Random) -> Self {
        let (members, are_all_slow) = (4 + random.below(3), random.one_in(3));
        let samples = members * members * if are_all_slow { 30 } else { 800 / members };
        let mut scenario = Self::plain(MemoryCorpus::new(vec![2000; samples], u32::MAX), members, random);
        (scenario.relays, scenario.link.peers) = (0, Some(PeerSettings { bits_per_second: Some(800_000) }));
        (scenario.spec.scheme, scenario.spec.spare) =
            (random.pick(&SchemeKind::ALL), random.pick(&[0.1, 1.1, 2.0]));
        let (fault_mix, slow_owners) =
            if are_all_slow { (FaultMix::None, members) } else { (FaultMix::SlowOwner, 1) };
        Self { fault_mix, slow_owners, faults_last: (Duration::from_secs(60), 1), ..scenario }
    }

    /// Schemes that keep samples on their workers for some epochs leave fewer copies, and are not the default here.
    fn one_loss(random: &mut Random) -> Self {
        let members = 7 + random.below(3);
        let mut scenario =
            Self::plain(MemoryCorpus::new(vec![200; members * 120], u32::MAX), members, random);
        (scenario.relays, scenario.link.peers) = (0, Some(PeerSettings::default()));
        scenario.spec.scheme = SchemeKind::Lookahead;
        Self {
            fault_mix: FaultMix::Random,
            faults: vec![Fault::Wipe, Fault::Leave],
            fault_gap: Duration::from_millis(200),
            has_one_loss: true,
            ..scenario
        }
    }

    /// A slice takes several fetches.
    fn slow_sender(random: &mut Random) -> Self {
        let senders = 2 + random.below(2);
        let scenario = Self {
            fault_mix: FaultMix::Random,
            faults: vec![Fault::Wipe],
            fault_gap: Duration::from_millis(200),
            faults_last: (Duration::from_secs(60), 3),
            has_one_loss: true,
            senders,
            slow_sender: Some(random.below(senders)),
            relays: 1,
            ..Self::plain(MemoryCorpus::new(vec![100_000; 4 * 25], u32::MAX), 4, random)
        };
        let link = LinkSettings { peers: Some(PeerSettings::default()), ..scenario.link.clone() };
        if random.one_in(2) { scenario } else { Self { relays: 0, link, ..scenario } }
    }

    /// Other jobs' samples are so small that no worker's queue at a relay is ever long.
    pub(crate) fn large_bursts(random: &mut Random) -> Self {
        let members = 4 + random.below(5);
        let sizes = (0..members * 6).map(|_| random.scale(200_000..1_500_000)).collect();
        let mut scenario = Self::plain(MemoryCorpus::new(sizes, u32::MAX), members, random);
        scenario.link.bits_per_second = random.pick(&[None, Some(40_000_000), Some(400_000_000)]);
        Self {
            fault_mix: FaultMix::Random,
            relays: random.pick(&[2, 4, 16]),
            faults: vec![Fault::Pause, Fault::Stall, Fault::OneWayPartition, random.pick(&Fault::ALL)],
            fault_gap: random.millis(200..1000),
            faults_last: (Duration::from_secs(15), 3),
            ..scenario
        }
    }

    /// Callers keep to the cap too, so an owner's own cap shows only when all turn to it at once, as after a pause.
    fn capped_peers(random: &mut Random) -> Self {
        let mut scenario = Self::plain(MemoryCorpus::new(vec![500; 360], u32::MAX), 6, random);
        (scenario.relays, scenario.link.peers) = (0, Some(PeerSettings { bits_per_second: Some(100_000) }));
        (scenario.spec.scheme, scenario.spec.spare) = (random.pick(&SchemeKind::ALL), 1.1);
        Self { fault_mix: FaultMix::Random, faults: vec![Fault::Pause], ..scenario }
    }

    /// A stream that takes a minute, and faults that make workers miss parts of it.
    fn long_early_start(random: &mut Random) -> Self {
        // A relay's shortest queue must be a small part of the corpus, since every fetch waits behind it.
        let sizes = (0..320).map(|_| random.scale(2000..24_000)).collect();
        let mut scenario = Self::plain(MemoryCorpus::new(sizes, u32::MAX), 4, random);
        scenario.spec.scheme = random.pick(&SchemeKind::ALL);
        let pass = Duration::from_secs(60);
        scenario.link.bits_per_second = Some(scenario.spec.sizes.bytes() * 8 / pass.as_secs());
        scenario.link.loss.rate = random.pick(&[0.0, 0.02]);
        for worker in &mut scenario.workers {
            worker.early_ranks = worker.ranks;
        }
        Self {
            fault_mix: FaultMix::Random,
            trainers_resume: random.one_in(2),
            long_pass: Some(pass),
            faults: vec![Fault::Kill, Fault::KillMaster, Fault::PowerCut, Fault::Wipe, Fault::Reset],
            fault_gap: Duration::from_secs(8),
            faults_last: (Duration::from_secs(25), 2),
            ..scenario
        }
    }

    /// Repairs make its stream several times as long, so reads are held only to a part of its bytes.
    fn long_early_start_on_a_bad_fabric(random: &mut Random) -> Self {
        let scenario = Self::long_early_start(random);
        let fabric = FabricFaults::draw(scenario.workers.len(), random);
        Self { fabric, slowdown: 5, ..scenario }
    }

    /// In some jobs all trainers ask for an early start, and in a few all but one.
    pub fn maybe_start_early(&mut self, random: &mut Random) {
        if self.long_pass.is_some() || !random.one_in(3) {
            return;
        }
        for worker in &mut self.workers {
            worker.early_ranks = worker.ranks;
        }
        self.workers[0].early_ranks -= u16::from(random.one_in(6));
        // An epoch that is cut short makes the next one plain, which the limits on bytes do not allow for.
        self.trainers_resume = self.fault_mix == FaultMix::Random;
    }

    /// The split's samples are like the others. Most fixed disks are given room for a part.
    pub fn add_validation(&mut self, random: &mut Random) {
        let samples = self.spec.sizes.samples() as usize;
        let most = if self.long_pass.is_some() { samples / 20 } else { samples / random.pick(&[1, 4, 20]) };
        let split = (0..=random.below(1 + most))
            .map(|_| self.corpus.label_of(SampleId(random.below(samples) as u64)).size);
        self.corpus = Arc::new(self.corpus.with_validation(split.collect()));
        self.spec.sizes = self.corpus.sizes();
        let part_bytes = self.spec.sizes.validation_bytes() / self.members as u64;
        for disk_bytes in self.workers.iter_mut().filter_map(|worker| worker.disk_bytes.as_mut()) {
            *disk_bytes += part_bytes * random.pick(&[0, 1, 1, 2]);
        }
    }

    pub fn first_members(&self) -> Membership {
        Membership::numbered(self.members).expect("a scenario has members")
    }

    /// The members that this master is started with.
    pub fn members_for(&self, master: Host) -> Membership {
        self.launches.members_for(master).cloned().unwrap_or_else(|| self.first_members())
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

fn sample_sizes(random: &mut Random) -> Vec<u64> {
    let count = if random.one_in(8) { random.within(1..10) } else { random.within(10..120) };
    let equal = random.scale(1..2000);
    match random.below(400) {
        // One sample that takes several stripes, with whatever it is coded against.
        0 | 1 => (0..6).map(|_| random.scale(1..100_000)).chain([MAX_PAYLOAD_BYTES + 1000]).collect(),
        2..5 => vec![0; count as usize],
        // Several frames a sample, so that lost ones are repaired.
        5..50 => (0..count.min(20)).map(|_| random.scale(4000..40_000)).collect(),
        50..130 => (0..count).map(|_| random.pick(&[0, 0, 1, equal, equal])).collect(),
        130..270 => (0..count).map(|_| random.scale(8..4096)).collect(),
        _ => vec![equal; count as usize],
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { fault_mix, masters, senders, relays, members, faults, evict_after, .. } = self;
        let JobSpec { scheme, spare, sizes, .. } = &self.spec;
        writeln!(f, "{fault_mix:?}: {faults:?}{}", if self.disks_lag { ", and slow syncs" } else { "" })?;
        writeln!(f, "{scheme}, spare {spare}, {} samples, {} bytes", sizes.samples(), sizes.bytes())?;
        writeln!(f, "{:?}", self.spec.grid)?;
        writeln!(f, "validation: {:?}, {} bytes", sizes.validation_ids(), sizes.validation_bytes())?;
        let ledgers = if self.shares_a_ledger { "one ledger" } else { "a ledger each" };
        writeln!(
            f,
            "{masters} masters with {ledgers}, {senders} senders, {relays} relays, evicting after {evict_after:?}"
        )?;
        writeln!(f, "{members} members of {:?}\n{:?}", self.workers, self.link)?;
        write!(f, "{:?}\nbad peer: {:?}, slow owners: {}", self.fabric, self.bad_peer, self.slow_owners)
    }
}
