//! The settings of a job that decide which samples a corpus holds: `--format`, `--exclude` and the like.

use std::{collections::BTreeSet, fmt, num::NonZeroU32, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::key::printable;

/// Always comes from the caller. A manifest records the selection that it was made under, but only so that
/// it can be refused under another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    pub format: Format,
    /// Globs for files and folders to leave out. One without a slash matches a name at any depth.
    pub exclude: BTreeSet<String>,
    /// Globs of the same kind, for the files that are the validation split.
    pub validation: BTreeSet<String>,
    /// The columns that rows keep. Empty for all.
    pub columns: BTreeSet<String>,
    /// Needed by [`Format::Tokens`], and refused by the others.
    pub window: Option<TokenWindow>,
    /// Globs for files that are training data, though their names say otherwise.
    pub train_on: BTreeSet<String>,
}

/// The value of `--format`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    /// The files' names decide.
    #[default]
    Auto,
    /// Every file is one sample, whatever it holds.
    Files,
    /// Every file is a WebDataset shard.
    Tar,
    Parquet,
    Arrow,
    Jsonl,
    Mds,
    /// Every file is a flat array of tokens.
    Tokens,
}

/// How many tokens make a sample, and how wide each is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenWindow {
    pub tokens: NonZeroU32,
    /// `None` if the files are to say it.
    pub token_bytes: Option<NonZeroU32>,
}

impl Selection {
    /// The flags that give this selection, for a command line.
    pub fn to_args(&self) -> Vec<String> {
        self.flags().into_iter().map(|(flag, value)| format!("--{flag}={value}")).collect()
    }

    /// For a corpus's new files: this on top of what selected its earlier ones.
    pub fn on_top_of(mut self, earlier: Self) -> Self {
        self.exclude.extend(earlier.exclude);
        self.validation.extend(earlier.validation);
        self.train_on.extend(earlier.train_on);
        Self {
            format: if self.format == Format::Auto { earlier.format } else { self.format },
            columns: if self.columns.is_empty() { earlier.columns } else { self.columns },
            window: self.window.or(earlier.window),
            ..self
        }
    }

    /// Bytes that tell this selection from any other, for the digest and the cache. The default has none.
    pub(crate) fn identity(&self) -> Vec<u8> {
        if *self == Self::default() { Vec::new() } else { self.to_args().join("\0").into() }
    }

    /// All that decides the samples of one file. Earlier results for a file hold while this is the same.
    pub fn within_a_file(&self) -> Self {
        let (exclude, validation, train_on) = Default::default();
        Self { exclude, validation, train_on, ..self.clone() }
    }

    fn flags(&self) -> Vec<(&'static str, String)> {
        let mut flags = vec![("format", self.format.to_string())];
        flags.extend(self.exclude.iter().map(|glob| ("exclude", glob.clone())));
        flags.extend(self.validation.iter().map(|glob| ("validation", glob.clone())));
        flags.extend(self.train_on.iter().map(|glob| ("train-on", glob.clone())));
        flags.extend(self.columns.iter().map(|column| ("columns", column.clone())));
        if let Some(TokenWindow { tokens, token_bytes }) = self.window {
            flags.push(("window", tokens.to_string()));
            flags.extend(token_bytes.map(|bytes| ("token-bytes", bytes.to_string())));
        }
        flags
    }
}

/// The job's settings as a user would type them.
impl fmt::Display for Selection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let typed = self.flags().into_iter().map(|(flag, value)| match flag {
            "exclude" | "validation" | "train-on" | "columns" => {
                format!("--{flag} '{}'", printable(value.as_bytes()).replace('\'', r"'\''"))
            }
            _ => format!("--{flag} {value}"),
        });
        f.write_str(&typed.collect::<Vec<_>>().join(" "))
    }
}

impl Format {
    const ALL: [Self; 8] = [
        Self::Auto,
        Self::Files,
        Self::Tar,
        Self::Parquet,
        Self::Arrow,
        Self::Jsonl,
        Self::Mds,
        Self::Tokens,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Auto => "auto",
            Self::Files => "files",
            Self::Tar => "tar",
            Self::Parquet => "parquet",
            Self::Arrow => "arrow",
            Self::Jsonl => "jsonl",
            Self::Mds => "mds",
            Self::Tokens => "tokens",
        }
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for Format {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let known = Self::ALL.into_iter().find(|format| format.name() == name);
        known.ok_or("use auto, files, tar, parquet, arrow, jsonl, mds or tokens")
    }
}
