//! Turns Arrow's record batches, from either Parquet or Arrow files, into packed rows.

use arrow_array::{Array, RecordBatch, cast::AsArray, downcast_dictionary_array, types::*};
use arrow_schema::{DataType, Field, Fields, Schema, TimeUnit};
use reshuffle_compression::MAX_SAMPLE_BYTES;

use super::{Context, Encoding, error::FormatError, hive::PartitionValue, packed_row::PackedRow, sink::Sink};

const NANOSECONDS_A_DAY: i128 = 86_400_000_000_000;

/// The columns that were chosen from a file's schema.
pub struct Projection {
    /// Rising.
    pub indices: Vec<usize>,
    /// The names and types, as far as a trainer could tell them apart.
    pub description: String,
    /// Those that the file's path gives.
    partition: Vec<(String, PartitionValue)>,
    encoding: Encoding,
}

impl Projection {
    pub fn new(schema: &Schema, context: Context, path: &[u8]) -> Result<Self, FormatError> {
        let (columns, encoding) = (&context.selection.columns, context.encoding);
        let mut partition = context.partitioning.values(path);
        partition.retain(|(name, _)| schema.index_of(name).is_err());
        let names =
            || schema.fields().iter().map(|it| it.name()).chain(partition.iter().map(|(name, _)| name));
        if let Some(missing) = columns.iter().find(|column| names().all(|name| name != *column)) {
            return Err(FormatError::no_column(missing, names()));
        }
        partition.retain(|(name, _)| columns.is_empty() || columns.contains(name));
        let (mut indices, mut described) = (Vec::new(), Vec::new());
        for (index, field) in schema.fields().iter().enumerate() {
            if columns.is_empty() || columns.contains(field.name()) {
                let kind = describe(field.data_type()).ok_or_else(|| {
                    let (name, kind) = (field.name(), field.data_type());
                    let problem =
                        format!("has the column {name:?} of type {kind}, which reshuffle does not read");
                    FormatError::refused(problem, "name the others in --columns")
                })?;
                indices.push(index);
                described.push(format!("{}: {kind}", field.name()));
            }
        }
        described.sort();
        Ok(Self { indices, description: described.join(", "), partition, encoding })
    }
}

/// Gives one name to types that differ only in their layout. `None` for a type that [`pack`] does not know.
fn describe(kind: &DataType) -> Option<String> {
    use DataType::*;
    let describe_all = |fields: &Fields| {
        let each =
            fields.iter().map(|field| Some(format!("{}: {}", field.name(), describe(field.data_type())?)));
        Some(each.collect::<Option<Vec<_>>>()?.join(", "))
    };
    Some(match kind {
        Utf8 | LargeUtf8 | Utf8View => "string".into(),
        Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => "binary".into(),
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) | FixedSizeList(item, _) => {
            format!("list<{}>", describe(item.data_type())?)
        }
        Struct(fields) => format!("struct<{}>", describe_all(fields)?),
        Map(entries, _) => format!("map<{}>", describe(entries.data_type())?),
        Dictionary(_, values) => describe(values)?,
        Interval(_) | Union(..) | RunEndEncoded(..) => return None,
        plain => plain.to_string().to_lowercase(),
    })
}

/// Numbers the rows of one file across its batches.
pub struct RowWriter<'a> {
    sink: &'a mut dyn Sink,
    row: PackedRow,
    pub rows: u64,
}

impl<'a> RowWriter<'a> {
    pub fn new(sink: &'a mut dyn Sink) -> Self {
        Self { sink, row: PackedRow::default(), rows: 0 }
    }

    /// The batch must hold only columns that the projection chose.
    pub fn write(&mut self, batch: &RecordBatch, projection: &Projection) -> Result<(), FormatError> {
        for index in 0..batch.num_rows() {
            self.row.clear();
            self.row.map(batch.num_columns() + projection.partition.len());
            for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
                self.row.text(field.name());
                pack(field, column, index, projection.encoding, &mut self.row)?;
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
