//! A few bytes that stand in for all the samples of a file.

use serde::{Deserialize, Serialize};

use crate::{formats::Extent, key::SampleName, seal::seal};

/// Two are equal if the same samples were added to them, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub count: u64,
    /// How many are named by a stem, as a tar's are.
    pub stems: u64,
    checksum: u128,
}

impl Tally {
    pub fn add(&mut self, sample: &Extent) {
        self.count += 1;
        self.stems += u64::from(matches!(sample.name, SampleName::Stem(_)));
        self.checksum = self.checksum.wrapping_add(twox_hash::XxHash3_128::oneshot(&seal(sample, 0)));
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }
}
