//! The step from one layout to the next: a cover, cut into segments.

use std::sync::Arc;

use super::cover::{Cover, Entry};
use super::layout::Layout;
use crate::{Group, SEGMENTS, SizeProfile};

pub(super) struct Step {
    before: Arc<Layout>,
    pub after: Arc<Layout>,
    /// The groups. Plain sends come last, when the coded groups have freed their side information.
    pub cover: Cover,
    /// Where each segment starts in the cover, and where the last one ends.
    bounds: Vec<usize>,
}

impl Step {
    pub fn new(sizes: &SizeProfile, before: Arc<Layout>, after: Arc<Layout>) -> Self {
        let cover = Cover::between(&before, &after);
        Self { bounds: cut_by_bytes(&cover, sizes), cover, before, after }
    }

    pub fn segment(&self, segment: u32) -> &[Entry] {
        &self.cover.entries[self.bounds[segment as usize]..self.bounds[segment as usize + 1]]
    }

    pub fn group(&self, entry: Entry) -> Group {
        self.cover.group(entry, &self.before, &self.after)
    }
}

fn cut_by_bytes(cover: &Cover, sizes: &SizeProfile) -> Vec<usize> {
    // The extra byte spreads empty samples too.
    let weight = |&entry: &Entry| u128::from(1 + cover.packet_bytes(entry, sizes));
    let total: u128 = cover.entries.iter().map(weight).sum();
    let (mut bounds, mut sent) = (Vec::new(), 0);
    for (index, entry) in cover.entries.iter().enumerate() {
        bounds.resize(1 + (sent * u128::from(SEGMENTS) / total) as usize, index);
        sent += weight(entry);
    }
    bounds.resize(1 + SEGMENTS as usize, cover.entries.len());
    bounds
}
