//! A list as text: one key a line, bare or as a JSON string, and optionally a tab and a source.

use std::{
    fmt,
    io::{BufRead, BufReader, Read},
};

use encoding_rs_io::DecodeReaderBytesBuilder;
use reshuffle_plan::Label;
use serde::{Deserializer, de::Visitor};

use super::{Failure, Listed, Take};

/// Room for the longest key with each byte escaped, and for a source.
const MAX_LINE_BYTES: u64 = 8 * Label::MAX_KEY_BYTES as u64;

pub const UNIT: &str = "line";

pub fn read(file: impl Read, take: Take) -> Result<(), Failure> {
    // Keys are paths, which need not be UTF-8. So the bytes pass unchanged, unless a byte-order mark says UTF-16.
    let decoded = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(file);
    let (mut text, mut buffer) = (BufReader::with_capacity(256 << 10, decoded), Vec::new());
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
        let line = line.strip_suffix(b"\r").unwrap_or(line);
        if line.trim_ascii().is_empty() {
            continue;
        }
        let (key, source) = match memchr::memchr(b'\t', line) {
            Some(tab) => (&line[..tab], Some(&line[tab + 1..]).filter(|source| !source.is_empty())),
            None => (line, None),
        };
        let no_string = || {
            Failure::Refused(
                format!("has a quoted key that cannot be read: line {at} is no JSON string"),
                "correct it",
            )
        };
        let parsed = key.starts_with(b"\"").then(|| unquoted(key).ok_or_else(no_string)).transpose()?;
        take(Listed { key: parsed.as_deref().unwrap_or(key), source, at, unit: UNIT })?;
    }
    Ok(())
}

/// The inverse of [`quoted`](crate::quoted).
fn unquoted(line: &[u8]) -> Option<Vec<u8>> {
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
