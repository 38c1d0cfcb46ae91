//! How many requests are in flight, and when one is late enough to be made again.

use std::{
    pin::pin,
    sync::{
        LazyLock, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures_util::{FutureExt, future::select};
use rustix::process::{Resource, getrlimit};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::sleep,
};

use super::{download_pace, traffic};

const MAX_READS: u64 = 512;
const LARGE_READ_BYTES: u64 = 4 << 20;
const READS_PER_HEDGE: usize = 8;
/// At most one request in so many is made again, and one byte. A stall makes all that are in flight late at once, and
/// stores charge for each.
const REQUESTS_A_REPEAT: u64 = 32;
/// How many latencies make one estimate of what is late.
const LATENCIES: usize = 64;
/// Below this a delay is as likely to be our own, and costs little.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);
/// How long a reply's body is watched before it is judged. One bad spell may be this process's own, so it takes two.
const WATCH_FOR: Duration = Duration::from_millis(250);
/// After so many watches a lag of [`LEAST_LAG_BYTES`] is enough.
const LONG_WATCHES: u32 = 8;
/// Before that it takes a lag that leaves most of a port idle, as when the last body waits for TCP to send again.
const GRAVE_LAG_BYTES: f64 = 10e6;
/// A body trickles if it gets less than one part in so many of an even share.
const TIMES_SLOWER: f64 = 16.0;
/// On a slow link all bodies come in bursts, with seconds between them.
const LEAST_LAG_BYTES: f64 = 1e6;
/// So many bodies that trickle are asked for again before any credit has been earned, since no byte then comes twice.
const FREE_RESUMPTIONS: u64 = 2;

/// They are the process's, whatever stores and sources it reads.
static SLOTS: LazyLock<Slots> = LazyLock::new(|| {
    // Each request takes a socket, and the rest of the process needs some too.
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let max_reads = (descriptors / 4).clamp(1, MAX_READS) as usize;
    Slots { max_reads, reads: Semaphore::new(max_reads), hedges: Semaphore::new(max_reads / READS_PER_HEDGE) }
});

struct Slots {
    max_reads: usize,
    reads: Semaphore,
    /// Apart from `reads`, so that a second try never queues behind first ones.
    hedges: Semaphore,
}

pub fn max_reads() -> usize {
    SLOTS.max_reads
}

/// Waits until another read may start. Hold the permit until the reply has been read to its end.
pub async fn permit() -> SemaphorePermit<'static> {
    SLOTS.reads.acquire().await.expect("it is never closed")
}

/// What is usual for one store, and how many of its requests may be made again.
#[derive(Default)]
pub struct Repeats {
    /// For small reads and for large ones. Some stores take longer to begin a large answer, which also costs more to repeat.
    latencies: [Mutex<Latencies>; 2],
    requests: AtomicU64,
    resumptions: AtomicU64,
}

#[derive(Default)]
struct Latencies {
    latest: Vec<Duration>,
    hedge_delay: Option<Duration>,
    /// The requests so far and their bytes, less [`REQUESTS_A_REPEAT`] times those of the repeats.
    credit: (u64, u64),
}

impl Repeats {
    /// Asks again if the answer is late, and takes whichever comes first. Among the thousands of requests of an
    /// epoch some are unlucky twice, so there is a third try.
    pub async fn hedged<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        bytes: u64,
        ask: impl Fn() -> F,
    ) -> Result<T, E> {
        let latencies = &self.latencies[usize::from(bytes >= LARGE_READ_BYTES)];
        let (began, ask) = (Instant::now(), &ask);
        latencies.lock().unwrap().earn(bytes);
        self.requests.fetch_add(1, Relaxed);
        let again = |times_late| async move {
            Self::until_late(latencies, began, times_late, bytes).await;
            let _permit = SLOTS.hedges.acquire().await;
            // Most requests never get here, and need no room for another.
            Box::pin(ask()).await
        };
        let (second, third) = (pin!(again(1)), pin!(again(2)));
        let hedges = select(second, third).map(|either| either.factor_first().0);
        let answer = select(pin!(ask()), hedges).await.factor_first().0?;
        latencies.lock().unwrap().add(began.elapsed());
        Ok(answer)
    }

    async fn until_late(latencies: &Mutex<Latencies>, began: Instant, times: u32, bytes: u64) {
        loop {
            // Nothing is late until we know what is usual.
            let hedge_delay = latencies.lock().unwrap().hedge_delay;
            match hedge_delay.map(|hedge_delay| (hedge_delay * times).saturating_sub(began.elapsed())) {
                Some(Duration::ZERO) if latencies.lock().unwrap().pay_for_a_repeat(bytes) => return,
                Some(Duration::ZERO) => sleep(MIN_HEDGE_DELAY).await,
                left => sleep(left.unwrap_or(MIN_HEDGE_DELAY)).await,
            }
        }
    }

    /// Returns once the rest of a body, of which `missing_bytes` have yet to come, had better be asked for again.
    pub async fn until_it_trickles(&self, missing_bytes: impl Fn() -> u64) {
        let (mut missing, mut lag) = (missing_bytes(), Lag::default());
        loop {
            let share = traffic::even_share_of_the_pace();
            sleep(WATCH_FOR).await;
            let came = std::mem::replace(&mut missing, missing_bytes()) - missing;
            lag.add(came, share.min(traffic::even_share_of_the_pace()));
            // One that is about to end is left to do so.
            if lag.is_long(download_pace::is_holding_back()) && came < missing && self.pay_for_a_resumption()
            {
                return;
            }
        }
    }

    fn pay_for_a_resumption(&self) -> bool {
        let most = FREE_RESUMPTIONS + self.requests.load(Relaxed) / REQUESTS_A_REPEAT;
        self.resumptions.fetch_update(Relaxed, Relaxed, |made| (made < most).then_some(made + 1)).is_ok()
    }
}

/// The latest watches of a body, over which it has been far slower than the others.
#[derive(Default)]
struct Lag {
    watches: u32,
    came_bytes: u64,
    usual_bytes: f64,
}

impl Lag {
    fn add(&mut self, came_bytes: u64, usual_bytes_per_s: f64) {
        self.watches += 1;
        self.came_bytes += came_bytes;
        self.usual_bytes += usual_bytes_per_s * WATCH_FOR.as_secs_f64();
        if self.came_bytes as f64 * TIMES_SLOWER >= self.usual_bytes {
            *self = Self::default();
        }
    }

    /// While this process holds its downloads back, a short lag may be its own doing.
    fn is_long(&self, is_held_back: bool) -> bool {
        match self.watches {
            LONG_WATCHES.. => self.usual_bytes >= LEAST_LAG_BYTES,
            2.. => self.usual_bytes >= GRAVE_LAG_BYTES && !is_held_back,
            _ => false,
        }
    }
}

impl Latencies {
    fn earn(&mut self, bytes: u64) {
        self.credit = (self.credit.0 + 1, self.credit.1 + bytes);
    }

    /// Thousands of single samples must not pay for the repeat of a whole shard.
    fn pay_for_a_repeat(&mut self, bytes: u64) -> bool {
        let requests = self.credit.0.checked_sub(REQUESTS_A_REPEAT);
        let left = requests.zip(self.credit.1.checked_sub(REQUESTS_A_REPEAT * bytes));
        left.map(|left| self.credit = left).is_some()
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
    use futures_util::future::join_all;

    use super::*;
    use crate::source::objects::client::block_on;

    #[test]
    fn a_stall_repeats_only_a_few_of_the_requests_in_flight() {
        let (limiter, asked) = (Repeats::default(), &AtomicU64::new(0));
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

    #[test]
    fn single_samples_do_not_pay_for_the_repeat_of_a_shard() {
        let mut latencies = Latencies::default();
        (0..500).for_each(|_| latencies.earn(8000));
        latencies.earn(3_000_000);
        assert_eq!([3_000_000, 8000].map(|bytes| latencies.pay_for_a_repeat(bytes)), [false, true]);
    }

    #[test]
    fn a_body_trickles_only_if_it_stays_far_behind_the_others() {
        let trickles = |came: &[u64], usual_bytes_per_s| {
            let mut lag = Lag::default();
            came.iter().any(|&bytes| {
                lag.add(bytes, usual_bytes_per_s);
                lag.is_long(false)
            })
        };
        assert!(trickles(&[1000; 8], 1e6));
        assert!(!trickles(&[0, 0, 0, 0, 900_000, 0, 0, 0, 0], 1e6));
        assert!(!trickles(&[&[0; 15][..], &[32_000]].concat().repeat(100), 8000.0));
        // The last body on a port of 500 Mbit/s, and one of 24 there.
        assert!(trickles(&[0, 0], 60e6));
        assert!(!trickles(&[0; 7], 60e6 / 24.0));
    }
}
