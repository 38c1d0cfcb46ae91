//! Whether the worker's disk is in use yet. Until it is, the worker still greets the master and follows its
//! orders, and says what is wrong.

use std::time::Duration;

use reshuffle_plan::JobSpec;
use reshuffle_store::{OpenError, Store};

use super::{
    cache::SampleCache,
    tasks::{DiskPool, Task},
};
use crate::{Memory, Time, machine::ms};

const TRY_AGAIN_AFTER: Duration = ms(1000);

pub enum Storage {
    /// A store belongs to one job, so it is opened once the job is known. `problem` is why the last try failed.
    Closed {
        try_at: Time,
        problem: Option<String>,
    },
    Opening {
        problem: Option<String>,
    },
    Open(Box<SampleCache>),
}

impl Storage {
    pub const UNTRIED: Self = Self::Closed { try_at: Time::ZERO, problem: None };

    pub fn cache(&self) -> Option<&SampleCache> {
        if let Self::Open(cache) = self { Some(cache) } else { None }
    }

    pub fn cache_mut(&mut self) -> Option<&mut SampleCache> {
        if let Self::Open(cache) = self { Some(cache) } else { None }
    }

    /// What is wrong with the disk, and the remedy.
    pub fn problem(&self, now: Time) -> Option<String> {
        match self {
            Self::Closed { problem, .. } | Self::Opening { problem } => problem.clone(),
            Self::Open(cache) => cache.problem(now),
        }
    }

    pub fn open_if_due(&mut self, now: Time, task: impl FnOnce() -> Task, pool: &mut dyn DiskPool) {
        if let Self::Closed { try_at, problem } = self
            && now >= *try_at
        {
            *self = Self::Opening { problem: problem.take() };
            pool.submit(task());
        }
    }

    /// Fails only where trying again cannot help.
    pub fn finish_opening(
        &mut self,
        now: Time,
        outcome: Result<Store, OpenError>,
        spec: &JobSpec,
        memory: Memory,
    ) -> Result<(), OpenError> {
        assert!(matches!(self, Self::Opening { .. }), "the store was opened twice");
        match outcome {
            Ok(store) => {
                tracing::info!(recovery = ?store.recovery(), "opened the store");
                *self = Self::Open(Box::new(SampleCache::new(store, spec.sizes.clone(), memory)));
            }
            Err(error @ OpenError::Io(_)) => {
                if self.problem(now).is_none() {
                    tracing::warn!("{error}");
                }
                *self = Self::Closed { try_at: now + TRY_AGAIN_AFTER, problem: Some(error.to_string()) };
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
