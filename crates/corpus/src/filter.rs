//! Applies `--exclude`, `--validation` or `--train-on` to a listing.

use std::{
    collections::BTreeSet,
    ffi::OsStr,
    os::unix::ffi::OsStrExt,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use globset::{GlobBuilder, GlobSet, GlobSetBuilder};

use crate::{
    CorpusError,
    file_kind::{STATS_ENDING, Sidecar, file_name},
    key::printable,
};

/// The globs of one flag, ready to be applied to one listing.
pub struct Filter {
    patterns: Vec<Pattern>,
    is_a_search: bool,
    is_lenient: bool,
    spent: BTreeSet<Vec<u8>>,
}

struct Pattern {
    pattern: String,
    globs: GlobSet,
    has_matched: AtomicBool,
}

impl Filter {
    pub fn new(flag: &str, patterns: &BTreeSet<String>) -> Result<Self, CorpusError> {
        let compiled = patterns.iter().map(|pattern| {
            let globs = compile(pattern).map_err(|error| {
                let name = format!("{flag} {}", printable(pattern.as_bytes()));
                let problem = format!("is not a glob: {}", error.kind());
                CorpusError::unusable(name, problem, "write one like '*.json'")
            })?;
            Ok(Pattern { pattern: pattern.clone(), globs, has_matched: false.into() })
        });
        compiled.collect::<Result<_, _>>().map(|patterns| Self {
            patterns,
            is_a_search: false,
            is_lenient: false,
            spent: BTreeSet::new(),
        })
    }

    /// For a listing that only asks whether the globs match anything. It passes over what cannot be read, and hides
    /// nothing until all have matched.
    pub fn into_search(self) -> Self {
        Self { is_a_search: true, ..self.lenient() }
    }

    /// For a listing that passes over what cannot be read.
    pub fn lenient(self) -> Self {
        Self { is_lenient: true, ..self }
    }

    /// For an `--exclude`, with the files of which a job has dropped all samples.
    pub fn beside_spent(self, spent: &BTreeSet<Vec<u8>>) -> Self {
        Self { spent: spent.clone(), ..self }
    }

    pub fn spent(&self) -> impl Iterator<Item = &[u8]> {
        self.spent.iter().map(Vec::as_slice)
    }

    /// Whether a corpus may lack this file.
    pub fn excuses(&self, path: &[u8]) -> bool {
        self.matches(path) || self.spent.contains(path)
    }

    pub fn is_lenient(&self) -> bool {
        self.is_lenient
    }

    /// For a listing of all that can be read.
    pub fn search_of_everything() -> Self {
        Self { patterns: Vec::new(), is_a_search: true, is_lenient: true, spent: BTreeSet::new() }
    }

    pub fn is_a_search(&self) -> bool {
        self.is_a_search
    }

    pub fn matches(&self, path: &[u8]) -> bool {
        let mut is_match = false;
        for pattern in self.patterns.iter().filter(|pattern| pattern.globs.is_match(OsStr::from_bytes(path)))
        {
            pattern.has_matched.store(true, Relaxed);
            is_match = true;
        }
        is_match
    }

    /// Whether a listing leaves the path out. A record that says which files count is left out only by its own
    /// name: `'*.json'` is not meant to bring back the rows that a table has deleted. Checksums are never left out.
    pub fn hides(&self, path: &[u8]) -> bool {
        if self.is_a_search {
            self.matches(path);
            return !self.patterns.is_empty() && self.unmatched().next().is_none();
        }
        let is_named = |record: Sidecar| {
            let name = record.name().map_or(file_name(path), str::as_bytes);
            record != Sidecar::Checksum
                && self
                    .patterns
                    .iter()
                    .any(|it| it.name().as_bytes() == name && it.globs.is_match(OsStr::from_bytes(path)))
        };
        if let Some(stem) = path.strip_suffix(STATS_ENDING.as_bytes()) {
            // Like a list, it outlasts a glob for all JSON, but not one that is meant for it or for its folder.
            let [json, shard] = [".json", ".tar"].map(|ending| [stem, ending.as_bytes()].concat());
            let is_for_all_json = |it: &Pattern| it.matches_itself(&json) && !it.matches_itself(&shard);
            return self.matches(path) && !self.patterns.iter().any(is_for_all_json);
        }
        self.matches(path) && Sidecar::at_or_under(path).is_none_or(is_named)
    }

    /// Whether a glob matches this very file or folder, and not just one that holds it.
    pub fn matches_itself(&self, path: &[u8]) -> bool {
        self.patterns.iter().any(|pattern| pattern.matches_itself(path))
    }

    /// Whether a glob matches this very file or folder, and spells out how its name starts. As in a shell, `*` does
    /// not reach what is hidden.
    pub fn names(&self, path: &[u8]) -> bool {
        let mut spelled = self.patterns.iter().filter(|pattern| !pattern.name().starts_with(['*', '?']));
        spelled.any(|pattern| pattern.matches_itself(path))
    }

    /// The globs that have matched no path so far. A mistyped one would let the wrong samples in.
    pub fn unmatched(&self) -> impl Iterator<Item = &str> {
        self.patterns
            .iter()
            .filter(|pattern| !pattern.has_matched.load(Relaxed))
            .map(|it| it.pattern.as_str())
    }
}

impl Pattern {
    fn matches_itself(&self, path: &[u8]) -> bool {
        self.globs.matches(OsStr::from_bytes(path)).contains(&0)
    }

    /// What follows its last slash.
    fn name(&self) -> &str {
        self.pattern.trim_end_matches('/').rsplit('/').next().unwrap_or_default()
    }
}

/// The first glob matches the paths that `pattern` names, and the second all that lies under them, since a bucket has
/// no folders to prune.
fn compile(pattern: &str) -> Result<GlobSet, globset::Error> {
    let pattern = pattern.trim_end_matches('/');
    let depth = if pattern.contains('/') { "" } else { "**/" };
    let mut globs = GlobSetBuilder::new();
    for under in ["", "/**"] {
        let glob = format!("{depth}{}{under}", pattern.trim_start_matches("./").trim_start_matches('/'));
        globs.add(GlobBuilder::new(&glob).literal_separator(true).build()?);
    }
    globs.build()
}
