//! Keeps the worker's part of the validation split, on top of a budget that follows the slice.
//!
//! It is fetched like any sample that no stream offers. Only a disk that cannot hold it beside the slice that
//! trainers read ever gives it up.

use super::{
    accounts::DiskPlan,
    entry::{Entry, Place},
};

/// Sizes are lower bounds until the samples have arrived.
#[derive(Clone, Copy, Default)]
pub(super) struct ValidationTotals {
    pub bytes: u64,
    pub missing_bytes: u64,
    pub missing_samples: u32,
}

impl ValidationTotals {
    pub fn of<'a>(entries: impl Iterator<Item = &'a Entry>) -> Self {
        let mut totals = Self::default();
        entries.for_each(|entry| totals.add(entry));
        totals
    }

    pub fn replace(&mut self, before: &Entry, after: &Entry) {
        let gone = Self::of([before].into_iter());
        self.bytes -= gone.bytes;
        self.missing_bytes -= gone.missing_bytes;
        self.missing_samples -= gone.missing_samples;
        self.add(after);
    }

    fn add(&mut self, entry: &Entry) {
        if entry.place == Place::Validation {
            self.bytes += entry.size;
            self.missing_bytes += if entry.held { 0 } else { entry.size };
            self.missing_samples += u32::from(!entry.held);
        }
    }
}

impl DiskPlan {
    /// The budget, with a slice of this size.
    pub(super) fn budget_with(&self, slice_bytes: u64) -> u64 {
        self.budget.bytes(slice_bytes.saturating_add(self.validation.bytes))
    }

    /// Whether the part fits beside what trainers still read. If not, to fetch it would be in vain.
    pub(super) fn validation_fits(&self) -> bool {
        self.pinned_bytes.saturating_add(self.validation.bytes) <= self.limit()
    }
}
