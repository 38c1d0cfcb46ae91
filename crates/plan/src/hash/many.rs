//! BLAKE3 of many small samples at once, with one sample in each lane of a vector.
//!
//! All lanes of a call share a chunk's number and its count of blocks. So chunks of one number are sorted by length, and
//! neighbours go together as far as the shortest reaches. The blocks that are left have [a kernel of their own](super::last_blocks).

use std::{cmp::Reverse, ops::Range};

use blake3::{
    BLOCK_LEN, CHUNK_LEN, IncrementCounter, OUT_LEN,
    platform::{MAX_SIMD_DEGREE, Platform, words_from_le_bytes_32},
};

use super::{
    CHUNK_END, CHUNK_START, ChainingValue, IV, PARENT, ROOT, hash,
    last_blocks::{Begun, LANES, finish_chunks},
};

/// A longer sample fills the lanes of a vector by itself.
const MOST_BYTES_SIDE_BY_SIDE: usize = 8 << 10;

struct Chunk<'a> {
    bytes: &'a [u8],
    number: u64,
    /// The chunk's sample has no other.
    is_root: bool,
    /// Where its chaining value goes.
    slot: usize,
}

/// The same as [`blake3::hash`] of each.
pub fn hash_each(samples: &[&[u8]]) -> Vec<[u8; OUT_LEN]> {
    let is_short = |bytes: &[u8]| bytes.len() <= MOST_BYTES_SIDE_BY_SIDE;
    let mut short = hash_side_by_side(samples.iter().copied().filter(|it| is_short(it))).into_iter();
    let next = |&it| if is_short(it) { short.next().expect("it was hashed") } else { hash(it) };
    samples.iter().map(next).collect()
}

fn hash_side_by_side<'a>(samples: impl Iterator<Item = &'a [u8]>) -> Vec<[u8; OUT_LEN]> {
    let (platform, mut chunks, mut trees) = (Platform::detect(), Vec::new(), Vec::new());
    for sample in samples {
        let (first, is_root) = (chunks.len(), sample.len() <= CHUNK_LEN);
        let pieces = sample.chunks(CHUNK_LEN).chain(sample.is_empty().then_some(sample));
        chunks.extend(pieces.enumerate().map(|(at, bytes)| Chunk {
            bytes,
            number: at as u64,
            is_root,
            slot: first + at,
        }));
        trees.push(first..chunks.len());
    }
    let mut values = vec![[0; OUT_LEN]; chunks.len()];
    chunks.sort_unstable_by_key(|chunk| (chunk.number, Reverse(chunk.bytes.len())));
    for alike in chunks.chunk_by(|one, other| one.number == other.number) {
        alike.chunks(platform.simd_degree()).for_each(|lanes| hash_chunks(platform, lanes, &mut values));
    }
    while join_pairs(platform, &mut trees, &mut values, |count| count > 2, PARENT) {}
    join_pairs(platform, &mut trees, &mut values, |count| count == 2, PARENT | ROOT);
    trees.iter().map(|tree| values[tree.start]).collect()
}

/// The last of the chunks is the shortest.
fn hash_chunks(platform: Platform, chunks: &[Chunk], values: &mut [ChainingValue]) {
    let are_whole = chunks.iter().all(|chunk| chunk.bytes.len() == CHUNK_LEN && !chunk.is_root);
    // A chunk's last block has a length and flags of its own.
    let blocks = chunks[chunks.len() - 1].bytes.len().saturating_sub(usize::from(!are_whole)) / BLOCK_LEN;
    macro_rules! by_blocks {
        ($($count:literal)*) => {
            match blocks {
                $($count => Some(first_bytes::<{ $count * BLOCK_LEN }>(platform, chunks)),)*
                _ => None,
            }
        };
    }
    let begun = by_blocks!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
    if let Some(ended) = begun.filter(|_| are_whole) {
        return chunks.iter().zip(ended).for_each(|(chunk, value)| values[chunk.slot] = value);
    }
    let mut lanes = [Begun::default(); LANES];
    for (lane, chunk) in chunks.iter().enumerate() {
        let value = begun.as_ref().map_or(IV, |begun| words_from_le_bytes_32(&begun[lane]));
        lanes[lane] = Begun { chunk: chunk.bytes, value, root_flag: if chunk.is_root { ROOT } else { 0 } };
    }
    let found = |lane: usize, value| values[chunks[lane].slot] = value;
    finish_chunks(platform, &lanes[..chunks.len()], chunks[0].number as u32, blocks, found);
}

/// The chaining value of each chunk after its first `N` bytes.
fn first_bytes<const N: usize>(platform: Platform, chunks: &[Chunk]) -> [ChainingValue; MAX_SIMD_DEGREE] {
    let input =
        |lane: usize| chunks[lane % chunks.len()].bytes.first_chunk::<N>().expect("no chunk is shorter");
    let (inputs, mut values) =
        (std::array::from_fn::<_, MAX_SIMD_DEGREE, _>(input), [[0; OUT_LEN]; MAX_SIMD_DEGREE]);
    let (inputs, end) =
        (&inputs[..chunks.len().next_power_of_two()], if N == CHUNK_LEN { CHUNK_END } else { 0 });
    platform.hash_many(
        inputs,
        &IV,
        chunks[0].number,
        IncrementCounter::No,
        0,
        CHUNK_START,
        end,
        values.as_flattened_mut(),
    );
    values
}

/// Takes the trees that have a chosen count of values one level up. Returns whether there were any.
fn join_pairs(
    platform: Platform,
    trees: &mut [Range<usize>],
    values: &mut [ChainingValue],
    is_chosen: fn(usize) -> bool,
    flags: u8,
) -> bool {
    let chosen = trees.iter().filter(|tree| is_chosen(tree.len()));
    let pairs = Vec::from_iter(
        chosen.flat_map(|tree| values[tree.clone()].as_flattened().as_chunks::<BLOCK_LEN>().0),
    );
    let mut parents = vec![[0; OUT_LEN]; pairs.len()];
    platform.hash_many(&pairs, &IV, 0, IncrementCounter::No, flags, 0, 0, parents.as_flattened_mut());
    let mut unplaced = &parents[..];
    for tree in trees.iter_mut().filter(|tree| is_chosen(tree.len())) {
        let (own, rest) = unplaced.split_at(tree.len() / 2);
        values[tree.start..][..own.len()].copy_from_slice(own);
        values[tree.start + own.len()] = values[tree.end - 1];
        (tree.end, unplaced) = (tree.start + tree.len().div_ceil(2), rest);
    }
    !parents.is_empty()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_blake3_for_equal_and_unequal_lengths() {
        let mut bytes = vec![0; 40_000];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        for least in (0..=2100).chain([3072, 4096, 5120, 7000, 16_384]) {
            for spread in [1, 3, 200, 5000] {
                let sample =
                    |lane: usize| &bytes[lane..][..least + (lane * least).wrapping_mul(7919) % spread];
                let samples = Vec::from_iter((0..1 + (least + spread) % 37).map(sample));
                let expected = Vec::from_iter(samples.iter().map(|it| *blake3::hash(it).as_bytes()));
                assert_eq!(hash_each(&samples), expected, "{least} bytes and up to {spread} more");
            }
        }
        assert!(hash_each(&[]).is_empty());
    }
}
