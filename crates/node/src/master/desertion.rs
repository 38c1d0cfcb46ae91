//! What to do when every member is gone at once, as in a power cut that spares the master.
//!
//! Senders would go on broadcasting to nobody, and what the workers said that they need is out of date. So the
//! work begins again as it does under a new master: nothing is sent until they have reported what they kept.

use super::Master;
use crate::{Outbox, Time};

#[derive(Default)]
pub struct Desertion {
    lasts: bool,
    /// Machines come back at their own pace, so patience with the others counts from the first one's return.
    pub until: Time,
}

impl Master {
    pub(super) fn begin_again_if_deserted(&mut self, now: Time, out: &mut Outbox) {
        let is_deserted = self.members().all(|(_, slot)| slot.link.is_none() || slot.noted_silent)
            && self.members().any(|(_, slot)| slot.incarnation.is_some());
        let was_deserted = std::mem::replace(&mut self.desertion.lasts, is_deserted);
        if is_deserted {
            self.desertion.until = now;
        }
        if let (true, Some(goal), Some(pursuit)) = (is_deserted && !was_deserted, self.goal(), &self.pursuit)
        {
            self.pursue(Some((goal.epoch, goal.stream)), pursuit.repeats, out);
        }
    }
}
