//! One JSON object a line. A sample is its line, without the space around it.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    io::{BufRead, Read},
};

use reshuffle_compression::MAX_SAMPLE_BYTES;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;

use super::{Context, Found, error::FormatError, schema::RowSchema, sink::Sink};

pub const ONE_ROW_A_LINE: &str =
    "save it with one object a line, each ending in \\n, and not as an array; or leave it out with --exclude";

/// Blank lines are not rows. A malformed line is a row that has a number and no sample. A file that is laid out in
/// another way is refused, since one of its lines may hold any number of rows.
///
/// In the schema, a chosen column that no line has is left without a type.
pub fn divide(mut reader: impl BufRead, context: Context, sink: &mut dyn Sink) -> Result<Found, FormatError> {
    let columns = &context.selection.columns;
    let (mut line, mut rows, mut never_seen, mut bad_rows) = (Vec::new(), 0, columns.clone(), Vec::new());
    let mut is_a_document = false;
    for line_number in 1u64.. {
        line.clear();
        if (&mut reader).take(MAX_SAMPLE_BYTES as u64 + 1).read_until(b'\n', &mut line)? == 0 {
            break;
        }
        if line.len() > MAX_SAMPLE_BYTES {
            return Err(FormatError::sample_too_large());
        }
        is_a_document |= rows == 0 && context.max_bad_rows > 0 && opens_a_document(&line);
        match row_in(&line, columns, &mut never_seen) {
            Ok(None) => continue,
            Ok(Some(row)) => sink.write_row(rows, row.as_bytes())?,
            Err(_) if has_rows_between_returns(&line) => {
                let problem = format!("has rows that end in a carriage return alone, in line {line_number}");
                return Err(FormatError::refused(problem, ONE_ROW_A_LINE));
            }
            Err(_) if (bad_rows.len() as u64) < context.max_bad_rows => bad_rows.push(rows),
            Err(flaw) => return Err(FormatError::BadRow(format!("line {line_number} {flaw}"))),
        }
        rows += 1;
    }
    if rows > 0 && rows == bad_rows.len() as u64 {
        return Err(FormatError::refused("has no line that is a whole JSON object in UTF-8", ONE_ROW_A_LINE));
    }
    // Some of its lines may be whole objects by chance, such as an array's last.
    if is_a_document && 2 * bad_rows.len() as u64 > rows && !context.is_indexed {
        return Err(FormatError::refused("is one JSON value of many lines", ONE_ROW_A_LINE));
    }
    let seen = columns.iter().map(|column| (&column[..], (!never_seen.contains(column)).then_some("JSON")));
    let schema = (rows > 0 && !columns.is_empty()).then(|| RowSchema::flat(seen));
    Ok(Found { schema, bad_rows, ..Found::default() })
}

/// Returns `None` for a blank line, and what is wrong with a malformed one.
fn row_in<'a>(
    line: &'a [u8],
    columns: &BTreeSet<String>,
    never_seen: &mut BTreeSet<String>,
) -> Result<Option<Cow<'a, str>>, &'static str> {
    let text = str::from_utf8(line).map_err(|_| "is not UTF-8")?.trim_start_matches('\u{feff}').trim_ascii();
    if text.is_empty() {
        return Ok(None);
    }
    let row = if columns.is_empty() {
        is_object(text).then_some(Cow::Borrowed(text))
    } else {
        project(text, columns, never_seen).map(Cow::Owned)
    };
    row.map(Some).ok_or("is not a whole JSON object")
}

/// Whether it begins an array or an object, and does not end it.
fn opens_a_document(line: &[u8]) -> bool {
    let text = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
    !text.trim_ascii().is_empty() && serde_json::from_slice::<IgnoredAny>(text).is_err_and(|it| it.is_eof())
}

fn has_rows_between_returns(line: &[u8]) -> bool {
    let is_row = |part: &&[u8]| matches!(row_in(part, &BTreeSet::new(), &mut BTreeSet::new()), Ok(Some(_)));
    line.split(|&byte| byte == b'\r').filter(is_row).nth(1).is_some()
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
