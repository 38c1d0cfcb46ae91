//! Opening a store. There is no clean shutdown to trust: every start checks every byte.

use std::io;

use reshuffle_plan::{Cohort, JobId};

use crate::{
    Disk, File, Location, OpenError, Store, data,
    header::Header,
    index::Index,
    record::{MAX_SEQUENCE, Slot, job_tag},
    space::Space,
};

/// What [`Store::open`] found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recovery {
    pub origin: Origin,
    /// Samples that passed their hash.
    pub kept: usize,
    /// Records that were damaged, were left half done by a crash, or point to bytes that fail their hash.
    /// Damaged records that lie side by side count as one.
    pub dropped: usize,
}

/// Whose disk it was. All but `Own` get a new identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Own,
    Empty,
    /// Of the same job, so its samples and its note were kept.
    OtherWorker,
    /// The header was missing or damaged. The note is lost, but samples of this job were kept.
    Unknown,
}

/// What a disk claims to hold, before any sample is hashed.
struct Survey {
    found: Option<Header>,
    index: Index,
    space: Space,
    /// Each record's sequence number and slot, oldest first.
    candidates: Vec<(u64, Slot)>,
    damaged: usize,
}

impl Survey {
    fn of(disk: &mut dyn Disk, job: JobId) -> Result<Self, OpenError> {
        let found = Header::read(disk)?;
        if found.as_ref().is_some_and(|header| header.job != job) {
            return Err(OpenError::OtherJob);
        }
        // A killed worker leaves writes that can be read but are not yet durable.
        for file in File::ALL {
            disk.sync(file)?;
            disk.drop_cache(file);
        }

        let index = Index::new(disk)?;
        let (mut candidates, mut other_job) = (Vec::new(), false);
        let damaged = index.scan(disk, |slot, record| {
            other_job |= record.job != job_tag(job);
            candidates.push((record.sequence, slot));
        })?;
        if other_job {
            return Err(OpenError::OtherJob);
        }
        candidates.sort_unstable();
        Ok(Self { found, index, space: Space::new(disk.len(File::Data)?), candidates, damaged })
    }
}

impl Store {
    /// Hashes every sample and drops what is damaged. All that it keeps is durable when it returns.
    /// `fresh_identity` should be random; it is used unless the disk is this worker's own.
    pub fn open(
        disk: Box<dyn Disk>,
        job: JobId,
        worker: &str,
        fresh_identity: u64,
    ) -> Result<Self, OpenError> {
        Self::open_or_give_back(disk, job, worker, fresh_identity).map_err(|(error, _)| error)
    }

    /// As [`open`](Self::open), for a caller that will try the same disk again.
    pub fn open_or_give_back(
        mut disk: Box<dyn Disk>,
        job: JobId,
        worker: &str,
        fresh_identity: u64,
    ) -> Result<Self, (OpenError, Box<dyn Disk>)> {
        let Survey { found, index, space, candidates, damaged } = match Survey::of(&mut *disk, job) {
            Ok(survey) => survey,
            Err(error) => return Err((error, disk)),
        };
        let origin = match &found {
            Some(header) if header.worker == worker => Origin::Own,
            Some(_) => Origin::OtherWorker,
            None if space.end() == 0 && index.space.end() == 0 => Origin::Empty,
            None => Origin::Unknown,
        };
        let header = match found {
            Some(header) if origin == Origin::Own => header,
            other => {
                let note = other.map(|header| header.note).unwrap_or_default();
                Header { job, worker: worker.to_owned(), identity: fresh_identity, note }
            }
        };
        let mut store = Self {
            disk,
            header,
            recovery: Recovery { origin, kept: 0, dropped: damaged },
            index,
            space,
            runs: Default::default(),
            writeback: Default::default(),
            growth_limit: 0,
            held: Default::default(),
            drafts: Default::default(),
            next_sequence: candidates.last().map_or(0, |&(sequence, _)| sequence + 1),
            unsynced: Default::default(),
            sync_failure: None,
            index_is_starved: false,
            damaged: Default::default(),
            cut_unsynced: false,
        };
        for (_, slot) in candidates.into_iter().rev() {
            match store.adopt(slot) {
                true => store.recovery.kept += 1,
                false => store.recovery.dropped += 1,
            }
        }
        match store.write_repairs() {
            Ok(()) => Ok(store),
            Err(error) => Err((error.into(), store.disk)),
        }
    }

    /// Holds the record's sample if it is intact, and no later record has taken its id or its bytes.
    fn adopt(&mut self, slot: Slot) -> bool {
        let Ok(Some(record)) = self.index.read(&*self.disk, slot) else { return false };
        if self.held.size_of(record.sample).is_some() || !self.space.claim_all(&record.extents) {
            return false;
        }
        if !data::has_hash(&*self.disk, &record.extents, &record.hash) {
            self.space.free_all(&record.extents);
            return false;
        }
        assert!(self.index.space.claim(slot.offset(), slot.len()), "the scan found overlapping records");
        self.held.insert(record.sample, slot, &record.extents);
        true
    }

    fn write_repairs(&mut self) -> io::Result<()> {
        if self.recovery.dropped > 0 {
            self.index.erase_holes(&mut *self.disk)?;
            self.sync_files()?;
        }
        if self.next_sequence > MAX_SEQUENCE / 2 {
            self.renumber()?;
        }
        if self.recovery.origin != Origin::Own {
            self.header.write(&mut *self.disk)?;
        }
        Ok(())
    }

    /// Only a forged record counts this high, but ours that followed it would be taken for damage.
    fn renumber(&mut self) -> io::Result<()> {
        self.next_sequence = 0;
        for (sample, _) in self.samples().collect::<Vec<_>>() {
            let Some(Location { key, hash, extents }) = self.locate(sample)? else { continue };
            let slot = self.write_record(sample, hash, key, &extents, Cohort::OF_ONE)?;
            self.sync_files()?;
            self.held.remove(sample).into_iter().for_each(|(old, _)| self.index.erase_all(&[old]));
            self.held.insert(sample, slot, &extents);
        }
        self.sync_files()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{
        MemoryDisk, Snapshot,
        record::{Record, Unsealed},
    };

    const JOB: JobId = JobId([0; 16]);

    /// Random damage never gets past a checksum, so these are sealed as if they were sound.
    fn forged_record() -> impl Strategy<Value = Unsealed> {
        let number = || prop_oneof![4 => 0..8u64, 1 => u64::MAX - 8..=u64::MAX, 1 => any::<u64>()];
        let extents = prop::collection::vec((number(), number()), 0..4);
        let edits = prop::collection::vec((16..64usize, any::<u8>()), 0..3);
        (number(), 0..4u32, extents, edits).prop_map(|(sequence, sample, extents, edits)| {
            let size = extents.iter().map(|&(_, len)| len.min(8) as usize).sum();
            let hash = blake3::hash(&vec![0; size]).into();
            let record =
                Record { job: job_tag(JOB), sequence, sample, hash, key: vec![], extents: extents.into() };
            let mut record = record.encode().unwrap();
            for (at, byte) in edits {
                let len = record.0.len();
                record.0[at.min(len - 1)] = byte;
            }
            record
        })
    }

    proptest! {
        #[test]
        fn forged_records_never_claim_bytes_twice_or_beyond_the_file(
            records in prop::collection::vec(forged_record(), 0..40),
        ) {
            let mut files = Snapshot { data: vec![0; 12], ..Snapshot::default() };
            for record in records {
                let slot = Slot { start: files.index.len() as u32 / 8, cells: record.cells() };
                files.index.extend(record.seal(slot));
            }
            let disk = MemoryDisk::new();
            disk.restore(&files);
            let store = Store::open(Box::new(disk), JOB, "w0", 1).unwrap();
            let mut unclaimed = std::collections::BTreeSet::from_iter(0..12);
            for (sample, _) in store.samples() {
                for (offset, len) in store.held.get(sample).unwrap().1 {
                    prop_assert!((offset..offset + len).all(|byte| unclaimed.remove(&byte)));
                }
            }
            prop_assert_eq!(store.used_bytes(), 12 - unclaimed.len() as u64);
        }
    }
}
