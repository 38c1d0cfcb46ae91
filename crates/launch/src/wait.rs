//! A wait that says from time to time what it is for, and ends at `--launch-timeout`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use reshuffle_program::logging;

pub const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
pub const FIRST_NOTICE_AFTER: Duration = Duration::from_secs(3);
const NOTICE_EVERY: Duration = Duration::from_secs(30);
/// A longer gap between two turns was a suspension, which does not count.
const LONGEST_TURN: Duration = Duration::from_secs(10);

pub struct Wait {
    left: Duration,
    turned_at: Instant,
    notice_at: Instant,
    is_extended: bool,
}

impl Wait {
    pub fn new(timeout: Duration) -> Self {
        let now = Instant::now();
        Self { left: timeout, turned_at: now, notice_at: now + FIRST_NOTICE_AFTER, is_extended: false }
    }

    pub fn extend_once(&mut self, by: Duration) {
        if !std::mem::replace(&mut self.is_extended, true) {
            self.left = self.left.saturating_add(by);
        }
    }

    pub fn go_on(&mut self, awaited: &str) -> Result<()> {
        self.go_on_at(Instant::now(), awaited)
    }

    fn go_on_at(&mut self, now: Instant, awaited: &str) -> Result<()> {
        self.left = self.left.saturating_sub((now - self.turned_at).min(LONGEST_TURN));
        self.turned_at = now;
        ensure!(!self.left.is_zero(), "gave up, at --launch-timeout, waiting for {awaited}");
        if now >= self.notice_at {
            self.notice_at = now + NOTICE_EVERY;
            logging::notice(&format!("waiting for {awaited}"));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_suspension_does_not_use_the_timeout_up() {
        let mut wait = Wait::new(Duration::from_secs(60));
        let resumed_at = Instant::now() + Duration::from_secs(3600);
        let gives_up = |&second: &u64| wait.go_on_at(resumed_at + Duration::from_secs(second), "x").is_err();
        assert_eq!((0..100).find(gives_up), Some(50));
    }
}
