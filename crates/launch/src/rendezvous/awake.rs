//! A clock that stands still while this process does, so that its own pause is not taken for another's silence.
//! Schedulers suspend whole jobs, for hours.

use std::time::Duration;

use reshuffle_node::Time;

/// Its owner reads it many times within this, so a longer gap was a pause.
const LONGEST_TURN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct AwakeClock {
    read_at: Option<Time>,
    paused: Duration,
}

impl AwakeClock {
    /// `now`, less all pauses since the first reading.
    pub fn read(&mut self, now: Time) -> Time {
        let gap = now.saturating_sub(self.read_at.replace(now).unwrap_or(now));
        self.paused += gap.saturating_sub(LONGEST_TURN);
        now - self.paused
    }
}
