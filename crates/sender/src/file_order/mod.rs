//! Sending a first epoch in the order in which the corpus lies in its files, so that an object store is read once, in
//! large ranges, and a sender that has copies sends from its own. See journal/a-first-pass-in-file-order.md.
//!
//! | module | knows |
//! |---|---|
//! | this one | when to look at the shards, and what to offer the master |
//! | `line_up` | which shards make up each segment |
//! | `sample_lists` | which samples those hold |
//! | `batches` | which of them are read in one request |
//! | `recent_reads` | what need not be read again after a new goal |

mod batches;
mod line_up;
mod recent_reads;
mod sample_lists;

use std::{sync::Arc, time::Duration};

use reshuffle_node::{Time, machine::ms};
use reshuffle_samples::{Corpus, ShardedCorpus};

pub use self::{batches::cut_into_batches, line_up::LineUp, sample_lists::SampleLists};
use super::pool::{Task, TaskPool};

/// How often to look whether the sources that were added to the job have been opened.
const LOOK_AGAIN_AFTER: Duration = ms(50);
/// A survey that is repeated while copies are made is followed by a pause of so many times its length.
const PAUSES_A_SURVEY: u32 = 10;

/// Lines the shards up, beside the event loop, since that looks at the disk for each.
pub struct SurveyTask {
    corpus: Arc<dyn ShardedCorpus>,
    line_up: Option<LineUp>,
}

impl SurveyTask {
    pub fn run(&mut self) {
        self.line_up = LineUp::of(self.corpus.clone());
    }
}

/// Keeps this sender's line-up up to date.
#[derive(Default)]
pub struct Surveyor {
    corpus: Option<Arc<dyn Corpus>>,
    line_up: Option<Arc<LineUp>>,
    /// How many training samples the job has. Absent unless workers pass samples on, as no other stream goes in file order.
    job_samples: Option<u64>,
    due_at: Option<Time>,
    is_running: bool,
    /// The corpus has yet to open sources that were added to the job.
    awaits_additions: bool,
    /// Copies are being made before any goal, and the master waits to hear that they are whole.
    pub awaits_copies: bool,
    began_at: Time,
}

impl Surveyor {
    pub fn new(corpus: Arc<dyn Corpus>) -> Self {
        Self { corpus: Some(corpus), ..Self::default() }
    }

    pub fn welcomed(&mut self, job_samples: Option<u64>) {
        (self.job_samples, self.awaits_additions) = (job_samples, false);
        self.look_again();
    }

    /// Copies may have been made or lost since the last survey.
    pub fn look_again(&mut self) {
        self.due_at = Some(Time::ZERO);
    }

    /// Offers no file order until the next welcome.
    pub fn withdraw(&mut self) {
        self.job_samples = None;
    }

    /// Absent unless it has all of the job's samples.
    pub fn line_up(&self) -> Option<&Arc<LineUp>> {
        self.line_up.as_ref().filter(|it| self.job_samples.is_some_and(|all| it.corpus.samples() >= all))
    }

    /// Whether an offer may be about to come. The master would begin another stream without it.
    pub fn is_undecided(&self) -> bool {
        (self.is_running || self.awaits_additions) && self.line_up().is_none()
    }

    pub fn submit(&mut self, now: Time, pool: &mut dyn TaskPool) {
        let Some((corpus, job_samples)) = self.corpus.as_ref().zip(self.job_samples) else { return };
        if self.is_running || self.due_at.take_if(|at| now >= *at).is_none() {
            return;
        }
        let corpus = corpus.clone().in_shards();
        self.awaits_additions = corpus.as_ref().is_some_and(|it| it.samples() < job_samples);
        if self.awaits_additions {
            self.due_at = Some(now + LOOK_AGAIN_AFTER);
        } else if let Some(corpus) = corpus {
            (self.is_running, self.began_at) = (true, now);
            pool.submit(Task::Survey(Box::new(SurveyTask { corpus, line_up: None })));
        }
    }

    pub fn finish(&mut self, now: Time, mut task: SurveyTask) {
        if let (Some(new), Some(old)) = (&mut task.line_up, &self.line_up)
            && new.offer.line_up == old.offer.line_up
        {
            new.recent_reads = old.recent_reads.clone();
        }
        (self.line_up, self.is_running) = (task.line_up.map(Arc::new), false);
        if self.awaits_copies && self.line_up.as_ref().is_some_and(|it| it.offer.lacks_copies) {
            let pause = LOOK_AGAIN_AFTER.max(PAUSES_A_SURVEY * now.saturating_sub(self.began_at));
            self.due_at.get_or_insert(now + pause);
        }
    }
}
