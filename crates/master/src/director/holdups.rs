//! Which single member has kept all trainers waiting at the barrier, and for how long.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_node::Time;
use reshuffle_plan::SEGMENTS;
use reshuffle_wire::status::Holdup;

use super::{Director, callers::WorkerSlot, status::STRAGGLING_AFTER};

/// The time that each member alone has added to the wait for one release.
#[derive(Default)]
pub struct Holdups {
    /// Of the release before that one.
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

    /// While all trainers wait: the only member that is silent, that lacks its slice, or that the stream waits for.
    fn sole_obstacle(&self, now: Time) -> Option<&String> {
        let all_wait = self.members().all(|(_, slot)| !slot.is_live(now) || self.requested(slot).is_some());
        let goal = self.goal().filter(|_| all_wait && !self.state.is_filling)?;
        let only = |is_in_the_way: &dyn Fn(&WorkerSlot) -> bool| {
            let mut names = self.members().filter(|(_, slot)| is_in_the_way(slot)).map(|(name, _)| name);
            names.next().filter(|_| names.next().is_none())
        };
        only(&|slot| !slot.is_live(now) || !slot.is_ready(goal.id)).or_else(|| {
            only(&|slot| {
                let is_disk_behind = slot.report.as_ref().is_some_and(|report| report.is_disk_behind);
                !slot.is_ready(goal.id) && (is_disk_behind || slot.segment_limit(goal.id) < SEGMENTS)
            })
        })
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
