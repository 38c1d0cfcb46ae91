//! Measures for how long a condition has held without a break.

use std::time::Duration;

use reshuffle_node::Time;

#[derive(Default)]
pub struct Stopwatch {
    started_at: Option<Time>,
}

impl Stopwatch {
    pub fn run_while(&mut self, now: Time, condition: bool) {
        self.started_at = condition.then(|| self.started_at.unwrap_or(now));
    }

    pub fn has_run_for(&self, now: Time, duration: Duration) -> bool {
        self.started_at.is_some_and(|at| now >= at + duration)
    }
}
