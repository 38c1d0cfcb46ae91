//! A sample that is too big for one block, while its parts come in. It has room in the data file but no
//! record, so a crash forgets it.

use std::ops::Range;

use reshuffle_plan::RecordLabel;

use crate::{original_size::OriginalSize, space::Extents};

#[derive(Debug)]
pub(crate) struct Draft {
    pub label: RecordLabel,
    pub extents: Extents,
    pub original_size: OriginalSize,
    /// The bytes that are still to come, in order.
    pub gaps: Vec<Range<u64>>,
}

impl Draft {
    pub fn new(label: RecordLabel, extents: Extents) -> Self {
        Self { gaps: std::iter::once(0..label.size).collect(), label, extents, original_size: OriginalSize::UNKNOWN }
    }

    pub fn fill(&mut self, part: Range<u64>) {
        let around =
            |gap: &Range<u64>| [gap.start..gap.end.min(part.start), gap.start.max(part.end)..gap.end];
        self.gaps = self.gaps.iter().flat_map(around).filter(|gap| !gap.is_empty()).collect();
    }
}
