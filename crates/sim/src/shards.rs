//! Jobs between peers whose corpus lies in the shards of an object store, so that their first epoch goes in file order.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use reshuffle_marks::mark;
use reshuffle_plan::{Label, SampleId};
use reshuffle_samples::{Corpus, RangeReads, ReadError, Shard, ShardedCorpus};

use crate::{
    corpus::MemoryCorpus,
    judge::{Verdict, ensure},
    random::Random,
    scenario::{FaultMix, Scenario},
};

/// This seed plus one below a billion is that job between peers, with its corpus in a store.
pub const FIRST_FILE_ORDER_SEED: u64 = 30_000_000_000;

/// A tar has so much between two samples.
const GAP_BYTES: u64 = 512;

pub struct Store {
    /// For each training sample: its shard, and its offset there.
    places: Vec<(usize, u64)>,
    /// For each shard: its length, and whether its holder has a copy.
    shards: Vec<(u64, bool)>,
    senders: usize,
    /// This sender is of a release that has no file order.
    old_sender: Option<usize>,
    /// For each training sample: how often the store has served it in a range, and by itself.
    reads: Vec<[AtomicU32; 2]>,
}

impl Scenario {
    pub fn put_in_a_store(&mut self, random: &mut Random) {
        let samples = self.corpus.sources().iter().sum::<u64>();
        let mut share_copied = random.pick(&[0, 0, 1, 2]);
        // A long pass in reading order bounds every read's wait. One in file order bounds what trainers add to it, which
        // only shows without faults.
        if self.long_pass.is_some() && self.spec.rounds() == 1 {
            if share_copied < 2 && self.is_one_pass() {
                (self.fault_mix, self.faults, self.trainers_resume) = (FaultMix::None, Vec::new(), false);
                (self.link.loss.rate, self.bad_peer, share_copied) = (0.0, None, 0);
                // Without faults the cap is judged too, which takes samples that cross in a moment.
                self.link.bits_per_second = self.link.bits_per_second.map(|rate| 32 * rate);
            } else {
                share_copied = 2;
            }
        }
        let mut shards =
            Vec::from_iter((0..random.scale(1..40)).map(|_| (0, random.below(2) < share_copied)));
        let place = |sample| {
            // The shards are of very unequal sizes.
            let shard = random.scale(1..shards.len() as u64 + 1) as usize - 1;
            let offset = shards[shard].0 + GAP_BYTES;
            shards[shard].0 = offset + self.corpus.label_of(SampleId(sample)).size;
            (shard, offset)
        };
        let places = (0..samples).map(place).collect();
        let old_sender = (self.fault_mix == FaultMix::Random && random.one_in(8)).then_some(self.senders - 1);
        let reads = (0..samples).map(|_| Default::default()).collect();
        self.store = Some(Arc::new(Store { places, shards, senders: self.senders, old_sender, reads }));
    }

    /// The corpus as this sender reads it.
    pub fn corpus_of(&self, sender: usize) -> Arc<dyn Corpus> {
        match &self.store {
            Some(store) => {
                Arc::new(StoredCorpus { corpus: self.corpus.clone(), store: store.clone(), sender })
            }
            None => self.corpus.clone(),
        }
    }

    /// Whether trainers ask for an early start of an epoch that may go in file order.
    pub fn starts_early_by_files(&self) -> bool {
        let lacks_copies = |store: &Store| store.shards.iter().any(|&(_, is_copied)| !is_copied);
        self.spec.rounds() == 1
            && self.workers.iter().any(|worker| worker.early_ranks > 0)
            && self.store.as_deref().is_some_and(lacks_copies)
    }

    /// What such trainers may fetch of the first epoch, beside the stream: a twelfth of their samples.
    pub fn most_bytes_fetched_early(&self) -> u64 {
        let samples = self.spec.epoch_samples() / 12 + self.members as u64;
        if self.starts_early_by_files() { samples * self.spec.sizes.largest() } else { 0 }
    }

    /// With no faults, the store serves each sample that no sender has a copy of once, in a range, and no other.
    pub fn check_the_stores_reads(&self) -> Verdict {
        let starts_early = self.workers.iter().any(|worker| worker.early_ranks > 0);
        let Some(store) = self.store.as_ref().filter(|_| self.is_one_pass() && !starts_early) else {
            return Ok(());
        };
        for (sample, (&(shard, _), reads)) in store.places.iter().zip(&store.reads).enumerate() {
            let [in_ranges, singly] = reads.each_ref().map(|count| count.load(Relaxed));
            ensure!(
                (in_ranges, singly) == (u32::from(!store.shards[shard].1), 0),
                "file order: the store served sample {sample} {in_ranges} times in a range and {singly} times alone"
            );
        }
        Ok(())
    }
}

struct StoredCorpus {
    corpus: Arc<MemoryCorpus>,
    store: Arc<Store>,
    sender: usize,
}

impl StoredCorpus {
    fn has_copy(&self, shard: usize) -> bool {
        self.store.shards[shard].1 && shard % self.store.senders == self.sender
    }

    fn read_whole(&self, sample: SampleId) -> Result<Vec<u8>, ReadError> {
        let label = self.corpus.label(sample)?;
        let mut bytes = vec![0; label.size as usize];
        self.corpus.read_at(&label, 0, &mut bytes).map(|()| bytes)
    }
}

impl Corpus for StoredCorpus {
    fn digest(&self) -> [u8; 32] {
        self.corpus.digest()
    }

    fn label(&self, sample: SampleId) -> Result<Label, ReadError> {
        self.corpus.label(sample)
    }

    fn original_size(&self, sample: SampleId) -> Result<u64, ReadError> {
        self.corpus.original_size(sample)
    }

    fn read_at(&self, label: &Label, offset: u64, into: &mut [u8]) -> Result<(), ReadError> {
        if let Some([_, singly]) = self.store.reads.get(label.sample.0 as usize) {
            singly.fetch_add(self.is_only_in_a_store(label.sample).into(), Relaxed);
        }
        self.corpus.read_at(label, offset, into)
    }

    fn changed(&self, label: &Label) -> ReadError {
        self.corpus.changed(label)
    }

    fn useful_concurrency(&self) -> usize {
        1
    }

    fn in_shards(self: Arc<Self>) -> Option<Arc<dyn ShardedCorpus>> {
        (self.store.old_sender != Some(self.sender)).then_some(self)
    }
}

impl ShardedCorpus for StoredCorpus {
    fn samples(&self) -> u64 {
        self.store.places.len() as u64
    }

    fn place_among_holders(&self) -> Option<(u32, u32)> {
        Some((self.sender as u32, self.store.senders as u32))
    }

    fn shard_count(&self) -> usize {
        self.store.shards.len()
    }

    fn shards(&self) -> Vec<Shard> {
        let shard = |(index, &(bytes, _)): (usize, _)| Shard {
            bytes,
            holder: Some((index % self.store.senders) as u32),
            has_copy: self.has_copy(index),
            is_being_copied: false,
        };
        self.store.shards.iter().enumerate().map(shard).collect()
    }

    fn scan(&self, found: &mut dyn FnMut(SampleId, usize, u64)) -> Result<(), ReadError> {
        // The manifest may be out of reach just as the samples are.
        self.corpus.label(SampleId(0))?;
        (0..).zip(&self.store.places).for_each(|(id, &(shard, offset))| found(SampleId(id), shard, offset));
        Ok(())
    }

    fn is_only_in_a_store(&self, sample: SampleId) -> bool {
        !self.has_copy(self.store.places[sample.0 as usize].0)
    }

    fn read_in_ranges(&self, samples: &[SampleId], done: Box<dyn FnOnce(RangeReads) + Send>) {
        let places = Vec::from_iter(samples.iter().map(|sample| self.store.places[sample.0 as usize]));
        assert!(places.is_sorted_by(|a, b| a.0 == b.0 && a.1 < b.1), "a range is of one shard, in order");
        mark!("a sender reads a range of a shard");
        let mut reads = RangeReads::new();
        for &sample in samples {
            if !reads.last().is_some_and(Result::is_err) {
                self.store.reads[sample.0 as usize][0].fetch_add(1, Relaxed);
                reads.push(self.read_whole(sample).map(Into::into));
            }
        }
        done(reads);
    }
}
