//! Chooses the columns of a Parquet or Arrow file, and describes them as a [`RowSchema`].

use arrow_array::{Array, cast::AsArray, types::Float64Type};
use arrow_schema::{DataType, Schema};

use super::{
    Context, Encoding,
    error::FormatError,
    hive::PartitionValue,
    schema::{Conversion, FieldPath, INTEGERS_AS_FLOATS, RowSchema},
};

/// Up to here a `float64` holds every integer.
const MAX_EXACT_INTEGER: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

/// The columns that were chosen from a file's schema.
pub struct Projection {
    /// Rising.
    pub indices: Vec<usize>,
    /// By the types that the file declares.
    pub schema: RowSchema,
    /// The columns that the file's path gives.
    pub partition: Vec<(String, PartitionValue)>,
    pub conversion: Conversion,
    pub encoding: Encoding,
}

impl Projection {
    pub fn new(stored: &Schema, context: Context, path: &[u8]) -> Result<Self, FormatError> {
        let columns = &context.selection.columns;
        let mut partition = context.partitioning.values(path);
        partition.retain(|(name, _)| stored.index_of(name).is_err());
        let names =
            || stored.fields().iter().map(|it| it.name()).chain(partition.iter().map(|(name, _)| name));
        if let Some(missing) = columns.iter().find(|column| names().all(|name| name != *column)) {
            return Err(FormatError::no_column(missing, names()));
        }
        partition.retain(|(name, _)| columns.is_empty() || columns.contains(name));
        let (mut indices, mut schema) = (Vec::new(), RowSchema::default());
        for (index, field) in stored.fields().iter().enumerate() {
            let (name, kind) = (field.name(), field.data_type());
            if !columns.is_empty() && !columns.contains(name) {
                continue;
            }
            let types = describe(vec![name.clone()], kind).ok_or_else(|| {
                let problem =
                    format!("has the column {name:?} of type {kind}, which reshuffle does not read");
                FormatError::refused(problem, "name the others in --columns")
            })?;
            indices.push(index);
            if columns.is_empty() && (name.starts_with("__index_level_") || name == "__null_dask_index__") {
                schema.index_columns.insert(name.clone());
            } else {
                schema.columns.insert(name.clone());
                schema.types.extend(types);
            }
        }
        let conversion = context.conversions.get(path).cloned().unwrap_or_default();
        Ok(Self { indices, schema, partition, conversion, encoding: context.encoding })
    }
}

/// The types of a field and of all that is nested in it. Those that give the same values get one name. `None` for a
/// type that rows cannot hold.
fn describe(field: FieldPath, kind: &DataType) -> Option<Vec<(FieldPath, String)>> {
    use DataType::*;
    let (name, nested): (String, Vec<(&str, &DataType)>) = match kind {
        Null => return Some(Vec::new()),
        Dictionary(_, values) => return describe(field, values),
        Interval(_) | Union(..) | RunEndEncoded(..) => return None,
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) | FixedSizeList(item, _) => {
            ("list".into(), vec![("item", item.data_type())])
        }
        Map(entries, _) => {
            let Struct(pair) = entries.data_type() else { return None };
            ("map".into(), ["key", "value"].into_iter().zip(pair.iter().map(|it| it.data_type())).collect())
        }
        Struct(fields) => {
            let mut nested = Vec::from_iter(fields.iter().map(|it| (&it.name()[..], it.data_type())));
            nested.sort();
            (format!("struct<{}>", Vec::from_iter(nested.iter().map(|(name, _)| *name)).join(", ")), nested)
        }
        plain => (name_of_plain(plain), Vec::new()),
    };
    let mut types = vec![(field.clone(), name)];
    for (name, kind) in nested {
        types.extend(describe([&field[..], &[name.into()]].concat(), kind)?);
    }
    Some(types)
}

fn name_of_plain(kind: &DataType) -> String {
    use DataType::*;
    match kind {
        Utf8 | LargeUtf8 | Utf8View => "string".into(),
        Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => "binary".into(),
        Decimal32(..) | Decimal64(..) | Decimal128(..) | Decimal256(..) => "decimal".into(),
        Date32 | Date64 => "date".into(),
        Time32(_) | Time64(_) => "time".into(),
        Duration(_) => "duration".into(),
        Timestamp(_, None) => "timestamp".into(),
        Timestamp(_, Some(zone)) => format!("timestamp in {zone}"),
        other => other.to_string().to_lowercase(),
    }
}

/// What a column's values have shown, which may be more than its declared type says.
#[derive(Default)]
pub struct SeenValues {
    has_values: bool,
    has_nulls: bool,
    /// Any value that is not a whole number in a `float64`.
    has_others: bool,
}

impl SeenValues {
    pub fn add(&mut self, column: &dyn Array) {
        let is_whole = |value: f64| value.fract() == 0.0 && value.abs() <= MAX_EXACT_INTEGER;
        let nulls = column.logical_null_count();
        self.has_values |= nulls < column.len();
        self.has_nulls |= nulls > 0;
        self.has_others = self.has_others
            || column
                .as_primitive_opt::<Float64Type>()
                .is_none_or(|floats| !floats.iter().flatten().all(is_whole));
    }

    /// pandas declares a column of nothing but nulls as `float64`, and one of integers and nulls too.
    pub fn refine(&self, column: &str, schema: &mut RowSchema) {
        if !self.has_values {
            schema.types.retain(|field, _| field[0] != column);
        } else if self.has_nulls && !self.has_others {
            schema.types.entry(vec![column.into()]).and_modify(|kind| *kind = INTEGERS_AS_FLOATS.into());
        }
    }
}
