//! What can go wrong, sorted by what the caller should do next.

use std::{io, path::PathBuf};

use reshuffle_plan::SampleId;

/// The worker cannot start on this disk, though after `Io` it may later. No sample on it has been harmed.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("another worker is running in {}; stop it, or give this one its own --dir", .0.display())]
    InUse(PathBuf),
    #[error("{} holds {entry:?}, which is not a worker's file; give --dir an empty folder", dir.display())]
    ForeignFile { dir: PathBuf, entry: PathBuf },
    #[error("the worker's folder holds the samples of another job; empty it, or give --dir another folder")]
    OtherJob,
    #[error("cannot use {} as a worker's folder: {source}; give --dir a folder you can write to", dir.display())]
    Folder { dir: PathBuf, source: io::Error },
    #[error("cannot open the worker's store: {0}; check that its disk is healthy and has room")]
    Io(#[from] io::Error),
}

/// The sample was not stored.
#[derive(Debug, thiserror::Error)]
pub enum PutError {
    #[error("the sample's bytes do not match its hash; ask for it again")]
    WrongHash,
    #[error("cannot write the sample: {0}; check that the worker's disk is healthy and has room")]
    Io(#[from] io::Error),
}

/// Nothing may be acknowledged. The store has gone back to what it knows to be durable, and carries on.
#[derive(Debug, thiserror::Error)]
#[error("cannot make {} samples durable: {source}; check that the worker's disk is healthy and has room", lost.len())]
pub struct SyncError {
    pub source: io::Error,
    /// Now removed: every sample put since the last good sync, and every open draft. In ascending order.
    pub lost: Vec<SampleId>,
}
