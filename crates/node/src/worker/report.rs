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
            let last = self.report.progress.filter(|last| Some(last.goal) == self.needs_sent_for);
            report = WorkerReport {
                release_serial: course.state.serial(),
                roster_version: course.state.roster.version,
                asking: self.desk.asking(&course.state.roster.members).filter(|_| course.is_directed()),
                asked_ago: self.desk.asked_ago(now),
                progress: self
                    .goal_id()
                    .filter(|&goal| self.needs_sent_for == Some(goal) && self.master.is_welcomed())
                    .map(|goal| {
                        let moved_bytes =
                            || last.and_then(|last| last.ready).unwrap_or_else(|| course.moved_bytes(shelf));
                        GoalProgress {
                            goal,
                            horizon: self.horizon.0,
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
            None => format!("the master at {}", self.master.addresses()),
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

#[cfg(test)]
mod tests {
    use reshuffle_plan::{JobSpec, Membership, SchemeKind, SizeProfile};
    use reshuffle_store::MemoryDisk;
    use reshuffle_wire::{
        control::{Directive, Order, Role, Roster},
        message::{self, LENGTH_BYTES},
    };

    use super::*;
    use crate::{
        Action, Identity, Machine, Memory,
        machine::ms,
        worker::{Counter, WorkerConfig},
    };

    fn worker_on(disk: &MemoryDisk) -> Worker {
        let (data_file, lease_file) = Default::default();
        let config = WorkerConfig {
            identity: Identity { name: "w0".into(), incarnation: 1 },
            masters: vec!["m0".into()],
            disk_bytes: None,
            memory: Memory { bytes: 1 << 30 },
            fresh_store_identity: 7,
            counter: Counter { data_file, lease_file, post_lease: Box::new(drop), age_of: |_| Time::ZERO },
        };
        Worker::new(config, Box::new(disk.clone())).unwrap()
    }

    fn welcome() -> Order {
        let sizes = SizeProfile::of(4, |_| 1);
        let spec = JobSpec { seed: 0, scheme: SchemeKind::Ring, spare: 2.0, sizes, corpus: [0; 32] };
        Order::Welcome { spec: Box::new(spec), link: Default::default() }
    }

    #[test]
    fn an_open_store_is_reported_before_any_directive() {
        let (mut worker, out) = (worker_on(&MemoryDisk::new()), &mut Outbox::default());
        worker.poll(Time::ZERO, out);
        assert_eq!(worker.report.store_identity, 0);

        worker.obey(Time::ZERO, welcome(), out);
        worker.poll(ms(1000), out);
        assert_eq!(worker.report.store_identity, 7);
    }

    #[test]
    fn a_hello_tells_of_a_release_that_waits_for_the_store_to_open() {
        let disk = MemoryDisk::new();
        let (mut worker, out) = (worker_on(&disk), &mut Outbox::default());
        disk.fail_writes(true);
        let roster = Roster { version: 1, members: Membership::numbered(1).unwrap(), removed: Vec::new() };
        let directive = Directive { roster: Some(roster), release: Some((1, 7, None)), goal: None };
        worker.obey(Time::ZERO, welcome(), out);
        worker.obey(Time::ZERO, Order::Direct(Box::new(directive)), out);

        // That master is gone, and the worker greets the next.
        worker.poll(Time::ZERO, out);
        let Some(Action::Send { head, .. }) = out.actions.iter().find(|it| matches!(it, Action::Send { .. }))
        else {
            panic!("it says nothing");
        };
        let Ok(ToMaster::Hello { role, .. }) = message::decode(&head[LENGTH_BYTES..]) else {
            panic!("no hello")
        };
        assert!(matches!(*role, Role::Worker { remembered: Some(state), .. } if state.serial() == 1));
    }
}
