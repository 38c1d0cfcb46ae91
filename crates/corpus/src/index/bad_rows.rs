//! Holds the malformed JSONL lines that indexing leaves out to `--max-bad-rows`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::options::IndexOptions;
use crate::{
    CorpusError, MAX_BAD_ROWS, Manifest,
    error::ALLOW_BAD_ROWS,
    hashing::IndexedFile,
    key::{SampleName, printable},
    manifest::{BadRows, Origin},
    source::Source,
};

/// The bad rows that one indexing may leave out.
pub struct BadRowBudget<'a> {
    source: &'a dyn Source,
    options: &'a IndexOptions,
    /// The rows that pass with no flag, since a manifest has left them out before.
    recorded: Option<&'a BadRows>,
    counted: AtomicU64,
}

impl<'a> BadRowBudget<'a> {
    pub fn new(source: &'a dyn Source, options: &'a IndexOptions, old: Option<&'a Manifest>) -> Self {
        let in_old = old.and_then(|old| match old.origin() {
            Origin::Files(files) => Some(&files.findings.bad_rows),
            _ => None,
        });
        Self { source, options, recorded: options.excused_rows.as_ref().or(in_old), counted: 0.into() }
    }

    fn recorded_in(&self, path: &[u8]) -> &[u64] {
        self.recorded.and_then(|rows| rows.get(path)).map_or(&[], Vec::as_slice)
    }

    /// How many bad rows the reader of this file may pass before it gives up.
    pub fn most_in(&self, path: &[u8]) -> u64 {
        if self.options.has_begun {
            return MAX_BAD_ROWS;
        }
        self.options.max_bad_rows.unwrap_or(0).max(self.recorded_in(path).len() as u64)
    }

    /// Counts a file's bad rows. Call it once for each file, in any order.
    pub fn spend_on(&self, file: &IndexedFile) -> Result<(), CorpusError> {
        let (path, rows) = (&file.file.path, &file.bad_rows);
        if rows.is_empty() || self.options.has_begun {
            return Ok(());
        }
        let new = rows.iter().find(|row| self.recorded_in(path).binary_search(row).is_err());
        let is_excused = new.is_none() && self.options.excused_rows.is_some();
        let too_many = match self.options.max_bad_rows.filter(|_| !is_excused) {
            Some(most) => {
                rows.get(most.saturating_sub(self.counted.fetch_add(rows.len() as u64, Relaxed)) as usize)
            }
            None => new,
        };
        too_many.map_or(Ok(()), |&row| Err(one_too_many(self.source.name(&SampleName::Row(row).key(path)))))
    }
}

/// Refuses a finished manifest that leaves out more rows than a new job's flag allows.
pub fn check_total(manifest: &Manifest, options: &IndexOptions) -> Result<(), CorpusError> {
    let most = options.max_bad_rows.filter(|_| !options.has_begun);
    let too_many = most.and_then(|most| manifest.keys_of_bad_rows().into_iter().nth(most as usize));
    too_many.map_or(Ok(()), |key| Err(one_too_many(printable(&key))))
}

fn one_too_many(name: String) -> CorpusError {
    CorpusError::unusable(name, "is a malformed row, and one more than --max-bad-rows allows", ALLOW_BAD_ROWS)
}
