//! Opening a store. It reads the index and next to none of the data, so it takes a moment however much is held.
//! There is no clean shutdown to trust: every sample starts out unverified.

use std::{borrow::Cow, io};

use reshuffle_marks::mark;
use reshuffle_plan::{JobId, RecordId};
use rustc_hash::FxHashMap;

use crate::{
    claims::Claims,
    disk::{Disk, File},
    error::OpenError,
    header::Header,
    holdings::Held,
    index::Index,
    index_file::{self, Reader},
    read_back::DeviceReader,
    record::{IndexRecord, Slot, job_tag},
    scan::Scan,
    store::{Origin, Recovery, Store},
};

/// An error may pass, and then the samples behind it are worth keeping. But a bad sector never does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadErrors {
    Fail,
    CountAsDamage,
}

impl Store {
    /// Blocks. All that it keeps is durable when it returns. `fresh_identity` should be random; it is used
    /// unless the disk is this worker's own.
    pub fn open(disk: &dyn Disk, job: JobId, worker: &str, fresh_identity: u64) -> Result<Self, OpenError> {
        Self::open_with(ReadErrors::Fail, disk, job, worker, fresh_identity)
    }

    /// As [`Self::open`], with a say in what an unreadable header or part of the index means.
    pub fn open_with(
        read_errors: ReadErrors,
        disk: &dyn Disk,
        job: JobId,
        worker: &str,
        fresh_identity: u64,
    ) -> Result<Self, OpenError> {
        let found = match Header::read(disk) {
            Err(OpenError::Io(_)) if read_errors == ReadErrors::CountAsDamage => None,
            found => found?,
        };
        if found.as_ref().is_some_and(|header| header.job != job) {
            return Err(OpenError::OtherJob);
        }
        // A killed worker leaves writes that can be read but are not yet durable.
        disk.sync_all()?;
        let (data_bytes, index_bytes) = (disk.len(File::Data)?, disk.len(File::Index)?);
        disk.drop_cached(File::Index);
        let mut index = Index::new(index_bytes);
        let claims = Claims::read(disk, index.space.end(), data_bytes, job, read_errors)?;
        index.space.claim_each(claims.undisputed.iter().map(|held| (held.slot.offset(), held.slot.len())));

        let origin = match &found {
            Some(header) if header.worker == worker => Origin::Own,
            Some(_) => Origin::OtherWorker,
            None if data_bytes == 0 && index_bytes == 0 => Origin::Empty,
            None => Origin::Unknown,
        };
        let header = match found {
            Some(header) if origin == Origin::Own => header,
            other => {
                let worker_record = other.map(|header| header.worker_record).unwrap_or_default();
                Header { job, worker: worker.to_owned(), identity: fresh_identity, worker_record }
            }
        };
        // All recovered samples count as copy 0.
        let mut store = Self {
            header,
            recovery: Recovery { origin, kept: claims.undisputed.len(), dropped: claims.damaged },
            is_in_memory: disk.is_memory(),
            index,
            space: claims.data_space,
            runs: Default::default(),
            landing: Default::default(),
            checksums: Default::default(),
            lent_bytes: 0,
            writeback: Default::default(),
            held: claims.undisputed,
            expected_samples: 0,
            drafts: Default::default(),
            batch: Default::default(),
            next_copy: 1,
            written_before: 1,
            durable_before: 1,
            first_sequence: claims.last_sequence,
            has_noted_sizes: false,
            is_writing: false,
            is_syncing: false,
        };
        let torn = store.adopt(disk, claims.disputed);
        store.write_repairs(disk, &torn)?;
        Ok(store)
    }

    /// Makes a store that is not open another job's, with only the records that it `keeps`. A crash meanwhile may lose
    /// samples, but leaves a sound store of either job.
    pub fn give_to(
        disk: &dyn Disk,
        job: JobId,
        worker_record: Vec<u8>,
        keeps: impl Fn(RecordId) -> bool,
    ) -> Result<(), OpenError> {
        let (header, mut records) = (Header::read(disk)?.ok_or(OpenError::OtherJob)?, Vec::new());
        let end = Index::new(disk.len(File::Index)?).space.end();
        let retag = |slot, record: IndexRecord<Cow<[u8]>>| {
            (slot, IndexRecord { job: job_tag(job), ..record.into_owned() })
        };
        Scan::run(disk, end, retag, |record| records.push(record)).map_err(|_| OpenError::OtherJob)?;
        records.retain(|(_, record)| keeps(record.sample));
        disk.set_len(File::Index, 0).and_then(|()| disk.sync_all())?;
        Header { job, worker_record, ..header }.write(disk)?;
        Ok(index_file::write(disk, &[], &records)?)
    }

    /// Holds each claim's sample, unless a later record has taken its id or its bytes. Returns the records
    /// of moves whose bytes were never written.
    fn adopt(&mut self, disk: &dyn Disk, claims: Vec<(u64, Held)>) -> Vec<Slot> {
        let (mut last_claims, mut have_moved, mut torn) = (FxHashMap::default(), Vec::new(), Vec::new());
        for (number, (_, held)) in claims.iter().enumerate() {
            let last = last_claims.insert(held.sample, number);
            have_moved.push(last.is_some_and(|it| have_moved[it] || claims[it].1.extents != held.extents));
        }
        for ((_, held), has_moved) in claims.iter().zip(have_moved).rev() {
            let is_free = self.held.peek(held.sample).is_none() && self.space.claim_all(&held.extents);
            // A crash during a move leaves two records, and the later one's bytes may not have been written.
            if is_free && (!has_moved || is_intact(disk, held)) {
                let slot = held.slot;
                assert!(
                    self.index.space.claim(slot.offset(), slot.len()),
                    "the scan found overlapping records"
                );
                self.held.insert(held.clone());
                self.recovery.kept += 1;
            } else {
                if is_free {
                    self.space.free_all(&held.extents);
                    torn.push(held.slot);
                }
                self.recovery.dropped += 1;
            }
        }
        torn
    }

    fn write_repairs(&self, disk: &dyn Disk, torn: &[Slot]) -> io::Result<()> {
        // These go first. Without its older record, a torn one would pass for sound at the next opening.
        if !torn.is_empty() {
            mark!("a store opens with the record of a move that was torn");
            index_file::erase(disk, torn.iter().map(|slot| (slot.offset(), slot.len())))?;
            disk.sync(File::Index)?;
        }
        if self.recovery.dropped > 0 {
            index_file::erase(disk, self.index.space.holes())?;
            disk.sync(File::Index)?;
        }
        if self.recovery.origin != Origin::Own {
            self.header.write(disk)?;
        }
        Ok(())
    }
}

fn is_intact(disk: &dyn Disk, held: &Held) -> bool {
    let Ok(Some(IndexRecord { hash, .. })) = Reader::new(disk).record_of(held) else { return false };
    let mut device = DeviceReader::expecting(disk, held.extents.clone());
    device.has_hash(&held.extents, &hash).unwrap_or(false)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{
        disk::{MemoryDisk, Snapshot},
        key_packing::Saving,
        record::{self, IndexRecord, job_tag, seal},
    };

    const JOB: JobId = JobId([0; 16]);

    /// Random damage never gets past a checksum, so these are sealed as if they were sound.
    fn forged_record() -> impl Strategy<Value = Vec<u8>> {
        let number = || prop_oneof![4 => 0..8u64, 1 => u64::MAX - 8..=u64::MAX, 1 => any::<u64>()];
        let extents = prop::collection::vec((number(), number()), 0..4);
        let edits = prop::collection::vec((17..64usize, any::<u8>()), 0..3);
        (number(), (0..4u64).prop_map(Into::into), extents, edits).prop_map(
            |(sequence, sample, extents, edits)| {
                let size = extents.iter().map(|&(_, len)| len.min(8) as usize).sum();
                let hash = blake3::hash(&vec![0; size]).into();
                let record = IndexRecord {
                    saving: Default::default(),
                    job: job_tag(JOB),
                    sequence,
                    sample,
                    hash,
                    key: Default::default(),
                    extents: extents.into(),
                    original_size: Default::default(),
                };
                let mut record = record.encode(Slot::at(0, record.slot_bytes().unwrap()));
                for (at, byte) in edits {
                    let len = record.len();
                    record[at.min(len - 1)] = byte;
                }
                record
            },
        )
    }

    #[test]
    fn an_intact_record_of_another_version_is_refused_and_left_alone() {
        let (mut files, disk) = (Snapshot { index: vec![0; 16], ..Snapshot::default() }, MemoryDisk::new());
        files.index[12] = record::VERSION + 1;
        seal(&mut files.index, Slot::at(0, 16));
        disk.restore(&files);
        let error = Store::open(&disk, JOB, "w0", 1).unwrap_err();
        assert!(matches!(error, OpenError::UnknownVersion { found: 4, known: 3, .. }), "{error}");
        assert_eq!(disk.snapshot(), files);
    }

    #[test]
    fn a_record_whose_erasure_was_lost_does_not_keep_the_bytes_of_a_later_copy() {
        let (mut files, disk) = (Snapshot { data: vec![0; 8], ..Snapshot::default() }, MemoryDisk::new());
        for (sequence, sample, offset) in [(1, 0, 0), (2, 1, 4), (3, 1u64, 0)] {
            let (hash, extents) = (blake3::hash(&[0; 4]).into(), vec![(offset, 4)].into());
            let record = IndexRecord {
                saving: Default::default(),
                job: job_tag(JOB),
                sequence,
                sample: sample.into(),
                original_size: Default::default(),
                hash,
                key: Default::default(),
                extents,
            };
            files
                .index
                .extend(record.encode(Slot::at(files.index.len() as u64, record.slot_bytes().unwrap())));
        }
        disk.restore(&files);
        let store = Store::open(&disk, JOB, "w0", 1).unwrap();
        assert_eq!((store.extents_of(0), store.extents_of(1).unwrap().to_vec()), (None, vec![(0, 4)]));
    }

    #[test]
    fn a_key_that_was_stored_plain_counts_as_it_will_be_written() {
        let key = b"common-crawl/snapshot=2024-10/language=en/part-00000.jsonl#12345".to_vec();
        let [plain, packed] = [Saving::NONE, Saving::of(&key)].map(|saving| {
            let record = IndexRecord {
                saving,
                job: job_tag(JOB),
                sequence: 1,
                sample: 0_u64.into(),
                original_size: Default::default(),
                hash: blake3::hash(&[0; 4]).into(),
                key: key.clone().into(),
                extents: vec![(0, 4)].into(),
            };
            let (index, disk) = (record.encode(Slot::at(0, record.slot_bytes().unwrap())), MemoryDisk::new());
            disk.restore(&Snapshot { data: vec![0; 4], index, ..Snapshot::default() });
            Store::open(&disk, JOB, "w0", 1).unwrap().mean_record_bytes_with(record.sample, (0, 4), 1)
        });
        assert_eq!(plain, packed);
    }

    proptest! {
        #[test]
        fn forged_records_never_claim_bytes_twice_or_beyond_the_file(
            records in prop::collection::vec(forged_record(), 0..40),
        ) {
            let mut files = Snapshot { data: vec![0; 12], ..Snapshot::default() };
            for mut record in records {
                let slot = Slot::at(files.index.len() as u64, record.len() as u64);
                seal(&mut record, slot);
                files.index.extend(record);
            }
            let disk = MemoryDisk::new();
            disk.restore(&files);
            let store = Store::open(&disk, JOB, "w0", 1).unwrap();
            let mut unclaimed = std::collections::BTreeSet::from_iter(0..12);
            for (sample, _) in store.samples() {
                for (offset, len) in store.extents_of(sample).unwrap() {
                    prop_assert!((offset..offset + len).all(|byte| unclaimed.remove(&byte)));
                }
            }
            prop_assert_eq!(store.used_bytes(), 12 - unclaimed.len() as u64);
        }
    }
}
