//! The [`Disk`] trait, and the real and the simulated disk that implement it.

mod bad_sectors;
mod btrfs;
mod cold_reads;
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
mod huge_pages {
    use std::{fs::File, ops::Range};

    pub fn is_on_tmpfs(_: &File) -> bool {
        false
    }

    pub fn grow(_: &File, _: Range<u64>) {}

    pub fn trim(_: &File, _: u64) {}
}

pub(crate) use direct::whole_pages;
pub use folder::FolderDisk;
pub use hints::free_bytes;
pub(crate) use interface::{DEVICE_BLOCK_BYTES, read_padded};
pub use interface::{Disk, File, READ_ERRORS_MAY_LAST, Stretch};
pub use memory::{MemoryDisk, Snapshot};
pub use room::{FileSystem, file_system_of};
