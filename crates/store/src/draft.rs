//! A sample that is too big for one block, while its parts come in. It has room in the data file but no
//! record, so a crash forgets it.

use std::ops::Range;

use reshuffle_plan::RecordLabel;

use crate::{holdings::Round, original_size::OriginalSize, part_hash::PartHash, space::Extents};

#[derive(Debug)]
pub(crate) struct Draft {
    pub label: RecordLabel,
    pub extents: Extents,
    pub original_size: OriginalSize,
    /// The bytes that are still to come, in order.
    pub gaps: Vec<Range<u64>>,
    hash: PartHash,
    /// When its first part was hashed.
    hashed_in: Option<Round>,
    /// Some byte has come twice, so only the disk can tell what it holds.
    has_repeats: bool,
}

impl Draft {
    pub fn new(label: RecordLabel, extents: Extents) -> Self {
        Self {
            gaps: std::iter::once(0..label.size).collect(),
            label,
            extents,
            original_size: OriginalSize::UNKNOWN,
            hash: PartHash::default(),
            hashed_in: None,
            has_repeats: false,
        }
    }

    pub fn add_hash(&mut self, part: PartHash, round: Round) {
        self.hash.add(part);
        self.hashed_in.get_or_insert(round);
    }

    /// The label of the whole record, and when its bytes were found to have that hash, if they were.
    pub fn finish(mut self) -> (RecordLabel, Option<Round>) {
        let made = self.hash.whole(self.label.size);
        if self.label.record.is_xor() {
            self.label.hash = made.unwrap_or(self.label.hash);
        }
        let verified_in = self.hashed_in.filter(|_| made == Some(self.label.hash) && !self.has_repeats);
        (self.label, verified_in)
    }

    pub fn fill(&mut self, part: Range<u64>) {
        self.has_repeats |=
            !part.is_empty() && !self.gaps.iter().any(|gap| gap.start <= part.start && part.end <= gap.end);
        let around =
            |gap: &Range<u64>| [gap.start..gap.end.min(part.start), gap.start.max(part.end)..gap.end];
        self.gaps = self.gaps.iter().flat_map(around).filter(|gap| !gap.is_empty()).collect();
    }
}
