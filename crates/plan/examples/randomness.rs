//! How well the ring shuffle mixes, or with readers the grid, beside the independent one and two poor ones.
//!
//!     cargo run --release -p reshuffle-plan --example randomness -- [WORKERS] [SAMPLES] [SIGMA] [SPARE] [EPOCHS]
//!         [READERS] [ROUNDS]
//!
//! Every figure is how often something happens over how often it would under independent uniform
//! shuffles, so 1 is ideal. docs/randomness.md explains them. `cargo test` runs a smaller job.

mod common;

use common::argument;
use reshuffle_plan::{JobSpec, Membership, RandomKey, SampleId, SchemeKind, layout};

const LAGS: usize = 16;
const BATCH: usize = 32;
const SHARD: usize = 48;
const CLASSES: u32 = 10;
const STATISTICS: [&str; 7] =
    ["worker", "company", "batch-mates", "moves", "neighbours", "by class", "by size"];

/// Ids are in order of size. These are the ids in the path order of three corpora.
struct PathOrders {
    /// Sizes have nothing to do with paths.
    unrelated: Vec<SampleId>,
    /// One folder for each class. Half of the spread in rank by size lies between the classes.
    by_class: Vec<SampleId>,
    /// The worst case, since lanes are size classes.
    by_size: Vec<SampleId>,
}

impl PathOrders {
    fn new(samples: u32) -> Self {
        let (key, by_size) = (RandomKey::new(0, "paths"), Vec::from_iter((0..samples).map(SampleId::from)));
        let mut unrelated = by_size.clone();
        key.shuffle(&mut unrelated);
        let blurred_rank =
            |sample: SampleId| sample.0 + u64::from(key.named("class").draw_below(sample.0, samples));
        let mut by_class = unrelated.clone();
        by_class.sort_by_key(|&sample| blurred_rank(sample) / u64::from((2 * samples).div_ceil(CLASSES)));
        Self { unrelated, by_class, by_size }
    }
}

/// One epoch's division of the corpus into slices, or into batches.
struct Partition {
    parts: Vec<Vec<SampleId>>,
    part_of: Vec<usize>,
}

impl Partition {
    fn new(parts: Vec<Vec<SampleId>>) -> Self {
        let mut part_of = vec![0; parts.iter().map(Vec::len).sum()];
        for (index, part) in parts.iter().enumerate() {
            for &sample in part {
                part_of[sample.0 as usize] = index;
            }
        }
        Self { parts, part_of }
    }

    fn batches(&self) -> Self {
        Self::new(self.parts.iter().flat_map(|slice| slice.chunks(BATCH)).map(<[_]>::to_vec).collect())
    }

    fn samples(&self) -> f64 {
        self.part_of.len() as f64
    }

    fn pairs(&self) -> f64 {
        self.parts.iter().map(|part| (part.len() * part.len().saturating_sub(1) / 2) as f64).sum()
    }

    /// That two samples drawn at random are in one part.
    fn chance_together(&self) -> f64 {
        2.0 * self.pairs() / (self.samples() * (self.samples() - 1.0))
    }

    fn same_part(&self, later: &Self) -> f64 {
        let chance: f64 = self.parts.iter().map(|part| (part.len() as f64).powi(2) / self.samples()).sum();
        self.part_of.iter().zip(&later.part_of).filter(|(a, b)| a == b).count() as f64 / chance
    }

    fn together_again(&self, later: &Self) -> f64 {
        let (mut arrived, mut pairs) = (vec![0u64; later.parts.len()], 0);
        for part in &self.parts {
            for &sample in part {
                let arrived = &mut arrived[later.part_of[sample.0 as usize]];
                pairs += *arrived;
                *arrived += 1;
            }
            for &sample in part {
                arrived[later.part_of[sample.0 as usize]] = 0;
            }
        }
        pairs as f64 / (self.pairs() * later.chance_together())
    }

    fn neighbours(&self, order: &[SampleId], distance: usize) -> f64 {
        let parts = || order.iter().map(|&sample| self.part_of[sample.0 as usize]);
        let together = parts().zip(parts().skip(distance)).filter(|(a, b)| a == b).count();
        together as f64 / ((self.samples() - distance as f64) * self.chance_together())
    }

    /// How many samples go from each part to each part.
    fn moves(&self, next: &Self) -> Vec<u32> {
        let mut moves = vec![0; self.parts.len() * next.parts.len()];
        for (from, to) in self.part_of.iter().zip(&next.part_of) {
            moves[from * next.parts.len() + to] += 1;
        }
        moves
    }
}

fn same_moves(first: &[u32], second: &[u32]) -> f64 {
    let overlap: f64 = first.iter().zip(second).map(|(&a, &b)| f64::from(a) * f64::from(b)).sum();
    overlap * first.len() as f64 / f64::from(first.iter().sum::<u32>()).powi(2)
}

/// For each lag, the mean over the epochs of each of the `STATISTICS`.
fn statistics(slices: &[Partition]) -> Vec<[f64; STATISTICS.len()]> {
    let orders = PathOrders::new(slices[0].part_of.len() as u32);
    let batches: Vec<_> = slices.iter().map(Partition::batches).collect();
    let moves: Vec<_> = slices.windows(2).map(|pair| pair[0].moves(&pair[1])).collect();
    let at_lag = |lag: usize| {
        let epochs = 0..moves.len() - lag;
        let mean =
            |ratio: &dyn Fn(usize) -> f64| epochs.clone().map(ratio).sum::<f64>() / epochs.len() as f64;
        [
            mean(&|epoch| slices[epoch].same_part(&slices[epoch + lag])),
            mean(&|epoch| slices[epoch].together_again(&slices[epoch + lag])),
            mean(&|epoch| batches[epoch].together_again(&batches[epoch + lag])),
            mean(&|epoch| same_moves(&moves[epoch], &moves[epoch + lag])),
            mean(&|epoch| slices[epoch].neighbours(&orders.unrelated, lag)),
            mean(&|epoch| slices[epoch].neighbours(&orders.by_class, lag)),
            mean(&|epoch| slices[epoch].neighbours(&orders.by_size, lag)),
        ]
    };
    (1..=LAGS).map(at_lag).collect()
}

fn planned(spec: &JobSpec, workers: u32, epochs: u64) -> Vec<Partition> {
    let members = Membership::numbered(workers as usize).expect("a sensible number of workers");
    let mut layout = layout(spec, &members);
    let mut slices = |epoch| (0..workers).map(|worker| layout.slice(epoch, worker)).collect();
    (0..epochs).map(|epoch| Partition::new(slices(epoch))).collect()
}

/// Deals shards of consecutive paths to the workers, afresh or not, and always reorders each slice.
fn dealt(samples: u32, shard: usize, afresh: bool, workers: u32, epochs: u64) -> Vec<Partition> {
    let (key, paths) = (RandomKey::new(0, "poor shuffles"), PathOrders::new(samples).unrelated);
    let deal = |epoch: u64| {
        let mut shards: Vec<_> = paths.chunks(shard).collect();
        key.with(if afresh { epoch } else { 0 }).shuffle(&mut shards);
        let slice = |worker: u32| {
            let own = shards.iter().skip(worker as usize).step_by(workers as usize);
            let mut slice: Vec<_> = own.flat_map(|shard| shard.iter().copied()).collect();
            key.with(epoch).with(worker.into()).shuffle(&mut slice);
            slice
        };
        Partition::new((0..workers).map(slice).collect())
    };
    (0..epochs).map(deal).collect()
}

fn main() {
    let (workers, samples) = (argument(1, 240), argument(2, 57_600));
    let (sigma, spare, epochs) = (argument(3, 0.0), argument(4, 2.0), argument(5, 400));
    let spec = |scheme| JobSpec { spare, ..common::spec(scheme, samples, sigma) };
    let (readers, rounds) = (argument(6, 0), argument(7, 1));
    let scheme = if readers > 0 { SchemeKind::Grid } else { SchemeKind::Ring };
    let coded = statistics(&planned(&common::with_readers(spec(scheme), readers, rounds), workers, epochs));
    let independent = statistics(&planned(&spec(SchemeKind::Uncoded), workers, epochs));

    println!(
        "| {scheme} / independent | {} |\n|{}",
        STATISTICS.join(" | "),
        "---|".repeat(1 + STATISTICS.len())
    );
    for (lag, (coded, independent)) in (1..).zip(coded.iter().zip(&independent)) {
        let cells: Vec<_> = coded.iter().zip(independent).map(|(a, b)| format!("{a:.3} / {b:.3}")).collect();
        println!("| lag {lag} | {} |", cells.join(" | "));
    }
    for (name, lags) in [(scheme.name(), &coded), ("independent", &independent)] {
        let range = |index: usize| {
            let ratios = || lags.iter().map(|ratios| ratios[index]);
            format!("{:.3}-{:.3}", ratios().fold(f64::MAX, f64::min), ratios().fold(0.0, f64::max))
        };
        println!("| {name}, all lags | {} |", Vec::from_iter((0..STATISTICS.len()).map(range)).join(" | "));
    }
    for (name, shard, afresh) in [("never moves", 1, false), ("whole shards", SHARD, true)] {
        let cells =
            statistics(&dealt(samples, shard, afresh, workers, epochs))[0].map(|ratio| format!("{ratio:.2}"));
        println!("| {name}, lag 1 | {} |", cells.join(" | "));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORKERS: u32 = 48;
    const SAMPLES: u32 = 240 * WORKERS;
    const EPOCHS: u64 = 120;
    /// Of any of these jobs.
    const MOST_LANES: f64 = 18.0;

    /// The statistics that are more than 5% off at some lag. Sampling error is under 1%.
    fn failures(lags: &[[f64; STATISTICS.len()]]) -> Vec<&'static str> {
        let fails = |index: &usize| lags.iter().any(|ratios| !(0.95..1.05).contains(&ratios[*index]));
        (0..STATISTICS.len()).filter(fails).map(|index| STATISTICS[index]).collect()
    }

    /// Only the ring shuffle of uneven sizes may miss, and only "by size": by the lanes over the samples a worker.
    fn both_shuffles_pass(workers: u32, samples: u32, sigma: f64, epochs: u64) {
        for scheme in [SchemeKind::Ring, SchemeKind::Uncoded] {
            let lags = statistics(&planned(&common::spec(scheme, samples, sigma), workers, epochs));
            let mut failures = failures(&lags);
            if scheme == SchemeKind::Ring && sigma > 0.0 {
                let least = 1.0 - MOST_LANES * f64::from(workers) / f64::from(samples);
                assert!(lags.iter().all(|&[.., by_size]| (least..1.05).contains(&by_size)), "{lags:?}");
                failures.retain(|&name| name != "by size");
            }
            assert!(failures.is_empty(), "{scheme}: {failures:?}");
        }
    }

    #[test]
    fn the_ring_shuffle_passes_beside_the_independent_one() {
        both_shuffles_pass(WORKERS, SAMPLES, 0.0, EPOCHS);
    }

    #[test]
    fn the_grid_passes_but_for_neighbours_by_size() {
        for scheme in SchemeKind::WITH_READERS {
            let spec = common::with_readers(common::spec(scheme, SAMPLES, 1.0), 2 * WORKERS, 1);
            let failures = failures(&statistics(&planned(&spec, WORKERS, EPOCHS)));
            assert!(
                failures.iter().all(|&name| name == "by size" && scheme == SchemeKind::Grid),
                "{failures:?}"
            );
        }
    }

    #[test]
    fn it_passes_with_uneven_sizes() {
        both_shuffles_pass(WORKERS, SAMPLES, 1.0, 2 * EPOCHS);
    }

    #[test]
    fn it_passes_with_slightly_uneven_sizes() {
        both_shuffles_pass(WORKERS, SAMPLES, 0.3, 2 * EPOCHS);
    }

    #[test]
    fn it_passes_with_uneven_sizes_and_short_slices() {
        both_shuffles_pass(16, 100 * 16, 1.0, 12 * EPOCHS);
        both_shuffles_pass(96, 120 * 96, 1.0, 2 * EPOCHS);
    }

    #[test]
    fn it_passes_with_forty_samples_a_worker() {
        both_shuffles_pass(96, 40 * 96, 0.0, 4 * EPOCHS);
    }

    #[test]
    fn the_excess_worked_out_from_the_seats_is_the_one_measured() {
        for (workers, samples, sigma) in
            [(240, 2_400, 0.0), (64, 1_920, 1.0), (16, 1_600, 1.0), (50, 30, 0.0)]
        {
            let spec = common::spec(SchemeKind::Ring, samples, sigma);
            let slices = planned(&spec, workers, 2_000);
            let at_lag = |lag| slices.iter().zip(&slices[lag..]).map(|(first, later)| first.same_part(later));
            let ratios: Vec<_> = (1..=LAGS).flat_map(at_lag).collect();
            let measured = ratios.iter().sum::<f64>() / ratios.len() as f64;
            let derived =
                1.0 + reshuffle_plan::excess(&spec, &Membership::numbered(workers as usize).unwrap()).returns;
            assert!((derived / measured - 1.0).abs() < 0.01, "{workers} workers: {derived}, not {measured}");
        }
    }

    #[test]
    fn a_shuffle_that_never_moves_samples_fails() {
        let failures = failures(&statistics(&dealt(SAMPLES, 1, false, WORKERS, EPOCHS)));
        assert!(["worker", "company", "batch-mates", "moves"].iter().all(|name| failures.contains(name)));
    }

    #[test]
    fn a_shuffle_of_whole_shards_fails() {
        let failures = failures(&statistics(&dealt(SAMPLES, SHARD, true, WORKERS, EPOCHS)));
        assert!(["company", "neighbours", "batch-mates"].iter().all(|name| failures.contains(name)));
    }
}
