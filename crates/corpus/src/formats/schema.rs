//! The columns of a file of rows, and how those of a corpus's files are made to agree.
//!
//! pandas and pyarrow infer each shard's types from its own rows, so shards of one dataset differ in ways that mean
//! nothing. Only a difference that a trainer would see in its rows is a conflict.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::seal::seal;

/// A column's name, and then the way down to a value nested in it.
pub type FieldPath = Vec<String>;

/// The type of a `float64` column that has nulls and otherwise only whole numbers. pandas makes that of integers.
pub const INTEGERS_AS_FLOATS: &str = "float64 (whole numbers and nulls)";

/// The chosen columns of one file, as it stores them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowSchema {
    pub columns: BTreeSet<String>,
    /// A field that holds nothing but nulls has no entry, and so agrees with any type.
    pub types: BTreeMap<FieldPath, String>,
    /// The columns in which pandas has stored a frame's unnamed index. They are not among the others.
    pub index_columns: BTreeSet<String>,
}

impl RowSchema {
    /// For a format that says nothing of what is nested in a column. Takes each one's name and type.
    pub fn flat<'a>(columns: impl Iterator<Item = (&'a str, Option<&'a str>)>) -> Self {
        let mut schema = Self::default();
        for (name, kind) in columns {
            schema.columns.insert(name.into());
            schema.types.extend(kind.map(|kind| (vec![name.into()], kind.into())));
        }
        schema
    }

    /// Each column of numbers, and whether they are integers once they are converted.
    pub fn numbers(&self, conversion: Option<&Conversion>) -> impl Iterator<Item = (String, bool)> {
        self.types.iter().filter_map(move |(field, kind)| {
            let ([column], kind @ ("int" | "float" | INTEGERS_AS_FLOATS)) = (&field[..], family(kind)) else {
                return None;
            };
            Some((
                column.clone(),
                (kind == "int") != conversion.is_some_and(|it| it.retyped.contains(column)),
            ))
        })
    }
}

/// What is done to one file's rows so that they are like those of the others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conversion {
    pub dropped: BTreeSet<String>,
    /// Whole numbers that become integers if they are stored as floats, and floats if they are stored as integers.
    pub retyped: BTreeSet<String>,
}

/// By path, for the files that need one.
pub type Conversions = BTreeMap<Vec<u8>, Conversion>;

/// Zero for a file that needs none.
pub fn conversion_hash(conversions: &Conversions, path: &[u8]) -> u64 {
    conversions.get(path).map_or(0, |conversion| twox_hash::XxHash3_64::oneshot(&seal(conversion, 0)))
}

/// Two files' paths, each with what it has.
pub struct Conflict(pub [(Vec<u8>, String); 2]);

/// What the files that were added have in common. Whether they conflict does not depend on their order.
#[derive(Default)]
pub struct SharedSchema {
    /// With the path of the first file, here and below.
    columns: Option<(Vec<u8>, BTreeSet<String>)>,
    types: BTreeMap<FieldPath, (Vec<u8>, String)>,
    /// The index columns that every file has.
    index_columns: Option<BTreeSet<String>>,
}

impl SharedSchema {
    pub fn add(&mut self, path: &[u8], schema: &RowSchema) -> Result<(), Conflict> {
        let (first, columns) = self.columns.get_or_insert_with(|| (path.into(), schema.columns.clone()));
        if *columns != schema.columns {
            let shown =
                |names: &BTreeSet<_>| format!("the columns ({})", Vec::from_iter(names.clone()).join(", "));
            return Err(Conflict([(path.into(), shown(&schema.columns)), (first.clone(), shown(columns))]));
        }
        for (field, ours) in &schema.types {
            let (first, theirs) =
                self.types.entry(field.clone()).or_insert_with(|| (path.into(), ours.clone()));
            match (family(ours), family(theirs)) {
                (a, b) if a == b => {}
                (INTEGERS_AS_FLOATS, "int" | "float") => {}
                ("int" | "float", INTEGERS_AS_FLOATS) => (*first, *theirs) = (path.into(), ours.clone()),
                _ => {
                    let shown = |kind: &str| format!("{}: {kind}", field.join("."));
                    return Err(Conflict([(path.into(), shown(ours)), (first.clone(), shown(theirs))]));
                }
            }
        }
        let shared = self.index_columns.get_or_insert_with(|| schema.index_columns.clone());
        shared.retain(|name| schema.index_columns.contains(name));
        Ok(())
    }

    /// For one of the files, once all have been added. A column that a job has `settled` keeps to that.
    pub fn conversion(&self, schema: &RowSchema, settled: &BTreeMap<String, bool>) -> Conversion {
        let is_shared = |name: &&String| self.index_columns.as_ref().is_some_and(|all| all.contains(*name));
        let are_integers = |field| self.types.get(field).is_some_and(|(_, kind)| family(kind) == "int");
        let retyped = schema.types.iter().filter(|&(field, kind)| match (family(kind), &field[..]) {
            (INTEGERS_AS_FLOATS, [column]) => settled.get(column).copied().unwrap_or(are_integers(field)),
            ("int", [column]) => settled.get(column) == Some(&false),
            _ => false,
        });
        Conversion {
            dropped: schema.index_columns.iter().filter(|name| !is_shared(name)).cloned().collect(),
            retyped: retyped.map(|(field, _)| field.concat()).collect(),
        }
    }

    /// A column that has a type in no file, after the path of one of those.
    pub fn untyped_column(&self) -> Option<(&[u8], &str)> {
        let (path, columns) = self.columns.as_ref()?;
        let column = columns.iter().find(|name| !self.types.contains_key(std::slice::from_ref(*name)))?;
        Some((path, column))
    }
}

/// Numbers of any width become the same type in Python.
fn family(kind: &str) -> &str {
    match kind.trim_end_matches(|letter: char| letter.is_ascii_digit()) {
        "int" | "uint" => "int",
        "float" => "float",
        _ => kind,
    }
}
