//! A few bytes that stand in for all the samples of a file.

use serde::{Deserialize, Serialize};

use crate::{
    formats::Extent,
    key::SampleName,
    seal::{as_bytes, seal},
};

/// Two are equal if the same samples were added to them, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tally {
    pub count: u64,
    /// How many are named by a stem, as a tar's are.
    pub stems: u64,
    checksum: u128,
}

/// What a checksum covers of a sample. Manifests store the sums, so this must not change.
#[derive(Serialize)]
struct Summed<'a> {
    name: &'a SampleName,
    offset: u64,
    size: u64,
    uncompressed_size: u64,
    #[serde(serialize_with = "as_bytes")]
    hash: [u8; 32],
}

impl Tally {
    pub fn add(&mut self, sample: &Extent) {
        let &Extent { ref name, offset, size, uncompressed_size, hash, .. } = sample;
        let summed = Summed { name, offset, size, uncompressed_size, hash };
        self.count += 1;
        self.stems += u64::from(matches!(sample.name, SampleName::Stem(_)));
        self.checksum = self.checksum.wrapping_add(twox_hash::XxHash3_128::oneshot(&seal(&summed, 0)));
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }
}
