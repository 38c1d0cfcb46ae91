//! A real file that keeps its syncs cheap. Nothing here changes what the file holds, only when and in what
//! shape the kernel writes it out.

use std::{collections::BTreeMap, fs, io, mem, os::unix::fs::FileExt, path::Path};

/// Writing starts in the background whenever this much has piled up, so that a sync finds little left.
const WRITEBACK_BYTES: usize = 2 << 20;
/// A disk writes a block like this in about the time that it takes over one page.
const BLOCK_BYTES: u64 = 64 << 10;
/// Below this, a write's pages are likely to be written again before the next sync.
const SMALL_WRITE_BYTES: usize = 16 << 10;

#[derive(Debug)]
pub(super) struct SyncedFile {
    handle: fs::File,
    dirty: bool,
    /// Absent for a file that is not written back early.
    piled_up_bytes: Option<usize>,
    /// For each block with unsynced small writes, whether it has had several that were not back to back.
    scattered: BTreeMap<u64, bool>,
    last_write_end: u64,
}

impl SyncedFile {
    /// `write_early` suits a file whose big writes are each made once between syncs.
    pub fn open(path: &Path, write_early: bool) -> io::Result<Self> {
        let handle = fs::File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        // A worker that was killed may have left unsynced writes in the page cache.
        Ok(Self {
            handle,
            dirty: true,
            piled_up_bytes: write_early.then_some(0),
            scattered: BTreeMap::new(),
            last_write_end: 0,
        })
    }

    pub fn len(&self) -> io::Result<u64> {
        Ok(self.handle.metadata()?.len())
    }

    pub fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.handle.read_exact_at(into, offset)
    }

    pub fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.dirty = true;
        self.handle.write_all_at(bytes, offset)?;
        match &mut self.piled_up_bytes {
            Some(piled_up) if bytes.len() > SMALL_WRITE_BYTES => {
                *piled_up += bytes.len();
                if *piled_up >= WRITEBACK_BYTES {
                    *piled_up = 0;
                    hints::start_writeback(&self.handle);
                }
            }
            _ if offset == self.last_write_end => {}
            _ => {
                self.scattered.entry(offset / BLOCK_BYTES).and_modify(|several| *several = true).or_default();
            }
        }
        self.last_write_end = offset + bytes.len() as u64;
        Ok(())
    }

    pub fn set_len(&mut self, len: u64) -> io::Result<()> {
        self.dirty = true;
        self.handle.set_len(len)
    }

    pub fn sync(&mut self) -> io::Result<()> {
        if self.dirty {
            // Only speed depends on this, and the sync reports any fault that touches the real changes.
            let _ = self.join_scattered_writes();
            self.handle.sync_data()?;
            self.dirty = false;
            self.piled_up_bytes = self.piled_up_bytes.and(Some(0));
        }
        Ok(())
    }

    pub fn drop_cache(&self) {
        hints::drop_cache(&self.handle);
    }

    /// Tiny samples leave dirty pages scattered among clean ones, each a request of its own to the disk.
    /// Writing a block back over itself turns all of its requests into one.
    fn join_scattered_writes(&mut self) -> io::Result<()> {
        let mut bytes = Vec::new();
        for (block, _) in mem::take(&mut self.scattered).into_iter().filter(|&(_, several)| several) {
            bytes.resize(BLOCK_BYTES as usize, 0);
            let len = self.handle.read_at(&mut bytes, block * BLOCK_BYTES)?;
            self.handle.write_all_at(&bytes[..len], block * BLOCK_BYTES)?;
        }
        Ok(())
    }
}

#[cfg(target_os = "linux")]
mod hints {
    use std::{fs::File, os::fd::AsRawFd};

    /// Waits for nothing, and so leaves any error for the next sync to report.
    pub fn start_writeback(file: &File) {
        // SAFETY: the descriptor is open, and the call touches no memory of ours.
        unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
    }

    pub fn drop_cache(file: &File) {
        // SAFETY: as above.
        unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
    }
}

#[cfg(not(target_os = "linux"))]
mod hints {
    pub fn start_writeback(_: &std::fs::File) {}

    pub fn drop_cache(_: &std::fs::File) {}
}
