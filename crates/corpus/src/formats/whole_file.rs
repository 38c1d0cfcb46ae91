//! A file that is one sample.

use std::io::BufRead;

use serde::de::IgnoredAny;

use super::{
    error::FormatError,
    input::{Input, read_pieces},
    sink::Sink,
};
use crate::{Format, key::SampleName};

pub fn divide(input: Input, format: Format, sink: &mut dyn Sink) -> Result<(), FormatError> {
    let mut reader = input.reader();
    if format != Format::Files {
        refuse_rows(reader.fill_buf()?)?;
    }
    read_pieces(&mut reader, input.size(), |piece| sink.write(piece))?;
    sink.end_sample(SampleName::WholeFile, 0)
}

/// Refuses a file of rows whose name does not show it. Hive and Athena give Parquet files no extension, and
/// Spark calls JSON lines `.json`.
fn refuse_rows(start: &[u8]) -> Result<(), FormatError> {
    let (kind, format) = match start {
        [b'P', b'A', b'R', b'1', 0x15, ..] => ("Parquet", Format::Parquet),
        [b'A', b'R', b'R', b'O', b'W', b'1', 0, 0, ..] => ("Arrow", Format::Arrow),
        _ if is_json_lines(start) => ("JSONL", Format::Jsonl),
        _ => return Ok(()),
    };
    Err(FormatError::refused(
        format!("looks like {kind}, whose rows are samples under --format {format}"),
        "give that, leave it out with --exclude, or give --format files to make each file one sample",
    ))
}

/// Whether a line with a whole JSON object is followed by another object, which no JSON document allows.
fn is_json_lines(start: &[u8]) -> bool {
    let mut lines = start.split(|&byte| byte == b'\n');
    start.starts_with(b"{")
        && lines.next().is_some_and(|line| serde_json::from_slice::<IgnoredAny>(line).is_ok())
        && lines.next().is_some_and(|line| line.starts_with(b"{"))
}
