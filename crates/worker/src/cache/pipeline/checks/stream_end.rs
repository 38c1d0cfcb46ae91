//! How soon the stream can have brought all that is missing. A wrong forecast costs reads or a wait, and never a check.
//!
//! It goes by the fastest that the stream has been, since one that waits for room hurries once trainers have asked.

use std::time::Duration;

use reshuffle_node::{Time, machine::ms};

/// A stream that brings nothing for so long is not waited for.
pub const IDLE_AFTER: Duration = ms(1000);
/// Long enough to even out bursts.
const WINDOW: Duration = ms(2000);

#[derive(Default)]
pub struct StreamEnd {
    missing: u32,
    moved_at: Time,
    window_began_at: Time,
    come_in_window: u32,
    /// In records a second, of the windows that have ended.
    fastest: Option<f64>,
}

impl StreamEnd {
    pub fn new(now: Time, missing: u32) -> Self {
        Self { missing, moved_at: now, window_began_at: now, ..Self::default() }
    }

    pub fn follow(&mut self, now: Time, missing: u32) {
        let come = std::mem::replace(&mut self.missing, missing).saturating_sub(missing);
        // A pause does not count against the records that came before it.
        if now >= self.moved_at + IDLE_AFTER {
            self.end_window();
        }
        if come > 0 {
            (self.come_in_window, self.moved_at) = (self.come_in_window + come, now);
        }
        if self.moved_at >= self.window_began_at + WINDOW {
            self.end_window();
        }
    }

    /// An idle stream that has shown no speed may end at any moment.
    pub fn may_be_within(&self, now: Time, time: Duration) -> bool {
        match self.fastest.or(self.rate_in_window()) {
            Some(rate) => f64::from(self.missing) <= rate * time.as_secs_f64(),
            None => self.missing == 0 || now >= self.moved_at + IDLE_AFTER,
        }
    }

    fn end_window(&mut self) {
        self.fastest = self.fastest.into_iter().chain(self.rate_in_window()).reduce(f64::max);
        (self.window_began_at, self.come_in_window) = (self.moved_at, 0);
    }

    fn rate_in_window(&self) -> Option<f64> {
        let time = (self.moved_at - self.window_began_at).max(ms(1));
        (self.come_in_window > 0).then(|| f64::from(self.come_in_window) / time.as_secs_f64())
    }
}
