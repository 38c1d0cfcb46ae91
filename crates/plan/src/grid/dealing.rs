//! Which worker has which readers. Nothing else in the grid knows the membership.

use super::Reader;
use crate::{
    JobSpec, Membership, WorkerIx,
    seats::{Seats, Stratum},
};

/// The workers' numbers of readers differ by one at most, and [few move](crate::seats) when a name comes or goes.
#[derive(Clone, Debug)]
pub struct Dealing {
    workers: Vec<WorkerIx>,
    readers: Vec<Vec<Reader>>,
}

impl Dealing {
    /// The job must have readers.
    pub fn new(spec: &JobSpec, members: &Membership) -> Self {
        let all = 0..spec.grid.as_ref().expect("the job has readers").readers;
        let seats = Seats::new(spec.seed, members, [Stratum::uncut(all.clone(), 1)]);
        let workers = Vec::from_iter(all.map(|reader| seats.worker(reader)));
        let mut readers = vec![Vec::new(); members.count() as usize];
        for (reader, &worker) in (0..).zip(&workers) {
            readers[worker as usize].push(reader);
        }
        Self { workers, readers }
    }

    pub fn worker(&self, reader: Reader) -> WorkerIx {
        self.workers[reader as usize]
    }

    /// In rising order.
    pub fn readers(&self, worker: WorkerIx) -> &[Reader] {
        &self.readers[worker as usize]
    }
}
