//! A file that is one sample, and the signs that it is not one whatever its name says.

use std::{
    io::{BufRead, Read},
    sync::LazyLock,
};

use regex::bytes::Regex;

use super::{
    error::FormatError,
    input::{Input, decompressor, read_pieces},
    signatures::{self, END_BYTES},
    sink::Sink,
    token_header::TokenHeader,
    token_index::{INDEX_MAGIC, OLDER_INDEX_MAGIC},
};
use crate::{
    Format,
    file_kind::{extension, file_name, is_container, split_compression},
    key::SampleName,
};

const OR_ELSE: &str = "leave it out with --exclude, or give --format files to make each file one sample";
/// Enough for a tar header.
const START_BYTES: u64 = 512;
/// How far a compressed file is searched for the end of its first line.
const MAX_FIRST_LINE_BYTES: u64 = 16 << 20;

/// How a container is named if it is a shard. Under another name it may well be one sample.
static CONTAINER_SHARD: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?-u)(\d{4}-of-\d{4,}|part_\d+_of_\d{4,}|(^|[-_.])shard[-_]?\d+)\.").unwrap()
});
/// How a file of any kind is named if it is a shard. `page-00001-of-00003.txt` is none.
static ANY_SHARD: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?-u)(^|[-_.])((train|training|shard)[-_.]\d+|00000)[-_]of[-_]\d{3,}(\.|$)").unwrap()
});
/// How Spark and Hadoop name a task's rows, and CIFAR its batches.
static TASK_OUTPUT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(
        r"(?-u)^(part-([mr]-\d{5}|\d{5}(-tid-\d+)?-[0-9a-f]{8}-[0-9a-f]{4}-.*)(\.|$)|data_batch_\d(\.bin)?$)",
    )
    .unwrap()
});

pub fn divide(input: Input, format: Format, sink: &mut dyn Sink) -> Result<(), FormatError> {
    let (mut reader, mut lines, mut end) = (input.reader(), JsonLines::No, Vec::new());
    if format != Format::Files {
        let start = reader.fill_buf()?;
        signatures::refuse_stand_in(&input.file.path, start, input.size())?;
        refuse_collection(&input.file.path, start, input.size())?;
        lines = JsonLines::at(start);
        // JSONL has an error of its own, which names the flag that reads it.
        if lines == JsonLines::No {
            refuse_shard_by_name(&input.file.path)?;
        }
    }
    read_pieces(&mut reader, input.size(), |piece| {
        lines.scan(piece)?;
        end.extend(&piece[piece.len().saturating_sub(END_BYTES)..]);
        end.drain(..end.len().saturating_sub(END_BYTES));
        sink.write(piece)
    })?;
    match signatures::records_by_end(&end) {
        Some(name) if format != Format::Files => Err(is_not_read(name)),
        _ => sink.end_sample(SampleName::WholeFile, 0),
    }
}

/// Goes by the file's first bytes, since Hive and Athena, for example, give their files no extension.
fn refuse_collection(path: &[u8], start: &[u8], file_bytes: u64) -> Result<(), FormatError> {
    if let Some(name) = signatures::records_by_start(path, start, file_bytes) {
        return Err(is_not_read(name));
    }
    // Files such as `.nemo` and `.cbt` are tars too, and are one sample each.
    if is_tar(start) && (has_no_telling_ending(path) || has_webdataset_samples(start)) {
        return Err(FormatError::refused("looks like a tar shard, but is not named .tar", OR_ELSE));
    }
    if start.starts_with(b"SQLite format 3\0") && has_no_telling_ending(path) {
        return Err(is_not_read("SQLite"));
    }
    let is_token_index = [INDEX_MAGIC, OLDER_INDEX_MAGIC].iter().any(|magic| start.starts_with(magic));
    if is_token_index || matches!(TokenHeader::of_trainer(start, file_bytes), Ok(Some(_))) {
        let problem = "holds or indexes tokens, whose windows are samples only under --format tokens";
        return Err(FormatError::refused(problem, OR_ELSE));
    }
    match start {
        [b'P', b'A', b'R', b'1', 0x15, ..] => Err(looks_like("Parquet", Format::Parquet)),
        _ if start.starts_with(b"ARROW1\0\0") || is_arrow_stream(start) => {
            Err(looks_like("Arrow", Format::Arrow))
        }
        _ => decompressor(start).ok().and_then(Result::ok).map_or(Ok(()), refuse_compressed_collection),
    }
}

fn refuse_shard_by_name(path: &[u8]) -> Result<(), FormatError> {
    let (name, (unpacked, compression)) = (file_name(path), split_compression(path));
    let is_shard = match extension(unpacked) {
        b"" | b"bin" | b"csv" | b"tsv" | b"txt" if TASK_OUTPUT.is_match(name) => true,
        _ if is_container(path) => CONTAINER_SHARD.is_match(name) || ANY_SHARD.is_match(name),
        b"" | b"bin" | b"json" | b"txt" => ANY_SHARD.is_match(name),
        // As in `news.en-00001-of-00100`, whose dot starts no ending.
        ending => matches!(ending, [.., b'-', b'o', b'f', b'-', b'0', _, _, _, b'0'..=b'9']),
    };
    match (extension(unpacked), compression) {
        _ if !is_shard => Ok(()),
        (b"bin" | b"npy", None) => Err(FormatError::refused(
            "is named like a shard of many samples. If those are tokens, it needs --format tokens",
            OR_ELSE,
        )),
        (b"", _) => Err(is_not_read("numbered shards")),
        (ending, _) => Err(is_not_read(&format!("shards of .{}", ending.escape_ascii()))),
    }
}

/// `unpacked` has only the start of the file to go on, so it may fail anywhere.
fn refuse_compressed_collection(mut unpacked: impl Read) -> Result<(), FormatError> {
    let mut start = Vec::new();
    _ = (&mut unpacked).take(START_BYTES).read_to_end(&mut start);
    if is_tar(&start) {
        return Err(FormatError::refused(
            "looks like a compressed tar shard, but is not named .tar.gz or .tar.zst",
            OR_ELSE,
        ));
    }
    if start.starts_with(b"PAR1\x15") || start.starts_with(b"ARROW1\0\0") {
        return Err(FormatError::refused(
            "is a compressed file of Parquet or Arrow rows",
            "unpack it, or leave it out with --exclude",
        ));
    }
    let mut lines = JsonLines::at(&start);
    if lines != JsonLines::No {
        _ = unpacked.take(MAX_FIRST_LINE_BYTES).read_to_end(&mut start);
    }
    lines.scan(&start)
}

fn is_tar(start: &[u8]) -> bool {
    matches!(start.get(257..265), Some(b"ustar\x0000" | b"ustar  \0"))
}

/// Whether the name leaves open what the file is. A `.nemo` is one model in a tar file, and a `.gpkg` one map in SQLite.
fn has_no_telling_ending(path: &[u8]) -> bool {
    let ending = extension(path);
    ending.iter().all(u8::is_ascii_digit) || matches!(ending, b"shard" | b"wds")
}

/// Whether a tar file starts with two samples that have the same two or more fields.
fn has_webdataset_samples(start: &[u8]) -> bool {
    let (mut archive, mut samples) = (tar::Archive::new(start), Vec::<(Vec<u8>, Vec<Vec<u8>>)>::new());
    for entry in archive.entries().into_iter().flatten().map_while(Result::ok) {
        let path = entry.path_bytes();
        let (stem, field) = path.split_at(super::tar::stem(&path).len());
        match samples.last_mut() {
            _ if field.is_empty() => {}
            Some((last, fields)) if last == stem => fields.push(field.into()),
            _ => samples.push((stem.into(), vec![field.into()])),
        }
    }
    matches!(&samples[..], [(_, first), (_, second), ..] if first.len() > 1 && first == second)
}

fn is_arrow_stream(start: &[u8]) -> bool {
    let header = start.strip_prefix(&[0xff; 4]).and_then(|rest| rest.get(4..));
    let message = header.and_then(|header| arrow_ipc::root_as_message(header).ok());
    message.is_some_and(|message| message.header_as_schema().is_some())
}

fn is_not_read(format: &str) -> FormatError {
    FormatError::refused(
        format!("holds many samples, in a format that reshuffle does not read ({format})"),
        OR_ELSE,
    )
}

fn looks_like(kind: &str, format: Format) -> FormatError {
    FormatError::refused(
        format!("looks like {kind}, whose rows are samples only under --format {format}"),
        OR_ELSE,
    )
}

/// Looks for a first line that ends an object and a second that begins one, which no JSON document allows.
/// Spark and `datasets` write such files under the name `.json`.
#[derive(Clone, Copy, PartialEq)]
enum JsonLines {
    InFirstLine { ends_in_brace: bool },
    AfterFirstLine,
    No,
}

impl JsonLines {
    fn at(start: &[u8]) -> Self {
        let members =
            start.strip_prefix(b"\xef\xbb\xbf").unwrap_or(start).trim_ascii_start().strip_prefix(b"{");
        let is_object = members.is_some_and(|members| members.trim_ascii_start().starts_with(b"\""));
        if is_object { Self::InFirstLine { ends_in_brace: false } } else { Self::No }
    }

    fn scan(&mut self, piece: &[u8]) -> Result<(), FormatError> {
        for &byte in piece {
            *self = match (*self, byte) {
                (Self::No, _) => break,
                (Self::InFirstLine { ends_in_brace: true }, b'\n') => Self::AfterFirstLine,
                (Self::InFirstLine { .. }, b'\n') => Self::No,
                (state, _) if byte.is_ascii_whitespace() => state,
                (Self::InFirstLine { .. }, _) => Self::InFirstLine { ends_in_brace: byte == b'}' },
                (Self::AfterFirstLine, b'{') => return Err(looks_like("JSONL", Format::Jsonl)),
                (Self::AfterFirstLine, _) => Self::No,
            };
        }
        Ok(())
    }
}
