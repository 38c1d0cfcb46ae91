//! What to do when every member is gone at once, as in a power cut that spares the master.
//!
//! Senders would go on broadcasting to nobody, and what the workers said that they need is out of date. So the
//! work begins again as it does under a new master: nothing is sent until they have reported what they kept.

use reshuffle_node::{Outbox, Time};

use super::Director;

#[derive(Default)]
pub struct TotalOutage {
    is_ongoing: bool,
    /// When all were last gone. Machines come back at their own pace, so the wait for the others counts from then.
    pub ended_at: Time,
}

impl Director {
    pub(super) fn restart_delivery_in_outage(&mut self, now: Time, out: &mut Outbox) {
        let are_all_gone = self.members().all(|(_, slot)| slot.link.is_none() || slot.noted_silent)
            && self.members().any(|(_, slot)| slot.incarnation.is_some());
        let were_all_gone = std::mem::replace(&mut self.outage.is_ongoing, are_all_gone);
        if are_all_gone {
            self.outage.ended_at = now;
        }
        if let (true, Some(goal), Some(delivery)) =
            (are_all_gone && !were_all_gone, self.goal(), &self.delivery)
        {
            self.start_delivery(Some((goal.epoch, goal.stream)), delivery.repeats, out);
        }
    }
}
