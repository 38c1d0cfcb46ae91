//! A Reed-Solomon code that is worked out a few shards at a time.
//!
//! A block's shards are the values of one polynomial over GF(2^16): the originals at the points 0, 1, 2 and so on, zeros up to
//! a multiple of [`LONGEST_RUN`], and then parity. Lagrange's formula gives one parity shard for one multiplication of the block.
//! The additive FFT of Lin, Chung and Han turns each aligned run of 2^n shards into one wide shard, to which the same formula
//! applies. So a run of parity takes 1 + n/2 multiplications. The library's own codec always makes all shards, for about twenty.
//!
//! The library's field has a Cantor basis. There the product of a point's distances from an aligned run of 2^n points is its
//! distance from the first, shifted right by n. The distance between two points is their XOR.

use std::{collections::BTreeMap, sync::LazyLock};

use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_MODULUS, ShardsRefMut, tables::get_exp_log};

use crate::{
    frame::{SHARD_UNIT_BYTES, Sharding},
    xor::{xor, xor_of},
};

/// So many shards stay in a core's cache.
pub const LONGEST_RUN: u16 = 32;

/// Parity shards by their numbers, which count from zero.
pub type Parity = BTreeMap<u16, Vec<u8>>;

/// Works out the `wanted` parity shards, which are in order. A short original counts as padded with zeros.
pub fn encode<'a>(sharding: Sharding, original: impl Fn(u16) -> &'a [u8], wanted: &[u16]) -> Parity {
    let (engine, shard_bytes) = (engine(), sharding.shard_bytes);
    let runs_of = |width: u16| wanted.chunk_by(move |a, b| a / width == b / width);
    let widths = (0..=LONGEST_RUN.ilog2()).map(|log| 1 << log);
    let width = widths.min_by_key(|&it| runs_of(it).count() as u32 * (2 + it.ilog2())).unwrap_or(1);
    let (size, original_runs) = (usize::from(width), first_parity_point(sharding) / width);
    let (mut wide, mut parity) = (vec![0; size * shard_bytes], Parity::new());
    for wanted in runs_of(width) {
        let target = original_runs + wanted[0] / width;
        let (mut sum, log_all) =
            (WeightedSum::new(engine, wide.len()), log_distances_below(original_runs, target));
        for run in 0..sharding.originals.div_ceil(width) {
            for (shard, into) in (run * width..).zip(wide.chunks_mut(shard_bytes)) {
                xor_of(into, if shard < sharding.originals { original(shard) } else { &[] }, &[]);
            }
            engine.ifft(&mut as_shards(&mut wide, size), 0, size, size, usize::from(run) * size);
            sum.add(&wide, log_all - log(target ^ run) - log_distances_below(original_runs, run));
        }
        let mut values = sum.finish();
        engine.fft(&mut as_shards(&mut values, size), 0, size, size, usize::from(target) * size);
        let value = |number: u16| values[usize::from(number % width) * shard_bytes..][..shard_bytes].to_vec();
        parity.extend(wanted.iter().map(|&number| (number, value(number))));
    }
    parity
}

/// Works out the originals that are not `present` from as many parity shards. `block` is padded to whole shards.
///
/// Less the part of the present originals, the parity is that of a block which is zero but for the lost ones. So Lagrange's
/// formula has only one term for each of those.
pub fn decode(sharding: Sharding, block: &mut [u8], present: &[bool], received: &Parity) {
    let place =
        |shard: u16| usize::from(shard) * sharding.shard_bytes..usize::from(shard + 1) * sharding.shard_bytes;
    let original = |shard: u16| if present[usize::from(shard)] { &block[place(shard)] } else { &[] };
    let mut remainders = encode(sharding, original, &Vec::from_iter(received.keys().copied()));
    remainders.values_mut().zip(received.values()).for_each(|(remainder, parity)| xor(remainder, parity));

    let lost = Vec::from_iter((0..sharding.originals).filter(|&shard| !present[usize::from(shard)]));
    assert_eq!(lost.len(), received.len(), "each parity shard stands in for one lost one");
    let points = Vec::from_iter(received.keys().map(|number| first_parity_point(sharding) + number));
    let log_spread = |point: u16| {
        let log_distances = |others: &[u16]| others.iter().map(|other| log(point ^ other)).sum::<i64>();
        log_distances_below(first_parity_point(sharding), point) - log_distances(&lost)
            + log_distances(&points)
    };
    let (engine, log_spreads) = (engine(), Vec::from_iter(points.iter().copied().map(log_spread)));
    for &shard in &lost {
        let (mut sum, log_all) = (WeightedSum::new(engine, sharding.shard_bytes), log_spread(shard));
        for ((point, log_spread), remainder) in points.iter().zip(&log_spreads).zip(remainders.values()) {
            sum.add(remainder, log_all - log(shard ^ point) - log_spread);
        }
        block[place(shard)].copy_from_slice(&sum.finish());
    }
}

/// The fastest for this processor.
fn engine() -> &'static dyn Engine {
    static ENGINE: LazyLock<Box<dyn Engine + Send + Sync>> = LazyLock::new(|| {
        #[cfg(target_arch = "x86_64")]
        if let Some(gfni) = super::gfni::Gfni::detect() {
            return Box::new(gfni);
        }
        Box::new(DefaultEngine::new())
    });
    &**ENGINE
}

fn first_parity_point(sharding: Sharding) -> u16 {
    sharding.originals.next_multiple_of(LONGEST_RUN)
}

fn as_shards(bytes: &mut [u8], count: usize) -> ShardsRefMut<'_> {
    let units = bytes.as_chunks_mut::<SHARD_UNIT_BYTES>().0;
    ShardsRefMut::new(count, units.len() / count, units)
}

/// Horner's rule, since the library multiplies only in place: the sum is kept divided by the weight of its last term.
struct WeightedSum<'a> {
    engine: &'a dyn Engine,
    bytes: Vec<u8>,
    log_last_weight: i64,
}

impl<'a> WeightedSum<'a> {
    fn new(engine: &'a dyn Engine, bytes: usize) -> Self {
        Self { engine, bytes: vec![0; bytes], log_last_weight: 0 }
    }

    fn add(&mut self, term: &[u8], log_weight: i64) {
        let log_ratio = (self.log_last_weight - log_weight).rem_euclid(GF_MODULUS.into());
        self.engine.mul(self.bytes.as_chunks_mut().0, log_ratio as u16);
        xor(&mut self.bytes, term);
        self.log_last_weight = log_weight;
    }

    fn finish(mut self) -> Vec<u8> {
        self.add(&[], 0);
        self.bytes
    }
}

/// A distance of zero is that of a point from itself, which is left out of every product.
fn log(distance: u16) -> i64 {
    if distance == 0 { 0 } else { get_exp_log().log[usize::from(distance)].into() }
}

/// The logarithm of the product of a point's distances from the points below `end`. Each bit of that stands for a run of them.
fn log_distances_below(end: u16, point: u16) -> i64 {
    let runs = (0..u16::BITS).filter(|bit| end >> bit & 1 == 1);
    runs.map(|bit| log((point ^ end) >> bit ^ 1)).sum()
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]
        #[test]
        fn any_parity_gives_back_any_lost_shards_in_whatever_runs_it_was_made(
            block_bytes in 1..40_000usize,
            mut lost in Just(Vec::from_iter(0..105u16)).prop_shuffle(),
            heard in Just(Vec::from_iter(0..70u16)).prop_shuffle(),
            (losses, at_once) in (1..70usize, 1..40usize),
        ) {
            let sharding = Sharding::for_datagrams(block_bytes, 6).unwrap();
            let mut block = vec![0; usize::from(sharding.originals) * sharding.shard_bytes];
            blake3::Hasher::new().finalize_xof().fill(&mut block[..block_bytes]);
            let original = |shard| &block[usize::from(shard) * sharding.shard_bytes..][..sharding.bytes_of(shard)];
            let all = Vec::from_iter(0..70);
            let mut parity: Parity = all.chunks(at_once).flat_map(|wanted| encode(sharding, original, wanted)).collect();

            lost.retain(|&shard| shard < sharding.originals);
            lost.truncate(losses);
            parity.retain(|number, _| heard[..lost.len()].contains(number));
            let (mut received, mut present) = (block.clone(), vec![true; sharding.originals.into()]);
            for shard in lost.into_iter().map(usize::from) {
                received[shard * sharding.shard_bytes..][..sharding.shard_bytes].fill(0xaa);
                present[shard] = false;
            }
            decode(sharding, &mut received, &present, &parity);
            prop_assert!(received == block);
        }
    }
}
