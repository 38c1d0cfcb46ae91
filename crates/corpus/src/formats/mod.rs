//! Divides a file into samples. Each format reads an [`Input`] and writes to a [`Sink`].

mod arrow_ipc;
mod arrow_rows;
mod encoding;
mod error;
mod hive;
mod input;
mod jsonl;
mod mds;
mod mds_index;
mod packed_row;
mod parquet;
mod parquet_depth;
mod parquet_pages;
mod parquet_types;
mod sink;
mod tar;
mod tokens;
mod whole_file;

use std::panic::{AssertUnwindSafe, catch_unwind};

pub use encoding::Encoding;
pub use error::FormatError;
pub use hive::Partitioning;
pub use input::{Input, read_pieces};
pub use mds_index::{ListedFile, MdsIndex};
pub use sink::{Extent, InPlace, Sink};

use crate::{CorpusError, Selection, file_kind::FileKind, seal::seal};

/// All that decides a file's samples, besides its bytes.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub selection: &'a Selection,
    pub partitioning: &'a Partitioning,
    /// What `index.json` says of an MDS shard.
    pub listed: Option<&'a ListedFile>,
    pub encoding: Encoding,
    /// A manifest has the file's samples, and its hashes will judge them. No check that came later may refuse it.
    pub is_indexed: bool,
}

impl Context<'_> {
    /// Of the part that comes from other files. Zero if there is none.
    pub fn hash(self, path: &[u8]) -> u64 {
        match (self.listed, self.partitioning.values(path)) {
            (None, values) if values.is_empty() => 0,
            said => twox_hash::XxHash3_64::oneshot(&seal(&said, 0)),
        }
    }
}

/// What dividing a file finds, besides its samples.
#[derive(Default)]
pub struct Found {
    /// The names and types of the columns, if the format has a schema.
    pub schema: Option<String>,
    /// How many entries of a shard are no data.
    pub left_out: u64,
}

/// Writes all the samples of a file to `sink`.
pub fn divide(input: Input, context: Context, sink: &mut dyn Sink) -> Result<Found, CorpusError> {
    let Selection { format, ref columns, window, .. } = *context.selection;
    let kind = FileKind::of(&input.file.path, format);
    let divide = || {
        let mut found = Found::default();
        match kind {
            FileKind::Parquet => found.schema = Some(parquet::divide(input, context, sink)?),
            FileKind::Arrow => found.schema = Some(arrow_ipc::divide(input, context, sink)?),
            FileKind::Mds => found.schema = Some(mds::divide(input, context.listed, columns, sink)?),
            FileKind::Jsonl => jsonl::divide(input.decompressed()?, columns, sink)?,
            FileKind::Tar => found.left_out = tar::divide(input.reader(), context, sink)?,
            FileKind::CompressedTar => found.left_out = tar::divide(input.decompressed()?, context, sink)?,
            FileKind::Tokens => tokens::divide(input, window.expect("it was checked"), sink)?,
            FileKind::Whole => whole_file::divide(input, format, sink)?,
        }
        Ok(found)
    };
    // The Parquet and Arrow libraries panic on some damaged files, and the error must still name the file.
    let outcome = catch_unwind(AssertUnwindSafe(divide));
    outcome
        .unwrap_or_else(|_| Err(FormatError::damaged("its reader gave up")))
        .map_err(|error| error.about(input.source.name(&input.file.path), kind))
}
