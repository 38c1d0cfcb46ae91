//! A reason to refuse a new job on a corpus whose files can all be read.

use serde::{Deserialize, Serialize};

use crate::{
    CorpusError,
    error::{CORRECT_TOKEN_BYTES, PUT_SHARD_BACK},
    file_kind::Sidecar,
    key::printable,
};

/// Something that a corpus says of itself, and that its files or the flags contradict.
///
/// A job that has begun goes on in spite of it. Its manifest keeps the doubt, so that a new job which finds that
/// manifest in the cache is still refused.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Doubt {
    /// The file's full path or URL.
    pub name: String,
    pub problem: String,
    pub kind: DoubtKind,
}

/// Manifests store this, so add variants only at the end.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum DoubtKind {
    MissingShard,
    HeldOut,
    NotData,
    Doubled,
    TokenWidth,
    Damaged,
    UnreadFormat,
    ShortShard,
    ChecksumsAsSample,
    UnreadChecksums,
    /// A server keeps failing for a file that may lie beside the shards.
    Unanswered,
    /// A check needed a file that this user may not read.
    Denied,
    /// Parquet files may be a part of a table whose log this user may not look for.
    MayBeATable,
    /// The sources of a mixture have tokens of different widths.
    TwoWidths,
}

/// Which doubts do not stop indexing. It selects no samples, so it is no part of a job's identity.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Waiver {
    /// `--allow-missing-shards`
    pub missing_shards: bool,
    /// `--not-a-table`
    pub tables: bool,
    /// `--trust-corpus`
    pub everything: bool,
}

impl Waiver {
    pub(crate) fn covers(self, doubt: &Doubt) -> bool {
        self.everything
            || self.missing_shards && doubt.kind == DoubtKind::MissingShard
            || self.tables && doubt.kind == DoubtKind::MayBeATable
    }
}

impl Doubt {
    pub fn new(kind: DoubtKind, name: String, problem: impl Into<String>) -> Self {
        Self { name, problem: problem.into(), kind }
    }

    /// For a check that this error has kept from reading a file.
    pub fn of_a_denial(error: &CorpusError) -> Option<Self> {
        let CorpusError::Unusable { name, problem, .. } = error else { return None };
        let is_denied = error.is_denied() || problem.ends_with(&format!("(os error {})", libc::EACCES));
        is_denied.then(|| {
            Self::new(
                DoubtKind::Denied,
                name.clone(),
                format!("is needed to check the corpus, and {problem}"),
            )
        })
    }

    /// The doubt for a manifest to keep. `--allow-missing-shards` must hide no other.
    pub fn graver(first: Option<Self>, second: Option<Self>) -> Option<Self> {
        [first, second].into_iter().flatten().min_by_key(|it| it.kind == DoubtKind::MissingShard)
    }

    pub fn describe(&self) -> String {
        printable(format!("{} {}", self.name, self.problem).as_bytes())
    }

    pub fn to_error(&self) -> CorpusError {
        let remedy = match self.kind {
            DoubtKind::MissingShard => PUT_SHARD_BACK,
            DoubtKind::HeldOut => {
                "name it in --validation GLOB or --exclude GLOB, or in --train-on GLOB if it is to be trained on"
            }
            DoubtKind::NotData => {
                "leave it out with --exclude GLOB, or name it in --train-on GLOB if all of it counts"
            }
            DoubtKind::Doubled => {
                "leave one out with --exclude GLOB, or name it in --train-on GLOB if both count"
            }
            DoubtKind::TokenWidth => CORRECT_TOKEN_BYTES,
            DoubtKind::Damaged => match Sidecar::of(self.name.as_bytes()) {
                Some((Sidecar::EnergonSplits | Sidecar::EnergonCounts, _)) => {
                    "replace it with a whole copy, or give --exclude .nv-meta"
                }
                Some((Sidecar::SparkLog, _)) => {
                    "replace it with a whole copy, or give --exclude _spark_metadata"
                }
                _ => "replace it with a whole copy, or give --exclude its name",
            },
            DoubtKind::ShortShard => {
                "replace it with a whole copy or, if it is whole, name it in --train-on GLOB or give --trust-corpus"
            }
            DoubtKind::ChecksumsAsSample => {
                "leave such files out with --exclude GLOB, or give --trust-corpus to resume a job that began with them"
            }
            DoubtKind::UnreadChecksums => {
                "correct or remove that file, or give --trust-corpus to do without it"
            }
            DoubtKind::Unanswered => {
                "try again later, or give --trust-corpus if the server answers so for a file that does not exist"
            }
            DoubtKind::Denied => {
                "try again with access to it, or give --trust-corpus. For a README.md above the corpus, give \
                 --exclude README.md"
            }
            DoubtKind::MayBeATable => {
                "try again with keys that may list it, or give --not-a-table if the corpus is no part of a Delta, Hudi \
                 or Iceberg table"
            }
            DoubtKind::TwoWidths => {
                "save them in one type, or give --trust-corpus if your trainer reads both"
            }
            DoubtKind::UnreadFormat => {
                "write its samples as Parquet or tar shards, or give --format files to make each file one sample"
            }
        };
        CorpusError::unusable(printable(self.name.as_bytes()), printable(self.problem.as_bytes()), remedy)
    }
}
