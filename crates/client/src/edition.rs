//! A released slice as one trainer sees it: without the samples that had been dropped when it asked.

use std::ops::Range;

use reshuffle_wire::local::SliceHeader;

/// Takes a trainer's positions to those of the release, by which the worker and its list go.
#[derive(Debug)]
pub(crate) struct Edition {
    /// For each position of the release that is left out, how many of the trainer's come before it.
    kept_before: Vec<usize>,
    released_len: usize,
}

impl Edition {
    pub fn of(header: &SliceHeader) -> Self {
        let withdrawn = header.steps.iter().flat_map(|table| header.dropped.withdrawn_positions(table));
        Self::without(withdrawn, header.count as usize)
    }

    fn without(withdrawn: impl Iterator<Item = usize>, released_len: usize) -> Self {
        Self { kept_before: withdrawn.enumerate().map(|(count, it)| it - count).collect(), released_len }
    }

    pub fn len(&self) -> usize {
        self.released_len - self.kept_before.len()
    }

    pub fn in_release(&self, position: usize) -> usize {
        position + self.kept_before.partition_point(|&kept| kept <= position)
    }

    /// What to discard along with a position: also the samples left out just before it, or after the last. Nobody
    /// else would, and with rounds they would fill the disk.
    pub fn with_those_left_out(&self, position: usize) -> Range<usize> {
        let start = position.checked_sub(1).map_or(0, |before| self.in_release(before) + 1);
        start..if position + 1 == self.len() { self.released_len } else { self.in_release(position) + 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_positions_that_are_left_move_up_and_their_discards_cover_the_release() {
        let edition = Edition::without([0, 3, 4, 7].into_iter(), 8);
        let positions = || 0..edition.len();
        assert!(positions().map(|it| edition.in_release(it)).eq([1, 2, 5, 6]));
        assert!(positions().map(|it| edition.with_those_left_out(it)).eq([0..2, 2..3, 3..6, 6..8]));
    }
}
