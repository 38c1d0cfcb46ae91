//! What travels with a sample's bytes.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{RecordId, SampleId, hash::hash_each};

/// A sample's line of the manifest: all that a worker needs to check, keep and name it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub sample: SampleId,
    pub size: u64,
    /// BLAKE3 of the sample's bytes.
    pub hash: [u8; 32],
    /// The sample's path inside the corpus. Bytes, because file names need not be UTF-8.
    pub key: Vec<u8>,
}

/// What a store keeps with a record's bytes. An XOR has no key, and its hash is made by the worker that makes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordLabel {
    pub record: RecordId,
    pub size: u64,
    pub hash: [u8; 32],
    pub key: RecordKey,
}

/// Most keys fit inline. On the heap, each would cost a cache miss on every thread that its sample passes.
pub type RecordKey = SmallVec<[u8; 40]>;

impl From<Label> for RecordLabel {
    fn from(Label { sample, size, hash, key }: Label) -> Self {
        Self { record: sample.into(), size, hash, key: key.into() }
    }
}

/// A hash of a whole label. It is what a sender checks of a sample that comes from another worker.
pub type Fingerprint = [u8; 16];

impl RecordLabel {
    /// As [`Label::fingerprint`] of each, side by side. They must be those of samples.
    pub fn fingerprints<'a>(
        labels: impl ExactSizeIterator<Item = &'a Self>,
    ) -> impl Iterator<Item = Fingerprint> {
        let mut bytes = Vec::with_capacity(labels.len() * size_of::<Self>());
        let ranges = Vec::from_iter(labels.map(|Self { record, size, hash, key }| {
            let start = bytes.len();
            with_fields(record.greatest_sample(), *size, hash, key, |field| bytes.extend_from_slice(field));
            start..bytes.len()
        }));
        hash_each(&Vec::from_iter(ranges.into_iter().map(|range| &bytes[range]))).into_iter().map(shortened)
    }
}

/// Shows `add` what a fingerprint is made of.
#[inline]
fn with_fields(sample: SampleId, size: u64, hash: &[u8; 32], key: &[u8], mut add: impl FnMut(&[u8])) {
    add(&sample.0.to_le_bytes());
    add(&size.to_le_bytes());
    add(hash);
    add(key);
}

fn shortened(hash: [u8; 32]) -> Fingerprint {
    *hash.first_chunk().expect("a hash is longer")
}

impl Label {
    /// Beside a sample of up to this size, its label and the block around it are much of what crosses the link.
    pub const TINY_SAMPLE_BYTES: u64 = 128;
    pub const MAX_KEY_BYTES: usize = 4096;

    /// The label of a sample whose bytes are at hand.
    pub fn of(sample: SampleId, key: impl Into<Vec<u8>>, bytes: &[u8]) -> Self {
        Self { sample, size: bytes.len() as u64, hash: blake3::hash(bytes).into(), key: key.into() }
    }

    pub fn fingerprint(&self) -> Fingerprint {
        let mut bytes = SmallVec::<[u8; 256]>::new();
        with_fields(self.sample, self.size, &self.hash, &self.key, |field| bytes.extend_from_slice(field));
        shortened(blake3::hash(&bytes).into())
    }

    pub fn matches(&self, bytes: &[u8]) -> bool {
        bytes.len() as u64 == self.size && crate::hash::hash(bytes) == self.hash
    }
}
