//! How long to wait for a datagram after the word that it was sent.
//!
//! A connection can overtake datagrams, since they may take another path through the switches, and another core in
//! the worker's kernel. A wait that is too short asks for what is on its way, and one that is too long delays every
//! repair. So it follows the longest delay seen lately, as TCP's does (RFC 8985).
//!
//! Once the stream has ended, every worker waits for the last repair and the link is idle. A stall that has passed is then
//! no reason to wait, so only the latest blocks' delays count.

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
/// The latest delays are kept for two spans. A span has at least so many blocks, and outlasts any allowance.
const LATEST_BLOCKS: u32 = 8;

#[derive(Default)]
pub struct Reordering {
    /// When each block was announced that was not whole by then.
    announced_at: BTreeMap<u32, Time>,
    oldest_first: VecDeque<(Time, u32)>,
    longest_delay: Duration,
    halve_at: Time,
    /// The longest of the newer span, and of the older.
    latest_delays: [Duration; 2],
    newer_blocks: u32,
    newer_since: Time,
    stream_has_ended: bool,
}

impl Reordering {
    pub fn allowance(&self) -> Duration {
        let [newer, older] = self.latest_delays;
        let delay =
            if self.stream_has_ended { newer.max(older).min(self.longest_delay) } else { self.longest_delay };
        (ALLOWANCE_PER_DELAY * delay).clamp(LEAST_ALLOWANCE, MOST_ALLOWANCE)
    }

    /// The sender has nothing more for now. That holds until another block is overtaken.
    pub fn end_stream(&mut self) {
        self.stream_has_ended = true;
    }

    /// A block has been announced, and some of its datagrams are lost or late.
    pub fn overtaken(&mut self, now: Time, block: u32) {
        (self.stream_has_ended, self.newer_blocks) = (false, self.newer_blocks + 1);
        if self.newer_blocks >= LATEST_BLOCKS && now >= self.newer_since + MOST_ALLOWANCE {
            (self.newer_blocks, self.newer_since) = (0, now);
            self.latest_delays = [Duration::ZERO, self.latest_delays[0]];
        }
        self.announced_at.insert(block, now);
        self.oldest_first.push_back((now, block));
    }

    /// One of a block's datagrams has come, perhaps after the block was repaired.
    pub fn arrived(&mut self, now: Time, block: u32) {
        let delay = self.announced_at.get(&block).map_or(Duration::ZERO, |&at| now.saturating_sub(at));
        self.latest_delays[0] = self.latest_delays[0].max(delay);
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
    fn the_end_of_a_stream_waits_for_delays_that_last_but_not_for_a_stall_that_has_passed() {
        let allowances = |later_delay| {
            let mut reordering = Reordering::default();
            for block in 0..40 {
                let now = ms(50) * block;
                reordering.overtaken(now, block);
                reordering.arrived(now + if block == 0 { ms(200) } else { later_delay }, block);
            }
            let in_mid_stream = reordering.allowance();
            reordering.end_stream();
            let at_the_end = reordering.allowance();
            reordering.overtaken(ms(2000), 40);
            [in_mid_stream, at_the_end, reordering.allowance()]
        };
        assert_eq!(allowances(ms(1)), [ms(400), LEAST_ALLOWANCE, ms(400)]);
        assert_eq!(allowances(ms(150)), [ms(400), ms(300), ms(400)]);
    }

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
