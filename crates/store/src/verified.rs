//! Bytes that are known to be the sample that their label names.

use bytes::Bytes;
use reshuffle_plan::Label;

/// Only a passed check makes one, so the store cannot be given a whole sample that was never hashed.
#[derive(Clone, Debug)]
pub struct Verified {
    label: Label,
    bytes: Bytes,
}

impl Verified {
    /// Hashes the bytes. Absent if they are not what the label says.
    pub fn check(label: Label, bytes: Bytes) -> Option<Self> {
        label.matches(&bytes).then_some(Self { label, bytes })
    }

    pub fn label(&self) -> &Label {
        &self.label
    }

    pub(crate) fn into_parts(self) -> (Label, Bytes) {
        (self.label, self.bytes)
    }
}
