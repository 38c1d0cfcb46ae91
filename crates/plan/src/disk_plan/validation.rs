//! Keeps the worker's part of the validation split, on top of a budget that follows the slice.
//!
//! It is fetched like any sample that no stream offers. Only a disk that cannot hold it beside the slice that
//! trainers read ever gives it up.

use super::{entry::Place, plan::DiskPlan};
use crate::RecordId;

impl DiskPlan {
    pub fn holds_the_validation_part(&self) -> bool {
        self.totals().validation_missing_samples == 0
    }

    pub fn is_in_validation_part(&self, record: impl Into<RecordId>) -> bool {
        self.accounts.is(record.into(), |entry| entry.place == Place::Validation)
    }

    pub fn validation_bytes(&self) -> u64 {
        self.totals().validation_bytes
    }

    /// Whether the part fits beside what trainers still read. If not, to fetch it would be in vain.
    pub fn validation_fits(&self) -> bool {
        self.totals().pinned_bytes.saturating_add(self.totals().validation_bytes) <= self.limit()
    }
}
