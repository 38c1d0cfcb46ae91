//! The shards of MosaicML Streaming. All numbers are little-endian u32.
//!
//! ```text
//! shard:   count | count + 1 offsets | the columns, in JSON | records
//! record:  the size of each column that has no fixed one | the values
//! ```

use std::{
    collections::BTreeSet,
    io::{BufRead, BufReader},
};

use reshuffle_compression::MAX_SAMPLE_BYTES;
use serde::Deserialize;

use super::{
    error::FormatError,
    input::{Input, read_u32, read_vec},
    mds_index::{Hashing, ListedFile},
    packed_row::PackedRow,
    schema::RowSchema,
    sink::Sink,
};

#[derive(Deserialize)]
struct Columns {
    column_names: Vec<String>,
    column_encodings: Vec<String>,
    column_sizes: Vec<Option<u32>>,
}

struct Column {
    name: String,
    encoding: String,
    size: Option<u32>,
    is_chosen: bool,
}

/// Holds the shard to what is `listed` of it: its size, its rows, and a hash if there is one.
pub fn divide(
    input: Input,
    listed: Option<&ListedFile>,
    chosen: &BTreeSet<String>,
    sink: &mut dyn Sink,
) -> Result<RowSchema, FormatError> {
    let mut stored = Hashing::new(input.reader(), listed);
    let (schema, rows) = divide_unpacked(input.decompress(BufReader::new(&mut stored))?, chosen, sink)?;
    if let Some(listed) = listed {
        listed.check(input.size(), rows, stored)?;
    }
    Ok(schema)
}

/// Returns the schema, and the number of rows.
fn divide_unpacked(
    mut reader: impl BufRead,
    chosen: &BTreeSet<String>,
    sink: &mut dyn Sink,
) -> Result<(RowSchema, u32), FormatError> {
    let count = read_u32(&mut reader)?;
    let offsets = (0..=count).map(|_| read_u32(&mut reader).map(u64::from)).collect::<Result<Vec<_>, _>>()?;
    let table_bytes = 4 * (1 + offsets.len() as u64);
    if !offsets.is_sorted() || offsets[0] < table_bytes {
        return Err(FormatError::damaged("its table of records is out of order"));
    }
    let columns = columns(&read_vec(&mut reader, offsets[0] - table_bytes)?, chosen)?;

    let mut row = PackedRow::default();
    for (number, bounds) in (0..).zip(offsets.windows(2)) {
        if bounds[1] - bounds[0] > MAX_SAMPLE_BYTES as u64 {
            return Err(FormatError::sample_too_large());
        }
        row.clear();
        pack(&read_vec(&mut reader, bounds[1] - bounds[0])?, &columns, &mut row)
            .ok_or_else(|| FormatError::damaged(format!("record {number} does not fit its columns")))?;
        sink.write_row(number, row.bytes())?;
    }
    // Reading to the end also makes a decompressor check its checksum.
    if !reader.fill_buf()?.is_empty() {
        return Err(FormatError::damaged("more follows its last record"));
    }
    let chosen = columns.iter().filter(|column| column.is_chosen);
    Ok((RowSchema::flat(chosen.map(|column| (&column.name[..], Some(&column.encoding[..])))), count))
}

fn columns(json: &[u8], chosen: &BTreeSet<String>) -> Result<Vec<Column>, FormatError> {
    let Columns { column_names: names, column_encodings: encodings, column_sizes: sizes } =
        serde_json::from_slice(json).map_err(FormatError::damaged)?;
    if let Some(missing) = chosen.iter().find(|column| !names.contains(column)) {
        return Err(FormatError::no_column(missing, names.iter()));
    }
    let columns = names.into_iter().zip(encodings).zip(sizes).map(|((name, encoding), size)| {
        let is_chosen = chosen.is_empty() || chosen.contains(&name);
        Column { name, encoding, size, is_chosen }
    });
    Ok(columns.collect())
}

/// Values other than bytes, text and integers stay in their encoding, for the trainer to decode.
fn pack(record: &[u8], columns: &[Column], row: &mut PackedRow) -> Option<()> {
    let sized_here = columns.iter().filter(|column| column.size.is_none()).count();
    let (mut sizes, mut values) = record.split_at_checked(4 * sized_here)?;
    row.map(columns.iter().filter(|column| column.is_chosen).count());
    for column in columns {
        let size = column.size.or_else(|| read_u32(&mut sizes).ok())?;
        let value = values.split_off(..size as usize)?;
        if column.is_chosen {
            row.text(&column.name);
            match column.encoding.as_str() {
                "bytes" => row.binary(value),
                "str" => row.text(str::from_utf8(value).ok()?),
                "int" => row.signed(i64::from_le_bytes(value.try_into().ok()?)),
                encoding => row.encoded(encoding, value),
            }
        }
    }
    values.is_empty().then_some(())
}
