//! What a format is told about a file, and what it tells besides the samples.

use std::num::NonZeroU32;

use super::{
    encoding::Encoding,
    exclusions::Exclusions,
    hive::Partitioning,
    mds_index::ListedFile,
    schema::{Conversions, RowSchema},
    tar_end::TarEnd,
};
use crate::{Selection, seal::seal};

/// All that decides a file's samples, besides its bytes.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub selection: &'a Selection,
    pub partitioning: &'a Partitioning,
    /// What `index.json` says of an MDS shard.
    pub listed: Option<&'a ListedFile>,
    pub conversions: &'a Conversions,
    pub exclusions: &'a Exclusions,
    /// What the corpus's token files say of their width. It stands in for `--token-bytes`.
    pub token_bytes: Option<NonZeroU32>,
    pub encoding: Encoding,
    /// A manifest has the file's samples, and its hashes will judge them. No check that came later may refuse it.
    pub is_indexed: bool,
    /// How many malformed lines of JSONL are left out before the file is refused. It changes no other row.
    pub max_bad_rows: u64,
}

impl Context<'_> {
    /// The hash of the part that comes from other files. Zero if there is none.
    pub fn hash(self, path: &[u8]) -> u64 {
        match (self.listed, self.partitioning.values(path), self.exclusions.get(path), self.token_bytes) {
            (None, values, None, None) if values.is_empty() => 0,
            said => twox_hash::XxHash3_64::oneshot(&seal(&said, 0)),
        }
    }

    /// A hash of all that a staged sample's bytes depend on, besides its file.
    pub fn reading(self, path: &[u8]) -> u64 {
        let flags = (self.selection.within_a_file(), self.encoding);
        twox_hash::XxHash3_64::oneshot(&seal(
            &(flags, self.partitioning.values(path), self.conversions.get(path)),
            0,
        ))
    }
}

/// What dividing a file finds, besides its samples.
#[derive(Default)]
pub struct Found {
    /// `None` if it has no rows, or they may have any columns.
    pub schema: Option<RowSchema>,
    /// How many entries of a shard are no data.
    pub left_out: u64,
    pub end: TarEnd,
    /// The numbers of the malformed rows that were left out.
    pub bad_rows: Vec<u64>,
}
