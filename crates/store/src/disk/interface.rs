//! The little that a store needs of a disk, so that the same code runs on a real and a simulated one.

use std::{io, ops::Range};

/// The files that are changed in place. A missing file is an empty one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum File {
    Data,
    Index,
}

impl File {
    pub const ALL: [Self; 2] = [Self::Data, Self::Index];
}

/// Every call may block. Until a file is synced, a crash may keep any part of the changes to it, in any order.
pub trait Disk: Send + Sync {
    fn len(&self, file: File) -> io::Result<u64>;

    /// Fills `into`, or fails with `UnexpectedEof` if the file ends first.
    fn read_at(&self, file: File, offset: u64, into: &mut [u8]) -> io::Result<()>;

    /// Extends the file if need be. A failed write may have been done in part.
    fn write_at(&self, file: File, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// What a file gains is zeros, and takes up room at once.
    fn set_len(&self, file: File, len: u64) -> io::Result<()>;

    /// Covers the changes that ended before it began. After a failure the unsynced changes may be gone,
    /// even though a later sync succeeds.
    fn sync(&self, file: File) -> io::Result<()>;

    fn sync_all(&self) -> io::Result<()> {
        File::ALL.into_iter().try_for_each(|file| self.sync(file))
    }

    /// Begins to write out the changes in this range, and promises nothing.
    fn start_writeback(&self, _file: File, _bytes: Range<u64>) {}

    /// Makes the next reads of this range come from the device, so that no cache vouches for bytes that the
    /// device has lost or never got.
    fn reload(&self, _file: File, _bytes: Range<u64>) {}

    /// The room that is left on the file system, if that keeps count. Others may take it at any moment.
    fn free_bytes(&self) -> Option<u64>;

    /// At most `limit` bytes of the header; none if there is no header.
    fn read_header(&self, limit: usize) -> io::Result<Vec<u8>>;

    /// Atomic, and durable on success.
    fn replace_header(&self, bytes: &[u8]) -> io::Result<()>;
}

/// Reads as if the file went on for ever in zeros, as it would seem to after a write beyond its end.
pub(crate) fn read_padded(disk: &dyn Disk, file: File, offset: u64, into: &mut [u8]) -> io::Result<()> {
    match disk.read_at(file, offset, into) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
            let present = disk.len(file)?.saturating_sub(offset).min(into.len() as u64);
            let (head, padding) = into.split_at_mut(present as usize);
            padding.fill(0);
            disk.read_at(file, offset, head)
        }
        other => other,
    }
}
