//! The rest of an epoch: what a checkpoint has left untrained, divided among a new membership.
//!
//! | module | knows |
//! |---|---|
//! | `checkpoint` | how far training had come, as a short text |
//! | `division` | who takes which positions of the slices that the epoch began with |
//! | this one | which samples those are |
//!
//! See journal/elastic-resume.md.

mod checkpoint;
mod division;

use std::collections::{BTreeMap, BTreeSet};

pub use self::checkpoint::{Checkpoint, CheckpointError, CheckpointId, Portion, PortionId};
use self::division::Division;
use crate::{Epoch, JobSpec, Membership, SampleId, Scheme, WorkerIx, in_training_order, scheme};

/// The most samples that are worked out at once, which bounds the memory.
const SAMPLES_A_PASS: u32 = 1 << 25;

/// The rest of one epoch under one membership. It depends on nothing but the job and the arguments of [`Self::new`].
pub struct Rest {
    spec: JobSpec,
    epoch: Epoch,
    /// The members with whom the epoch began, and their scheme.
    first_members: Membership,
    scheme: Box<dyn Scheme>,
    division: Division,
    pads: bool,
}

impl Rest {
    pub fn new(spec: &JobSpec, epoch: Epoch, checkpoint: &Checkpoint, members: &Membership) -> Self {
        let first_members = checkpoint.first_members();
        let scheme = scheme(spec, &first_members);
        let mut division = Division::whole(&first_members, &scheme.slice_lengths());
        for (stage_members, trained) in checkpoint.stages() {
            division = division.among(&stage_members);
            division.skip(&trained);
        }
        let (division, pads) = (division.among(members), checkpoint.pads());
        Self { spec: spec.clone(), epoch, first_members, scheme, division, pads }
    }

    /// How many samples are left, over all members. Their slices differ by at most one.
    pub fn samples(&self) -> u32 {
        self.division.samples()
    }

    /// Whether the worker's slice is just one sample of another's, since there were too few to go round.
    pub fn is_padding(&self, worker: WorkerIx) -> bool {
        self.pads && self.division.runs(worker).next().is_none() && self.samples() > 0
    }

    /// The worker's slice in training order: what it had left itself, and then what it takes over.
    pub fn slice(&mut self, worker: WorkerIx) -> Vec<SampleId> {
        let runs = if self.is_padding(worker) {
            Vec::from_iter(self.division.first_sample())
        } else {
            self.division.runs(worker).cloned().collect()
        };
        let origins = Vec::from_iter(BTreeSet::from_iter(runs.iter().map(|run| run.origin)));
        let slice_samples = self.spec.sizes.narrow_samples().div_ceil(self.first_members.count());
        let mut samples = vec![Vec::new(); runs.len()];
        for origins in origins.chunks((SAMPLES_A_PASS / slice_samples).max(1) as usize) {
            let slices = self.first_slices(origins);
            for (run, samples) in runs.iter().zip(&mut samples) {
                if let Some(slice) = slices.get(&run.origin) {
                    samples.extend(run.positions.clone().map(|position| slice[position as usize]));
                }
            }
        }
        samples.concat()
    }

    /// The slices with which these workers began the epoch, in training order.
    fn first_slices(&mut self, workers: &[WorkerIx]) -> BTreeMap<WorkerIx, Vec<SampleId>> {
        let (slices, lengths) = (self.scheme.slices(self.epoch, workers), self.scheme.slice_lengths());
        let mut later = &slices[..];
        let ordered = workers.iter().map(|&worker| {
            let slice = later.split_off(..lengths[worker as usize] as usize).expect("each has its length");
            let name = &self.first_members.names()[worker as usize];
            (worker, in_training_order(slice.to_vec(), &self.spec, self.epoch, name))
        });
        ordered.collect()
    }
}
