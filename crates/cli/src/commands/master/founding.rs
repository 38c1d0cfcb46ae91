//! Indexes the corpus in the background, in case this master comes to found the job.

use std::{
    sync::mpsc::{self, Receiver},
    thread,
    time::{Duration, Instant},
};

use reshuffle_corpus::CorpusError;
use reshuffle_plan::JobSpec;
use reshuffle_program::{
    flags::{JobFlags, check_spec},
    kept_changes::MAY_BE_THE_UNNAMED_JOB,
};

use super::identity::GivenCorpus;

/// A file may be put back. But the corpus may also be another for good, so it is listed only now and then.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);
const REST_FOR_EACH_SECOND_SPENT: u32 = 10;

pub struct Indexer {
    corpus: Option<GivenCorpus>,
    job: JobFlags,
    /// Unnamed jobs with changes beside the manifest. To found one of them anew could bring dropped samples back.
    unadopted: Vec<JobSpec>,
    state: State,
    /// Of the last attempt that has ended, if that has failed.
    error: Option<CorpusError>,
}

/// Or why the flags do not suit the corpus.
type Settings = Result<JobSpec, String>;

enum State {
    Idle,
    Indexing { began: Instant, outcome: Receiver<Result<Settings, CorpusError>> },
    Done(Box<Settings>),
    Failed { began: Instant, retry_at: Instant },
}

impl Indexer {
    pub fn new(corpus: Option<GivenCorpus>, job: JobFlags, unadopted: Vec<JobSpec>) -> Self {
        Self { corpus, job, unadopted, state: State::Idle, error: None }
    }

    /// The settings of a new job, once they are known. Each call keeps the work going, and none blocks.
    ///
    /// It fails only if they have been `needed_since` some time, and an attempt that began after that has failed.
    pub fn poll(&mut self, needed_since: Option<Instant>) -> Result<Option<JobSpec>, String> {
        let Some(corpus) = &self.corpus else {
            return needed_since.map_or(Ok(None), |_| Err("a master needs --corpus to found a job".into()));
        };
        match &self.state {
            State::Done(settings) => {
                let spec = (**settings).clone()?;
                if self.unadopted.iter().any(|it| it.is_same_job(&spec)) {
                    return needed_since.map_or(Ok(None), |_| Err(MAY_BE_THE_UNNAMED_JOB.into()));
                }
                return Ok(Some(spec));
            }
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
        thread::spawn(move || {
            let checked = |spec| check_spec(&spec).map(|()| spec).map_err(|error| error.to_string());
            _ = done.send(span.in_scope(|| corpus.index()).map(|manifest| checked(job.spec(&manifest))))
        });
        Ok(None)
    }

    /// Why the last attempt failed, unless that was an outage which may pass.
    pub fn failure(&self) -> Option<&CorpusError> {
        self.error.as_ref().filter(|error| !error.is_transient())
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
