//! How fast the disks fill for the present goal. Only `status` uses this.

use std::time::Duration;

use reshuffle_node::{Time, speedometer::Speedometer};
use reshuffle_wire::control::GoalId;

use super::Director;

/// A reading takes a pass over all workers.
const READ_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct FillSpeed {
    goal: Option<GoalId>,
    pub speedometer: Speedometer,
}

impl Director {
    pub fn measure_the_fill(&mut self, now: Time) {
        let goal = self.goal().map(|goal| goal.id);
        if self.fill_speed.goal != goal {
            self.fill_speed = FillSpeed { goal, ..FillSpeed::default() };
        }
        if goal.is_some() && self.fill_speed.speedometer.noted_at().is_none_or(|at| now >= at + READ_EVERY) {
            let link_bytes = self.accounts.total(self.state.open_serial()).link_bytes;
            let bytes = self.accounts.peer_bytes.values().copied().fold(link_bytes, u64::saturating_add);
            self.fill_speed.speedometer.note(now, self.fraction_delivered(), bytes);
        }
    }
}
