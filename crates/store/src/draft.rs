//! A sample that is too big for one block, while its parts come in. It has room in the data file but no
//! record, so a crash forgets it.

use std::ops::Range;

use reshuffle_plan::RecordLabel;

use crate::{original_size::OriginalSize, part_hash::PartHash, space::Extents};

#[derive(Debug)]
pub(crate) struct Draft {
    pub label: RecordLabel,
    pub extents: Extents,
    pub original_size: OriginalSize,
    /// The bytes that are still to come, in order.
    pub gaps: Vec<Range<u64>>,
    /// Of an XOR, whose label has no hash yet.
    pub hash: PartHash,
}

impl Draft {
    pub fn new(label: RecordLabel, extents: Extents) -> Self {
        let (original_size, hash) = Default::default();
        Self { gaps: std::iter::once(0..label.size).collect(), label, extents, original_size, hash }
    }

    pub fn fill(&mut self, part: Range<u64>) {
        let around =
            |gap: &Range<u64>| [gap.start..gap.end.min(part.start), gap.start.max(part.end)..gap.end];
        self.gaps = self.gaps.iter().flat_map(around).filter(|gap| !gap.is_empty()).collect();
    }
}
