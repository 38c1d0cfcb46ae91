//! The shuffle that draws a fresh uniform permutation of the corpus for every epoch.

use crate::{
    Epoch, JobSpec, Membership, NarrowId, Permutation, RandomKey, SampleId, WorkerIx,
    seats::{Seats, Stratum},
};

pub(crate) struct IndependentShuffle {
    key: RandomKey,
    samples: u32,
    seats: Seats,
}

impl IndependentShuffle {
    pub fn new(spec: &JobSpec, members: &Membership) -> Self {
        let samples = spec.sizes.narrow_samples();
        let seats = Seats::new(spec.seed, members, [Stratum::uncut(0..samples, 1)]);
        Self { key: RandomKey::new(spec.seed, "independent"), samples, seats }
    }

    pub fn owner(&self, epoch: Epoch, sample: NarrowId) -> WorkerIx {
        self.seats.worker(self.seating(epoch).forward(sample))
    }

    /// As [`Self::owner`] of each, but quicker.
    pub fn owners(&self, epoch: Epoch, samples: &[SampleId]) -> Vec<WorkerIx> {
        let mut seats = Vec::from_iter(samples.iter().map(|sample| sample.0 as NarrowId));
        self.seating(epoch).forward_each(&mut seats);
        seats.into_iter().map(|seat| self.seats.worker(seat)).collect()
    }

    /// The worker in each seat. With it, a table of the whole corpus takes one lookup a sample.
    pub fn seat_table(&self) -> Vec<u16> {
        (0..self.samples).map(|seat| self.seats.worker(seat) as u16).collect()
    }

    pub fn slice_lengths(&self) -> Vec<u32> {
        self.seats.counts().to_vec()
    }

    /// The worker's slice, in no particular order.
    pub fn samples(&self, epoch: Epoch, worker: WorkerIx) -> impl Iterator<Item = NarrowId> {
        let mut samples = Vec::from_iter(self.seats.of(worker));
        self.seating(epoch).inverse_each(&mut samples);
        samples.into_iter()
    }

    /// The epoch's permutation from samples to seats.
    pub fn seating(&self, epoch: Epoch) -> Permutation {
        Permutation::new(self.key.with(epoch), self.samples)
    }
}
