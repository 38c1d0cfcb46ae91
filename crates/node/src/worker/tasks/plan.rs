//! Working out this worker's part in an epoch from the seed. Late in a job a new planner takes seconds for that.

use std::sync::Arc;

use reshuffle_plan::{Epoch, JobSpec, Membership, SampleId, Scheme, Share, Stream};
use reshuffle_wire::control::Release;

use crate::Memory;

/// All that a plan depends on. A new master that sets the same target again disturbs nothing.
#[derive(Clone, Debug, PartialEq)]
pub struct Target {
    pub release: Option<Release>,
    pub members: Membership,
    pub goal: Option<(Epoch, Stream)>,
}

/// The scheme of the last membership that was planned for. It remembers where it was, so the next epoch is quick.
#[derive(Default)]
pub struct Planner(Option<(Membership, Box<dyn Scheme>)>);

pub struct PlanTask {
    pub spec: JobSpec,
    pub worker: String,
    pub memory: Memory,
    pub target: Target,
    pub planner: Planner,
    /// This worker's slice of the target's release, if that has been worked out before.
    pub released: Option<Arc<[SampleId]>>,
}

pub struct PlanOutcome {
    pub planner: Planner,
    pub plan: EpochPlan,
}

pub struct EpochPlan {
    /// This worker's slice of the release, in training order. Absent if it has none.
    pub released: Option<Arc<[SampleId]>>,
    /// Its part in the stream towards the goal; or why it cannot take part, and the remedy.
    pub share: Result<Share, String>,
    /// The samples of the coming slice that are not in the released one.
    pub newcomers: Vec<SampleId>,
}

impl PlanTask {
    pub fn run(mut self) -> PlanOutcome {
        let released = self.released.take().or_else(|| self.released_slice());
        let share = self.share();
        let mut ours = released.as_deref().unwrap_or_default().to_vec();
        ours.sort_unstable();
        let coming = share.iter().flat_map(Share::slice);
        let newcomers = coming.filter(|sample| ours.binary_search(sample).is_err()).collect();
        PlanOutcome { planner: self.planner, plan: EpochPlan { released, share, newcomers } }
    }

    fn released_slice(&mut self) -> Option<Arc<[SampleId]>> {
        let Release { epoch, members, .. } = self.target.release.as_ref()?;
        let worker = members.index_of(&self.worker)?;
        self.check_memory(members, Stream::Step).ok()?;
        let scheme = self.planner.scheme_for(&self.spec, members);
        Some(reshuffle_plan::slice(scheme, &self.spec, members, *epoch, worker).into())
    }

    fn share(&mut self) -> Result<Share, String> {
        let Target { release, members, goal } = &self.target;
        if let Some(release) = release {
            self.check_memory(&release.members, Stream::Step)?;
        }
        let (Some((epoch, stream)), Some(worker)) = (*goal, members.index_of(&self.worker)) else {
            return Ok(Share::NONE);
        };
        self.check_memory(members, stream)?;
        let scheme = self.planner.scheme_for(&self.spec, members);
        Ok(Share::new(scheme, stream, epoch, worker, self.spec.sizes.samples()))
    }

    fn check_memory(&self, members: &Membership, stream: Stream) -> Result<(), String> {
        let needed_bytes = self.spec.worker_memory_bytes(members.count(), stream);
        if members.contains(&self.worker) { self.memory.admit(needed_bytes) } else { Ok(()) }
    }
}

impl Planner {
    fn scheme_for(&mut self, spec: &JobSpec, members: &Membership) -> &mut dyn Scheme {
        self.0.take_if(|(built_for, _)| built_for != members);
        &mut *self.0.get_or_insert_with(|| (members.clone(), reshuffle_plan::scheme(spec, members))).1
    }
}
