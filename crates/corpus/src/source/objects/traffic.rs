//! How many requests are in flight, and when one is late enough to be made again.

use std::{
    pin::pin,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use futures_util::{FutureExt, future::select};
use rustix::process::{Resource, getrlimit};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::sleep,
};

const MOST_READS: u64 = 512;
const READS_PER_HEDGE: usize = 8;
/// How many waits make one estimate of what is late.
const WAITS: usize = 64;
/// Below this a delay is as likely to be our own, and costs little.
const LEAST_PATIENCE: Duration = Duration::from_millis(50);

pub struct Traffic {
    pub most_reads: usize,
    reads: Semaphore,
    /// Apart from `reads`, so that a second try never queues behind first ones.
    hedges: Semaphore,
    waits: Mutex<Waits>,
    served: AtomicU64,
}

#[derive(Default)]
struct Waits {
    latest: Vec<Duration>,
    patience: Option<Duration>,
}

impl Traffic {
    pub fn new() -> Self {
        // Each request takes a socket, and the rest of the process needs some too.
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let most_reads = (descriptors / 4).clamp(1, MOST_READS) as usize;
        let (reads, hedges) = (Semaphore::new(most_reads), Semaphore::new(most_reads / READS_PER_HEDGE));
        Self { most_reads, reads, hedges, waits: Mutex::default(), served: 0.into() }
    }

    /// Hold it until the reply has been read to its end.
    pub async fn turn(&self) -> SemaphorePermit<'_> {
        self.reads.acquire().await.expect("it is never closed")
    }

    /// How many requests have succeeded.
    pub fn served(&self) -> u64 {
        self.served.load(Ordering::Relaxed)
    }

    /// Asks again if the answer is late, and takes whichever comes first. Among the thousands of requests of an
    /// epoch some are unlucky twice, so there is a third try.
    pub async fn hedged<T, E, F: Future<Output = Result<T, E>>>(&self, ask: impl Fn() -> F) -> Result<T, E> {
        let (began, ask) = (Instant::now(), &ask);
        let again = |times_late| async move {
            self.until_late(began, times_late).await;
            let _turn = self.hedges.acquire().await;
            // Most requests never get here, and need no room for another.
            Box::pin(ask()).await
        };
        let (second, third) = (pin!(again(1)), pin!(again(2)));
        let hedges = select(second, third).map(|either| either.factor_first().0);
        let answer = select(pin!(ask()), hedges).await.factor_first().0?;
        self.served.fetch_add(1, Ordering::Relaxed);
        self.waits.lock().unwrap().add(began.elapsed());
        Ok(answer)
    }

    async fn until_late(&self, began: Instant, times: u32) {
        loop {
            // Nothing is late until we know what is usual.
            let patience = self.waits.lock().unwrap().patience;
            match patience.map(|patience| (patience * times).saturating_sub(began.elapsed())) {
                Some(Duration::ZERO) => return,
                left => sleep(left.unwrap_or(LEAST_PATIENCE)).await,
            }
        }
    }
}

impl Waits {
    /// Late is twice what nine in ten take. So a store that is slow for everybody is not asked more.
    fn add(&mut self, wait: Duration) {
        self.latest.push(wait);
        if self.latest.len() == WAITS {
            let usual = *self.latest.select_nth_unstable(WAITS * 9 / 10).1;
            self.patience = Some(LEAST_PATIENCE.max(2 * usual));
            self.latest.clear();
        }
    }
}
