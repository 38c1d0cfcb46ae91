//! What every kind of storage offers.

use std::{ops::Range, time::SystemTime};

use serde::{Deserialize, Serialize};

use super::pending::PendingRead;
use crate::{Change, CorpusError, Location, doubt::Doubt, file_kind::Sidecar, filter::Filter, seal::seal};

/// A file or an object, as it was when listed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    /// Inside the corpus.
    pub path: Vec<u8>,
    pub stamp: Stamp,
}

/// While this stays the same, the contents are taken to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub bytes: u64,
    /// A hash of a file's times, or an object's ETag. Empty if the storage gives none, and the contents may then be any.
    pub version: Vec<u8>,
}

impl Stamp {
    /// For a reader that checks hashes, to which the same bytes under another version are the same file.
    pub fn of_any_version(bytes: u64) -> Self {
        Self { bytes, version: Vec::new() }
    }

    pub fn admits(&self, found: &Self) -> bool {
        self.bytes == found.bytes && (self.version.is_empty() || self.version == found.version)
    }
}

impl File {
    pub fn fingerprint(&self) -> u128 {
        twox_hash::XxHash3_128::oneshot(&seal(self, 0))
    }
}

/// What a call does while a store throttles it, or is down.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Patience {
    /// Blocks until the store is back.
    Waits,
    /// Fails within half a minute, so that a node can say what its job waits for, and call again.
    Reports,
}

/// Which of a file's times. An object has only one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FileTime {
    /// Nobody can set it back, but a `chmod` or a new link moves it.
    Changed,
    /// It outlasts those.
    Born,
    /// It outlasts a copy by `rsync -a` or `cp -p`.
    Modified,
}

impl FileTime {
    /// The times that may differ there.
    pub fn all_in(location: &Location) -> &'static [Self] {
        match location {
            Location::Folder(_) | Location::Mixture(_) => &[Self::Changed, Self::Born, Self::Modified],
            _ => &[Self::Changed],
        }
    }
}

pub trait Source: Send + Sync {
    fn location(&self) -> &Location;

    /// Reports every file that passes the filter, in any order and from any thread.
    fn list(&self, filter: &Filter, found: &(dyn Fn(File) + Sync)) -> Result<(), CorpusError>;

    /// The log and the name of a table that the corpus lies inside. If it finds none, it fails with any denial on the way.
    fn table_above(&self) -> Result<Option<(Sidecar, String)>, CorpusError>;

    /// The folder to which paths are relative, and all that hold it. With each comes the way back down, which is empty
    /// or ends in a slash.
    fn enclosing_folders(&self) -> Vec<(Box<dyn Source>, Vec<u8>)>;

    /// The same for the folders that hold the corpus only by a link in `path`, if that leads to the corpus.
    fn folders_above_link(&self, _path: &std::path::Path) -> Vec<(Box<dyn Source>, Vec<u8>)> {
        Vec::new()
    }

    /// Where a folder really lies in the corpus, if a link leads there. Both paths end in a slash.
    fn linked_folder(&self, _folder: &[u8]) -> Option<Vec<u8>> {
        None
    }

    /// False if the corpus names its files, so that a listing gives none beside them.
    fn is_a_whole_folder(&self) -> bool;

    /// A file beside those that the corpus names, and a source that reads it. `None` if this user sees none.
    fn companion(&self, path: &[u8]) -> Result<Option<Companion>, CorpusError>;

    /// Whether there may be such a [companion](Self::companion). A denial casts no doubt, since it will not be read.
    fn may_have_companion(&self, path: &[u8]) -> Result<bool, CorpusError> {
        Ok(self.companion(path)?.is_some())
    }

    /// From now on, [`Self::unanswered`] says that a check has not been made.
    fn note_a_denial(&self, _doubt: Doubt) {}

    /// A file that a check has done without, only because the server kept failing for it or denied it.
    fn unanswered(&self) -> Option<Doubt> {
        None
    }

    /// Fills all of `into`, or says how the file has changed. Returns whether the bytes are known to be of the
    /// version that was listed.
    fn read_at(&self, file: &File, offset: u64, into: &mut [u8]) -> Result<bool, CorpusError>;

    /// The file itself, if it is on a disk and can be read as it was listed. [`Self::read_at`] says why not.
    fn open(&self, _file: &File) -> Option<std::fs::File> {
        None
    }

    /// When the file came here or last changed, by the storage's clock.
    fn written_at(&self, path: &[u8], by: FileTime) -> Result<SystemTime, CorpusError>;

    /// The file's full path or URL, for a message.
    fn name(&self, path: &[u8]) -> String;

    fn useful_concurrency(&self) -> usize;

    fn remote(&self) -> Option<&dyn RemoteSource> {
        None
    }

    /// How much to ask for at once when reading a file from its start, with no reading ahead.
    fn scan_bytes(&self) -> usize;

    fn changed(&self, path: &[u8], change: Change) -> CorpusError {
        CorpusError::Changed {
            name: self.name(path),
            change,
            corpus: self.location().to_string(),
            view: None,
        }
    }
}

/// A source whose reads are mostly waiting.
pub trait RemoteSource {
    /// How many small reads it will have in flight.
    fn max_reads(&self) -> usize;

    /// Starts to read these parts side by side, and calls `done` on any thread. A part that could not be found fails in its turn.
    fn read_ahead(&self, parts: Vec<Result<Part, CorpusError>>, done: Box<dyn FnOnce(Reads) + Send>);

    /// Starts to read one part of megabytes. Like [`Source::read_at`], it checks the file's version if that is known.
    fn begin_read(&self, part: Part) -> PendingRead;
}

pub type Companion = (Box<dyn Source>, File);

pub type Part = (File, Range<u64>);

/// Unverified bytes, in the order in which they were asked for. They end at the first error.
pub type Reads = Vec<Result<Vec<u8>, CorpusError>>;
