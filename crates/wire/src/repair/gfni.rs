//! The library's field arithmetic, with the GFNI and AVX-512 instructions, for which it has no engine.
//!
//! A unit holds the low bytes of 32 elements, and then their high bytes. To multiply by a constant is a linear map of 16 bits,
//! so it is four matrices of 8 by 8 bits, of which one instruction applies two.

use std::{arch::x86_64::*, mem::transmute, sync::LazyLock};

use reed_solomon_simd::engine::{
    Engine, GF_MODULUS, GfElement, ShardsRefMut,
    tables::{self, get_exp_log, get_skew},
};

use crate::frame::SHARD_UNIT_BYTES;

type Unit = [u8; SHARD_UNIT_BYTES];
/// By the byte of the product, and then by that of the element.
type Matrices = [[u64; 2]; 2];

/// The matrices of each factor that has only a low byte, or only a high one. Any other's are the XOR of two of these.
static MATRICES: LazyLock<[[Matrices; 256]; 2]> =
    LazyLock::new(|| [0, 8].map(|shift| std::array::from_fn(|byte| matrices_of((byte as u16) << shift))));

/// A value of this type exists only on a processor that has the instructions.
pub struct Gfni(());

impl Gfni {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("gfni") && is_x86_feature_detected!("avx512f")).then_some(Self(()))
    }
}

impl Engine for Gfni {
    fn fft(
        &self,
        data: &mut ShardsRefMut,
        pos: usize,
        size: usize,
        truncated_size: usize,
        skew_delta: usize,
    ) {
        for level in (0..size.ilog2()).rev() {
            // SAFETY: the processor has these instructions.
            unsafe { butterflies::<false>(data, pos, 1 << level, truncated_size, skew_delta) };
        }
    }

    fn ifft(
        &self,
        data: &mut ShardsRefMut,
        pos: usize,
        size: usize,
        truncated_size: usize,
        skew_delta: usize,
    ) {
        for level in 0..size.ilog2() {
            // SAFETY: the processor has these instructions.
            unsafe { butterflies::<true>(data, pos, 1 << level, truncated_size, skew_delta) };
        }
    }

    fn mul(&self, units: &mut [Unit], log_factor: GfElement) {
        // SAFETY: the processor has these instructions.
        unsafe { multiply(units, get_exp_log().exp[usize::from(log_factor)]) };
    }
}

#[target_feature(enable = "gfni,avx512f")]
fn multiply(units: &mut [Unit], factor: GfElement) {
    let factor = Factor::new(factor);
    for unit in units {
        *unit = to_unit(factor.times(to_vector(*unit)));
    }
}

/// One level of the transform, over `count` shards from `first` on.
#[target_feature(enable = "gfni,avx512f")]
fn butterflies<const IS_INVERSE: bool>(
    data: &mut ShardsRefMut,
    first: usize,
    distance: usize,
    count: usize,
    skew_delta: usize,
) {
    let (exp, skew) = (&get_exp_log().exp, get_skew());
    for start in (0..count).step_by(2 * distance) {
        // In that table the modulus stands for the logarithm of zero.
        let log_factor = skew[start + distance + skew_delta - 1];
        let factor = Factor::new(if log_factor == GF_MODULUS { 0 } else { exp[usize::from(log_factor)] });
        for shard in start..start + distance {
            let (lower, upper) = data.dist2_mut(first + shard, distance);
            for (lower, upper) in lower.iter_mut().zip(upper) {
                let (mut a, mut b) = (to_vector(*lower), to_vector(*upper));
                if IS_INVERSE {
                    b = _mm512_xor_si512(b, a);
                    a = _mm512_xor_si512(a, factor.times(b));
                } else {
                    a = _mm512_xor_si512(a, factor.times(b));
                    b = _mm512_xor_si512(b, a);
                }
                (*lower, *upper) = (to_unit(a), to_unit(b));
            }
        }
    }
}

struct Factor {
    /// What each byte adds to the same byte of the product, and to the other.
    same: __m512i,
    other: __m512i,
}

impl Factor {
    #[inline]
    #[target_feature(enable = "gfni,avx512f")]
    fn new(factor: GfElement) -> Self {
        let [low, high] = factor.to_le_bytes().map(usize::from);
        let matrix =
            |to: usize, from: usize| (MATRICES[0][low][to][from] ^ MATRICES[1][high][to][from]) as i64;
        let halves = |a, b| _mm512_setr_epi64(a, a, a, a, b, b, b, b);
        Self { same: halves(matrix(0, 0), matrix(1, 1)), other: halves(matrix(0, 1), matrix(1, 0)) }
    }

    #[inline]
    #[target_feature(enable = "gfni,avx512f")]
    fn times(&self, unit: __m512i) -> __m512i {
        let swapped = _mm512_shuffle_i64x2::<0b01_00_11_10>(unit, unit);
        _mm512_xor_si512(
            _mm512_gf2p8affine_epi64_epi8::<0>(unit, self.same),
            _mm512_gf2p8affine_epi64_epi8::<0>(swapped, self.other),
        )
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn to_vector(unit: Unit) -> __m512i {
    // SAFETY: both are 64 bytes of any value.
    unsafe { transmute(unit) }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn to_unit(vector: __m512i) -> Unit {
    // SAFETY: both are 64 bytes of any value.
    unsafe { transmute(vector) }
}

/// A matrix has a byte for each bit of its result, the highest bit first. That byte says which bits of the input are summed.
fn matrices_of(factor: GfElement) -> Matrices {
    let (tables::ExpLog { exp, log }, mut matrices) = (get_exp_log(), Matrices::default());
    for from in 0..16 {
        let product = tables::mul(factor, log[1 << from], exp, log);
        for to in (0..16).filter(|to| product >> to & 1 == 1) {
            matrices[to / 8][from / 8] |= 1 << (8 * (7 - to % 8) + from % 8);
        }
    }
    matrices
}

#[cfg(test)]
mod tests {
    use reed_solomon_simd::engine::Naive;

    use super::*;

    #[test]
    fn it_agrees_with_the_library_so_that_unlike_processors_can_repair_each_other() {
        let Some(gfni) = Gfni::detect() else { return };
        let [ours, theirs] = [&gfni as &dyn Engine, &Naive::new()].map(|engine| {
            let mut units = [[0; SHARD_UNIT_BYTES]; 64];
            blake3::Hasher::new().finalize_xof().fill(units.as_flattened_mut());
            for (size, run) in
                [1, 2, 8, 32].into_iter().flat_map(|size| [0, 1, 5, 600].map(|run| (size, run)))
            {
                engine.ifft(&mut ShardsRefMut::new(32, 2, &mut units), 0, size, size, run * size);
                engine.fft(&mut ShardsRefMut::new(32, 2, &mut units), 0, size, size, 3 * run * size);
            }
            [0, 1, 255, 40_000, GF_MODULUS]
                .into_iter()
                .for_each(|log_factor| engine.mul(&mut units, log_factor));
            units
        });
        assert!(ours == theirs);
    }
}
