//! Compaction: putting samples back into one piece each, in a file with little room to move them in.
//!
//! A pass goes up the file, and pushes a gap before it. Each step fills the gap with the samples that have a piece
//! next, and widens it by moving further pieces into the last holes. Both work on parts of samples, so a step uses all
//! the free room however large the samples are. These are moves like a shrink's, so a pass may stop anywhere.
//!
//! A second pass does the same for the index, where shorter records have left scraps that no record fits.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    ops::Range,
};

use reshuffle_plan::RecordId;

use crate::{
    data,
    holdings::Held,
    index::Index,
    record::Slot,
    resize::{STEP_DATA_BYTES, STEP_INDEX_BYTES},
    space::{Extents, total_len},
    store::Store,
    tasks::{Move, ShrinkTask},
};

/// The gap that is pushed through the index. The file grows by as much meanwhile.
const INDEX_GAP_BYTES: u64 = STEP_INDEX_BYTES / 2;

/// What is left of a pass.
#[derive(Debug)]
pub struct Repack {
    /// All before it is packed.
    front: u64,
    /// The sample that ends at the front, and how many of its bytes are in place.
    begun: Option<(RecordId, u64)>,
    /// The pieces that have yet to be put in place: by offset, their length and their sample.
    pieces: BTreeMap<u64, (u64, RecordId)>,
    /// Absent until the data file is packed.
    index: Option<IndexPass>,
}

#[derive(Debug)]
struct IndexPass {
    /// All before it is packed.
    front: u64,
    /// The records beyond, in the order of their slots.
    records: VecDeque<RecordId>,
    /// So many of the last have been moved out of the gap's way.
    set_aside: usize,
}

/// The moves of one step, while they are being chosen.
#[derive(Default)]
struct Step {
    changes: BTreeMap<RecordId, Change>,
    /// The bytes of the whole samples, since each is hashed once it has moved.
    data_bytes: u64,
    index_bytes: u64,
}

struct Change {
    old: Held,
    extents: Extents,
    copies: Vec<(u64, Extents)>,
}

impl Store {
    /// A step packs about half as much as is free, so with less room than this a pass would take too many.
    pub fn least_room_to_repack(&self) -> u64 {
        self.space.used() / (4 * self.held.len().isqrt() as u64).max(1)
    }

    pub fn begin_repack(&self, may_move: impl Fn(RecordId) -> bool) -> Repack {
        let mut pieces = Vec::new();
        for held in self.held.iter().filter(|held| may_move(held.sample)) {
            pieces.extend(held.extents.iter().map(|&(offset, len)| (offset, (len, held.sample))));
        }
        Repack { front: 0, begun: None, pieces: pieces.into_iter().collect(), index: None }
    }

    /// Absent once the pass has ended. It is finished as a step of a shrink is.
    pub fn next_repack_step(&mut self, repack: &mut Repack) -> Option<ShrinkTask> {
        assert!(self.batch.chunks.is_empty(), "a write is still to be handed out");
        assert_eq!(self.lent_bytes, 0, "lent room cannot be moved");
        assert!(!self.is_writing && !self.is_syncing, "a step both writes and syncs");
        self.runs.close(&mut self.space);
        self.index.close_runs();
        let mut moves = self.move_samples(repack);
        let mut index_bytes = self.index.space.end();
        if moves.is_empty() {
            (repack.begun, repack.pieces) = Default::default();
            moves = self.move_records(repack.index.get_or_insert_with(|| self.begin_index_pass()));
            index_bytes = self.index.space.used_end();
        }
        if moves.is_empty() && index_bytes == self.index.space.end() {
            return None;
        }
        (self.is_writing, self.is_syncing) = (true, true);
        Some(ShrinkTask {
            moves,
            to_erase: mem::take(&mut self.index.to_erase),
            data_bytes: self.space.end(),
            index_bytes,
            to_give_up: Vec::new(),
            overwrites_the_tail: false,
        })
    }

    fn move_samples(&mut self, repack: &mut Repack) -> Vec<Move> {
        let mut step = Step::default();
        self.fill_the_gap(repack, &mut step);
        self.widen_the_gap(repack, &mut step);
        let changes = step.changes.len();
        let moves = Vec::from_iter(step.changes.into_values().filter_map(|it| self.plan_change(it)));
        if moves.len() < changes {
            (repack.begun, repack.pieces) = Default::default();
        }
        moves
    }

    fn begin_index_pass(&self) -> IndexPass {
        let mut records = Vec::from_iter(self.held.iter().map(|held| (held.slot, held.sample)));
        records.sort_unstable();
        IndexPass { front: 0, records: records.into_iter().map(|(_, sample)| sample).collect(), set_aside: 0 }
    }

    fn move_records(&mut self, pass: &mut IndexPass) -> Vec<Move> {
        let (mut moves, mut fills_the_gap) = (Vec::new(), true);
        while let Some(&sample) = pass.records.front() {
            if let Some(held) = self.held.get(sample) {
                let (slot, front) = (held.slot, pass.front);
                let mut move_to = |take: &dyn Fn(&mut Index, u64) -> Option<Slot>| {
                    let take_slot = |store: &mut Self, len| take(&mut store.index, len);
                    self.plan_move(held.clone(), held.extents.clone(), Vec::new(), take_slot)
                };
                if slot.offset() == front {
                    pass.front = slot.end();
                } else if fills_the_gap
                    && let Some(planned) = move_to(&|index, len| index.take_at(front, len))
                {
                    pass.front = planned.new.slot.end();
                    moves.push(planned);
                } else if (slot.offset() < front + INDEX_GAP_BYTES || moves.is_empty())
                    && pass.set_aside < pass.records.len()
                    && let Some(planned) = move_to(&Index::take_last)
                {
                    (fills_the_gap, pass.set_aside) = (false, pass.set_aside + 1);
                    pass.records.push_back(sample);
                    moves.push(planned);
                } else {
                    break;
                }
            }
            pass.records.pop_front();
        }
        moves
    }

    fn fill_the_gap(&mut self, repack: &mut Repack, step: &mut Step) {
        while !step.is_full()
            && let Some((held, done, next)) = self.next_to_place(repack, step)
        {
            let placed = if next.start == repack.front {
                next
            } else if let Some(gap) = self.space.take_from(repack.front, next.end - next.start) {
                let from = next.start..next.start + (gap.end - gap.start);
                step.relocate(&held, from.clone(), [(gap.start, gap.end - gap.start)].into());
                from
            } else if step.changes.is_empty() && !repack.pieces.contains_key(&repack.front) {
                // A sample that may not move lies at the front.
                let hole = self.space.next_hole(repack.front);
                let piece = repack.pieces.range(repack.front..).next().map(|(&offset, _)| offset);
                let Some(front) = hole.into_iter().chain(piece).min() else { return };
                repack.front = front;
                continue;
            } else {
                return;
            };
            let len = placed.end - placed.start;
            (repack.front, repack.begun) = (repack.front + len, Some((held.sample, done + len)));
            repack.forget(placed);
        }
    }

    /// The sample whose turn it is, how many of its bytes are in place, and where its next piece lies.
    fn next_to_place(&self, repack: &mut Repack, step: &Step) -> Option<(Held, u64, Range<u64>)> {
        loop {
            let (sample, done) = repack.begun.or_else(|| Some((repack.pieces.first_key_value()?.1.1, 0)))?;
            if let Some(held) = self.held.get(sample) {
                let extents = step.changes.get(&sample).map_or(&held.extents, |change| &change.extents);
                let next = data::pieces(extents, done, usize::MAX).next();
                if let Some((offset, part)) = next {
                    return Some((held, done, offset..offset + part.len() as u64));
                }
            }
            if repack.begun.take().is_none() {
                repack.pieces.pop_first();
            }
        }
    }

    fn widen_the_gap(&mut self, repack: &mut Repack, step: &mut Step) {
        // Holes that the step has passed stay empty, so that the gap takes them in.
        let (mut passed, mut reached, mut new_pieces) = (Extents::new(), 0, Vec::new());
        while !step.is_full()
            && let Some((&offset, &(len, sample))) = repack.pieces.first_key_value()
        {
            passed.extend(self.space.take_holes_in(mem::replace(&mut reached, offset)..offset));
            let Some(held) = self.held.get(sample) else {
                repack.pieces.pop_first();
                continue;
            };
            let len = len.min(self.space.end() - self.space.used());
            if len == 0 {
                break;
            }
            let holes = self.space.take_last(len);
            new_pieces.extend(holes.iter().map(|&(offset, len)| (offset, (len, sample))));
            step.relocate(&held, offset..offset + len, holes);
            repack.forget(offset..offset + len);
        }
        self.space.free_all(&passed);
        repack.pieces.extend(new_pieces);
    }

    /// Frees the new pieces if the index has no slot for them.
    fn plan_change(&mut self, Change { old, extents, copies }: Change) -> Option<Move> {
        let taken = Vec::from_iter(copies.iter().flat_map(|(_, holes)| holes.clone()));
        let touching = extents.chunk_by(|&(offset, len), &(next, _)| offset + len == next);
        let extents = touching.map(|run| (run[0].0, total_len(run))).collect();
        let planned = self.plan_move(old, extents, copies, |store, len| store.index.take_anywhere(len));
        if planned.is_none() {
            self.space.free_each(taken);
        }
        planned
    }
}

impl Repack {
    /// These bytes of the file, which begin a piece, have been put in place or moved.
    fn forget(&mut self, bytes: Range<u64>) {
        let last = self.pieces.extract_if(bytes.clone(), |_, _| true).last();
        if let Some((offset, (len, sample))) = last.filter(|&(offset, (len, _))| offset + len > bytes.end) {
            self.pieces.insert(bytes.end, (offset + len - bytes.end, sample));
        }
    }
}

impl Step {
    fn is_full(&self) -> bool {
        self.data_bytes >= STEP_DATA_BYTES || self.index_bytes >= STEP_INDEX_BYTES
    }

    /// Moves these bytes of the file, which lie within one of the sample's extents, into the holes.
    fn relocate(&mut self, held: &Held, from: Range<u64>, holes: Extents) {
        let change = self.changes.entry(held.sample).or_insert_with(|| {
            self.data_bytes += total_len(&held.extents);
            self.index_bytes += held.slot.len();
            Change { old: held.clone(), extents: held.extents.clone(), copies: Vec::new() }
        });
        let at =
            change.extents.iter().position(|&(offset, len)| (offset..offset + len).contains(&from.start));
        let at = at.expect("the bytes are the sample's");
        let (offset, len) = change.extents.remove(at);
        let (before, after) = ((offset, from.start - offset), (from.end, offset + len - from.end));
        let parts = [before].into_iter().chain(holes.iter().copied()).chain([after]);
        change.extents.insert_many(at, parts.filter(|&(_, len)| len > 0));
        change.copies.push((from.start, holes));
    }
}
