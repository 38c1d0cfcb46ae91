//! One line for each way a corpus can fail: the cause, then the remedy.

use std::{
    fmt, io,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use reshuffle_plan::SampleId;
use reshuffle_samples::{ReadError, Recovery};

use crate::{cache::manifest_cache, key::printable};

pub(crate) const DENIED: &str = "was refused with";
pub(crate) const MAY_EXIST: &str = "so it may exist";
pub(crate) const WITHHELD: &str = "exists, but these keys may not read it";
pub(crate) const GRANT_ALL: &str =
    "let these keys read all files whose names begin with the manifest's, and restore any that is archived";
pub(crate) const REPLACE: &str = "replace it with a whole copy, or leave it out with --exclude";
pub(crate) const ALLOW_BAD_ROWS: &str = "replace it with a whole copy, leave it out with --exclude, or skip up to N such lines in all with --max-bad-rows N";
pub(crate) const CORRECT_TOKEN_BYTES: &str = "correct --token-bytes, or leave it out with --exclude";
pub(crate) const PUT_SHARD_BACK: &str = "put it back, or give --allow-missing-shards if the gap is meant";
pub(crate) const REPLACE_OR_REPACK: &str =
    "replace it with a whole copy, or pack it again with tar's default blocking factor";

/// `name` is always the full, printable path or URL of a file or object.
#[derive(Debug, thiserror::Error)]
pub enum CorpusError {
    #[error("corpus {corpus} does not exist; name a folder, a file of samples or s3://bucket/prefix")]
    NoCorpus { corpus: String },

    #[error("corpus {corpus} holds no samples; put at least one file in it")]
    Empty { corpus: String },

    /// `view` is present if the file was compared with a view's own copy of the manifest, which indexing never renews.
    #[error("{name} {change} after {}", since_indexing(*change, corpus, view.as_deref()))]
    Changed { name: String, change: Change, corpus: String, view: Option<String> },

    /// Trying again will not help until someone acts.
    #[error("{name} {problem}; {remedy}")]
    Unusable { name: String, problem: String, remedy: &'static str },

    /// The same read may well succeed later.
    #[error("cannot read {name} for now: {cause}; check the storage and the network to it")]
    Unavailable { name: String, cause: String },

    #[error("manifest {} {problem}; delete it and run `reshuffle index` on the corpus", shown(path))]
    BadManifest { path: PathBuf, problem: String },

    /// `problem` ends with the remedy. Unlike a manifest, a view cannot be made again from the corpus alone.
    #[error("view {name} {problem}")]
    BadView { name: String, problem: String },

    /// The manifest is sound, and may be all that a job has.
    #[error(
        "manifest {} belongs to another corpus, and was made with {made_with}; give the corpus and the flags that \
         its job began with, or another --manifest for another job",
        shown(path)
    )]
    OtherCorpus { path: PathBuf, made_with: String },

    /// A manifest or a checkpoint. It may stand for days of hashing, so it is never replaced unasked.
    #[error(
        "{} has version {} of its format, and this program reads version {}; install the version of \
         reshuffle that wrote it, or delete it to index the corpus again",
        shown(path), found.escape_ascii(), ours.escape_ascii()
    )]
    OtherVersion { path: PathBuf, found: u8, ours: u8 },

    /// The selections are given as flags.
    #[error(
        "manifest {} was made with `{made_with}`, not `{wanted}`; give the same settings or, for a new job, run \
         `reshuffle index` with these and the same --manifest",
        shown(path)
    )]
    OtherSelection { path: PathBuf, made_with: String, wanted: String },

    #[error(
        "cannot write {}: {cause}; make room there, or choose a folder that you can write to{}",
        shown(path),
        how_to_choose(path)
    )]
    Write { path: PathBuf, cause: io::Error },

    /// `shortage` says what did not fit.
    #[error(
        "no room in {} to stage the corpus: {shortage}; make room there, or give --staging a folder on a larger \
         disk, and staging goes on from where it stopped",
        shown(folder)
    )]
    NoRoomToStage { folder: PathBuf, shortage: String },

    #[error("sample {sample} has no {part}; check that all nodes use the same corpus")]
    OutOfRange { sample: SampleId, part: String },
}

/// How a file differs from the manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Added,
    Removed,
    Modified,
    Truncated,
}

impl CorpusError {
    /// Whether the same call is worth making again after a pause.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unavailable { .. })
    }

    /// Whether a store has turned the credentials down.
    pub fn is_denied(&self) -> bool {
        matches!(self, Self::Unusable { problem, .. } if problem.starts_with(DENIED))
    }

    /// Whether it is waited out only because the keys may be renewed.
    pub fn awaits_other_keys(&self) -> bool {
        matches!(self, Self::Unavailable { cause, .. } if cause.contains(DENIED))
    }

    /// Whether narrow keys or a cache hide what may lie beside a manifest.
    pub fn leaves_open_whether_it_exists(&self) -> bool {
        matches!(self, Self::Unavailable { cause, .. } | Self::Unusable { problem: cause, .. } if cause.contains(MAY_EXIST))
    }

    /// Makes the error for a file that exists, and that the keys may not read, one that is not waited out.
    #[must_use]
    pub fn lasting_if_withheld(self) -> Self {
        match self {
            Self::Unavailable { name, cause } if cause.starts_with(WITHHELD) => {
                Self::unusable(name, WITHHELD, GRANT_ALL)
            }
            other => other,
        }
    }

    /// Adds a sentence of advice to an error that is waited out.
    #[must_use]
    pub fn followed_by(mut self, advice: &str) -> Self {
        if let Self::Unavailable { cause, .. } = &mut self {
            *cause = format!("{cause}. {advice}");
        }
        self
    }

    /// Whether the same call may succeed once somebody has put a file back, made it readable, or made room.
    pub fn can_be_undone(&self) -> bool {
        matches!(
            self,
            Self::Changed { .. } | Self::Unusable { .. } | Self::NoRoomToStage { .. } | Self::Write { .. }
        )
    }

    /// Whether a corpus that was sound would give this while it is unmounted, or being copied again.
    pub fn is_of_a_partial_copy(&self) -> bool {
        matches!(
            self,
            Self::NoCorpus { .. }
                | Self::Empty { .. }
                | Self::Changed { .. }
                | Self::Unusable {
                    remedy: REPLACE | ALLOW_BAD_ROWS | REPLACE_OR_REPACK | PUT_SHARD_BACK,
                    ..
                }
        )
    }

    pub fn unusable(name: String, problem: impl Into<String>, remedy: &'static str) -> Self {
        Self::Unusable { name, problem: problem.into(), remedy }
    }

    pub fn reading(path: &Path, cause: io::Error) -> Self {
        use io::ErrorKind::{InvalidFilename, NotADirectory, NotFound, PermissionDenied};
        let lasting = matches!(cause.kind(), InvalidFilename | NotADirectory | NotFound | PermissionDenied);
        if lasting || cause.raw_os_error() == Some(libc::ELOOP) {
            Self::unusable(shown(path), format!("cannot be read: {cause}"), "make it readable, or remove it")
        } else {
            Self::Unavailable { name: shown(path), cause: cause.to_string() }
        }
    }

    pub(crate) fn writing(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Write { path: path.to_owned(), cause }
    }
}

impl From<CorpusError> for ReadError {
    fn from(error: CorpusError) -> Self {
        let recovery = match &error {
            error if error.is_transient() => Recovery::Retry,
            error if error.can_be_undone() => Recovery::Operator,
            CorpusError::BadManifest { .. } | CorpusError::OtherCorpus { .. } => Recovery::NewManifest,
            _ => Recovery::Impossible,
        };
        Self::new(recovery, error.to_string())
    }
}

impl CorpusError {
    /// Makes the error for a changed file name the view that it was compared with, if there is one.
    pub fn naming_the_view(mut self, name: Option<&str>) -> Self {
        if let Self::Changed { view, .. } = &mut self {
            *view = name.map(String::from);
        }
        self
    }
}

impl Change {
    /// How a job can go on.
    pub fn remedy(self) -> &'static str {
        match self {
            Self::Added => "undo that, or keep a job that has begun with an --exclude for it",
            _ => "undo that",
        }
    }
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Added => "was added",
            Self::Removed => "went missing",
            Self::Modified => "changed",
            Self::Truncated => "changed (it was truncated)",
        })
    }
}

/// The rest of the message for a changed file: what it differs from, and the ways out.
fn since_indexing(change: Change, corpus: &str, view: Option<&str>) -> String {
    let (remedy, corpus) = (change.remedy(), reshuffle_folder::shell_word(corpus));
    match view {
        None => format!(
            "the corpus was indexed; {remedy}, or run `reshuffle index {corpus}` with the job's settings and start a new job"
        ),
        Some(view) => format!(
            "the view {view} was made; undo that, or list the keys again, make a view of another name with \
             `reshuffle index {corpus}`, and give that as --view"
        ),
    }
}

fn how_to_choose(path: &Path) -> &'static str {
    if path.starts_with(manifest_cache()) { " by setting XDG_CACHE_HOME" } else { "" }
}

pub(crate) fn shown(path: &Path) -> String {
    printable(path.as_os_str().as_bytes())
}
