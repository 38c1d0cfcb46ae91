//! Checksums that make reading back cheap. See `journal/warm-lanes.md`.
//!
//! The read-back looks for damage by the disk, in bytes that had their hash when they arrived. XXH3 finds that as well as
//! BLAKE3 does, for a fifth of the CPU or less. A checksum can only pass a sample: one that fails it, or has none, is hashed.
//! Checksums are kept in memory, so a restarted worker hashes all that it holds. Trainers always check the hash itself.

use reshuffle_plan::RecordId;
use rustc_hash::FxHashMap;
use twox_hash::XxHash3_128;

/// Shorter samples are hashed side by side, and are too many to keep a checksum for each.
const LEAST_BYTES: usize = 32 << 10;
const LEAST_PRUNED: usize = 1024;

/// A checksum of bytes and of their hash together, so one that was made for another copy passes nothing but the
/// same bytes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Checksum([u64; 2]);

impl Checksum {
    /// The bytes must have this hash. Absent if they are short.
    pub fn of(bytes: &[u8], hash: &[u8; 32]) -> Option<Self> {
        (bytes.len() >= LEAST_BYTES).then(|| Self::binding(XxHash3_128::oneshot(bytes), hash))
    }

    /// `sum` is the XXH3-128 of the bytes.
    pub(crate) fn binding(sum: u128, hash: &[u8; 32]) -> Self {
        let bound = sum ^ XxHash3_128::oneshot(hash);
        Self([bound as u64, (bound >> 64) as u64])
    }
}

#[derive(Debug, Default)]
pub(crate) struct Checksums {
    by_record: FxHashMap<RecordId, Checksum>,
    /// The checksums of records that have gone are dropped once there are so many.
    prune_at: usize,
}

impl Checksums {
    pub fn get(&self, record: RecordId) -> Option<Checksum> {
        self.by_record.get(&record).copied()
    }

    pub fn add(&mut self, record: RecordId, checksum: Checksum, is_held: impl Fn(RecordId) -> bool) {
        if self.by_record.len() >= self.prune_at {
            self.by_record.retain(|&record, _| is_held(record));
            self.prune_at = self.by_record.len() + LEAST_PRUNED.max(self.by_record.len() / 2);
        }
        self.by_record.insert(record, checksum);
    }
}
