//! The simulation's only source of chance.

use std::{ops::Range, time::Duration};

use reshuffle_plan::RandomKey;

/// Built on the planner's pinned generator, so that a seed means the same after any upgrade.
pub struct Random {
    key: RandomKey,
    rolls: u64,
}

impl Random {
    pub fn new(seed: u64, purpose: &str) -> Self {
        Self { key: RandomKey::new(seed, purpose), rolls: 0 }
    }

    /// Another generator, whose use has no effect on this one.
    pub fn fork(&mut self) -> Self {
        Self::new(self.any(), "fork")
    }

    pub fn any(&mut self) -> u64 {
        self.rolls += 1;
        self.key.draw(self.rolls)
    }

    pub fn within(&mut self, range: Range<u64>) -> u64 {
        range.start + self.any() % (range.end - range.start)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.within(0..bound as u64) as usize
    }

    pub fn one_in(&mut self, odds: usize) -> bool {
        self.below(odds) == 0
    }

    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    /// Every order of magnitude in the range is as likely as any other.
    pub fn scale(&mut self, range: Range<u64>) -> u64 {
        let doublings = (range.end / range.start).ilog2() as usize;
        let least = range.start << self.below(doublings.max(1));
        self.within(least..if least * 4 > range.end { range.end } else { least * 2 })
    }

    /// By [`Self::scale`], so that races of microseconds and timeouts of seconds are both met.
    pub fn millis(&mut self, range: Range<u64>) -> Duration {
        Duration::from_micros(self.scale(range.start * 1000..range.end * 1000))
    }
}
