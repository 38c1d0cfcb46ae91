//! The disk plan that a worker which is behind will turn to, worked out as if its backlog had come.
//!
//! No cache follows it. It only tells what the next stream should bring, and how much of that will fit.

use reshuffle_plan::{DiskPlan, RecordId, Share};

use super::plan::{PlanTask, Planner, SlicePlan, Target};

pub struct PreviewTask {
    /// Its `released` is the goal's slice.
    pub(crate) plan: PlanTask,
    /// What the disk will hold, with sizes, in ascending order.
    pub(crate) held: Vec<(RecordId, u64)>,
    pub(crate) most_budget_bytes: u64,
}

pub struct Preview {
    pub(crate) planner: Planner,
    pub(crate) target: Target,
    /// Absent if this worker could not take part in that stream.
    pub(crate) plan: Option<DiskPlan>,
}

impl PreviewTask {
    pub(crate) fn run(self) -> Preview {
        let Self { plan: mut task, held, most_budget_bytes } = self;
        let plan = task.share(None).ok().map(|share| {
            let validation = task.validation().iter().flat_map(|part| part.samples.to_vec()).collect();
            let (share, budget) = (Share { validation, ..share }, task.budget());
            let slice = task.released.iter().flat_map(SlicePlan::ascending);
            let mut plan = DiskPlan::new(share, &task.spec.sizes, budget, held, slice, 0);
            plan.cap_the_budget(Some(most_budget_bytes));
            plan
        });
        Preview { planner: task.planner, target: task.target, plan }
    }
}
