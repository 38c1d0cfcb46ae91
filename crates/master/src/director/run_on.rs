//! Letting the link *run on* into the next epoch's stream, while slow workers still take in the last one.
//!
//! The goal, the ballot and the release stay as they are. The next stream is a second [`Delivery`] inside the goal's, so
//! whatever ends that goal ends it too, and only the goal's own release makes it the goal.
//! See `journal/running-on.md`.

use std::sync::Arc;

use reshuffle_marks::mark;
use reshuffle_node::Time;
use reshuffle_plan::{Itinerary, JobSpec, Stream};
use reshuffle_wire::control::{Goal, GoalId};

use super::{Director, callers::WorkerSlot, delivery::Delivery, pace::recent_pace};

/// The stream after the goal's.
pub struct RunOn {
    pub delivery: Delivery,
    spec: Arc<JobSpec>,
}

impl Director {
    /// Names the next stream once only slow workers stand between the end of a step and its release.
    pub(super) fn run_on_if_due(&mut self) {
        let Some((goal, delivery)) = self.goal().zip(self.delivery.as_ref()) else { return };
        let link = &self.log.link;
        // Without a cap a wait wastes nothing. Under loss, a worker's repairs would queue behind the next stream.
        let would_gain = link.uses_relays() && link.bits_per_second.is_some() && link.loss.is_none();
        let is_due = would_gain
            && (delivery.over_at.is_some() && delivery.run_on.is_none())
            && self.log.proposed.is_none()
            && self.all_still_ask()
            && self.members().any(|(_, slot)| !slot.is_ready(goal.id));
        if !is_due || !self.is_plain_step(goal) {
            return;
        }
        mark!("the link runs on");
        self.goals_set += 1;
        let pace = recent_pace(&self.log.epochs, self.log.link.bits_per_second);
        let next = Goal { id: GoalId(self.goals_set), epoch: goal.epoch + 1, pace, ..goal };
        tracing::debug!(id = self.goals_set, epoch = next.epoch, "running on");
        let mut delivery = Delivery::new(next, None, &self.state, self.scheduler_for(next), 0);
        delivery.serial += 1;
        self.workers.values_mut().for_each(|slot| slot.needs = None);
        let run_on = Box::new(RunOn { delivery, spec: self.spec() });
        self.delivery.as_mut().expect("there is a goal").run_on = Some(run_on);
    }

    /// Whether one step leads to the goal and one leads on from it, for the same members and samples.
    fn is_plain_step(&self, goal: Goal) -> bool {
        let (spec, state) = (self.spec(), &self.state);
        let has_one_leg = |epoch| Itinerary::new(&spec, epoch).last().is_first();
        (goal.stream, goal.yields_room) == (Stream::Step, false)
            && state.jump.is_none()
            && state.release.as_ref().is_some_and(|release| release.members == state.roster.members)
            && !spec.has_dropped_since(state.serial())
            && (goal.leg.is_first() && self.next_leg().is_none())
            && goal.epoch.checked_add(1).is_some_and(has_one_leg)
    }

    /// The first segment of the next stream that some member has no room for. Nobody is left behind, since the release
    /// waits for all anyway.
    pub(super) fn segment_limit_of_the_run_on(&self, now: Time, next: GoalId) -> u32 {
        let own_limit = |slot: &WorkerSlot| {
            let report = slot.report.as_ref().filter(|it| it.problem.is_none() && slot.is_live(now))?;
            Some(report.run_on.filter(|it| it.goal == next && slot.needs.is_some())?.segment_limit)
        };
        let segment_limit = self.members().map(|(_, slot)| own_limit(slot).unwrap_or(0)).min().unwrap_or(0);
        mark!(
            "the next stream goes out while a worker is behind",
            segment_limit > 0
                && self.goal().is_some_and(|goal| self.members().any(|(_, slot)| !slot.is_ready(goal.id)))
        );
        segment_limit
    }

    /// After the goal's release: the stream that ran on is now the goal's.
    pub(super) fn take_up_the_run_on(&mut self) {
        let run_on = self.delivery.as_mut().and_then(|delivery| delivery.run_on.take());
        if let Some(RunOn { delivery, .. }) = run_on.filter(|it| it.spec == self.spec()).map(|it| *it) {
            self.log.course = self.state.course(self.term, delivery.goal.id);
            self.delivery = Some(delivery);
        }
    }
}
