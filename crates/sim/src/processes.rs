//! Starting and ending processes, as a supervisor would.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use reshuffle_master::{Expected, MasterConfig, Sealer};
use reshuffle_node::{Exit, Identity, Machine, Memory};
use reshuffle_plan::DiskLimit;
use reshuffle_relay::{Relay, RelayConfig};
use reshuffle_sender::SenderConfig;
use reshuffle_store::OpenError;
use reshuffle_wire::{
    control::{MasterId, RunId},
    frame::Incarnation,
    local::{Lease, LeaseNote, LocalRank, NO_LEASE},
    status::CorpusPaths,
};
use reshuffle_worker::{DiskPool, TrainerFiles, Worker, WorkerConfig};

use crate::{
    clients::{Folder, Operator, Trainer, TrainerConfig},
    corpus::{InlineSender, MemoryCorpus},
    judge::Verdict,
    network::{Host, Packet},
    pool::SimulatedPool,
    random::Random,
    scenario::{Scenario, WorkerSetup},
    validator::Validator,
    world::{Event, Process, World},
};

/// Shorter than the default, as simulated epochs are.
const TRUST_HASHES_FOR: Duration = Duration::from_secs(2);
pub const RESTART_AFTER: Duration = Duration::from_millis(500);
/// Ample for every scenario, and little enough that the largest job a fuzzer can describe is planned quickly.
const MEMORY: Memory = Memory { bytes: 2 << 20 };

impl Scenario {
    fn master_addresses(&self) -> Vec<String> {
        (0..self.masters).map(|master| Host::Master(master).to_string()).collect()
    }

    pub fn master_config(&self, master: Host, random: &mut Random) -> MasterConfig {
        let (link, spec) = (self.link.clone(), self.spec_for(master));
        // A launch's line always has its mixes.
        let schedule = spec.schedule().filter(|_| self.launches.id_of(master).is_some()).cloned();
        MasterConfig {
            incarnation: Incarnation(random.any() as u32),
            id: MasterId(random.any() as u32),
            fresh_run: RunId(random.any().into()),
            job: self.job.clone(),
            expected: if random.one_in(2) {
                Expected::exactly(&spec)
            } else {
                Expected { schedule, ..Expected::default() }
            },
            members: self.members_for(master),
            launch: self.launches.id_of(master),
            link: Arc::new(move |_| link.clone()),
            corpus: CorpusPaths {
                pinned: if self.has_a_manifest() { "/manifest" } else { "" }.into(),
                ..Default::default()
            },
            evict_after: Some(self.evict_after),
            sealer: if self.has_credentials { Sealer::new(b"the masters' key") } else { Sealer::default() },
        }
    }

    pub fn sender_config(&self, identity: Identity) -> SenderConfig {
        let (masters, sizes) = (self.master_addresses(), self.spec.sizes.clone());
        SenderConfig {
            secret: [1; 32],
            job: self.job.clone(),
            identity,
            masters,
            corpus: MemoryCorpus::DIGEST,
            sizes,
            memory: MEMORY,
        }
    }

    pub fn relay(&self, identity: Identity) -> Relay {
        let memory =
            if self.has_stragglers { crate::stragglers::RELAY_MEMORY } else { Memory { bytes: u64::MAX } };
        let masters = self.master_addresses();
        Relay::new(RelayConfig {
            job: self.job.clone(),
            address: identity.name.clone(),
            identity,
            masters,
            memory,
        })
    }

    pub fn worker(
        &self,
        worker: usize,
        identity: Identity,
        folder: &Folder,
        pool: Box<dyn DiskPool>,
    ) -> Result<Worker, OpenError> {
        let lease = folder.lease.clone();
        lease.store(NO_LEASE.0, Relaxed);
        let write_lease = Arc::new(move |LeaseNote { lease: Lease(value), .. }| {
            lease.store(value, Relaxed);
            true
        });
        let config = WorkerConfig {
            fresh_store_identity: u64::from(identity.incarnation.0) + 1,
            identity,
            job: self.job.clone(),
            masters: self.master_addresses(),
            launch: self.launches.id_of(Host::Worker(worker)),
            disk: match self.workers[worker] {
                WorkerSetup { disk_bytes: None, own_spare: Some(spare), .. } => DiskLimit::OwnSpare(spare),
                WorkerSetup { disk_bytes, .. } => disk_bytes.into(),
            },
            // A worker with little would say that its disk is busy, which pauses a relay too.
            memory: if self.has_one_slow_disk { Memory { bytes: u64::MAX } } else { MEMORY },
            trust_hashes_for: TRUST_HASHES_FOR,
            // Two workers in three lay their slices out in tiles, however small those are. They then keep no
            // earlier slice, which the judge of a single loss counts on.
            least_tiled_bytes: if worker.is_multiple_of(3) || self.has_one_loss { u64::MAX } else { 0 },
            trainer_files: TrainerFiles {
                data: "data".into(),
                lease: "lease".into(),
                write_lease,
                new_list: |len| Ok(reshuffle_list::List::private(len)),
                long_slice_samples: if Self::hands_over_before_planning(worker) { 1 } else { usize::MAX },
                has_had_a_slice: Arc::new(|_| false),
            },
            age_of: |_| Duration::ZERO,
        };
        Worker::new(config, &folder.disk, pool)
    }

    /// Every other worker treats its slices as long ones, so that both ways of handing them over are run.
    pub fn hands_over_before_planning(worker: usize) -> bool {
        worker.is_multiple_of(2)
    }
}

impl World {
    pub fn start(&mut self, host: Host) -> Verdict {
        self.note(format_args!("{host} starts"));
        self.judge.started(host, &self.scenario);
        let identity =
            Identity { name: host.to_string(), incarnation: Incarnation(self.random.any() as u32) };
        let (scenario, random) = (&self.scenario, self.random.fork());
        let machine: Box<dyn Machine> = match host {
            Host::Master(_) => {
                self.processes.insert(host, Process::new(None));
                return Ok(());
            }
            Host::Sender(sender) => Box::new(InlineSender::new(
                scenario.sender_config(identity),
                scenario.corpus_of(sender),
                scenario.slow_sender == Some(sender),
                random,
            )),
            Host::Relay(_) => Box::new(scenario.relay(identity)),
            Host::Worker(worker) => {
                let pool = SimulatedPool::new(self.folders[worker].disk.clone());
                self.pools[worker] = pool.handle();
                match scenario.worker(worker, identity, &self.folders[worker], Box::new(pool)) {
                    Ok(machine) => Box::new(machine),
                    Err(error) => return self.exit(host, Exit::Fatal(error.to_string())),
                }
            }
            Host::Trainer(worker, index) => {
                self.launcher.borrow_mut().forget(host);
                let config = TrainerConfig {
                    worker,
                    rank: LocalRank { index, of: scenario.workers[worker].ranks },
                    discards_as_read: scenario.workers[worker].discards_as_read,
                    has_rounds: scenario.spec.rounds() > 1,
                    starts_early: index < scenario.workers[worker].early_ranks,
                    slice_samples: scenario.spec.sizes.samples() as u32 / scenario.members as u32,
                    longest_training: scenario.longest_training,
                    folder: self.folders[worker].clone(),
                    launcher: self.launcher.clone(),
                };
                let trainer = Trainer::new(config, random);
                if scenario.spec.sizes.validation_ids().is_empty() {
                    Box::new(trainer)
                } else {
                    let (folder, launcher) = (self.folders[worker].clone(), self.launcher.clone());
                    Box::new(Validator::new(trainer, worker, folder, launcher, self.random.fork()))
                }
            }
            Host::Operator => Box::new(Operator::new(self.requests.clone())),
            Host::Impostor(_) => return Ok(()),
        };
        self.processes.insert(host, Process::new(Some(machine)));
        self.wake(host, self.now);
        Ok(())
    }

    /// Ends the process, if there is one, and starts another later. Without power, peers are not told.
    pub fn stop(&mut self, host: Host, down_for: Duration, has_power: bool) {
        let Some(process) = self.processes.remove(&host) else { return };
        for end in process.ends.into_values() {
            self.forget(end);
            if has_power || matches!((host, end.peer), (Host::Trainer(..), _) | (_, Host::Trainer(..))) {
                self.transmit(end.other(), Packet::Close);
            } else {
                self.network.lose_in_flight(end.other());
            }
        }
        if !has_power {
            // It does not even refuse connections.
            for peer in self.scenario.nodes() {
                self.network.cut(peer, host, self.now + down_for);
            }
        }
        self.leader.take_if(|leader| *leader == host);
        self.ledger_handles.remove(&host);
        self.after(down_for, Event::Start(host));
    }

    /// A node may give up only where somebody really has to act.
    pub fn exit(&mut self, host: Host, why: Exit) -> Verdict {
        self.note(format_args!("{host} exits: {why}"));
        match (host, &why) {
            (Host::Master(_), Exit::Deposed(_)) => {}
            (_, Exit::Fatal(line))
                if self.scenario.launches.is_stale(host) && line.contains("later launch") => {}
            (Host::Worker(_), Exit::Fatal(line))
                if self.injection.impostors > 0 && line.contains("already running") => {}
            (Host::Worker(worker), _) if self.judge.first_slice_exceeds_disk(worker) => {
                self.scenario.workers[worker].disk_bytes = None;
            }
            _ => return Err(format!("{host} gave up: {why}")),
        }
        self.processes.entry(host).or_insert_with(|| Process::new(None));
        self.stop(host, RESTART_AFTER, true);
        Ok(())
    }
}
