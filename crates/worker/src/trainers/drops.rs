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
}

impl KnownDrops {
    pub fn cells(&mut self, lease: Lease, plan: &SlicePlan, state: &EpochState) -> DroppedCells {
        let Some(table) = &plan.steps else { return DroppedCells::default() };
        let of = (lease, state.job.roster.version);
        if self.of.replace(of) != Some(of) {
            self.cells = plan.dropped.up_to(&state.spec, table, &plan.samples);
        }
        self.cells.clone()
    }
}
