//! The lists of the released slice and of the coming one. The second is filled while its samples arrive,
//! so that trainers need not wait for it after the release.

use std::mem;

use reshuffle_wire::numbering::NumberingId;

use super::listing::Listing;
use crate::{
    cache::SampleCache,
    config::NewList,
    epoch::EpochState,
    tasks::{DiskPool, SlicePlan},
};

pub struct SliceListings {
    new_list: NewList,
    released: Option<Listing>,
    coming: Option<Listing>,
    /// What the ids of the coming slice meant at the last look.
    numbering: NumberingId,
    /// Whether all of the coming slice was on the disk at the last look.
    has_arrived: bool,
    /// Whether the released slice was still being listed at the last look.
    pub is_scanning: bool,
    /// Shorter slices are listed only once they have arrived, unless they lie in tiles on a disk.
    long_slice_samples: usize,
}

impl SliceListings {
    pub fn new(new_list: NewList, long_slice_samples: usize) -> Self {
        Self {
            new_list,
            released: None,
            coming: None,
            numbering: NumberingId::default(),
            has_arrived: false,
            is_scanning: false,
            long_slice_samples,
        }
    }

    pub fn released(&mut self) -> Option<&mut Listing> {
        self.released.as_mut()
    }

    pub fn coming(&self) -> Option<&Listing> {
        self.coming.as_ref()
    }

    pub fn forget_released(&mut self) {
        self.released = None;
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Listing> {
        self.released.iter_mut().chain(&mut self.coming)
    }

    /// Turns to the slices that `state` has. Call it before trainers are answered.
    pub fn follow(&mut self, state: &EpochState, cache: &mut SampleCache) {
        if !state.numbering.includes(mem::replace(&mut self.numbering, state.numbering.id())) {
            self.coming = None;
        }
        let new_list = self.new_list;
        let new = |plan: &SlicePlan, cache: &mut _| {
            Listing::new(plan.samples.clone(), plan.positions.clone(), new_list, cache)
        };
        if let Some(plan) = state.released()
            && !self.released.as_mut().is_some_and(|listing| listing.adopt(&plan.samples))
        {
            let prepared = self.coming.take_if(|listing| listing.adopt(&plan.samples));
            self.released = prepared.or_else(|| Some(new(plan, cache)));
        }
        let (coming, arrivals) =
            (state.coming_slice.as_ref().map(|it| &it.plan), cache.pipeline.take_arrivals());
        self.coming.take_if(|listing| !coming.is_some_and(|plan| listing.adopt(&plan.samples)));
        let has_arrived = state.is_ahead()
            || state.is_in_effect() && cache.plan().is_complete() && cache.store().is_all_durable();
        let has_many_tiles = state.exchange().is_some_and(|it| it.has_many_tiles);
        let is_news = !mem::replace(&mut self.has_arrived, has_arrived) || self.coming.is_none();
        if let Some(plan) = coming.filter(|_| has_arrived && is_news) {
            self.coming.get_or_insert_with(|| new(plan, cache)).sweep();
        } else if let Some(plan) =
            coming.filter(|it| it.samples.len() >= self.long_slice_samples || has_many_tiles)
            && state.is_in_effect()
            && !has_arrived
            && !cache.plan().has_rounds()
        {
            if self.coming.is_none() {
                self.coming.insert(new(plan, cache)).sweep_ahead(cache);
            }
            self.coming.as_mut().expect("it was just made").enter_ahead(arrivals);
        } else if let Some(plan) =
            state.just_released().filter(|it| it.samples.len() >= self.long_slice_samples)
            && self.coming.is_none()
        {
            self.coming.insert(new(plan, cache)).sweep();
        }
        self.iter_mut().for_each(|listing| listing.follow_the_store(cache));
        self.is_scanning = self.released.as_ref().is_some_and(Listing::is_scanning_the_store);
    }

    /// As [`Listing::begin_reads`].
    pub fn begin_reads(&mut self, cache: &SampleCache, pool: &mut dyn DiskPool) -> bool {
        self.iter_mut().fold(false, |has_more, listing| listing.begin_reads(cache, pool) | has_more)
    }
}
