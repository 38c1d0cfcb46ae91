//! Jobs with readers. Each is the job of a lower seed, with readers added, so every kind of fault meets them.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use reshuffle_plan::{
    SampleId, SchemeKind,
    grid::{Addition, CorpusChange, GridSpec, Source, Weight},
};
use reshuffle_store::{BlockingStore, MemoryDisk, Verified};
use reshuffle_wire::{control::ToMaster, record::MeantJob};

use crate::{
    faults::Fault,
    judge::Verdict,
    mixes::FIRST_MIXES_SEED,
    network::Host,
    random::Random,
    scenario::{FaultMix, Scenario},
    world::World,
};

/// This seed plus any lower one is that job with readers.
pub const FIRST_READERS_SEED: u64 = 100_000_000_000;

/// From here on the corpus is also a mixture of weighted sources.
pub const FIRST_MIXTURE_SEED: u64 = 2 * FIRST_READERS_SEED;
/// From here on epochs come in rounds, and a third of the corpora are mixtures.
pub const FIRST_ROUNDS_SEED: u64 = 3 * FIRST_READERS_SEED;

/// From here on epochs are whole, and samples are dropped and added meanwhile.
pub const FIRST_CHANGES_SEED: u64 = 4 * FIRST_READERS_SEED;
/// From here on the corpus that changes has a weight, or its epochs come in rounds, or both.
pub const FIRST_CHANGES_IN_LEGS_SEED: u64 = 5 * FIRST_READERS_SEED;

const WEIGHTS: [&str; 6] = ["0.3", "0.5", "1", "1.5", "2", "2.5"];

/// No corpus is enlarged beyond these.
const MOST_SAMPLES: u64 = 1000;
const MOST_BYTES: u64 = 1 << 20;

impl Scenario {
    pub fn add_readers(&mut self, seed: u64) {
        let random = &mut Random::new(seed, "readers");
        let workers = self.workers.len() as u64;
        let readers = workers + random.pick(&[0, 0, 1, 2, workers]);
        // The shapes that store XORs have 26 rows or more.
        let rows = if self.fault_mix == FaultMix::Random { random.pick(&[1, 26, 36, 70]) } else { 40 };
        let sizes = &self.spec.sizes;
        let factor = (rows * readers).div_ceil(sizes.samples());
        let is_small = factor * sizes.samples() <= MOST_SAMPLES && factor * sizes.bytes() <= MOST_BYTES;
        if factor > 1 && (is_small || self.fault_mix == FaultMix::None) {
            self.enlarge(factor);
        }
        let may_be_uncoded = self.link.peers.is_some() || self.fault_mix != FaultMix::None;
        let odds = if self.link.peers.is_some() { 2 } else { 8 };
        self.spec = self.spec.clone().with_readers(readers as u32);
        self.spec.scheme = if self.has_one_loss || may_be_uncoded && random.one_in(odds) {
            SchemeKind::Uncoded
        } else {
            SchemeKind::Grid
        };
        if let Some(multicast) = &mut self.link.multicast {
            multicast.has_braids = true;
        }
        self.faults.retain(|&fault| fault != Fault::Upgrade);
        if self.faults.contains(&Fault::FlipBytes) || self.faults.contains(&Fault::OlderDisk) {
            self.faults.push(Fault::WrongXors);
        }
        if seed >= FIRST_MIXES_SEED {
            return self.add_mixes(random);
        }
        if seed >= FIRST_CHANGES_SEED {
            self.plan_changes();
            if seed >= FIRST_CHANGES_IN_LEGS_SEED {
                let (has_a_weight, has_rounds) = random.pick(&[(true, false), (false, true), (true, true)]);
                if has_a_weight {
                    self.weigh(&[self.spec.sizes.samples()], random);
                }
                if has_rounds {
                    self.add_rounds(random);
                }
            }
            return;
        }
        if seed >= FIRST_MIXTURE_SEED && (seed < FIRST_ROUNDS_SEED || random.one_in(3)) {
            self.mix(random);
        }
        if seed >= FIRST_ROUNDS_SEED {
            self.add_rounds(random);
        }
    }

    pub(crate) fn add_rounds(&mut self, random: &mut Random) {
        self.grid().rounds = random.pick(&[2, 3, 4, 8]);
        self.workers.iter_mut().for_each(|worker| worker.discards_as_read = true);
    }

    /// Whether each epoch is the whole corpus, in whole slices.
    pub fn is_one_pass(&self) -> bool {
        self.spec.grid.as_ref().is_none_or(|grid| grid.rounds == 1 && grid.sources.is_empty())
    }

    /// The job begins with half of the corpus.
    pub fn plan_changes(&mut self) {
        if self.fault_mix != FaultMix::Random || self.long_pass.is_some() {
            return;
        }
        self.faults.extend(vec![Fault::ChangeCorpus; 1 + self.faults.len() / 4]);
        let may_grow = self.spec.sizes.samples() > 1;
        self.corpus = Arc::new(self.corpus.in_sources(1 + u64::from(may_grow)));
        if may_grow {
            self.spec.sizes = self.corpus.sizes_of(0).with_validation(self.corpus.sizes_of_the_split());
        }
    }

    pub(crate) fn grid(&mut self) -> &mut GridSpec {
        self.spec.grid.as_mut().expect("the job has readers")
    }

    fn mix(&mut self, random: &mut Random) {
        self.corpus = Arc::new(self.corpus.in_sources(random.within(1..4).min(self.spec.sizes.samples())));
        self.spec.sizes = self.corpus.sizes();
        self.weigh(self.corpus.clone().sources(), random);
    }

    /// `sources` has the number of samples of each.
    fn weigh(&mut self, sources: &[u64], random: &mut Random) {
        let source = |(number, &samples): (usize, &u64)| Source {
            name: format!("source{number}"),
            samples,
            weight: random.pick(&WEIGHTS).parse().expect("that is a weight"),
            added_at: None,
        };
        self.grid().sources = sources.iter().enumerate().map(source).collect();
        // Every epoch needs a row.
        if !self.spec.is_valid() {
            self.grid().sources[0].weight = Weight::ONE;
        }
        let factor = self.spec.epoch_bytes().div_ceil(self.spec.sizes.bytes().max(1));
        self.scale_disks_and_links(factor.max(1));
    }

    fn enlarge(&mut self, factor: u64) {
        self.corpus = Arc::new(self.corpus.enlarged(factor as usize));
        self.spec.sizes = self.corpus.sizes();
        self.scale_disks_and_links(factor);
    }

    /// Disks and links grow with an epoch's bytes, so that the job takes as long as it did.
    pub(crate) fn scale_disks_and_links(&mut self, factor: u64) {
        let disks = self.workers.iter_mut().map(|worker| &mut worker.disk_bytes);
        let between_peers = self.link.peers.as_mut().map(|peers| &mut peers.bits_per_second);
        for amount in disks.chain(between_peers).chain([&mut self.link.bits_per_second]).flatten() {
            *amount *= factor;
        }
    }
}

impl World {
    /// The change that adds the corpus's second source, if it has one. A job with mixes begins with all.
    pub fn addition(&self) -> Option<CorpusChange> {
        let corpus = &self.scenario.corpus;
        corpus.sources().get(1).filter(|_| self.scenario.spec.schedule().is_none()).map(|&samples| {
            CorpusChange::Add {
                name: "added".into(),
                weight: Weight::ONE,
                sizes: corpus.sizes_of(1),
                addition: Addition {
                    digest: [1; 32],
                    samples,
                    flags: Vec::new(),
                    extends: Vec::new(),
                    read_as: None,
                },
                sources_before: 1,
                not_before: 0,
            }
        })
    }

    pub fn change_corpus(&mut self, master: Host) {
        let (addition, random) = (self.addition(), &mut self.random);
        let change = addition.filter(|_| random.one_in(3)).unwrap_or_else(|| {
            let samples = self.scenario.corpus.sources().iter().sum();
            CorpusChange::Drop((0..=random.below(4)).map(|_| SampleId(random.within(0..samples))).collect())
        });
        self.request_change(master, change);
    }

    pub fn request_change(&mut self, master: Host, change: CorpusChange) {
        let meant = MeantJob::new(self.scenario.job.clone(), &self.scenario.spec);
        self.request(master, ToMaster::ChangeCorpus((meant, change).into()));
    }

    /// The worker comes back with XORs that pass their own hashes, but have wrong bytes.
    pub fn make_xors_wrong(&mut self, worker: usize, lasts: Duration) -> Verdict {
        let (copy, name) = (MemoryDisk::new(), Host::Worker(worker).to_string());
        let durable = self.folders[worker].disk.snapshot();
        copy.restore(&durable);
        let store = BlockingStore::open(Box::new(copy.clone()), self.scenario.spec.id(), &name, 1);
        let mut store = store.expect("a healthy disk opens");
        let odds = self.random.pick(&[1, 4]);
        let mut xors = Vec::from_iter(store.samples().filter(|(record, _)| record.is_xor()));
        xors.sort_unstable();
        xors.retain(|_| self.random.one_in(odds));
        if xors.is_empty() {
            return Ok(());
        }
        for (record, size) in xors {
            store.remove(record);
            let wrong = Verified::xor(record, Bytes::from(vec![0x5a; size as usize]));
            store.put_verified(wrong).expect("it has the room of the right one");
        }
        store.sync().expect("the disk is healthy");
        self.swap_disk(worker, &copy.snapshot(), lasts)
    }
}
