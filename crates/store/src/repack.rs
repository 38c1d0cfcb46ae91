//! Putting samples back into one piece each, in a file with little room to move them in.
//!
//! A pass goes up the file, and pushes a gap before it. The samples that have a piece next go into the gap, whole,
//! for as long as they fit. The others go into the last holes, which widens the gap, and have their turn again later.
//! These are moves like a shrink's, so a pass may stop anywhere.

use std::{collections::BTreeMap, mem};

use reshuffle_plan::RecordId;

use crate::{
    data,
    holdings::Held,
    resize::{STEP_DATA_BYTES, STEP_INDEX_BYTES},
    space::{Extents, total_len},
    store::Store,
    tasks::{Move, ShrinkTask},
};

/// What is left of a pass.
#[derive(Debug)]
pub struct Repack {
    /// Of the samples that may move, by where they begin.
    pieces: BTreeMap<u64, RecordId>,
}

impl Store {
    /// Each step moves no more than is free, so with less room than this a pass would take too many.
    pub fn least_room_to_repack(&self) -> u64 {
        self.space.used() / (4 * self.held.len().isqrt() as u64).max(1)
    }

    pub fn begin_repack(&self, may_move: impl Fn(RecordId) -> bool) -> Repack {
        let movable = self.held.select(|held| may_move(held.sample));
        let pieces =
            movable.iter().flat_map(|held| held.extents.iter().map(|&(offset, _)| (offset, held.sample)));
        Repack { pieces: pieces.collect() }
    }

    /// Absent once the pass has ended. It is finished as a step of a shrink is.
    pub fn next_repack_step(&mut self, repack: &mut Repack) -> Option<ShrinkTask> {
        assert!(self.batch.chunks.is_empty(), "a write is still to be handed out");
        assert!(!self.is_writing && !self.is_syncing, "a step both writes and syncs");
        self.runs.close(&mut self.space);
        self.index.close_runs();
        let mut moves = Vec::new();
        while moves.is_empty() {
            let (&front, _) = repack.pieces.first_key_value()?;
            moves = self.moves_from(front, repack);
            repack.pieces.remove(&front);
            let cut = moves.iter().flat_map(|it| it.new.extents.iter().map(|&(at, _)| (at, it.new.sample)));
            repack.pieces.extend(cut.filter(|&(offset, _)| offset > front));
        }
        (self.is_writing, self.is_syncing) = (true, true);
        Some(ShrinkTask {
            moves,
            to_erase: mem::take(&mut self.index.to_erase),
            data_bytes: self.space.end(),
            index_bytes: self.index.space.end(),
            to_give_up: Vec::new(),
        })
    }

    /// None if the sample with a piece at `front` has to stay, or may as well.
    fn moves_from(&mut self, front: u64, repack: &mut Repack) -> Vec<Move> {
        let mut gap = self.space.take_hole_before(front);
        let (mut moves, mut data_bytes, mut index_bytes) = (Vec::new(), 0, 0);
        // Holes that the step has passed stay empty, so that the gap takes them in.
        let (mut passed, mut reached) = (Extents::new(), front);
        while data_bytes < STEP_DATA_BYTES
            && index_bytes < STEP_INDEX_BYTES
            && let Some((&offset, &sample)) = repack.pieces.first_key_value()
            && let Some(old) = self.held.get(sample)
        {
            passed.extend(self.space.take_holes_in(mem::replace(&mut reached, offset)..offset));
            let bytes = total_len(&old.extents);
            let extents = if bytes <= gap.end - gap.start {
                gap.start += bytes;
                Extents::from([(gap.start - bytes, bytes)])
            } else if bytes > self.space.end() - self.space.used()
                || (moves.is_empty() && gap.is_empty() && old.extents.len() == 1)
            {
                break;
            } else {
                self.space.take_last(bytes)
            };
            let Some(planned) = self.plan_whole_move(old, extents) else { break };
            for (offset, _) in &planned.old.extents {
                repack.pieces.remove(offset);
            }
            (data_bytes, index_bytes) = (data_bytes + bytes, index_bytes + planned.new.slot.len());
            moves.push(planned);
        }
        self.space.free(gap.start, gap.end - gap.start);
        self.space.free_all(&passed);
        moves
    }

    /// Frees the extents if the index has no slot for them.
    fn plan_whole_move(&mut self, old: Held, extents: Extents) -> Option<Move> {
        let mut done = 0;
        let copy = |&(offset, len): &(u64, u64)| {
            done += len;
            let places = data::pieces(&extents, done - len, len as usize);
            (offset, places.map(|(at, part)| (at, part.len() as u64)).collect())
        };
        let copies = old.extents.iter().map(copy).collect();
        let planned =
            self.plan_move(old, extents.clone(), copies, |store, len| store.index.take_anywhere(len));
        if planned.is_none() {
            self.space.free_all(&extents);
        }
        planned
    }
}
