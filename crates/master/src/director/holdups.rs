//! Which single member has kept all trainers waiting at the barrier, and for how long.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_node::Time;
use reshuffle_plan::{SEGMENTS, Stream};
use reshuffle_wire::status::Holdup;

use super::{Director, callers::WorkerSlot, status::STRAGGLING_AFTER};

/// The time that each member alone has added to the wait for one release.
#[derive(Default)]
pub struct Holdups {
    /// The serial of the release before that one.
    after_serial: u64,
    by_member: BTreeMap<String, Duration>,
}

impl Director {
    /// Counts the time since the last call against the member that alone stands in the way, if there is one.
    pub fn count_holdups(&mut self, now: Time, elapsed: Duration) {
        if self.holdups.after_serial != self.state.serial() {
            self.holdups = Holdups { after_serial: self.state.serial(), ..Holdups::default() };
        }
        if let Some(name) = self.sole_obstacle(now).cloned() {
            *self.holdups.by_member.entry(name).or_default() += elapsed;
        }
    }

    /// While all trainers wait: the only member that is silent or lacks its slice; or else the only one that the stream
    /// waits for; or else the one whose samples are all that the others lack.
    fn sole_obstacle(&self, now: Time) -> Option<&String> {
        let all_wait = self.members().all(|(_, slot)| !slot.is_live(now) || self.requested(slot).is_some());
        let goal = self.goal().filter(|_| all_wait && !self.state.is_filling)?;
        let late = self.members().filter(|(_, slot)| !slot.is_live(now) || !slot.is_ready(goal.id));
        let only = |is_it: &dyn Fn(&WorkerSlot) -> bool| {
            let mut names = late.clone().filter(|(_, slot)| is_it(slot)).map(|(name, _)| name);
            names.next().filter(|_| names.next().is_none())
        };
        let has_run_on = self.delivery.as_ref().is_some_and(|delivery| delivery.run_on.is_some());
        let holds_the_stream_back = |slot: &WorkerSlot| {
            slot.report.as_ref().is_some_and(|report| report.is_disk_behind)
                || goal.stream != Stream::Exchange && !has_run_on && slot.segment_limit(goal.id) < SEGMENTS
        };
        let awaited_by_all = || {
            let awaits = late
                .clone()
                .map(|(name, slot)| (name, slot.report.as_ref().and_then(|it| it.awaited_owner.as_ref())));
            // The owner may be late itself, so one of any two names it.
            let mut candidates = awaits.clone().take(2).filter_map(|(_, owner)| owner);
            candidates
                .find(|&owner| awaits.clone().all(|(name, awaited)| name == owner || awaited == Some(owner)))
        };
        let obstacle = only(&|_| true).or_else(|| only(&holds_the_stream_back)).or_else(awaited_by_all);
        obstacle.filter(|name| self.state.roster.members.contains(name))
    }

    /// The member that has added the most to the wait for the coming release, if that is worth a mention.
    pub(super) fn worst_holdup(&self) -> Option<Holdup> {
        let counted =
            self.holdups.by_member.iter().filter(|_| self.holdups.after_serial == self.state.serial());
        let (worker, time) =
            counted.max_by_key(|(_, time)| **time).filter(|(_, time)| **time >= STRAGGLING_AFTER)?;
        Some(Holdup { worker: worker.clone(), seconds: time.as_millis() as f64 / 1000.0 })
    }
}
