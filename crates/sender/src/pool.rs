//! The work that a sender does beside its event loop.

use reshuffle_samples::Corpus;
use reshuffle_wire::{
    repair::ParityTask,
    voucher::{Claim, Verdict, VoucherKey},
};

use super::{batch::Batch, encode::Encoder, file_order::SurveyTask, planner::PlanTask, transport::FetchId};

pub enum Task {
    Plan(Box<PlanTask>),
    Encode(Box<Batch>),
    CheckLabels(Box<LabelCheckTask>),
    Parity(Box<ParityTask>),
    Survey(Box<SurveyTask>),
}

impl Task {
    /// Does the work on this thread.
    pub fn run(&mut self, encoder: &mut Encoder) {
        match self {
            Self::Plan(task) => task.run(),
            Self::Encode(batch) => encoder.advance(batch),
            Self::CheckLabels(task) => task.run(encoder.corpus()),
            Self::Parity(task) => task.run(),
            Self::Survey(task) => task.run(),
        }
    }
}

/// Judges what a worker's peers have said of their samples.
pub struct LabelCheckTask {
    pub(super) id: FetchId,
    pub(super) key: VoucherKey,
    pub(super) claims: Vec<Claim>,
    pub(super) verdict: Option<Verdict>,
}

impl LabelCheckTask {
    /// If a label cannot be read, its worker fetches the sample, which brings the error to light.
    fn run(&mut self, corpus: &dyn Corpus) {
        self.verdict = Some(self.key.judge(&self.claims, |sample| corpus.label(sample).ok()));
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

    /// As [`Encoder::can_send`].
    fn can_send(&self) -> bool {
        false
    }

    fn submit(&mut self, task: Task);

    fn finished(&mut self) -> Option<Task>;
}
