//! The work that a sender does beside its event loop.

use reshuffle_plan::{Fingerprint, SampleId};
use reshuffle_samples::Corpus;
use reshuffle_wire::repair::ParityTask;

use super::{batch::Batch, encode::Encoder, planner::PlanTask, transport::FetchId};

pub enum Task {
    Plan(Box<PlanTask>),
    Encode(Box<Batch>),
    Fingerprint(Box<FingerprintTask>),
    Parity(Box<ParityTask>),
}

impl Task {
    /// Does the work on this thread.
    pub fn run(&mut self, encoder: &mut Encoder) {
        match self {
            Self::Plan(task) => task.run(),
            Self::Encode(batch) => encoder.advance(batch),
            Self::Fingerprint(task) => task.run(encoder.corpus()),
            Self::Parity(task) => task.run(),
        }
    }
}

/// Looks up the fingerprints that a worker has asked for.
pub struct FingerprintTask {
    pub(super) id: FetchId,
    pub(super) samples: Vec<SampleId>,
    pub(super) fingerprints: Vec<Fingerprint>,
}

impl FingerprintTask {
    /// A label that cannot be read gets a fingerprint that nothing has. Its worker then fetches the sample, which
    /// brings the error to light.
    fn run(&mut self, corpus: &dyn Corpus) {
        let fingerprint = |&sample| corpus.label(sample).map(|label| label.fingerprint()).unwrap_or_default();
        self.fingerprints = self.samples.iter().map(fingerprint).collect();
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

    /// As [`Encoder::reads_made`]. It shows that a long batch is getting on.
    fn reads_made(&self) -> Option<u64> {
        None
    }

    fn submit(&mut self, task: Task);

    fn finished(&mut self) -> Option<Task>;
}
