//! A worker's disk. It has no threads, no clock and no randomness of its own.
//!
//! What this crate calls a sample may also be an XOR of samples: to a store, both are bytes with a `RecordId` and a hash.
//!
//! A store is three files on a [`Disk`]:
//!
//! - The **data** file holds sample bytes and nothing else. Its length is reserved ahead, so writing a sample
//!   never needs room from the file system. Trainers read it directly.
//! - The **index** holds one checksummed record a sample, which names it and says where it lies.
//! - The **header** names the job, the worker and the store's identity, and carries the worker's own record.
//!
//! A [`Store`] only keeps the accounts, and never blocks. All that touches the disk is a [task](tasks): the
//! store hands one out from `begin_x`, any thread runs it, and its outcome goes back into `finish_x`.
//!
//! | tasks | at once | why |
//! |---|---|---|
//! | write, grow, shrink | one of them | room that was freed is reused only after the last write to it has ended |
//! | sync, shrink | one of them | the kernel reports a failed write to only one sync |
//! | check, describe | any number | an outcome counts only if the copy that was read is still the one held |
//!
//! Other threads may write samples too, but only into room that the store has lent them: see [`Landing`].
//!
//! There is no log, and no order among writes. Nothing that a held sample depends on is ever changed, and
//! after a restart a sample counts as unverified until its bytes have been hashed. So whatever part of the
//! unsynced writes a crash keeps, it can only add or lose unsynced samples.

mod blocking;
mod checksums;
mod claims;
mod data;
mod disk;
mod draft;
mod error;
mod fresh;
mod header;
mod holdings;
mod index;
mod index_file;
mod key_packing;
mod landing;
mod loan;
mod original_size;
mod part_hash;
mod read_back;
mod record;
mod recover;
mod repack;
mod resize;
mod runs;
mod scan;
mod space;
mod store;
pub mod tasks;
mod verified;
mod writeback;

pub use blocking::BlockingStore;
pub use checksums::Checksum;
pub use disk::{
    Disk, File, FileSystem, FolderDisk, MemoryDisk, READ_ERRORS_MAY_LAST, Snapshot, Stretch, file_system_of,
    free_bytes,
};
pub use error::{DiskError, OpenError, Rejected};
pub use fresh::{FreshRecords, Since};
pub use header::Header;
pub use holdings::Round;
pub use landing::{Landed, Landing};
pub use loan::with_lent_room;
pub use part_hash::PartHash;
pub use record::Description;
pub use recover::ReadErrors;
pub use repack::Repack;
pub use reshuffle_plan::Label;
pub use resize::IndexGrowth;
pub use space::Extents;
pub use store::{Origin, PREFETCHED, Recovery, Store, Verdict};
pub use verified::{Hashed, Verified};
