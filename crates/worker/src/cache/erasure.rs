//! Getting the bytes of dropped samples off the disk. To free a record only lets its room be used again.

use std::mem;

use reshuffle_plan::{JobSpec, RecordId};

use super::SampleCache;

#[derive(Default)]
pub struct Erasure {
    /// How many of the job's removals this process has carried out. It cannot know what earlier ones did.
    removals: usize,
    is_due: bool,
    is_under_way: bool,
}

impl Erasure {
    /// Whether the next write is to overwrite all free room. No other may be under way.
    pub fn take_due(&mut self) -> bool {
        self.is_under_way = mem::take(&mut self.is_due);
        self.is_under_way
    }

    pub fn note_failed_write(&mut self) {
        self.is_due |= self.is_under_way;
    }
}

impl SampleCache {
    /// Before a new plan: learns the sizes of added samples, and removes those that the release which trainers read
    /// was made without. No plan has a use for an XOR of one, so that goes too.
    pub fn follow_the_corpus(&mut self, spec: &JobSpec, readable_serial: u64) {
        self.contents.sizes.clone_from(&spec.sizes);
        let spec = spec.as_of(readable_serial);
        let Some(grid) = &spec.grid else { return };
        let dropped = grid.dropped().map(RecordId::from);
        let held = Vec::from_iter(dropped.filter(|&record| self.store().size_of(record).is_some()));
        self.contents.lose(&held);
        let carried_out = mem::replace(&mut self.erasure.removals, grid.removals.len());
        self.erasure.is_due |= carried_out < grid.removals.len() || !held.is_empty();
    }
}
