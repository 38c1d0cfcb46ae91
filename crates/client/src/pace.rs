//! Counts the samples that a process has read, so that `reshuffle status` can show how fast its machine trains.

use std::{
    sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

const TELL_EVERY: Duration = Duration::from_secs(1);

/// The state is only atomics, which a fork cannot inherit locked.
#[derive(Debug)]
pub(crate) struct Pace {
    began: Instant,
    /// In milliseconds since `began`.
    told_at: AtomicU64,
    samples: AtomicU32,
}

impl Pace {
    pub fn new() -> Self {
        Self { began: Instant::now(), told_at: 0.into(), samples: 0.into() }
    }

    /// If it is time to tell the worker, returns the samples since the last time, and how long ago that was.
    pub fn add(&self, samples: u32) -> Option<(u32, Duration)> {
        self.samples.fetch_add(samples, Relaxed);
        let (now, told_at) = (self.began.elapsed().as_millis() as u64, self.told_at.load(Relaxed));
        let since =
            Some(Duration::from_millis(now.saturating_sub(told_at))).filter(|&it| it >= TELL_EVERY)?;
        self.told_at.compare_exchange(told_at, now, Relaxed, Relaxed).ok()?;
        Some((self.samples.swap(0, Relaxed), since))
    }

    /// Before a fork, whose child would otherwise tell of the same samples. They are less than a second's.
    pub fn forget(&self) {
        self.samples.store(0, Relaxed);
    }
}
