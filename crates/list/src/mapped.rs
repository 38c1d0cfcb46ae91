//! A trainer's side of a list. It takes no lock, which a fork could inherit held.

use std::{
    array,
    fs::File,
    io,
    ops::Range,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::fs::MetadataExt,
    },
    slice,
    sync::atomic::{
        AtomicUsize,
        Ordering::{Acquire, Relaxed},
        fence,
    },
};

use memmap2::{MmapOptions, MmapRaw};
use once_cell::race::OnceBox;
use rustix::fs::{SealFlags, fcntl_get_seals};

use crate::{
    entry::ListEntry,
    pointer::{self, OFFSET_BITS, POINTER_BYTES, Pointer},
};

/// The first mapping covers this many times the file's length, and each later one this many times the last.
const GROWTH: usize = 2;
const MOST_PREFETCHED: usize = 256;

#[derive(Debug)]
pub struct MappedList {
    file: File,
    /// Device and inode.
    identity: (u64, u64),
    len: usize,
    /// The file is at least so long. Touching a mapping beyond the file's end would raise SIGBUS.
    known_bytes: AtomicUsize,
    first_map_bytes: usize,
    /// Ever longer mappings of the file, made as it grows. Entries borrow from them, so none is unmapped.
    maps: [OnceBox<MmapRaw>; OFFSET_BITS as usize],
}

impl MappedList {
    /// Refuses a file that could shrink, or is too short for so many positions.
    pub fn new(descriptor: OwnedFd, len: usize) -> io::Result<Self> {
        let file = File::from(descriptor);
        let is_sealed = fcntl_get_seals(&file)?.contains(SealFlags::SHRINK);
        let metadata = file.metadata()?;
        let bytes = metadata.len() as usize;
        if !is_sealed || bytes < len.max(1) * POINTER_BYTES {
            return Err(malformed());
        }
        let list = Self {
            file,
            identity: (metadata.dev(), metadata.ino()),
            len,
            known_bytes: bytes.into(),
            first_map_bytes: bytes * GROWTH,
            maps: array::from_fn(|_| OnceBox::new()),
        };
        list.map_up_to(bytes)?;
        Ok(list)
    }

    pub fn is_same_file(&self, other: &Self) -> bool {
        self.identity == other.identity
    }

    /// Absent if the worker has yet to list the position, which must be inside the list.
    pub fn get(&self, position: usize) -> io::Result<Option<ListEntry<'_>>> {
        let pointer = self.pointer(position)?;
        let Some(range) = pointer.record() else { return Ok(None) };
        ListEntry::decode(self.record(range)?, pointer.is_readable()).map(Some).ok_or_else(malformed)
    }

    /// Brings the first of these records into the processor's cache, all at once. They lie in no order.
    pub fn prefetch(&self, positions: impl Iterator<Item = usize>) {
        let record_at = |position| self.record(self.pointer(position).ok()?.record()?).ok();
        let records = Vec::from_iter(positions.take(MOST_PREFETCHED).filter_map(record_at));
        let ends = records.iter().filter_map(|record| Some(record.first()? ^ record.last()?));
        std::hint::black_box(ends.fold(0, |all, bytes| all ^ bytes));
    }

    fn pointer(&self, position: usize) -> io::Result<Pointer> {
        // Only a relaxed load is certain to work on read-only memory.
        let pointer = Pointer(pointer::table(self.map_up_to(0)?, self.len)[position].load(Relaxed));
        fence(Acquire);
        Ok(pointer)
    }

    fn record(&self, range: Range<usize>) -> io::Result<&[u8]> {
        if range.end > self.known_bytes.load(Relaxed) {
            self.known_bytes.fetch_max(self.file.metadata()?.len() as usize, Relaxed);
        }
        if range.end > self.known_bytes.load(Relaxed) || range.start < self.len * POINTER_BYTES {
            return Err(malformed());
        }
        let map = self.map_up_to(range.end)?;
        // SAFETY: the range is inside the mapping, which lives as long as `self`, and inside the file, which cannot
        // shrink. A record is never changed once a pointer leads to it.
        Ok(unsafe { slice::from_raw_parts(map.as_ptr().add(range.start), range.len()) })
    }

    fn map_up_to(&self, end: usize) -> io::Result<&MmapRaw> {
        let mut bytes = self.first_map_bytes;
        for map in &self.maps {
            if end <= bytes {
                return map.get_or_try_init(|| {
                    MmapOptions::new().len(bytes).map_raw_read_only(&self.file).map(Box::new)
                });
            }
            bytes *= GROWTH;
        }
        Err(malformed())
    }
}

impl AsFd for MappedList {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

fn malformed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "it is not a list that a worker has written")
}
