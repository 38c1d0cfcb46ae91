//! Staged copies of the files that cannot be read sample by sample, on the sender's own disk.
//!
//! A copy follows from its file, and is named by its hash. So the folder is only a cache: whatever is missing or
//! damaged there is made again, and only an erasure needs a sync.

mod allowance;
mod aside;
mod contents;
mod erasure;
mod folder;
mod mirror;
mod other_copies;
mod outdated;
pub(crate) mod readers;
mod restore;
mod room;
mod shortage;
mod users;
mod writer;

pub use aside::Aside;
pub use erasure::{Erasure, is_zeros};
pub use folder::{LockedFolder, StagingFolder};
pub use mirror::{
    Draft, LEAST_FILE_BYTES, LEAST_MIRRORED_BYTES, download_mirror, mirroring, mirroring_as, room_for_mirrors,
};
pub use outdated::delete_outdated_copies;
pub use restore::restore;
pub use room::{
    RoomKeeper, StagingDisk, WorkerRoom, claim_copies, delete_unused_copies, mirror_beside,
    room_beside_staged_copies, room_for_copies, unstage_for_the_worker,
};
pub use shortage::{NeededFile, needed_work, needed_write, note_root as note_staging_root};
pub use writer::{FILES_AT_ONCE, stage_file};
