//! How long trainers have waited for samples of the released slice.

use std::time::Duration;

use reshuffle_node::Time;

/// The time during which at least one local reader waited. A loader that reads ahead hides some of it.
#[derive(Default)]
pub struct ReadWait {
    /// The release that it counts from.
    serial: u64,
    ended: Duration,
    waiting_since: Option<Time>,
}

impl ReadWait {
    pub fn set(&mut self, now: Time, serial: u64, is_waiting: bool) {
        let ended = if serial == self.serial { self.total(now) } else { Duration::ZERO };
        *self = Self { serial, ended, waiting_since: is_waiting.then_some(now) };
    }

    pub fn is_under_way(&self) -> bool {
        self.waiting_since.is_some()
    }

    pub fn total(&self, now: Time) -> Duration {
        self.ended + self.waiting_since.map_or(Duration::ZERO, |since| now.saturating_sub(since))
    }
}
