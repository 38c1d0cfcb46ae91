//! Every sample's key, size and hash, read from a file on demand.

mod bad_rows;
mod download;
mod earlier;
mod edition;
mod format;
mod missing_hashes;
mod mixed;
mod parts;
mod paths;
mod read;
mod rereading;
mod sameness;
mod scan;
mod shared;
mod spent;
mod takedown;
mod tally;
#[cfg(test)]
mod tests;
mod view;
mod write;

pub(crate) use download::Download;
pub use edition::Edition;
pub use format::{BadRows, MAX_BAD_ROWS};
pub use format::{Entry, FileNote, Files, Findings, Origin, Place, StagedCopy, StagedFile, VERSION};
pub(crate) use mixed::write_mixture;
pub use parts::{key_under, locate};
pub use paths::{beside, default_manifest_path, earlier_manifest_paths, staging_path};
pub use read::Manifest;
pub(crate) use read::{Part, batches_of_ids};
pub use scan::scan;
pub use shared::SharedManifest;
pub use takedown::{Takedown, TakenSamples};
pub(crate) use tally::Tally;
pub(crate) use view::Chosen;
pub(crate) use write::Draft;
