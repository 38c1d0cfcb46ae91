//! How often workers and their master show that they live. It slows as a job grows, so that an idle master's load has a
//! bound, and one that is short of CPU has time left to decide. A report that has news never waits for it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How often a node reports what is not urgent, and in a small job even when nothing has changed.
pub const HEARTBEAT: Duration = Duration::from_millis(200);
const SECOND: Duration = Duration::from_secs(1);

/// The number of workers that it is meant for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u32")]
pub struct Cadence(u32);

impl From<u32> for Cadence {
    fn from(workers: u32) -> Self {
        Self(workers.clamp(400, 16_000))
    }
}

impl Default for Cadence {
    fn default() -> Self {
        0.into()
    }
}

impl Cadence {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// How often a worker repeats its report.
    pub fn repeat_every(self) -> Duration {
        (Duration::from_micros(500) * self.0).min(2 * SECOND)
    }

    /// When a master takes a worker for silent.
    pub fn silent_after(self) -> Duration {
        SECOND.max(2 * self.repeat_every())
    }

    /// How often a master speaks to a worker.
    pub fn alive_every(self) -> Duration {
        SECOND.max(self.repeat_every() * 3 / 2)
    }

    /// When a worker gives its master up. That is longer than an election takes, so that the next master tried is likely
    /// to lead. A large job's master may only be behind with its callers, and to call again would add to that. So there the
    /// wait grows with each call in a row that got no answer.
    pub fn give_up_after(self, unanswered_calls: u32) -> Duration {
        4 * SECOND + 2 * (self.alive_every() - SECOND) * (1 + unanswered_calls.min(3))
    }

    /// All workers lose their master at once, so each puts its next call off by a part of this.
    pub fn spread(self) -> Duration {
        Duration::from_micros(250) * self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_master_of_up_to_4000_workers_has_at_most_4000_messages_a_second() {
        for workers in 1..=4000 {
            let cadence = Cadence::from(workers);
            let rates = [cadence.repeat_every(), cadence.alive_every()]
                .map(|it| f64::from(workers) / it.as_secs_f64());
            assert!(rates[0] + rates[1] <= 4000.0, "{workers}");
            assert!(cadence.give_up_after(0) >= 2 * cadence.alive_every() + 2 * SECOND);
        }
        assert_eq!(
            (Cadence::default().repeat_every(), Cadence::default().give_up_after(9)),
            (HEARTBEAT, 4 * SECOND)
        );
    }
}
