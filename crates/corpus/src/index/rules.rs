//! Which files make samples, and how.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt};

use globset::{GlobBuilder, GlobSet, GlobSetBuilder};
use serde::{Deserialize, Serialize};

use crate::{CorpusError, key::printable, shard};

/// The part of [`IndexOptions`](super::IndexOptions) that a manifest remembers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rules {
    pub plain_tars: bool,
    pub exclude: Vec<String>,
}

pub struct Filter(GlobSet);

impl Rules {
    pub fn is_shard(&self, path: &[u8]) -> bool {
        !self.plain_tars && shard::is_shard(path)
    }

    pub fn filter(&self) -> Result<Filter, CorpusError> {
        let refuse = |error: globset::Error| {
            let name = format!("--exclude {}", printable(self.exclude.join(" ").as_bytes()));
            CorpusError::unusable(name, format!("is not a glob: {}", error.kind()), "write one like '*.json'")
        };
        let mut globs = GlobSetBuilder::new();
        for pattern in &self.exclude {
            let pattern = pattern.trim_end_matches('/');
            let depth = if pattern.contains('/') { "" } else { "**/" };
            // A bucket has no folders to prune, so what is under a match must match too.
            for under in ["", "/**"] {
                let glob =
                    format!("{depth}{}{under}", pattern.trim_start_matches("./").trim_start_matches('/'));
                globs.add(GlobBuilder::new(&glob).literal_separator(true).build().map_err(refuse)?);
            }
        }
        globs.build().map(Filter).map_err(refuse)
    }
}

impl Filter {
    pub fn excludes(&self, path: &[u8]) -> bool {
        !self.0.is_empty() && self.0.is_match(OsStr::from_bytes(path))
    }
}
