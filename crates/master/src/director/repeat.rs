//! What to do for workers that missed much of the stream, or had to give it up.
//!
//! A few fetch their slices plain, and nobody else is disturbed. But when many missed the same packets,
//! as behind a relay that was cut off, plain costs six times the bytes; then the stream is sent again,
//! reduced to what they still need.

use std::time::Duration;

use reshuffle_node::{Outbox, Time, machine::ms};
use reshuffle_wire::{
    control::{GoalId, Order},
    status::EventKind,
};

use super::{Director, callers::WorkerSlot};

/// How long those who missed much wait to see whether enough others did.
const GATHER_FOR: Duration = ms(1000);
/// Fetching always ends, since each worker paces its own. Repeating might not.
const MAX_REPEATS: u32 = 3;

impl Director {
    /// How many workers make a second stream cheaper than their fetches.
    fn many(&self) -> usize {
        (self.state.roster.members.count() as usize / 8).max(3)
    }

    /// Sends the stream again if trainers that went back made many workers give it up.
    /// Only once trainers have moved on is there room for what they pushed out.
    pub(super) fn repeat_after_setback(&mut self, now: Time, out: &mut Outbox) {
        let (Some(goal), Some(delivery)) = (self.goal(), &self.delivery) else { return };
        let is_set_back =
            |slot: &WorkerSlot| slot.progress(goal.id).is_some_and(|progress| progress.set_back);
        let set_back = self.members().filter(|(_, slot)| is_set_back(slot)).count();
        let has_moved_on = |slot: &WorkerSlot| !slot.is_live(now) || self.asks_for_the_goal(slot);
        let repeats = delivery.repeats;
        if set_back >= self.many()
            && repeats < MAX_REPEATS
            && self.members().all(|(_, slot)| has_moved_on(slot))
        {
            let line =
                format!("trainers went back on {set_back} workers; sending again what that pushed out");
            self.log.note_as(&self.state, EventKind::Recovery, now, line);
            self.start_delivery(Some((goal.epoch, goal.stream)), repeats + 1, out);
        }
    }

    /// Decides between a second stream and fetches, for workers that missed much of the first.
    pub(super) fn consider_repeating(&mut self, now: Time, out: &mut Outbox) {
        let Some(goal) = self.goal() else { return };
        let waiting = self.members().filter(|(_, slot)| slot.awaits_repeat_decision(goal.id)).count();
        let is_open =
            |slot: &WorkerSlot| !slot.is_ready(goal.id) && slot.told.fetch_the_rest != Some(goal.id);
        let many = self.many();
        let open = self.members().filter(|(_, slot)| is_open(slot)).take(many).count();

        let Some(delivery) = &mut self.delivery else { return };
        delivery.undecided.run_while(now, waiting > 0);
        if waiting == 0 {
            return;
        }
        let (repeats, may_repeat) = (delivery.repeats, delivery.repeats < MAX_REPEATS && open >= many);
        if may_repeat && waiting >= many {
            self.log.note(
                &self.state,
                now,
                format!("{waiting} or more workers missed much of the stream; sending it again"),
            );
            self.start_delivery(Some((goal.epoch, goal.stream)), repeats + 1, out);
        } else if !may_repeat || delivery.undecided.has_run_for(now, GATHER_FOR) {
            let mut links = Vec::new();
            for slot in self.workers.values_mut().filter(|slot| slot.awaits_repeat_decision(goal.id)) {
                slot.told.fetch_the_rest = Some(goal.id);
                links.extend(slot.link);
            }
            tracing::debug!(workers = links.len(), "too few missed the stream to send it again");
            for link in links {
                self.order(link, Order::FetchTheRest { goal: goal.id }, out);
            }
        }
    }
}

impl WorkerSlot {
    fn awaits_repeat_decision(&self, goal: GoalId) -> bool {
        self.progress(goal).is_some_and(|progress| progress.missed_much)
            && self.told.fetch_the_rest != Some(goal)
    }
}
