//! Finding every intact record of the index.
//!
//! A long index is decoded a stretch at a time by other threads, each from the first record in its stretch. Their work is
//! used only if a scan from the front comes to that very record, so the outcome is always that of one scan.

use std::{borrow::Cow, io, num::NonZero, sync::mpsc, thread};

use crate::{
    disk::Disk,
    index_file::Reader,
    record::{CELL_BYTES, IndexRecord, Slot, Unreadable},
};

const STRETCH_BYTES: u64 = 1 << 20;
const STRETCHES_A_THREAD: u64 = 8;
/// More would only wait for the one that takes their records.
const MOST_THREADS: usize = 6;

/// How far a scan has got, and what it has met.
#[derive(Default)]
pub(crate) struct Scan {
    offset: u64,
    is_in_damage: bool,
    /// How many damaged stretches lie between the records.
    pub damaged: usize,
    /// The error of the last read that failed. An unreadable page counts as damage too.
    pub error: Option<io::Error>,
}

/// The version of an intact record that has another than ours.
type OtherVersion = u8;

/// What another thread has found from a record at `start` on.
struct Stretch<T> {
    start: u64,
    found: Vec<T>,
    scan: Scan,
}

impl Scan {
    /// Shows `found`, in order, what `convert` makes of every intact record before `end`.
    pub fn run<T: Send>(
        disk: &dyn Disk,
        end: u64,
        convert: impl Fn(Slot, IndexRecord<Cow<[u8]>>) -> T + Sync,
        found: impl FnMut(T),
    ) -> Result<Self, OtherVersion> {
        let mut threads = MOST_THREADS.min((end / STRETCH_BYTES / STRETCHES_A_THREAD) as usize);
        if threads > 0 {
            threads = threads.min(thread::available_parallelism().map_or(1, NonZero::get) - 1);
        }
        Self::run_on(threads, STRETCH_BYTES, disk, end, &convert, found)
    }

    fn run_on<T: Send>(
        threads: usize,
        stretch_bytes: u64,
        disk: &dyn Disk,
        end: u64,
        convert: &(impl Fn(Slot, IndexRecord<Cow<[u8]>>) -> T + Sync),
        mut found: impl FnMut(T),
    ) -> Result<Self, OtherVersion> {
        thread::scope(|scope| {
            let start_thread = |number| {
                let (sender, stretches) = mpsc::sync_channel(1);
                let starts = (0..end).step_by(stretch_bytes as usize).skip(number).step_by(threads);
                let scan =
                    move |start| Stretch::scan(disk, start, end.min(start + stretch_bytes), end, convert);
                // If no thread can be had, its channel closes, and the scan from the front does all the rest.
                _ = thread::Builder::new()
                    .spawn_scoped(scope, move || starts.map(scan).all(|it| sender.send(it).is_ok()));
                stretches
            };
            let (others, mut scan) = (Vec::from_iter((0..threads).map(start_thread)), Self::default());
            for stretch in others.iter().cycle().map_while(|other| other.recv().ok()).flatten() {
                scan.advance(disk, stretch.start, end, |slot, record| found(convert(slot, record)))?;
                if scan.offset == stretch.start {
                    stretch.found.into_iter().for_each(&mut found);
                    let (damaged, error) =
                        (scan.damaged + stretch.scan.damaged, stretch.scan.error.or(scan.error));
                    scan = Self { damaged, error, ..stretch.scan };
                }
            }
            scan.advance(disk, end, end, |slot, record| found(convert(slot, record)))?;
            Ok(scan)
        })
    }

    /// Goes on through the records that begin before `until`.
    fn advance(
        &mut self,
        disk: &dyn Disk,
        until: u64,
        end: u64,
        mut found: impl FnMut(Slot, IndexRecord<Cow<[u8]>>),
    ) -> Result<(), OtherVersion> {
        let mut index = Reader::of_stretch(disk, self.offset..end);
        while self.offset < until {
            self.step(&mut index, end, &mut found)?;
        }
        self.error = index.error.or(self.error.take());
        Ok(())
    }

    /// Passes one record, or else one cell.
    fn step(
        &mut self,
        index: &mut Reader,
        end: u64,
        found: impl FnOnce(Slot, IndexRecord<Cow<[u8]>>),
    ) -> Result<(), OtherVersion> {
        let cell = index.bytes(self.offset, CELL_BYTES);
        let is_blank = cell.iter().all(|&byte| byte == 0);
        let slot =
            Slot::announced_by(cell, (self.offset / CELL_BYTES) as u32).filter(|slot| slot.end() <= end);
        match slot.map(|slot| (slot, IndexRecord::decode(index.bytes(slot.offset(), slot.len()), slot))) {
            Some((slot, Ok(record))) => {
                found(slot, record);
                (self.offset, self.is_in_damage) = (slot.end(), false);
            }
            Some((_, Err(Unreadable::OtherVersion(version)))) => return Err(version),
            Some((_, Err(Unreadable::Damaged))) | None => {
                self.damaged += usize::from(!is_blank && !self.is_in_damage);
                self.offset += CELL_BYTES;
                self.is_in_damage |= !is_blank;
            }
        }
        Ok(())
    }
}

impl<T> Stretch<T> {
    /// Absent if no record begins from `offset` on and before `until`, or one has another version.
    fn scan(
        disk: &dyn Disk,
        offset: u64,
        until: u64,
        end: u64,
        convert: impl Fn(Slot, IndexRecord<Cow<[u8]>>) -> T,
    ) -> Option<Self> {
        let (mut search, mut first) = (Scan { offset, ..Scan::default() }, None);
        let mut index = Reader::of_stretch(disk, offset..end);
        while first.is_none() && search.offset < until {
            search.step(&mut index, end, |slot, _| first = Some(slot.offset())).ok()?;
        }
        let (mut scan, mut found) = (Scan { offset: first?, ..Scan::default() }, Vec::new());
        scan.advance(disk, until, end, |slot, record| found.push(convert(slot, record))).ok()?;
        Some(Self { start: first?, found, scan })
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::RandomKey;

    use super::*;
    use crate::disk::{MemoryDisk, Snapshot};

    fn record_at(offset: usize, key: &[u8]) -> Vec<u8> {
        let (job, sequence, hash, extents, original_size) = Default::default();
        let record = IndexRecord {
            job,
            sequence,
            sample: 0.into(),
            hash,
            key: key.into(),
            saving: Default::default(),
            extents,
            original_size,
        };
        record.encode(Slot::at(offset as u64, record.slot_bytes().unwrap()))
    }

    /// The record's key spells out a record that is right for its place.
    fn nested_record_at(offset: usize) -> Vec<u8> {
        let key_at = offset + record_at(offset, b"MARK").windows(4).position(|it| it == b"MARK").unwrap();
        let inner_at = key_at.next_multiple_of(CELL_BYTES as usize);
        record_at(offset, &[vec![0; inner_at - key_at], record_at(inner_at, b"")].concat())
    }

    #[test]
    fn threads_find_just_what_one_scan_does() {
        for seed in 0..30 {
            let (random, mut files, mut starts) =
                (RandomKey::new(seed, "index"), Snapshot::default(), Vec::new());
            for nth in 0..60 {
                let (offset, len) = (files.index.len(), 8 * random.with(1).draw_below(nth, 40) as usize);
                let kind = random.draw_below(nth, 5);
                starts.extend((kind >= 2).then_some(offset as u64));
                files.index.extend(match kind {
                    0 => vec![0; len],
                    1 => vec![0xab; len],
                    2 => nested_record_at(offset),
                    _ => record_at(offset, &vec![b'k'; len]),
                });
            }
            let (disk, end) = (MemoryDisk::new(), files.index.len() as u64);
            disk.restore(&files);
            let [one, others @ ..] = [(0, 64), (1, 64), (3, 24), (4, 400)].map(|(threads, bytes)| {
                let mut found = Vec::new();
                let scan =
                    Scan::run_on(threads, bytes, &disk, end, &|slot, _| slot.offset(), |it| found.push(it));
                (found, scan.unwrap().damaged)
            });
            assert_eq!(one.0, starts);
            assert!(one.1 > 0 && others.iter().all(|other| *other == one), "seed {seed}");
        }
    }
}
