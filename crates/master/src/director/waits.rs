//! How long trainers wait: at the barrier, and for samples of a slice that has been released.

use reshuffle_node::Time;
use reshuffle_wire::status::{EpochFigures, Waits};

use super::{Director, callers::WorkerSlot};

/// The wait in reads is saved once it has grown by this much, and by a sixteenth. So an epoch takes few saves.
const SAVE_AFTER_S: f64 = 0.5;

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

    /// The mean over the members. A worker that restarts counts anew, so it is at least what has been saved.
    fn mean_read_wait_s(&self) -> f64 {
        let all: f64 = self.members().map(|(_, slot)| self.read_wait_s(slot)).sum();
        (all / f64::from(self.state.roster.members.count())).max(self.log.open_read_wait_s(&self.state))
    }

    /// Keeps the wait in reads for after the job has ended.
    pub fn note_read_wait(&mut self) {
        let (saved, now) = (self.log.open_read_wait_s(&self.state), self.mean_read_wait_s());
        if now >= saved + SAVE_AFTER_S.max(saved / 16.0) {
            (self.log.read_wait_s, self.is_log_to_be_saved) =
                (Some((self.state.serial(), in_whole_ms(now))), true);
        }
    }

    /// Brings the logbook's open waits up to date.
    pub(super) fn add_open_waits(&self, now: Time, waits: &mut Waits) {
        let at_barrier: f64 = self.members().map(|(_, slot)| self.barrier_wait_s(now, slot)).sum();
        waits.barrier_wait_s += at_barrier / f64::from(self.state.roster.members.count());
        waits.read_wait_s += self.mean_read_wait_s() - self.log.open_read_wait_s(&self.state);
    }

    /// Fills in the members' waits, for a release that is made now.
    pub(super) fn add_waits(&self, now: Time, figures: &mut EpochFigures) {
        let members = f64::from(self.state.roster.members.count());
        let at_barrier = self.members().map(|(_, slot)| self.barrier_wait_s(now, slot).min(figures.period_s));
        let in_reads = self.members().map(|(_, slot)| self.read_wait_s(slot));
        figures.barrier_wait_s = in_whole_ms(at_barrier.sum::<f64>() / members);
        figures.read_wait_s = in_whole_ms(self.mean_read_wait_s());
        figures.held_up_by = self.worst_holdup();
        figures.worst_read_wait_s = in_whole_ms(in_reads.fold(figures.read_wait_s, f64::max));
    }
}

/// More digits would only lengthen the job record.
fn in_whole_ms(seconds: f64) -> f64 {
    (seconds * 1000.0).round() / 1000.0
}
