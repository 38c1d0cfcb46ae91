//! Divides a file into samples. Each format reads an [`Input`] and writes to a [`Sink`].

mod arrow_ipc;
mod arrow_rows;
mod error;
mod input;
mod jsonl;
mod mds;
mod packed_row;
mod parquet;
mod sink;
mod tar;
mod tokens;
mod whole_file;

use std::panic::{AssertUnwindSafe, catch_unwind};

pub use error::FormatError;
pub use input::Input;
pub use mds::listed_shards;
pub use sink::{Extent, InPlace, Sink};

use crate::{CorpusError, Selection, file_kind::FileKind};

/// Writes all the samples of a file to `sink`. Returns the names and types of their columns, if the format has
/// a schema.
pub fn divide(
    input: Input,
    selection: &Selection,
    sink: &mut dyn Sink,
) -> Result<Option<String>, CorpusError> {
    let (kind, columns) = (FileKind::of(&input.file.path, selection.format), &selection.columns);
    let divide = || {
        match kind {
            FileKind::Parquet => return parquet::divide(input, columns, sink).map(Some),
            FileKind::Arrow => return arrow_ipc::divide(input, columns, sink).map(Some),
            FileKind::Mds => return mds::divide(input.decompressed()?, columns, sink).map(Some),
            FileKind::Jsonl => jsonl::divide(input.decompressed()?, columns, sink)?,
            FileKind::Tar => tar::divide(input.reader(), sink)?,
            FileKind::CompressedTar => tar::divide(input.decompressed()?, sink)?,
            FileKind::Tokens => tokens::divide(input, selection.window.expect("it was checked"), sink)?,
            FileKind::Whole => whole_file::divide(input, selection.format, sink)?,
        }
        Ok(None)
    };
    // The Parquet and Arrow libraries panic on some damaged files, and the error must still name the file.
    let outcome = catch_unwind(AssertUnwindSafe(divide));
    outcome
        .unwrap_or_else(|_| Err(FormatError::damaged("its reader gave up")))
        .map_err(|error| error.about(input.source.name(&input.file.path), kind))
}
