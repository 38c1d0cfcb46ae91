//! Divides a file into samples. Each format reads an [`Input`] and writes to a [`Sink`].

mod arrow_columns;
mod arrow_ipc;
mod arrow_rows;
mod containers;
mod context;
mod encoding;
mod entry_edges;
mod error;
mod exclusions;
mod gzip;
mod hive;
mod input;
mod jsonl;
mod mds;
mod mds_index;
mod named_hash;
mod packed_row;
mod parquet;
mod parquet_depth;
mod parquet_pages;
mod parquet_types;
mod ranges;
mod schema;
mod signatures;
mod sink;
mod tar;
mod tar_end;
mod token_header;
mod token_index;
mod tokens;
mod whole_file;

use std::panic::{AssertUnwindSafe, catch_unwind};

pub use containers::{Columns, Contents};
pub use context::{Context, Found};
pub use encoding::Encoding;
pub use error::FormatError;
pub use exclusions::{Excluded, Exclusions};
pub use hive::Partitioning;
pub use input::{Input, read_pieces};
pub use mds_index::{ListedFile, MdsIndex};
pub use named_hash::Hash as NamedHash;
pub use parquet::summary as parquet_summary;
pub use ranges::{REQUEST_BYTES, Ranges, STORE_GAP_BYTES, requests_for, try_to_join};
pub use schema::{Conflict, Conversion, Conversions, RowSchema, SharedSchema, conversion_hash};
pub use sink::{Extent, InPlace, OnSample, Sink};
pub use tar_end::{TarEnd, UsualEnds};
pub use token_header::TokenHeader;
pub use token_index::{TokenIndex, TokenType};
pub use tokens::{Windows, no_width};

use crate::{CorpusError, Selection, file_kind::FileKind};

/// Writes all the samples of a file to `sink`.
pub fn divide(input: Input, context: Context, sink: &mut dyn Sink) -> Result<Found, CorpusError> {
    let Selection { format, ref columns, .. } = *context.selection;
    let kind = FileKind::of(&input.file.path, format);
    let divide = || {
        let mut found = Found::default();
        match kind {
            FileKind::Parquet => found.schema = parquet::divide(input, context, sink)?,
            FileKind::Arrow => found.schema = arrow_ipc::divide(input, context, sink)?,
            FileKind::Mds => found.schema = Some(mds::divide(input, context.listed, columns, sink)?),
            FileKind::Jsonl => found = jsonl::divide(input.decompressed()?, context, sink)?,
            FileKind::Tar => found = tar::divide(input.reader(), context, sink)?,
            // A cut would have broken the compression, so how the tar file ends is no sign of one.
            FileKind::CompressedTar => {
                found = Found { end: TarEnd::default(), ..tar::divide(input.decompressed()?, context, sink)? }
            }
            FileKind::Tokens => tokens::divide(input, context, sink)?,
            FileKind::Whole => whole_file::divide(input, format, sink)?,
        }
        if !found.bad_rows.is_empty() {
            refuse_pointer(input)?;
        }
        Ok(found)
    };
    // The Parquet and Arrow libraries panic on some damaged files, and the error must still name the file.
    let outcome = catch_unwind(AssertUnwindSafe(divide));
    outcome
        .unwrap_or_else(|_| Err(FormatError::damaged("its reader gave up")))
        .map_err(|error| with_true_cause(error, input).about(input.source.name(&input.file.path), kind))
}

/// Where [`divide`] would find the samples of a token file.
pub fn token_windows(input: Input, context: Context) -> Result<Windows, CorpusError> {
    Windows::of(input, context).map_err(|error| {
        with_true_cause(error, input).about(input.source.name(&input.file.path), FileKind::Tokens)
    })
}

/// To its format's reader, a pointer to a file that was never fetched only looks damaged.
fn with_true_cause(error: FormatError, input: Input) -> FormatError {
    match error {
        FormatError::Damaged(_)
        | FormatError::Truncated
        | FormatError::BadRow(_)
        | FormatError::Refused { remedy: jsonl::ONE_ROW_A_LINE, .. } => {
            refuse_pointer(input).err().unwrap_or(error)
        }
        error => error,
    }
}

fn refuse_pointer(input: Input) -> Result<(), FormatError> {
    let is_small = input.size() <= signatures::MAX_POINTER_BYTES;
    let bytes = is_small.then(|| input.read(0..input.size()).ok()).flatten();
    bytes.map_or(Ok(()), |bytes| signatures::refuse_stand_in(&input.file.path, &bytes, input.size()))
}
