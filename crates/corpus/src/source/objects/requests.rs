//! How many requests are in flight, and when one is late enough to be made again.

use std::{
    pin::pin,
    sync::Mutex,
    time::{Duration, Instant},
};

use futures_util::{FutureExt, future::select};
use rustix::process::{Resource, getrlimit};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::sleep,
};

const MAX_READS: u64 = 512;
const LARGE_READ_BYTES: u64 = 4 << 20;
const READS_PER_HEDGE: usize = 8;
/// At most one request in so many is made again. A stall makes all that are in flight late at once, and stores charge for each.
const REQUESTS_A_REPEAT: u64 = 32;
/// How many latencies make one estimate of what is late.
const LATENCIES: usize = 64;
/// Below this a delay is as likely to be our own, and costs little.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);

pub struct RequestLimiter {
    pub max_reads: usize,
    reads: Semaphore,
    /// Apart from `reads`, so that a second try never queues behind first ones.
    hedges: Semaphore,
    /// For small reads and for large ones. Some stores take longer to begin a large answer, which also costs more to repeat.
    latencies: [Mutex<Latencies>; 2],
}

#[derive(Default)]
struct Latencies {
    latest: Vec<Duration>,
    hedge_delay: Option<Duration>,
    /// The requests so far, less [`REQUESTS_A_REPEAT`] for each repeat.
    credit: u64,
}

impl RequestLimiter {
    pub fn new() -> Self {
        // Each request takes a socket, and the rest of the process needs some too.
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let max_reads = (descriptors / 4).clamp(1, MAX_READS) as usize;
        let (reads, hedges) = (Semaphore::new(max_reads), Semaphore::new(max_reads / READS_PER_HEDGE));
        Self { max_reads, reads, hedges, latencies: Default::default() }
    }

    /// Waits until another read may start. Hold the permit until the reply has been read to its end.
    pub async fn permit(&self) -> SemaphorePermit<'_> {
        self.reads.acquire().await.expect("it is never closed")
    }

    /// Asks again if the answer is late, and takes whichever comes first. Among the thousands of requests of an
    /// epoch some are unlucky twice, so there is a third try.
    pub async fn hedged<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        bytes: u64,
        ask: impl Fn() -> F,
    ) -> Result<T, E> {
        let latencies = &self.latencies[usize::from(bytes >= LARGE_READ_BYTES)];
        let (began, ask) = (Instant::now(), &ask);
        latencies.lock().unwrap().credit += 1;
        let again = |times_late| async move {
            Self::until_late(latencies, began, times_late).await;
            let _permit = self.hedges.acquire().await;
            // Most requests never get here, and need no room for another.
            Box::pin(ask()).await
        };
        let (second, third) = (pin!(again(1)), pin!(again(2)));
        let hedges = select(second, third).map(|either| either.factor_first().0);
        let answer = select(pin!(ask()), hedges).await.factor_first().0?;
        latencies.lock().unwrap().add(began.elapsed());
        Ok(answer)
    }

    async fn until_late(latencies: &Mutex<Latencies>, began: Instant, times: u32) {
        loop {
            // Nothing is late until we know what is usual.
            let hedge_delay = latencies.lock().unwrap().hedge_delay;
            match hedge_delay.map(|hedge_delay| (hedge_delay * times).saturating_sub(began.elapsed())) {
                Some(Duration::ZERO) if latencies.lock().unwrap().pay_for_a_repeat() => return,
                Some(Duration::ZERO) => sleep(MIN_HEDGE_DELAY).await,
                left => sleep(left.unwrap_or(MIN_HEDGE_DELAY)).await,
            }
        }
    }
}

impl Latencies {
    fn pay_for_a_repeat(&mut self) -> bool {
        self.credit.checked_sub(REQUESTS_A_REPEAT).map(|left| self.credit = left).is_some()
    }

    /// Sets the hedge delay to twice the 90th percentile, so that a store that is slow for everybody is not asked more.
    fn add(&mut self, latency: Duration) {
        self.latest.push(latency);
        if self.latest.len() == LATENCIES {
            let usual = *self.latest.select_nth_unstable(LATENCIES * 9 / 10).1;
            self.hedge_delay = Some(MIN_HEDGE_DELAY.max(2 * usual));
            self.latest.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use futures_util::future::join_all;

    use super::*;
    use crate::source::objects::client::block_on;

    #[test]
    fn a_stall_repeats_only_a_few_of_the_requests_in_flight() {
        let (limiter, asked) = (RequestLimiter::new(), &AtomicU64::new(0));
        let read_all = |answer_after| {
            let ask = move || async move {
                asked.fetch_add(1, Relaxed);
                sleep(answer_after).await;
                Ok::<_, ()>(())
            };
            block_on(join_all((0..LATENCIES).map(|_| limiter.hedged(1, ask))))
        };
        read_all(Duration::ZERO);
        limiter.latencies[0].lock().unwrap().hedge_delay = Some(MIN_HEDGE_DELAY);
        read_all(10 * MIN_HEDGE_DELAY);
        assert!(asked.load(Relaxed) <= 128 + 4, "{asked:?}");
    }
}
