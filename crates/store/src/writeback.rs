//! When to set the disk to work on what was written, so that it gets few, long requests and a sync still
//! finds little left. Pure: it only names ranges of the data file.

use std::ops::Range;

use rustc_hash::FxHashMap;

/// A shorter stretch is left to the next sync: its pages may well be written again before.
pub(crate) const LEAST_BYTES: u64 = 64 << 10;
/// What waits here in a dozen stretches must all be written after the stream's end, with the link idle.
const MOST_BYTES: u64 = 192 << 10;

#[derive(Debug, Default)]
pub(crate) struct Writeback {
    /// The stretches that are likely to get longer, by their ends.
    start_by_end: FxHashMap<u64, u64>,
}

impl Writeback {
    /// `goes_on` says that more will be written straight behind. Returns what to write out.
    pub fn wrote(&mut self, bytes: Range<u64>, goes_on: bool) -> Option<Range<u64>> {
        let start = self.start_by_end.remove(&bytes.start).unwrap_or(bytes.start);
        let len = bytes.end - start;
        if goes_on && len < MOST_BYTES {
            self.start_by_end.insert(bytes.end, start);
            return None;
        }
        (len >= LEAST_BYTES).then_some(start..bytes.end)
    }

    pub fn synced(&mut self) {
        self.start_by_end.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stretch_goes_out_whole_when_it_ends_or_is_long() {
        let mut writeback = Writeback::default();
        assert_eq!(writeback.wrote(0..100_000, true), None);
        assert_eq!(writeback.wrote(5_000_000..5_100_000, true), None);
        assert_eq!(writeback.wrote(100_000..1_200_000, true), Some(0..1_200_000));
        assert_eq!(writeback.wrote(5_100_000..5_100_001, false), Some(5_000_000..5_100_001));
        assert_eq!(writeback.wrote(1_200_000..1_200_100, false), None);
    }
}
