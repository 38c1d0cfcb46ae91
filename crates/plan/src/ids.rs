//! What is trained on, what is shuffled and what is stored.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// What is trained on: a sample's rank when the corpus is sorted by size, with ties broken by a hash of the key.
/// Nearby ids have like sizes, which lets a scheme match sizes without a table of the corpus.
/// A validation split is ranked by itself, after the training samples. A range of ids is one of their numbers.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SampleId(pub u64);

impl From<NarrowId> for SampleId {
    fn from(sample: NarrowId) -> Self {
        Self(sample.into())
    }
}

impl fmt::Debug for SampleId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for SampleId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Every [`SampleId`] is below this, which leaves a [`RecordId`] room to name an XOR.
pub const SAMPLE_ID_LIMIT: u64 = 1 << (u64::BITS - TAG_BITS);

/// A [`SampleId`] in a job without readers. Its scheme keeps tables of them, so it has fewer than 2^32 samples.
pub(crate) type NarrowId = u32;

/// What the grid shuffles: a place in a lot. It stands for a sample, or is a hole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place(pub u32);

const TAG_BITS: u32 = 29;
const TAG_MASK: u64 = (1 << TAG_BITS) - 1;

/// What is stored: a *record* is one sample, or the XOR of several, padded with zeros to the longest.
///
/// The id follows from the samples alone, so a record never goes stale. It is the greatest of them, and a short hash of
/// the others. Should two XORs share one, what is decoded with the wrong one fails its own hash, and is fetched.
/// Records sort by their greatest sample, and a sample comes before its XORs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RecordId(u64);

impl RecordId {
    /// The XOR of distinct samples, in any order. Absent if there are none.
    pub fn of(samples: impl IntoIterator<Item = SampleId>) -> Option<Self> {
        let mut samples = samples.into_iter();
        let (mut greatest, mut others) = (samples.next()?, None);
        for sample in samples {
            let lesser = sample.min(greatest);
            greatest = sample.max(greatest);
            others = Some(mix(lesser).wrapping_add(others.unwrap_or(0)));
        }
        Some(Self(Self::from(greatest).0 | others.map_or(0, |hash| (hash & TAG_MASK).max(1))))
    }

    /// Absent for an XOR.
    pub fn sample(self) -> Option<SampleId> {
        (!self.is_xor()).then(|| self.greatest_sample())
    }

    pub fn is_xor(self) -> bool {
        self.0 & TAG_MASK != 0
    }

    /// Ids go by size, so the record is about as long as this sample.
    pub fn greatest_sample(self) -> SampleId {
        SampleId(self.0 >> TAG_BITS)
    }
}

/// SplitMix64's output function. Ids on disks depend on it.
fn mix(sample: SampleId) -> u64 {
    let word = sample.0.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}

impl From<SampleId> for RecordId {
    /// A number beyond the limit, as only a faulty peer would send, becomes an id that no corpus has.
    fn from(sample: SampleId) -> Self {
        Self(sample.0.min(SAMPLE_ID_LIMIT - 1) << TAG_BITS)
    }
}

impl From<u64> for RecordId {
    /// The sample with this number.
    fn from(number: u64) -> Self {
        SampleId(number).into()
    }
}

impl PartialEq<u64> for RecordId {
    fn eq(&self, number: &u64) -> bool {
        *self == SampleId(*number)
    }
}

impl PartialEq<SampleId> for RecordId {
    fn eq(&self, sample: &SampleId) -> bool {
        self.sample() == Some(*sample)
    }
}

/// A sample is written as its own number, as stores have always done.
impl Serialize for RecordId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.rotate_right(TAG_BITS).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for RecordId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(u64::deserialize(deserializer)?.rotate_left(TAG_BITS)))
    }
}

impl fmt::Debug for RecordId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Display for RecordId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.greatest_sample())?;
        if self.is_xor() { write!(f, "^{:x}", self.0 & TAG_MASK) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_xor_is_named_by_its_samples_in_any_order() {
        let of = |numbers: &[u64]| RecordId::of(numbers.iter().copied().map(SampleId));
        let last = 16_000_000_000;
        let xor = of(&[3, last, 0]).unwrap();
        assert_eq!(of(&[last, 0, 3]), Some(xor));
        assert_ne!(of(&[last, 3]), Some(xor));
        assert_eq!((xor.sample(), xor.greatest_sample()), (None, SampleId(last)));
        assert!(RecordId::from(last) < xor && xor < RecordId::from(last + 1));
        assert_eq!((of(&[last]).unwrap().sample(), of(&[])), (Some(SampleId(last)), None));
    }
}
