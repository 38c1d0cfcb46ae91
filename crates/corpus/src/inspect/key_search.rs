//! Finds a key in a manifest by the order of its entries, with no table.
//!
//! Each split is sorted by size, and then by a hash of the key. So one binary search among the samples of each size
//! finds a key. The cost goes by the number of different sizes, and only by the logarithm of the number of samples.

use std::{
    ops::{Range, RangeInclusive},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use reshuffle_plan::SampleId;

use crate::{CorpusError, Manifest, key::tie_break};

/// A range of so few entries is read at once, which is cheaper than probing it.
const LEAF_ENTRIES: u64 = 4;
/// A part of the search that spans no more sizes than this is not worth another thread.
const SIZES_A_THREAD: u64 = 64;

/// A sample's size and the hash of its key, by which indexing has sorted each split.
type Rank = (u64, u64);
type Found = Result<Option<SampleId>, CorpusError>;

pub struct KeySearch<'a> {
    pub manifest: &'a Manifest,
    pub key: &'a [u8],
    /// Counts the entries that are read.
    pub entries_read: &'a AtomicU64,
}

impl KeySearch<'_> {
    /// Searches the samples whose sizes are in this range.
    pub fn among(&self, sizes: &RangeInclusive<u64>) -> Found {
        let profile = self.manifest.sizes();
        let splits = [0..profile.samples(), profile.validation_ids()].into_iter();
        let search = |ids| self.between(ids, (0, 0), (u64::MAX, u64::MAX), sizes);
        splits.map(search).find_map(Result::transpose).transpose()
    }

    /// The ranks of all of `ids` lie between `least` and `most`, both included.
    fn between(&self, ids: Range<u64>, least: Rank, most: Rank, sizes: &RangeInclusive<u64>) -> Found {
        let hash = tie_break(self.key);
        let smallest = (least.0 + u64::from(hash < least.1)).max(*sizes.start());
        if smallest > *sizes.end() || (smallest, hash) > most {
            return Ok(None);
        }
        if ids.end - ids.start <= LEAF_ENTRIES {
            self.entries_read.fetch_add(ids.end - ids.start, Relaxed);
            return self.manifest.find_among(ids, self.key);
        }
        let middle = ids.start.midpoint(ids.end);
        let rank = self.rank(SampleId(middle))?;
        let lower = || self.between(ids.start..middle, least, rank, sizes);
        let upper = || self.between(middle..ids.end, rank, most, sizes);
        let is_wide = sizes.start() != sizes.end() && most.0.saturating_sub(least.0) > SIZES_A_THREAD;
        let (lower, upper) = if is_wide { rayon::join(lower, upper) } else { (lower(), upper()) };
        Ok(lower?.or(upper?))
    }

    fn rank(&self, sample: SampleId) -> Result<Rank, CorpusError> {
        self.entries_read.fetch_add(1, Relaxed);
        let entry = self.manifest.entry(sample)?;
        Ok((self.manifest.ranked_size(&entry), tie_break(&entry.key)))
    }
}
