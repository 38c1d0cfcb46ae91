//! Counts the samples that a process has read, so that `reshuffle status` can show how fast its machine trains.

use std::{
    sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed},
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
    /// The fewest positions that were left in the slice when the worker was told.
    least_left: AtomicUsize,
}

impl Pace {
    pub fn new(slice_samples: usize) -> Self {
        Self { began: Instant::now(), told_at: 0.into(), samples: 0.into(), least_left: slice_samples.into() }
    }

    /// If it is time to tell the worker, returns the samples since the last time, and how long ago that was.
    ///
    /// That is once a second, and whenever the positions that are `left` have halved. No read follows a process's last,
    /// and the process cannot know which that is, since other ranks may read the slice's last positions.
    pub fn add(&self, samples: u32, left: usize) -> Option<(u32, Duration)> {
        self.samples.fetch_add(samples, Relaxed);
        let (now, told_at) = (self.began.elapsed().as_millis() as u64, self.told_at.load(Relaxed));
        let since = Duration::from_millis(now.saturating_sub(told_at));
        if since < TELL_EVERY && 2 * left >= self.least_left.load(Relaxed) {
            return None;
        }
        self.told_at.compare_exchange(told_at, now, Relaxed, Relaxed).ok()?;
        self.least_left.fetch_min(left, Relaxed);
        Some((self.samples.swap(0, Relaxed), since))
    }

    /// Before a fork, whose child would otherwise tell of the same samples. They are less than a second's.
    pub fn forget(&self) {
        self.samples.store(0, Relaxed);
    }
}
