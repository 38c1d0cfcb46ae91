//! Turning to the plan that will follow the goal's release, before that is made.
//!
//! That plan pins the goal's slice, as it would for trainers. Nothing else changes: the release, the lease and the coming
//! slice are still the master's. Any other directive than the one that was foreseen takes a new plan.

use reshuffle_marks::mark;
use reshuffle_node::Time;
use reshuffle_plan::{DiskPlan, Share, Stream};
use reshuffle_wire::{control::Release, local::Lease};

use super::{EpochState, InHand, Phase, Slice};
use crate::{
    cache::SampleCache,
    tasks::{ComingSlice, DiskPool, PlanTask, Preview, PreviewTask, SlicePlan, Target, Task},
};

pub(super) struct Ahead {
    /// What the release will make the target.
    pub target: Target,
    /// The goal's slice.
    pub slice: SlicePlan,
    pub ready: ReadySlice,
    /// Whether the cache follows the plan yet.
    pub has_turned: bool,
    /// The coming slice of that plan.
    pub next_slice: Option<ComingSlice>,
}

/// What was reported of the goal's slice.
#[derive(Clone, Copy)]
pub struct ReadySlice {
    pub samples: u32,
    pub moved_bytes: u64,
    /// See [`SampleCache::first_expiry`].
    pub expires_at: Option<Time>,
}

impl EpochState {
    pub fn is_ahead(&self) -> bool {
        self.ahead.is_some()
    }

    /// The target that the goal's release will bring, and the goal's slice. Absent unless a step leads on from there, and
    /// trainers have let go of the last slice.
    fn target_ahead(&self) -> Option<(Target, &SlicePlan)> {
        let (base, coming) = self.target.as_ref().zip(self.coming_slice.as_ref())?;
        let Some((portion, Stream::Step)) = &base.goal else { return None };
        let is_plain = portion.checkpoint.is_none()
            && self.spec.rounds() == 1
            && !self.spec.has_dropped_since(self.job.serial())
            && matches!((&self.in_hand, &self.phase, &self.ahead), (InHand::Nothing, Phase::InEffect, None));
        let next = portion.epoch.checked_add(1).filter(|_| is_plain)?;
        let (serial, members) = (self.job.serial() + 1, base.members.clone());
        let release = Some(Release { serial, epoch: portion.epoch, checkpoint: None, members });
        let (readable, origin, goal) = (release.clone(), release.clone(), Some((next.into(), Stream::Step)));
        Some((Target { readable, origin, release, goal, ..base.clone() }, &coming.plan))
    }

    /// Has that target's plan [previewed](PreviewTask), if the memory holds two plans.
    pub fn begin_preview(&mut self, cache: &SampleCache, pool: &mut dyn DiskPool) {
        let plan_bytes = self.spec.worker_memory_bytes(self.job.roster.members.count(), Stream::Step);
        let ahead = self.target_ahead().filter(|_| self.memory.admit(plan_bytes.saturating_mul(2)).is_ok());
        let Some((target, slice)) = ahead.map(|(target, slice)| (target, slice.clone())) else { return };
        let Some(planner) = self.planner.take() else { return };
        let held = cache.plan().held_once_complete();
        let plan = PlanTask {
            held: held.iter().map(|&(record, _)| record).collect(),
            released: Some(slice),
            ..self.bare_plan_task(target, planner)
        };
        let most_budget_bytes = cache.plan().budget_bytes();
        pool.submit(Task::Preview(Box::new(PreviewTask { plan, held, most_budget_bytes })));
    }

    /// Returns the plan, unless it is out of date.
    pub fn finish_preview(&mut self, preview: Preview) -> Option<DiskPlan> {
        self.planner = Some(preview.planner);
        preview.plan.filter(|_| self.target_ahead().is_some_and(|(target, _)| target == preview.target))
    }

    /// Begins the plan for that target. The goal's slice must be ready, and trainers must have asked for it. Returns
    /// whether it did.
    pub fn turn_ahead(&mut self, ready: ReadySlice) -> bool {
        let Some((target, slice)) = self.target_ahead() else { return false };
        self.ahead = Some(Ahead { target, slice: slice.clone(), ready, has_turned: false, next_slice: None });
        self.phase = Phase::Due;
        true
    }

    /// While the worker is ahead: the goal's slice, and whether a release may count on it just now.
    pub fn slice_ahead_of_its_release(&self, cache: &SampleCache) -> Option<(ReadySlice, bool)> {
        let ahead = self.ahead.as_ref()?;
        let is_settled = if ahead.has_turned { cache.has_no_doubts() } else { cache.is_ready() };
        Some((ahead.ready, is_settled && self.can_stay_ahead(cache)))
    }

    /// Whether the worker is ahead, and some hash of the goal's slice has since expired.
    pub fn is_ahead_on_old_hashes(&self, now: Time) -> bool {
        self.ahead.as_ref().and_then(|ahead| ahead.ready.expires_at).is_some_and(|at| now >= at)
    }

    /// Whether none of the goal's slice has been lost, and the disk will do for the next.
    pub fn can_stay_ahead(&self, cache: &SampleCache) -> bool {
        let Some(ahead) = &self.ahead else { return false };
        let plan = cache.plan();
        let is_whole = if ahead.has_turned {
            plan.held_pinned_samples() == ahead.ready.samples
        } else {
            plan.is_complete()
        };
        is_whole
            && plan.holds_the_validation_part()
            && self.shortfall.is_none()
            && self.late_shortfall(cache).is_none()
    }

    /// A disk that has been ahead has given side information up for samples of the next step, so it keeps those. It
    /// shows by having all of the goal's slice. XORs of dropped samples go only if the plan that follows the drop frees them.
    pub(super) fn keeping_what_came_ahead(&self, share: Share, cache: &SampleCache) -> Share {
        let may_have_been_ahead = self.was_ahead_after == self.job.serial()
            && !self.is_ahead()
            && (share.stream, self.spec.rounds()) == (Stream::Step, 1)
            && !self.spec.has_dropped_since(self.job.serial())
            && self.is_member()
            && share.slice().all(|sample| cache.plan().holds(sample));
        if may_have_been_ahead { share.also_keeping(cache.plan().held()) } else { share }
    }

    /// Plans for the goal again. What else comes of the next stream is lost.
    pub fn turn_back(&mut self) {
        if self.ahead.take().is_some() {
            mark!("a worker turns back to the goal");
            self.slice = Slice::Unplanned(self.leased().map(|(_, lease)| lease));
            (self.shortfall, self.was_ahead_after) = (None, self.job.serial());
            self.plan_anew();
        }
    }

    /// The release has come as foreseen, so the plan stands. If the cache has yet to follow it, that goes as ever.
    pub(super) fn catch_up_with(&mut self, ahead: Ahead, lease: Option<Lease>) {
        mark!("a release finds a worker on its way to the next plan", !ahead.has_turned);
        if let Some(lease) = lease.filter(|_| ahead.has_turned) {
            mark!("a release finds a worker at the next plan");
            (self.slice, self.coming_slice) = (Slice::Known { lease, plan: ahead.slice }, ahead.next_slice);
        }
    }
}
