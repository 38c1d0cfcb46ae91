//! The worker as a [`Machine`]: it passes each message and each task's outcome to the part that it concerns,
//! gives all parts their turn in [`advance`], and has [`report`] tell the master how things stand.

mod advance;
mod report;
mod run_on;
mod turning;

use std::{mem, time::Duration};

use bytes::Bytes;
use reshuffle_node::{
    Follower, LinkId, Machine, Memory, Outbox, Prepare, Prepared, Time, Vitals, machine::ms,
    master_link::MasterLink,
};
use reshuffle_plan::{CheckpointId, DiskLimit, JobSpec};
use reshuffle_store::{Disk, Header, OpenError};
use reshuffle_wire::{
    ballot::{FromHolder, ToHolder},
    control::{
        BallotNumber, Course, Directive, GoalId, LaunchId, Order, RoleInfo, ToMaster, WorkerInfo,
        WorkerReport,
    },
    erasure::Eraser,
    local::{JobSummary, Refusal, Request, Response},
    message,
    pool::Buffer,
    record::{HolderSummary, Seat, seat_of},
};

use self::{run_on::RunOn, turning::Event};
use super::{
    cache::Demands,
    config::WorkerConfig,
    epoch::EpochState,
    heritage::Heritage,
    job_record::{RecordKeeper, WorkerRecord},
    needs::NeedsReporter,
    receive::{Opened, Probe, Receiver, Transport},
    serve::PeerServer,
    storage::Storage,
    tasks::{DiskPool, Done, LaneDisk, Watchdog},
    trainers::{TrainerSessions, ValidationSessions},
};

const TICK: Duration = ms(100);

/// A worker comes to life in steps: it learns the job (`spec`), opens its disk (`storage`), and is given a directive
/// (`state`). The last two come in either order, and [`Self::advance`] does what they allow so far.
pub struct Worker {
    name: String,
    launch: Option<LaunchId>,
    disk: DiskLimit,
    memory: Memory,
    least_tiled_bytes: u64,
    fresh_store_identity: u64,
    trust_hashes_for: Duration,
    pool: Watchdog,
    master: MasterLink,
    /// Known from the worker's record, or else from a master's first proposal or its welcome.
    spec: Option<JobSpec>,
    /// `spec` is from the worker's record, and so says what the ids on its disk mean.
    is_spec_saved: bool,
    /// Known from the worker's record, or else from a master's first directive.
    pub(super) state: Option<EpochState>,
    pub(super) storage: Storage,
    /// While a task has the cache and `state`: what has happened since, in order.
    turning: Option<Vec<Event>>,
    /// When a file that is longer than `--disk` is shrunk without a master.
    stops_waiting_at: Option<Time>,
    record: RecordKeeper,
    /// As of the last goal that a master has set.
    course: Course,
    heritage: Option<Heritage>,
    folder_secret: u64,
    seat: Seat,
    /// The last committed record that lists this process.
    listed_by: Option<BallotNumber>,
    /// As [`WorkerInfo::was_turned_away`].
    was_turned_away: bool,
    receiver: Receiver,
    server: PeerServer,
    needs: NeedsReporter,
    run_on: RunOn,
    trainers: TrainerSessions,
    validation: ValidationSessions,
    /// What the parts last asked of the cache.
    demands: Demands,
    last_report: WorkerReport,
    /// While trainers wait for a disk that has a problem: how many samples of the slice it holds, and since when.
    held_up_by_the_disk: Option<(u32, Time)>,
    /// The last checkpoint that this master was sent.
    checkpoint_sent: Option<CheckpointId>,
    /// Whom the master is waiting for, to pass on to trainers.
    waiting_for: String,
    eraser: Option<Eraser>,
}

impl Worker {
    /// For a machine that has run a sender, and runs none now.
    pub fn erase_staged_copies(&mut self, eraser: Eraser) {
        self.eraser = Some(eraser);
    }

    /// Reads the worker's own small record from `disk`. All other work on it goes to `pool`.
    pub fn new(config: WorkerConfig, disk: &dyn Disk, pool: Box<dyn DiskPool>) -> Result<Self, OpenError> {
        let WorkerConfig { identity, masters, disk: limit, memory, fresh_store_identity, .. } = config;
        let name = identity.name.clone();
        let WorkerRecord { term, holder, course, discards, oldest_serial, heritage, has_lost_additions } =
            WorkerRecord::read(disk)?.unwrap_or_default();
        let own_header = Header::read(disk)?.filter(|header| header.worker == name);
        let folder_secret = own_header.map_or(fresh_store_identity, |header| header.identity);
        let mut pool = Watchdog::new(pool);
        let state = holder.record().map(|record| {
            let mut state = EpochState::new(name.clone(), limit, memory, record);
            if course.serial == state.job.serial() {
                (state.job.jump, state.job.is_filling) = (course.jump.clone(), course.is_filling);
            }
            state.rule_out_slices_before(oldest_serial);
            state.begin_recall(config.trainer_files.long_slice_samples, &mut pool);
            state
        });
        Ok(Self {
            launch: config.launch,
            disk: limit,
            memory,
            least_tiled_bytes: config.least_tiled_bytes,
            fresh_store_identity,
            trust_hashes_for: config.trust_hashes_for,
            pool,
            seat: seat_of(folder_secret, identity.incarnation),
            master: MasterLink::new(identity, config.job, masters, term),
            spec: state.as_ref().map(|state| state.spec.clone()),
            is_spec_saved: state.is_some(),
            state,
            storage: Storage::UNTRIED,
            turning: None,
            stops_waiting_at: None,
            record: RecordKeeper::new(holder, has_lost_additions),
            course,
            heritage,
            folder_secret,
            listed_by: None,
            was_turned_away: false,
            receiver: Receiver::new(),
            server: PeerServer::new(),
            needs: NeedsReporter::default(),
            run_on: RunOn::default(),
            validation: ValidationSessions::new(name.clone(), &config.trainer_files),
            trainers: TrainerSessions::new(name.clone(), config.trainer_files, config.age_of, discards),
            demands: Demands::default(),
            last_report: WorkerReport::default(),
            held_up_by_the_disk: None,
            checkpoint_sent: None,
            waiting_for: String::new(),
            eraser: None,
            name,
        })
    }

    fn obey(&mut self, now: Time, order: Order, out: &mut Outbox) {
        match order {
            Order::Welcome { spec, link, .. } => {
                for transport in self.receiver.transports() {
                    transport.welcomed(now, &link, &self.name, out);
                }
                if let Some(settings) = link.peers {
                    self.server.configure(settings, out);
                }
                self.welcome(now, *spec, out);
            }
            Order::Relays(relays) => self.receiver.upstream.set_relays(now, relays, out),
            // Each hello of ours would cut the holder of the name off from that relay.
            Order::NameIsTaken => {
                self.was_turned_away = true;
                self.receiver.upstream.set_relays(now, Vec::new(), out)
            }
            Order::Ballot(ToHolder::RollCall) => self.master.send(&ToMaster::Vote(FromHolder::Present), out),
            Order::Ballot(request) => self.take_part_in_ballot(now, request, out),
            Order::Direct(directive) => self.take_directive(now, *directive, out),
            Order::StreamOver { goal } if self.goal_id() == Some(goal) => {
                self.run_on.is_stream_over = true;
                if !self.is_ahead() {
                    self.receiver.end_is_announced();
                }
            }
            Order::RunOn { goal, next } if self.goal_id() == Some(goal) => {
                self.expect_the_next_stream(now, next)
            }
            Order::FetchTheRest { goal } if self.goal_id() == Some(goal) => self.receiver.fetch_the_rest(),
            Order::Crossed { goal, segments } if self.goal_id() == Some(goal) => {
                self.receiver.gaps.segments_have_crossed(segments)
            }
            Order::SendersAreBusy => self.trainers.rounds.expect_progress(now),
            Order::Peers(addresses) => self.receiver.peers.learn_addresses(addresses),
            Order::SilentPeers(silences) => self.receiver.peers.learn_silences(now, silences),
            Order::StopOwing { goal } if self.goal_id() == Some(goal) => {
                if let Some(cache) = self.storage.cache_mut() {
                    cache.policy.plan.stop_owing();
                }
            }
            Order::RecordIsLatest { number } => self.trainers.record_check.take_answer(number),
            Order::NextPage => self.needs.page_was_taken(),
            Order::WaitingFor(line) => self.waiting_for = line,
            _ => {}
        }
    }

    fn welcome(&mut self, now: Time, spec: JobSpec, out: &mut Outbox) {
        // Each master numbers its own goals, and this one has yet to hear our needs.
        if let Some(state) = &mut self.state {
            state.goal = None;
        }
        self.needs.restart(now, None);
        self.run_on.forget_orders();
        // It may direct this worker before any report is made, and has yet to hear that a slice is ready.
        self.last_report.progress.iter_mut().for_each(|progress| progress.ready = None);
        self.checkpoint_sent = None;
        self.trainers.record_check.note_new_master();
        // Let the last master's stream arrive first, or this one would be asked to send it again.
        if self.storage.cache().is_some_and(|cache| cache.plan().awaits_stream()) {
            self.receiver.upstream.probe(Probe::Queued, out);
        }
        let has_other_samples = self.heritage.as_ref().is_some_and(|it| it.spec.corpus != spec.corpus);
        if has_other_samples || !self.spec.get_or_insert_with(|| spec.clone()).is_same_job(&spec) {
            self.master.disown_job(now, OpenError::OtherJob.to_string(), out);
        }
    }

    fn take_part_in_ballot(&mut self, now: Time, request: ToHolder, out: &mut Outbox) {
        if self.record.take_request(now, request).is_none() {
            return self.master.hang_up(now, out);
        }
        if self.spec.is_none() {
            self.spec = self.record.holder().record().map(|record| record.payload.spec.clone());
        }
    }

    fn take_directive(&mut self, now: Time, directive: Directive, out: &mut Outbox) {
        let record = match directive.record.as_ref().map(|patch| self.record.learn(patch)) {
            Some(Some(record))
                if self.spec.as_ref().is_some_and(|spec| spec.is_same_job(&record.payload.spec)) =>
            {
                Some(record)
            }
            Some(_) => return self.master.hang_up(now, out),
            None => None,
        };
        if let Some(record) = &record {
            if record.voters.get(&self.name) == Some(&self.seat) {
                self.listed_by = Some(record.number);
            }
            let new_state = || EpochState::new(self.name.clone(), self.disk, self.memory, record);
            let state = self.state.get_or_insert_with(new_state);
            if record.payload.release != state.job.release {
                self.trainers.record_check.note_release(record.number);
            }
            self.was_turned_away &= !state.is_directed() || record.payload.serial() == state.job.serial();
        }
        let Some(state) = &mut self.state else { return };
        // The ballot has only taken a holder in, and the stream goes on as it was.
        if let Some(record) = &record
            && (record.payload.roster.version, &record.payload.release)
                == (state.job.roster.version, &state.job.release)
            && directive.goal.is_some_and(|goal| state.goal == Some(goal))
        {
            (state.job.roster, state.record_number) = (record.payload.roster.clone(), record.number);
            return;
        }
        let open_serial = state.job.open_serial();
        // Trainers that went back to their old slice may have evicted what the stream had brought. If so, plan
        // anew even for the same goal, so that those samples are wanted again.
        let was_set_back = self.storage.cache().is_some_and(|cache| cache.plan().was_set_back());
        let (was_member, was_ahead) = (state.is_member(), state.is_ahead());
        state.take_directive(record, &directive, was_set_back);
        let was_foreseen = was_ahead && !state.is_ahead() && state.is_in_effect();
        if let Some(cache) = self.storage.cache_mut().filter(|_| was_foreseen) {
            state.follow_a_foreseen_release(now, cache);
        }
        if was_member && !state.is_member() {
            self.receiver.upstream.abandon_repairs(now, out);
        }
        if let Some(goal) = state.goal {
            let last = mem::replace(&mut self.course, state.job.course(self.master.term(), goal.id));
            if (last.serial, &last.jump, last.is_filling)
                != (self.course.serial, &self.course.jump, self.course.is_filling)
            {
                self.record.note_change();
            }
        }
        self.heritage.take_if(|_| state.job.open_serial() > state.spec.epochs_a_pass());
        if state.job.open_serial() != open_serial {
            let bytes = mem::take(&mut self.receiver.peers.received_bytes);
            self.receiver.peers.last_received_bytes = (bytes > 0).then_some((open_serial, bytes));
        }
        let (next, goal) = (self.run_on.next, state.goal_to_report_on());
        self.run_on.forget_orders();
        if !was_foreseen || next != goal {
            self.receiver.expect_stream();
            self.needs.restart(now, goal);
        }
        self.waiting_for.clear();
    }

    fn goal_id(&self) -> Option<GoalId> {
        Some(self.state.as_ref()?.goal?.id)
    }

    fn hear_trainer(&mut self, now: Time, link: LinkId, body: &[u8], out: &mut Outbox) {
        let state = self.state.as_ref().filter(|state| state.is_directed());
        match message::decode(body) {
            Ok(Request::Identify) => {
                let job = state.map(summary);
                out.send(link, &Response::Identity { name: self.name.clone(), job });
            }
            Ok(Request::Discard { lease, positions }) => {
                if let (Some(state), Some(cache)) = (state, self.storage.cache_mut()) {
                    self.trainers.discard(lease, &positions, state, cache);
                }
            }
            Ok(Request::Holding(holding)) => self.trainers.note_holding(holding),
            Ok(Request::Validation(request)) => self.validation.take(now, link, request),
            Ok(request) => self.trainers.take(now, link, request, state, out),
            Err(error) => {
                // A trainer of another version reads ours from any answer.
                out.send(link, &Response::Refused(Refusal::Invalid(error.to_string())));
                self.hang_up_on_trainer(link, out);
            }
        }
    }

    fn hang_up_on_trainer(&mut self, link: LinkId, out: &mut Outbox) {
        out.close(link);
        self.trainers.hung_up(link);
        self.validation.hung_up(link);
    }

    fn finish_task(&mut self, now: Time, done: Done, out: &mut Outbox) {
        const BEGUN: &str = "a task is begun only once all that it is for exists";
        match done {
            Done::Open(mut outcome) => {
                if let Ok(cache) = &mut *outcome {
                    cache.lands_from_bytes = self.pool.lane_disk().map(|it| it.least_sample_bytes);
                }
                match self.storage.finish_opening(now, *outcome) {
                    Ok(()) => {}
                    // The disk may be right and the master wrong, so the worker keeps the one and leaves the other.
                    Err(error @ OpenError::OtherJob) => {
                        (self.spec, self.state, self.storage) = (None, None, Storage::UNTRIED);
                        (self.record, self.course, self.is_spec_saved) = Default::default();
                        self.master.disown_job(now, error.to_string(), out);
                    }
                    Err(error) => out.fail(error),
                }
            }
            Done::Turn(_) => unreachable!("the loop takes its cache back before all else"),
            Done::Plan(planned) => self.state.as_mut().expect(BEGUN).finish_planning(*planned),
            Done::Recall(planner) => {
                if let Some(state) = &mut self.state {
                    state.finish_recall(*planner);
                }
            }
            Done::Preview(preview) => self.finish_preview(*preview),
            Done::Foresee(foreseen) => {
                if let Some(state) = &mut self.state {
                    state.finish_foreseeing(*foreseen);
                }
            }
            Done::FindHolders(task) => self.receiver.peers.finish_task(*task),
            Done::Cache(done) => self.storage.cache_mut().expect(BEGUN).finish(now, done),
            Done::List(listed) => {
                let mut listings = self.trainers.listings.iter_mut().chain(self.validation.listings());
                if let Some(listing) = listings.find(|listing| listing.has_begun(&listed)) {
                    listing.finish_read(listed, self.storage.cache_mut().expect(BEGUN));
                }
            }
            Done::Serve(served) => self.server.finish(now, served, out),
            Done::SaveRecord(outcome) => {
                if let (Err(error), Some(cache)) = (&outcome, self.storage.cache_mut()) {
                    cache.reservation.note_failure(error);
                }
                self.record.finish(now, outcome)
            }
            Done::WriteLease(written) => self.trainers.finish_lease_write(now, written),
        }
    }
}

fn summary(state: &EpochState) -> JobSummary {
    let job = &state.job;
    JobSummary {
        id: state.spec.order_id(),
        rounds: state.spec.rounds(),
        schedule: state.spec.schedule().cloned(),
        readers: state.spec.grid.as_ref().map(|grid| (grid.readers, grid.most_steps(&state.spec.sizes))),
        corpus_samples: state.spec.sizes.samples(),
        classes: state.spec.classes.clone(),
        members: job.roster.members.clone(),
        epoch: job.release.as_ref().and_then(|release| release.epoch.checked_sub(state.spec.epoch_offset())),
        has_slice: state.leased().is_some(),
        first_step: job.release.as_ref().map_or(0, |release| release.portion().first_step()),
    }
}

impl Machine for Worker {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        if let Some(put_off) = &mut self.turning {
            put_off.push(Event::Message(link, body));
        } else if self.master.is(link) {
            let term = self.master.term();
            if let Some(order) = self.master.receive(now, link, &body, out) {
                self.obey(now, order, out);
            }
            if self.master.term() != term {
                self.record.note_change();
            }
        } else if let Some(transport) = self.receiver.transport_of(link) {
            let cache = self.storage.cache_mut().expect("transports open links only once the cache is open");
            transport.receive(now, link, body, cache, out);
        } else if let Some(listener) = self.server.listener_on(link) {
            listener.receive(&body, out);
        } else {
            self.hear_trainer(now, link, &body, out);
        }
    }

    fn receive_owned(&mut self, now: Time, link: LinkId, body: Buffer, out: &mut Outbox) {
        match self.receiver.transport_of(link).zip(self.storage.cache_mut()) {
            Some((transport, cache)) => transport.receive_owned(now, link, body, cache, out),
            None => self.receive(now, link, body.share(), out),
        }
    }

    fn receive_from_peer(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        if let Some(put_off) = &mut self.turning {
            return put_off.push(Event::PeerMessage(link, body));
        }
        let run = self.state.as_ref().map(|state| state.numbering.first_id());
        self.server.receive(now, link, &body, run, self.storage.cache_mut(), out);
    }

    fn preparer(&self, link: LinkId) -> Option<Prepare> {
        let cache = self.storage.cache().filter(|_| self.receiver.peers.has(link))?;
        let (landing, lane_disk) = (cache.store().landing().clone(), self.pool.lane_disk().cloned());
        Some(Box::new(move |body| {
            let mut opened = Opened::new(&body);
            if let Some(LaneDisk { disk, .. }) = &lane_disk {
                opened.land(&landing, &**disk);
            }
            Box::new(opened)
        }))
    }

    fn receive_prepared(&mut self, now: Time, link: LinkId, prepared: Prepared, out: &mut Outbox) {
        if let Some(put_off) = &mut self.turning {
            return put_off.push(Event::Prepared(link, prepared));
        }
        if let (Ok(opened), Some(cache)) = (prepared.downcast(), self.storage.cache_mut()) {
            self.receiver.peers.receive_opened(now, link, *opened, cache, out);
        }
    }

    fn receive_part(&mut self, now: Time, link: LinkId, bytes: usize, out: &mut Outbox) {
        self.master.receive_part(now, link);
        if let Some(transport) = self.receiver.transport_of(link) {
            transport.receive_part(now, link, bytes, out);
        }
    }

    fn closed(&mut self, now: Time, link: LinkId, _: &mut Outbox) {
        if let Some(put_off) = &mut self.turning {
            put_off.push(Event::Closed(link));
        } else if self.master.is(link) {
            self.master.closed(now, link);
        } else if let Some(transport) = self.receiver.transport_of(link) {
            transport.closed(now, link);
        } else {
            self.server.closed(link);
            self.validation.hung_up(link);
            self.trainers.hung_up(link);
        }
    }

    /// A disk that is slower than the stream holds back those who send it samples, and nobody else.
    fn reads_from(&self, link: LinkId) -> bool {
        let is_full = self.storage.cache().is_some_and(|cache| cache.pipeline.is_full());
        self.turning.is_none()
            && !(is_full && self.receiver.can_hold_back(link))
            && !self.receiver.upstream.holds(link)
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        self.pool.set_time(now);
        if let Some(due) = self.finish_turning(now, out) {
            return due;
        }
        let role = || {
            RoleInfo::Worker(WorkerInfo {
                disk: self.disk,
                launch: self.launch,
                folder_secret: self.folder_secret,
                holder: HolderSummary::of(self.record.holder()),
                course: self.course.clone(),
                is_heir: self.heritage.is_some(),
                was_turned_away: self.was_turned_away,
                ..WorkerInfo::default()
            })
        };
        let master_due = self.master.poll(now, out, role);
        while let Some(done) = self.pool.finished() {
            self.finish_task(now, done, out);
        }
        self.pool.follow_lanes(self.storage.cache().and_then(|it| it.store().landing().oldest_write()));
        let parts_due = self.advance(now, out);
        if let Some(state) = &self.state {
            self.trainers.count_read_wait(now, state);
        }
        self.report(now, out);
        let parts_due = self.turn_ahead_if_due(now).then_some(now).or(parts_due);
        self.reassure_trainers(now, out);
        self.begin_turning_if_due(now);
        master_due.min(parts_due.unwrap_or(Time::MAX)).min(now + TICK)
    }

    fn vitals(&self, _: Time) -> Option<Vitals> {
        let (problem, worker) = (self.last_report.problem.clone(), Some(Box::new(self.last_report.clone())));
        Some(Vitals::Follower(Follower { worker, ..self.master.vitals().with_problem(problem) }))
    }
}
