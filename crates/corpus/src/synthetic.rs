//! A corpus that is computed instead of stored, for demos, benchmarks and forecasts.

use std::{
    fmt,
    fs::{self, File},
    io::Write,
    path::Path,
    str::FromStr,
};

use rayon::prelude::*;
use reshuffle_plan::{
    SampleId, SizeProfile,
    grid::{GridError, GridSpec},
};
use serde::{Deserialize, Serialize};

use crate::{CorpusError, key::evenly_spaced};

/// Incompressible samples of log-normal sizes. File number `n` has the key `n` in decimal and `size(n)` bytes.
/// Ids rank files of one size by a hash of the key, so an id need not be its file's number; their sizes agree.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Synthetic {
    pub samples: u64,
    pub mean_bytes: u64,
    /// The standard deviation of the logarithm of the size; 0 makes all sizes equal.
    pub sigma: f64,
    pub seed: u64,
    /// Each id is its file's number, so a label is computed when it is asked for, and nothing is indexed. The digest
    /// and the slices are then not those of the same files in a folder.
    pub is_computed: bool,
}

const MOST_SAMPLES_ADDED_UP: u64 = 1 << 25;
/// Slices depend on it, so it must never change.
const MOST_INDEXED_FOR_READERS: u64 = 20_000_000;
const PIECE_BYTES: u64 = 64 << 10;

impl Synthetic {
    /// The manifest is computed only if it is too large for a job without readers.
    pub const fn new(samples: u64, mean_bytes: u64, sigma: f64, seed: u64) -> Self {
        Self { samples, mean_bytes, sigma, seed, is_computed: samples > u32::MAX as u64 }
    }

    /// For a job with readers, which does not wait for a large corpus to be indexed.
    pub fn for_readers(self) -> Self {
        Self { is_computed: self.is_computed || self.samples > MOST_INDEXED_FOR_READERS, ..self }
    }

    /// Refuses settings whose sizes could not be added up.
    pub fn check(&self) -> Result<(), String> {
        if self.samples == 0 {
            Err("a synthetic corpus needs at least one sample".into())
        } else if self.samples > GridSpec::MAX_SAMPLES {
            Err(GridError::TooManySamples(self.samples).to_string())
        } else if !(0.0..=4.0).contains(&self.sigma) {
            Err("sigma must be from 0 to 4".into())
        } else if self.mean_bytes.saturating_mul(self.samples) >= 1 << 59 {
            Err("a synthetic corpus must be under 500 PB; use fewer or smaller samples".into())
        } else {
            Ok(())
        }
    }

    /// Evenly spaced quantiles, so the size never decreases as the id grows.
    pub fn size(&self, sample: SampleId) -> u64 {
        if self.sigma == 0.0 {
            return self.mean_bytes;
        }
        let deviations = normal_quantile((sample.0 as f64 + 0.5) / self.samples as f64);
        // libm gives the same bits on every machine, which the system's exp does not promise.
        (self.mean_bytes as f64 * libm::exp(self.sigma * (deviations - self.sigma / 2.0))).round() as u64
    }

    /// What the manifest's [`sizes`](crate::Manifest::sizes) would be, or very nearly for a huge corpus.
    pub fn sizes(&self) -> SizeProfile {
        let profile =
            if self.samples <= MOST_SAMPLES_ADDED_UP { SizeProfile::of } else { SizeProfile::of_rising };
        profile(self.samples, |sample| self.size(SampleId(sample)))
    }

    /// Like the manifest's [`some_keys`](crate::Manifest::some_keys).
    pub fn some_keys(&self) -> Vec<Vec<u8>> {
        evenly_spaced(self.samples).map(Self::key).collect()
    }

    /// Writes the samples as real files, which index to the same digest. Overwrites nothing.
    pub fn write_folder(&self, dir: &Path) -> Result<(), CorpusError> {
        fs::create_dir_all(dir).map_err(CorpusError::writing(dir))?;
        (0..self.samples).into_par_iter().try_for_each(|number| {
            let path = dir.join(number.to_string());
            File::create_new(&path)
                .and_then(|mut file| self.copy(number, &mut file))
                .map_err(CorpusError::writing(&path))
        })
    }

    pub(crate) fn key(number: u64) -> Vec<u8> {
        number.to_string().into_bytes()
    }

    pub(crate) fn number(key: &[u8]) -> Option<u64> {
        str::from_utf8(key).ok()?.parse().ok()
    }

    pub(crate) fn hash(&self, number: u64) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        self.copy(number, &mut hasher).expect("a hasher takes any bytes");
        hasher.finalize().into()
    }

    fn copy(&self, number: u64, to: &mut impl Write) -> std::io::Result<()> {
        let size = self.size(SampleId(number));
        let mut buffer = vec![0; size.min(PIECE_BYTES) as usize];
        (0..size).step_by(PIECE_BYTES as usize).try_for_each(|offset| {
            let piece = &mut buffer[..(size - offset).min(PIECE_BYTES) as usize];
            self.fill(number, offset, piece);
            to.write_all(piece)
        })
    }

    /// Each eight bytes are a function of their position alone, so any offset costs the same.
    pub(crate) fn fill(&self, number: u64, offset: u64, into: &mut [u8]) {
        const STEP: u64 = 0x9e37_79b9_7f4a_7c15;
        let start = scramble(scramble(self.seed ^ STEP).wrapping_add(number));
        let mut counter = start.wrapping_add((offset / 8).wrapping_mul(STEP));
        let mut next_word = || {
            counter = counter.wrapping_add(STEP);
            scramble(counter).to_le_bytes()
        };
        let skipped = (offset % 8) as usize;
        let (head, rest) = into.split_at_mut(into.len().min(8 - skipped));
        head.copy_from_slice(&next_word()[skipped..][..head.len()]);
        let (words, tail) = rest.as_chunks_mut();
        words.fill_with(&mut next_word);
        tail.copy_from_slice(&next_word()[..tail.len()]);
    }
}

/// SplitMix64's output function.
fn scramble(mut word: u64) -> u64 {
    word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

/// Abramowitz and Stegun's formula 26.2.23, good to 0.00045. Closer ones are pieced together and can step
/// backwards at the joints; this one's only joint is at the median, where the clamp keeps the order.
fn normal_quantile(probability: f64) -> f64 {
    let t = (-2.0 * libm::log(probability.min(1.0 - probability))).sqrt();
    let correction =
        (2.515517 + t * (0.802853 + t * 0.010328)) / (1.0 + t * (1.432788 + t * (0.189269 + t * 0.001308)));
    (t - correction).max(0.0).copysign(probability - 0.5)
}

impl fmt::Display for Synthetic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "samples={},size={},sigma={},seed={}",
            self.samples, self.mean_bytes, self.sigma, self.seed
        )?;
        f.write_str(if self.is_computed { ",manifest=computed" } else { "" })
    }
}

impl FromStr for Synthetic {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (mut samples, mut mean_bytes, mut sigma, mut seed) = (None, None, 0.0, 0);
            let mut is_computed = false;
            for setting in text.split(',') {
                match setting.split_once('=')? {
                    ("samples", value) => samples = value.parse().ok(),
                    ("size", value) => mean_bytes = value.parse().ok(),
                    ("sigma", value) => sigma = value.parse().ok()?,
                    ("seed", value) => seed = value.parse().ok()?,
                    ("manifest", "computed") => is_computed = true,
                    _ => return None,
                }
            }
            let plain = Self::new(samples?, mean_bytes?, sigma, seed);
            Some(Self { is_computed: is_computed || plain.is_computed, ..plain })
        };
        let synthetic = parse().ok_or("write synthetic:samples=N,size=BYTES[,sigma=S][,seed=X]")?;
        synthetic.check().map(|()| synthetic)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_log_normal_with_the_mean_asked_for() {
        for sigma in [0.0, 0.5, 1.0, 2.0] {
            let corpus = Synthetic::new(200_000, 16_000, sigma, 0);
            assert!((0..corpus.samples).map(|sample| corpus.size(SampleId(sample))).is_sorted());
            let mean = corpus.sizes().bytes() as f64 / 200_000.0;
            assert!((mean / 16_000.0 - 1.0).abs() < 0.01, "sigma {sigma}: mean {mean}");
            let one_deviation =
                (corpus.size(SampleId(168_269)) as f64 / corpus.size(SampleId(100_000)) as f64).ln();
            assert!((one_deviation - sigma).abs() < 0.01, "sigma {sigma}: {one_deviation}");
        }
    }

    #[test]
    fn sizes_keep_their_order_across_the_median_of_the_largest_corpus() {
        let corpus = Synthetic::new(1 << 32, 100_000_000, 1.0, 0);
        assert!(
            ((1 << 31) - 9_999..(1 << 31) + 9_999).map(|sample| corpus.size(SampleId(sample))).is_sorted()
        );
    }

    #[test]
    fn no_word_repeats_within_or_between_samples_or_seeds() {
        let mut words = std::collections::HashSet::new();
        for (seed, number) in (0..8).flat_map(|seed| (0..8).map(move |number| (seed, number))) {
            let mut bytes = [0; 4096];
            Synthetic::new(8, 4096, 0.0, seed).fill(number, 0, &mut bytes);
            assert!(bytes.as_chunks::<8>().0.iter().all(|word| words.insert(*word)));
        }
    }
}
