//! Held samples in the order in which to read them back: oldest hash first, and among equals along the data file.

use std::collections::BTreeMap;

use reshuffle_plan::RecordId;
use reshuffle_store::{PREFETCHED, Round, Store};

use super::rounds::EXPIRED;

/// Samples are sorted only into regions of the data file, and each check puts its own in order.
const REGION_BYTES: u64 = 8 << 20;
/// How many samples one turn of the loop looks up.
const FILED_A_TURN: usize = 4 << 10;

/// A sample may be listed twice, or though it has gone.
#[derive(Default)]
pub struct CheckQueue {
    unfiled: Vec<RecordId>,
    /// By a round no later than that of their hashes, and by region. No list is empty.
    filed: BTreeMap<(Round, u64), Vec<RecordId>>,
}

impl CheckQueue {
    pub fn of(samples: Vec<RecordId>) -> Self {
        Self { unfiled: samples, filed: BTreeMap::new() }
    }

    pub fn has_unfiled(&self) -> bool {
        !self.unfiled.is_empty()
    }

    /// Goes on with the samples that the queue was made of. `round_for` is told when each was last hashed, and says
    /// under which round to file it, if at all.
    pub fn file_more(&mut self, store: &Store, round_for: impl Fn(Option<Round>) -> Option<Round>) {
        let samples = self.unfiled.split_off(self.unfiled.len().saturating_sub(FILED_A_TURN));
        for sample in store.prefetching(samples, |&sample| sample) {
            if let Some(round) = round_for(store.verified_in(sample))
                && let Some(offset) = store.offset_of(sample)
            {
                self.file(sample, offset, round);
            }
        }
        self.unfiled.shrink_to_fit();
    }

    pub fn file(&mut self, sample: RecordId, offset: u64, round: Round) {
        self.filed.entry((round, offset / REGION_BYTES)).or_default().push(sample);
    }

    /// No listed sample's hash is from an earlier round.
    pub fn oldest(&self) -> Option<Round> {
        if self.has_unfiled() { Some(EXPIRED) } else { self.filed.keys().next().map(|&(round, _)| round) }
    }

    /// Joins the rounds before this one, so that they are read in one sweep of the file.
    pub fn expire_before(&mut self, round: Round) {
        let real_rounds = (EXPIRED, u64::MAX)..(round, 0).max((EXPIRED, u64::MAX));
        for ((_, region), samples) in Vec::from_iter(self.filed.extract_if(real_rounds, |_, _| true)) {
            self.filed.entry((EXPIRED, region)).or_default().extend(samples);
        }
    }

    /// The next sample whose hash is from before `round`. Absent too while that one is being written.
    pub fn pop_older_than(&mut self, round: Round, store: &Store) -> Option<RecordId> {
        while !self.has_unfiled() {
            let mut first = self.filed.first_entry().filter(|first| first.key().0 < round)?;
            let sample = *first.get().last()?;
            if let Some(next) = first.get().chunks(PREFETCHED).last().filter(|next| next.len() == PREFETCHED)
            {
                store.prefetch(next);
            }
            let offset = store.offset_of(sample);
            if offset.is_some() && !store.is_written(sample) {
                break;
            }
            first.get_mut().pop();
            if first.get().is_empty() {
                first.remove();
            }
            match (offset, store.verified_in(sample)) {
                (None, _) => {}
                (Some(offset), Some(hashed_in)) if hashed_in >= round => self.file(sample, offset, hashed_in),
                (Some(_), _) => return Some(sample),
            }
        }
        None
    }
}
