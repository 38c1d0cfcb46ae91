//! Starts the cache's tasks, in the order that keeps them out of each other's way, and takes their outcomes.

use reshuffle_node::Time;

use super::{COMPLAIN_FOR, Mode, SampleCache, reservation::is_out_of_room};
use crate::tasks::{CacheDone, DiskPool, Priority, Task};

/// The most that one write takes out of the backlog.
const WRITE_BYTES: u64 = 16 << 20;
/// So tiny samples do not make for a long turn of the loop.
const LEAST_BYTES_A_PIECE: u64 = 1 << 10;

impl SampleCache {
    /// Starts all the tasks that can run now. Returns when to be polled again, if no task ends before.
    pub fn poll(&mut self, now: Time, mode: Mode, pool: &mut dyn DiskPool) -> Option<Time> {
        self.checks.keep_time(now);
        self.syncs.free_more(&mut self.contents);
        if !self.store().is_writing() {
            self.note_all_written(now);
            match self.next_change_of_the_files(now, mode) {
                Some(task) => pool.submit(task),
                None => self.note_all_written(now),
            }
        }
        if mode == Mode::Drain {
            self.syncs.sync_soon();
        }
        if let Some(task) = self.syncs.begin_if_due(now, &mut self.contents) {
            pool.submit(Task::Sync(task));
        }
        // A decode would lose its side information to a move.
        while mode == Mode::Run
            && !self.reservation.is_shrinking()
            && let Some(task) = self.backlog.begin_decode(now, pool.width(), &self.contents)
        {
            pool.submit(Task::Decode(task));
        }
        let has_more_to_list = self.checks.continue_schedule(&self.contents.store);
        if !self.checks.are_paused(now) {
            if let Some(task) = self.checks.begin_urgent(&self.contents.store) {
                pool.submit(Task::Check(Priority::Urgent, task));
            }
            while let Some((priority, task)) = self.checks.begin_background(now, pool.width(), &self.contents)
            {
                pool.submit(Task::Check(priority, task));
            }
        }
        [self.reservation.room_check_at(), self.backlog.decode_at]
            .into_iter()
            .flatten()
            .filter(|&at| at > now)
            .chain((has_more_to_list || self.syncs.has_more_to_free()).then_some(now))
            .min()
    }

    fn note_all_written(&mut self, now: Time) {
        self.backlog.note_all_written();
        self.syncs.note_all_written(now, self.backlog.taken, &mut self.contents);
    }

    /// Takes the outcome of a task that [`Self::poll`] began.
    pub fn finish(&mut self, now: Time, done: CacheDone) {
        let contents = &mut self.contents;
        let outcome = match done {
            CacheDone::Decode(decoded) => {
                for &suspect in decoded.blocks.iter().flat_map(|block| &block.suspects) {
                    self.checks.check_urgently(suspect);
                }
                self.backlog.finish_decode(decoded);
                Ok(())
            }
            CacheDone::Write(written) => {
                self.backlog.note_all_written();
                let outcome = contents.store.finish_write(written);
                self.arrived.append(&mut self.arriving);
                self.erasure.finish_write(outcome.is_err());
                outcome.map_err(|error| {
                    contents.lose(&error.lost);
                    self.reservation.note_failure(&error.source);
                    error.source
                })
            }
            CacheDone::Sync(synced) => self.syncs.finish(synced, contents).map_err(|error| {
                self.erasure.note_failed_sync();
                self.reservation.note_failure(&error.source);
                error.source
            }),
            CacheDone::Grow(grown) => self.reservation.finish_room_check(now, grown, contents),
            CacheDone::Shrink(shrunk) => {
                self.reservation.finish_shrink_step(now, shrunk, contents).map_err(|error| error.source)
            }
            CacheDone::Check(priority, checked) => {
                if let Some(error) = self.checks.finish(now, priority, checked, contents) {
                    self.complain(now, format!("cannot read its disk: {error}; check the disk"));
                }
                Ok(())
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

    /// A shrink comes first, then a room check, then the blocks that are decoded.
    fn next_change_of_the_files(&mut self, now: Time, mode: Mode) -> Option<Task> {
        if mode == Mode::Run {
            self.reservation.repack_if_due(&mut self.contents, self.checks.trust.is_asked_for());
        }
        if mode == Mode::Run && self.reservation.is_shrinking() {
            if self.store().is_syncing() || self.backlog.is_decoding() || self.is_being_read {
                return None;
            }
            if let Some(task) = self.reservation.begin_shrink_step(now, &mut self.contents) {
                return Some(Task::Shrink(self.erasure.guard(task)));
            }
        }
        if self.erasure.take_due() {
            return Some(Task::Write(self.contents.store.begin_scrub()));
        }
        let room_check_is_due = |this: &Self| this.reservation.room_check_at().is_some_and(|at| now >= at);
        if !room_check_is_due(self) {
            self.place_decoded_blocks(now, mode);
            if let Some(task) = self.contents.store.begin_write() {
                return Some(Task::Write(task));
            }
        }
        room_check_is_due(self).then(|| Task::Grow(self.reservation.begin_room_check(&mut self.contents)))
    }

    /// Fills the next write. Stops early at a block for which a room check or a sync is about to bring room.
    fn place_decoded_blocks(&mut self, now: Time, mode: Mode) {
        let most_pieces = (WRITE_BYTES / LEAST_BYTES_A_PIECE) as usize;
        self.contents.store.expect_in_write(self.backlog.decoded_pieces().min(most_pieces));
        let mut bytes = 0;
        while bytes < WRITE_BYTES
            && let Some(block) = self.backlog.next_decoded(&mut self.contents)
        {
            let contents = &mut self.contents;
            let segment =
                block.pieces.iter().find_map(|piece| contents.plan.segment_of(piece.label().record));
            if segment.is_some_and(|it| contents.plan.cohort_has_left_by(it)) && self.syncs.holds_back_room()
            {
                self.syncs.sync_soon();
            }
            if self.reservation.make_way_for_index(contents) {
                return;
            }
            let wanted_bytes = contents.room_wanted_for(block);
            if wanted_bytes > 0 && !contents.plan.has_room(wanted_bytes) {
                if self.syncs.has_more_to_free() {
                    self.syncs.free_more(contents);
                    continue;
                }
                if self.reservation.grow_soon(contents) {
                    return;
                }
                if self.syncs.holds_back_room() {
                    self.syncs.sync_soon();
                    // Waiting is free only for as long as it does not hold up the stream, or the next plan.
                    if mode == Mode::Run && !self.backlog.is_half_full() {
                        return;
                    }
                    self.syncs.free_early(contents);
                }
            }
            let block = self.backlog.take_decoded().expect("it was just seen");
            bytes += block.memory_bytes.max(LEAST_BYTES_A_PIECE * block.pieces.len() as u64);
            self.checks.note_arrival(now, wanted_bytes);
            let placed_before = contents.store.placed().len();
            for completed in contents.place(block, self.checks.trust.round()) {
                self.checks.check_arrival(completed);
            }
            for (sample, offset) in contents.store.placed_from(placed_before) {
                if contents.plan.is_in_slice(sample) {
                    self.checks.note_placed(sample, offset, &contents.store);
                    self.arriving.push(sample);
                }
            }
        }
    }

    fn complain(&mut self, now: Time, line: String) {
        if self.problem(now).is_none() {
            tracing::warn!("this worker {line}");
        }
        self.failure = Some((line, now));
    }
}
