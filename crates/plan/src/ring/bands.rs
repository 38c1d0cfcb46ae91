//! Cuts the corpus into bands of like size, because XOR pads every sample of a packet to the longest.

use std::ops::Range;

use crate::{NarrowId, SizeProfile, search::first_where, segments::link_bytes};

/// No saving may make a lane shorter than this, since a sample only ever visits the seats of its lane.
const MIN_CUT_LANE_LEN: u32 = 16;

/// A corpus too small even for lanes of this length does without some phases.
const MIN_LANE_LEN: u32 = 4;

/// A cut that saves this fraction of the corpus's bytes is made however small the corpus is.
const GREAT_SAVING: f64 = 0.06;

/// Samples that cost the same in every epoch, because each phase has equally many of their bytes.
pub(super) struct Band {
    pub samples: Range<NarrowId>,
    /// One range for each phase. Together they are `samples`.
    pub phases: Vec<Range<NarrowId>>,
    /// Whether each range holds the samples with its own numbers, and so is a narrower band for free.
    /// Otherwise it holds as many, drawn at random from the whole band.
    pub is_sorted: bool,
    pub rotation_epochs: u32,
    padding: f64,
}

impl Band {
    pub fn new(sizes: &SizeProfile, samples: Range<NarrowId>, rotation_epochs: u32) -> Self {
        let count = (samples.len() as u32 / MIN_LANE_LEN).clamp(1, rotation_epochs);
        let mixed = Self {
            phases: equal_pieces(samples.clone(), count).collect(),
            is_sorted: false,
            padding: padding(sizes, samples.clone()),
            samples,
            rotation_epochs,
        };
        let phases = equal_bytes(sizes, mixed.samples.clone(), rotation_epochs);
        let padding = phases.iter().map(|phase| padding(sizes, phase.clone())).sum();
        let is_too_short = phases.iter().any(|phase| phase.len() < MIN_CUT_LANE_LEN as usize);
        if is_too_short || !is_worthwhile(sizes, mixed.padding - padding) {
            return mixed;
        }
        Self { phases, is_sorted: true, padding, ..mixed }
    }

    /// The two bands that pad least, and what they save.
    fn best_cut(&self, sizes: &SizeProfile) -> Option<([Self; 2], f64)> {
        let (Range { start, end }, min_len) = (self.samples.clone(), MIN_CUT_LANE_LEN * self.rotation_epochs);
        let cut_at = |cut| {
            let halves = [start..cut, cut..end].map(|half| Self::new(sizes, half, self.rotation_epochs));
            let saving = self.padding - halves[0].padding - halves[1].padding;
            (halves, saving)
        };
        let allowed = start.saturating_add(min_len)..end.saturating_sub(min_len - 1);
        let choices = sizes.narrow_runs(allowed).map(|(run, _)| cut_at(run.start));
        choices.filter(|(_, saving)| is_worthwhile(sizes, *saving)).max_by(|(_, a), (_, b)| a.total_cmp(b))
    }
}

/// Cuts `bands` further, the most useful cuts first. The bands stay in order.
pub(super) fn cut(sizes: &SizeProfile, bands: Vec<Band>) -> Vec<Band> {
    let with_best_cut = |band: Band| (band.best_cut(sizes), band);
    let mut bands: Vec<_> = bands.into_iter().map(with_best_cut).collect();
    for made in 0.. {
        let savings = bands.iter().enumerate().filter_map(|(index, (cut, _))| Some((index, cut.as_ref()?.1)));
        let best = savings.max_by(|(_, a), (_, b)| a.total_cmp(b));
        let is_allowed = |&(_, saving): &(usize, f64)| {
            made < most_cuts(sizes.narrow_samples()) || saving > GREAT_SAVING * sizes.bytes() as f64
        };
        let Some((index, _)) = best.filter(is_allowed) else { break };
        let (halves, _) = bands[index].0.take().expect("it has a saving");
        bands.splice(index..=index, halves.map(with_best_cut));
    }
    bands.into_iter().map(|(_, band)| band).collect()
}

/// How many cuts the shuffle can afford. Every lane of like sizes biases its statistics by about one part in
/// the length of a slice. Lanes may not depend on the workers, so this guesses that length from the corpus.
fn most_cuts(samples: u32) -> u32 {
    (samples.isqrt() / 96).max((samples / 4_000).min(2))
}

/// Whether more lanes of like sizes save as large a fraction of the bytes as each biases the statistics.
fn is_worthwhile(sizes: &SizeProfile, saving: f64) -> bool {
    saving * f64::from(sizes.narrow_samples().isqrt()) > sizes.bytes() as f64
}

pub(super) fn equal_pieces(range: Range<NarrowId>, count: u32) -> impl Iterator<Item = Range<NarrowId>> {
    let len = range.len() as u64;
    let bound = move |index: u32| range.start + (len * u64::from(index) / u64::from(count)) as u32;
    (0..count).map(move |index| bound(index)..bound(index + 1))
}

fn equal_bytes(sizes: &SizeProfile, samples: Range<NarrowId>, count: u32) -> Vec<Range<NarrowId>> {
    let bytes_before = |end| link_bytes(sizes, samples.start..end);
    let each = bytes_before(samples.end) / f64::from(count);
    let bound = |index| first_where(samples.clone(), |end| bytes_before(end) >= each * f64::from(index));
    let bounds: Vec<_> = (0..count).map(bound).chain([samples.end]).collect();
    bounds.windows(2).map(|pair| pair[0]..pair[1]).collect()
}

/// Estimates the bytes lost to padding. A ring of three costs its two larger samples, so they go by how far
/// the least of three random samples falls short of the mean.
fn padding(sizes: &SizeProfile, samples: Range<NarrowId>) -> f64 {
    let len = samples.len() as f64;
    let all_three_from = |start: NarrowId| {
        let fraction = f64::from(samples.end - start) / len;
        fraction * fraction * fraction
    };
    let shortfall = |(run, size): (Range<NarrowId>, f64)| {
        size * (run.len() as f64 - len * (all_three_from(run.start) - all_three_from(run.end)))
    };
    sizes.narrow_runs(samples.clone()).map(shortfall).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cuts_fall_on_the_jumps_in_size_and_nowhere_else() {
        let sizes = SizeProfile::of(9_000, |sample| match sample {
            0..3_210 => 1_000,
            3_210..7_000 => 100_000,
            _ => 1_000_000,
        });
        let parts = [0..500, 500..9_000].map(|samples| Band::new(&sizes, samples, 1));
        let starts: Vec<_> = cut(&sizes, parts.into()).iter().map(|band| band.samples.start).collect();
        assert_eq!(starts, [0, 500, 3_210, 7_000]);
    }

    #[test]
    fn a_band_is_sorted_into_equal_bytes_only_where_that_saves_padding() {
        let rising = SizeProfile::of(4_000, |sample| 1_000 + 10 * sample);
        let band = Band::new(&rising, 0..4_000, 4);
        assert!(band.is_sorted);
        for phase in band.phases {
            assert!((rising.estimate_range(phase) * 4).abs_diff(rising.bytes()) < rising.bytes() / 100);
        }
        assert!(!Band::new(&SizeProfile::of(4_000, |_| 1_000), 0..4_000, 4).is_sorted);
    }
}
