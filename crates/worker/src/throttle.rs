//! Keeps a result that takes a pass over all samples from being worked out too often.

use std::time::Duration;

use reshuffle_node::Time;

/// The result goes out of date when some count changes, and is then worked out again, but only after a pause.
#[derive(Default)]
pub struct Throttle {
    /// Absent if the result is out of date whatever the count.
    as_of_count: Option<u64>,
    pause_until: Time,
}

impl Throttle {
    /// Absent if the result is up to date.
    pub fn due_at(&self, count: u64) -> Option<Time> {
        (self.as_of_count != Some(count)).then_some(self.pause_until)
    }

    pub fn note_pass(&mut self, now: Time, count: u64, pause: Duration) {
        *self = Self { as_of_count: Some(count), pause_until: now + pause };
    }

    pub fn invalidate(&mut self) {
        self.as_of_count = None;
    }
}
