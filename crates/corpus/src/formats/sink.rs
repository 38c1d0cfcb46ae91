//! Where a format puts the samples that it finds.

use reshuffle_compression::{MARK_BYTES, is_compressed};
use serde::{Deserialize, Deserializer, Serialize, de::Error};

use super::error::FormatError;
use crate::{CorpusError, key::SampleName, seal::as_bytes};

/// Takes one sample after another.
pub trait Sink {
    /// Adds to the current sample.
    fn write(&mut self, bytes: &[u8]) -> Result<(), FormatError>;

    /// Ends the current sample. `offset` is where it starts in the file, and matters only if it is read in place.
    fn end_sample(&mut self, name: SampleName, offset: u64) -> Result<(), FormatError>;

    /// Is told the number of each row group's first row, before any row is written. Returns how many groups to skip.
    fn row_groups_to_skip(&mut self, _first_rows: &[u64]) -> usize {
        0
    }

    fn write_row(&mut self, number: u64, row: &[u8]) -> Result<(), FormatError> {
        self.write(row)?;
        self.end_sample(SampleName::Row(number), 0)
    }
}

/// One sample's part of a file, or of that file's staged copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    pub name: SampleName,
    pub offset: u64,
    pub size: u64,
    pub uncompressed_size: u64,
    #[serde(serialize_with = "as_bytes", deserialize_with = "in_one_piece")]
    pub hash: [u8; 32],
    /// For a staged sample, whose stored bytes depend on its key: the start of its hash before compression. A manifest
    /// keeps it only if the sample is compressed.
    pub uncompressed_hash: Option<[u8; 8]>,
}

impl Extent {
    /// A value that is the same for samples with the same bytes, wherever they lie.
    pub fn content(&self) -> u64 {
        u64::from_le_bytes(self.uncompressed_hash.or(self.hash.first_chunk().copied()).unwrap_or_default())
    }
}

/// serde takes an array a byte at a time, and indexing writes and reads each hash several times.
fn in_one_piece<'de, D: Deserializer<'de>>(from: D) -> Result<[u8; 32], D::Error> {
    <&[u8]>::deserialize(from)?.try_into().map_err(D::Error::custom)
}

/// Takes a file's samples in the order in which they lie there. One file may have more than fit in memory.
pub type OnSample<'a> = &'a mut dyn FnMut(Extent) -> Result<(), CorpusError>;

/// Hashes samples that will be read in place.
pub struct InPlace<'a> {
    path: &'a [u8],
    hasher: blake3::Hasher,
    /// The first bytes of the current sample.
    start: Vec<u8>,
    on_sample: OnSample<'a>,
}

impl<'a> InPlace<'a> {
    pub fn new(path: &'a [u8], on_sample: OnSample<'a>) -> Self {
        Self { path, hasher: blake3::Hasher::new(), start: Vec::new(), on_sample }
    }
}

impl Sink for InPlace<'_> {
    fn write(&mut self, bytes: &[u8]) -> Result<(), FormatError> {
        self.start.extend(bytes.iter().take(MARK_BYTES - self.start.len()));
        self.hasher.update(bytes);
        Ok(())
    }

    fn end_sample(&mut self, name: SampleName, offset: u64) -> Result<(), FormatError> {
        // The odds are 1 in 2^64, but a trainer would get other bytes than the file's.
        if is_compressed(&name.key(self.path), &self.start) {
            let problem = "has a sample that starts with the mark of those that reshuffle has compressed";
            return Err(FormatError::refused(problem, "rename the file"));
        }
        let (size, hash) = (self.hasher.count(), self.hasher.finalize().into());
        (self.on_sample)(Extent {
            name,
            offset,
            size,
            uncompressed_size: size,
            hash,
            uncompressed_hash: None,
        })?;
        self.hasher.reset();
        self.start.clear();
        Ok(())
    }
}
