//! A Reed-Solomon code that is worked out one shard at a time.
//!
//! A block's shards are the values of one polynomial over GF(2^16) at the points 0, 1, 2 and so on: first
//! the originals, then parity. So any shard follows from as many others as there are originals, by
//! Lagrange's formula, for one multiplication of the block. The library's own transform yields all shards
//! at once for about twenty, which is a waste when two are lost. Its field arithmetic is used here.

use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_MODULUS, tables::get_exp_log};

use crate::{frame::SHARD_UNIT_BYTES, xor::xor};

/// Enough of a block's shards to give any other.
pub struct Basis<'a> {
    shards: Vec<Known<'a>>,
    engine: DefaultEngine,
}

struct Known<'a> {
    point: u16,
    content: &'a [u8],
    /// The logarithm of the product of its distances from the other points.
    log_spread: u64,
}

impl<'a> Basis<'a> {
    /// The shards' numbers must differ. A short shard counts as padded with zeros.
    pub fn new(shards: &[(u16, &'a [u8])]) -> Self {
        let known = |&(point, content)| {
            let others = shards.iter().map(|(other, _)| *other).filter(|&other| other != point);
            Known { point, content, log_spread: log_distances(point, others) }
        };
        Self { shards: shards.iter().map(known).collect(), engine: DefaultEngine::new() }
    }

    /// Works out a shard that is not in the basis. `into` is a whole number of units long.
    pub fn derive(&self, shard: u16, into: &mut [u8]) {
        assert!(self.shards.iter().all(|known| known.point != shard), "the formula would divide by zero");
        let log_all = log_distances(shard, self.shards.iter().map(|known| known.point));
        let log_weight =
            |known: &Known| log_quotient(log_all, log_distances(shard, [known.point]) + known.log_spread);
        // Horner's rule, since the library multiplies only in place: the sum is kept divided by the weight
        // of the term that is added next.
        into.fill(0);
        let mut weights = self.shards.iter().map(log_weight).peekable();
        for known in &self.shards {
            xor(into, known.content);
            let (weight, next) = (weights.next().unwrap_or(0), weights.peek().copied().unwrap_or(0));
            let units = into.as_chunks_mut::<SHARD_UNIT_BYTES>().0;
            self.engine.mul(units, log_quotient(weight.into(), next.into()));
        }
    }
}

/// The logarithm of the product of the point's distances from the others. In this field the distance
/// between two points is their XOR.
fn log_distances(point: u16, others: impl IntoIterator<Item = u16>) -> u64 {
    let log = &get_exp_log().log;
    others.into_iter().map(|other| u64::from(log[usize::from(point ^ other)])).sum()
}

fn log_quotient(log_dividend: u64, log_divisor: u64) -> u16 {
    (log_dividend as i64 - log_divisor as i64).rem_euclid(GF_MODULUS.into()) as u16
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const SHARD_BYTES: usize = 2 * SHARD_UNIT_BYTES;

    fn derived(from: &[u16], shards: &[Vec<u8>], shard: u16) -> Vec<u8> {
        let known: Vec<_> = from.iter().map(|&point| (point, &shards[usize::from(point)][..])).collect();
        let mut into = vec![0xaa; SHARD_BYTES];
        Basis::new(&known).derive(shard, &mut into);
        into
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]
        #[test]
        fn any_shards_give_back_all_the_others(
            mut shards in prop::collection::vec(prop::collection::vec(any::<u8>(), SHARD_BYTES), 1..40),
            order in Just(Vec::from_iter(0..60u16)).prop_shuffle(),
        ) {
            let originals = Vec::from_iter(0..shards.len() as u16);
            for parity in shards.len() as u16..60 {
                shards.push(derived(&originals, &shards, parity));
            }
            let (heard, lost) = order.split_at(originals.len());
            for &shard in lost {
                prop_assert_eq!(&derived(heard, &shards, shard), &shards[usize::from(shard)]);
            }
        }
    }
}
