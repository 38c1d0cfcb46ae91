//! The settings of a job that decide which samples a corpus holds: `--format` and `--exclude`.

use std::{
    collections::BTreeSet,
    ffi::OsStr,
    fmt,
    os::unix::ffi::OsStrExt,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use globset::{GlobBuilder, GlobSet, GlobSetBuilder};
use serde::{Deserialize, Serialize};

use crate::{CorpusError, Format, key::printable};

/// Always comes from the caller. A manifest records the selection that it was made under, but only so that
/// it can be refused under another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    pub format: Format,
    /// Globs for files and folders to leave out. One without a slash matches a name at any depth.
    pub exclude: BTreeSet<String>,
}

impl Selection {
    /// The flags that give this selection, for a command line.
    pub fn to_args(&self) -> Vec<String> {
        let globs = self.exclude.iter().map(|glob| format!("--exclude={glob}"));
        [format!("--format={}", self.format)].into_iter().chain(globs).collect()
    }

    /// Bytes that tell this selection from any other, for the digest and the cache. The default has none.
    pub(crate) fn identity(&self) -> Vec<u8> {
        if *self == Self::default() { Vec::new() } else { self.to_args().join("\0").into() }
    }

    pub(crate) fn filter(&self) -> Result<Filter, CorpusError> {
        let exclusions = self.exclude.iter().map(|pattern| {
            let globs = compile(pattern).map_err(|error| {
                let name = format!("--exclude {}", printable(pattern.as_bytes()));
                let problem = format!("is not a glob: {}", error.kind());
                CorpusError::unusable(name, problem, "write one like '*.json'")
            })?;
            Ok(Exclusion { pattern: pattern.clone(), globs, has_matched: false.into() })
        });
        exclusions.collect::<Result<_, _>>().map(Filter)
    }
}

/// The flags as a user would type them.
impl fmt::Display for Selection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "--format {}", self.format)?;
        for glob in &self.exclude {
            write!(f, " --exclude '{}'", printable(glob.as_bytes()).replace('\'', r"'\''"))?;
        }
        Ok(())
    }
}

/// Matches the paths that `pattern` names, and all that lies under them, since a bucket has no folders to prune.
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

/// The `--exclude` globs, ready to be applied to one listing.
pub struct Filter(Vec<Exclusion>);

struct Exclusion {
    pattern: String,
    globs: GlobSet,
    has_matched: AtomicBool,
}

impl Filter {
    pub fn excludes(&self, path: &[u8]) -> bool {
        let mut is_excluded = false;
        for exclusion in self.0.iter().filter(|exclusion| exclusion.globs.is_match(OsStr::from_bytes(path))) {
            exclusion.has_matched.store(true, Relaxed);
            is_excluded = true;
        }
        is_excluded
    }

    /// The globs that have matched no path so far. A mistyped one would let the wrong samples in.
    pub fn unmatched(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter(|exclusion| !exclusion.has_matched.load(Relaxed)).map(|it| it.pattern.as_str())
    }
}
