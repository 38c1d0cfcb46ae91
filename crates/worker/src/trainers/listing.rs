//! The keys and hashes of the released slice. They are read from the index as trainers begin the epoch. Each of
//! a machine's loader processes is then given the list from memory, also for samples that have been discarded since.

use reshuffle_plan::SampleId;
use reshuffle_store::{Name, tasks::Listed};
use reshuffle_wire::local::Entry;
use rustc_hash::FxHashMap;

use crate::{
    cache::SampleCache,
    tasks::{DiskPool, Split, Task},
};

#[derive(Default)]
pub struct Listing {
    split: Split,
    names: FxHashMap<SampleId, Name>,
    requested: Option<Scope>,
    is_reading: bool,
}

/// Which names to read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    Missing,
    /// This also finds any record that has gone bad since it was read.
    All,
}

impl Listing {
    pub fn of_validation() -> Self {
        Self { split: Split::Validation, ..Self::default() }
    }

    pub fn clear(&mut self) {
        self.names = FxHashMap::default();
    }

    pub fn has(&self, sample: SampleId) -> bool {
        self.names.contains_key(&sample)
    }

    /// Asks for a read, which [`Self::begin_read_if_due`] begins once any other has ended.
    pub fn request(&mut self, scope: Scope) {
        self.requested = self.requested.max(Some(scope));
    }

    pub fn is_busy(&self) -> bool {
        self.is_reading || self.requested.is_some()
    }

    /// Leaves out the samples that are not on the disk.
    pub fn begin_read_if_due(&mut self, slice: &[SampleId], cache: &SampleCache, pool: &mut dyn DiskPool) {
        let Some(scope) = self.requested.take_if(|_| !self.is_reading) else { return };
        let samples = slice.iter().copied().filter(|&sample| scope == Scope::All || !self.has(sample));
        pool.submit(Task::List(self.split, cache.store().begin_list(samples)));
        self.is_reading = true;
    }

    pub fn finish_read(&mut self, listed: Listed, cache: &mut SampleCache) {
        self.is_reading = false;
        self.names.extend(cache.finish_list(listed));
    }

    /// Absent if the name is unknown. It has no extents unless trainers may read the sample now.
    pub fn entry(&self, sample: SampleId, cache: &SampleCache) -> Option<Entry> {
        let Name { key, hash } = self.names.get(&sample)?.clone();
        Some(Entry {
            key,
            hash,
            extents: cache.store().extents_of(sample).filter(|_| is_servable(sample, cache)),
        })
    }

    /// The entry of a sample that may be read now, or that was discarded. A trainer keeps an entry for good, so
    /// one without its place would send every read of it to the worker.
    pub fn settled_entry(&self, sample: SampleId, cache: &SampleCache) -> Option<Entry> {
        let is_discarded = !cache.plan().is_pinned(sample) && !cache.plan().is_on_its_way(sample);
        self.entry(sample, cache).filter(|entry| entry.extents.is_some() || is_discarded)
    }
}

/// Whether the sample is durable, and nothing speaks against it. After a restart that holds before it has been
/// verified: trainers hash all that they read, and ask again for what fails.
pub fn is_servable(sample: SampleId, cache: &SampleCache) -> bool {
    cache.store().is_durable(sample) && !cache.is_in_doubt(sample)
}
