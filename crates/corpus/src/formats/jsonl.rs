//! One JSON object a line. A sample is its line, without the space around it.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    io::{BufRead, Read},
};

use reshuffle_compression::MAX_SAMPLE_BYTES;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;

use super::{error::FormatError, schema::RowSchema, sink::Sink};

/// Blank lines are not rows. In the schema, a chosen column that no line has is left without a type.
pub fn divide(
    mut reader: impl BufRead,
    columns: &BTreeSet<String>,
    sink: &mut dyn Sink,
) -> Result<Option<RowSchema>, FormatError> {
    let (mut line, mut rows, mut never_seen) = (Vec::new(), 0, columns.clone());
    for line_number in 1u64.. {
        line.clear();
        if (&mut reader).take(MAX_SAMPLE_BYTES as u64 + 1).read_until(b'\n', &mut line)? == 0 {
            break;
        }
        if line.len() > MAX_SAMPLE_BYTES {
            return Err(FormatError::sample_too_large());
        }
        let damaged = |detail: &str| FormatError::damaged(format!("line {line_number} {detail}"));
        let text = str::from_utf8(&line).map_err(|_| damaged("is not UTF-8"))?;
        let text = text.trim_start_matches('\u{feff}').trim_ascii();
        if text.is_empty() {
            continue;
        }
        let row = if columns.is_empty() {
            is_object(text).then_some(Cow::Borrowed(text))
        } else {
            project(text, columns, &mut never_seen).map(Cow::Owned)
        };
        sink.write_row(rows, row.ok_or_else(|| damaged("is not a whole JSON object"))?.as_bytes())?;
        rows += 1;
    }
    let seen = columns.iter().map(|column| (&column[..], (!never_seen.contains(column)).then_some("JSON")));
    Ok((rows > 0 && !columns.is_empty()).then(|| RowSchema::flat(seen)))
}

fn is_object(text: &str) -> bool {
    let parses = |text: &str| serde_json::from_str::<IgnoredAny>(text).is_ok();
    text.starts_with('{') && (parses(text) || parses(&without_non_finite_numbers(text)))
}

/// The object with just these columns, whose values keep their text. Those that it lacks are null.
fn project(text: &str, columns: &BTreeSet<String>, never_seen: &mut BTreeSet<String>) -> Option<String> {
    let strict = without_non_finite_numbers(text);
    let values: BTreeMap<String, &RawValue> = serde_json::from_str(&strict).ok()?;
    let members = columns.iter().map(|column| {
        let value = values.get(&without_non_finite_numbers(column)).map_or("null", |value| {
            never_seen.remove(column);
            let start = value.get().as_ptr().addr() - strict.as_ptr().addr();
            &text[start..start + value.get().len()]
        });
        format!("{}:{value}", serde_json::Value::from(column.as_str()))
    });
    Some(format!("{{{}}}", members.collect::<Vec<_>>().join(",")))
}

/// Python writes and reads `NaN` and `Infinity`, which JSON lacks. They give way to numbers of the same length,
/// so that a position in the result is the same position in `text`.
fn without_non_finite_numbers(text: &str) -> String {
    text.replace("NaN", "9e9").replace("Infinity", "9e999999")
}
