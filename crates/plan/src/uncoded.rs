//! The baseline: no side information, and every sample that changes owner is sent plain.

use crate::{
    Arrival, Epoch, Group, Holding, JobSpec, Membership, SampleId, Scheme, WorkerIx,
    independent::IndependentShuffle, segments::Segments,
};

pub(crate) struct Uncoded {
    shuffle: IndependentShuffle,
    segments: Segments,
}

impl Uncoded {
    pub fn new(spec: &JobSpec, members: &Membership) -> Self {
        Self { shuffle: IndependentShuffle::new(spec, members), segments: Segments::new(&spec.sizes) }
    }
}

impl Scheme for Uncoded {
    fn slice_lengths(&self) -> Vec<u32> {
        self.shuffle.slice_lengths()
    }

    fn owners(&mut self, epoch: Epoch, samples: &[SampleId]) -> Vec<WorkerIx> {
        self.shuffle.owners(epoch, samples)
    }

    fn holdings(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<Holding> {
        self.shuffle.samples(epoch, worker).map(|sample| Holding::of(sample, Some(0))).collect()
    }

    fn arrivals(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<Arrival> {
        let Some(before) = epoch.checked_sub(1) else { return Vec::new() };
        self.shuffle
            .samples(epoch, worker)
            .filter(|&sample| self.shuffle.owner(before, sample) != worker)
            .map(|sample| Arrival::plain(self.segments.of(sample), sample.into()))
            .collect()
    }

    fn groups(&mut self, epoch: Epoch, segment: u32, emit: &mut dyn FnMut(&Group)) {
        let Some(before) = epoch.checked_sub(1) else { return };
        for sample in self.segments.samples(segment) {
            let owner = self.shuffle.owner(epoch, sample);
            if owner != self.shuffle.owner(before, sample) {
                emit(&Group::plain(sample.into(), [owner]));
            }
        }
    }

    fn holders(&mut self, epoch: Epoch, segment: u32, emit: &mut dyn FnMut(SampleId, &[WorkerIx])) {
        for sample in self.segments.samples(segment) {
            emit(sample.into(), &[self.shuffle.owner(epoch, sample)]);
        }
    }
}
