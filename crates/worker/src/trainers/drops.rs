//! Which samples of the released slice have been dropped, also since its release.

use reshuffle_plan::grid::DroppedCells;
use reshuffle_wire::local::Lease;

use crate::{epoch::EpochState, tasks::SlicePlan};

/// It takes a pass over the slice to find them, so each rank and loader process gets the same answer.
#[derive(Default)]
pub struct KnownDrops {
    /// The slice's lease and the roster's version, which each removal raises.
    of: Option<(Lease, u64)>,
    cells: DroppedCells,
    withdrawn_positions: Vec<usize>,
}

impl KnownDrops {
    /// Brings it up to date for this slice.
    pub fn of(&mut self, lease: Lease, plan: &SlicePlan, state: &EpochState) -> &Self {
        let of = (lease, state.job.roster.version);
        if let Some(table) = plan.steps.as_ref().filter(|_| self.of.replace(of) != Some(of)) {
            self.cells = plan.dropped.up_to(&state.spec, table, &plan.samples);
            self.withdrawn_positions = self.cells.withdrawn_positions(table);
        }
        self
    }

    pub fn cells(&self) -> DroppedCells {
        self.cells.clone()
    }

    /// Those that a trainer which asks now leaves out, in order.
    pub fn withdrawn_positions(&self) -> &[usize] {
        &self.withdrawn_positions
    }
}
