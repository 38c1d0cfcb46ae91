//! The samples that a worker holds, and the way of each from a block to a durable copy:
//!
//! ```text
//! accept ─> backlog ─> decode task ─> place ─> write task ─> sync task ─> durable
//!                      (several)      (loop)   (one)         (one)
//! ```
//!
//! Nothing here touches the disk. [`SampleCache::poll`] hands out tasks, and [`SampleCache::finish`] takes
//! their outcomes. A task that fails costs the samples that it carried, which are then fetched again.
//!
//! | module | knows |
//! |---|---|
//! | `contents` | what is held, and what makes way for what |
//! | `pipeline` | which task to start next, and what its outcome means |
//! | `backlog` | the blocks in memory |
//! | `syncs` | when to sync, and what may be freed then |
//! | `checks` | what to read back |
//! | `reservation` | how long the data file is |
//! | `allowance` | how long the index may be |

mod allowance;
mod backlog;
mod checks;
mod contents;
mod erasure;
mod pipeline;
mod reservation;
mod syncs;
#[cfg(test)]
pub(super) mod tests;

use std::{sync::mpsc::Receiver, time::Duration};

use reshuffle_node::{Memory, Time, machine::ms};
use reshuffle_plan::{
    Budget, Discard, DiskPlan, Label, Needs, Pace, RecordId, SEGMENTS, SampleId, Share, SizeProfile, Stream,
};
use reshuffle_store::{Store, Verdict, tasks::Described};
use reshuffle_wire::{
    block::Header,
    message::Malformed,
    pool::{Buffer, Pool},
    relay::MAX_FETCH_SAMPLES,
};

use self::{
    backlog::Backlog, checks::Checks, contents::Contents, erasure::Erasure, reservation::Reservation,
    syncs::Syncs,
};
use super::tasks::{Arrived, ArrivedBlock, PlainSamples};

/// Longer than the pause between two attempts at a broken disk, so the complaint stands until one succeeds.
const COMPLAIN_FOR: Duration = ms(3000);

pub struct SampleCache {
    contents: Contents,
    backlog: Backlog,
    syncs: Syncs,
    checks: Checks,
    reservation: Reservation,
    /// The last failure of the disk, in words, and when it was.
    failure: Option<(String, Time)>,
    /// A while after the disk was last found full with samples missing that trainers want.
    starved_until: Time,
    is_being_read: bool,
    /// The samples that trainers' reads wait for.
    awaited_by_reads: Vec<SampleId>,
    erasure: Erasure,
    plans: u64,
    /// Those that have come alone.
    labels: Vec<(Label, u64)>,
    /// The samples of the coming slice in the write that is under way, and in those that have ended.
    arriving: Vec<RecordId>,
    arrived: Vec<RecordId>,
}

/// All that a new disk plan is made from, besides what the disk holds.
pub struct DiskPlanInput<'a> {
    pub share: Share,
    pub budget: Budget,
    /// What trainers may read.
    pub readable: Readable,
    /// Their whole slice. With rounds, what they will read last makes way if the budget has fallen.
    pub training_order: &'a [SampleId],
    /// The size of their whole slice.
    pub outgoing_bytes: u64,
    /// The coming slice is the one that they read, since it was released early.
    pub is_filling: bool,
}

pub enum Readable {
    /// There has been a release since the last plan, and this is our slice of it. It is quickest in ascending order.
    NewSlice(Vec<SampleId>),
    /// What they have not discarded.
    AsBefore,
}

/// Whether the cache may start on more blocks.
#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    Run,
    /// A new plan is on its way. Finish what has been begun, and leave other blocks for that plan.
    Drain,
}

/// A point in the series of blocks that the cache has accepted.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Mark(u64);

impl SampleCache {
    /// Keeps all that the store holds until [`Self::switch_plan`] says what is needed.
    pub fn new(store: Store, sizes: SizeProfile, memory: Memory, trust_hashes_for: Duration) -> Self {
        Self {
            contents: Contents::new(store, sizes),
            backlog: Backlog::new(memory),
            syncs: Syncs::default(),
            checks: Checks::new(trust_hashes_for),
            reservation: Reservation::new(),
            failure: None,
            starved_until: Time::ZERO,
            is_being_read: false,
            awaited_by_reads: Vec::new(),
            erasure: Erasure::default(),
            plans: 0,
            labels: Vec::new(),
            arriving: Vec::new(),
            arrived: Vec::new(),
        }
    }

    pub fn store(&self) -> &Store {
        &self.contents.store
    }

    pub fn plan(&self) -> &DiskPlan {
        &self.contents.plan
    }

    pub fn sizes(&self) -> &SizeProfile {
        &self.contents.sizes
    }

    /// Whether all that has been begun is durable, so that a new plan may free what it likes.
    pub fn is_drained(&self) -> bool {
        let store = self.store();
        let is_busy = self.backlog.is_decoding() || store.is_writing() || store.is_syncing();
        !is_busy && !self.backlog.has_decoded() && store.is_all_durable()
    }

    /// Drops the blocks that are left over once the cache is drained.
    pub fn drop_undecoded_blocks(&mut self) {
        self.backlog.clear();
    }

    /// Turns to a new plan: frees what it has no use for, and schedules the reading back.
    pub fn switch_plan(&mut self, now: Time, new: DiskPlanInput) {
        assert!(self.is_drained(), "a plan is changed only between writes");
        self.plans += 1;
        let contents = &mut self.contents;
        contents.lose(&contents.store.drafts().collect::<Vec<_>>());
        let missing_bytes = match &new.readable {
            _ if new.is_filling || new.share.has_rounds || new.share.stream != Stream::Exchange => 0,
            Readable::NewSlice(slice) => {
                let missing = slice.iter().filter(|&&sample| !contents.plan.holds(sample));
                missing.map(|&sample| contents.sizes.estimate(sample)).sum()
            }
            Readable::AsBefore => contents.plan.kept_room_bytes(),
        };
        let (new_slice, still_pinned, kept_discards) = match new.readable {
            Readable::NewSlice(slice) => (slice, Vec::new(), Vec::new()),
            Readable::AsBefore => (Vec::new(), contents.plan.pinned(), contents.plan.kept_discards()),
        };
        // The old plan goes first, so that the two never take memory together.
        let no_plan = DiskPlan::keeping(std::iter::empty(), &contents.sizes);
        let mut held = std::mem::replace(&mut contents.plan, no_plan).into_held();
        let pinned = Vec::from_iter(new_slice.into_iter().chain(still_pinned.iter().copied()));
        contents.store.remove_all(&new.share.take_useless(
            &mut held,
            pinned.iter().copied(),
            &contents.sizes,
        ));
        contents.plan =
            DiskPlan::new(new.share, &contents.sizes, new.budget, held, pinned, new.outgoing_bytes);
        contents.plan.keep_room_for_trainers(missing_bytes);
        let to_remove = [contents.plan.take_spent(), contents.plan.shed_excess()].concat();
        contents.store.remove_all(&to_remove);
        contents.store.expect(contents.plan.expected_growth());
        // What trainers wait for stays pinned even where it is not held.
        for sample in still_pinned {
            contents.plan.pin(sample);
        }
        for sample in kept_discards {
            contents.plan.discard(sample, Discard::First);
        }
        if contents.plan.has_rounds() {
            contents.plan.unpin_until_all_fits(new.training_order.iter().rev().copied());
            contents.store.remove_all(&contents.plan.shed_excess());
        }
        if new.is_filling {
            contents.plan.pin_slice_as_it_comes();
        }
        assert_eq!(
            contents.plan.used_bytes(),
            contents.store.used_bytes(),
            "the plan and the store disagree"
        );
        contents.note_shortage();
        tracing::debug!(budget_bytes = contents.plan.budget_bytes(), "a new disk plan");
        self.syncs.begin_plan();
        self.reservation.begin_plan(contents, new.is_filling || contents.plan.has_rounds());
        self.checks.schedule(now, contents);
    }

    /// Takes a whole block from a transport, which should bring no more while [`Self::backlog_is_full`].
    pub fn accept(&mut self, block: Vec<u8>) -> Result<(), Malformed> {
        self.accept_from(self.buffers().lend(block), 0)
    }

    /// Takes a block that is the end of a message.
    pub fn accept_from(&mut self, message: Buffer, start: usize) -> Result<(), Malformed> {
        let (header, header_bytes) = Header::parse(&message[start..])?;
        if header.packets.is_empty() {
            self.labels.extend(header.labels.into_iter().zip(header.original_sizes));
            self.labels.truncate(MAX_FETCH_SAMPLES);
            return Ok(());
        }
        if !header.labels.iter().all(|label| self.may_be_of_the_corpus(label)) {
            return Err(Malformed("label"));
        }
        let block = ArrivedBlock { header, bytes: message, payload_start: start + header_bytes };
        self.backlog.accept(Arrived::FromSender(block));
        Ok(())
    }

    /// Whether the manifest could have this size for the sample.
    pub fn may_be_of_the_corpus(&self, label: &Label) -> bool {
        let (least, most) = self.sizes().bounds(label.sample);
        (least..=most).contains(&label.size)
    }

    /// A sender must have checked their labels.
    pub fn accept_from_peer(&mut self, samples: PlainSamples) {
        self.backlog.accept(Arrived::FromPeer(samples));
    }

    /// Each has its sample's length before compression.
    pub fn take_labels(&mut self) -> Vec<(Label, u64)> {
        std::mem::take(&mut self.labels)
    }

    /// The samples of the coming slice that have been written since the last call, in that order.
    pub fn take_arrivals(&mut self) -> Vec<RecordId> {
        std::mem::take(&mut self.arrived)
    }

    pub fn backlog_is_full(&self) -> bool {
        self.backlog.is_full()
    }

    /// The blocks that a transport holds for want of lost frames count towards the backlog.
    pub fn set_unrepaired_bytes(&mut self, bytes: u64) {
        self.backlog.set_unrepaired_bytes(bytes);
    }

    /// Memory for the next blocks, which earlier ones have left behind.
    pub fn buffers(&self) -> &Pool {
        self.backlog.buffers()
    }

    /// Behind all blocks so far.
    pub fn mark(&self) -> Mark {
        Mark(self.backlog.accepted)
    }

    /// Whether all that the blocks before the mark yield has been written, or given up.
    pub fn has_written(&self, mark: Mark) -> bool {
        self.syncs.written_blocks() >= mark.0
    }

    /// As [`Self::has_written`], and durable too.
    pub fn has_synced(&self, mark: Mark) -> bool {
        self.syncs.durable_blocks >= mark.0
    }

    pub fn sync_soon(&mut self) {
        self.syncs.sync_soon();
    }

    /// Nothing more will come from the stream, so what the slice lacks must be fetched.
    pub fn end_stream(&mut self) {
        self.contents.plan.end_stream();
        // No sender can be asked for the rest of an XOR.
        self.contents.lose(&Vec::from_iter(self.store().drafts().filter(|draft| draft.is_xor())));
        self.contents.note_shortage();
    }

    /// Has a sample fetched that [is left to the repeats](DiskPlan::is_left_to_the_repeats).
    pub fn pin_a_repeat(&mut self, sample: SampleId) {
        self.contents.plan.pin(sample);
        self.contents.note_shortage();
    }

    /// See [`DiskPlan::stop_awaiting_repeats`].
    pub fn stop_awaiting_repeats(&mut self) {
        if self.contents.plan.stop_awaiting_repeats() {
            self.contents.note_shortage();
        }
    }

    /// See [`DiskPlan::await_from_peer`].
    pub fn await_from_peer(&mut self, sample: SampleId) {
        self.contents.plan.await_from_peer(sample);
    }

    /// Neither a peer nor the stream will bring this sample, so if it is still missing it must be fetched.
    pub fn stop_awaiting(&mut self, sample: SampleId) {
        if self.plan().awaits(sample) {
            self.contents.plan.stop_awaiting(sample);
            self.contents.note_shortage();
        }
    }

    /// See [`DiskPlan::hand_over`].
    pub fn hand_over(&mut self, sample: RecordId) {
        self.contents.plan.hand_over(sample);
    }

    /// See [`DiskPlan::stop_owing`].
    pub fn stop_owing(&mut self) {
        self.contents.plan.stop_owing();
    }

    /// Trainers want to read this sample, so it is kept, or fetched if need be. The validation part always is.
    pub fn pin(&mut self, sample: SampleId) {
        let is_for_training = sample.0 < self.sizes().samples();
        if is_for_training && !self.plan().is_pinned(sample) && !self.plan().is_on_its_way(sample) {
            self.contents.plan.pin(sample);
            self.contents.note_shortage();
        }
    }

    /// Trainers do not expect to read this sample again, so in time its room goes to the next epoch.
    pub fn discard(&mut self, sample: SampleId, discard: Discard) {
        self.contents.plan.discard(sample, discard);
        self.checks.trust.note_discard();
        self.contents.changes += 1;
    }

    /// Makes the next questions to the plan about these samples quick.
    pub fn prefetch(&self, samples: impl Iterator<Item = SampleId>) {
        self.plan().prefetch(&Vec::from_iter(samples.map(RecordId::from)));
    }

    /// How many plans it has turned to.
    pub fn plans(&self) -> u64 {
        self.plans
    }

    /// See [`DiskPlan::pin_only`].
    pub fn pin_only(&mut self, unread: Vec<SampleId>) {
        self.contents.plan.pin_only(unread);
        self.contents.changes += 1;
    }

    pub fn set_awaited_by_reads(&mut self, samples: Vec<SampleId>) {
        self.awaited_by_reads = samples;
    }

    /// See [`DiskPlan::leave_room_for_fillers`].
    pub fn leave_room_for_fillers(&mut self, bytes: u64) {
        self.contents.changes += u64::from(self.contents.plan.leave_room_for_fillers(bytes));
    }

    /// See [`DiskPlan::unpin_until_all_fits`]. A sample that a read waits for stays. Otherwise two reads whose samples do
    /// not fit together could each push out the other's before it is durable, for ever.
    pub fn unpin_until_all_fits(&mut self, last_first: impl IntoIterator<Item = SampleId>) {
        let pinned_bytes = self.plan().pinned_bytes();
        self.contents
            .plan
            .unpin_until_all_fits(last_first.into_iter().filter(|it| !self.awaited_by_reads.contains(it)));
        self.contents.changes += u64::from(self.plan().pinned_bytes() < pinned_bytes);
    }

    pub fn unpin(&mut self, sample: SampleId) {
        self.contents.plan.unpin(sample);
        self.contents.changes += 1;
    }

    /// Gives the stream the room of all that trainers have discarded.
    pub fn unpin_discards(&mut self) {
        let pinned_bytes = self.plan().pinned_bytes();
        self.contents.plan.unpin_discards();
        self.contents.changes += u64::from(self.plan().pinned_bytes() < pinned_bytes);
    }

    /// Trainers will read no more of their slice.
    pub fn unpin_all(&mut self) {
        self.contents.plan.unpin_all();
        self.contents.changes += 1;
    }

    /// The first segment that there is no room for, once the discards that the stream cannot do without are gone.
    pub fn move_segment_limit(&mut self, pace: Pace) -> u32 {
        self.contents.plan.unpin_discards_if_late(pace);
        self.plan().segment_limit(pace)
    }

    /// There has been a release, so no hash that was made until now vouches for a sample.
    pub fn distrust_hashes(&mut self, now: Time) {
        self.checks.keep_time(now);
        self.checks.trust.note_release(now);
    }

    /// Trainers have just begun, or ceased, to ask for the coming slice. While they do, old hashes expire.
    pub fn set_is_asked_for(&mut self, now: Time, is_asked_for: bool) {
        self.checks.keep_time(now);
        if is_asked_for { self.checks.trust.note_request(now) } else { self.checks.trust.end_request() }
    }

    /// Whether the master has been told that the slice which trainers ask for is ready. No hash expires then.
    pub fn set_has_said_ready(&mut self, has_said_ready: bool) {
        self.checks.trust.set_has_said_ready(has_said_ready);
    }

    /// Whether a long slice is being listed that trainers may read already.
    pub fn set_is_being_listed(&mut self, is_being_listed: bool) {
        self.checks.yields_to_listing = is_being_listed;
    }

    /// Reads a sample back at once, if it is held. It is dropped if it has gone bad.
    pub fn check_urgently(&mut self, sample: SampleId) {
        self.checks.check_urgently(sample.into());
    }

    pub fn is_in_doubt(&self, sample: SampleId) -> bool {
        self.checks.is_in_doubt(sample.into())
    }

    /// Whether samples are being moved, so that their places should not be handed out yet.
    pub fn is_moving(&self) -> bool {
        self.reservation.is_shrinking()
    }

    /// Whether samples are being read for other workers, so that none may be moved.
    pub fn set_is_being_read(&mut self, is_being_read: bool) {
        self.is_being_read = is_being_read;
    }

    /// For each sample, whether the copy that was described is still held. Drops those whose records have gone bad.
    pub fn finish_describing(&mut self, described: Described) -> Vec<bool> {
        let verdicts = self.contents.store.finish_describing(described);
        for &(sample, ref verdict) in &verdicts {
            match verdict {
                Verdict::Damaged => self.contents.lose_damaged(sample),
                Verdict::Unreadable(_) => self.checks.check_urgently(sample),
                Verdict::Intact(()) | Verdict::Outdated => {}
            }
        }
        verdicts.iter().map(|(_, verdict)| *verdict == Verdict::Intact(())).collect()
    }

    /// As [`Store::watch_departures`].
    pub fn watch_departures(&mut self) -> Receiver<RecordId> {
        self.contents.store.watch_departures()
    }

    /// The coming slice is durable and has hashes that still count, and nothing else is on its way.
    pub fn is_ready(&self) -> bool {
        self.has_the_slice() && !self.reservation.awaits_repack() && !self.erasure.is_pending()
    }

    /// A repack must come before trainers get their slice, and an early start would leave no time for one.
    pub fn allows_an_early_start(&self) -> bool {
        !self.reservation.may_need_a_repack()
    }

    fn has_the_slice(&self) -> bool {
        let is_complete = self.plan().is_complete() && self.store().drafts().next().is_none();
        is_complete && self.store().is_all_durable() && self.checks.allow_release()
    }

    /// What to tell the master. Only side information that is verified and durable counts as held.
    pub fn needs(&self) -> Needs {
        let store = self.store();
        if store.is_all_durable() && !store.has_unverified() && store.drafts().next().is_none() {
            // Other plans ask only about records that they hold.
            return self.plan().needs_given(|it| !self.plan().has_fixed_packets() || self.plan().holds(it));
        }
        let (plan, is_usable) = (self.plan(), |it| store.is_durable(it) && store.verified_in(it).is_some());
        if plan.has_fixed_packets() {
            return plan.needs_given(is_usable);
        }
        // The plan lists all side information first, so that the store can prefetch it.
        let needs = plan.needs_given(|_| false);
        let is_lacked = |&it: &RecordId| plan.is_forgone(it) || !is_usable(it);
        Needs { lacks: store.prefetching(needs.lacks, |&it| it).filter(is_lacked).collect(), ..needs }
    }

    /// The first segment whose side information is on the disk, but has yet to be verified.
    pub fn verified_until(&self) -> u32 {
        let store = self.store();
        let is_unverified = |sample| store.is_written(sample) && store.verified_in(sample).is_none();
        let first = store
            .prefetching(
                self.plan().side_information().take_while(|_| store.has_unverified()),
                |&(_, sample)| sample,
            )
            .find(|&(_, sample)| is_unverified(sample));
        first.map_or(SEGMENTS, |(segment, _)| segment)
    }

    /// Rises whenever [`DiskPlan::segment_limit`] may have moved.
    pub fn changes(&self) -> u64 {
        self.contents.changes
    }

    /// Rises whenever [`DiskPlan::to_fetch`] may have grown.
    pub fn shortages(&self) -> u64 {
        self.contents.shortages
    }

    /// How long to leave between passes over all samples, so that they take a small share of the loop's time.
    pub fn pause_between_passes(&self) -> Duration {
        ms(10) + Duration::from_micros(self.plan().tracked_samples() as u64)
    }

    /// How long the data file could be, if nothing else took room from its file system.
    pub fn disk_capacity_bytes(&self) -> Option<u64> {
        self.reservation.disk_capacity_bytes
    }

    /// Blocks. Room checks begin only with a plan, and an eviction may need the figure before that.
    pub fn look_at_room(&mut self, disk: &dyn reshuffle_store::Disk) {
        self.reservation.note_room(self.store().capacity_bytes(), disk.free_bytes(), disk.file_system());
    }

    pub fn data_file(&self) -> Option<reshuffle_wire::control::DataFile> {
        self.reservation.data_file
    }

    /// A spare that would do, if the index cannot keep to its allowance with the present one.
    pub fn lacking_spare_bytes(&self) -> Option<u64> {
        allowance::lacking_spare_bytes(&self.contents)
    }

    pub fn damaged_samples(&self) -> u64 {
        self.contents.damaged_samples
    }

    /// How many blocks have been changed on their way here.
    pub fn spoilt_blocks(&self) -> u64 {
        self.contents.spoilt_blocks
    }

    /// For one that was found out before it came to the cache.
    pub fn count_spoilt_block(&mut self) {
        self.contents.spoilt_blocks += 1;
    }

    /// What is wrong with the disk, and the remedy.
    pub fn problem(&self, now: Time) -> Option<String> {
        self.failure.as_ref().filter(|(_, at)| now < *at + COMPLAIN_FOR).map(|(line, _)| line.clone())
    }

    /// Whether trainers wait for samples that the file system has no room for.
    pub fn is_starved(&self, now: Time) -> bool {
        now < self.starved_until
    }

    /// Gives back side information if another of the worker's writes has found the disk full.
    pub fn make_room_after(&mut self, error: &std::io::Error) {
        self.reservation.note_failure(error);
    }

    /// Whether a full file system costs the coming slice too, and not just side information.
    pub fn set_yields_room(&mut self, yields_room: bool) {
        self.reservation.yields_room = yields_room;
    }
}
