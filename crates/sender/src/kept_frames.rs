//! Decides for how long a sent block's frames are kept for repair.
//!
//! A request comes some tens of milliseconds after its block, which at 100 Gbit/s is a gigabyte later. To keep so much makes
//! every new block land in cold memory, so the limit rises only while requests come for young blocks that were let go.

use std::{collections::VecDeque, time::Duration};

use reshuffle_node::{Memory, Time, machine::ms};

/// So much is kept whatever its age. About half of it has yet to cross the link.
const MIN_BYTES: usize = 96 << 20;
const MAX_BYTES: u64 = 2 << 30;
const KEEP_FOR: Duration = ms(250);
/// So the limit settles where one block in 512 is read again.
const GROWTH_PER_MISSED_BYTE: usize = 8;
const SENT_BYTES_PER_SHRINKAGE: usize = 64;
/// A few misses of long blocks must not treble the memory of a short job. At 100 Gbit/s this allows a gigabyte after 1.3 s.
const SENT_BYTES_PER_GROWTH: usize = 16;

/// Blocks go by their numbers.
pub struct KeptFrames {
    oldest_first: VecDeque<Kept>,
    bytes: usize,
    limit_bytes: usize,
    /// How far the limit may rise by now.
    ceiling_bytes: usize,
    max_limit_bytes: usize,
}

struct Kept {
    number: u32,
    bytes: usize,
    since: Time,
}

impl KeptFrames {
    pub fn new(memory: Memory) -> Self {
        let max_limit_bytes = ((memory.bytes / 4).min(MAX_BYTES) as usize).max(MIN_BYTES);
        Self {
            oldest_first: VecDeque::new(),
            bytes: 0,
            limit_bytes: MIN_BYTES,
            ceiling_bytes: MIN_BYTES,
            max_limit_bytes,
        }
    }

    pub fn add(&mut self, now: Time, number: u32, bytes: usize) {
        self.oldest_first.push_back(Kept { number, bytes, since: now });
        self.bytes += bytes;
        self.ceiling_bytes = (self.ceiling_bytes + bytes / SENT_BYTES_PER_GROWTH).min(self.max_limit_bytes);
    }

    /// A request has come for a block of this age and length, whose frames were let go.
    pub fn count_miss(&mut self, age: Duration, bytes: usize) {
        if age < KEEP_FOR {
            self.limit_bytes = (self.limit_bytes + GROWTH_PER_MISSED_BYTE * bytes).min(self.ceiling_bytes);
        }
    }

    /// A block whose frames are to be let go, if there is one.
    pub fn pop_excess(&mut self, now: Time) -> Option<u32> {
        let is_old = |oldest: &Kept| self.bytes > MIN_BYTES && now >= oldest.since + KEEP_FOR;
        let oldest =
            self.oldest_first.pop_front_if(|oldest| self.bytes > self.limit_bytes || is_old(oldest))?;
        self.bytes -= oldest.bytes;
        self.limit_bytes = (self.limit_bytes - oldest.bytes / SENT_BYTES_PER_SHRINKAGE).max(MIN_BYTES);
        Some(oldest.number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn misses_raise_the_limit_only_as_far_as_the_bytes_sent_allow() {
        let kept_mib_after = |blocks| {
            let mut kept = KeptFrames::new(Memory { bytes: 64 << 30 });
            for number in 0..blocks {
                kept.add(Time::ZERO, number, 4 << 20);
                kept.count_miss(ms(100), 4 << 20);
                while kept.pop_excess(Time::ZERO).is_some() {}
            }
            kept.bytes >> 20
        };
        assert_eq!([160, 10_000].map(kept_mib_after), [136, 2048]);
    }
}
