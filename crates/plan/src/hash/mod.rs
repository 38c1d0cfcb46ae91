//! BLAKE3, faster for small samples.
//!
//! The library hashes 8 or 16 chunks of 1,024 bytes side by side, but those that are left over in ever narrower vectors, and the last
//! three singly. For a sample of 16 kB that is most of the work. Here they go in one call, with the spare lanes doing work that is
//! thrown away. The kernels are the library's own, which it picks at run time.

mod last_blocks;
mod many;

use blake3::{
    BLOCK_LEN, CHUNK_LEN, IncrementCounter, OUT_LEN,
    platform::{Platform, le_bytes_from_words_32},
};
pub use many::hash_each;

const MIN_CHUNKS: usize = 2;
const MAX_CHUNKS: usize = 128;
const NARROWEST_VECTOR: usize = 4;
/// From BLAKE3's specification, as are the flags.
const IV: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const PARENT: u8 = 4;
const ROOT: u8 = 8;

type ChainingValue = [u8; OUT_LEN];

/// The same as [`blake3::hash`].
pub fn hash(bytes: &[u8]) -> [u8; OUT_LEN] {
    let (chunks, rest) = bytes.as_chunks::<CHUNK_LEN>();
    if !(MIN_CHUNKS..MAX_CHUNKS).contains(&chunks.len()) {
        return blake3::hash(bytes).into();
    }
    let platform = Platform::detect();
    let (mut level, mut above) = (&mut [[0; OUT_LEN]; MAX_CHUNKS], &mut [[0; OUT_LEN]; MAX_CHUNKS]);
    with_full_lanes(platform, chunks, |inputs| {
        platform.hash_many(
            inputs,
            &IV,
            0,
            IncrementCounter::Yes,
            0,
            CHUNK_START,
            CHUNK_END,
            level.as_flattened_mut(),
        );
    });
    let mut count = chunks.len();
    if !rest.is_empty() {
        level[count] = finish_chunk(platform, rest, count as u64, (0, IV), 0);
        count += 1;
    }
    while count > 2 {
        with_full_lanes(platform, level[..count].as_flattened().as_chunks::<BLOCK_LEN>().0, |pairs| {
            platform.hash_many(pairs, &IV, 0, IncrementCounter::No, PARENT, 0, 0, above.as_flattened_mut());
        });
        if count % 2 == 1 {
            above[count / 2] = level[count - 1];
        }
        (level, above, count) = (above, level, count.div_ceil(2));
    }
    let (mut root, pair) = (IV, level.as_flattened().first_chunk().expect("two values make a block"));
    platform.compress_in_place(&mut root, pair, BLOCK_LEN as u8, 0, PARENT | ROOT);
    le_bytes_from_words_32(&root)
}

/// Passes `inputs` on, with the first repeated at the end until the last vector is full.
fn with_full_lanes<const N: usize>(platform: Platform, inputs: &[[u8; N]], hash: impl FnOnce(&[&[u8; N]])) {
    let left_over = inputs.len() % platform.simd_degree();
    let spare =
        if left_over < 2 { 0 } else { left_over.next_power_of_two().max(NARROWEST_VECTOR) - left_over };
    let mut lanes = [&inputs[0]; MAX_CHUNKS];
    lanes.iter_mut().zip(inputs).for_each(|(lane, input)| *lane = input);
    hash(&lanes[..inputs.len() + spare]);
}

/// `begun` is how many of the chunk's blocks have been hashed, and the value after them.
fn finish_chunk(
    platform: Platform,
    chunk: &[u8],
    number: u64,
    begun: (usize, [u32; 8]),
    root_flag: u8,
) -> ChainingValue {
    let ((first, mut value), last) = (begun, chunk.len().saturating_sub(1) / BLOCK_LEN);
    for at in first..=last {
        let bytes = &chunk[at * BLOCK_LEN..chunk.len().min((at + 1) * BLOCK_LEN)];
        let mut block = [0; BLOCK_LEN];
        block[..bytes.len()].copy_from_slice(bytes);
        let flags =
            if at == 0 { CHUNK_START } else { 0 } | if at == last { CHUNK_END | root_flag } else { 0 };
        platform.compress_in_place(&mut value, &block, bytes.len() as u8, number, flags);
    }
    le_bytes_from_words_32(&value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_blake3_at_every_shape_of_tree_and_length_of_the_last_chunk() {
        let mut bytes = vec![0; (MAX_CHUNKS + 2) * CHUNK_LEN];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let shapes = (0..=MAX_CHUNKS).flat_map(|chunks| [0, 1, 1023].map(|rest| chunks * CHUNK_LEN + rest));
        for length in shapes.chain(3 * CHUNK_LEN..4 * CHUNK_LEN) {
            assert_eq!(blake3::hash(&bytes[..length]), hash(&bytes[..length]), "{length} bytes");
        }
    }
}
