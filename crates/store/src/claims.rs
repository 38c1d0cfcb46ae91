//! What the intact records of an index claim. Nearly all are undisputed, and are held as they are read. Only those
//! that share a sample or a byte with another, or reach beyond the data file, are left for recovery to judge.

use std::borrow::Cow;

use reshuffle_plan::{JobId, RecordId, sort_long_by_key};

use crate::{
    disk::Disk,
    error::OpenError,
    holdings::{Held, Holdings},
    record::{self, IndexRecord, job_tag},
    recover::ReadErrors,
    scan::Scan,
    space::Space,
    store::PREFETCHED,
};

/// A damaged file may claim any length.
const MOST_EXPECTED_RECORDS: u64 = 16 << 20;

pub(crate) struct Claims {
    pub undisputed: Holdings,
    /// The data file, of which those have taken their bytes.
    pub data_space: Space,
    /// Each with its sequence number, oldest first.
    pub disputed: Vec<(u64, Held)>,
    pub last_sequence: u64,
    /// How many stretches of the index are.
    pub damaged: usize,
}

impl Claims {
    pub fn read(
        disk: &dyn Disk,
        index_bytes: u64,
        data_bytes: u64,
        job: JobId,
        read_errors: ReadErrors,
    ) -> Result<Self, OpenError> {
        let (mut undisputed, mut sequences, mut disputed) = (Holdings::default(), Vec::new(), Vec::new());
        let (mut is_of_other_job, mut last_sequence) = (false, 0);
        let mut hold = |found: &mut Vec<(u64, Held)>| {
            if undisputed.room() < found.len() {
                let more = expected_records(found, index_bytes);
                undisputed.expect(more.max(undisputed.len() / 4));
            }
            undisputed.prefetch(&Vec::from_iter(found.iter().map(|(_, held)| held.sample)));
            for (sequence, held) in found.drain(..) {
                let is_within =
                    held.extents.iter().all(|&(offset, len)| offset.saturating_add(len) <= data_bytes);
                let sample = held.sample;
                if is_within && undisputed.peek(sample).is_none() {
                    undisputed.insert(held);
                    sequences.push(sequence);
                } else {
                    disputed.push((sequence, held));
                }
            }
        };
        let mut found = Vec::new();
        let claim = |slot, record: IndexRecord<Cow<[u8]>>| {
            let (sample, extents, key_bytes) = (record.sample, record.extents, record.key.len() as u16);
            let held = Held {
                sample,
                copy: 0,
                slot,
                extents,
                key_bytes,
                saving: record.saving,
                is_recovered: true,
                verified_in: None,
                row_hint: 0,
            };
            (record.job, record.sequence, held)
        };
        let scanned = Scan::run(disk, index_bytes, claim, |(tag, sequence, held)| {
            is_of_other_job |= tag != job_tag(job);
            last_sequence = sequence.max(last_sequence);
            found.push((sequence, held));
            if found.len() == PREFETCHED {
                hold(&mut found);
            }
        });
        hold(&mut found);
        let Scan { damaged, error, .. } = scanned.map_err(|version| OpenError::UnknownVersion {
            what: "index",
            found: version.into(),
            known: record::VERSION.into(),
        })?;
        if let (Some(error), ReadErrors::Fail) = (error, read_errors) {
            return Err(error.into());
        }
        if is_of_other_job {
            return Err(OpenError::OtherJob);
        }
        let mut claims =
            Self { undisputed, data_space: Space::new(data_bytes), disputed, last_sequence, damaged };
        claims.settle(sequences);
        Ok(claims)
    }

    /// Finds the rest of the disputed ones. `sequences` are those of the others, in the order of their insertion.
    fn settle(&mut self, sequences: Vec<u64>) {
        let mut extents = self.undisputed_extents();
        // A sample's second record may be its latest, and have taken the bytes of one whose erasure was lost.
        extents.extend(self.disputed.iter().flat_map(|(_, held)| held.extents.iter().copied()));
        sort_long_by_key(&mut extents, |&(offset, _)| offset);
        let shared = shared_bytes(&extents);
        let mut samples: Vec<RecordId> = self.disputed.iter().map(|(_, held)| held.sample).collect();
        samples.sort_unstable();
        if !samples.is_empty() || !shared.is_empty() {
            let is_shared = |&(offset, len): &(u64, u64)| {
                shared
                    .get(shared.partition_point(|&byte| byte < offset))
                    .is_some_and(|&byte| byte < offset + len)
            };
            let is_disputed = |(_, held): &(u64, Held)| {
                samples.binary_search(&held.sample).is_ok() || held.extents.iter().any(is_shared)
            };
            self.disputed.extend(sequences.into_iter().zip(self.undisputed.iter()).filter(is_disputed));
            self.disputed.iter().for_each(|(_, held)| _ = self.undisputed.remove(held.sample));
            self.disputed.sort_unstable_by_key(|(sequence, held)| (*sequence, held.slot));
            extents = self.undisputed_extents();
        }
        self.data_space.claim_each(extents);
    }

    /// In order.
    fn undisputed_extents(&self) -> Vec<(u64, u64)> {
        let mut extents = Vec::with_capacity(self.undisputed.len());
        self.undisputed.iter().for_each(|held| extents.extend_from_slice(&held.extents));
        sort_long_by_key(&mut extents, |&(offset, _)| offset);
        extents
    }
}

/// How many records the index has from the first of these on, if the later ones are nearly as long. An estimate that falls
/// short has the store's table made anew in mid-scan.
fn expected_records(found: &[(u64, Held)], index_bytes: u64) -> usize {
    let (count, bytes) = (found.len() as u64, found.iter().map(|(_, held)| held.slot.len()).sum::<u64>());
    let rest_bytes = index_bytes - found.last().map_or(index_bytes, |(_, held)| held.slot.end());
    let later = rest_bytes.saturating_mul(count) / bytes.max(1);
    (count + (later + later / 16).min(MOST_EXPECTED_RECORDS)) as usize
}

/// In order: at least one byte of each of the sorted extents that overlaps another, and none of any other.
fn shared_bytes(extents: &[(u64, u64)]) -> Vec<u64> {
    let (mut shared, mut end) = (Vec::new(), 0);
    for &(offset, len) in extents {
        shared.extend((offset < end).then_some(offset));
        end = end.max(offset.saturating_add(len));
    }
    shared
}
