//! Members that are heard, but can do no work, and hold the others up.
//!
//! To evict one would not help, since its ranks would stay in the process group. So its machine is told that it
//! should leave. Once it has, it is silent, and is evicted or replaced like any other.

use std::time::Duration;

use reshuffle_node::Time;
use reshuffle_wire::control::{Breakdown, BreakdownCause};

use super::{Director, callers::WorkerSlot};

/// A worker takes up to 30 s to notice a breakdown, and its `run` looks every 5 s. So the machine is gone within 90 s.
const LEAVE_AFTER: Duration = Duration::from_secs(50);
/// A worker that has its slice neither writes nor fetches, and so cannot know that it is broken too. It is made to try
/// its disk and its senders this long into the count, which leaves it the 30 s that it takes to give up on either.
const TRY_ALL_AFTER: Duration = Duration::from_secs(10);

impl Director {
    /// The broken members, if the job waits for them, all else is well, and the rest could hold the corpus.
    pub fn members_in_the_way(&self, now: Time) -> Vec<String> {
        let broken = self.members().filter(|(_, slot)| self.breakdown_of(slot).is_some());
        let names = Vec::from_iter(broken.clone().map(|(name, _)| name.clone()));
        if names.is_empty() || !self.eviction.is_on() {
            return Vec::new();
        }
        let mut others = self.members().filter(|(name, _)| names.binary_search(name).is_err());
        let stalls_reads = |slot| self.breakdown_of(slot).is_some_and(|it| it.stalls_reads);
        // Ranks that wait for a read hold the others in a collective call, where those ask for nothing.
        let holds_up = broken.clone().any(|(_, slot)| stalls_reads(slot))
            || others.clone().all(|(_, slot)| self.requested(slot).is_some());
        let is_all_else_well = self.members().all(|(_, slot)| !slot.is_gone(now))
            && others.all(|(_, slot)| slot.report.as_ref().is_some_and(|report| !report.is_blocked))
            && self.senders().any(|(_, report)| report.problem.is_none());
        let can_do_without = || {
            let all = self.ailing_members();
            self.lack_of_members(&all).or_else(|| self.lack_of_disk(&all)).is_none()
        };
        if holds_up && is_all_else_well && can_do_without() { names } else { Vec::new() }
    }

    /// The broken members, and those that will be as soon as they need a sample. The job cannot count on either.
    pub fn ailing_members(&self) -> Vec<String> {
        let ails = |slot: &WorkerSlot| slot.report.as_ref().is_some_and(|it| it.breakdown.is_some());
        self.members().filter(|(_, slot)| ails(slot)).map(|(name, _)| name.clone()).collect()
    }

    /// A worker that reaches no sender is not broken while it has all that it needs.
    fn breakdown_of(&self, slot: &WorkerSlot) -> Option<Breakdown> {
        let is_ready = || self.goal().is_some_and(|goal| slot.is_ready(goal.id));
        let breakdown = slot.report.as_ref()?.breakdown;
        breakdown.filter(|it| it.cause == BreakdownCause::Disk || it.stalls_reads || !is_ready())
    }

    /// Counts the time since the last call against these members. Any other keeps its count until it is mended, since
    /// trainers that ask again and again are not waiting in between. Returns whether all should now be tried.
    pub fn count_breakdowns(&mut self, now: Time, elapsed: Duration, in_the_way: &[String]) -> bool {
        let mut is_time_to_try = false;
        for (name, slot) in &mut self.workers {
            let is_broken = slot.report.as_ref().is_some_and(|report| report.breakdown.is_some());
            let before = if is_broken { slot.in_the_way_for } else { Duration::ZERO };
            slot.is_in_the_way = in_the_way.binary_search(name).is_ok();
            slot.in_the_way_for = if slot.is_in_the_way { before + elapsed } else { before };
            is_time_to_try |= before < TRY_ALL_AFTER && slot.in_the_way_for >= TRY_ALL_AFTER;
            if before < LEAVE_AFTER && slot.in_the_way_for >= LEAVE_AFTER {
                self.log.note(
                    &self.state,
                    now,
                    format!("worker {name} is broken, and its machine should leave"),
                );
            }
        }
        is_time_to_try
    }

    /// Why this worker's machine should leave the job, if it should.
    pub fn reason_to_leave(&self, worker: &str) -> Option<String> {
        let slot =
            self.workers.get(worker).filter(|it| it.is_in_the_way && it.in_the_way_for >= LEAVE_AFTER)?;
        let problem = slot.report.as_ref()?.problem.as_ref()?;
        Some(format!("worker {worker} has held the others up for {} s, and {problem}", LEAVE_AFTER.as_secs()))
    }
}
