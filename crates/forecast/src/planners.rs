//! Divides the planning among threads.

use std::{ops::Range, sync::Mutex};

use rayon::prelude::*;
use reshuffle_plan::{JobSpec, Membership, Scheme, SchemeKind, scheme};

/// The most planners. Each caches cursors, so more would cost more memory than they save time.
const MAX_PLANNERS: usize = 16;

pub(crate) struct Planners(Vec<Mutex<Box<dyn Scheme>>>);

impl Planners {
    pub fn new(spec: &JobSpec, members: &Membership) -> Self {
        // A second `structured` planner would only build the same large tables again.
        let alone = spec.scheme == SchemeKind::Structured || spec.sizes.samples() < 10_000;
        let count = if alone { 1 } else { rayon::current_num_threads().min(MAX_PLANNERS) };
        Self((0..count).into_par_iter().map(|_| Mutex::new(scheme(spec, members))).collect())
    }

    /// Runs `work` with the planner that always serves this one of `0..items`, and so has its cursors.
    pub fn with<T>(&self, item: u32, items: u32, work: impl FnOnce(&mut dyn Scheme) -> T) -> T {
        let planner = &self.0[item as usize * self.0.len() / items as usize];
        work(&mut **planner.lock().expect("a planner panicked"))
    }

    /// Cuts `0..items` into one run for each planner, and works on them all at once.
    pub fn split<T: Send>(
        &self,
        items: u32,
        work: impl Fn(&mut dyn Scheme, Range<u32>) -> T + Sync,
    ) -> Vec<T> {
        let count = self.0.len() as u32;
        let edge = |index: u32| items * index / count;
        let run = |index| self.with(index, count, |scheme| work(scheme, edge(index)..edge(index + 1)));
        (0..count).into_par_iter().map(run).collect()
    }
}
