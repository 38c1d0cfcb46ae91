//! What a relay tells the master of its load, by which that divides the cap and finds slow relays.

use std::time::Duration;

use reshuffle_node::{Time, machine::ms};
use reshuffle_wire::control::RelayLoad;

/// A shorter gap between bursts would be over before the master had lent the share out.
const IDLE_AFTER: Duration = ms(10);
const MEASURE_LAG_EVERY: Duration = ms(50);

#[derive(Default)]
pub struct LoadReporter {
    load: RelayLoad,
    /// What the master believes.
    reported: RelayLoad,
    idle_since: Option<Time>,
    measure_at: Time,
}

impl LoadReporter {
    /// Returns the load if it has changed.
    pub fn update(
        &mut self,
        now: Time,
        uses_its_share: bool,
        lag: impl FnOnce() -> Option<Duration>,
    ) -> Option<RelayLoad> {
        self.idle_since = (!uses_its_share).then(|| self.idle_since.unwrap_or(now));
        self.load.is_busy = self.idle_since.is_none_or(|at| self.load.is_busy && now < at + IDLE_AFTER);
        if now >= self.measure_at {
            self.measure_at = now + MEASURE_LAG_EVERY;
            self.load.lag_ms = lag().map(|lag| (lag.as_millis() / 10 * 10) as u32);
        }
        (std::mem::replace(&mut self.reported, self.load) != self.load).then_some(self.load)
    }

    /// A new master has heard nothing.
    pub fn forget_report(&mut self) {
        self.reported = RelayLoad::default();
    }

    /// When the load may have changed with no message.
    pub fn due_at(&self) -> Option<Time> {
        let idle_at = self.idle_since.filter(|_| self.load.is_busy).map(|at| at + IDLE_AFTER);
        idle_at
            .into_iter()
            .chain((self.load.is_busy || self.load.lag_ms.is_some()).then_some(self.measure_at))
            .min()
    }
}
