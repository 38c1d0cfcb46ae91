//! The work that a sender does beside its event loop.

use super::{
    encode::{Batch, Encoder},
    fingerprints::FingerprintTask,
    planner::PlanTask,
};

pub enum Task {
    Plan(Box<PlanTask>),
    Encode(Box<Batch>),
    Fingerprint(Box<FingerprintTask>),
}

impl Task {
    /// Does the work on this thread.
    pub fn run(&mut self, encoder: &mut Encoder) {
        match self {
            Self::Plan(task) => task.run(),
            Self::Encode(batch) => encoder.advance(batch),
            Self::Fingerprint(task) => task.run(encoder.corpus()),
        }
    }
}

/// Runs tasks somewhere, and hands each back when it is done, in any order.
pub trait TaskPool {
    /// How many batches are worth having under way.
    fn width(&self) -> usize;

    /// How far to run ahead of the link, even beyond that width, because reads are slow to come.
    fn lead_bytes(&self) -> u64 {
        0
    }

    fn submit(&mut self, task: Task);

    fn finished(&mut self) -> Option<Task>;
}
