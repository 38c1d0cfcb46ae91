//! Changing a store's capacity. Growing is one task. Shrinking is a series of short ones, since samples that lie
//! in the way must first move, and that may be gigabytes.

use std::{cmp::Reverse, mem, ops::Range};

use reshuffle_plan::RecordId;

use crate::{
    disk::DEVICE_BLOCK_BYTES,
    error::DiskError,
    holdings::Held,
    record::Slot,
    space::{Extents, end_of, total_len},
    store::Store,
    tasks::{GrowTask, Grown, Move, ShrinkTask, Shrunk},
};

/// What one step copies. After a crash, opening the store may have to hash this much.
pub(crate) const STEP_DATA_BYTES: u64 = 64 << 20;
/// How much of the index may hold second records at once.
pub(crate) const STEP_INDEX_BYTES: u64 = 64 << 10;
/// Holes that the index may keep, as a share of its records and a constant. They are its working room.
const INDEX_SLACK_DIVISOR: u64 = 32;
const INDEX_SLACK_BYTES: u64 = 64 << 10;
/// Well within the allowance. Records with short keys leave room for more holes, and are not moved every epoch.
const INDEX_BYTES_A_SAMPLE: u64 = 104;

/// Whether a move's second record may lengthen the index. If not, a step is only as large as its holes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IndexGrowth {
    Allowed,
    Refused,
}

impl Store {
    /// Lengthens the data file to `needed_bytes` if the file system has the room at all, and on towards
    /// `wanted_bytes` for as long as that leaves `leave_free_bytes` to others.
    pub fn begin_grow(&mut self, needed_bytes: u64, wanted_bytes: u64, leave_free_bytes: u64) -> GrowTask {
        assert!(self.batch.chunks.is_empty(), "a write is still to be handed out");
        assert!(!mem::replace(&mut self.is_writing, true), "two writes at once");
        GrowTask { needed_bytes, wanted_bytes, leave_free_bytes }
    }

    /// The capacity becomes the file's real length, which others may have changed too.
    pub fn finish_grow(&mut self, grown: &Grown) {
        assert!(mem::take(&mut self.is_writing), "no grow was begun");
        match grown.data_bytes {
            Some(bytes) if bytes >= self.space.end() => self.space.grow(bytes - self.space.end()),
            Some(bytes) => {
                self.runs.close(&mut self.space);
                self.space.trim(bytes);
            }
            None => {}
        }
    }

    /// The held samples and drafts that reach beyond this length of the data file.
    pub fn samples_beyond(&self, bytes: u64) -> Vec<RecordId> {
        let held = self.held.select(|held| end_of(&held.extents) > bytes).into_iter().map(|held| held.sample);
        let drafts = self.drafts.iter().filter(|(_, draft)| end_of(&draft.extents) > bytes);
        held.chain(drafts.map(|(&sample, _)| sample)).collect()
    }

    /// The next step towards a data file of at most `bytes`, and an index little longer than its records.
    /// Absent once there is none. `bytes` must cover [`used_bytes`](Self::used_bytes), and drafts do not move.
    pub fn begin_shrink(&mut self, bytes: u64, growth: IndexGrowth) -> Option<ShrinkTask> {
        assert_eq!(self.lent_bytes, 0, "lent room cannot be moved");
        assert!(bytes >= self.used_bytes(), "the store holds more than that");
        assert!(self.batch.chunks.is_empty(), "a write is still to be handed out");
        assert!(!self.is_writing && !self.is_syncing, "a shrink both writes and syncs");
        self.runs.close(&mut self.space);
        self.index.close_runs();
        let (index_limit, to_give_up) =
            (self.index_limit(), self.last_holes(self.space.end().saturating_sub(bytes)));
        let mut moves = self.move_samples_below(bytes, growth);
        if moves.is_empty()
            && let Some(limit) = index_limit
        {
            moves = self.move_records_below(limit);
        }
        let data_bytes = self.space.used_end().max(bytes).min(self.space.end());
        let index_bytes =
            if index_limit.is_some() { self.index.space.used_end() } else { self.index.space.end() };
        if moves.is_empty() && (data_bytes, index_bytes) == (self.space.end(), self.index.space.end()) {
            return None;
        }
        (self.is_writing, self.is_syncing) = (true, true);
        Some(ShrinkTask {
            moves,
            to_erase: mem::take(&mut self.index.to_erase),
            data_bytes,
            index_bytes,
            to_give_up,
            overwrites_the_tail: false,
        })
    }

    /// Returns the samples that proved damaged, and were dropped. A failure counts as a failed sync.
    pub fn finish_shrink(&mut self, shrunk: Shrunk) -> Result<Vec<RecordId>, DiskError> {
        assert!(mem::take(&mut self.is_writing) & mem::take(&mut self.is_syncing), "no shrink was begun");
        let Shrunk {
            task: ShrinkTask { moves, to_erase, data_bytes, index_bytes, .. },
            outcome,
            index_file_bytes,
        } = shrunk;
        let first_unsynced = mem::replace(&mut self.durable_before, self.next_copy);
        self.written_before = self.next_copy;
        if let Err(source) = outcome {
            for undone in &moves {
                self.free_new_copy(undone);
            }
            self.index.to_erase.extend(to_erase);
            self.index.trim(index_file_bytes);
            return Err(self.drop_copies_from(first_unsynced, source));
        }
        let damaged = moves.into_iter().filter_map(|done| self.finish_move(done, data_bytes)).collect();
        self.space.trim(data_bytes);
        self.index.trim(index_bytes);
        Ok(damaged)
    }

    /// The whole blocks in the last holes of the data file, up to so many bytes.
    fn last_holes(&self, mut bytes: u64) -> Vec<Range<u64>> {
        let whole_blocks = |(offset, len): (u64, u64)| {
            offset.next_multiple_of(DEVICE_BLOCK_BYTES)
                ..(offset + len) / DEVICE_BLOCK_BYTES * DEVICE_BLOCK_BYTES
        };
        let take = |hole: Range<u64>| {
            let len = (hole.end - hole.start).min(bytes.next_multiple_of(DEVICE_BLOCK_BYTES));
            bytes = bytes.saturating_sub(len);
            (len > 0).then(|| hole.end - len..hole.end)
        };
        self.space.holes().rev().map(whole_blocks).filter(|hole| !hole.is_empty()).map_while(take).collect()
    }

    /// The length to compact the index to, if it has grown too hollow.
    fn index_limit(&self) -> Option<u64> {
        let records_bytes = self.index.space.used();
        let limit = records_bytes + records_bytes / INDEX_SLACK_DIVISOR;
        let samples = self.held.len().max(self.expected_samples) as u64;
        let tolerated = limit.max(samples * INDEX_BYTES_A_SAMPLE) + INDEX_SLACK_BYTES;
        (self.index.space.end() > tolerated).then_some(limit)
    }

    fn move_samples_below(&mut self, limit: u64, growth: IndexGrowth) -> Vec<Move> {
        if self.space.used_end() <= limit {
            return Vec::new();
        }
        let mut in_the_way = self.held.select(|held| end_of(&held.extents) > limit);
        // The last first, so that each step lets the next cut the file.
        in_the_way.sort_by_cached_key(|held| Reverse(end_of(&held.extents)));
        let tail = self.space.claim_from(limit);
        let (mut moves, mut data_bytes, mut index_bytes) = (Vec::new(), 0, 0);
        for old in in_the_way {
            if data_bytes >= STEP_DATA_BYTES || index_bytes >= STEP_INDEX_BYTES {
                break;
            }
            let (extents, copies) = self.take_holes_for(&old.extents, limit);
            let taken: Extents = copies.iter().flat_map(|(_, holes)| holes.clone()).collect();
            let take_slot = |store: &mut Self, len| match growth {
                IndexGrowth::Allowed => store.index.take_anywhere(len),
                IndexGrowth::Refused => store.index.take_hole(len),
            };
            match self.plan_move(old, extents, copies, take_slot) {
                Some(planned) => {
                    data_bytes += total_len(&taken);
                    index_bytes += planned.new.slot.len();
                    moves.push(planned);
                }
                None => {
                    self.space.free_all(&taken);
                    // The first records of these moves leave holes for the next step.
                    if !moves.is_empty() {
                        break;
                    }
                }
            }
        }
        self.space.free_all(&tail);
        moves
    }

    /// Finds holes for just the bytes that lie beyond the limit, since there may be room for no more.
    fn take_holes_for(&mut self, old: &[(u64, u64)], limit: u64) -> (Extents, Vec<(u64, Extents)>) {
        let (mut extents, mut copies) = (Extents::new(), Vec::new());
        for &(offset, len) in old {
            let staying = limit.saturating_sub(offset).min(len);
            extents.extend((staying > 0).then_some((offset, staying)));
            if staying < len {
                let holes = self.space.take(len - staying);
                extents.extend_from_slice(&holes);
                copies.push((offset + staying, holes));
            }
        }
        (extents, copies)
    }

    /// Moves only those that a hole fits.
    fn move_records_below(&mut self, limit: u64) -> Vec<Move> {
        let tail = self.index.space.claim_from(limit);
        let in_a_hole = |store: &mut Self, len| store.index.take_hole(len);
        let in_the_way = self.held.select(|held| held.slot.end() > limit);
        let plan = |old: Held| self.plan_move(old.clone(), old.extents, Vec::new(), in_a_hole);
        let moves = in_the_way.into_iter().filter_map(plan).collect();
        self.index.space.free_all(&tail);
        moves
    }

    pub(crate) fn plan_move(
        &mut self,
        old: Held,
        extents: Extents,
        copies: Vec<(u64, Extents)>,
        take_slot: impl FnOnce(&mut Self, u64) -> Option<Slot>,
    ) -> Option<Move> {
        let sequence = self.sequence_of(self.next_copy);
        let mut as_long = self.record_like(old.sample, old.key_bytes, extents, sequence);
        as_long.saving = old.saving;
        let slot = take_slot(self, as_long.slot_bytes()?)?;
        let new = Held { copy: self.new_copy(), slot, extents: as_long.extents, ..old };
        Some(Move { old, new, sequence, copies, is_damaged: false })
    }

    /// Returns the sample if it proved damaged.
    fn finish_move(&mut self, done: Move, data_bytes: u64) -> Option<RecordId> {
        let (sample, is_held) = (done.old.sample, self.held.has(&done.old));
        if !is_held || done.is_damaged {
            self.free_new_copy(&done);
            self.remove_all(&[sample]);
            return is_held.then_some(sample);
        }
        let old = self.held.remove(sample).expect("it is held");
        self.index.free_all(vec![old.slot]);
        for (from, holes) in &done.copies {
            assert!(from + total_len(holes) <= data_bytes, "a sample was cut off before it had moved");
            self.space.free(*from, total_len(holes));
        }
        self.held.insert(Held { verified_in: old.verified_in, ..done.new });
        None
    }

    fn free_new_copy(&mut self, undone: &Move) {
        self.index.free_all(vec![undone.new.slot]);
        for (_, holes) in &undone.copies {
            self.space.free_all(holes);
        }
    }
}
