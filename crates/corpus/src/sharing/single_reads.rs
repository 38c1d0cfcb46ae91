//! When a file with no mirror has been read one sample at a time for so long that it is worth one after all.
//!
//! Repairs seldom read much of a file, so one of a lost sender's share is not downloaded for them. But where they come in
//! every epoch they would cost the store without end. Once they have cost as much as the file, they pay for its mirror.

use rustc_hash::{FxHashMap, FxHashSet};

use super::link::Piece;

const MOST_REMEMBERED_PIECES: usize = 1 << 18;

#[derive(Default)]
pub struct SingleReads {
    are_repairs: bool,
    /// By the key of the file's mirror, or of its stripe.
    bytes: FxHashMap<Vec<u8>, u64>,
    /// Those of this goal. While the store is down, the same ones are asked for again and again.
    pieces: FxHashSet<(u64, u64)>,
}

impl SingleReads {
    pub fn begin_a_goal(&mut self, are_repairs: bool) {
        (self.are_repairs, self.pieces) = (are_repairs, FxHashSet::default());
    }

    /// Returns whether the file has now been paid for.
    pub fn count(&mut self, path: &[u8], file_bytes: u64, piece: Piece) -> bool {
        if !self.are_repairs {
            return false;
        }
        if self.pieces.len() >= MOST_REMEMBERED_PIECES {
            self.pieces.clear();
        }
        let bytes = self.bytes.entry(path.into()).or_default();
        if self.pieces.insert((piece.sample.0, piece.offset)) {
            *bytes = bytes.saturating_add(piece.bytes);
        }
        *bytes > file_bytes
    }
}
