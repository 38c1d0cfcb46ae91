//! The [`Disk`] trait, and the real and the simulated disk that implement it.

#[cfg(target_os = "linux")]
mod aio;
mod bad_sectors;
mod btrfs;
mod direct;
mod folder;
mod hints;
#[cfg(target_os = "linux")]
mod huge_pages;
mod interface;
mod memory;
mod room;
mod vectored;

#[cfg(not(target_os = "linux"))]
mod aio {
    use std::{fs::File, io};

    pub enum Context {}

    pub fn read_at(file: &File, into: &mut [u8], offset: u64) -> io::Result<usize> {
        std::os::unix::fs::FileExt::read_at(file, into, offset)
    }

    impl Context {
        pub fn new(_: usize) -> Option<Self> {
            None
        }

        pub unsafe fn begin_write(&mut self, _: usize, _: &File, _: &[u8], _: u64) -> io::Result<()> {
            match *self {}
        }

        pub fn wait(&mut self) -> (usize, io::Result<usize>) {
            match *self {}
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod huge_pages {
    use std::{fs::File, ops::Range};

    pub fn is_on_tmpfs(_: &File) -> bool {
        false
    }

    pub fn grow(_: &File, _: Range<u64>) {}

    pub fn trim(_: &File, _: u64) {}
}

pub use folder::FolderDisk;
pub use hints::free_bytes;
pub(crate) use interface::{DEVICE_BLOCK_BYTES, read_padded};
pub use interface::{Disk, File, READ_ERRORS_MAY_LAST, Stretch};
pub use memory::{MemoryDisk, Snapshot};
pub use room::{FileSystem, file_system_of};
