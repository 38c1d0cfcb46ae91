//! Reading and writing past the page cache, and asking what that holds.
//!
//! A long sample that the cache lacks is read only once before it would be dropped again. Through the cache it would cost
//! a page to clear for each 4 KiB, and the kernel would read on into its neighbours. See `journal/cold-long-samples.md`.

#[cfg(target_os = "linux")]
pub mod aio;
mod memory;
mod reader;
mod residency;

#[cfg(not(target_os = "linux"))]
pub mod aio {
    use std::{fs::File, io};

    #[derive(Debug)]
    pub enum Context {}

    pub fn read_at(file: &File, into: &mut [u8], offset: u64) -> io::Result<usize> {
        std::os::unix::fs::FileExt::read_at(file, into, offset)
    }

    impl Context {
        pub fn new(_: usize) -> Option<Self> {
            None
        }

        pub unsafe fn begin_reads(&mut self, _: &File, _: &mut [u8], _: impl Iterator) -> usize {
            match *self {}
        }

        pub unsafe fn begin_write(&mut self, _: usize, _: &File, _: &[u8], _: u64) -> io::Result<()> {
            match *self {}
        }

        pub fn wait(&mut self) -> (usize, io::Result<usize>) {
            match *self {}
        }
    }
}

use std::{fs::File, io, path::Path};

pub use crate::{
    memory::HugePages,
    reader::{Byte, Reader},
    residency::are_cached,
};

/// A multiple of the block that a device reads, and that memory must be aligned to for it.
pub const BLOCK_BYTES: u64 = 4096;

/// A handle whose reads, and writes if it `may_write`, go past the page cache. Absent if the file system has none.
#[cfg(target_os = "linux")]
pub fn open(path: &Path, may_write: bool) -> io::Result<Option<File>> {
    use std::os::unix::fs::OpenOptionsExt;
    let flags = libc::O_DIRECT | libc::O_NOFOLLOW;
    match File::options().read(true).write(may_write).custom_flags(flags).open(path) {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(None),
        // Some take the flag and go through the cache all the same, as ext4 does with `data=journal` or encryption.
        opened => opened.map(|file| (alignment_bytes(&file) != Some(0)).then_some(file)),
    }
}

/// What direct I/O on the file must be aligned to, or zero if it has none. Absent if the kernel does not say.
#[cfg(target_os = "linux")]
fn alignment_bytes(file: &File) -> Option<u64> {
    use rustix::fs::{AtFlags, StatxFlags, statx};
    let found = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok()?;
    (found.stx_mask & StatxFlags::DIOALIGN.bits() != 0).then_some(found.stx_dio_offset_align.into())
}

#[cfg(not(target_os = "linux"))]
fn alignment_bytes(_: &File) -> Option<u64> {
    None
}

/// The unit in which the cache reads the file and writes it back, or a multiple. A direct write must cover whole ones, or a
/// cached write to the rest of one could put stale bytes over it.
pub fn page_bytes(file: &File) -> io::Result<u64> {
    let block_bytes = rustix::fs::fstatvfs(file)?.f_bsize.max(alignment_bytes(file).unwrap_or(0));
    Ok(block_bytes.max(rustix::param::page_size() as u64).max(BLOCK_BYTES).next_power_of_two())
}

#[cfg(not(target_os = "linux"))]
pub fn open(_: &Path, _: bool) -> io::Result<Option<File>> {
    Ok(None)
}
