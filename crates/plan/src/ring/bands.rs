//! Cuts the corpus into bands of like size, because XOR pads every sample of a packet to the longest.

use std::ops::Range;

use crate::{SampleId, SizeProfile};

/// A cut that saves less than this share of the corpus's bytes is not worth the thinner lanes.
const LEAST_SAVING: f64 = 0.0002;

struct Band {
    samples: Range<SampleId>,
    /// The best place to cut it, and the padding which that saves.
    best_cut: Option<(SampleId, f64)>,
}

/// Up to `count` further cuts in `parts`, the most useful first. Each leaves `min_len` samples either side.
pub(super) fn cuts(
    sizes: &SizeProfile,
    parts: &[Range<SampleId>],
    min_len: u32,
    count: usize,
) -> Vec<SampleId> {
    let band =
        |samples: Range<SampleId>| Band { best_cut: best_cut(sizes, samples.clone(), min_len), samples };
    let mut bands: Vec<Band> = parts.iter().cloned().map(band).collect();
    let mut cuts = Vec::new();
    while cuts.len() < count {
        let choices = bands.iter().enumerate().filter_map(|(index, band)| Some((index, band.best_cut?)));
        let Some((index, (cut, _))) = choices.max_by(|(_, (_, a)), (_, (_, b))| a.total_cmp(b)) else {
            break;
        };
        let whole = bands.remove(index).samples;
        bands.extend([band(whole.start..cut), band(cut..whole.end)]);
        cuts.push(cut);
    }
    cuts
}

fn best_cut(sizes: &SizeProfile, samples: Range<SampleId>, min_len: u32) -> Option<(SampleId, f64)> {
    let allowed = samples.start.saturating_add(min_len)..samples.end.saturating_sub(min_len - 1);
    let whole = padding(sizes, samples.clone());
    let saving = |cut| whole - padding(sizes, samples.start..cut) - padding(sizes, cut..samples.end);
    let choices = sizes.runs(allowed).map(|(run, _)| (run.start, saving(run.start)));
    let worthwhile = choices.filter(|(_, saving)| *saving > LEAST_SAVING * sizes.bytes() as f64);
    worthwhile.max_by(|(_, a), (_, b)| a.total_cmp(b))
}

/// A ring of three costs its two larger samples, so padding goes by how far the least of three random
/// samples falls short of the mean.
fn padding(sizes: &SizeProfile, samples: Range<SampleId>) -> f64 {
    let len = samples.len() as f64;
    let all_three_from = |start: SampleId| {
        let share = f64::from(samples.end - start) / len;
        share * share * share
    };
    let shortfall = |(run, size): (Range<SampleId>, f64)| {
        size * (run.len() as f64 - len * (all_three_from(run.start) - all_three_from(run.end)))
    };
    sizes.runs(samples.clone()).map(shortfall).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cuts_fall_on_the_jumps_in_size_and_nowhere_else() {
        let sizes = SizeProfile::of(9_000, |sample| match sample {
            0..1_234 => 1_000,
            1_234..7_000 => 30_000,
            _ => 1_000_000,
        });
        assert_eq!(cuts(&sizes, &[0..500, 500..9_000], 100, 10), [7_000, 1_234]);
        assert_eq!(cuts(&sizes, &[0..500, 500..9_000], 100, 1), [7_000]);
    }
}
