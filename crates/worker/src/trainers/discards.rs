//! Which positions of the released slice trainers have discarded, and what to fetch when they read one again.

use std::{collections::VecDeque, mem, ops::Range, sync::Arc, time::Duration};

use reshuffle_node::{Time, machine::ms};
use reshuffle_plan::{Discard, SampleId};
use reshuffle_store::PREFETCHED;
use reshuffle_wire::local::Lease;
use serde::{Deserialize, Serialize};

use super::repeats::Repeats;
use crate::cache::SampleCache;

/// A trainer that reads what was discarded may want just that one, so at first only as much comes as is cheaper
/// than asking. The read-ahead doubles with each further miss.
const LEAST_AHEAD_BYTES: u64 = 256 << 10;
const MOST_AHEAD_BYTES: u64 = 64 << 20;
/// What is read ahead pushes as much of the next epoch out of a full disk, so it is one in so many of the slice.
const MOST_AHEAD_DIVISOR: usize = 32;
/// After so many misses that lie far apart, trainers evidently read at random, as mixup does.
const MOST_SCATTERED_MISSES: u32 = 16;
/// Each save syncs the worker's record, so it must add one sample in so many of the slice, and come no sooner.
const SAVE_DIVISOR: usize = 32;
const SAVE_EVERY: Duration = ms(2000);
/// A whole slice's may come at once, as after a turn to a new plan, and must not hold up the loop.
const APPLIED_A_TURN: usize = 32 << 10;
/// Ranks that read the same samples each discard them. Further discards are ignored, which costs only room.
const MOST_QUEUED_SLICES: usize = 16;

/// What the worker's record keeps of them. Without it, a restarted worker would take discarded samples for lost
/// ones, and fetch them all before its trainers could go on.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SavedDiscards {
    lease: Lease,
    /// The longest unbroken run. That is nearly all of them, if trainers read in order.
    positions: Range<u32>,
}

#[derive(Default)]
pub struct Discards {
    /// Its lease is that of all the other fields, once [`Self::follow`] has been called.
    saved: SavedDiscards,
    save_at: Time,
    /// For each position, the pass in which it was last discarded, or 0.
    discarded_in: Vec<u32>,
    /// Rises when trainers come back to what they discarded in the present pass. So the read-ahead leaves out
    /// what another loader process has just read again.
    pass: u32,
    last_miss: Option<usize>,
    scattered_misses: u32,
    ahead_bytes: u64,
    repeats: Arc<Repeats>,
    /// The least position that trainers have discarded since this process began.
    least_heard: Option<usize>,
    /// The last lease for which trainers have sent a discard, even of nothing.
    announced: Option<Lease>,
    /// Positions that wait for a later turn of the loop, or for the cache to follow a plan for their slice.
    queued: VecDeque<u32>,
    /// Saved ones that the cache has yet to be told of.
    to_restore: Range<u32>,
    applied_this_turn: usize,
}

impl Discards {
    pub fn restored(saved: SavedDiscards) -> Self {
        Self { saved, ..Self::default() }
    }

    /// Turns to this slice, if it is a new one.
    pub fn follow(&mut self, lease: Lease, slice: &[SampleId], repeats: Arc<Repeats>) {
        if (self.saved.lease, self.discarded_in.len()) == (lease, slice.len()) {
            return;
        }
        let Range { start, end } = self.saved_of(lease);
        let restored = start.min(end).min(slice.len())..end.min(slice.len());
        let to_restore = restored.start as u32..restored.end as u32;
        let saved = SavedDiscards { lease, positions: to_restore.clone() };
        let (discarded_in, announced, queued) =
            (vec![0; slice.len()], self.announced, mem::take(&mut self.queued));
        *self =
            Self { saved, discarded_in, pass: 1, repeats, announced, queued, to_restore, ..Self::default() };
        self.discarded_in[restored].fill(self.pass);
    }

    /// The positions of this slice that an earlier process has saved as discarded.
    pub fn saved_of(&self, lease: Lease) -> Range<usize> {
        let Range { start, end } = self.saved.positions;
        if self.saved.lease == lease { start as usize..end as usize } else { 0..0 }
    }

    /// Has [`Self::apply_queued`] add these positions of a slice that is so long.
    pub fn queue(&mut self, positions: &[u32], slice_samples: usize) {
        if self.queued.len() < slice_samples.max(APPLIED_A_TURN) * MOST_QUEUED_SLICES {
            self.queued.extend(positions);
        }
    }

    pub fn has_queued(&self) -> bool {
        !self.queued.is_empty() || !self.to_restore.is_empty()
    }

    pub fn forget_queued(&mut self) {
        self.queued = VecDeque::new();
    }

    /// Applies as many as this turn of the loop has time left for. The cache must follow a plan for the slice.
    pub fn apply_queued(&mut self, slice: &[SampleId], cache: &mut SampleCache) {
        while self.has_queued() && self.applied_this_turn < APPLIED_A_TURN {
            let are_restored = !self.to_restore.is_empty();
            let positions: Vec<_> = if are_restored {
                self.to_restore.by_ref().take(PREFETCHED).collect()
            } else {
                self.queued.drain(..self.queued.len().min(PREFETCHED)).collect()
            };
            self.applied_this_turn += positions.len();
            cache.plan().prefetch_samples(
                positions.iter().filter_map(|&position| slice.get(position as usize).copied()),
            );
            for position in positions.into_iter().map(|it| it as usize) {
                if !are_restored {
                    self.add(position, slice, cache);
                } else if self.is_done_with(slice[position]) {
                    cache.discard(slice[position], Discard::First);
                }
            }
        }
    }

    pub fn end_turn(&mut self) {
        self.applied_this_turn = 0;
    }

    /// Trainers have passed the positions before this one, though a restart may have lost their discards.
    pub fn first_heard(&self) -> usize {
        self.least_heard.unwrap_or(0)
    }

    /// Trainers say that they discard as they read, though their first batches may not fit on the disk.
    pub fn announce(&mut self, lease: Lease) {
        self.announced = Some(lease);
    }

    pub fn has_heard_any(&self) -> bool {
        self.announced == Some(self.saved.lease)
    }

    /// Whether the sample has been discarded wherever the slice has it again.
    fn is_done_with(&self, sample: SampleId) -> bool {
        self.repeats.positions_of(sample).all(|position| self.contains(position))
    }

    pub fn saved(&self) -> &SavedDiscards {
        &self.saved
    }

    /// Brings [`Self::saved`] up to date, if that is due and worth a write. Returns whether it did.
    pub fn update_saved(&mut self, now: Time) -> bool {
        if now < self.save_at {
            return false;
        }
        self.save_at = now + SAVE_EVERY;
        let positions = self.longest_run();
        let has_grown = positions.len() > self.saved.positions.len() + self.discarded_in.len() / SAVE_DIVISOR;
        if has_grown {
            self.saved.positions = positions;
        }
        has_grown
    }

    pub fn contains(&self, position: usize) -> bool {
        self.discarded_in.get(position).is_some_and(|&pass| pass > 0)
    }

    /// Trainers miss this discarded position.
    pub fn come_back_to(&mut self, position: usize) {
        self.pass += u32::from(self.discarded_in[position] == self.pass);
    }

    /// Whether it was discarded before trainers last came back, and not since.
    pub fn is_of_an_earlier_pass(&self, position: usize) -> bool {
        self.discarded_in.get(position).is_some_and(|pass| (1..self.pass).contains(pass))
    }

    /// Ignores positions outside the slice, and all of them once trainers have shown that they read at random.
    fn add(&mut self, position: usize, slice: &[SampleId], cache: &mut SampleCache) {
        if position < slice.len() && !self.reads_are_random() {
            let discard = if self.contains(position) { Discard::Again } else { Discard::First };
            self.discarded_in[position] = self.pass;
            self.least_heard = Some(self.least_heard.map_or(position, |least| least.min(position)));
            if self.is_done_with(slice[position]) {
                cache.discard(slice[position], discard);
            }
        }
    }

    /// A trainer asks for this discarded position. Pins those that follow, so that they are fetched before they
    /// are read. As trainers discard them again, their room serves for the next.
    pub fn read_again(&mut self, position: usize, slice: &[SampleId], cache: &mut SampleCache) {
        if cache.plan().has_rounds() {
            return;
        }
        if !cache.plan().holds(slice[position]) {
            self.note_miss(position);
        }
        let (most_samples, mut bytes) = ((slice.len() / MOST_AHEAD_DIVISOR).max(MOST_AHEAD_DIVISOR), 0_u64);
        for (&sample, &pass) in slice.iter().zip(&self.discarded_in).skip(position).take(most_samples) {
            bytes = bytes.saturating_add(cache.sizes().bounds(sample).1);
            if bytes > self.ahead_bytes {
                break;
            }
            if (1..self.pass).contains(&pass) {
                cache.policy.pin(sample);
            }
        }
    }

    /// Discards again what trainers let go before it had arrived, as when they resume with an early start.
    pub fn repeat(&self, slice: &[SampleId], cache: &mut SampleCache) {
        for (&sample, _) in
            slice.iter().zip(&self.discarded_in).filter(|&(&it, &pass)| pass > 0 && self.is_done_with(it))
        {
            cache.discard(sample, Discard::Again);
        }
    }

    fn longest_run(&self) -> Range<u32> {
        let (mut longest, mut start) = (0..0, 0);
        for run in self.discarded_in.split(|&pass| pass == 0) {
            if run.len() > longest.len() {
                longest = start..start + run.len() as u32;
            }
            start += run.len() as u32 + 1;
        }
        longest
    }

    fn note_miss(&mut self, position: usize) {
        self.come_back_to(position);
        // Loader processes read some way apart, but not a quarter of the slice.
        let is_far = |last: usize| last.abs_diff(position) > self.discarded_in.len() / 4;
        if self.last_miss.replace(position).is_some_and(is_far) && !self.reads_are_random() {
            (self.scattered_misses, self.ahead_bytes) = (self.scattered_misses + 1, 0);
            if self.reads_are_random() {
                tracing::warn!(
                    "trainers keep reading samples that they had discarded, so the rest of this slice is kept; \
                     if they mean to, pass Dataset(discard=False)"
                );
            }
        }
        self.ahead_bytes = (2 * self.ahead_bytes).clamp(LEAST_AHEAD_BYTES, MOST_AHEAD_BYTES);
    }

    fn reads_are_random(&self) -> bool {
        self.scattered_misses >= MOST_SCATTERED_MISSES
    }
}
