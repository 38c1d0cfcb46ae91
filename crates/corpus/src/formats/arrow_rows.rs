//! Turns Arrow's record batches, from either Parquet or Arrow files, into packed rows.

use std::collections::BTreeMap;

use arrow_array::{Array, RecordBatch, cast::AsArray, downcast_dictionary_array, types::*};
use arrow_schema::{DataType, Field, TimeUnit};
use reshuffle_compression::MAX_SAMPLE_BYTES;

use super::{
    Encoding,
    arrow_columns::{Projection, SeenValues},
    error::FormatError,
    hive::PartitionValue,
    packed_row::PackedRow,
    schema::{Conversion, RowSchema},
    sink::Sink,
};

const NANOSECONDS_A_DAY: i128 = 86_400_000_000_000;

/// Numbers the rows of one file across its batches.
pub struct RowWriter<'a> {
    sink: &'a mut dyn Sink,
    row: PackedRow,
    /// By column.
    seen: BTreeMap<String, SeenValues>,
    pub rows: u64,
}

impl<'a> RowWriter<'a> {
    pub fn new(sink: &'a mut dyn Sink) -> Self {
        Self { sink, row: PackedRow::default(), seen: BTreeMap::new(), rows: 0 }
    }

    /// That of all the rows that were written. `None` if there were none.
    pub fn schema(self, projection: Projection) -> Option<RowSchema> {
        let mut schema = projection.schema;
        for (column, seen) in &self.seen {
            seen.refine(column, &mut schema);
        }
        (self.rows > 0).then_some(schema)
    }

    /// The batch must hold only columns that the projection chose.
    pub fn write(&mut self, batch: &RecordBatch, projection: &Projection) -> Result<(), FormatError> {
        let Conversion { dropped, retyped } = &projection.conversion;
        let mut kept = Vec::new();
        for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
            self.seen.entry(field.name().clone()).or_default().add(column);
            if !dropped.contains(field.name()) {
                kept.push((field, column, retyped.contains(field.name())));
            }
        }
        for index in 0..batch.num_rows() {
            self.row.clear();
            self.row.map(kept.len() + projection.partition.len());
            for &(field, column, is_retyped) in &kept {
                self.row.text(field.name());
                match is_retyped && column.is_valid(index) {
                    true => pack_retyped(field, column, index, &mut self.row)?,
                    false => pack(field, column, index, projection.encoding, &mut self.row)?,
                }
            }
            for (name, value) in &projection.partition {
                self.row.text(name);
                match value {
                    PartitionValue::Null => self.row.null(),
                    PartitionValue::Integer(number) => self.row.signed(*number),
                    PartitionValue::Text(text) => self.row.text(text),
                }
            }
            self.sink.write_row(self.rows, self.row.bytes())?;
            self.rows += 1;
        }
        Ok(())
    }
}

/// Adds a float as an integer, or an integer as a float.
fn pack_retyped(
    field: &Field,
    array: &dyn Array,
    index: usize,
    row: &mut PackedRow,
) -> Result<(), FormatError> {
    if let Some(floats) = array.as_primitive_opt::<Float64Type>() {
        row.signed(floats.value(index) as i64);
        return Ok(());
    }
    // An integer has one packed form, whatever its width, and in a dictionary too.
    let mut packed = PackedRow::default();
    pack(field, array, index, Encoding::default(), &mut packed)?;
    let whole =
        rmp::decode::read_int::<i128, _>(&mut packed.bytes()).ok().filter(|&it| it as f64 as i128 == it);
    let inexact = || {
        let problem =
            format!("has a number in the column {:?} that the job's floats cannot hold", field.name());
        FormatError::refused(problem, "add it from another folder")
    };
    row.float64(whole.ok_or_else(inexact)? as f64);
    Ok(())
}

/// Adds one value of `array` to the row. Times of all kinds are packed as nanoseconds, in decimal.
fn pack(
    field: &Field,
    array: &dyn Array,
    index: usize,
    encoding: Encoding,
    row: &mut PackedRow,
) -> Result<(), FormatError> {
    use DataType::*;
    macro_rules! value {
        ($type:ty) => {
            array.as_primitive::<$type>().value(index)
        };
    }
    // Values may share their bytes, so a small file can hold a row of any size.
    if row.bytes().len() > MAX_SAMPLE_BYTES {
        return Err(FormatError::sample_too_large());
    }
    let time = |row: &mut PackedRow, encoding: &str, count: i64, unit_ns: i128| {
        row.encoded(encoding, (i128::from(count) * unit_ns).to_string().as_bytes());
    };
    let decimal = |row: &mut PackedRow, digits: String, scale: &i8| {
        row.encoded("decimal", format!("{digits}E{}", -i16::from(*scale)).as_bytes());
    };
    match array.data_type() {
        Null => row.null(),
        _ if array.is_null(index) => row.null(),
        Boolean => row.boolean(array.as_boolean().value(index)),
        Int8 if encoding > Encoding::V1 && field.extension_type_name() == Some("arrow.bool8") => {
            row.boolean(value!(Int8Type) != 0);
        }
        Int8 => row.signed(value!(Int8Type)),
        Int16 => row.signed(value!(Int16Type)),
        Int32 => row.signed(value!(Int32Type)),
        Int64 => row.signed(value!(Int64Type)),
        UInt8 => row.unsigned(value!(UInt8Type)),
        UInt16 => row.unsigned(value!(UInt16Type)),
        UInt32 => row.unsigned(value!(UInt32Type)),
        UInt64 => row.unsigned(value!(UInt64Type)),
        Float16 => row.float32(value!(Float16Type)),
        Float32 => row.float32(value!(Float32Type)),
        Float64 => row.float64(value!(Float64Type)),

        Utf8 => row.text(array.as_string::<i32>().value(index)),
        LargeUtf8 => row.text(array.as_string::<i64>().value(index)),
        Utf8View => row.text(array.as_string_view().value(index)),
        Binary => row.binary(array.as_binary::<i32>().value(index)),
        LargeBinary => row.binary(array.as_binary::<i64>().value(index)),
        BinaryView => row.binary(array.as_binary_view().value(index)),
        FixedSizeBinary(16) if field.extension_type_name() == Some("arrow.uuid") => {
            row.encoded("uuid", array.as_fixed_size_binary().value(index));
        }
        FixedSizeBinary(_) => row.binary(array.as_fixed_size_binary().value(index)),

        Decimal32(_, scale) => decimal(row, value!(Decimal32Type).to_string(), scale),
        Decimal64(_, scale) => decimal(row, value!(Decimal64Type).to_string(), scale),
        Decimal128(_, scale) => decimal(row, value!(Decimal128Type).to_string(), scale),
        Decimal256(_, scale) => decimal(row, value!(Decimal256Type).to_string(), scale),

        Date32 => time(row, "date", value!(Date32Type).into(), NANOSECONDS_A_DAY),
        Date64 => time(row, "date", value!(Date64Type), nanoseconds(&TimeUnit::Millisecond)),
        Time32(unit @ TimeUnit::Second) => {
            time(row, "time", value!(Time32SecondType).into(), nanoseconds(unit))
        }
        Time32(unit) => time(row, "time", value!(Time32MillisecondType).into(), nanoseconds(unit)),
        Time64(unit @ TimeUnit::Microsecond) => {
            time(row, "time", value!(Time64MicrosecondType), nanoseconds(unit))
        }
        Time64(unit) => time(row, "time", value!(Time64NanosecondType), nanoseconds(unit)),
        Duration(unit) => {
            let count = match unit {
                TimeUnit::Second => value!(DurationSecondType),
                TimeUnit::Millisecond => value!(DurationMillisecondType),
                TimeUnit::Microsecond => value!(DurationMicrosecondType),
                TimeUnit::Nanosecond => value!(DurationNanosecondType),
            };
            time(row, "duration", count, nanoseconds(unit));
        }
        Timestamp(unit, zone) => {
            let count = match unit {
                TimeUnit::Second => value!(TimestampSecondType),
                TimeUnit::Millisecond => value!(TimestampMillisecondType),
                TimeUnit::Microsecond => value!(TimestampMicrosecondType),
                TimeUnit::Nanosecond => value!(TimestampNanosecondType),
            };
            time(
                row,
                &format!("timestamp:{}", zone.as_deref().unwrap_or_default()),
                count,
                nanoseconds(unit),
            );
        }

        List(item) => pack_list(item, &array.as_list::<i32>().value(index), encoding, row)?,
        LargeList(item) => pack_list(item, &array.as_list::<i64>().value(index), encoding, row)?,
        ListView(item) => pack_list(item, &array.as_list_view::<i32>().value(index), encoding, row)?,
        LargeListView(item) => pack_list(item, &array.as_list_view::<i64>().value(index), encoding, row)?,
        FixedSizeList(item, _) => pack_list(item, &array.as_fixed_size_list().value(index), encoding, row)?,
        Struct(fields) => {
            row.map(fields.len());
            for (field, column) in fields.iter().zip(array.as_struct().columns()) {
                row.text(field.name());
                pack(field, column, index, encoding, row)?;
            }
        }
        Map(..) => {
            let (entries, mut pairs) = (array.as_map().value(index), PackedRow::default());
            pairs.list(entries.len());
            for entry in 0..entries.len() {
                pairs.list(entries.num_columns());
                for (field, column) in entries.fields().iter().zip(entries.columns()) {
                    pack(field, column, entry, encoding, &mut pairs)?;
                }
            }
            row.encoded("map", pairs.bytes());
        }
        Dictionary(..) => downcast_dictionary_array!(
            array => pack(field, array.values(), array.key(index).expect("it is not null"), encoding, row)?,
            _ => unreachable!("it is a dictionary")
        ),
        Interval(_) | Union(..) | RunEndEncoded(..) => unreachable!("a projection refuses these"),
    }
    Ok(())
}

fn pack_list(
    item: &Field,
    items: &dyn Array,
    encoding: Encoding,
    row: &mut PackedRow,
) -> Result<(), FormatError> {
    row.list(items.len());
    (0..items.len()).try_for_each(|index| pack(item, items, index, encoding, row))
}

fn nanoseconds(unit: &TimeUnit) -> i128 {
    match unit {
        TimeUnit::Second => 1_000_000_000,
        TimeUnit::Millisecond => 1_000_000,
        TimeUnit::Microsecond => 1000,
        TimeUnit::Nanosecond => 1,
    }
}
