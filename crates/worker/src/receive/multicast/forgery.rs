//! When a worker had better do without datagrams, because too many are forged.
//!
//! A spoilt block shows only once it is hashed, and its samples then queue behind everybody's fetches. A block whose
//! datagrams are ignored is asked for over the connection as soon as it is announced, and comes in its turn. That
//! sends the sound blocks twice too, so it pays only in an early start, where reads wait for single samples.

use std::mem;

/// Datagrams are ignored if more than one block in so many is spoilt.
const SPOILT_ONE_IN: u64 = 4;
/// It takes so many in a row, or more if sound ones lie between.
const LEAST_SPOILT_BLOCKS: u64 = 4;
/// Then datagrams get another chance.
const IGNORED_BLOCKS: u32 = 256;

#[derive(Default)]
pub struct ForgeryWatch {
    pub starts_early: bool,
    /// The cache's count when it was last looked at.
    spoilt_blocks: u64,
    /// Spoilt blocks raise it, and sound ones wear it down.
    suspicion: u64,
    blocks_to_ignore: u32,
}

impl ForgeryWatch {
    /// A block has been announced, and so many have been spoilt since the worker started.
    pub fn count_block(&mut self, spoilt_blocks: u64) {
        let newly_spoilt = spoilt_blocks - mem::replace(&mut self.spoilt_blocks, spoilt_blocks);
        if self.blocks_to_ignore > 0 {
            self.blocks_to_ignore -= 1;
            return;
        }
        self.suspicion = (self.suspicion + newly_spoilt * SPOILT_ONE_IN).saturating_sub(1);
        if self.suspicion >= LEAST_SPOILT_BLOCKS * (SPOILT_ONE_IN - 1) {
            (self.suspicion, self.blocks_to_ignore) = (0, IGNORED_BLOCKS);
        }
    }

    pub fn ignores_datagrams(&self) -> bool {
        self.starts_early && self.blocks_to_ignore > 0
    }

    /// For the operator.
    pub fn problem(&self) -> Option<String> {
        let line =
            "many blocks fail their hashes, so a machine with the job's key forges datagrams; remove it";
        self.ignores_datagrams().then(|| line.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 1,000 blocks are ignored, if one in so many of the others is spoilt.
    fn ignored_blocks(one_in: u64, starts_early: bool) -> u64 {
        let (mut watch, mut heard) = (ForgeryWatch { starts_early, ..ForgeryWatch::default() }, 0);
        for _ in 0..1000 {
            heard += u64::from(!watch.ignores_datagrams());
            watch.count_block(heard / one_in);
        }
        1000 - heard
    }

    #[test]
    fn datagrams_are_ignored_in_an_early_start_while_many_blocks_are_spoilt() {
        assert_eq!([ignored_blocks(4, true), ignored_blocks(1, false)], [0, 0]);
        assert!((900..990).contains(&ignored_blocks(2, true)));
    }
}
