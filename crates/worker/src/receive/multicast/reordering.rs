//! How long to wait for a datagram after the word that it was sent.
//!
//! A connection can overtake datagrams, since they may take another path through the switches, and another core in
//! the worker's kernel. A wait that is too short asks for what is on its way, and one that is too long delays every
//! repair. So it follows the longest delay seen lately, as TCP's does (RFC 8985).

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use reshuffle_node::{Time, machine::ms};

const LEAST_ALLOWANCE: Duration = ms(20);
/// Also bounds the harm of a replayed datagram, which looks like a late one.
const MOST_ALLOWANCE: Duration = ms(500);
const ALLOWANCE_PER_DELAY: u32 = 2;
const HALVE_EVERY: Duration = ms(20_000);

#[derive(Default)]
pub struct Reordering {
    /// When each block was announced that was not whole by then.
    announced_at: BTreeMap<u32, Time>,
    oldest_first: VecDeque<(Time, u32)>,
    longest_delay: Duration,
    halve_at: Time,
}

impl Reordering {
    pub fn allowance(&self) -> Duration {
        (ALLOWANCE_PER_DELAY * self.longest_delay).clamp(LEAST_ALLOWANCE, MOST_ALLOWANCE)
    }

    /// A block has been announced, and some of its datagrams are lost or late.
    pub fn overtaken(&mut self, now: Time, block: u32) {
        self.announced_at.insert(block, now);
        self.oldest_first.push_back((now, block));
    }

    /// One of a block's datagrams has come, perhaps after the block was repaired.
    pub fn arrived(&mut self, now: Time, block: u32) {
        let delay = self.announced_at.get(&block).map_or(Duration::ZERO, |&at| now.saturating_sub(at));
        if delay > self.longest_delay && delay < MOST_ALLOWANCE {
            (self.longest_delay, self.halve_at) = (delay, now + HALVE_EVERY);
        }
    }

    pub fn forget_old(&mut self, now: Time) {
        while let Some((_, block)) = self.oldest_first.pop_front_if(|(at, _)| now >= *at + MOST_ALLOWANCE) {
            self.announced_at.remove(&block);
        }
        if now >= self.halve_at {
            (self.longest_delay, self.halve_at) = (self.longest_delay / 2, now + HALVE_EVERY);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_allowance_grows_with_late_datagrams_but_not_with_lost_ones_and_shrinks_again() {
        let mut reordering = Reordering::default();
        let mut allowance_after = |second: u32, delay: Option<u64>| {
            let now = ms(1000) * second;
            reordering.forget_old(now);
            reordering.overtaken(now, second);
            if let Some(delay) = delay {
                reordering.arrived(now + ms(delay), second);
            }
            reordering.allowance()
        };
        assert_eq!(allowance_after(1, None), LEAST_ALLOWANCE);
        assert_eq!(allowance_after(2, Some(70)), ms(140));
        assert_eq!(allowance_after(3, Some(5)), ms(140));
        assert_eq!(allowance_after(4, Some(900)), ms(140), "no allowance would have covered it");
        assert_eq!(allowance_after(5, Some(400)), MOST_ALLOWANCE);
        assert_eq!((6..150).map(|second| allowance_after(second, None)).last(), Some(LEAST_ALLOWANCE));
    }
}
