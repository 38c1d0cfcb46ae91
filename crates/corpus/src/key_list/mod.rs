//! The lists of keys that users give to commands, as text or as Parquet. Every command reads them through [`KeyList`].

mod parquet;
#[cfg(test)]
mod tests;
mod text;

use std::{
    borrow::Cow,
    collections::HashMap,
    fs, io,
    path::{Path, PathBuf},
};

use crate::{CorpusError, error::shown, key::quoted};

/// The most distinct words after tabs. It bounds the memory for a list with a score in each line.
const MOST_WORDS: usize = 4_000_000;

/// A file of keys, which is read from its start to its end and is never held in memory.
pub struct KeyList {
    /// The flag that gave it, for messages.
    flag: &'static str,
    path: PathBuf,
    /// Absent once it has been read.
    file: Option<fs::File>,
    is_parquet: bool,
    /// Without this, whatever stands in the place of the sources is not read.
    reads_sources: bool,
}

/// One line or row of a list.
pub struct Listed<'a> {
    pub key: &'a [u8],
    pub source: Option<&'a [u8]>,
    /// The rest of a line of text, as it was written.
    after_tab: &'a [u8],
    /// The number of the line or row, counting from 1.
    pub at: u64,
    unit: &'static str,
}

type Take<'a> = &'a mut dyn FnMut(Listed) -> Result<(), CorpusError>;

enum Failure {
    /// What is wrong with the list, and the remedy.
    Refused(String, &'static str),
    /// The error that the taker of the keys gave.
    Passed(CorpusError),
}

impl KeyList {
    /// The path may be a pipe's, if the list is text.
    pub fn open(flag: &'static str, path: &Path) -> Result<Self, CorpusError> {
        let refuse =
            |problem, remedy| CorpusError::unusable(format!("{flag} {}", shown(path)), problem, remedy);
        if path.is_dir() {
            return Err(refuse("is a folder".into(), "save the list as one file"));
        }
        let file = fs::File::open(path)
            .map_err(|cause| refuse(format!("cannot be read: {cause}"), "give a file on this machine"))?;
        let is_parquet = parquet::is_parquet(&file);
        Ok(Self { flag, path: path.into(), is_parquet, reads_sources: false, file: Some(file) })
    }

    /// Makes [`Self::read`] give each key's source too.
    pub(crate) fn ask_for_sources(&mut self) {
        self.reads_sources = true;
    }

    /// The flag and its value, with which a message begins.
    pub fn name(&self) -> String {
        format!("{} {}", self.flag, shown(&self.path))
    }

    /// Gives each key to `take`, in order. Fails if there is none. It may be called only once.
    pub fn read(
        &mut self,
        mut take: impl FnMut(Listed) -> Result<(), CorpusError>,
    ) -> Result<(), CorpusError> {
        let (file, mut is_empty) = (self.file.take().expect("a list is read once"), true);
        let take: Take = &mut |listed| {
            is_empty = false;
            take(listed)
        };
        let read = if self.is_parquet { parquet::read } else { text::read };
        match read(file, self.reads_sources, take) {
            Ok(()) if is_empty => {
                Err(CorpusError::unusable(self.name(), "has no keys", "write one on each line or row"))
            }
            Ok(()) => Ok(()),
            Err(Failure::Refused(problem, remedy)) => {
                Err(CorpusError::unusable(self.name(), problem, remedy))
            }
            Err(Failure::Passed(error)) => Err(error),
        }
    }

    /// As [`Self::read`], for a command that ignores sources. Returns the distinct words that follow a tab, each with
    /// its first line, since the writer may have meant them as keys.
    pub fn read_without_sources(
        &mut self,
        mut take: impl FnMut(Listed) -> Result<(), CorpusError>,
    ) -> Result<Vec<(Vec<u8>, u64)>, CorpusError> {
        let (mut words, name) = (HashMap::new(), self.name());
        self.read(|listed| {
            listed.words_after_tab().for_each(|word| _ = words.entry(word.into_owned()).or_insert(listed.at));
            if words.len() > MOST_WORDS {
                let problem = format!("has over {MOST_WORDS} different words after tabs");
                return Err(CorpusError::unusable(name.clone(), problem, "keep only the column of keys"));
            }
            take(listed)
        })?;
        Ok(words.into_iter().collect())
    }

    /// Such as "line 7".
    pub fn place(&self, at: u64) -> String {
        format!("{} {at}", if self.is_parquet { parquet::UNIT } else { text::UNIT })
    }

    /// Such as `"a.jpg" (line 7)`. This reads the list again, so a pipe's key is known only by its place.
    pub(crate) fn describe_key_at(&self, at: u64) -> String {
        let mut found = None;
        if let Some(Ok(mut again)) = self.path.is_file().then(|| Self::open(self.flag, &self.path)) {
            _ = again.read(|listed| match listed.at < at {
                true => Ok(()),
                false => {
                    found = Some(quoted(listed.key));
                    Err(CorpusError::unusable(String::new(), "the key is found", "stop reading"))
                }
            });
        }
        let place = self.place(at);
        found.map_or_else(|| format!("the key in {place}"), |key| format!("{key} ({place})"))
    }
}

impl Listed<'_> {
    /// The words that stand in a source's place. A list is ambiguous if one of them is a key.
    pub(crate) fn words_after_tab(&self) -> impl Iterator<Item = Cow<'_, [u8]>> {
        text::possible_keys_in(self.after_tab)
    }

    /// Such as "line 7".
    pub fn place(&self) -> String {
        format!("{} {}", self.unit, self.at)
    }
}

impl From<CorpusError> for Failure {
    fn from(error: CorpusError) -> Self {
        Self::Passed(error)
    }
}

impl From<io::Error> for Failure {
    fn from(cause: io::Error) -> Self {
        Self::Refused(format!("cannot be read: {cause}"), "check its disk")
    }
}
