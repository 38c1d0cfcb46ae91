//! A list as text: one key a line, bare or as a JSON string, and optionally a tab and a source.

use std::{
    borrow::Cow,
    fmt,
    io::{BufRead, BufReader, Read},
};

use encoding_rs_io::DecodeReaderBytesBuilder;
use reshuffle_plan::Label;
use serde::{Deserializer, de::Visitor};

use super::{Failure, Listed, Take};

/// Room for the longest key with each byte escaped, and for a source.
const MAX_LINE_BYTES: u64 = 8 * Label::MAX_KEY_BYTES as u64;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub const UNIT: &str = "line";

pub fn read(file: impl Read, reads_sources: bool, take: Take) -> Result<(), Failure> {
    // Keys are paths, which need not be UTF-8. So the bytes pass unchanged, unless a byte-order mark says UTF-16.
    let decoded = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(file);
    let (mut text, mut buffer) = (BufReader::with_capacity(256 << 10, decoded), Vec::new());
    let marks = memchr::memmem::Finder::new(BYTE_ORDER_MARK);
    for at in 1.. {
        buffer.clear();
        if text.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut buffer)? == 0 {
            break;
        }
        if buffer.contains(&0) {
            return Err(Failure::Refused(
                "is neither text nor a whole Parquet file".into(),
                "save it as one of those, and unpack it if it is compressed",
            ));
        }
        if buffer.len() as u64 == MAX_LINE_BYTES {
            return Err(Failure::Refused(
                format!("has more than any key in line {at}"),
                "write one key on each line",
            ));
        }
        let line = buffer.strip_suffix(b"\n").unwrap_or(&buffer);
        let mut line = line.strip_suffix(b"\r").unwrap_or(line);
        // Lists that were joined, as by `cat`, have a mark where each begins.
        while let Some(rest) = line.strip_prefix(BYTE_ORDER_MARK) {
            line = rest;
        }
        if marks.find(line).is_some() {
            return Err(Failure::Refused(
                format!("has a byte-order mark inside line {at}"),
                "end each list with a line end before you join them, or write the mark as \\ufeff in a quoted key",
            ));
        }
        if line.trim_ascii().is_empty() {
            continue;
        }
        if line.trim_ascii_end().contains(&b'\r') {
            return Err(Failure::Refused(
                format!("has a carriage return inside line {at}"),
                "end each line with \\n or \\r\\n, and write one that is a part of a key as \\r in a quoted key",
            ));
        }
        // A key may begin or end with a space, but a source's name has none.
        let (key, after_tab) = match memchr::memchr(b'\t', line) {
            Some(tab) => (&line[..tab], line[tab..].trim_ascii()),
            None => (line, &b""[..]),
        };
        let (key, source) = (field(key, at)?, field(if reads_sources { after_tab } else { b"" }, at)?);
        take(Listed {
            key: &key,
            source: Some(&*source).filter(|it| !it.is_empty()),
            after_tab,
            at,
            unit: UNIT,
        })?;
    }
    Ok(())
}

/// Each column of this text, and each item of a column that has several, such as `a,b` or `["a", "b"]`.
pub fn possible_keys_in(text: &[u8]) -> impl Iterator<Item = Cow<'_, [u8]>> {
    let columns = text.split(|&byte| byte == b'\t').map(<[u8]>::trim_ascii);
    let words = columns.flat_map(|column| {
        let items = column.split(|byte| b" \r,;|[]'\"".contains(byte)).filter(|it| it.len() < column.len());
        items.map(Cow::from).chain([unquoted(column).map_or(column.into(), Cow::from)])
    });
    words.filter(|it| !it.is_empty())
}

/// A key or a source in the line with this number, bare or as a JSON string.
fn field(text: &[u8], line: u64) -> Result<Cow<'_, [u8]>, Failure> {
    if !text.starts_with(b"\"") {
        return Ok(text.into());
    }
    let problem = || format!("has a quote that cannot be read: line {line} is no JSON string");
    unquoted(text).map(Cow::from).ok_or_else(|| Failure::Refused(problem(), "correct it"))
}

/// The inverse of [`quoted`](crate::quoted).
fn unquoted(line: &[u8]) -> Option<Vec<u8>> {
    line.strip_prefix(b"\"")?;
    let mut parser = serde_json::Deserializer::from_slice(line);
    parser.deserialize_bytes(KeyVisitor).ok().filter(|_| parser.end().is_ok())
}

struct KeyVisitor;

impl Visitor<'_> for KeyVisitor {
    type Value = Vec<u8>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a string")
    }

    /// The parser writes a lone surrogate as UTF-8 would, if it allowed them.
    fn visit_bytes<E>(self, mut text: &[u8]) -> Result<Vec<u8>, E> {
        let mut key = Vec::new();
        loop {
            let byte;
            (byte, text) = match text {
                [0xed, high @ (0xb2 | 0xb3), low, rest @ ..] => (high << 6 | low & 0x3f, rest),
                [byte, rest @ ..] => (*byte, rest),
                [] => return Ok(key),
            };
            key.push(byte);
        }
    }
}
