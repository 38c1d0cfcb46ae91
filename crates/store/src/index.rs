//! The index file: records placed in its holes, and zeroed when their samples go.
//!
//! Changes wait in memory and are written a run of pages at a time, so that a tiny sample does not cost two
//! more system calls, and a slot that is freed and refilled is written once. The records of a cohort lie
//! side by side as its samples do, so that they dirty few pages and leave few holes.

use std::{collections::BTreeMap, io, mem, ops::Range};

use reshuffle_plan::Departure;

use crate::{
    Disk, File,
    disk::read_padded,
    record::{CELL_BYTES, Record, Slot, Unsealed},
    space::Space,
};

const PAGE_BYTES: u64 = 4096;
/// The file grows in steps of zeros, so that a full disk fails one put rather than a whole sync.
const GROWTH_BYTES: u64 = 4 * PAGE_BYTES;
const RUN_BYTES: u64 = 64 << 10;
/// Room that is set aside counts against the allowance for bookkeeping, so each cohort gets little.
const MIN_COHORT_RUNS_A_FILE: u64 = 1024;
/// A few second records, with which a data file can be cut back until there is room for more.
const FOR_MOVES_BYTES: u64 = 512;
const MAX_WAITING_RECORDS: usize = 4096;
const MAX_FILE_BYTES: u64 = u32::MAX as u64 * CELL_BYTES;

#[derive(Debug)]
pub(crate) struct Index {
    pub space: Space,
    /// What is left of the room set aside for each cohort. In `space` it counts as taken.
    cohort_runs: BTreeMap<Departure, Range<u64>>,
    /// Likewise, so that new samples never take the last room in a file that cannot grow.
    for_moves: Option<u64>,
    to_write: BTreeMap<Slot, Vec<u8>>,
    /// Applied before `to_write`, which may have reused the cells.
    to_erase: Vec<Slot>,
}

/// The stretch of the file that was last read. Good until the index changes.
#[derive(Default)]
pub(crate) struct Window {
    least_len: u64,
    start: u64,
    bytes: Vec<u8>,
}

impl Window {
    /// For slots in ascending order.
    pub fn reading_ahead() -> Self {
        Self { least_len: GROWTH_BYTES, ..Self::default() }
    }

    fn over(&mut self, disk: &dyn Disk, slot: Slot) -> io::Result<&[u8]> {
        if slot.offset() < self.start || slot.end() > self.start + self.bytes.len() as u64 {
            self.start = slot.offset();
            self.bytes.resize(slot.len().max(self.least_len) as usize, 0);
            read_padded(disk, File::Index, self.start, &mut self.bytes)
                .inspect_err(|_| self.bytes.clear())?;
        }
        Ok(&self.bytes[(slot.offset() - self.start) as usize..][..slot.len() as usize])
    }
}

impl Index {
    /// An index that counts the whole file as free, until recovery claims the slots that it keeps.
    pub fn new(disk: &dyn Disk) -> io::Result<Self> {
        let len = disk.len(File::Index)?.min(MAX_FILE_BYTES);
        let space = Space::new(len - len % CELL_BYTES);
        let (cohort_runs, for_moves, to_write, to_erase) = Default::default();
        Ok(Self { space, cohort_runs, for_moves, to_write, to_erase })
    }

    pub fn insert(&mut self, disk: &mut dyn Disk, record: &Record, cohort: Departure) -> io::Result<Slot> {
        let record = self.admit(disk, record)?;
        loop {
            match self.take_from_run(record.len(), cohort) {
                Some(offset) => return Ok(self.place(record, offset)),
                None => self.grow(disk)?,
            }
        }
    }

    /// Absent if no hole is big enough.
    pub fn insert_in_hole(&mut self, disk: &mut dyn Disk, record: &Record) -> io::Result<Option<Slot>> {
        let record = self.admit(disk, record)?;
        Ok(self.space.take_whole(record.len()).map(|offset| self.place(record, offset)))
    }

    fn admit(&mut self, disk: &mut dyn Disk, record: &Record) -> io::Result<Unsealed> {
        if self.to_write.len() >= MAX_WAITING_RECORDS {
            self.flush(disk)?;
        }
        record.encode()
    }

    fn place(&mut self, record: Unsealed, offset: u64) -> Slot {
        let slot = Slot { start: (offset / CELL_BYTES) as u32, cells: record.cells() };
        self.to_write.insert(slot, record.seal(slot));
        slot
    }

    /// Absent if neither the cohort's run nor any hole is big enough.
    fn take_from_run(&mut self, len: u64, cohort: Departure) -> Option<u64> {
        let run = self.cohort_runs.entry(cohort).or_default();
        if run.end - run.start < len {
            self.space.free(run.start, run.end - run.start);
            *run = 0..0;
            let records = ((self.space.end() / MIN_COHORT_RUNS_A_FILE).min(GROWTH_BYTES) / len).max(1);
            // Records differ in length, so lesser holes go by best fit, or they would all end as scraps.
            let mut take = |len| self.space.take_whole(len).map(|offset| offset..offset + len);
            *run = take(records * len).or_else(|| take(len))?;
        }
        run.start += len;
        Some(run.start - len)
    }

    pub fn keep_room_for_moves(&mut self) {
        if self.for_moves.is_none() {
            // Best at the end, where it parts no records.
            let last = self.space.end().saturating_sub(FOR_MOVES_BYTES);
            let is_free = self.space.claim(last, FOR_MOVES_BYTES);
            self.for_moves = if is_free { Some(last) } else { self.space.take_whole(FOR_MOVES_BYTES) };
        }
    }

    /// Makes holes of the room that is set aside.
    pub fn close_runs(&mut self) {
        self.for_moves.take().into_iter().for_each(|offset| self.space.free(offset, FOR_MOVES_BYTES));
        for run in mem::take(&mut self.cohort_runs).into_values() {
            self.space.free(run.start, run.end - run.start);
        }
    }

    pub fn erase_all(&mut self, slots: &[Slot]) {
        // Erased even if it was still waiting, since a failed flush may have written it.
        slots.iter().for_each(|slot| _ = self.to_write.remove(slot));
        self.to_erase.extend(slots);
        self.space.free_all(&slots.iter().map(|slot| (slot.offset(), slot.len())).collect::<Vec<_>>());
    }

    /// Absent if the record has been damaged.
    pub fn read(&self, disk: &dyn Disk, slot: Slot) -> io::Result<Option<Record>> {
        self.read_through(&mut Window::default(), disk, slot)
    }

    pub fn read_through(
        &self,
        window: &mut Window,
        disk: &dyn Disk,
        slot: Slot,
    ) -> io::Result<Option<Record>> {
        let bytes = match self.to_write.get(&slot) {
            Some(waiting) => waiting,
            None => window.over(disk, slot)?,
        };
        Ok(Record::decode(bytes, slot))
    }

    /// Writes what is waiting, without syncing. On failure all of it still waits.
    pub fn flush(&mut self, disk: &mut dyn Disk) -> io::Result<()> {
        // Or a worker that is merely killed would leave records without their bytes, which look like damage.
        disk.publish(File::Data);
        let erasures = self.to_erase.iter().map(|&slot| (slot, None));
        let writes = self.to_write.iter().map(|(&slot, bytes)| (slot, Some(&bytes[..])));
        let mut edits: Vec<Edit> = erasures.chain(writes).collect();
        edits.sort_unstable_by_key(|&(slot, _)| slot);
        let mut rest = &edits[..];
        while !rest.is_empty() {
            let (run, later) = rest.split_at(run_len(rest));
            write_run(disk, run)?;
            rest = later;
        }
        self.to_write.clear();
        self.to_erase = Vec::new();
        Ok(())
    }

    /// Zeroes every hole, and so whatever recovery did not keep.
    pub fn erase_holes(&mut self, disk: &mut dyn Disk) -> io::Result<()> {
        self.truncate(disk)?;
        let zeros = vec![0; RUN_BYTES as usize];
        for (start, len) in self.space.holes() {
            for offset in (start..start + len).step_by(zeros.len()) {
                disk.write_at(File::Index, offset, &zeros[..RUN_BYTES.min(start + len - offset) as usize])?;
            }
        }
        Ok(())
    }

    /// Cuts the file after its last record.
    pub fn truncate(&mut self, disk: &mut dyn Disk) -> io::Result<()> {
        self.flush(disk)?;
        if self.space.used_end() < disk.len(File::Index)? {
            disk.set_len(File::Index, self.space.used_end())?;
        }
        self.space.trim(0);
        Ok(())
    }

    /// Shows `found` every intact record, and returns how many damaged stretches lie between them.
    pub fn scan(&self, disk: &dyn Disk, mut found: impl FnMut(Slot, Record)) -> io::Result<usize> {
        let end = self.space.end();
        let mut window = Vec::new();
        let (mut window_start, mut offset) = (0, 0);
        let (mut damaged, mut in_damage) = (0, false);
        while offset < end {
            if offset >= window_start + window.len() as u64 {
                window_start = offset;
                window.resize((PAGE_BYTES - offset % PAGE_BYTES).min(end - offset) as usize, 0);
                if disk.read_at(File::Index, offset, &mut window).is_err() {
                    // An unreadable page is damage like any other, and costs only its own records.
                    window.fill(0xff);
                }
            }
            let cell = &window[(offset - window_start) as usize..][..CELL_BYTES as usize];
            let slot =
                Slot::announced_by(cell, (offset / CELL_BYTES) as u32).filter(|slot| slot.end() <= end);
            if let Some((slot, record)) = slot.and_then(|slot| Some((slot, self.read(disk, slot).ok()??))) {
                found(slot, record);
                (offset, in_damage) = (slot.end(), false);
            } else {
                let is_damage = cell.iter().any(|&byte| byte != 0);
                damaged += usize::from(is_damage && !in_damage);
                (offset, in_damage) = (offset + CELL_BYTES, in_damage || is_damage);
            }
        }
        Ok(damaged)
    }

    fn grow(&mut self, disk: &mut dyn Disk) -> io::Result<()> {
        let end = self.space.end();
        let len = GROWTH_BYTES - end % GROWTH_BYTES;
        if end + len > MAX_FILE_BYTES {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        disk.write_at(File::Index, end, &[0; GROWTH_BYTES as usize][..len as usize])?;
        self.space.grow(len);
        Ok(())
    }
}

/// The bytes for a slot, or none to zero it.
type Edit<'a> = (Slot, Option<&'a [u8]>);

/// How many of the sorted edits to write as one. A run dirties no page that its edits would not, and
/// overlapping edits are never parted.
fn run_len(edits: &[Edit]) -> usize {
    let (start, mut end) = (edits[0].0.offset(), edits[0].0.end());
    let joins = |(slot, _): &&Edit| {
        let near = slot.offset() / PAGE_BYTES <= end.div_ceil(PAGE_BYTES) && end - start < RUN_BYTES;
        let joins = slot.offset() < end || near;
        end = end.max(slot.end());
        joins
    };
    edits.iter().take_while(joins).count()
}

/// The records between the edits are rewritten with the bytes they have, so a torn write cannot hurt them.
fn write_run(disk: &mut dyn Disk, run: &[Edit]) -> io::Result<()> {
    let start = run[0].0.offset();
    let end = run.iter().map(|(slot, _)| slot.end()).fold(start, u64::max);
    let mut bytes = vec![0; (end - start) as usize];
    if run.len() > 1 {
        read_padded(disk, File::Index, start, &mut bytes)?;
    }
    let range = |slot: &Slot| (slot.offset() - start) as usize..(slot.end() - start) as usize;
    run.iter().for_each(|(slot, _)| bytes[range(slot)].fill(0));
    for (slot, record) in run {
        if let Some(record) = record {
            bytes[range(slot)].copy_from_slice(record);
        }
    }
    disk.write_at(File::Index, start, &bytes)
}
