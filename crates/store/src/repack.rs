//! Putting samples back into one piece each, in a file with no room to move them in.
//!
//! A pass goes up the file. Each step lifts the samples that have a piece next, and writes them end to end into the
//! room that they leave. Those that fit into its lowest part are whole, and the others are lifted again later.
//! A crash loses the samples of one step, so nobody may rely on any until the pass has ended.

use std::{collections::BTreeMap, mem};

use reshuffle_plan::SampleId;

use crate::{
    holdings::Held,
    space::{Extents, end_of, total_len},
    store::Store,
    tasks::ShrinkTask,
};

const STEP_BYTES: u64 = 32 << 20;
const STEP_SAMPLES: usize = 512;
/// Larger samples stay where they are.
const LARGEST_BYTES: u64 = STEP_BYTES / 8;

/// What is left of a pass. No sample may be placed until it has ended.
#[derive(Debug)]
pub struct Repack {
    from: u64,
    /// Of the samples that may move, by where they begin.
    pieces: BTreeMap<u64, SampleId>,
}

impl Store {
    pub fn begin_repack(&self, may_move: impl Fn(SampleId) -> bool) -> Repack {
        let movable =
            self.held.select(|held| may_move(held.sample) && total_len(&held.extents) <= LARGEST_BYTES);
        let pieces =
            movable.iter().flat_map(|held| held.extents.iter().map(|&(offset, _)| (offset, held.sample)));
        Repack { from: 0, pieces: pieces.collect() }
    }

    /// Absent once the pass has ended. It is finished as a step of a shrink is. With it come the samples that
    /// were dropped, since the index has no slot for them.
    pub fn next_repack_step(&mut self, repack: &mut Repack) -> Option<(ShrinkTask, Vec<SampleId>)> {
        assert!(self.batch.chunks.is_empty(), "a write is still to be handed out");
        assert!(!self.is_writing && !self.is_syncing, "a step both writes and syncs");
        self.runs.close(&mut self.space);
        self.index.close_runs();
        let mut lifted = self.lift(repack);
        if lifted.is_empty() {
            return None;
        }
        // The smallest are the likeliest to be whole, so that the pass gets on.
        lifted.sort_by_key(|held| total_len(&held.extents));
        let next_piece = repack.pieces.first_key_value().map_or(u64::MAX, |(&offset, _)| offset);
        let (from, mut rewrites, mut dropped) = (repack.from, Vec::new(), Vec::new());
        for (nth, old) in lifted.into_iter().enumerate() {
            let extents = self.space.take_lowest_from(from, total_len(&old.extents));
            if end_of(&extents) <= next_piece {
                repack.from = end_of(&extents);
            } else if nth == 0 {
                // It keeps a piece here, and is not lifted again.
                repack.from = end_of(&extents[..1]);
            } else {
                repack.pieces.extend(extents.iter().map(|&(offset, _)| (offset, old.sample)));
            }
            let sample = old.sample;
            match self
                .plan_move(old, extents.clone(), Vec::new(), |store, len| store.index.take_anywhere(len))
            {
                Some(step) => {
                    self.held.insert(step.new.clone());
                    rewrites.push(step);
                }
                None => {
                    self.space.free_all(&extents);
                    dropped.push(sample);
                }
            }
        }
        (self.is_writing, self.is_syncing) = (true, true);
        let task = ShrinkTask {
            moves: Vec::new(),
            rewrites,
            to_erase: mem::take(&mut self.index.to_erase),
            data_bytes: self.space.end(),
            index_bytes: self.index.space.end(),
            to_give_up: Vec::new(),
        };
        Some((task, dropped))
    }

    /// Removes the samples of the next step.
    fn lift(&mut self, repack: &mut Repack) -> Vec<Held> {
        let (mut lifted, mut bytes) = (Vec::<Held>::new(), 0);
        while bytes < STEP_BYTES
            && lifted.len() < STEP_SAMPLES
            && let Some((_, sample)) = repack.pieces.pop_first()
        {
            let is_ahead = |extents: &Extents| extents.iter().all(|&(offset, _)| offset >= repack.from);
            if let Some(held) = self.held.get(sample).filter(|held| is_ahead(&held.extents)) {
                for (offset, _) in &held.extents {
                    repack.pieces.remove(offset);
                }
                bytes += total_len(&held.extents);
                lifted.push(held);
            }
        }
        self.remove_all(&Vec::from_iter(lifted.iter().map(|held| held.sample)));
        lifted
    }
}
