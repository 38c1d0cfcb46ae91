//! Samples that fetches keep failing to bring, perhaps because no sender can read them.
//!
//! They wait apart, and take turns with the other samples to fetch. So they hold up none of those, and are not held up.

use std::collections::{BTreeSet, VecDeque};

use reshuffle_plan::SampleId;

#[derive(Default)]
pub struct RetryQueue {
    /// The one that failed longest ago comes first.
    order: VecDeque<SampleId>,
    members: BTreeSet<SampleId>,
}

impl RetryQueue {
    pub fn contains(&self, sample: SampleId) -> bool {
        self.members.contains(&sample)
    }

    pub fn push(&mut self, sample: SampleId) {
        if self.members.insert(sample) {
            self.order.push_back(sample);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = SampleId> {
        self.order.iter().copied()
    }

    pub fn retain(&mut self, keeps: impl Fn(SampleId) -> bool) {
        self.order.retain(|&sample| keeps(sample) || !self.members.remove(&sample));
    }
}
