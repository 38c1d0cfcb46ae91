//! Looks into a table, an array or an archive that would be one sample, to count the records in it.

use std::io::{BufRead, Read};

use serde::de::IgnoredAny;
use serde_json::Map;

use super::{
    error::FormatError,
    input::Input,
    token_header::{NPY_MAGIC, npy_shape},
};
use crate::file_kind::{extension, has_ending, is_container, split_compression};

/// So much of a text is looked at. It holds thousands of ordinary records.
const TEXT_BYTES: u64 = 16 << 20;
/// Enough for the header of an `.npy`, and for the last record of a `.zip`.
const EDGE_BYTES: u64 = 4 << 10;

#[derive(Clone, Debug, PartialEq)]
pub enum Contents {
    /// At least so many rows of a table with text, objects of a JSON array, or files of an archive.
    Records(u64, Columns),
    /// At least so many lines of prose or of numbers, which may well be one sample.
    Lines(u64),
    /// An array of this shape.
    Array(Vec<u64>),
    /// A container whose records only its own library can count.
    Opaque,
}

/// What the names of a record's columns say of it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Columns {
    /// Nothing: it may be one moment of a recording.
    Unknown,
    /// A row has an input and a target, as has an example, but also a tagged word of a document.
    Labelled,
    /// A row is a whole example, in a format that TRL, Alpaca or ShareGPT defines.
    FineTuning,
}

impl Columns {
    fn named<'a>(names: impl Iterator<Item = &'a str>) -> Self {
        let names = Vec::from_iter(names.map(|name| name.trim_matches(|it: char| !it.is_alphanumeric())));
        let has = |any: &[&str]| names.iter().any(|name| any.iter().any(|it| it.eq_ignore_ascii_case(name)));
        if has(&["messages", "conversations"])
            || has(&["chosen"]) && has(&["rejected"])
            || has(&["instruction", "prompt"]) && has(&["completion", "output", "response"])
        {
            Self::FineTuning
        } else if has(&["question", "review", "sentence", "text"])
            && has(&["answer", "label", "sentiment", "target"])
        {
            Self::Labelled
        } else {
            Self::Unknown
        }
    }
}

impl Contents {
    /// `None` for a file that is no container.
    pub fn of(input: Input) -> Result<Option<Self>, FormatError> {
        let path = &input.file.path[..];
        let start = input.read(0..input.size().min(EDGE_BYTES))?;
        let text = || input.on_demand().decompressed().map(|it| it.take(TEXT_BYTES));
        Ok(match (&extension(split_compression(path).0).to_ascii_lowercase()[..], &start[..]) {
            (_, start) if start.starts_with(NPY_MAGIC) => {
                npy_shape(&String::from_utf8_lossy(start).replace(' ', "")).map(Self::Array)
            }
            (_, [b'P', b'K', 3, 4, ..]) if has_ending(path, &["zip"]) => Some(files_in_zip(input)?),
            (b"csv" | b"tsv", _) => Some(table(text()?)?),
            (b"json", _) => objects_in_array(text()?)?,
            (b"txt", _) => Some(Self::Lines(text()?.split(b'\n').map_while(Result::ok).count() as u64)),
            _ => is_container(path).then_some(Self::Opaque),
        })
    }
}

/// By the count in its last record, which stops at 65,535.
fn files_in_zip(input: Input) -> Result<Contents, FormatError> {
    let end = input.read_before(input.size(), input.size().min(EDGE_BYTES))?;
    let record = end.windows(12).rfind(|record| record.starts_with(b"PK\x05\x06"));
    Ok(record.map_or(Contents::Opaque, |it| {
        Contents::Records(u16::from_le_bytes([it[10], it[11]]).into(), Columns::Unknown)
    }))
}

/// A table of numbers and times may be one recording. One with words in its rows is not.
fn table(text: impl BufRead) -> Result<Contents, FormatError> {
    let (mut rows, mut with_words) = (0, 0);
    let mut lines = text.split(b'\n');
    let header = lines.next().transpose()?.unwrap_or_default();
    let columns = Columns::named(String::from_utf8_lossy(&header).split([',', ';', '\t']));
    for line in lines {
        rows += 1;
        with_words +=
            u64::from(line?.windows(4).any(|it| it.iter().all(|it| it.is_ascii_alphabetic() || *it > 127)));
    }
    Ok(if 2 * with_words > rows { Contents::Records(rows, columns) } else { Contents::Lines(rows) })
}

/// `None` unless the text is an array that starts with an object.
fn objects_in_array(mut text: impl Read) -> Result<Option<Contents>, FormatError> {
    let mut bytes = Vec::new();
    text.read_to_end(&mut bytes)?;
    let (mut rest, mut objects) = (bytes.strip_prefix(b"\xef\xbb\xbf").unwrap_or(&bytes), 0);
    let mut columns = Columns::Unknown;
    while let Some(item) = rest.trim_ascii_start().strip_prefix(if objects == 0 { b"[" } else { b"," }) {
        let mut values = serde_json::Deserializer::from_slice(item).into_iter::<IgnoredAny>();
        if !item.trim_ascii_start().starts_with(b"{") || values.next().is_none_or(|value| value.is_err()) {
            break;
        }
        if objects == 0 {
            let first: Map<_, _> = serde_json::from_slice(&item[..values.byte_offset()]).unwrap_or_default();
            // A number named `messages` counts them.
            let named = first.iter().filter(|(name, value)| !value.is_number() || !name.ends_with('s'));
            columns = Columns::named(named.map(|(name, _)| name.as_str()));
        }
        (rest, objects) = (&item[values.byte_offset()..], objects + 1);
    }
    Ok((objects > 0).then_some(Contents::Records(objects, columns)))
}
