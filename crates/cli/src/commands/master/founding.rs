//! Indexes the corpus in the background, in case this master comes to found the job.

use std::{
    sync::{
        Arc,
        mpsc::{self, Receiver},
    },
    time::{Duration, Instant},
};

use reshuffle_corpus::{CorpusError, Manifest};
use reshuffle_plan::JobSpec;
use reshuffle_program::{
    flags::{JobFlags, check_spec},
    kept_changes::{ChangedJobs, MAY_BE_THE_UNNAMED_JOB},
};

use super::identity::GivenCorpus;

/// A file may be put back. But the corpus may also be another for good, so it is listed only now and then.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);
const REST_FOR_EACH_SECOND_SPENT: u32 = 10;

const TO_START_WITH_NO_NAME: &str =
    "To start a master or worker yourself with no --job and an empty --dir, give it --allow-unnamed";

pub struct Indexer {
    corpus: Option<GivenCorpus>,
    job: JobFlags,
    /// To found one of these anew could bring dropped samples back.
    changed: Arc<ChangedJobs>,
    state: State,
    /// The error of the last attempt that has ended, if that has failed.
    error: Option<CorpusError>,
}

/// A new job's settings, and why no job may be founded with them, if so.
type Offer = (JobSpec, Option<String>);
/// The error is why the flags do not suit the corpus.
type Settings = Result<Offer, String>;

fn settings(manifest: &Manifest, job: &JobFlags, changed: &ChangedJobs) -> Settings {
    let (spec, objection) = match changed.settings(manifest, job) {
        Ok(spec) if changed.may_mean_an_unnamed_job(manifest, job) => {
            (spec, Some(format!("{MAY_BE_THE_UNNAMED_JOB}. {TO_START_WITH_NO_NAME}")))
        }
        Ok(spec) => (spec, None),
        Err(error) => (job.spec(manifest), Some(error.to_string())),
    };
    job.check_view(manifest).and_then(|()| check_spec(&spec)).map_err(|error| error.to_string())?;
    Ok((spec, objection))
}

enum State {
    Idle,
    Indexing { began: Instant, outcome: Receiver<Result<Settings, CorpusError>> },
    Done(Box<Settings>),
    Failed { began: Instant, retry_at: Instant },
}

impl Indexer {
    pub fn new(corpus: Option<GivenCorpus>, job: JobFlags, changed: Arc<ChangedJobs>) -> Self {
        Self { corpus, job, changed, state: State::Idle, error: None }
    }

    /// The settings of a new job, once they are known. Each call keeps the work going, and none blocks.
    ///
    /// It fails only if they have been `needed_since` some time, and an attempt that began after that has failed.
    pub fn poll(&mut self, needed_since: Option<Instant>) -> Result<Option<Offer>, String> {
        let Some(corpus) = &self.corpus else {
            return needed_since.map_or(Ok(None), |_| Err("a master needs --corpus to found a job".into()));
        };
        match &self.state {
            State::Done(settings) => return (**settings).clone().map(Some),
            State::Failed { began, .. } if needed_since.is_some() && self.failure().is_some() => {
                if let Some(error) = self.failure().filter(|_| needed_since <= Some(*began)) {
                    return Err(error.to_string());
                }
            }
            State::Failed { retry_at, .. } if Instant::now() < *retry_at => return Ok(None),
            State::Idle | State::Failed { .. } => {}
            State::Indexing { began, outcome } => {
                let (began, Ok(outcome)) = (*began, outcome.try_recv()) else { return Ok(None) };
                self.state = self.after(began, outcome);
                return self.poll(needed_since);
            }
        }
        let (corpus, job, span) = (corpus.clone(), self.job.clone(), tracing::Span::current());
        let (done, outcome) = mpsc::channel();
        self.state = State::Indexing { began: Instant::now(), outcome };
        let changed = self.changed.clone();
        reshuffle_threads::spawn(move || {
            _ = done.send(span.in_scope(|| corpus.index()).map(|it| settings(&it, &job, &changed)))
        });
        Ok(None)
    }

    /// Why the last attempt failed, unless that was an outage which may pass.
    pub fn failure(&self) -> Option<&CorpusError> {
        let may_be_mistyped = || self.corpus.as_ref().is_some_and(GivenCorpus::is_unheard_of);
        self.error.as_ref().filter(|error| !error.is_transient() || may_be_mistyped())
    }

    fn after(&mut self, began: Instant, outcome: Result<Settings, CorpusError>) -> State {
        let logged = self.error.take().map(|error| error.to_string());
        let error = match outcome {
            Ok(settings) => return State::Done(settings.into()),
            Err(error) => self.error.insert(error),
        };
        if logged != Some(error.to_string()) {
            tracing::warn!("this master can take a job over, but cannot begin one: {error}");
        }
        State::Failed {
            began,
            retry_at: Instant::now() + TRY_AGAIN_AFTER + began.elapsed() * REST_FOR_EACH_SECOND_SPENT,
        }
    }
}
