//! The little that a store needs of a disk, so that the same code runs on a real and a simulated one.

use std::{io, ops::Range, time::Duration};

/// A multiple of the block that a device reads, and that memory must be aligned to for it.
pub const DEVICE_BLOCK_BYTES: u64 = reshuffle_direct::BLOCK_BYTES;

/// Until then an error is taken for an outage of the disk, and afterwards for a bad sector.
pub const READ_ERRORS_MAY_LAST: Duration = Duration::from_secs(5);

/// The files that are changed in place. A missing file is an empty one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum File {
    Data,
    Index,
}

impl File {
    pub const ALL: [Self; 2] = [Self::Data, Self::Index];
}

/// Bytes for a file, in pieces that will lie end to end from `offset` on.
#[derive(Debug)]
pub struct Stretch<'a> {
    pub offset: u64,
    pub pieces: Vec<&'a [u8]>,
}

impl<'a> Stretch<'a> {
    /// Joins the (offset, bytes) pieces that lie end to end. They must ascend, and not overlap.
    pub(crate) fn of_sorted(pieces: &[(u64, &'a [u8])]) -> Vec<Self> {
        let runs = pieces.chunk_by(|&(offset, bytes), &(next, _)| offset + bytes.len() as u64 == next);
        runs.map(|run| Self { offset: run[0].0, pieces: run.iter().map(|&(_, it)| it).collect() }).collect()
    }

    pub fn end(&self) -> u64 {
        self.offset + self.pieces.iter().map(|piece| piece.len() as u64).sum::<u64>()
    }

    /// What it has for this range of the file, which must lie within it.
    pub fn part(&self, range: Range<u64>) -> Self {
        let mut end = self.offset;
        let cut = |piece: &&'a [u8]| {
            let start = end;
            end += piece.len() as u64;
            let (from, to) = (range.start.max(start), range.end.min(end));
            (from < to).then(|| &piece[(from - start) as usize..(to - start) as usize])
        };
        Self { offset: range.start, pieces: self.pieces.iter().filter_map(cut).collect() }
    }
}

/// Every call may block. Until a file is synced, a crash may keep any part of the changes to it, in any order.
pub trait Disk: Send + Sync {
    fn len(&self, file: File) -> io::Result<u64>;

    /// Fills `into`, or fails with `UnexpectedEof` if the file ends first.
    fn read_at(&self, file: File, offset: u64, into: &mut [u8]) -> io::Result<()>;

    /// As [`Self::read_at`] for each (offset, buffer) of the data file. Nobody will want these bytes again soon, so those that
    /// the cache lacks need not enter it.
    fn read_once(&self, pieces: Vec<(u64, &mut [u8])>) -> io::Result<()> {
        pieces.into_iter().try_for_each(|(offset, into)| self.read_at(File::Data, offset, into))
    }

    /// Reads the data file past any cache, and returns how much of `into` it filled before the file ended. The
    /// offset, the length and the address must be multiples of [`DEVICE_BLOCK_BYTES`].
    fn read_from_device(&self, offset: u64, into: &mut [u8]) -> io::Result<usize>;

    /// Extends the file if need be. A failed write may have been done in part.
    fn write_at(&self, file: File, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// As [`Self::write_at`], for stretches of the data file that do not overlap. The disk need not read the pages that a
    /// stretch's pieces cover together, as it would if each were written alone.
    fn write_stretches(&self, stretches: &[Stretch]) -> io::Result<()> {
        stretches.iter().try_for_each(|it| self.write_at(File::Data, it.offset, &it.pieces.concat()))
    }

    /// Present if the data file's writes go past the cache, as far as they are long and cover whole pages of this size.
    fn direct_page_bytes(&self) -> Option<u64> {
        None
    }

    /// What a file gains is zeros, and takes up room at once.
    fn set_len(&self, file: File, len: u64) -> io::Result<()>;

    /// Covers the changes that ended before it began. After a failure the unsynced changes may be gone,
    /// even though a later sync succeeds.
    fn sync(&self, file: File) -> io::Result<()>;

    fn sync_all(&self) -> io::Result<()> {
        File::ALL.into_iter().try_for_each(|file| self.sync(file))
    }

    /// Gives the file system the room of these bytes of the data file, if it can. They may then read as zeros, and
    /// take their room again when the file's length is next set.
    fn give_up(&self, _bytes: Range<u64>) {}

    /// Begins to write out the changes in this range, and promises nothing.
    fn start_writeback(&self, _file: File, _bytes: Range<u64>) {}

    /// Begins to read these (offset, length) stretches into the cache, all at once, and promises nothing.
    fn read_ahead(&self, _file: File, _stretches: &mut dyn Iterator<Item = (u64, u64)>) {}

    /// Whether the files are in memory, where a read costs the same wherever its bytes lie.
    fn is_memory(&self) -> bool {
        false
    }

    /// Makes the next reads of the file come from the device, so that no cache vouches for bytes that the
    /// device has lost or never got.
    fn drop_cached(&self, _file: File) {}

    /// The room that is left on the file system, if that keeps count. Others may take it at any moment.
    fn free_bytes(&self) -> Option<u64>;

    /// Tells which other disks draw on that room. Absent if that is not known.
    fn file_system(&self) -> Option<super::FileSystem> {
        None
    }

    /// At most `limit` bytes of the header; none if there is no header.
    fn read_header(&self, limit: usize) -> io::Result<Vec<u8>>;

    /// A header's length must be a multiple of this, if it is to be replaced on a full disk.
    fn header_unit_bytes(&self) -> usize {
        1
    }

    /// Atomic, and durable on success.
    fn replace_header(&self, bytes: &[u8]) -> io::Result<()>;
}

/// Reads as if the file went on for ever in zeros, as it would seem to after a write beyond its end.
pub(crate) fn read_padded(disk: &dyn Disk, file: File, offset: u64, into: &mut [u8]) -> io::Result<()> {
    match disk.read_at(file, offset, into) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
            let present = read_present(disk, file, offset, into)?;
            into[present..].fill(0);
            Ok(())
        }
        other => other,
    }
}

/// Fills `into` as far as the file goes, and returns how far that is.
pub(super) fn read_present(disk: &dyn Disk, file: File, offset: u64, into: &mut [u8]) -> io::Result<usize> {
    let present = disk.len(file)?.saturating_sub(offset).min(into.len() as u64) as usize;
    disk.read_at(file, offset, &mut into[..present]).map(|()| present)
}
