//! When a request that object_store has given up is made again.

use std::{
    collections::BTreeSet,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use super::{
    awaited::{Awaiting, StoreRequest, Wanted},
    failure::Failure,
    login::Login,
};
use crate::{Location, ObjectUrl, source::Patience};

pub const CUT_SHORT_ATTEMPTS: u32 = 3;
pub const CUT_SHORT_PAUSE: Duration = Duration::from_millis(100);
const OUTAGE_PAUSE: Duration = Duration::from_secs(1);
const WARN_EVERY: Duration = Duration::from_secs(60);
/// A login's errors do not pass through object_store's retries, so they get as many here.
const LOGIN_RETRIES: u32 = 10;
const LOGIN_RETRIES_WITHIN: Duration = Duration::from_secs(60);

/// The services that have answered this process, through any of its clients.
static HAVE_ANSWERED: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

fn service_of(url: &ObjectUrl) -> String {
    if url.store.is_web() { url.base() } else { format!("{:?}", url.store) }
}

impl Location {
    /// Whether it is in a store that has never answered this process, and whose address may be mistyped.
    pub fn is_unheard_of(&self) -> bool {
        match self {
            Self::Objects(url) => !HAVE_ANSWERED.lock().unwrap().contains(&service_of(url)),
            Self::Mixture(sources) => sources.iter().any(|it| it.location.is_unheard_of()),
            _ => false,
        }
    }
}

pub struct Retrier {
    /// A web server's address, or a cloud's name: the environment gives all of a cloud's buckets one address.
    service: String,
    /// The store's URL, for the log.
    name: String,
    patience: Patience,
    login: Option<Arc<dyn Login>>,
    /// How many requests have succeeded.
    served: AtomicU64,
    warned_at: Mutex<Option<Instant>>,
}

impl Retrier {
    pub fn new(url: &ObjectUrl, patience: Patience, login: Option<Arc<dyn Login>>) -> Self {
        Self {
            service: service_of(url),
            name: url.to_string(),
            patience,
            login,
            served: 0.into(),
            warned_at: None.into(),
        }
    }

    fn note_an_answer(&self) {
        HAVE_ANSWERED.lock().unwrap().insert(self.service.clone());
    }

    pub async fn ask<T, F>(&self, request: impl Fn() -> F) -> Result<T, Failure>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        self.ask_for(|| None, request).await
    }

    /// Likewise, and in an outage makes known what is `wanted`.
    pub async fn ask_for<T, F>(
        &self,
        wanted: impl Fn() -> Option<Wanted>,
        request: impl Fn() -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let (mut attempt, mut login, mut awaiting) = (1, self.login.as_ref(), None);
        let (first_began, mut login_retries) = (Instant::now(), 0..LOGIN_RETRIES);
        loop {
            let (began, served) = (Instant::now(), self.served.load(Relaxed));
            let failure = match request().await {
                Ok(reply) => {
                    if self.served.fetch_add(1, Relaxed) == 0 {
                        self.note_an_answer();
                    }
                    return Ok(reply);
                }
                Err(error) => Failure::from(error),
            };
            if failure.status == Some(404) {
                self.note_an_answer();
            }
            if failure.is_cut_short && attempt < CUT_SHORT_ATTEMPTS {
                tokio::time::sleep(CUT_SHORT_PAUSE * attempt).await;
                attempt += 1;
            } else if let Some(login) = login.take_if(|_| failure.may_be_of_lapsed_keys()) {
                login.forget_if_older(began).await;
            } else if failure.is_throttling() && self.served.load(Relaxed) > served {
                // The store is busy, and not down.
            } else if failure.is_outage_of_the_login()
                && self.patience == Patience::Waits
                && first_began.elapsed() < LOGIN_RETRIES_WITHIN
                && login_retries.next().is_some()
            {
                tokio::time::sleep(OUTAGE_PAUSE).await;
                // Google's library would repeat its error for ten seconds.
                if let Some(login) = &self.login {
                    login.forget_if_older(Instant::now() - OUTAGE_PAUSE).await;
                }
            } else if !self.waits_out(&failure).await {
                return Err(failure);
            } else if failure.is_throttling() {
                awaiting = None;
            } else if awaiting.is_none()
                && let Some(wanted) = wanted()
            {
                awaiting = Awaiting::if_first(StoreRequest { url: self.name.clone(), wanted });
            }
        }
    }

    /// Pauses, if the request is to be made again. An outage counts only once the store has answered, since a
    /// mistyped address looks the same.
    pub async fn waits_out(&self, failure: &Failure) -> bool {
        let passes = failure.is_throttling()
            || failure.is_outage() && HAVE_ANSWERED.lock().unwrap().contains(&self.service);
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
