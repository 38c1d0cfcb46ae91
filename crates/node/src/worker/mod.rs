//! A worker works out its own slice, takes from the broadcast what it needs, checks that it has it all,
//! and hands it to the trainers on its machine. It trusts nothing that it has not hashed.

mod appetite;
mod course;
mod desk;
mod inlet;
mod leg;
mod note;
mod report;
mod shelf;
#[cfg(test)]
mod tests;
mod unopened;

use std::time::Duration;

use bytes::Bytes;
use reshuffle_plan::JobSpec;
use reshuffle_store::{Disk, OpenError};
use reshuffle_wire::{
    control::{GoalId, JobState, Order, Role, WorkerReport},
    local::{JobSummary, Refusal, Request, Response},
    message,
    relay::ToRelay,
};

pub use self::desk::Counter;
use self::{
    appetite::Appetite,
    course::Course,
    desk::Desk,
    inlet::Inlet,
    note::{NOTE_AFTER, NOTE_AGAIN_AFTER, Note},
    shelf::Shelf,
    unopened::Unopened,
};
use crate::{
    Follower, Identity, LinkId, Machine, Memory, Outbox, Time, Vitals, machine::ms, master_link::MasterLink,
};

const TICK: Duration = ms(100);

pub struct WorkerConfig {
    pub identity: Identity,
    pub masters: Vec<String>,
    pub disk_bytes: Option<u64>,
    pub memory: Memory,
    /// Random, and not zero. It becomes the store's identity if the disk is not this worker's own.
    pub fresh_store_identity: u64,
    pub counter: Counter,
}

pub struct Worker {
    name: String,
    disk_bytes: Option<u64>,
    memory: Memory,
    fresh_store_identity: u64,
    master: MasterLink,
    /// Until there is a shelf.
    unopened: Option<Unopened>,
    spec: Option<JobSpec>,
    shelf: Option<Shelf>,
    course: Option<Course>,
    inlet: Inlet,
    desk: Desk,
    appetite: Appetite,
    note_due: Option<Time>,
    report: WorkerReport,
    waiting_for: String,
}

impl Worker {
    /// Hashes all that the disk holds before it returns, so nothing is ever reported that is not there.
    /// If the disk fails meanwhile, the worker starts without its store, says so, and keeps trying.
    pub fn new(config: WorkerConfig, mut disk: Box<dyn Disk>) -> Result<Self, OpenError> {
        let note = Note::read(&mut *disk)?;
        let name = config.identity.name.clone();
        let mut worker = Self {
            disk_bytes: config.disk_bytes,
            memory: config.memory,
            fresh_store_identity: config.fresh_store_identity,
            master: MasterLink::new(
                config.identity,
                config.masters,
                note.as_ref().map_or(0, |note| note.term),
            ),
            unopened: Some(Unopened::new(disk)),
            spec: None,
            shelf: None,
            course: None,
            inlet: Inlet::new(),
            desk: Desk::new(name.clone(), config.counter),
            appetite: Appetite::default(),
            note_due: None,
            report: WorkerReport::default(),
            waiting_for: String::new(),
            name,
        };
        if let Some(Note { state, .. }) = note {
            worker.join(&state.spec)?;
            worker.course = Some(Course::new(worker.name.clone(), worker.disk_bytes, worker.memory, state));
        }
        Ok(worker)
    }

    fn join(&mut self, spec: &JobSpec) -> Result<(), OpenError> {
        if let Some(known) = &self.spec {
            return if known == spec { Ok(()) } else { Err(OpenError::OtherJob) };
        }
        self.spec = Some(spec.clone());
        self.open_store().map(drop)
    }

    fn obey(&mut self, now: Time, order: Order, out: &mut Outbox) {
        let order = match &mut self.unopened {
            Some(unopened) => unopened.held.hold(order),
            None => Some(order),
        };
        let Some(order) = order else { return };
        match order {
            Order::Welcome { spec, .. } => {
                // Goal ids are this master's own, and what the last one was told it has not been.
                self.course.iter_mut().for_each(|course| course.goal = None);
                self.appetite.forget_needs();
                // Let the last master's stream arrive first, or this one would be asked to send it again.
                if self.shelf.as_ref().is_some_and(|shelf| shelf.intake.awaits_stream()) {
                    self.inlet.probe(now, out);
                }
                self.join(&spec).unwrap_or_else(|error| self.cannot_join(now, error, out));
            }
            Order::Relays(relays) => self.inlet.list(now, relays, out),
            Order::Direct(directive) => {
                let (Some(spec), Some(shelf)) = (&self.spec, &mut self.shelf) else { return };
                if let (None, Some(roster)) = (&self.course, &directive.roster) {
                    let state = JobState::new(spec.clone(), roster.clone(), None);
                    self.course = Some(Course::new(self.name.clone(), self.disk_bytes, self.memory, state));
                }
                let Some(course) = &mut self.course else { return };
                let turns =
                    directive.goal.is_some_and(|goal| Some(goal.epoch) != course.state.coming_epoch());
                if directive.roster.is_some() || directive.release.is_some() || turns {
                    self.note_due = self.note_due.or(Some(now + NOTE_AFTER));
                }
                course.follow(now, *directive, shelf);
                self.inlet.expect_stream();
                self.appetite.begin(now, course, shelf);
                self.waiting_for.clear();
            }
            Order::StreamOver { goal } if self.goal_id() == Some(goal) => self.inlet.stream_is_over(),
            Order::FetchTheRest { goal } if self.goal_id() == Some(goal) => self.inlet.fetch_the_rest(),
            Order::WaitingFor(line) => self.waiting_for = line,
            _ => {}
        }
    }

    fn goal_id(&self) -> Option<GoalId> {
        Some(self.course.as_ref()?.goal?.id)
    }

    fn hear_trainer(&mut self, now: Time, link: LinkId, body: &[u8], out: &mut Outbox) {
        let course = self.course.as_ref().filter(|course| course.is_directed());
        match message::decode(body) {
            Ok(Request::Identify) => {
                let job = course.map(|Course { state, readable, .. }| JobSummary {
                    id: state.spec.id(),
                    corpus_samples: state.spec.sizes.samples(),
                    members: state.roster.members.clone(),
                    epoch: state.release.as_ref().map(|release| release.epoch),
                    has_slice: readable.is_some(),
                    classes: state.spec.classes.clone(),
                });
                out.send(link, &Response::Identity { name: self.name.clone(), job });
            }
            Ok(Request::Discard { lease, positions }) => {
                if let (Some(course), Some(shelf)) = (course, &mut self.shelf) {
                    self.desk.discard(lease, &positions, course, shelf);
                }
            }
            Ok(request) => self.desk.take(now, link, request, out),
            Err(error) => {
                // A trainer of another version reads ours from any answer.
                out.send(link, &Response::Refused(Refusal::Invalid(error.to_string())));
                out.close(link);
                self.desk.hung_up(link);
            }
        }
    }

    /// Returns when to be polled again.
    fn work(&mut self, now: Time, out: &mut Outbox) -> Option<Time> {
        let course = self.course.as_mut().filter(|course| course.is_directed())?;
        let shelf = self.shelf.as_mut()?;
        course.watch_slice_size(now, shelf);
        if let Some(line) = course.shortfall.as_ref().filter(|_| course.is_at_the_start()) {
            out.fail(format!("worker {} {line}", self.name));
        }
        shelf.fit_to_disk(now);
        self.desk.serve(now, course, shelf, out);
        let hello = || ToRelay::hello_worker(course.state.spec.id(), self.name.clone());
        let wake = self.inlet.poll(now, hello, shelf, out);
        shelf.poll(now);

        if let Some(needs) = self.appetite.needs(now, course, shelf, &mut self.inlet) {
            self.master.send(&needs, out);
        }
        self.appetite.move_horizon(now, shelf);
        if self.note_due.is_some_and(|due| now >= due) {
            let is_saved = Note { term: self.master.term(), state: course.state.clone() }.save(shelf);
            self.note_due = (!is_saved).then_some(now + NOTE_AGAIN_AFTER);
        }
        let after_sync = shelf.is_timing_a_sync().then_some(now);
        [wake, after_sync, self.note_due, self.appetite.horizon_due(shelf)].into_iter().flatten().min()
    }
}

impl Machine for Worker {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        if self.master.is(link) {
            let term = self.master.term();
            if let Some(order) = self.master.receive(now, link, &body, out) {
                self.obey(now, order, out);
            }
            if self.master.term() != term {
                self.note_due = self.note_due.or(Some(now + NOTE_AFTER));
            }
        } else if !self.shelf.as_mut().is_some_and(|shelf| self.inlet.receive(now, link, &body, shelf, out)) {
            self.hear_trainer(now, link, &body, out);
        }
    }

    fn closed(&mut self, now: Time, link: LinkId, _: &mut Outbox) {
        if self.master.is(link) {
            self.master.closed(now, link);
        } else if !self.inlet.closed(now, link) {
            self.desk.hung_up(link);
        }
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        let remembered = self.master.will_dial(now).then(|| self.remembered()).flatten();
        let wake = self.master.poll(now, out, || Role::Worker { disk_bytes: self.disk_bytes, remembered });
        self.try_the_store_again(now, out);
        let work_at = self.work(now, out);
        self.report(now, out);
        self.reassure_trainers(now, out);
        wake.min(work_at.unwrap_or(Time::MAX)).min(now + TICK)
    }

    fn vitals(&self, _: Time) -> Option<Vitals> {
        let (problem, worker) = (self.report.problem.clone(), Some(Box::new(self.report.clone())));
        Some(Vitals::Follower(Follower { worker, ..self.master.vitals().with_problem(problem) }))
    }
}
