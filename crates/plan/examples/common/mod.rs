//! Jobs for the examples to measure.

use reshuffle_plan::{JobSpec, RandomKey, SchemeKind, SizeProfile, grid::GridSpec};

/// Spare 2, and log-normal sizes with a mean of 16 KB.
pub fn spec(scheme: SchemeKind, samples: u32, sigma: f64) -> JobSpec {
    // Enough draws for the shape of the distribution; a larger corpus repeats each of them.
    let (key, draws) = (RandomKey::new(0, "sizes"), samples.min(1 << 20));
    let uniform = |index: u64| (key.draw(index) as f64 + 1.0) / u64::MAX as f64;
    let normal = |draw: u64| {
        (-2.0 * uniform(2 * draw).ln()).sqrt() * (std::f64::consts::TAU * uniform(2 * draw + 1)).cos()
    };
    let mut sizes: Vec<u64> =
        (0..draws.into()).map(|draw| (16e3 * (sigma * (normal(draw) - sigma / 2.0)).exp()) as u64).collect();
    sizes.sort_unstable();
    let size = |sample: u64| sizes[(sample * u64::from(draws) / u64::from(samples)) as usize];
    JobSpec::of_sizes(scheme, 2.0, SizeProfile::of(samples.into(), size))
}

/// This job with so many readers and rounds. It stays as it is with 0 readers.
#[allow(dead_code, reason = "not every example has readers")]
pub fn with_readers(spec: JobSpec, readers: u32, rounds: u32) -> JobSpec {
    JobSpec { grid: (readers > 0).then(|| GridSpec { rounds, ..GridSpec::new(readers, spec.seed) }), ..spec }
}

/// The `position`-th argument of the command line, counting from 1.
pub fn argument<T: std::str::FromStr>(position: usize, default: T) -> T {
    let Some(text) = std::env::args().nth(position) else { return default };
    text.parse().unwrap_or_else(|_| {
        eprintln!("cannot make sense of {text:?}; see the top of the example's source for its arguments");
        std::process::exit(2)
    })
}
