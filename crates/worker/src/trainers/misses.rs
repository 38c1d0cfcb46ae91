//! Tells from the reads that their rounds did not serve whether trainers read in an order of their own, as a loader
//! that shuffles does.

use std::collections::VecDeque;

/// Ranks that read in order may be far apart, but each goes on near one of so many latest misses.
const REMEMBERED: usize = 8;
const NEAR_DIVISOR: usize = 64;
const LEAP_DIVISOR: usize = 8;
const MOST_LEAPS_BACK: u32 = 6;

#[derive(Default)]
pub struct Misses {
    /// Where the fetch for each ended, the latest last.
    ends: VecDeque<usize>,
    leaps_back: u32,
}

impl Misses {
    pub fn are_random(&self) -> bool {
        self.leaps_back >= MOST_LEAPS_BACK
    }

    /// Whether the last few suggest so.
    pub fn may_be_random(&self) -> bool {
        self.leaps_back >= MOST_LEAPS_BACK / 2
    }

    pub fn note(&mut self, position: usize, end: usize, slice_samples: usize) {
        let is_back = self.ends.back().is_some_and(|&last| position + slice_samples / LEAP_DIVISOR < last);
        let is_near = self.ends.iter().any(|end| end.abs_diff(position) <= slice_samples / NEAR_DIVISOR + 1);
        self.leaps_back = self.leaps_back.saturating_add((is_back && !is_near).into());
        if self.ends.len() == REMEMBERED {
            self.ends.pop_front();
        }
        self.ends.push_back(end);
    }

    /// A new leg moves all ranks' misses on.
    pub fn forgive_one(&mut self) {
        if !self.are_random() {
            self.leaps_back = self.leaps_back.saturating_sub(1);
        }
    }
}
