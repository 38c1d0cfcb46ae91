//! The hash of a record that comes in parts, in any order. It spares reading a sample again, and no manifest has an XOR's.
//!
//! BLAKE3 is a binary tree over chunks. Each part is hashed by itself into a few subtrees, which are joined at the end.

use std::{collections::BTreeMap, ops::Range};

use blake3::{
    CHUNK_LEN, Hasher,
    hazmat::{
        ChainingValue, HasherExt, Mode, left_subtree_len, merge_subtrees_non_root, merge_subtrees_root,
    },
};

/// What is known of one record's hash.
#[derive(Clone, Debug, Default)]
pub struct PartHash {
    /// By the start and the end of their bytes.
    subtrees: BTreeMap<(u64, u64), ChainingValue>,
    /// The bytes of chunks that parts share, by their offset.
    scraps: BTreeMap<u64, Vec<u8>>,
}

impl PartHash {
    /// Hashes a part, which lies at `offset` in a record of `size` bytes.
    pub fn of(size: u64, offset: u64, bytes: &[u8]) -> Self {
        let (part, mut subtrees, mut scraps) =
            (offset..offset + bytes.len() as u64, BTreeMap::new(), BTreeMap::new());
        let mut open = Vec::from_iter(halves(0..size).into_iter().flatten());
        while let Some(Range { start, end }) = open.pop() {
            if part.start <= start && end <= part.end {
                let bytes = &bytes[(start - offset) as usize..(end - offset) as usize];
                subtrees.insert((start, end), value_of(start, bytes));
            } else if let (from, to) = (start.max(part.start), end.min(part.end))
                && from < to
            {
                match halves(start..end) {
                    Some(halves) => open.extend(halves),
                    None => {
                        _ = scraps
                            .insert(from, bytes[(from - offset) as usize..(to - offset) as usize].to_vec())
                    }
                }
            }
        }
        Self { subtrees, scraps }
    }

    pub(crate) fn add(&mut self, part: Self) {
        self.subtrees.extend(part.subtrees);
        self.scraps.extend(part.scraps);
    }

    /// Absent unless every chunk has been hashed.
    pub(crate) fn whole(&self, size: u64) -> Option<[u8; 32]> {
        let [left, right] = halves(0..size)?;
        Some(merge_subtrees_root(&self.subtree(left)?, &self.subtree(right)?, Mode::Hash).into())
    }

    fn subtree(&self, bytes: Range<u64>) -> Option<ChainingValue> {
        self.subtrees.get(&(bytes.start, bytes.end)).copied().or_else(|| {
            let Some([left, right]) = halves(bytes.clone()) else {
                let chunk =
                    Vec::from_iter(self.scraps.range(bytes.clone()).flat_map(|(_, scrap)| scrap).copied());
                return (chunk.len() as u64 == bytes.end - bytes.start)
                    .then(|| value_of(bytes.start, &chunk));
            };
            Some(merge_subtrees_non_root(&self.subtree(left)?, &self.subtree(right)?, Mode::Hash))
        })
    }
}

fn value_of(start: u64, subtree: &[u8]) -> ChainingValue {
    Hasher::new().set_input_offset(start).update(subtree).finalize_non_root()
}

/// The children of a subtree. A single chunk has none.
fn halves(Range { start, end }: Range<u64>) -> Option<[Range<u64>; 2]> {
    let middle = (end - start > CHUNK_LEN as u64).then(|| start + left_subtree_len(end - start))?;
    Some([start..middle, middle..end])
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn parts_from_last_to_first_give_the_hash_of_the_whole(size in 1025..40_000usize, len in prop_oneof![Just(2 * CHUNK_LEN), 300..9000usize]) {
            let bytes = Vec::from_iter((0..size).map(|at| (at * 7 % 251) as u8));
            let mut hash = PartHash::default();
            for (number, part) in bytes.chunks(len).enumerate().rev() {
                prop_assert_eq!(hash.whole(size as u64), None);
                hash.add(PartHash::of(size as u64, (number * len) as u64, part));
            }
            prop_assert_eq!(hash.whole(size as u64), Some(blake3::hash(&bytes).into()));
        }
    }
}
