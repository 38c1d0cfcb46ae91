//! The Arrow types in which a Parquet file is read, so that its values are pyarrow's and take bounded memory.

use std::{slice, sync::Arc};

use arrow_schema::{DataType, Field, FieldRef, Fields, Schema};
use base64::{Engine, prelude::BASE64_STANDARD};
use parquet::{
    arrow::{ARROW_SCHEMA_META_KEY, parquet_to_arrow_schema},
    basic::{LogicalType, Type},
    file::metadata::FileMetaData,
    schema::types::ColumnDescPtr,
};

use super::{Encoding, error::FormatError};

pub fn schema(file: &FileMetaData, encoding: Encoding) -> Result<Schema, FormatError> {
    let schema = parquet_to_arrow_schema(file.schema_descr(), file.key_value_metadata())?;
    let mut walk = Walk { leaves: file.schema_descr().columns().iter(), encoding };
    Ok(Schema::new(walk.fields(schema.fields(), written_schema(file).as_ref().map(Schema::fields))))
}

/// The types that the writer had, if it was Arrow's.
fn written_schema(file: &FileMetaData) -> Option<Schema> {
    let stored = file.key_value_metadata()?.iter().rfind(|pair| pair.key == ARROW_SCHEMA_META_KEY)?;
    let bytes = BASE64_STANDARD.decode(stored.value.as_ref()?).ok()?;
    let message = bytes.strip_prefix(&[0xff; 4]).map_or(Some(&bytes[..]), |rest| rest.get(4..))?;
    arrow_ipc::convert::try_fb_to_schema(arrow_ipc::root_as_message(message).ok()?.header_as_schema()?).ok()
}

struct Walk<'a> {
    /// The file's columns that are yet to be visited.
    leaves: slice::Iter<'a, ColumnDescPtr>,
    encoding: Encoding,
}

impl Walk<'_> {
    fn fields(&mut self, fields: &Fields, written: Option<&Fields>) -> Fields {
        let written =
            |index| written.and_then(|fields| fields.get(index)).map(|it: &FieldRef| it.data_type());
        fields.iter().enumerate().map(|(index, field)| self.field(field, written(index))).collect()
    }

    fn field(&mut self, field: &Field, written: Option<&DataType>) -> FieldRef {
        use DataType::*;
        let (written_item, written_fields) = match written.map(without_dictionary) {
            Some(
                List(it)
                | LargeList(it)
                | ListView(it)
                | LargeListView(it)
                | FixedSizeList(it, _)
                | Map(it, _),
            ) => (Some(it.data_type()), None),
            Some(Struct(fields)) => (None, Some(fields)),
            _ => (None, None),
        };
        // The library cannot make a dictionary of every type, and a row is the same without.
        let kind = match without_dictionary(field.data_type()) {
            List(item) => List(self.field(item, written_item)),
            LargeList(item) => LargeList(self.field(item, written_item)),
            ListView(item) => ListView(self.field(item, written_item)),
            LargeListView(item) => LargeListView(self.field(item, written_item)),
            FixedSizeList(item, length) => FixedSizeList(self.field(item, written_item), *length),
            Map(entries, is_sorted) => Map(self.field(entries, written_item), *is_sorted),
            Struct(fields) => Struct(self.fields(fields, written_fields)),
            plain => return Arc::new(self.leaf(field.clone().with_data_type(plain.clone()), written)),
        };
        Arc::new(field.clone().with_data_type(kind))
    }

    fn leaf(&mut self, mut field: Field, written: Option<&DataType>) -> Field {
        use DataType::*;
        let (column, as_pyarrow) = (self.leaves.next(), self.encoding > Encoding::V1);
        let is_int96 = column.is_some_and(|column| column.physical_type() == Type::INT96);
        if as_pyarrow && column.is_some_and(|column| column.logical_type_ref() == Some(&LogicalType::Uuid)) {
            field.metadata_mut().insert("ARROW:extension:name", "arrow.uuid");
        }
        let kind = match (field.data_type(), written) {
            // Views share the bytes of a value that a dictionary repeats, however often it does.
            (Utf8 | LargeUtf8, _) => Utf8View,
            (Binary | LargeBinary, _) => BinaryView,
            (Timestamp(unit, Some(_)), _) if as_pyarrow && is_int96 => Timestamp(*unit, None),
            (Timestamp(unit, Some(_)), Some(Dictionary(..))) if as_pyarrow => {
                Timestamp(*unit, Some("UTC".into()))
            }
            // The library drops the zone if the writer stored another unit than it had.
            (Timestamp(unit, Some(_)), Some(Timestamp(_, zone @ Some(_)))) if as_pyarrow => {
                Timestamp(*unit, zone.clone())
            }
            _ => return field,
        };
        field.with_data_type(kind)
    }
}

fn without_dictionary(kind: &DataType) -> &DataType {
    if let DataType::Dictionary(_, values) = kind { values } else { kind }
}
