//! Letting the link *run on* into the next epoch's stream, while a few workers still take in the last one.
//!
//! The goal, the ballot and the release stay as they are. The next stream is a second [`Delivery`] inside the goal's, so
//! whatever ends that goal ends it too, and only the goal's own release makes it the goal.
//! See `journal/running-on.md`.

use std::sync::Arc;

use reshuffle_marks::mark;
use reshuffle_node::Time;
use reshuffle_plan::{Itinerary, JobSpec, Needs, SEGMENTS, Stream};
use reshuffle_wire::control::{Goal, GoalId, RunOnProgress};

use super::{Director, delivery::Delivery, pace::recent_pace};

/// One worker in so many may be behind. With more, relays would pause for them anyway.
const WORKERS_FOR_EACH_BEHIND: usize = 4;

/// The stream after the goal's.
pub struct RunOn {
    pub delivery: Delivery,
    spec: Arc<JobSpec>,
}

impl Director {
    /// Names the next stream once only slow workers stand between the end of a step and its release.
    pub(super) fn run_on_if_due(&mut self) {
        let Some((goal, delivery)) = self.goal().zip(self.delivery.as_ref()) else { return };
        let is_in_the_tail = delivery.over_at.is_some()
            && self.log.proposed.is_none()
            && self.all_still_ask()
            && self.members().any(|(_, slot)| !slot.is_ready(goal.id));
        if delivery.run_on.is_some() || !is_in_the_tail || !self.is_plain_step(goal) {
            return;
        }
        mark!("the link runs on");
        self.goals_set += 1;
        let pace = recent_pace(&self.log.epochs, self.log.link.bits_per_second);
        let next = Goal { id: GoalId(self.goals_set), epoch: goal.epoch + 1, pace, ..goal };
        tracing::debug!(id = self.goals_set, epoch = next.epoch, "running on");
        let mut delivery = Delivery::new(next, None, &self.state, self.scheduler_for(next), 0);
        delivery.serial += 1;
        // These stand until a worker has turned, and has told its own.
        let no_exceptions = Arc::new(Needs::NO_EXCEPTIONS);
        for needs in self.workers.values_mut().filter_map(|slot| slot.needs.as_mut()) {
            needs.clone_from(&no_exceptions);
        }
        let run_on = Box::new(RunOn { delivery, spec: self.spec() });
        self.delivery.as_mut().expect("there is a goal").run_on = Some(run_on);
    }

    /// Whether one step leads to the goal and one leads on from it, over a link that a wait would waste. Under loss, a
    /// worker's repairs would queue behind the next stream.
    fn is_plain_step(&self, goal: Goal) -> bool {
        let (spec, state, link) = (self.spec(), &self.state, &self.log.link);
        let has_one_leg = |epoch| Itinerary::new(&spec, epoch).last().is_first();
        link.uses_relays()
            && link.bits_per_second.is_some()
            && link.loss.is_none()
            && self.most_behind() > 0
            && (goal.stream, goal.yields_room) == (Stream::Step, false)
            && state.jump.is_none()
            && state.release.as_ref().is_some_and(|release| release.members == state.roster.members)
            && !spec.has_dropped_since(state.serial())
            && (goal.leg.is_first() && self.next_leg().is_none())
            && goal.epoch.checked_add(1).is_some_and(has_one_leg)
    }

    fn most_behind(&self) -> usize {
        self.state.roster.members.count() as usize / WORKERS_FOR_EACH_BEHIND
    }

    /// The first segment of the next stream that must wait. All of it does unless every member has turned to it, but
    /// for a few that will find it behind their backlog.
    pub(super) fn segment_limit_of_the_run_on(&self, now: Time, next: GoalId) -> u32 {
        let (mut segment_limit, mut behind) = (SEGMENTS, 0);
        for (_, slot) in self.members() {
            let report = slot.report.as_ref().filter(|it| it.problem.is_none());
            match report.and_then(|it| it.run_on).filter(|_| slot.is_live(now) && slot.needs.is_some()) {
                Some(RunOnProgress::Turned { goal, segment_limit: own }) if goal == next => {
                    segment_limit = segment_limit.min(own)
                }
                Some(RunOnProgress::Behind { goal }) if goal == next => behind += 1,
                _ => return 0,
            }
        }
        let segment_limit = if behind <= self.most_behind() { segment_limit } else { 0 };
        mark!("the next stream goes out while a worker is behind", behind > 0 && segment_limit > 0);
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
