//! How files are divided into samples, and how to recognise files that must not be taken whole.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize, de::IgnoredAny};

use crate::{CorpusError, shard};

/// The value of `--format`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    /// `.tar` files are shards and other files are samples, unless they look like collections of samples.
    #[default]
    Auto,
    /// Every file is one sample, whatever it holds.
    Files,
    /// Every file is a WebDataset shard.
    Tar,
}

const CONVERT: &str = "repack its samples as files or plain .tar shards, leave it out with --exclude, or \
                       give --format files to make each file one sample";
const COMPRESSED_ENDINGS: [&str; 8] = [".gz", ".zst", ".zstd", ".bz2", ".xz", ".lz4", ".br", ".snappy"];

impl Format {
    const ALL: [Self; 3] = [Self::Auto, Self::Files, Self::Tar];

    pub fn name(self) -> &'static str {
        match self {
            Self::Auto => "auto",
            Self::Files => "files",
            Self::Tar => "tar",
        }
    }

    pub(crate) fn is_shard(self, path: &[u8]) -> bool {
        self != Self::Files && shard::is_shard(path)
    }

    /// Refuses a file whose name shows that this format would divide it wrongly. `name` is for the error.
    pub(crate) fn check_path(self, path: &[u8], name: impl FnOnce() -> String) -> Result<(), CorpusError> {
        match (self, collection_named(path)) {
            (Self::Auto | Self::Tar, Some(what)) => Err(holds_many_samples(name(), what)),
            (Self::Tar, None) if !shard::is_shard(path) => {
                let problem = "is not a .tar shard, as --format tar requires";
                Err(CorpusError::unusable(name(), problem, "leave it out with --exclude"))
            }
            _ => Ok(()),
        }
    }

    /// Refuses a file by its first bytes. Hive and Athena, for example, give Parquet files no extension.
    pub(crate) fn check_start(self, start: &[u8], name: impl FnOnce() -> String) -> Result<(), CorpusError> {
        match start {
            _ if self == Self::Files => Ok(()),
            [b'P', b'A', b'R', b'1', 0x15, ..] => Err(holds_many_samples(name(), "Parquet")),
            [b'A', b'R', b'R', b'O', b'W', b'1', 0, 0, ..] => Err(holds_many_samples(name(), "Arrow")),
            _ if is_json_lines(start) => Err(holds_many_samples(name(), "JSONL")),
            _ => Ok(()),
        }
    }
}

/// Whether a line with a whole JSON object is followed by another object, which no JSON document allows.
/// Spark and `datasets` write such files under the name `.json`.
fn is_json_lines(start: &[u8]) -> bool {
    let mut lines = start.split(|&byte| byte == b'\n');
    start.starts_with(b"{")
        && lines.next().is_some_and(|line| serde_json::from_slice::<IgnoredAny>(line).is_ok())
        && lines.next().is_some_and(|line| line.starts_with(b"{"))
}

/// What a file is, if its name says that it is a collection of samples other than a plain shard.
fn collection_named(path: &[u8]) -> Option<&'static str> {
    let path = path.to_ascii_lowercase();
    let inner = COMPRESSED_ENDINGS.iter().find_map(|ending| path.strip_suffix(ending.as_bytes()));
    let extension = inner.unwrap_or(&path).rsplit(|&byte| byte == b'/').next()?;
    let dot = extension.iter().rposition(|&byte| byte == b'.')?;
    match (&extension[dot + 1..], inner.is_some()) {
        (b"parquet" | b"pq", _) => Some("Parquet"),
        (b"arrow" | b"arrows" | b"feather", _) => Some("Arrow"),
        (b"jsonl" | b"ndjson", _) | (b"json", true) => Some("JSONL"),
        (b"mds", _) => Some("an MDS shard"),
        (b"tar", true) | (b"tgz", _) => Some("a compressed tar shard"),
        _ => None,
    }
}

fn holds_many_samples(name: String, what: &str) -> CorpusError {
    let problem = format!("looks like {what}, whose samples reshuffle cannot read one by one");
    CorpusError::unusable(name, problem, CONVERT)
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for Format {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::ALL.into_iter().find(|format| format.name() == name).ok_or("use auto, files or tar")
    }
}
