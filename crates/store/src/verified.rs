//! Bytes that are known to be the sample that their label names.

use bytes::Bytes;
use reshuffle_plan::{
    RecordId, RecordLabel,
    hash::{hash, hash_each},
};

use crate::{checksums::Checksum, original_size::OriginalSize};

/// Bytes, and the hash that they have.
pub struct Hashed {
    bytes: Bytes,
    hash: [u8; 32],
}

impl Hashed {
    pub fn each(all: Vec<Bytes>) -> impl Iterator<Item = Self> {
        let hashes = hash_each(&Vec::from_iter(all.iter().map(|bytes| &bytes[..])));
        all.into_iter().zip(hashes).map(|(bytes, hash)| Self { bytes, hash })
    }
}

impl From<Bytes> for Hashed {
    fn from(bytes: Bytes) -> Self {
        Self { hash: hash(&bytes), bytes }
    }
}

/// Only a passed check makes one, so the store cannot be given a whole sample that was never hashed.
#[derive(Clone, Debug)]
pub struct Verified {
    label: RecordLabel,
    bytes: Bytes,
    /// Made while the bytes are still in the core's cache. It is boxed since most samples are short, and have none.
    checksum: Option<Box<Checksum>>,
    /// Read from the first bytes at that time too.
    pub(crate) original_size: OriginalSize,
}

impl Verified {
    /// Gives the label back if the bytes are not what it says.
    pub fn check(label: impl Into<RecordLabel>, bytes: impl Into<Hashed>) -> Result<Self, RecordLabel> {
        let (label, Hashed { bytes, hash }) = (label.into(), bytes.into());
        let matches = (bytes.len() as u64, hash) == (label.size, label.hash);
        if matches { Ok(Self::new(label, bytes)) } else { Err(label) }
    }

    /// For an XOR that was just made. Nothing else can vouch for it, and no trainer is ever given one.
    pub fn xor(record: RecordId, bytes: impl Into<Hashed>) -> Self {
        assert!(record.is_xor(), "a sample is judged by its label");
        let Hashed { bytes, hash } = bytes.into();
        Self::new(RecordLabel { record, size: bytes.len() as u64, hash, key: Default::default() }, bytes)
    }

    fn new(label: RecordLabel, bytes: Bytes) -> Self {
        let original_size = OriginalSize::of(&label, &bytes, true);
        Self { checksum: Checksum::of(&bytes, &label.hash).map(Box::new), original_size, label, bytes }
    }

    pub(crate) fn checksum(&self) -> Option<Checksum> {
        self.checksum.as_deref().copied()
    }

    pub fn label(&self) -> &RecordLabel {
        &self.label
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(crate) fn into_parts(self) -> (RecordLabel, Bytes) {
        (self.label, self.bytes)
    }
}
