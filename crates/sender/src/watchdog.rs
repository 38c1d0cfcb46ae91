//! Notices that reads hang, as on a dead mount. The event loop would go on for ever, and look healthy.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use reshuffle_node::{Time, machine::ms};

const FIRST_PATIENCE: Duration = ms(30_000);
const MOST_PATIENCE: Duration = ms(480_000);

/// Shows one thread that others are getting on. Only the first read after each look writes to it, since a count of every
/// read would pass its cache line from core to core.
#[derive(Default)]
pub struct Progress(AtomicU64);

impl Progress {
    pub fn note(&self) {
        if self.0.load(Relaxed) & 1 == 0 {
            self.0.fetch_or(1, Relaxed);
        }
    }

    /// A number that has changed if anything was noted since the last look.
    pub fn look(&self) -> u64 {
        match self.0.load(Relaxed) {
            even if even & 1 == 0 => even,
            _ => self.0.fetch_add(1, Relaxed) + 1,
        }
    }
}

pub struct ReadWatchdog {
    /// What is read.
    subject: &'static str,
    /// The patience doubles whenever a hang ends by itself. Two very slow senders would otherwise lose their work
    /// to each other for ever.
    patience: Duration,
    /// When reads last stood still for the first patience. The longer one lapses if they have not since.
    stood_still_at: Time,
    reads_made: u64,
    /// Since when reads have been under way, and none has ended.
    waiting_since: Option<Time>,
    hangs: bool,
}

impl ReadWatchdog {
    pub fn new(subject: &'static str) -> Self {
        Self {
            subject,
            patience: FIRST_PATIENCE,
            stood_still_at: Time::ZERO,
            reads_made: 0,
            waiting_since: None,
            hangs: false,
        }
    }

    /// Takes a number that changes when reads end. It is absent while none is under way.
    pub fn watch(&mut self, now: Time, reads_made: Option<u64>) {
        let since = self.waiting_since.filter(|_| reads_made == Some(self.reads_made));
        self.waiting_since = reads_made.map(|_| since.unwrap_or(now));
        self.reads_made = reads_made.unwrap_or(self.reads_made);
        if self.waiting_since.is_some_and(|since| now >= since + FIRST_PATIENCE) {
            self.stood_still_at = now;
        } else if now >= self.stood_still_at + MOST_PATIENCE {
            self.patience = FIRST_PATIENCE;
        }
        let hangs = self.waiting_since.is_some_and(|since| now >= since + self.patience);
        match (std::mem::replace(&mut self.hangs, hangs), hangs) {
            (false, true) => {
                tracing::warn!("no read of the {} has ended for {:?}", self.subject, self.patience)
            }
            (true, false) => {
                tracing::info!("reads of the {} end again", self.subject);
                self.patience = (2 * self.patience).min(MOST_PATIENCE);
            }
            _ => {}
        }
    }

    pub fn hangs(&self) -> bool {
        self.hangs
    }

    /// What to report to the master.
    pub fn problem(&self) -> Option<String> {
        let (subject, seconds) = (self.subject, self.patience.as_secs());
        self.hangs
            .then(|| format!("no read of the {subject} has ended for over {seconds} s; check its storage"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_patience_that_hangs_have_won_lapses() {
        let (mut watchdog, mut now) = (ReadWatchdog::new("corpus"), Time::ZERO);
        let mut seconds_to_a_hang_after = |rest_s| {
            watchdog.watch(now, None);
            now += Duration::from_secs(rest_s);
            (0..).find(|_| {
                now += ms(1000);
                watchdog.watch(now, Some(0));
                watchdog.hangs()
            })
        };
        assert_eq!([0, 0, 0, 600].map(&mut seconds_to_a_hang_after), [30, 60, 120, 30].map(Some));
    }
}
