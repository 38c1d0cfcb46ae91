//! This sender's part of the broadcast: plans the assigned segments, has them encoded, and follows their bursts
//! until they have crossed the link.

use std::{ops::Range, sync::Arc};

use reshuffle_node::{Outbox, Time};
use reshuffle_plan::{JobSpec, Membership, Needs, SizeProfile, WorkerIx};
use reshuffle_wire::control::{Goal, ToMaster};

use super::{
    assignment::Assignment,
    batch::Batch,
    fair_queue::FairQueue,
    file_order::LineUp,
    one_pass::OnePass,
    planner::{PlanTask, PlannedSegment, Planner},
    pool::{Task, TaskPool},
    queue::SendQueue,
    repair::RepairCache,
    transport::{Burst, ChunkId, Departure, Transport},
};

/// A chunk is urgent if reads waited for it when it was assigned. They may have come to wait for any other since.
const URGENT_IN_A_ROW: usize = 2;

/// Batches that encoders send cannot be held back once the pool has them. So it has only so many times its width.
const ONE_PASS_WIDTHS: usize = 2;
/// While they do, the next plan is begun at the latest when only so many times that width of batches wait.
const PLANNED_WIDTHS: usize = 3 * ONE_PASS_WIDTHS;

pub struct StreamSender {
    /// Absent until the master names its first goal.
    assignment: Option<Assignment>,
    chunks_assigned: u64,
    planner: Planner,
    queue: SendQueue<(ChunkId, Burst)>,
    /// How many batches the last plan made.
    planned_batches: usize,
    /// Whether the last batch that came back had left in one pass.
    is_in_one_pass: bool,
}

impl StreamSender {
    pub fn new(max_needs_bytes: u64) -> Self {
        let planner = Planner::new(max_needs_bytes);
        Self {
            assignment: None,
            chunks_assigned: 0,
            planner,
            queue: SendQueue::new(FairQueue::new(URGENT_IN_A_ROW)),
            planned_batches: 0,
            is_in_one_pass: false,
        }
    }

    /// Drops the last goal's work, and withdraws its bursts from the transport if they are of no more use.
    pub fn begin_goal(
        &mut self,
        goal: Goal,
        serial: u64,
        spec: &JobSpec,
        members: Membership,
        transport: &mut dyn Transport,
        out: &mut Outbox,
    ) {
        let withdraws = self.assignment.as_ref().is_some_and(|last| last.is_made_useless_by(goal));
        tracing::debug!(?goal, serial, members = members.count(), withdraws, "began a goal");
        if withdraws {
            transport.withdraw_stream(out);
        }
        self.assignment = Some(Assignment::new(goal, serial));
        self.planner.begin_goal(goal, spec, members);
        self.queue.clear();
    }

    /// Drops all work that has yet to leave. A new master assigns the segments afresh.
    pub fn abandon(&mut self) {
        if let Some(assignment) = &mut self.assignment {
            assignment.clear();
        }
        self.queue.clear();
    }

    pub fn set_needs(&mut self, worker: WorkerIx, needs: Needs) {
        self.planner.set_needs(worker, needs);
    }

    pub fn assign(&mut self, segments: Range<u32>, is_urgent: bool) {
        if let Some(assignment) = &mut self.assignment {
            self.chunks_assigned += 1;
            assignment.add(ChunkId(self.chunks_assigned), segments, is_urgent);
        }
    }

    /// Gives the pool batches to encode, and has more planned before those run out.
    /// They leave in one pass only while nothing needs to overtake them or to take turns with them.
    pub fn submit(
        &mut self,
        now: Time,
        pool: &mut dyn TaskPool,
        sizes: &SizeProfile,
        transport: &mut dyn Transport,
        line_up: Option<&Arc<LineUp>>,
        has_fetches: bool,
    ) {
        let may_send = pool.can_send() && !has_fetches && !self.starts_early();
        let serial = self.assignment.as_ref().filter(|_| may_send).map(|it| it.serial);
        let most_batches = ONE_PASS_WIDTHS * pool.width();
        self.queue.submit_while(pool, sizes, |batch, encoding| {
            let Some((serial, first)) = serial.zip(batch.items.front()).filter(|_| batch.mtu.is_some())
            else {
                return true;
            };
            match transport.departure_for(now, &first.to) {
                Departure::Queued => true,
                Departure::InOnePass if encoding < most_batches => {
                    let blocks =
                        Vec::from_iter(batch.items.iter().map(|it| (&it.to, it.payload_bytes(sizes))));
                    batch.one_pass = transport.begin_one_pass(now, &blocks, serial);
                    true
                }
                Departure::InOnePass | Departure::Later => false,
            }
        });
        if self.needs_a_plan(pool)
            && let Some(assignment) = &self.assignment
            && let Some(task) = self.planner.start(assignment, line_up, self.queue.appetite())
        {
            pool.submit(Task::Plan(Box::new(task)));
        }
    }

    /// The batches' frames will fit `mtu`, if there is one.
    pub fn planned(&mut self, task: PlanTask, mtu: Option<u16>, is_lossless: bool) {
        self.planned_batches = 0;
        for PlannedSegment { chunk, segment, mut batches } in self.planner.finish(task) {
            for batch in &mut batches {
                (batch.mtu, batch.is_lossless) = (mtu, is_lossless);
            }
            if let Some(assignment) = self.assignment_with(chunk) {
                assignment.record_planned(chunk, segment, batches.len());
                self.planned_batches += batches.len();
                self.queue.add(batches);
            }
        }
    }

    /// A plan is at least a segment. On the fastest links that may take half as long to plan as to send, so each is made
    /// while the whole of the one before is sent.
    fn needs_a_plan(&self, pool: &dyn TaskPool) -> bool {
        let lead = self.planned_batches.max(PLANNED_WIDTHS * pool.width());
        self.queue.is_running_low(pool) || self.is_in_one_pass && self.queue.waiting() < lead
    }

    /// Returns the bytes that the encoder has sent. Its blocks are announced unless their chunk has been abandoned.
    fn end_one_pass(
        &mut self,
        now: Time,
        chunk: ChunkId,
        mut pass: OnePass,
        transport: &mut dyn Transport,
        out: &mut Outbox,
    ) -> u64 {
        if self.assignment_with(chunk).is_none() {
            pass.checked.clear();
        }
        let bytes = pass.sealed_bytes;
        self.queue.count_sent(now, bytes);
        transport.end_one_pass(now, pass, out);
        bytes
    }

    /// Queues the bursts of a batch that is back from the pool, and the batch again if it has more. Returns the bytes
    /// that its encoder has sent itself.
    pub fn encoded(
        &mut self,
        now: Time,
        chunk: ChunkId,
        mut batch: Batch,
        repairs: &mut RepairCache,
        transport: &mut dyn Transport,
        out: &mut Outbox,
    ) -> u64 {
        self.queue.take_back(&batch);
        let has_left = batch.one_pass.is_some();
        self.is_in_one_pass = has_left;
        let sent_bytes =
            batch.one_pass.take().map_or(0, |pass| self.end_one_pass(now, chunk, pass, transport, out));
        let Some(assignment) = self.assignment_with(chunk) else { return sent_bytes };
        assignment.record_encoded(chunk, if has_left { 0 } else { batch.encoded.len() }, batch.is_done());
        if !has_left {
            batch.encoded.iter().for_each(|block| self.push_ready(chunk, block.burst()));
        }
        repairs.keep(std::mem::take(&mut batch.encoded));
        if !batch.is_done() {
            self.queue.resume(batch);
        }
        sent_bytes
    }

    pub fn starts_early(&self) -> bool {
        self.assignment.as_ref().is_some_and(|assignment| assignment.goal.early_start.is_some())
    }

    pub fn is_encoding(&self) -> bool {
        self.queue.is_encoding()
    }

    pub fn waits_for_a_plan(&self) -> bool {
        self.planner.is_running() && !self.is_encoding() && !self.has_ready()
    }

    pub fn unreported_segments(&self) -> f64 {
        self.assignment.as_ref().map_or(0.0, Assignment::segments_sent)
    }

    pub fn has_ready(&self) -> bool {
        self.queue.first_ready().is_some()
    }

    pub fn next_bytes(&self) -> Option<usize> {
        self.queue.first_ready().map(|(_, burst)| burst.frames.len())
    }

    /// Sends one burst if there is one and the transport has room, and returns its bytes.
    pub fn send_next(&mut self, now: Time, transport: &mut dyn Transport, out: &mut Outbox) -> Option<usize> {
        let serial = self.assignment.as_ref()?.serial;
        if !transport.has_room_for_stream(self.next_bytes()?) {
            return None;
        }
        let (chunk, burst) = self.queue.pop_ready(now)?;
        let bytes = burst.frames.len();
        transport.send_stream(now, chunk, burst, serial, out);
        Some(bytes)
    }

    pub fn crossed(&mut self, chunk: ChunkId) {
        if let Some(assignment) = self.assignment_with(chunk) {
            assignment.record_crossed(chunk);
        }
    }

    pub fn send_again(&mut self, chunk: ChunkId, burst: Burst) {
        if self.assignment_with(chunk).is_some() {
            self.push_ready(chunk, burst);
        }
    }

    /// A report for each chunk that has wholly crossed the link since the last call.
    pub fn take_reports(&mut self) -> Vec<ToMaster> {
        let Some(assignment) = &mut self.assignment else { return Vec::new() };
        let goal = assignment.goal.id;
        assignment.take_sent().into_iter().map(|segments| ToMaster::Sent { goal, segments }).collect()
    }

    fn push_ready(&mut self, chunk: ChunkId, burst: Burst) {
        let bytes = burst.frames.len();
        let is_urgent = self.assignment.as_ref().is_some_and(|assignment| assignment.is_urgent(chunk));
        self.queue.push_ready((chunk, burst), bytes, is_urgent);
    }

    /// The assignment, unless the chunk has been abandoned.
    fn assignment_with(&mut self, chunk: ChunkId) -> Option<&mut Assignment> {
        self.assignment.as_mut().filter(|assignment| assignment.contains(chunk))
    }
}
