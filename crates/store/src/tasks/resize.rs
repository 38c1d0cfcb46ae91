//! Taking room from the file system, and giving it back.

use std::{io, ops::Range};

use crate::{
    data::{self, CHUNK_BYTES},
    disk::{Disk, File, FileSystem, read_padded},
    holdings::Held,
    index_file::{self, Reader},
    record::{IndexRecord, Slot},
    space::{Extents, total_len},
};

/// The data file never takes this last room, since a sample is no use without its record.
const FOR_RECORDS_BYTES: u64 = 32 << 10;
/// No file system makes a smaller hole.
const SECTOR_BYTES: u64 = 512;

/// Lengthens the data file, as far as the file system allows.
#[derive(Debug)]
pub struct GrowTask {
    pub(crate) needed_bytes: u64,
    pub(crate) wanted_bytes: u64,
    pub(crate) leave_free_bytes: u64,
}

#[derive(Debug)]
pub struct Grown {
    pub(crate) data_bytes: Option<u64>,
    /// Why the file is shorter than was needed, or than there seemed to be room for.
    pub refusal: Option<io::Error>,
    /// What the file system has left, if it keeps count.
    pub free_bytes: Option<u64>,
    /// As [`Disk::file_system`].
    pub file_system: Option<FileSystem>,
}

impl GrowTask {
    pub fn run(self, disk: &dyn Disk) -> Grown {
        let refusal = self.grow(disk).err();
        Grown {
            data_bytes: disk.len(File::Data).ok(),
            refusal,
            free_bytes: disk.free_bytes(),
            file_system: disk.file_system(),
        }
    }

    fn grow(&self, disk: &dyn Disk) -> io::Result<()> {
        let (mut len, free) = (disk.len(File::Data)?, disk.free_bytes().unwrap_or(u64::MAX));
        let leaving =
            |bytes| len.saturating_add(free.saturating_sub(FOR_RECORDS_BYTES).saturating_sub(bytes));
        let target =
            self.wanted_bytes.min(leaving(self.leave_free_bytes)).max(self.needed_bytes.min(leaving(0)));
        // A quota shows only as a refusal, so the longest length that it allows is found by halving.
        // Each call halves what is in doubt, so there are few even if room comes and goes meanwhile.
        let (mut next, mut longest, mut outcome) = (target, target, Ok(()));
        while len < longest {
            match disk.set_len(File::Data, next) {
                Ok(()) => len = next,
                Err(error) => (longest, outcome) = (next - 1, Err(error)),
            }
            next = len + (longest - len).div_ceil(2);
        }
        match len {
            _ if len < target => outcome,
            _ if len < self.needed_bytes => Err(io::ErrorKind::StorageFull.into()),
            _ => Ok(()),
        }
    }
}

/// One step of a shrink: it copies some samples or records to lower places, or cuts the files. Then it syncs.
#[derive(Debug)]
pub struct ShrinkTask {
    pub(crate) moves: Vec<Move>,
    pub(crate) to_erase: Vec<Slot>,
    /// Neither file is left longer than this. Nothing that is held lies beyond.
    pub(crate) data_bytes: u64,
    pub(crate) index_bytes: u64,
    /// Holes whose room is given back in place of the cut, should the disk fail the writes that the cut takes.
    pub(crate) to_give_up: Vec<Range<u64>>,
    pub(crate) overwrites_the_tail: bool,
}

/// A sample gets a second record, and loses its first only once the second is durable.
#[derive(Debug)]
pub(crate) struct Move {
    pub old: Held,
    pub new: Held,
    pub sequence: u64,
    /// For each stretch that is copied, where it begins, and the holes that it goes into.
    pub copies: Vec<(u64, Extents)>,
    /// Set by the task if the sample proves damaged.
    pub is_damaged: bool,
}

#[derive(Debug)]
pub struct Shrunk {
    pub(crate) task: ShrinkTask,
    pub(crate) outcome: io::Result<()>,
    pub(crate) index_file_bytes: u64,
}

impl ShrinkTask {
    /// Has it zero what it cuts off the data file, since nobody can reach those blocks afterwards.
    pub fn overwriting(self) -> Self {
        Self { overwrites_the_tail: true, ..self }
    }

    pub fn run(mut self, disk: &dyn Disk) -> Shrunk {
        let outcome = self.shrink(disk);
        // On a disk that is merely full, a neighbour would take the holes that samples must move into.
        if !self.overwrites_the_tail && outcome.as_ref().is_err_and(|error| !is_full(error)) {
            for hole in self.to_give_up.drain(..) {
                disk.give_up(hole);
            }
        }
        Shrunk { task: self, outcome, index_file_bytes: disk.len(File::Index).unwrap_or(0) }
    }

    fn shrink(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let (mut index, mut records, mut chunk) = (Reader::new(disk), Vec::new(), Vec::new());
        for Move { old, new, sequence, copies, is_damaged } in &mut self.moves {
            // A sample that cannot be read must not keep the file from shrinking.
            let mut record = index.record_of(old).unwrap_or(None).map(IndexRecord::into_owned);
            for (from, to) in copies.iter() {
                if !copy(disk, *from, to)? {
                    record = None;
                }
            }
            // The new copy inherits the time when the old one was last verified, so it must be as good.
            let record = record.filter(|it| {
                copies.is_empty()
                    || matches!(data::has_hash(disk, &new.extents, &it.hash, &mut chunk), Ok(true))
            });
            *is_damaged = record.is_none();
            let moved = |record| {
                (
                    new.slot,
                    IndexRecord { sequence: *sequence, extents: new.extents.clone(), ..record }
                        .fitted_to(new.slot),
                )
            };
            records.extend(record.map(moved));
        }
        index_file::write(disk, &self.to_erase, &records)?;
        if self.overwrites_the_tail {
            zero_from(disk, self.data_bytes)?;
        }
        for (file, bytes) in [(File::Data, self.data_bytes), (File::Index, self.index_bytes)] {
            if disk.len(file)? > bytes {
                disk.set_len(file, bytes)?;
            }
        }
        disk.sync_all()
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

fn zero_from(disk: &dyn Disk, offset: u64) -> io::Result<()> {
    let bytes = disk.len(File::Data)?.saturating_sub(offset);
    match index_file::zero(disk, File::Data, [(offset, bytes)].into_iter()) {
        Err(error) if is_full(&error) => zero_what_is_written(disk, offset..offset + bytes)?,
        outcome => outcome?,
    }
    if bytes > 0 { disk.sync(File::Data) } else { Ok(()) }
}

/// Fills no hole, and so needs no room. A disk that lacks room even for this copies on write, so that no write could
/// reach the old bytes. The cut is then still due: it may be what brings room.
fn zero_what_is_written(disk: &dyn Disk, range: Range<u64>) -> io::Result<()> {
    let mut sector = [0; SECTOR_BYTES as usize];
    for number in range.start / SECTOR_BYTES..range.end.div_ceil(SECTOR_BYTES) {
        let start = range.start.max(number * SECTOR_BYTES);
        let sector = &mut sector[..(range.end.min((number + 1) * SECTOR_BYTES) - start) as usize];
        if disk.read_at(File::Data, start, sector).is_err() || sector.iter().any(|&byte| byte != 0) {
            sector.fill(0);
            match disk.write_at(File::Data, start, sector) {
                Err(error) if is_full(&error) => break,
                outcome => outcome?,
            }
        }
    }
    Ok(())
}

/// Returns false if the bytes cannot be read.
fn copy(disk: &dyn Disk, from: u64, to: &[(u64, u64)]) -> io::Result<bool> {
    let (len, mut chunk) = (total_len(to), Vec::new());
    for done in (0..len).step_by(CHUNK_BYTES as usize) {
        chunk.resize((len - done).min(CHUNK_BYTES) as usize, 0);
        if read_padded(disk, File::Data, from + done, &mut chunk).is_err() {
            return Ok(false);
        }
        data::write(disk, to, done, &chunk)?;
    }
    Ok(true)
}
