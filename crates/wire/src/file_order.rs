//! What a sender tells the master of a stream in file order.
//!
//! Senders put the corpus's shards in a row, the *line-up*, and cut that into segments. The master knows no file. It only
//! sees whether all senders have the same line-up, and which segments each has on its disk or in memory.

use std::{
    ops::{BitAnd, BitOr, Not, Range},
    time::Duration,
};

use reshuffle_agreement::newtype;
use reshuffle_plan::SEGMENTS;
use serde::{Deserialize, Serialize};

/// The size of the requests in which a stream in file order reads an object store. The master hands out no less at once.
pub const RANGE_BYTES: u64 = 8 << 20;
/// An early start's stream waits so long, and so do the copies that senders make ahead. Their ranges would otherwise fill the ports just
/// as the first reads are fetched.
pub const FIRST_READS_TAKE: Duration = Duration::from_millis(500);

newtype! {
    /// A hash of a line-up. Senders that give the same one put each sample in the same segment.
    LineUpId(u64)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileOrderOffer {
    pub line_up: LineUpId,
    /// How many senders share the corpus.
    pub holders: u32,
    /// The segments of the shards that are dealt to this sender.
    pub own: Range<u32>,
    /// The segments of which this sender has something on its disk.
    pub copies: SegmentSet,
    /// The segments of which this sender has read a range lately, and still has that in memory.
    #[serde(default, skip_serializing_if = "SegmentSet::is_empty")]
    pub in_memory: SegmentSet,
    /// A shard that is dealt to this sender, or to none, is not on its disk.
    pub lacks_copies: bool,
}

impl FileOrderOffer {
    /// The segments of which this sender has something that any other would read from the store.
    pub fn at_hand(&self) -> SegmentSet {
        self.copies | self.in_memory
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentSet([u64; SEGMENTS as usize / 64]);

impl SegmentSet {
    pub fn contains(&self, segment: u32) -> bool {
        self.0.get(segment as usize / 64).is_some_and(|word| word >> (segment % 64) & 1 == 1)
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn iter(self) -> impl DoubleEndedIterator<Item = u32> {
        (0..if self.is_empty() { 0 } else { SEGMENTS }).filter(move |&segment| self.contains(segment))
    }

    fn combine(self, other: Self, words: fn(u64, u64) -> u64) -> Self {
        Self(std::array::from_fn(|at| words(self.0[at], other.0[at])))
    }
}

impl FromIterator<u32> for SegmentSet {
    fn from_iter<I: IntoIterator<Item = u32>>(segments: I) -> Self {
        let mut set = Self::default();
        segments.into_iter().for_each(|segment| set.0[segment as usize / 64] |= 1 << (segment % 64));
        set
    }
}

impl BitAnd for SegmentSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        self.combine(other, u64::bitand)
    }
}

impl BitOr for SegmentSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        self.combine(other, u64::bitor)
    }
}

impl Not for SegmentSet {
    type Output = Self;

    fn not(self) -> Self {
        Self(self.0.map(u64::not))
    }
}
