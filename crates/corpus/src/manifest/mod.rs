//! Every sample's key, size and hash, read from a file on demand.

mod format;
mod read;
#[cfg(test)]
mod tests;
mod write;

pub(crate) use format::{Entry, FileNote, Files, Findings, Origin, Place, StagedCopy, StagedFile};
pub use read::Manifest;
pub(crate) use write::{Draft, beside};
