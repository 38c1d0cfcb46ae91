//! Giving space back to the file system when the budget falls, or the index needs it.
//!
//! A sample moves by getting a second record, and loses its first only once the second is durable.

use std::{cmp::Reverse, collections::BTreeSet, io, mem};

use reshuffle_plan::{Cohort, SampleId};

use crate::{
    Extents, File, Store,
    data::{self, CHUNK_BYTES},
    disk::read_padded,
    record::{Record, Slot},
    space::total_len,
};

/// How much of the index may hold second records at once.
const BATCH_BYTES: u64 = 64 << 10;
/// Holes that the index may keep, as a share of its records and a constant. They are its working room.
const INDEX_SLACK_DIVISOR: u64 = 32;
const INDEX_SLACK_BYTES: u64 = 64 << 10;
/// Well within the allowance. Records with short keys leave room for more holes, and are not moved every epoch.
const INDEX_BYTES_A_SAMPLE: u64 = 104;
/// What the data file yields to a starved index: a share of the index, or at least two of its steps.
const YIELD_DIVISOR: u64 = 8;
const LEAST_YIELD_BYTES: u64 = 32 << 10;

/// A held sample's new place, which is not yet known to be durable.
struct Move {
    sample: SampleId,
    /// Absent if the sample keeps its old record, as it does a damaged one.
    slot: Option<Slot>,
    extents: Extents,
    /// The part of `extents` that the sample did not have before.
    taken: Extents,
}

impl Store {
    /// Makes the data file no longer than `bytes`, which must be at least [`used_bytes`](Self::used_bytes),
    /// and the index little longer than its records. Samples in the way are moved, so their locations
    /// change. Cheap if there is nothing to do.
    ///
    /// This syncs, but acknowledges nothing: if the sync fails, the next [`sync`](Self::sync) says so too.
    pub fn shrink_to(&mut self, bytes: u64) -> io::Result<()> {
        if self.used_bytes() > bytes {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "the store holds more than that"));
        }
        self.growth_limit = self.growth_limit.min(bytes);
        self.runs.close(&mut self.space);
        if self.space.used_end() > bytes {
            self.vacate_data_from(bytes).inspect_err(|_| self.cut_unused_tail())?;
        }
        if self.disk.len(File::Data)? > bytes {
            self.disk.set_len(File::Data, bytes)?;
            self.cut_unsynced = true;
        }
        if self.cut_unsynced {
            self.sync_moves()?;
            self.cut_unsynced = false;
        }
        self.space.trim(bytes);
        self.shrink_index()
    }

    /// The samples whose records shrinks have found damaged since the last call. They are left held.
    pub fn take_damaged(&mut self) -> BTreeSet<SampleId> {
        mem::take(&mut self.damaged)
    }

    /// If the last put found no room for its record while the data file has holes: a length to shrink that to.
    pub fn length_that_feeds_index(&self) -> Option<u64> {
        let end = self.space.used_end();
        let holes_bytes = end.saturating_sub(self.used_bytes());
        (self.index_is_starved && holes_bytes >= LEAST_YIELD_BYTES)
            .then(|| end - (self.index.space.end() / YIELD_DIVISOR).clamp(LEAST_YIELD_BYTES, holes_bytes))
    }

    /// The held samples that a shrink to this length would move.
    pub fn samples_beyond(&self, bytes: u64) -> Vec<SampleId> {
        self.held.select(|_, extents| end_of(extents) > bytes)
    }

    fn vacate_data_from(&mut self, limit: u64) -> io::Result<()> {
        self.index.close_runs();
        // The tail's holes, and what each move leaves behind there, stay claimed until the end.
        let mut vacated = self.space.claim_from(limit);
        let mut in_the_way = self.samples_beyond(limit);
        // The last first, so that the file gets shorter even if the index has no room for every move.
        in_the_way.sort_by_cached_key(|&sample| Reverse(self.held.get(sample).map(|(_, it)| end_of(&it))));
        let outcome = self
            .move_drafts(limit, &mut vacated)
            .and_then(|()| self.move_held(&in_the_way, limit, &mut vacated));
        self.space.free_all(&vacated);
        outcome
    }

    fn shrink_index(&mut self) -> io::Result<()> {
        self.index.close_runs();
        let records_bytes = self.index.space.used();
        let limit = records_bytes + records_bytes / INDEX_SLACK_DIVISOR;
        if self.index.space.end()
            <= limit.max(self.held.len() as u64 * INDEX_BYTES_A_SAMPLE) + INDEX_SLACK_BYTES
        {
            return Ok(());
        }
        let tail = self.index.space.claim_from(limit);
        let mut moves = Vec::new();
        let outcome = self.copy_records_below(limit, &mut moves).and_then(|()| self.sync_moves());
        self.index.space.free_all(&tail);
        self.settle(moves, outcome.is_ok());
        outcome.and_then(|()| self.index.truncate(&mut *self.disk))
    }

    fn copy_records_below(&mut self, limit: u64, moves: &mut Vec<Move>) -> io::Result<()> {
        for sample in self.held.select(|slot, _| slot.end() > limit) {
            let (old_slot, extents) = self.held.get(sample).expect("only held samples are moved");
            if let Some(record) = self.record_to_move(sample, old_slot, &extents)? {
                let slot = self.index.insert_in_hole(&mut *self.disk, &record)?;
                moves.push(Move { sample, slot, extents, taken: Extents::new() });
            }
        }
        Ok(())
    }

    fn record_to_move(&mut self, sample: SampleId, slot: Slot, at: &Extents) -> io::Result<Option<Record>> {
        let record = self.record_of(sample, slot, at)?;
        self.damaged.extend(record.is_none().then_some(sample));
        Ok(record)
    }

    fn move_drafts(&mut self, limit: u64, vacated: &mut Extents) -> io::Result<()> {
        let drafts: Vec<_> =
            self.drafts.iter().map(|(&sample, draft)| (sample, draft.extents.clone())).collect();
        for (sample, old) in drafts {
            let (extents, _) = self.copy_below(&old, limit)?;
            vacated.extend(split_at(&old, limit).1);
            self.drafts.entry(sample).and_modify(|draft| draft.extents = extents);
        }
        Ok(())
    }

    fn move_held(&mut self, mut samples: &[SampleId], limit: u64, vacated: &mut Extents) -> io::Result<()> {
        while !samples.is_empty() {
            let mut moves = Vec::new();
            let outcome = self.start_batch(samples, limit, &mut moves).and_then(|()| self.sync_moves());
            samples = &samples[moves.len()..];
            vacated.extend(split_at(&self.settle(moves, outcome.is_ok()), limit).1);
            outcome?;
        }
        Ok(())
    }

    /// Completes the moves if they are durable, or else undoes them. Returns where the moved samples were.
    fn settle(&mut self, moves: Vec<Move>, durable: bool) -> Extents {
        let mut old_extents = Extents::new();
        for Move { sample, slot, extents, taken } in moves {
            let loser = if durable {
                let (old_slot, old) = self.held.remove(sample).expect("only held samples are moved");
                self.held.insert(sample, slot.unwrap_or(old_slot), &extents);
                old_extents.extend(old);
                slot.and(Some(old_slot))
            } else {
                self.space.free_all(&taken);
                slot
            };
            self.index.erase_all(loser.as_slice());
        }
        old_extents
    }

    /// On a full disk a batch is as large as the holes in the index, which it leaves free again for the next.
    fn start_batch(&mut self, samples: &[SampleId], limit: u64, moves: &mut Vec<Move>) -> io::Result<()> {
        let mut batch_bytes = 0;
        while batch_bytes < BATCH_BYTES
            && let Some(&sample) = samples.get(moves.len())
        {
            let (old_slot, old) = self.held.get(sample).expect("only held samples are moved");
            let record = self.record_to_move(sample, old_slot, &old)?;
            let (extents, taken) = self.copy_below(&old, limit)?;
            let written = record
                .map(|record| self.write_record(sample, record.hash, record.key, &extents, Cohort::OF_ONE));
            let slot = match written.transpose().inspect_err(|_| self.space.free_all(&taken)) {
                Err(_) if !moves.is_empty() => break,
                slot => slot?,
            };
            batch_bytes += slot.map_or(0, Slot::len);
            moves.push(Move { sample, slot, extents, taken });
        }
        Ok(())
    }

    /// Copies into holes just the bytes that lie beyond the limit, since there may be room for no more.
    /// Returns the new extents, and those of them that were holes.
    fn copy_below(&mut self, old: &[(u64, u64)], limit: u64) -> io::Result<(Extents, Extents)> {
        let (mut extents, mut taken) = (Extents::new(), Extents::new());
        for &extent in old {
            let (below, beyond) = split_at(&[extent], limit);
            extents.extend(below);
            for (offset, len) in beyond {
                let holes = self.space.take(len);
                taken.extend_from_slice(&holes);
                self.copy(offset, &holes).inspect_err(|_| self.space.free_all(&taken))?;
                extents.extend(holes);
            }
        }
        Ok((extents, taken))
    }

    fn copy(&mut self, from: u64, to: &[(u64, u64)]) -> io::Result<()> {
        let len = total_len(to);
        let mut chunk = Vec::new();
        for done in (0..len).step_by(CHUNK_BYTES as usize) {
            chunk.resize((len - done).min(CHUNK_BYTES) as usize, 0);
            // A draft's unwritten parts may lie beyond the end of the file.
            read_padded(&*self.disk, File::Data, from + done, &mut chunk)?;
            data::write(&mut *self.disk, to, done, &chunk)?;
        }
        Ok(())
    }

    fn sync_moves(&mut self) -> io::Result<()> {
        self.sync_files().inspect_err(|error| {
            self.sync_failure = Some(io::Error::new(error.kind(), error.to_string()));
        })
    }
}

fn end_of(extents: &[(u64, u64)]) -> u64 {
    extents.iter().map(|&(offset, len)| offset + len).max().unwrap_or(0)
}

/// The parts of the extents below the limit, and the parts beyond it.
fn split_at(extents: &[(u64, u64)], limit: u64) -> (Extents, Extents) {
    let (mut below, mut beyond) = (Extents::new(), Extents::new());
    for &(offset, len) in extents {
        let head = limit.saturating_sub(offset).min(len);
        below.extend((head > 0).then_some((offset, head)));
        beyond.extend((head < len).then_some((offset + head, len - head)));
    }
    (below, beyond)
}
