//! A worker's disk. Single-threaded and blocking, with no clock and no randomness of its own.
//!
//! A [`Store`] is three files on a [`Disk`]:
//!
//! - The **data** file holds sample bytes and nothing else. Unless allowed to, it grows only once every
//!   hole is full, so it is never longer than the most bytes held at once. Trainers read it directly.
//! - The **index** holds one checksummed record a sample, which names it and says where it lies.
//! - The **header** names the job, the worker and the store's identity, and carries the worker's note.
//!
//! There is no log, and no order among writes. Nothing that a held sample depends on is ever changed,
//! and [`Store::open`] believes a record only if the bytes that it points to have the hash that it gives.
//! So whatever part of the unsynced writes a crash keeps, it can only add or lose unsynced samples.

mod data;
mod disk;
mod draft;
mod error;
mod header;
mod holdings;
mod index;
mod record;
mod recover;
mod runs;
mod shrink;
mod space;
mod store;
mod writeback;

pub use disk::{Disk, File, FolderDisk, MemoryDisk, Snapshot, free_bytes};
pub use error::{OpenError, PutError, SyncError};
pub use recover::{Origin, Recovery};
pub use reshuffle_plan::Label;
pub use space::Extents;
pub use store::{Location, Store};
