//! Why a file could not be divided. The formats leave it to their caller to name the file.

use std::{fmt::Display, io};

use crate::{
    CorpusError,
    error::{ALLOW_BAD_ROWS, REPLACE},
    file_kind::FileKind,
    key::printable,
};

pub enum FormatError {
    /// The file is not what its format says. Holds the detail.
    Damaged(String),
    Truncated,
    /// One line of JSONL is malformed, and may not be left out. Holds the detail.
    BadRow(String),
    /// The file may be sound, but cannot be used like this.
    Refused {
        problem: String,
        remedy: &'static str,
    },
    /// The storage or the staging folder failed, and the error says so by itself.
    Other(CorpusError),
}

impl FormatError {
    pub fn damaged(detail: impl Display) -> Self {
        Self::Damaged(printable(detail.to_string().as_bytes()))
    }

    pub fn refused(problem: impl Into<String>, remedy: &'static str) -> Self {
        Self::Refused { problem: problem.into(), remedy }
    }

    pub fn no_column(column: &str, present: impl Iterator<Item = impl AsRef<str>>) -> Self {
        let present: Vec<_> = present.map(|name| format!("{:?}", name.as_ref())).collect();
        Self::refused(format!("has no column {column:?}, only {}", present.join(", ")), "correct --columns")
    }

    pub fn sample_too_large() -> Self {
        let megabytes = reshuffle_compression::MAX_SAMPLE_BYTES >> 20;
        Self::refused(
            format!("has a sample of over {megabytes} MiB, and may be a decompression bomb"),
            "leave it out with --exclude, or keep such samples as files or in plain .tar shards",
        )
    }

    pub fn about(self, name: String, kind: FileKind) -> CorpusError {
        match self {
            Self::Damaged(detail) => {
                CorpusError::unusable(name, format!("is damaged, or is not {kind}: {detail}"), REPLACE)
            }
            Self::BadRow(detail) => {
                CorpusError::unusable(name, format!("is damaged, or is not {kind}: {detail}"), ALLOW_BAD_ROWS)
            }
            Self::Truncated => {
                CorpusError::unusable(name, format!("is truncated, or is not {kind}"), REPLACE)
            }
            Self::Refused { problem, remedy } => CorpusError::unusable(name, problem, remedy),
            Self::Other(error) => error,
        }
    }
}

impl From<CorpusError> for FormatError {
    fn from(error: CorpusError) -> Self {
        Self::Other(error)
    }
}

/// The storage's errors pass through decompressors inside an `io::Error`. Any other is the decompressor's own.
impl From<io::Error> for FormatError {
    fn from(error: io::Error) -> Self {
        match error.downcast() {
            Ok(error) => Self::Other(error),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Self::Truncated,
            Err(error) => Self::damaged(error),
        }
    }
}

impl From<arrow_schema::ArrowError> for FormatError {
    fn from(error: arrow_schema::ArrowError) -> Self {
        Self::damaged(error)
    }
}

impl From<parquet::errors::ParquetError> for FormatError {
    fn from(error: parquet::errors::ParquetError) -> Self {
        Self::damaged(error)
    }
}
