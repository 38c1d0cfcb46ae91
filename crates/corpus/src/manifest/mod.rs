//! Every sample's key, size and hash, read from a file on demand.

mod earlier;
mod format;
mod parts;
mod read;
mod shared;
mod spent;
mod tally;
#[cfg(test)]
mod tests;
mod write;

pub(crate) use format::{
    Entry, FIRST_VERSION, FileNote, Files, Findings, Origin, Place, StagedCopy, StagedFile, VERSION,
};
pub(crate) use parts::{Part, write_mixture};
pub use parts::{key_under, locate};
pub use read::Manifest;
pub use shared::SharedManifest;
pub(crate) use tally::Tally;
pub(crate) use write::{Draft, beside};
