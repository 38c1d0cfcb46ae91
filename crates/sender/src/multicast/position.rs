//! The blocks that one worker has lately been told of, and how far its requests for repair have got among them.
//!
//! A fast sender of short samples adds a million entries a second over all workers, so each is a single word.

#[derive(Default)]
pub struct Position {
    /// The newer blocks, and the older.
    generations: [Generation; 2],
    announced_frames: u64,
    /// The end of the last block that the worker has asked about. It has evidently dealt with all before that.
    settled_frames: u64,
}

#[derive(Default)]
struct Generation {
    /// In order.
    blocks: Vec<Announced>,
    /// Each rate at which they went, with the place of its first block.
    rates: Vec<(usize, Option<u64>)>,
}

struct Announced {
    block: u32,
    frames: u16,
    was_asked_about: bool,
}

impl Position {
    pub fn announce(&mut self, block: u32, frames: u16, rate: Option<u64>) {
        let Generation { blocks, rates } = &mut self.generations[0];
        if rates.last().is_none_or(|&(_, last)| last != rate) {
            rates.push((blocks.len(), rate));
        }
        blocks.push(Announced { block, frames, was_asked_about: false });
        self.announced_frames += u64::from(frames);
    }

    /// Notes a request. Returns how many more frames that settles, and the rate at which its block went. Absent unless
    /// it is the first request for a recent block.
    pub fn settle(&mut self, block: u32) -> Option<(u64, Option<u64>)> {
        let mut end = self.announced_frames;
        for Generation { blocks, rates } in &mut self.generations {
            for (place, announced) in blocks.iter_mut().enumerate().rev() {
                if announced.block != block {
                    end -= u64::from(announced.frames);
                } else if std::mem::replace(&mut announced.was_asked_about, true) {
                    return None;
                } else {
                    let settled_frames = end.saturating_sub(self.settled_frames);
                    self.settled_frames += settled_frames;
                    return Some((settled_frames, rates.iter().rfind(|(first, _)| *first <= place)?.1));
                }
            }
        }
        None
    }

    /// Forgets the older blocks.
    pub fn age(&mut self) {
        self.generations.swap(0, 1);
        self.generations[0].blocks.clear();
        self.generations[0].rates.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_first_request_settles_the_frames_up_to_its_block_and_recalls_that_blocks_rate() {
        let mut position = Position::default();
        for (block, rate) in [(1, None), (2, Some(5)), (3, Some(5)), (4, Some(7))] {
            position.announce(block, 10 * block as u16, rate);
            if block == 3 {
                position.age();
            }
        }
        assert_eq!(
            [2, 2, 1, 9, 4].map(|block| position.settle(block)),
            [Some((30, Some(5))), None, Some((0, None)), None, Some((70, Some(7)))]
        );
        position.age();
        assert_eq!(position.settle(3), None);
    }
}
