//! The last blocks of several chunks, side by side. The library's vector kernels take only whole blocks, with the same
//! flags in all lanes, so they can end no short chunk.

use blake3::{
    BLOCK_LEN,
    platform::{Platform, le_bytes_from_words_32},
};

use super::{CHUNK_END, CHUNK_START, ChainingValue, IV, finish_chunk};

pub const LANES: usize = 16;
/// Fewer chunks are quicker one by one.
const LEAST_LANES: usize = 4;

/// One word of each lane.
type Words = [u32; LANES];
type Kernel = unsafe fn(&mut [Words; 8], &Blocks);

/// A chunk whose first blocks have been hashed.
#[derive(Clone, Copy, Default)]
pub struct Begun<'a> {
    pub chunk: &'a [u8],
    pub value: [u32; 8],
    pub root_flag: u8,
}

/// The next block of each lane.
#[derive(Default)]
struct Blocks {
    words: [Words; 16],
    lengths: Words,
    flags: Words,
    chunk_number: u32,
}

/// As [`finish_chunk`] for up to [`LANES`] chunks with this number, the longest first, from block `first` on.
pub fn finish_chunks(
    platform: Platform,
    mut begun: &[Begun],
    chunk_number: u32,
    first: usize,
    mut found: impl FnMut(usize, ChainingValue),
) {
    let (mut values, mut blocks, mut at) =
        ([[0; LANES]; 8], Blocks { chunk_number, ..Blocks::default() }, first);
    for (lane, it) in begun.iter().enumerate() {
        values.iter_mut().zip(it.value).for_each(|(words, word)| words[lane] = word);
    }
    while let Some(kernel) = kernel().filter(|_| begun.len() >= LEAST_LANES) {
        let mut going_on = 0;
        for (lane, it) in begun.iter().enumerate() {
            let (rest, mut padded) = (&it.chunk[at * BLOCK_LEN..], [0; BLOCK_LEN]);
            let block = rest.first_chunk().unwrap_or_else(|| {
                padded[..rest.len()].copy_from_slice(rest);
                &padded
            });
            for (words, &word) in blocks.words.iter_mut().zip(block.as_chunks().0) {
                words[lane] = u32::from_le_bytes(word);
            }
            let (start, end) = (u8::from(at == 0) * CHUNK_START, CHUNK_END | it.root_flag);
            blocks.lengths[lane] = rest.len().min(BLOCK_LEN) as u32;
            blocks.flags[lane] = (start | if rest.len() > BLOCK_LEN { 0 } else { end }).into();
            going_on += usize::from(rest.len() > BLOCK_LEN);
        }
        // SAFETY: the processor has the instructions that this kernel was compiled for.
        unsafe { kernel(&mut values, &blocks) };
        (going_on..begun.len()).for_each(|lane| found(lane, le_bytes_from_words_32(&of_lane(&values, lane))));
        (begun, at) = (&begun[..going_on], at + 1);
    }
    for (lane, it) in begun.iter().enumerate() {
        let begun = (at, of_lane(&values, lane));
        found(lane, finish_chunk(platform, it.chunk, chunk_number.into(), begun, it.root_flag));
    }
}

#[inline(always)]
fn of_lane<const N: usize>(all: &[Words; N], lane: usize) -> [u32; N] {
    std::array::from_fn(|word| all[word][lane])
}

/// Absent if the processor's vectors are too narrow for a gain.
fn kernel() -> Option<Kernel> {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx512f")]
        fn avx512(values: &mut [Words; 8], blocks: &Blocks) {
            compress(values, blocks)
        }
        #[target_feature(enable = "avx2")]
        fn avx2(values: &mut [Words; 8], blocks: &Blocks) {
            compress(values, blocks)
        }
        if is_x86_feature_detected!("avx512f") {
            return Some(avx512);
        }
        is_x86_feature_detected!("avx2").then_some(avx2)
    }
    #[cfg(not(target_arch = "x86_64"))]
    cfg!(target_arch = "aarch64").then_some(compress)
}

/// BLAKE3's compression function in each lane. The loop's body has no branch, so that the compiler vectorises it.
#[inline(always)]
fn compress(values: &mut [Words; 8], blocks: &Blocks) {
    for lane in 0..LANES {
        let [a, b, c, d, e, f, g, h] = of_lane(values, lane);
        let (number, length, flags) = (blocks.chunk_number, blocks.lengths[lane], blocks.flags[lane]);
        let mut state = [a, b, c, d, e, f, g, h, IV[0], IV[1], IV[2], IV[3], number, 0, length, flags];
        let block = round(&mut state, of_lane(&blocks.words, lane));
        let block = round(&mut state, block);
        let block = round(&mut state, block);
        let block = round(&mut state, block);
        let block = round(&mut state, block);
        let block = round(&mut state, block);
        round(&mut state, block);
        for word in 0..8 {
            values[word][lane] = state[word] ^ state[word + 8];
        }
    }
}

/// Returns the block's words in their order for the next round.
#[inline(always)]
fn round(state: &mut [u32; 16], m: [u32; 16]) -> [u32; 16] {
    mix(state, [0, 4, 8, 12], m[0], m[1]);
    mix(state, [1, 5, 9, 13], m[2], m[3]);
    mix(state, [2, 6, 10, 14], m[4], m[5]);
    mix(state, [3, 7, 11, 15], m[6], m[7]);
    mix(state, [0, 5, 10, 15], m[8], m[9]);
    mix(state, [1, 6, 11, 12], m[10], m[11]);
    mix(state, [2, 7, 8, 13], m[12], m[13]);
    mix(state, [3, 4, 9, 14], m[14], m[15]);
    [m[2], m[6], m[3], m[10], m[7], m[0], m[4], m[13], m[1], m[11], m[12], m[5], m[9], m[14], m[15], m[8]]
}

#[inline(always)]
fn mix(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], first: u32, second: u32) {
    for (word, turns) in [(first, [16, 12]), (second, [8, 7])] {
        state[a] = state[a].wrapping_add(state[b]).wrapping_add(word);
        state[d] = (state[d] ^ state[a]).rotate_right(turns[0]);
        state[c] = state[c].wrapping_add(state[d]);
        state[b] = (state[b] ^ state[c]).rotate_right(turns[1]);
    }
}
