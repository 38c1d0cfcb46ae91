//! The [`Disk`] trait, and the real and the simulated disk that implement it.

mod bad_sectors;
mod folder;
mod hints;
mod interface;
mod memory;
#[cfg(target_os = "linux")]
mod tmpfs;
#[cfg(target_os = "linux")]
mod huge_pages;
#[cfg(target_os = "linux")]
mod aio;

pub use folder::FolderDisk;
pub use hints::free_bytes;
pub(crate) use interface::{DEVICE_BLOCK_BYTES, read_padded};
pub use interface::{Disk, File, READ_ERRORS_MAY_LAST};
pub use memory::{MemoryDisk, Snapshot};
