//! What can go wrong, sorted by what the caller should do next.

use std::{io, path::PathBuf};

use reshuffle_plan::RecordId;

/// The worker cannot start on this disk, though after `Io` it may later. No sample on it has been harmed.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("another worker is running in {}; stop it, or give this one its own --dir", .0.display())]
    InUse(PathBuf),
    #[error("{} holds {entry:?}, which is not a worker's file; give --dir an empty folder", dir.display())]
    ForeignFile { dir: PathBuf, entry: PathBuf },
    #[error("the worker's folder holds the samples of another job; empty it, or give --dir another folder")]
    OtherJob,
    #[error(
        "the {what} in the worker's folder has format version {found}, and this program reads version {known}; \
         run the version of reshuffle that wrote it, or empty the folder"
    )]
    UnknownVersion { what: &'static str, found: u32, known: u32 },
    #[error("{} {problem}", dir.display())]
    NoLocks { dir: PathBuf, problem: reshuffle_folder::NoLocks },
    #[error("cannot use {} as a worker's folder: {source}; give --dir a folder you can write to", dir.display())]
    Folder { dir: PathBuf, source: io::Error },
    #[error("cannot open the worker's store: {0}; check that its disk is healthy and has room")]
    Io(#[from] io::Error),
}

/// The sample was not stored, and the disk is not to blame.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    #[error("the data file has no room for the sample")]
    NoRoom,
    #[error("the sample's record would be too long")]
    RecordTooLong,
    #[error("the part does not belong to the sample")]
    ForeignPart,
}

/// A write or a sync failed. The store has dropped what that may have harmed, and carries on.
#[derive(Debug, thiserror::Error)]
#[error("{source}")]
pub struct DiskError {
    pub source: io::Error,
    /// The samples and drafts that were dropped, in ascending order.
    pub lost: Vec<RecordId>,
}
