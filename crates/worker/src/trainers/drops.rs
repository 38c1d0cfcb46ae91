//! Which samples of the released slice have been dropped, also since its release.

use std::sync::Arc;

use reshuffle_plan::{
    Epoch,
    grid::{ChangeSummary, DroppedCells, GridSpec, OrderKey},
};
use reshuffle_wire::local::Lease;

use crate::{epoch::EpochState, tasks::SlicePlan};

/// It takes a pass over the slice to find them, so each rank and loader process gets the same answer.
#[derive(Default)]
pub struct KnownDrops {
    /// The slice's lease and the roster's version, which each removal raises.
    of: Option<(Lease, u64)>,
    cells: DroppedCells,
    withdrawn_positions: Vec<usize>,
    pub changes: KnownChanges,
}

/// The summary of the job's changes, which takes a pass over all dropped samples to make.
#[derive(Default)]
pub struct KnownChanges {
    /// The roster's version, the changed samples and the order.
    of: Option<(u64, u64, Option<OrderKey>)>,
    pub summary: ChangeSummary,
    /// The summary's, for the lease file.
    pub stamp: Arc<str>,
}

impl KnownChanges {
    /// Brings it up to date.
    pub fn of(&mut self, state: &EpochState) -> &Self {
        let of = (
            state.job.roster.version,
            state.spec.changed_samples(),
            state.spec.grid.as_ref().map(GridSpec::order_key),
        );
        if self.of.replace(of.clone()) != Some(of) {
            self.summary = ChangeSummary::of(&state.spec);
            self.stamp = self.summary.stamp.as_str().into();
        }
        self
    }
}

impl KnownDrops {
    /// Brings it up to date for this slice.
    pub fn of(&mut self, lease: Lease, epoch: Epoch, plan: &SlicePlan, state: &EpochState) -> &Self {
        let of = (lease, state.job.roster.version);
        if let Some(table) = plan.steps.as_ref().filter(|_| self.of.replace(of) != Some(of)) {
            self.cells = plan.dropped.up_to(&state.spec, epoch, table, &plan.samples);
            self.withdrawn_positions = self.cells.withdrawn_positions(table);
        }
        self
    }

    pub fn cells(&self) -> DroppedCells {
        self.cells.clone()
    }

    /// The positions that a trainer which asks now leaves out, in order.
    pub fn withdrawn_positions(&self) -> &[usize] {
        &self.withdrawn_positions
    }
}
