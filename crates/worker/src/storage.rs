//! Whether the worker's disk is in use yet. Until it is, the worker still greets the master and follows its
//! orders, and says what is wrong.

use std::time::Duration;

use reshuffle_node::{Time, machine::ms};
use reshuffle_store::{OpenError, READ_ERRORS_MAY_LAST, ReadErrors};

use super::{
    cache::SampleCache,
    tasks::{DiskPool, Task},
};

const TRY_AGAIN_AFTER: Duration = ms(1000);

pub enum Storage {
    /// A store belongs to one job, so it is opened once the job is known.
    Closed {
        try_at: Time,
        failure: Option<Failure>,
    },
    Opening {
        failure: Option<Failure>,
    },
    Open(Box<SampleCache>),
    /// A task has the cache.
    Lent,
}

/// Why the last try failed, and when the first did.
pub struct Failure {
    line: String,
    since: Time,
}

impl Storage {
    pub const UNTRIED: Self = Self::Closed { try_at: Time::ZERO, failure: None };

    pub fn cache(&self) -> Option<&SampleCache> {
        if let Self::Open(cache) = self { Some(cache) } else { None }
    }

    pub fn cache_mut(&mut self) -> Option<&mut SampleCache> {
        if let Self::Open(cache) = self { Some(cache) } else { None }
    }

    pub fn lend(&mut self) -> Box<SampleCache> {
        let Self::Open(cache) = std::mem::replace(self, Self::Lent) else { unreachable!("no cache is open") };
        cache
    }

    /// What is wrong with the disk, and the remedy.
    pub fn problem(&self, now: Time) -> Option<String> {
        match self {
            Self::Closed { failure, .. } | Self::Opening { failure } => Some(failure.as_ref()?.line.clone()),
            Self::Open(cache) => cache.problem(now),
            Self::Lent => None,
        }
    }

    pub fn open_if_due(&mut self, now: Time, task: impl FnOnce(ReadErrors) -> Task, pool: &mut dyn DiskPool) {
        if let Self::Closed { try_at, failure } = self
            && now >= *try_at
        {
            let has_waited = failure.as_ref().is_some_and(|it| now >= it.since + READ_ERRORS_MAY_LAST);
            *self = Self::Opening { failure: failure.take() };
            pool.submit(task(if has_waited { ReadErrors::CountAsDamage } else { ReadErrors::Fail }));
        }
    }

    /// Fails only where trying again cannot help.
    pub fn finish_opening(
        &mut self,
        now: Time,
        outcome: Result<SampleCache, OpenError>,
    ) -> Result<(), OpenError> {
        let Self::Opening { failure } = self else { unreachable!("nobody began to open the store") };
        let failing_since = failure.as_ref().map(|failure| failure.since);
        match outcome {
            Ok(cache) => {
                tracing::info!(recovery = ?cache.store().recovery(), "opened the store");
                *self = Self::Open(Box::new(cache));
            }
            Err(error @ OpenError::Io(_)) => {
                if failing_since.is_none() {
                    tracing::warn!("{error}");
                }
                let failure = Some(Failure { line: error.to_string(), since: failing_since.unwrap_or(now) });
                *self = Self::Closed { try_at: now + TRY_AGAIN_AFTER, failure };
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
