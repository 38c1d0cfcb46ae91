//! How long trainers wait: at the barrier, and for samples of a slice that has been released.

use reshuffle_node::Time;
use reshuffle_wire::status::EpochFigures;

use super::{Director, callers::WorkerSlot};

impl Director {
    /// Since the worker's ranks all asked for another epoch, or 0 if they have not.
    pub(super) fn barrier_wait_s(&self, now: Time, slot: &WorkerSlot) -> f64 {
        self.requested(slot).map_or(0.0, |_| now.saturating_sub(slot.asked_at).as_secs_f64())
    }

    /// Since the last release.
    pub(super) fn read_wait_s(&self, slot: &WorkerSlot) -> f64 {
        let report = slot.report.as_ref().filter(|it| it.release_serial == self.state.serial());
        report.map_or(0.0, |report| report.read_wait.as_secs_f64())
    }

    /// Fills in the members' waits, for a release that is made now.
    pub(super) fn add_waits(&self, now: Time, figures: &mut EpochFigures) {
        let members = f64::from(self.state.roster.members.count());
        let at_barrier = self.members().map(|(_, slot)| self.barrier_wait_s(now, slot).min(figures.period_s));
        let in_reads = self.members().map(|(_, slot)| self.read_wait_s(slot));
        figures.barrier_wait_s = in_whole_ms(at_barrier.sum::<f64>() / members);
        figures.read_wait_s = in_whole_ms(in_reads.clone().sum::<f64>() / members);
        figures.held_up_by = self.worst_holdup();
        figures.worst_read_wait_s = in_whole_ms(in_reads.fold(0.0, f64::max));
    }
}

/// More digits would only lengthen the job record.
fn in_whole_ms(seconds: f64) -> f64 {
    (seconds * 1000.0).round() / 1000.0
}
