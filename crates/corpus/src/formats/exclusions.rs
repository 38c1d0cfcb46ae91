//! What a corpus's own list takes out of it, as Energon's `exclude` does.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::key::SampleName;

/// By a shard's path.
pub type Exclusions = BTreeMap<Vec<u8>, Excluded>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Excluded {
    /// The shard is not read. It counts as a file with no samples.
    All,
    /// The samples of a tar shard that have these stems.
    Stems(BTreeSet<Vec<u8>>),
}

impl Excluded {
    pub fn has(&self, sample: &SampleName) -> bool {
        match (self, sample) {
            (Self::All, _) => true,
            (Self::Stems(stems), SampleName::Stem(stem)) => stems.contains(&stem[..]),
            (Self::Stems(_), _) => false,
        }
    }
}
