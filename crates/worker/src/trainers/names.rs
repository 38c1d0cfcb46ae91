//! With rounds, the keys and sizes of samples that have yet to come. To wait for the samples would take a disk that holds
//! the slice, so their labels are fetched alone.

use std::{ops::Range, time::Duration};

use reshuffle_node::{Time, machine::ms};
use reshuffle_plan::SampleId;
use reshuffle_wire::relay::MAX_FETCH_SAMPLES;
use rustc_hash::FxHashMap;

use super::listing::{EntryState, Listing};
use crate::cache::SampleCache;

/// A trainer that takes each key just before its sample is better served by the stream, which brings both.
const WAIT_FOR_THE_STREAM: Duration = ms(300);
/// One that is back so soon for more is going through the keys.
const LISTS_WITHIN: Duration = ms(50);

#[derive(Default)]
pub struct MissingNames {
    /// The positions that are being asked for, or were last.
    positions: Range<usize>,
    /// Present while a trainer waits for the first of them.
    ask_at: Option<Time>,
    is_listing_until: Time,
}

impl MissingNames {
    /// Enters the labels that have come. `wanted` are the positions whose names trainers wait for.
    pub fn follow(
        &mut self,
        now: Time,
        wanted: impl Iterator<Item = usize>,
        slice: &[SampleId],
        listing: &mut Listing,
        cache: &mut SampleCache,
    ) {
        let labels = std::mem::take(&mut cache.lone_labels);
        if !labels.is_empty() {
            let labels: FxHashMap<_, _> = labels.iter().map(|it| (it.0.sample, it)).collect();
            listing.name(self.positions.clone().filter_map(|at| Some((at, *labels.get(&slice[at])?))), cache);
            self.is_listing_until = now + LISTS_WITHIN;
        }
        let first = wanted.filter(|&at| listing.states().get(at) == Some(&EntryState::Absent)).min();
        let Some(first) = first else {
            self.ask_at = None;
            return;
        };
        if self.ask_at.is_none() || !self.positions.contains(&first) {
            self.ask_at = Some(if now < self.is_listing_until { now } else { now + WAIT_FOR_THE_STREAM });
        }
        if !self.positions.contains(&first) {
            self.positions = first..slice.len().min(first + MAX_FETCH_SAMPLES);
        }
    }

    /// The samples whose labels to fetch now.
    pub fn to_fetch<'a>(&self, now: Time, slice: &'a [SampleId]) -> &'a [SampleId] {
        self.ask_at
            .filter(|&at| now >= at)
            .and_then(|_| slice.get(self.positions.clone()))
            .unwrap_or_default()
    }
}
