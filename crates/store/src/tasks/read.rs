//! Reading held samples: to decode with them, to hash them, or to name them. None of this locks anything, so a
//! sample may be removed meanwhile and its room reused. The store then ignores a check or a listing of it, and
//! what was decoded with it fails its own hash.

use std::{borrow::Cow, io};

use reshuffle_plan::{RecordId, RecordKey, RecordLabel, SampleId};
use rustc_hash::FxHashMap;

use crate::{
    checksums::Checksum,
    data,
    disk::{Disk, File},
    holdings::{Held, Round},
    index_file::Reader,
    read_back::DeviceReader,
    record::{Description, IndexRecord, Slot},
    space::{Extents, total_len},
};

/// `Ok(None)` says that the sample is damaged, and an error only that the disk would not tell.
pub(crate) type Finding<T> = io::Result<Option<T>>;

/// Reads parts of one sample, unchecked.
#[derive(Debug)]
pub struct ReadTask {
    pub(crate) extents: Extents,
}

impl ReadTask {
    /// Where the sample begins in the data file.
    pub fn offset(&self) -> u64 {
        self.extents.first().map_or(0, |&(offset, _)| offset)
    }

    pub fn run(&self, disk: &dyn Disk, offset: u64, into: &mut [u8]) -> io::Result<()> {
        data::read(disk, &self.extents, offset, into)
    }

    /// Whether the sample is worth a request of its own to the device.
    pub fn is_long(&self) -> bool {
        total_len(&self.extents) >= LONG_SAMPLE_BYTES
    }

    /// As [`Self::run`] for each, all at once, by [`Disk::read_once`].
    pub fn run_once<'a>(
        disk: &dyn Disk,
        reads: impl Iterator<Item = (&'a Self, u64, &'a mut [u8])>,
    ) -> io::Result<()> {
        let mut pieces = Vec::new();
        for (read, offset, mut into) in reads {
            data::check_range(&read.extents, offset, into.len())?;
            for (at, range) in data::pieces(&read.extents, offset, into.len()) {
                pieces.extend(into.split_off_mut(..range.len()).map(|piece| (at, piece)));
            }
        }
        if pieces.is_empty() { Ok(()) } else { disk.read_once(pieces) }
    }
}

/// Shorter samples share many of their pages, so they are read through the page cache.
const LONG_SAMPLE_BYTES: u64 = 32 << 10;

/// Reads the labels of samples from their records, so that they can be passed on.
#[derive(Debug)]
pub struct LabelTask {
    pub(crate) copies: Vec<Held>,
}

impl LabelTask {
    /// Sets the disk to work on all the records and short samples at once. Their reads would otherwise wait one by one.
    pub fn read_ahead(&self, disk: &dyn Disk) {
        let short = self.copies.iter().filter(|held| total_len(&held.extents) < LONG_SAMPLE_BYTES);
        if self.copies.len() > 1 {
            disk.read_ahead(
                File::Index,
                &mut self.copies.iter().map(|held| (held.slot.offset(), held.slot.len())),
            );
        }
        disk.read_ahead(File::Data, &mut short.flat_map(|held| held.extents.iter().copied()));
    }

    pub fn samples(&self) -> impl Iterator<Item = SampleId> + Clone {
        self.copies.iter().map(|held| held.sample.greatest_sample())
    }

    /// Keeps the samples whose sizes pass the test.
    pub fn retain(&mut self, mut test: impl FnMut(u64) -> bool) {
        self.copies.retain(|held| test(total_len(&held.extents)));
    }

    /// Shows `found` each label that can be read, with its place among [`Self::samples`] and how to read its sample.
    pub fn run(&self, disk: &dyn Disk, mut found: impl FnMut(usize, RecordLabel, ReadTask)) {
        let by_slot = by_slot(&self.copies);
        let mut index = Reader::expecting(disk, by_slot.iter().map(|&(slot, _)| slot));
        for nth in by_slot.into_iter().map(|(_, nth)| nth as usize) {
            if let Ok(Some(IndexRecord { sample, hash, key, extents, .. })) =
                index.record_of(&self.copies[nth])
            {
                let label = RecordLabel {
                    record: sample,
                    size: total_len(&extents),
                    hash,
                    key: RecordKey::from_slice(&key),
                };
                found(nth, label, ReadTask { extents });
            }
        }
    }
}

/// The slot of each copy and its place among them, in the order of the index.
fn by_slot(copies: &[Held]) -> Vec<(Slot, u32)> {
    let mut slots = Vec::from_iter(copies.iter().map(|held| held.slot).zip(0..));
    slots.sort_unstable_by_key(|&(slot, _)| slot.start);
    slots
}

/// Reads samples back, and holds each against the hash in its record.
#[derive(Debug)]
pub struct CheckTask {
    pub(crate) copies: Vec<Held>,
    pub(crate) checksums: FxHashMap<RecordId, Checksum>,
    pub(crate) source: Source,
    pub(crate) round: Round,
}

/// Where a check reads from. Either may be damaged while the other is not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// What trainers and decoding get now.
    PageCache,
    /// What they get once the cache has let go of it.
    Device,
}

#[derive(Debug)]
pub struct Checked {
    pub(crate) copies: Vec<(Held, Finding<()>)>,
    pub(crate) source: Source,
    pub(crate) round: Round,
}

impl Checked {
    /// Where each sample begins in the data file, in the order of the verdicts.
    pub fn offsets(&self) -> impl Iterator<Item = u64> {
        self.copies.iter().map(|(held, _)| held.extents.first().map_or(0, |&(offset, _)| offset))
    }

    pub fn round(&self) -> Round {
        self.round
    }
}

impl CheckTask {
    pub fn samples(&self) -> impl Iterator<Item = RecordId> {
        self.copies.iter().map(|held| held.sample)
    }

    pub fn run(self, disk: &dyn Disk) -> Checked {
        let Self { mut copies, checksums, source, round } = self;
        // Each of the two files is read from front to back.
        copies.sort_by_cached_key(|held| held.slot.start);
        let mut index = Reader::expecting(disk, copies.iter().map(|held| held.slot));
        let (mut to_hash, mut findings) =
            (Vec::with_capacity(copies.len()), Vec::with_capacity(copies.len()));
        for held in copies {
            match index.record_of(&held) {
                Ok(Some(record)) => to_hash.push((held, record.hash)),
                other => findings.push((held, other.map(|_| None))),
            }
        }
        to_hash.sort_by_cached_key(|(held, _)| held.extents.first().map(|&(offset, _)| offset));
        let expected = Vec::from_iter(
            to_hash.iter().map(|(held, hash)| (&held.extents[..], hash, checksums.get(&held.sample))),
        );
        let outcomes = match source {
            Source::PageCache => {
                let mut chunk = Vec::new();
                expected
                    .iter()
                    .map(|(extents, hash, _)| data::has_hash(disk, extents, hash, &mut chunk))
                    .collect()
            }
            Source::Device => {
                let extents = expected.iter().flat_map(|(extents, ..)| extents.iter().copied());
                DeviceReader::expecting(disk, extents).have_hashes(&expected)
            }
        };
        let finding = |outcome: io::Result<bool>| outcome.map(|is_intact| is_intact.then_some(()));
        findings.extend(to_hash.into_iter().map(|(held, _)| held).zip(outcomes.into_iter().map(finding)));
        Checked { copies: findings, source, round }
    }
}

/// Reads what trainers need to know of samples from their records.
#[derive(Debug, Default)]
pub struct DescribeTask {
    pub(crate) copies: Vec<Held>,
}

#[derive(Debug)]
pub struct Described {
    pub(crate) copies: Vec<(Held, Finding<()>)>,
}

impl DescribeTask {
    pub fn with_capacity(samples: usize) -> Self {
        Self { copies: Vec::with_capacity(samples) }
    }

    /// Shows `found` each record that can be read, with the number of samples that were added before it.
    pub fn run(self, disk: &dyn Disk, mut found: impl FnMut(usize, Description<&[u8]>)) -> Described {
        let by_slot = by_slot(&self.copies);
        let mut copies = Vec::from_iter(self.copies.into_iter().map(|held| (held, Ok(None))));
        let mut index = Reader::expecting(disk, by_slot.iter().map(|&(slot, _)| slot));
        for (_, number) in by_slot {
            let (held, finding) = &mut copies[number as usize];
            let describe = |IndexRecord { key, hash, extents, original_size, .. }: IndexRecord<Cow<[u8]>>| {
                let original_size = original_size.get(&key, total_len(&extents), held.verified_in.is_some());
                found(number as usize, Description { key: &key, hash, extents, original_size });
            };
            *finding = index.record_of(held).map(|record| record.map(describe));
        }
        Described { copies }
    }
}
