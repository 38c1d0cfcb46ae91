//! The keys and hashes of the released slice. They are read from the index as trainers begin the epoch. Each of
//! a machine's loader processes is then given the list from memory, also for samples that have been discarded since.

use std::mem;

use reshuffle_plan::SampleId;
use reshuffle_store::{Name, tasks::Listed};
use reshuffle_wire::local::Entry;
use rustc_hash::FxHashMap;

use crate::worker::{
    cache::SampleCache,
    tasks::{DiskPool, Task},
};

#[derive(Default)]
pub struct Listing {
    names: FxHashMap<SampleId, Name>,
    is_reading: bool,
}

impl Listing {
    pub fn clear(&mut self) {
        self.names = FxHashMap::default();
    }

    pub fn has(&self, sample: SampleId) -> bool {
        self.names.contains_key(&sample)
    }

    /// Reads the names that are missing, as far as their samples are on the disk, unless a read is under way.
    pub fn read_missing(&mut self, slice: &[SampleId], cache: &SampleCache, pool: &mut dyn DiskPool) {
        if !mem::replace(&mut self.is_reading, true) {
            let missing = slice.iter().copied().filter(|&sample| !self.has(sample));
            pool.submit(Task::List(cache.store().begin_list(missing)));
        }
    }

    /// As [`Self::read_missing`] for all names, which finds any record that has gone bad since it was read.
    pub fn read_all(&mut self, slice: &[SampleId], cache: &SampleCache, pool: &mut dyn DiskPool) {
        if !mem::replace(&mut self.is_reading, true) {
            pool.submit(Task::List(cache.store().begin_list(slice.iter().copied())));
        }
    }

    pub fn is_reading(&self) -> bool {
        self.is_reading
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
}

/// Whether the sample is durable, and nothing speaks against it. After a restart that holds before it has been
/// verified: trainers hash all that they read, and ask again for what fails.
pub fn is_servable(sample: SampleId, cache: &SampleCache) -> bool {
    cache.store().is_durable(sample) && !cache.is_in_doubt(sample)
}
