//! The samples that a worker holds.
//!
//! | part | decides |
//! |---|---|
//! | `pipeline` | when blocks are decoded, written, synced and read back |
//! | `policy` | what is held, pinned and wanted, and what makes way for what |
//! | `reservation`, with `allowance` | how much room there is: the lengths of the data file and of the index |
//! | this one | whose turn it is to change the files, and what the operator is told of a failure |
//!
//! Nothing here touches the disk. [`SampleCache::poll`] hands out tasks, and [`SampleCache::finish`] takes
//! their outcomes. A task that fails costs the samples that it carried, which are then fetched again.

mod allowance;
mod pipeline;
mod policy;
mod reservation;
#[cfg(test)]
pub(super) mod tests;

use std::time::Duration;

use reshuffle_node::{Memory, Time, machine::ms};
use reshuffle_plan::{Discard, DiskPlan, Label, PortionId, RecordId, SampleId, SizeProfile};
use reshuffle_store::{Store, Verdict, tasks::Described};
use reshuffle_wire::{
    block::{Header, MAX_PAYLOAD_BYTES},
    message::Malformed,
    pool::Buffer,
    relay::MAX_FETCH_SAMPLES,
};

use self::reservation::{Reservation, is_out_of_room};
pub use self::{
    allowance::lacking_spare_bytes,
    pipeline::{Mark, Pipeline},
    policy::{DiskPlanInput, Policy, Readable},
};
use super::tasks::{Arrived, ArrivedBlock, CacheDone, DiskPool, Task};

/// Longer than the pause between two attempts at a broken disk, so the complaint stands until one succeeds.
const COMPLAIN_FOR: Duration = ms(3000);

pub struct SampleCache {
    pub pipeline: Pipeline,
    pub policy: Policy,
    pub reservation: Reservation,
    /// The labels that have come without their samples, each with its sample's length before compression.
    pub lone_labels: Vec<(Label, u64)>,
    /// As [`LaneDisk::least_sample_bytes`](crate::LaneDisk), if the pool has such a disk.
    pub lands_from_bytes: Option<u64>,
    /// The last failure of the disk, in words, and when it was.
    failure: Option<(String, Time)>,
    /// A while after the disk was last found full with samples missing that trainers want.
    starved_until: Time,
}

/// What the worker's other parts need of the cache. Each poll brings all of it.
#[derive(Clone, Copy, Default)]
pub struct Demands {
    /// Whether a new plan is on its way. What has been begun is finished, and other blocks are left for that plan.
    pub must_drain: bool,
    /// Whether a full file system costs the coming slice too, and not just side information.
    pub yields_room: bool,
    /// The size of the blocks that a transport holds until their lost frames come. They count towards the backlog.
    pub unrepaired_bytes: u64,
    /// Whether samples are being read for other workers, so that none may be moved.
    pub is_being_read: bool,
    /// Whether a long slice is being listed that trainers may read already. Reading back would slow that, so it waits.
    pub is_being_listed: bool,
    /// The coming slice, while all local ranks ask for it.
    pub asked_for: Option<PortionId>,
    /// Whether the master has been told that the slice which trainers ask for is ready.
    pub has_said_ready: bool,
    /// Whether nothing can be released before trainers ask anew, and they read nothing of the coming slice yet.
    pub may_put_off_checks: bool,
    /// Whether the plan is for the epoch after a release that has yet to come, and will end the trust in all hashes.
    pub is_ahead: bool,
}

impl SampleCache {
    /// Keeps all that the store holds until [`Self::switch_plan`] says what is needed.
    pub fn new(store: Store, sizes: SizeProfile, memory: Memory, trust_hashes_for: Duration) -> Self {
        Self {
            pipeline: Pipeline::new(memory, trust_hashes_for),
            policy: Policy::new(store, sizes),
            reservation: Reservation::new(),
            lone_labels: Vec::new(),
            lands_from_bytes: None,
            failure: None,
            starved_until: Time::ZERO,
        }
    }

    pub fn store(&self) -> &Store {
        &self.policy.store
    }

    pub fn plan(&self) -> &DiskPlan {
        &self.policy.plan
    }

    pub fn sizes(&self) -> &SizeProfile {
        &self.policy.sizes
    }

    /// Whether all that has been begun is durable, so that a new plan may free what it likes.
    pub fn is_drained(&self) -> bool {
        self.pipeline.is_drained(&self.policy)
    }

    /// Turns to a new plan: frees what it has no use for, and schedules the reading back.
    pub fn switch_plan(&mut self, now: Time, new: DiskPlanInput) {
        assert!(self.is_drained(), "a plan is changed only between writes");
        let is_read_as_it_comes = new.is_filling || new.share.has_rounds;
        let stream = new.share.stream;
        self.policy.switch_plan(new);
        self.reservation.begin_plan(&mut self.policy, is_read_as_it_comes, stream);
        self.pipeline.begin_plan(now, &self.policy);
    }

    /// For a plan that began before its release, once that has come.
    pub fn follow_a_release(&mut self, now: Time) {
        self.policy.plan.cap_the_budget(None);
        self.policy.changes += 1;
        self.pipeline.checks.distrust_hashes(now);
        self.pipeline.checks.schedule(now, &self.policy);
    }

    /// Takes a sender's block, which is the part of `message` from `start` on.
    pub fn accept(&mut self, message: Buffer, start: usize) -> Result<(), Malformed> {
        let (header, header_bytes) = Header::parse(&message[start..])?;
        if header.packets.is_empty() {
            self.lone_labels.extend(header.labels.into_iter().zip(header.original_sizes));
            self.lone_labels.truncate(MAX_FETCH_SAMPLES);
            return Ok(());
        }
        if !header.labels.iter().all(|label| self.policy.may_be_of_the_corpus(label)) {
            return Err(Malformed("label"));
        }
        let block = ArrivedBlock { header, bytes: message, payload_start: start + header_bytes };
        self.pipeline.accept(Arrived::FromSender(block));
        Ok(())
    }

    /// Lets those of the samples that are long enough be written by the thread that receives them. `promised_bytes` is the
    /// room of all that has been asked for and is not yet placed, these included.
    pub fn expect_to_land(&self, samples: impl Iterator<Item = SampleId>, promised_bytes: u64) {
        let Some(least_bytes) = self.lands_from_bytes else { return };
        // Room that others must first give up cannot be lent, and a move or a scrub would take it back.
        if !self.plan().has_room(promised_bytes)
            || self.reservation.is_moving()
            || self.policy.erasure.is_pending()
        {
            return;
        }
        let sizes = samples.map(|sample| (RecordId::from(sample), self.sizes().bounds(sample).1));
        let long = sizes.filter(|(_, most_bytes)| (least_bytes..=MAX_PAYLOAD_BYTES).contains(most_bytes));
        let expected = long.map(|(record, most_bytes)| (record, self.plan().cohort_of(record), most_bytes));
        self.store().landing().expect(expected);
    }

    /// Trainers do not expect to read this sample again, so in time its room goes to the next epoch.
    pub fn discard(&mut self, sample: SampleId, discard: Discard) {
        self.policy.plan.discard(sample, discard);
        self.pipeline.checks.trust.epoch_end.note_discard(self.policy.plan.unread_samples());
        self.policy.changes += 1;
    }

    /// For each sample, whether the copy that was described is still held. Drops those whose records have gone bad.
    pub fn finish_describing(&mut self, described: Described) -> Vec<bool> {
        let verdicts = self.policy.store.finish_describing(described);
        for &(sample, ref verdict) in &verdicts {
            match verdict {
                Verdict::Damaged => self.policy.lose_damaged(sample),
                Verdict::Unreadable(_) => self.pipeline.checks.check_urgently(sample),
                Verdict::Intact(()) | Verdict::Outdated => {}
            }
        }
        verdicts.iter().map(|(_, verdict)| *verdict == Verdict::Intact(())).collect()
    }

    /// Whether the coming slice is durable and has hashes that still count, and nothing else is on its way.
    pub fn is_ready(&self) -> bool {
        self.is_whole() && self.pipeline.checks.allow_release()
    }

    /// From when the present hashes of the coming slice would not all do for a new report that it is ready.
    pub fn first_expiry(&self, now: Time) -> Option<Time> {
        self.pipeline.checks.first_expiry(now)
    }

    /// As [`Self::is_ready`], but the slice may have yet to be read back.
    pub fn is_whole(&self) -> bool {
        let is_complete = self.plan().is_complete() && self.store().drafts().next().is_none();
        let is_verified =
            is_complete && self.store().is_all_durable() && self.pipeline.checks.have_verified_the_slice();
        is_verified && !self.reservation.awaits_repack() && !self.policy.erasure.is_pending()
    }

    /// Whether no held sample is suspected of damage, and no erasure is under way.
    pub fn has_no_doubts(&self) -> bool {
        !self.pipeline.checks.has_urgent() && !self.policy.erasure.is_pending()
    }

    /// The percentage held of the coming slice.
    pub fn percent_held(&self) -> u8 {
        let (held, all) = self.plan().slice_progress();
        (100 * u64::from(held)).checked_div(all.into()).unwrap_or(100) as u8
    }

    /// Starts all the tasks that can run now. Returns when to be polled again, if no task ends before.
    pub fn poll(&mut self, now: Time, demands: Demands, pool: &mut dyn DiskPool) -> Option<Time> {
        self.reservation.yields_room = demands.yields_room;
        self.pipeline.begin_turn(now, demands, &mut self.policy);
        if !self.store().is_writing() {
            match self.next_change_of_the_files(now, demands) {
                Some(task) => pool.submit(task),
                None => self.pipeline.note_all_written(now, &mut self.policy),
            }
        }
        let due_at = self.pipeline.end_turn(now, self.reservation.is_moving(), &mut self.policy, pool);
        self.reservation.room_check_at().filter(|&at| at > now).into_iter().chain(due_at).min()
    }

    /// One task at a time changes the files. A shrink comes first, then a scrub, a room check, and the decoded blocks.
    fn next_change_of_the_files(&mut self, now: Time, demands: Demands) -> Option<Task> {
        let Self { pipeline, policy, reservation, .. } = self;
        if !demands.must_drain {
            reservation.repack_if_due(policy, demands.asked_for.is_some());
        }
        if !demands.must_drain && reservation.is_moving() {
            if !pipeline.is_quiet(policy) || demands.is_being_read || !policy.store.recall_all_room() {
                return None;
            }
            if let Some(task) = reservation.begin_shrink_step(now, policy) {
                return Some(Task::Shrink(policy.erasure.guard(task)));
            }
        }
        if policy.erasure.is_due() && !policy.store.recall_all_room() {
            return None;
        }
        if policy.erasure.take_due() {
            return Some(Task::Write(policy.store.begin_scrub()));
        }
        policy.store.lend_room(pipeline.checks.trust.round());
        let room_check_is_due = |it: &Reservation| it.room_check_at().is_some_and(|at| now >= at);
        if !room_check_is_due(reservation) {
            pipeline.place_blocks(now, policy, reservation);
            if let Some(task) = policy.store.begin_write() {
                return Some(Task::Write(task));
            }
        }
        room_check_is_due(reservation).then(|| Task::Grow(reservation.begin_room_check(policy)))
    }

    /// Takes the outcome of a task that [`Self::poll`] began.
    pub fn finish(&mut self, now: Time, done: CacheDone) {
        let Self { pipeline, policy, reservation, .. } = self;
        let outcome = match done {
            CacheDone::Decode(decoded) => return pipeline.finish_decode(decoded),
            CacheDone::Write(written) => {
                pipeline.finish_write(written, policy).inspect_err(|error| reservation.note_failure(error))
            }
            CacheDone::Sync(synced) => {
                pipeline.finish_sync(synced, policy).inspect_err(|error| reservation.note_failure(error))
            }
            CacheDone::Grow(grown) => reservation.finish_room_check(now, grown, policy),
            CacheDone::Shrink(shrunk) => reservation.finish_shrink_step(now, shrunk, policy),
            CacheDone::Check(priority, checked) => {
                let Some(error) = pipeline.checks.finish(now, priority, checked, policy) else { return };
                return self.complain(now, format!("cannot read its disk: {error}; check the disk"));
            }
        };
        if let Err(error) = outcome {
            if is_out_of_room(&error) && self.plan().lacks_pinned() {
                self.starved_until = now + COMPLAIN_FOR;
            }
            let remedy = if is_out_of_room(&error) { "make room on it" } else { "check the disk" };
            self.complain(now, format!("cannot write to its disk: {error}; {remedy}"));
        }
    }

    fn complain(&mut self, now: Time, line: String) {
        if self.problem(now).is_none() {
            tracing::warn!("this worker {line}");
        }
        self.failure = Some((line, now));
    }

    /// What is wrong with the disk, and the remedy.
    pub fn problem(&self, now: Time) -> Option<String> {
        self.failure.as_ref().filter(|(_, at)| now < *at + COMPLAIN_FOR).map(|(line, _)| line.clone())
    }

    /// Whether trainers wait for samples that the file system has no room for.
    pub fn is_starved(&self, now: Time) -> bool {
        now < self.starved_until
    }
}
