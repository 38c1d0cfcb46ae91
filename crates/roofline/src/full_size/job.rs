//! The job, and the real worker's part in each epoch as the planner has it.

use std::{collections::HashSet, sync::Arc};

use anyhow::Result;
use reshuffle_plan::{
    Epoch, Group, JobSpec, Membership, SEGMENTS, SampleId, Scheme, SchemeKind, SizeProfile, WorkerIx, bits,
};
use reshuffle_samples::Corpus;

use super::corpus::LazyCorpus;

pub const REAL_WORKER: WorkerIx = 0;
const SPARE: f64 = 2.0;

#[derive(Clone)]
pub struct Job {
    pub spec: JobSpec,
    pub members: Membership,
    pub corpus: Arc<LazyCorpus>,
    pub sample_bytes: u64,
    pub first_epoch: Epoch,
    /// The worker is killed once this epoch is released. One more follows it.
    pub last_steady_epoch: Epoch,
    epochs: Arc<[EpochPlan]>,
}

/// The real worker's slice of one epoch, and the groups that it hears on the way there.
/// The first epoch is sent plain, so it has no groups.
#[derive(Default)]
pub struct EpochPlan {
    /// In training order.
    pub slice: Vec<SampleId>,
    pub groups: u64,
    pub packets: u64,
    /// Samples that it decodes and stores.
    pub stored: u64,
    /// Samples that it must read to decode those.
    pub side_information: u64,
    /// Samples of the slice that arrived in earlier epochs, which it must read back before the release.
    pub read_back: u64,
    /// What each member takes from these same groups, sorted.
    pub wanted_by: Vec<Vec<SampleId>>,
}

impl Job {
    pub fn new(
        workers: u32,
        slice_samples: u32,
        sample_bytes: u64,
        first_epoch: Epoch,
        steady_epochs: u64,
    ) -> Result<Self> {
        let corpus = Arc::new(LazyCorpus::new(sample_bytes as usize));
        let spec = JobSpec {
            seed: 0,
            scheme: SchemeKind::Ring,
            spare: SPARE,
            sizes: SizeProfile::of((workers * slice_samples).into(), |_| sample_bytes),
            corpus: corpus.digest(),
            classes: Default::default(),
            grid: None,
        };
        let members = Membership::numbered(workers as usize)?;
        let mut scheme = reshuffle_plan::scheme(&spec, &members);
        let last_steady_epoch = first_epoch + steady_epochs;
        let epochs = (first_epoch..=last_steady_epoch + 1)
            .map(|epoch| EpochPlan::new(&mut *scheme, &spec, &members, epoch, epoch == first_epoch))
            .collect();
        Ok(Self { spec, members, corpus, sample_bytes, first_epoch, last_steady_epoch, epochs })
    }

    /// `None` for an epoch outside the run.
    pub fn plan(&self, epoch: Epoch) -> Option<&EpochPlan> {
        self.epochs.get(epoch.checked_sub(self.first_epoch)? as usize)
    }

    pub fn steady_plans(&self) -> &[EpochPlan] {
        &self.epochs[1..self.epochs.len() - 1]
    }

    pub fn real_worker_name(&self) -> &str {
        &self.members.names()[REAL_WORKER as usize]
    }

    pub fn slice_bytes(&self) -> u64 {
        self.spec.sizes.bytes() / u64::from(self.members.count())
    }

    /// The worker's default budget.
    pub fn disk_bytes(&self) -> u64 {
        (self.slice_bytes() as f64 * (1.0 + SPARE)) as u64
    }
}

impl EpochPlan {
    fn new(
        scheme: &mut dyn Scheme,
        spec: &JobSpec,
        members: &Membership,
        epoch: Epoch,
        is_first: bool,
    ) -> Self {
        let mut plan = Self {
            slice: reshuffle_plan::slice(scheme, spec, members, epoch, REAL_WORKER),
            wanted_by: vec![Vec::new(); members.count() as usize],
            ..Self::default()
        };
        if is_first {
            return plan;
        }
        for segment in 0..SEGMENTS {
            scheme.groups(epoch, segment, &mut |group| plan.add_if_heard(group));
        }
        for wanted in &mut plan.wanted_by {
            wanted.sort_unstable();
        }
        let arriving: HashSet<_> = plan.wanted_by[REAL_WORKER as usize].iter().collect();
        plan.stored = arriving.len() as u64;
        plan.read_back = plan.slice.iter().filter(|sample| !arriving.contains(sample)).count() as u64;
        plan.side_information =
            scheme.arrivals(epoch, REAL_WORKER).iter().map(|arrival| arrival.uses.len() as u64).sum();
        plan
    }

    fn add_if_heard(&mut self, group: &Group) {
        if group.receivers.iter().all(|receiver| receiver.worker != REAL_WORKER) {
            return;
        }
        self.groups += 1;
        self.packets += group.packets.len() as u64;
        for receiver in &group.receivers {
            self.wanted_by[receiver.worker as usize]
                .extend(bits(receiver.wants).map(|bit| group.samples[bit]));
        }
    }
}
