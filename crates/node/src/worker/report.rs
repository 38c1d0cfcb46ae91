//! Telling the master and waiting trainers how things stand.

use reshuffle_wire::{
    control::{GoalProgress, ToMaster, WorkerReport},
    local::Progress,
};

use super::{Worker, desk::Desk, shelf::Shelf};
use crate::{Outbox, Time};

impl Worker {
    pub(super) fn report(&mut self, now: Time, out: &mut Outbox) {
        let mut report = WorkerReport {
            curious: self.desk.has_waiters(),
            problem: self.store_problem(),
            store_identity: self.shelf.as_ref().map_or(0, Shelf::store_identity),
            ..WorkerReport::default()
        };
        if let (Some(course), Some(shelf)) = (&self.course, &self.shelf) {
            let (held_samples, slice_samples) = shelf.intake.slice_progress();
            let last = self.report.progress.filter(|last| Some(last.goal) == self.appetite.needs_sent_for);
            report = WorkerReport {
                release_serial: course.state.serial(),
                roster_version: course.state.roster.version,
                asking: self.desk.asking(&course.state.roster.members).filter(|_| course.is_directed()),
                asked_ago: self.desk.asked_ago(now),
                progress: self
                    .goal_id()
                    .filter(|&goal| self.appetite.needs_sent_for == Some(goal) && self.master.is_welcomed())
                    .map(|goal| {
                        let moved_bytes =
                            || last.and_then(|last| last.ready).unwrap_or_else(|| course.moved_bytes(shelf));
                        GoalProgress {
                            goal,
                            horizon: self.appetite.horizon,
                            held_samples,
                            slice_samples,
                            ready: (shelf.is_ready() && course.shortfall.is_none()).then(moved_bytes),
                            missed_much: self.inlet.missed_much(),
                            set_back: shelf.intake.was_set_back(),
                        }
                    }),
                disk_used_bytes: shelf.intake.used_bytes(),
                damaged_samples: shelf.damaged_samples,
                problem: course.shortfall.clone().or_else(|| shelf.problem()),
                is_blocked: course.shortfall.is_some(),
                ..report
            };
        }
        // Counters ride along with the heartbeat; what the master acts on goes at once.
        let decisive = |report: &WorkerReport| {
            let progress = report.progress.map(|progress| {
                (progress.goal, progress.horizon, progress.ready, progress.missed_much, progress.set_back)
            });
            (report.release_serial, report.roster_version, report.asking, progress)
        };
        if decisive(&report) != decisive(&self.report) || self.master.heartbeat_is_due(now) {
            self.master.report(now, &ToMaster::Worker(report.clone()), out);
            self.report = report;
        }
    }

    pub(super) fn reassure_trainers(&mut self, now: Time, out: &mut Outbox) {
        let (held_samples, slice_samples) =
            self.shelf.as_ref().map_or((0, 0), |shelf| shelf.intake.slice_progress());
        let own_disk = self.store_problem().map(|problem| format!("{} ({problem})", self.name));
        let waiting_for = |desk: &Desk| match self.course.as_ref().filter(|_| self.master.is_welcomed()) {
            None => self.master.awaited(),
            Some(course) => desk.obstacle(course).unwrap_or_else(|| self.waiting_for.clone()),
        };
        self.desk.reassure(
            now,
            |desk| Progress {
                held_samples,
                slice_samples,
                waiting_for: own_disk.clone().unwrap_or_else(|| waiting_for(desk)),
            },
            out,
        );
    }
}
