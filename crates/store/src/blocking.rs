//! A store that runs each task at once, on the caller's thread: for tests, measurements and the simulation's judge.

use std::{
    error::Error,
    ops::{Deref, DerefMut},
};

use bytes::Bytes;
use reshuffle_plan::{Cohort, JobId, Label, RecordId};

use crate::{
    disk::Disk,
    error::{DiskError, OpenError},
    holdings::Round,
    record::Description,
    resize::IndexGrowth,
    store::{Store, Verdict},
    tasks::Source,
    verified::Verified,
};

pub struct BlockingStore {
    store: Store,
    disk: Box<dyn Disk>,
}

impl BlockingStore {
    /// Opens the store and verifies every sample. Those that fail count as dropped by the recovery.
    pub fn open(
        disk: Box<dyn Disk>,
        job: JobId,
        worker: &str,
        fresh_identity: u64,
    ) -> Result<Self, OpenError> {
        let mut this = Self { store: Store::open(&*disk, job, worker, fresh_identity)?, disk };
        let damaged = this.samples().filter(|&(sample, _)| !this.verify(sample)).count();
        this.store.recovery.kept -= damaged;
        this.store.recovery.dropped += damaged;
        Ok(this)
    }

    pub fn disk(&self) -> &dyn Disk {
        &*self.disk
    }

    /// Makes the data file at least so long, or as long as the disk allows.
    pub fn grow_to(&mut self, bytes: u64) -> std::io::Result<()> {
        let grown = self.store.begin_grow(bytes, bytes, 0).run(&*self.disk);
        self.store.finish_grow(&grown);
        grown.refusal.map_or(Ok(()), Err)
    }

    /// Returns the samples that proved damaged.
    pub fn shrink_to(&mut self, bytes: u64) -> Result<Vec<RecordId>, DiskError> {
        let mut damaged = Vec::new();
        while let Some(task) = self.store.begin_shrink(bytes, IndexGrowth::Allowed) {
            damaged.extend(self.store.finish_shrink(task.run(&*self.disk))?);
        }
        Ok(damaged)
    }

    /// Checks the bytes and writes them. The data file grows by just what it lacks.
    pub fn put(&mut self, label: &Label, bytes: &[u8]) -> Result<(), Box<dyn Error>> {
        self.put_among(Cohort::OF_ONE, label, bytes)
    }

    pub fn put_among(&mut self, cohort: Cohort, label: &Label, bytes: &[u8]) -> Result<(), Box<dyn Error>> {
        let sample = Verified::check(label.clone(), Bytes::copy_from_slice(bytes)).or(Err("wrong hash"))?;
        self.remove(label.sample);
        if self.used_bytes() + label.size > self.capacity_bytes() {
            self.grow_to(self.used_bytes() + label.size)?;
        }
        self.store.put(sample, cohort, Round::MIN)?;
        Ok(self.write()?)
    }

    /// The store must have room for it.
    pub fn put_verified(&mut self, record: Verified) -> Result<(), Box<dyn Error>> {
        self.store.put(record, Cohort::OF_ONE, Round::MIN)?;
        Ok(self.write()?)
    }

    /// Writes what has been placed, and erases the records of what has been removed.
    pub fn write(&mut self) -> Result<(), DiskError> {
        let written = self.store.begin_write_or_erasure().run(&*self.disk);
        self.store.finish_write(written).map(drop)
    }

    pub fn sync(&mut self) -> Result<(), DiskError> {
        self.write()?;
        let synced = self.store.begin_sync().run(&*self.disk);
        self.store.finish_sync(synced)
    }

    pub fn remove(&mut self, sample: impl Into<RecordId>) {
        self.store.remove_all(&[sample.into()]);
    }

    /// Whether the sample is held and intact. A damaged one is dropped.
    pub fn verify(&mut self, sample: impl Into<RecordId>) -> bool {
        let sample = sample.into();
        let checked = self.store.begin_check(&[sample], Source::Device, Round::MIN).run(&*self.disk);
        self.store.finish_check(checked) == [(sample, Verdict::Intact(()))]
    }

    /// Absent if the sample is not held, or its record is damaged, in which case it is dropped.
    pub fn locate(&mut self, sample: impl Into<RecordId>) -> Option<Description> {
        let mut task = Default::default();
        self.store.describe_in(&mut task, self.store.row_of(sample)?);
        let mut found = None;
        let described = task.run(&*self.disk, |_, Description { key, hash, extents, original_size }| {
            found = Some(Description { key: key.to_vec(), hash, extents, original_size })
        });
        self.store.finish_describing(described);
        found
    }
}

impl Deref for BlockingStore {
    type Target = Store;

    fn deref(&self) -> &Store {
        &self.store
    }
}

impl DerefMut for BlockingStore {
    fn deref_mut(&mut self) -> &mut Store {
        &mut self.store
    }
}
