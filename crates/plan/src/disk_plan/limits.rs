//! The two limits on what is held: the budget, which may follow the slices, and the length of the data file.

use super::{budget::Budget, totals::Totals};

pub(super) struct Limits {
    pub budget: Budget,
    /// See [`DiskPlan::cap_the_budget`](super::DiskPlan::cap_the_budget).
    pub most_budget_bytes: u64,
    pub capacity_bytes: u64,
    /// The size of the slice that trainers read. It is a lower bound if samples were lost before their size was known.
    pub outgoing_bytes: u64,
    has_rounds: bool,
}

impl Limits {
    pub fn new(budget: Budget, outgoing_bytes: u64, has_rounds: bool) -> Self {
        Self { budget, most_budget_bytes: u64::MAX, capacity_bytes: u64::MAX, outgoing_bytes, has_rounds }
    }

    /// The budget in bytes, if the coming slice and the validation part weigh so much.
    pub fn budget_bytes_with(&self, incoming_bytes: u64, validation_bytes: u64) -> u64 {
        self.budget.bytes_with(self.outgoing_bytes, incoming_bytes, validation_bytes)
    }

    /// A sample that trainers wait for has proved to be of this size, which `totals` count already.
    pub fn learn_pinned_size(&mut self, size: u64, totals: &Totals) {
        if !self.has_rounds {
            self.outgoing_bytes = self.outgoing_bytes.max(totals.pinned_bytes);
        } else if let Budget::Rounds { bytes, .. } = &mut self.budget {
            // With rounds it must hold any one sample, but not all that trainers ask for, which may be their slice.
            *bytes = size.max(*bytes);
        }
    }
}
