//! Storage that can list files and read ranges of them. Samples, shards and manifests are built on top.

mod folder;
mod s3;

use std::ops::Range;

pub use folder::open_without_blocking;
use serde::{Deserialize, Serialize};

use crate::{Change, CorpusError, Location, Reads, selection::Filter};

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
    /// A hash of a file's times, or an object's ETag.
    pub version: Vec<u8>,
}

impl Stamp {
    /// For a reader that checks hashes, to which the same bytes under another version are the same file.
    pub fn of_any_version(bytes: u64) -> Self {
        Self { bytes, version: Vec::new() }
    }

    fn admits(&self, found: &Self) -> bool {
        self.bytes == found.bytes && (self.version.is_empty() || self.version == found.version)
    }
}

impl File {
    pub fn fingerprint(&self) -> u128 {
        twox_hash::XxHash3_128::oneshot(&crate::manifest::seal(self, 0))
    }
}

pub trait Source: Send + Sync {
    fn location(&self) -> &Location;

    /// Reports every file that passes the filter, in any order and from any thread.
    fn list(&self, filter: &Filter, found: &(dyn Fn(File) + Sync)) -> Result<(), CorpusError>;

    /// Fills all of `into`, or says how the file has changed.
    fn read_at(&self, file: &File, offset: u64, into: &mut [u8]) -> Result<(), CorpusError>;

    /// The file's full path or URL, for a message.
    fn name(&self, path: &[u8]) -> String;

    fn useful_concurrency(&self) -> usize;

    fn distant(&self) -> Option<&dyn DistantSource> {
        None
    }

    /// How much to ask for at once when reading a file from end to end.
    fn scan_bytes(&self) -> usize;

    fn changed(&self, path: &[u8], change: Change) -> CorpusError {
        CorpusError::Changed { name: self.name(path), change, corpus: self.location().to_string() }
    }
}

/// A source whose reads are mostly waiting.
pub trait DistantSource {
    /// How many small reads it will have in flight.
    fn most_reads(&self) -> usize;

    /// As [`crate::DistantCorpus::read_ahead`]. A part that could not be found fails in its turn.
    fn read_ahead(&self, parts: Vec<Result<Part, CorpusError>>, done: Box<dyn FnOnce(Reads) + Send>);
}

pub type Part = (File, Range<u64>);

/// Either a source of files or a generator of samples.
pub enum Storage<'a> {
    Files(Box<dyn Source>),
    Synthetic(&'a crate::Synthetic),
}

pub fn connect(location: &Location) -> Result<Storage<'_>, CorpusError> {
    Ok(match location {
        Location::Folder(path) => Storage::Files(Box::new(folder::Folder::new(path)?)),
        Location::S3(prefix) => Storage::Files(Box::new(s3::Bucket::new(prefix)?)),
        Location::Synthetic(synthetic) => Storage::Synthetic(synthetic),
    })
}

/// Reads a file from end to end through a buffer of bounded size.
pub struct Scan<'a> {
    source: &'a dyn Source,
    file: &'a File,
    buffer: Vec<u8>,
    /// How much of the buffer has been handed out.
    used: usize,
    position: u64,
    on_read: &'a dyn Fn(u64),
}

impl<'a> Scan<'a> {
    pub fn new(source: &'a dyn Source, file: &'a File, on_read: &'a dyn Fn(u64)) -> Self {
        Self { source, file, buffer: Vec::new(), used: 0, position: 0, on_read }
    }

    pub fn position(&self) -> u64 {
        self.position
    }

    pub fn remaining(&self) -> u64 {
        self.file.stamp.bytes - self.position
    }

    /// Hands the next `bytes` to `take` in pieces. There must be that many left.
    pub fn read(&mut self, mut bytes: u64, mut take: impl FnMut(&[u8])) -> Result<(), CorpusError> {
        assert!(bytes <= self.remaining(), "read past the end of a file");
        while bytes > 0 {
            if self.used == self.buffer.len() {
                self.buffer.resize(self.remaining().min(self.source.scan_bytes() as u64) as usize, 0);
                self.source.read_at(self.file, self.position, &mut self.buffer)?;
                self.used = 0;
                (self.on_read)(self.buffer.len() as u64);
            }
            let piece = bytes.min((self.buffer.len() - self.used) as u64);
            take(&self.buffer[self.used..][..piece as usize]);
            self.used += piece as usize;
            self.position += piece;
            bytes -= piece;
        }
        Ok(())
    }
}
