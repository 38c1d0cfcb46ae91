//! When a request that object_store has given up is made again.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use super::{failure::Failure, login::Login};
use crate::source::Patience;

pub const CUT_SHORT_ATTEMPTS: u32 = 3;
pub const CUT_SHORT_PAUSE: Duration = Duration::from_millis(100);
const OUTAGE_PAUSE: Duration = Duration::from_secs(1);
const WARN_EVERY: Duration = Duration::from_secs(60);

pub struct Retrier {
    /// The store's URL, for the log.
    name: String,
    patience: Patience,
    login: Option<Arc<dyn Login>>,
    /// How many requests have succeeded.
    served: AtomicU64,
    warned_at: Mutex<Option<Instant>>,
}

impl Retrier {
    pub fn new(name: String, patience: Patience, login: Option<Arc<dyn Login>>) -> Self {
        Self { name, patience, login, served: 0.into(), warned_at: None.into() }
    }

    pub async fn ask<T, F>(&self, request: impl Fn() -> F) -> Result<T, Failure>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let (mut attempt, mut login) = (1, self.login.as_ref());
        loop {
            let (began, served) = (Instant::now(), self.served.load(Relaxed));
            let failure = match request().await {
                Ok(reply) => {
                    self.served.fetch_add(1, Relaxed);
                    return Ok(reply);
                }
                Err(error) => Failure::from(error),
            };
            if failure.is_cut_short && attempt < CUT_SHORT_ATTEMPTS {
                tokio::time::sleep(CUT_SHORT_PAUSE * attempt).await;
                attempt += 1;
            } else if let Some(login) = login.take_if(|_| matches!(failure.status, Some(400 | 401 | 403))) {
                // Amazon answers 400 to keys that have lapsed.
                login.forget_if_older(began).await;
            } else if failure.is_throttling() && self.served.load(Relaxed) > served {
                // The store is busy, and not down.
            } else if !self.waits_out(&failure).await {
                return Err(failure);
            }
        }
    }

    /// Pauses, if the request is to be made again. An outage counts only once the store has answered, since a
    /// mistyped address looks the same.
    pub async fn waits_out(&self, failure: &Failure) -> bool {
        let passes = failure.is_throttling() || failure.is_outage() && self.served.load(Relaxed) > 0;
        if self.patience == Patience::Reports || !passes {
            return false;
        }
        {
            let mut warned_at = self.warned_at.lock().unwrap();
            if warned_at.is_none_or(|at| at.elapsed() >= WARN_EVERY) {
                *warned_at = Some(Instant::now());
                tracing::warn!(
                    "waiting for the corpus: cannot read {} for now: {}",
                    self.name,
                    failure.cause
                );
            }
        }
        tokio::time::sleep(OUTAGE_PAUSE).await;
        true
    }
}
