//! Holds a corpus's files of rows to one schema, as they are read.

use std::sync::Mutex;

use super::options::IndexOptions;
use crate::{
    CorpusError,
    file_kind::FileKind,
    formats::{Conflict, Conversion, Conversions, RowSchema, SharedSchema},
    hashing::IndexedFile,
    key::printable,
    source::Source,
};

pub struct SchemaCheck<'a> {
    source: &'a dyn Source,
    shared: Mutex<SharedSchema>,
}

impl<'a> SchemaCheck<'a> {
    pub fn new(source: &'a dyn Source) -> Self {
        Self { source, shared: Mutex::default() }
    }

    /// Compares a file with those before it, so that a conflict is found before the rest are read.
    pub fn check(&self, indexed: &IndexedFile) -> Result<(), CorpusError> {
        let Some(schema) = &indexed.schema else { return Ok(()) };
        let added = self.shared.lock().unwrap().add(&indexed.file.path, schema);
        added.map_err(|Conflict([(path, ours), (other, theirs)])| {
            CorpusError::unusable(
                self.source.name(&path),
                printable(
                    format!("has {ours} in its schema, but {} has {theirs}", self.source.name(&other))
                        .as_bytes(),
                ),
                "name the columns that they share in --columns, or leave one out with --exclude",
            )
        })
    }

    /// Once all files are checked, says how they must be converted to agree.
    pub fn finish(self, indexed: &[IndexedFile], options: &IndexOptions) -> Result<Conversions, CorpusError> {
        let shared = self.shared.into_inner().unwrap();
        // JSONL declares no columns, so only the whole corpus tells a typo from a column that some lines lack.
        if let Some((path, column)) = shared.untyped_column()
            && FileKind::of(path, options.selection.format) == FileKind::Jsonl
        {
            let problem = format!("has no column {column:?} in any line, nor has any other file");
            return Err(CorpusError::unusable(self.source.name(path), problem, "correct --columns"));
        }
        let all = indexed.iter().filter_map(|it| {
            Some((&it.file.path, shared.conversion(it.schema.as_ref()?, &options.are_integers)))
        });
        let needed = all.filter(|(_, conversion)| *conversion != Conversion::default());
        Ok(needed.map(|(path, conversion)| (path.clone(), conversion)).collect())
    }
}

/// Lists each schema once, for the manifest, and notes each file's place in that list.
pub fn number(indexed: &mut [IndexedFile]) -> Vec<Option<RowSchema>> {
    let mut distinct = Vec::<Option<RowSchema>>::new();
    for file in indexed {
        let known = distinct.iter().position(|schema| schema.as_ref() == file.schema.as_deref());
        file.note.schema = known.unwrap_or(distinct.len());
        if known.is_none() {
            distinct.push(file.schema.as_deref().cloned());
        }
    }
    distinct
}
