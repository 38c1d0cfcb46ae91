//! A request for files' parts of the manifest, and its answer.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::stripes::Destination;
use crate::{
    Selection,
    formats::{Conversion, Encoding, Excluded, Extent, ListedFile, Partitioning},
    hashing::IndexedFile,
    manifest::{StagedCopy, Tally},
    source::File,
};

/// What decides the samples of all of a corpus's files.
#[derive(Clone, Serialize, Deserialize)]
pub struct Method {
    pub corpus: String,
    pub selection: Selection,
    pub partitioning: Partitioning,
    pub encoding: Encoding,
    pub token_bytes: Option<NonZeroU32>,
    /// Whether an outage of the store is waited out.
    pub waits: bool,
}

/// A file as the asker has listed it, and what other files say of it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Task {
    pub file: File,
    pub listed: Option<ListedFile>,
    pub conversion: Option<Conversion>,
    pub excluded: Option<Excluded>,
    pub max_bad_rows: u64,
    pub purpose: Purpose,
    /// Empty unless the file is cut.
    pub stripes: Vec<Destination>,
}

/// Why a file is read. Its holder keeps a copy in each case.
#[derive(Clone, Serialize, Deserialize)]
pub enum Purpose {
    Index,
    /// To learn its checksums under these hashes. It is indexed on the way, since that is asked for next.
    Checksums(Vec<String>),
    /// To learn whether it still has the samples that a manifest gives it under another stamp.
    Compare {
        indexed: File,
        samples: Tally,
        copy: Option<StagedCopy>,
    },
}

/// What a holder has found out about a file.
#[derive(Clone, Serialize, Deserialize)]
pub enum Part {
    /// It lists its samples only for [`Purpose::Index`].
    Indexed(Box<IndexedFile>),
    Checksums(Vec<String>),
}

impl Part {
    pub fn indexed(self) -> Option<IndexedFile> {
        if let Self::Indexed(indexed) = self { Some(*indexed) } else { None }
    }
}

/// The answer to one task is any number of the first three, and then one of the others.
#[derive(Serialize, Deserialize)]
pub enum Progress {
    /// So many bytes of all the tasks' files have been read.
    Working {
        read_bytes: u64,
    },
    /// So many bytes follow, which are a part of the holder's log. Neither end need decode them.
    Logged {
        bytes: usize,
    },
    Samples(Vec<Extent>),
    Done(Part),
    /// The holder has another version of the file, or cannot read it. The asker reads it, and so learns of any error.
    Declined,
    /// The holder has long read nothing, cannot write to its disk, or has withdrawn. This ends the answer to all tasks.
    Stuck,
}
