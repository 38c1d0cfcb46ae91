//! The blocks of one sender whose datagrams have begun to come, and which it has yet to announce.
//!
//! Some never will be: the sender withdrew them, they are forged, or they are for a worker with the same receiver id.
//! Time cannot tell those from the rest, since a worker with a busy disk leaves announcements unread. Order can: only
//! a few blocks take turns on the link, so little that began after a block can be announced before it.

use std::collections::{BTreeMap, VecDeque};

use reshuffle_wire::multicast::BLOCKS_TAKING_TURNS;

/// Allows for blocks whose first datagrams came out of order.
const REORDERED_BYTES: usize = 2 << 20;
/// Past these limits the oldest block is given up. If it is announced after all, it is asked for.
const MAX_WHOLE_BYTES: usize = 96 << 20;
const MAX_BLOCKS: usize = 1 << 16;

/// Blocks go by their numbers. Both queues also list some that have since been announced.
#[derive(Default)]
pub struct Unannounced {
    blocks: BTreeMap<u32, Block>,
    whole_bytes: usize,
    /// In the order in which they began.
    waiting: VecDeque<Waiting>,
    /// Those that began before a block which has been announced, each with the `announced_bytes` that end it.
    overtaken: VecDeque<(u32, u64)>,
    begun_blocks: u64,
    announced_bytes: u64,
}

struct Block {
    /// How many began before it.
    place: u64,
    whole: Option<Vec<u8>>,
}

struct Waiting {
    number: u32,
    place: u64,
    block_bytes: usize,
}

impl Unannounced {
    /// Notes a block, unless it is known already.
    pub fn begin(&mut self, number: u32, block_bytes: usize) {
        self.blocks.entry(number).or_insert_with(|| {
            let place = self.begun_blocks;
            self.begun_blocks += 1;
            self.waiting.push_back(Waiting { number, place, block_bytes });
            Block { place, whole: None }
        });
    }

    pub fn complete(&mut self, number: u32, mut bytes: Vec<u8>) {
        if let Some(block) = self.blocks.get_mut(&number).filter(|block| block.whole.is_none()) {
            // It may have a far longer block's memory.
            bytes.shrink_to(2 * bytes.len());
            self.whole_bytes += bytes.len();
            block.whole = Some(bytes);
        }
    }

    /// Returns the block, if it is here and whole.
    pub fn announced(&mut self, number: u32, block_bytes: usize) -> Option<Vec<u8>> {
        let block = self.remove(number);
        // One that was overtaken itself says nothing against the others: a late datagram may have overtaken them all.
        let is_overtaken = |block: &Block| self.waiting.front().is_none_or(|first| first.place > block.place);
        if !block.as_ref().is_some_and(is_overtaken) {
            self.announced_bytes += block_bytes as u64;
        }
        let block = block?;
        while let Some(earlier) = self.waiting.pop_front_if(|it| it.place <= block.place) {
            if earlier.number != number {
                let patience_bytes = BLOCKS_TAKING_TURNS * earlier.block_bytes + REORDERED_BYTES;
                self.overtaken.push_back((earlier.number, self.announced_bytes + patience_bytes as u64));
            }
        }
        block.whole
    }

    /// Drops a block that is not worth keeping, if there is one, and returns its number.
    pub fn give_up_next(&mut self) -> Option<u32> {
        loop {
            let is_full =
                self.whole_bytes > MAX_WHOLE_BYTES || self.waiting.len() + self.overtaken.len() > MAX_BLOCKS;
            let number = match self.overtaken.pop_front_if(|(_, at)| is_full || self.announced_bytes > *at) {
                Some((number, _)) => number,
                None => self.waiting.pop_front_if(|_| is_full)?.number,
            };
            if self.remove(number).is_some() {
                return Some(number);
            }
        }
    }

    fn remove(&mut self, number: u32) -> Option<Block> {
        let block = self.blocks.remove(&number)?;
        self.whole_bytes -= block.whole.as_ref().map_or(0, Vec::len);
        Some(block)
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    const BLOCK_BYTES: usize = 1 << 20;

    fn arrive(unannounced: &mut Unannounced, number: u32) -> Vec<u32> {
        unannounced.begin(number, BLOCK_BYTES);
        unannounced.complete(number, vec![0; BLOCK_BYTES]);
        iter::from_fn(|| unannounced.give_up_next()).collect()
    }

    #[test]
    fn another_workers_blocks_do_not_pile_up_and_ours_wait_however_late_they_are_announced() {
        let mut unannounced = Unannounced::default();
        for ours in (0..400).step_by(2) {
            let given_up = [ours, ours + 1].map(|number| arrive(&mut unannounced, number));
            assert!(given_up.concat().iter().all(|number| number % 2 == 1));
            assert!(unannounced.announced(ours, BLOCK_BYTES).is_some());
            assert!(unannounced.whole_bytes <= 13 * BLOCK_BYTES);
        }

        for number in 1000..1060 {
            arrive(&mut unannounced, number);
        }
        for turn in Vec::from_iter(1000..1060).chunks(BLOCKS_TAKING_TURNS) {
            for &number in turn.iter().rev() {
                assert!(unannounced.announced(number, BLOCK_BYTES).is_some(), "{number}");
                while unannounced.give_up_next().is_some() {}
            }
        }
    }

    #[test]
    fn a_block_that_comes_late_and_is_announced_first_costs_no_other() {
        let mut unannounced = Unannounced::default();
        for number in (1..40).chain([0]) {
            arrive(&mut unannounced, number);
        }
        for number in 0..40 {
            assert!(unannounced.announced(number, BLOCK_BYTES).is_some());
            assert_eq!(unannounced.give_up_next(), None);
        }
    }

    #[test]
    fn a_flood_that_is_never_announced_is_bounded() {
        let mut unannounced = Unannounced::default();
        let given_up: Vec<_> = (0..132).flat_map(|number| arrive(&mut unannounced, number)).collect();
        assert_eq!(given_up, Vec::from_iter(0..36));
    }
}
