//! What a worker can take from the stream, and when the master is told: its needs and its horizon.

use std::time::Duration;

use reshuffle_wire::control::{GoalId, ToMaster};

use super::{course::Course, inlet::Inlet, shelf::Shelf};
use crate::{Time, machine::ms};

/// Frames sent before a relay knows us would be missed, and those that it still holds would be sent twice. So
/// needs wait for the relays, but not for ever.
const WAIT_FOR_RELAYS: Duration = ms(500);

#[derive(Default)]
pub struct Appetite {
    /// When the needs for the present goal must be sent at the latest.
    needs_due: Option<Time>,
    pub needs_sent_for: Option<GoalId>,
    pub horizon: u32,
    /// Working it out takes a pass over all samples, so it is not done again before this.
    horizon_stands_until: Time,
}

impl Appetite {
    /// A new master has been told nothing.
    pub fn forget_needs(&mut self) {
        (self.needs_due, self.needs_sent_for) = (None, None);
    }

    /// After each directive.
    pub fn begin(&mut self, now: Time, course: &Course, shelf: &mut Shelf) {
        self.needs_due = course.goal.filter(|_| course.is_member()).map(|_| now + WAIT_FOR_RELAYS);
        (self.horizon, self.horizon_stands_until, shelf.has_changed) = (0, now, true);
    }

    /// Once for each directive, and only of what is durable.
    pub fn needs(
        &mut self,
        now: Time,
        course: &Course,
        shelf: &mut Shelf,
        inlet: &mut Inlet,
    ) -> Option<ToMaster> {
        let goal = course.goal?;
        self.needs_due.take_if(|due| now >= *due || inlet.hears_all_relays() && !inlet.is_probing())?;
        shelf.sync(now);
        self.needs_sent_for = Some(goal.id);
        Some(ToMaster::Needs { goal: goal.id, needs: shelf.intake.needs() })
    }

    pub fn move_horizon(&mut self, now: Time, shelf: &mut Shelf) {
        if shelf.has_changed && (now >= self.horizon_stands_until || shelf.intake.is_unhindered()) {
            self.horizon = shelf.horizon();
            self.horizon_stands_until = now + shelf.pause_between_passes();
            shelf.has_changed = false;
        }
    }

    /// When the horizon may next move with nothing having arrived.
    pub fn horizon_due(&self, shelf: &Shelf) -> Option<Time> {
        shelf.has_changed.then_some(self.horizon_stands_until)
    }
}
