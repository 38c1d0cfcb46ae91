//! The shuffle that draws a fresh uniform permutation of the corpus for every epoch.

use crate::{
    Epoch, JobSpec, Key, Membership, Permutation, SampleId, WorkerIx,
    seats::{Seats, Stratum},
};

pub(crate) struct Independent {
    key: Key,
    samples: u32,
    seats: Seats,
}

impl Independent {
    pub fn new(spec: &JobSpec, members: &Membership) -> Self {
        let samples = spec.sizes.samples();
        let seats = Seats::new(spec.seed, members, [Stratum { seats: 0..samples, phases: 1 }]);
        Self { key: Key::new(spec.seed, "independent"), samples, seats }
    }

    pub fn owner(&self, epoch: Epoch, sample: SampleId) -> WorkerIx {
        self.seats.worker(self.seating(epoch).forward(sample))
    }

    /// Deals the samples to the workers as evenly and as stably as an epoch does, but by any key.
    pub fn deal(&self, key: Key) -> impl Fn(SampleId) -> WorkerIx {
        let seating = Permutation::new(key, self.samples);
        move |sample| self.seats.worker(seating.forward(sample))
    }

    /// The worker's slice, in no particular order.
    pub fn samples(&self, epoch: Epoch, worker: WorkerIx) -> impl Iterator<Item = SampleId> {
        let seating = self.seating(epoch);
        self.seats.of(worker).map(move |seat| seating.inverse(seat))
    }

    fn seating(&self, epoch: Epoch) -> Permutation {
        Permutation::new(self.key.with(epoch), self.samples)
    }
}
