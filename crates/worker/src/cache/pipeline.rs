//! The cache's pipeline: blocks go in, and durable, verified samples come out.
//!
//! ```text
//! accept ─> backlog ─> decode task ─> place ─> write task ─> sync task ─> durable ─> check task
//!                      (several)      (loop)   (one)         (one)                   (several)
//! ```
//!
//! A peer's blocks need no decode task.
//!
//! The pipeline decides when each step runs. It asks the [`Policy`] what is worth writing, and the [`Reservation`]
//! whether more room is coming. Callers follow their blocks by [`Mark`]s, and see nothing of the steps between.

mod backlog;
mod checks;
mod syncs;

use std::{io, mem, time::Duration};

use reshuffle_node::{Memory, Time};
use reshuffle_store::{
    FreshRecords,
    tasks::{Synced, Written},
};
use reshuffle_wire::pool::Pool;

use self::{backlog::Backlog, checks::Checks, syncs::Syncs};
use super::{Demands, Policy, Reservation};
use crate::tasks::{Arrived, Decoded, DiskPool, Priority, Task};

/// The most that one write takes out of the backlog.
const WRITE_BYTES: u64 = 16 << 20;
/// So tiny samples do not make for a long turn of the loop.
const LEAST_BYTES_A_PIECE: u64 = 1 << 10;

pub struct Pipeline {
    backlog: Backlog,
    syncs: Syncs,
    pub checks: Checks,
    /// The demands of the last poll.
    demands: Demands,
    /// The records of the writes that have ended.
    arrived: Vec<FreshRecords>,
}

/// A point in the series of blocks that the pipeline has accepted.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Mark(u64);

/// The interface for transports and trainers.
impl Pipeline {
    /// Takes a block whose labels have been checked. A transport should bring no more while [`Self::is_full`].
    pub fn accept(&mut self, block: Arrived) {
        self.backlog.accept(block);
    }

    pub fn is_full(&self) -> bool {
        self.is_full_with(self.demands.unrepaired_bytes)
    }

    /// As [`Self::is_full`], with a newer figure for [`Demands::unrepaired_bytes`] than the last poll had.
    pub fn is_full_with(&self, unrepaired_bytes: u64) -> bool {
        self.backlog.is_full_with(unrepaired_bytes)
    }

    /// Memory for the next blocks, which earlier ones have left behind.
    pub fn buffers(&self) -> &Pool {
        &self.backlog.buffers
    }

    /// The point behind all blocks so far.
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

    /// What has been written since the last call, in that order.
    pub fn take_arrivals(&mut self) -> Vec<FreshRecords> {
        mem::take(&mut self.arrived)
    }

    /// Drops the blocks that are left over once the cache is drained.
    pub fn drop_undecoded_blocks(&mut self) {
        self.backlog.clear();
    }
}

/// The interface for the rest of the cache. A turn is [`Self::begin_turn`], then [`Self::place_blocks`] if the files
/// are free for that, and then [`Self::end_turn`].
impl Pipeline {
    pub(super) fn new(memory: Memory, trust_hashes_for: Duration) -> Self {
        let (backlog, checks) = (Backlog::new(memory), Checks::new(trust_hashes_for));
        let (syncs, demands, arrived) = Default::default();
        Self { backlog, syncs, checks, demands, arrived }
    }

    /// Whether no task reads side information or syncs, so that samples may be moved.
    pub(super) fn is_quiet(&self, policy: &Policy) -> bool {
        !self.backlog.is_decoding() && !policy.store.is_syncing()
    }

    pub(super) fn is_drained(&self, policy: &Policy) -> bool {
        let is_idle = self.is_quiet(policy) && !policy.store.is_writing() && !self.backlog.has_decoded();
        is_idle && policy.store.is_all_durable()
    }

    pub(super) fn begin_plan(&mut self, now: Time, policy: &Policy) {
        self.syncs.begin_plan();
        self.checks.schedule(now, policy);
    }

    pub(super) fn begin_turn(&mut self, now: Time, demands: Demands, policy: &mut Policy) {
        self.checks.follow(now, mem::replace(&mut self.demands, demands), demands, policy);
        if !demands.must_drain {
            self.backlog.pass_on_decoded();
        }
        self.syncs.free_more(policy);
        if !policy.store.is_writing() {
            self.note_all_written(now, policy);
        }
    }

    /// Starts the syncs, decodes and checks that are due. Returns when the next is, if no task ends before.
    pub(super) fn end_turn(
        &mut self,
        now: Time,
        is_moving: bool,
        policy: &mut Policy,
        pool: &mut dyn DiskPool,
    ) -> Option<Time> {
        if self.demands.must_drain {
            self.syncs.sync_soon();
        }
        if let Some(task) = self.syncs.begin_if_due(now, policy) {
            pool.submit(Task::Sync(task));
        }
        // A decode would lose its side information to a move.
        while !self.demands.must_drain
            && !is_moving
            && let Some(task) = self.backlog.begin_decode(now, pool.width(), policy)
        {
            pool.submit(Task::Decode(task));
        }
        let has_more_to_list = self.checks.continue_schedule(&policy.store);
        if !self.checks.are_paused(now) {
            if let Some(task) = self.checks.begin_urgent(&policy.store) {
                pool.submit(Task::Check(Priority::Urgent, task));
            }
            while !self.demands.is_being_listed
                && let Some((priority, task)) = self.checks.begin_background(now, pool.width(), policy)
            {
                pool.submit(Task::Check(priority, task));
            }
        }
        let has_more = has_more_to_list || self.syncs.has_more_to_free();
        has_more.then_some(now).or(self.decode_at().filter(|&at| at > now))
    }

    /// When the blocks that wait are decoded, however few they are.
    pub(super) fn decode_at(&self) -> Option<Time> {
        self.backlog.decode_at
    }

    /// No write is under way, so all blocks that have left the backlog have had their effect.
    pub(super) fn note_all_written(&mut self, now: Time, policy: &mut Policy) {
        self.backlog.note_all_written();
        self.syncs.note_all_written(now, self.backlog.taken, policy);
    }

    pub(super) fn finish_decode(&mut self, decoded: Decoded) {
        for &suspect in decoded.blocks.iter().flat_map(|block| &block.suspects) {
            self.checks.check_urgently(suspect);
        }
        self.backlog.finish_decode(decoded);
    }

    pub(super) fn finish_write(&mut self, written: Written, policy: &mut Policy) -> io::Result<()> {
        self.backlog.note_all_written();
        let outcome = policy.store.finish_write(written).inspect_err(|error| policy.lose(&error.lost));
        policy.erasure.finish_write(outcome.is_err());
        outcome.map(|fresh| self.arrived.push(fresh)).map_err(|error| error.source)
    }

    pub(super) fn finish_sync(&mut self, synced: Synced, policy: &mut Policy) -> io::Result<()> {
        self.syncs.finish(synced, policy).inspect_err(|_| policy.erasure.note_failed_sync())
    }

    /// Fills the store's next write. Stops early at a block for which a room check or a sync is about to bring room.
    pub(super) fn place_blocks(&mut self, now: Time, policy: &mut Policy, reservation: &mut Reservation) {
        let most_pieces = (WRITE_BYTES / LEAST_BYTES_A_PIECE) as usize;
        policy.store.expect_in_write(self.backlog.decoded_pieces.min(most_pieces));
        let mut bytes = 0;
        while bytes < WRITE_BYTES
            && let Some(block) = self.backlog.next_decoded(policy)
        {
            let segment = block.pieces.iter().find_map(|piece| policy.plan.segment_of(piece.label().record));
            if segment.is_some_and(|it| policy.plan.cohort_has_left_by(it)) && self.syncs.holds_back_room() {
                self.syncs.sync_soon();
            }
            if reservation.make_way_for_index(policy) {
                return;
            }
            let has_plain_room = segment.is_none() && policy.has_plain_room_for(block);
            let wanted_bytes = if has_plain_room { 0 } else { policy.room_wanted_for(block) };
            if wanted_bytes > 0 && !policy.plan.has_room(wanted_bytes) {
                if self.syncs.has_more_to_free() {
                    self.syncs.free_more(policy);
                    continue;
                }
                if reservation.grow_soon(policy) {
                    return;
                }
                if self.syncs.holds_back_room() {
                    self.syncs.sync_soon();
                    // Waiting is free only for as long as it does not hold up the stream, or the next plan.
                    if !self.demands.must_drain
                        && !self.backlog.is_half_full_with(self.demands.unrepaired_bytes)
                    {
                        return;
                    }
                    self.syncs.free_early(policy);
                }
            }
            let mut block = self.backlog.take_decoded().expect("it was just seen");
            bytes += block.memory_bytes.max(LEAST_BYTES_A_PIECE * block.pieces.len() as u64);
            let round = self.checks.trust.round();
            if has_plain_room {
                let placed_before = policy.store.placed().len();
                let placed_bytes = policy.place_plainly(&mut block, round);
                self.checks.note_arrival(now, placed_bytes + policy.room_wanted_for(&block));
                for (sample, offset) in policy.store.placed_from(placed_before) {
                    self.checks.note_placed(sample, offset, round);
                }
            }
            self.checks.note_arrival(now, wanted_bytes);
            let placed_before = policy.store.placed().len();
            for completed in policy.place(block, round) {
                self.checks.check_arrival(completed);
            }
            for (sample, offset) in policy.store.placed_from(placed_before) {
                if policy.plan.is_in_slice(sample) {
                    self.checks.note_placed(
                        sample,
                        offset,
                        policy.store.verified_in(sample).unwrap_or(round),
                    );
                }
            }
        }
    }
}
