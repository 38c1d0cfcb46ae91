//! Bytes that are known to be the sample that their label names.

use bytes::Bytes;
use reshuffle_plan::{Label, RecordId, RecordLabel};

/// Only a passed check makes one, so the store cannot be given a whole sample that was never hashed.
#[derive(Clone, Debug)]
pub struct Verified {
    label: RecordLabel,
    bytes: Bytes,
}

impl Verified {
    /// Hashes the bytes. Absent if they are not what the label says.
    pub fn check(label: Label, bytes: Bytes) -> Option<Self> {
        label.matches(&bytes).then(|| Self { label: label.into(), bytes })
    }

    /// Hashes an XOR that was just made. Nothing else can vouch for it, and no trainer is ever given one.
    pub fn xor(record: RecordId, bytes: Bytes) -> Self {
        assert!(record.is_xor(), "a sample is judged by its label");
        let (size, hash) = (bytes.len() as u64, blake3::hash(&bytes).into());
        Self { label: RecordLabel { record, size, hash, key: Vec::new() }, bytes }
    }

    pub fn label(&self) -> &RecordLabel {
        &self.label
    }

    pub(crate) fn into_parts(self) -> (RecordLabel, Bytes) {
        (self.label, self.bytes)
    }
}
