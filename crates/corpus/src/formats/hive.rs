//! The columns that a partitioned dataset keeps in its folders' names, as in `label=cat/0.parquet`.

use percent_encoding::percent_decode;
use serde::{Deserialize, Serialize};

use super::Encoding;
use crate::{
    Selection,
    file_kind::{FileKind, folder_of},
};

const NULL: &str = "__HIVE_DEFAULT_PARTITION__";

/// Each column's name, and whether all its values are 32-bit integers. So pyarrow infers them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Partitioning(Vec<(String, bool)>);

#[derive(PartialEq, Serialize)]
pub enum PartitionValue {
    Null,
    Integer(i32),
    Text(String),
}

impl Partitioning {
    /// `paths` are those of the whole corpus, sorted.
    pub fn of<'a>(paths: impl Iterator<Item = &'a [u8]>, selection: &Selection, encoding: Encoding) -> Self {
        let has_columns = |path: &&[u8]| {
            encoding > Encoding::V1
                && matches!(FileKind::of(path, selection.format), FileKind::Parquet | FileKind::Arrow)
        };
        let mut columns = Vec::<(String, bool)>::new();
        for (name, value) in paths.filter(has_columns).flat_map(pairs) {
            let is_integer = value == NULL || integer(&value).is_some();
            match columns.iter_mut().find(|(known, _)| *known == name) {
                Some((_, are_integers)) => *are_integers &= is_integer,
                None => columns.push((name, is_integer)),
            }
        }
        Self(columns)
    }

    pub fn column_of_another_type_in(&self, other: &Self) -> Option<&str> {
        let differs = |own: &&(String, bool)| other.0.iter().any(|it| it.0 == own.0 && it.1 != own.1);
        self.0.iter().find(differs).map(|it| &*it.0)
    }

    /// For every row of one file.
    pub fn values(&self, path: &[u8]) -> Vec<(String, PartitionValue)> {
        let value = |name: &str, are_integers| match pairs(path).find(|pair| pair.0 == name && pair.1 != NULL)
        {
            Some((_, text)) => integer(&text)
                .filter(|_| are_integers)
                .map_or(PartitionValue::Text(text), PartitionValue::Integer),
            None => PartitionValue::Null,
        };
        self.0.iter().map(|(name, are_integers)| (name.clone(), value(name, *are_integers))).collect()
    }
}

fn pairs(path: &[u8]) -> impl Iterator<Item = (String, String)> {
    let decoded = |text| percent_decode(text).decode_utf8_lossy().into_owned();
    folder_of(path).split(|&byte| byte == b'/').filter_map(move |folder| {
        let equals = folder.iter().position(|&byte| byte == b'=')?;
        Some((decoded(&folder[..equals]), decoded(&folder[equals + 1..])))
    })
}

fn integer(text: &str) -> Option<i32> {
    let parsed = match text.strip_prefix("0x").or(text.strip_prefix("0X")) {
        Some(digits) if digits.len() <= 8 => u32::from_str_radix(digits, 16).map(u32::cast_signed),
        _ => text.parse(),
    };
    parsed.ok().filter(|_| !text.contains('+'))
}
