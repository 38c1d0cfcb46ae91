//! A real file that keeps its writes and syncs cheap. Nothing here changes what the file holds, only when and
//! in what shape it is written out.

use std::{
    collections::BTreeMap,
    fs, io, mem,
    ops::Range,
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::Path,
};

use super::gathered::Gathered;

const PAGE_BYTES: u64 = 4096;
/// A disk writes a block of this many pages in about the time that it takes over one.
const BLOCK_PAGES: u64 = u16::BITS as u64;
/// Longer writes are worth a request each.
const SMALL_WRITE_BYTES: usize = 16 << 10;

/// The room on the file system of an open file or folder, if that keeps count.
#[allow(clippy::useless_conversion, reason = "the counts are narrower on some systems")]
pub fn free_bytes(open: &impl AsRawFd) -> Option<u64> {
    // Through the C library, where the tests' disk can answer in its place.
    // SAFETY: zeroes are valid counts, and the call only fills them in.
    let counts = unsafe {
        let mut counts: libc::statvfs = mem::zeroed();
        (libc::fstatvfs(open.as_raw_fd(), &mut counts) == 0).then_some(counts)?
    };
    (counts.f_blocks > 0).then(|| u64::from(counts.f_bavail).saturating_mul(counts.f_frsize.into()))
}

#[derive(Debug)]
pub(super) struct SyncedFile {
    handle: fs::File,
    dirty: bool,
    gathered: Gathered,
    /// The file is known to have room up to here. Writes beyond are made at once, since the disk may be full.
    room_end: u64,
    /// Of a gathered write. The next sync reports it, as it would one of the kernel's own delayed writes.
    failure: Option<io::Error>,
    /// For each block, the pages that small writes have touched and that are yet to be written out.
    touched: BTreeMap<u64, u16>,
}

impl SyncedFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let handle = fs::File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        // A worker that was killed may have left unsynced writes in the page cache.
        let (room_end, (gathered, failure, touched)) = (handle.metadata()?.len(), Default::default());
        Ok(Self { handle, dirty: true, gathered, room_end, failure, touched })
    }

    pub fn len(&self) -> io::Result<u64> {
        Ok(self.handle.metadata()?.len())
    }

    pub fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.handle.read_exact_at(into, offset).map(|()| self.gathered.lay_over(offset, into))
    }

    pub fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.dirty = true;
        if offset.saturating_add(bytes.len() as u64) <= self.room_end && self.gathered.add(offset, bytes) {
            return Ok(());
        }
        self.write_gathered();
        self.write_now(offset, bytes)
    }

    pub fn write_gathered(&mut self) {
        let stretches = self.gathered.take();
        let outcome = stretches.iter().try_for_each(|(&offset, bytes)| self.write_now(offset, bytes));
        self.failure = self.failure.take().or(outcome.err());
    }

    fn write_now(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.handle.write_all_at(bytes, offset)?;
        if bytes.len() <= SMALL_WRITE_BYTES {
            for page in offset / PAGE_BYTES..(offset + bytes.len() as u64).div_ceil(PAGE_BYTES) {
                *self.touched.entry(page / BLOCK_PAGES).or_default() |= 1 << (page % BLOCK_PAGES);
            }
        }
        Ok(())
    }

    pub fn set_len(&mut self, len: u64) -> io::Result<()> {
        self.dirty = true;
        self.write_gathered();
        self.room_end = self.room_end.min(len);
        let old_len = self.len()?;
        if len > old_len {
            hints::allocate(&self.handle, old_len, len - old_len)?;
        }
        self.handle.set_len(len).map(|()| self.room_end = len)
    }

    pub fn start_writeback(&mut self, bytes: Range<u64>) {
        self.write_gathered();
        // Or joining would make dirty again what is now to be written out.
        for page in bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES) {
            self.touched.entry(page / BLOCK_PAGES).and_modify(|pages| *pages &= !(1 << (page % BLOCK_PAGES)));
        }
        hints::start_writeback(&self.handle, bytes.start, bytes.end - bytes.start);
    }

    pub fn sync(&mut self) -> io::Result<()> {
        if self.dirty {
            self.write_gathered();
            self.failure.take().map_or(Ok(()), Err)?;
            self.join_scattered_writes();
            self.handle.sync_data()?;
            self.dirty = false;
        }
        Ok(())
    }

    pub fn drop_cache(&self) {
        hints::drop_cache(&self.handle);
    }

    pub fn free_bytes(&self) -> Option<u64> {
        free_bytes(&self.handle)
    }

    /// Tiny samples can leave dirty pages scattered among clean ones, each a request of its own to the disk.
    /// Writing the stretch back over itself turns them into one.
    fn join_scattered_writes(&mut self) {
        let mut bytes = Vec::new();
        for (block, pages) in mem::take(&mut self.touched) {
            let (first, end) = (pages.trailing_zeros(), u16::BITS - pages.leading_zeros());
            if first + pages.count_ones() < end {
                let offset = (block * BLOCK_PAGES + u64::from(first)) * PAGE_BYTES;
                bytes.resize((end - first) as usize * PAGE_BYTES as usize, 0);
                // Only speed depends on this, and the sync reports any fault that touches the real changes.
                let read = self.handle.read_at(&mut bytes, offset);
                _ = read.and_then(|len| self.handle.write_all_at(&bytes[..len], offset));
            }
        }
    }
}

#[cfg(target_os = "linux")]
mod hints {
    use std::{fs::File, io, os::fd::AsRawFd};

    /// Where the file system cannot set room aside, the caller's file is left with a gap.
    pub fn allocate(file: &File, offset: u64, len: u64) -> io::Result<()> {
        // SAFETY: the descriptor is open, and the call touches no memory of ours.
        let failed = unsafe { libc::fallocate(file.as_raw_fd(), 0, offset as i64, len as i64) } != 0;
        let error = failed.then(io::Error::last_os_error);
        error.filter(|error| error.raw_os_error() != Some(libc::EOPNOTSUPP)).map_or(Ok(()), Err)
    }

    /// Waits for nothing, and so leaves any error for the next sync to report.
    pub fn start_writeback(file: &File, offset: u64, len: u64) {
        // SAFETY: as above.
        unsafe {
            libc::sync_file_range(file.as_raw_fd(), offset as i64, len as i64, libc::SYNC_FILE_RANGE_WRITE)
        };
    }

    pub fn drop_cache(file: &File) {
        // SAFETY: as above.
        unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
    }
}

#[cfg(not(target_os = "linux"))]
mod hints {
    pub fn allocate(_: &std::fs::File, _: u64, _: u64) -> std::io::Result<()> {
        Ok(())
    }

    pub fn start_writeback(_: &std::fs::File, _: u64, _: u64) {}

    pub fn drop_cache(_: &std::fs::File) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gathered_write_that_fails_makes_the_next_sync_fail() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        let mut file = SyncedFile::open(&path).unwrap();
        file.set_len(100).unwrap();
        file.write_at(0, b"lost").unwrap();
        let writable = mem::replace(&mut file.handle, fs::File::open(&path).unwrap());
        file.write_gathered();
        file.handle = writable;
        file.write_at(4, b"kept").unwrap();
        assert!(file.sync().is_err());
        file.sync().unwrap();
        assert_eq!(fs::read(&path).unwrap()[..8], *b"\0\0\0\0kept");
    }
}
