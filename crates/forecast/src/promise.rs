//! Says up front when a job cannot count on sending at most half the bytes of uncoded delivery.

use reshuffle_plan::{Budget, JobSpec, SchemeKind, SizeProfile};

use crate::KeyBytes;

/// Why a job that has the default scheme and two slices of spare may still save less than half.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Caveat {
    #[error(
        "samples of {mean_bytes} bytes weigh too little beside their hashes and keys, so an epoch may cost \
         more than half of uncoded delivery; pack several into each sample"
    )]
    TinySamples { mean_bytes: u64 },
    #[error(
        "slices of {samples} samples and {bytes} bytes are so small that chance and the master's own orders may \
         take an epoch over half of uncoded delivery; use fewer workers or a larger corpus"
    )]
    TinySlices { samples: u32, bytes: u64 },
    #[error(
        "{percent:.0}% of the bytes are in samples above a quarter of a slice, too big for the spare, so an \
         epoch may cost more than half of uncoded delivery, and a jump over a pass; split them, use fewer \
         workers or raise --disk"
    )]
    HugeSamples { percent: f64 },
    #[error(
        "{percent:.0}% of the bytes are in only {samples} samples, too few to spread evenly over the epochs, so \
         one may cost more than half of uncoded delivery; split them"
    )]
    FewHeavySamples { percent: f64, samples: u32 },
    #[error(
        "a --disk of {slices:.2} slices cannot hold the layout, so an epoch may cost more than half of uncoded \
         delivery; raise it, or lower --spare to what fits"
    )]
    SmallDisk { slices: f64 },
}

/// What a sample costs besides its bytes and key whenever it is sent: the rest of its label, and its
/// share of a frame's header and addresses.
const OVERHEAD_BYTES: f64 = 85.0;

/// The master's orders to one worker in a short epoch, at most.
const ORDER_BYTES: f64 = 200.0;

/// A relay counts the next stream towards this epoch until it hears of the release.
const EARLY_BYTES: f64 = 2048.0;

/// In an unlucky epoch the samples that change owner are fewer than usual by so many standard deviations.
const BAD_LUCK: f64 = 3.5;

/// With two slices of spare, each sample is sent every fourth epoch, and packets with their padding
/// come to at most this share of the bytes that change owner.
const SENT_SHARE: f64 = 0.25;
const PAYLOAD_SHARE: f64 = 0.25;

/// So few bytes can go plain every epoch and still leave the total under a half.
const HARMLESS_HUGE_PERCENT: f64 = 5.0;

/// So many samples are too few for lanes of their own. Among far lighter ones, chance decides how many of
/// them an epoch sends, and each takes a packet to itself.
const FEW_SAMPLES: u32 = 63;
const MOST_PERCENT_IN_FEW: f64 = 85.0;

/// Disks of two slices were forecast to gain 2.26 with uneven epochs, so the line is drawn above that.
const LEAST_DISK_SLICES: f64 = 2.5;

/// Needs no planning, so a job can ask as it starts. `None` for the schemes and spares of which nothing is promised.
pub fn caveat(spec: &JobSpec, key_bytes: KeyBytes, workers: u32, disk: Option<u64>) -> Option<Caveat> {
    if spec.scheme != SchemeKind::Ring || spec.spare < 2.0 || workers == 1 {
        return None;
    }
    let sizes = &spec.sizes;
    let tiny_slices =
        Caveat::TinySlices { samples: sizes.samples() / workers, bytes: sizes.bytes() / u64::from(workers) };
    let holds_whole_corpus = Budget::holds_whole_corpus(disk, spec, workers);
    let (bytes, samples, workers) = (sizes.bytes() as f64, f64::from(sizes.samples()), f64::from(workers));
    let (mean_bytes, moved) = (bytes / samples, samples * (1.0 - 1.0 / workers));
    let unlucky_half_bytes = (moved - BAD_LUCK * (moved / workers).sqrt()) * mean_bytes / 2.0;
    let order_bytes = ORDER_BYTES * workers;
    if holds_whole_corpus {
        // A default budget shrinks with a light slice, and then gives up some of the corpus.
        let may_shrink = disk.is_none() && spec.spare < workers;
        let huge_samples = || huge_samples(sizes, workers).filter(|_| may_shrink);
        // However light those samples are, each comes again with its label.
        let is_uneven = sizes.largest() as f64 > mean_bytes;
        let resent = if may_shrink && is_uneven { BAD_LUCK * (samples * workers).sqrt() } else { 0.0 };
        let label_bytes = resent * (OVERHEAD_BYTES + key_bytes.first);
        return (order_bytes + label_bytes > unlucky_half_bytes).then_some(tiny_slices).or_else(huge_samples);
    }
    let payload_bytes = moved * mean_bytes * PAYLOAD_SHARE;
    let overhead_bytes = samples * (OVERHEAD_BYTES + key_bytes.first) * SENT_SHARE;
    if payload_bytes + overhead_bytes > moved * mean_bytes / 2.0 {
        return Some(Caveat::TinySamples { mean_bytes: mean_bytes as u64 });
    }
    // The payload's share has slack enough for the overhead of samples that got this far.
    if payload_bytes + order_bytes + EARLY_BYTES > unlucky_half_bytes {
        return Some(tiny_slices);
    }
    // Where labels weigh much, there is no slack for copies that come plain.
    let least_slices =
        if overhead_bytes > payload_bytes / 2.0 { 1.0 + spec.spare } else { LEAST_DISK_SLICES };
    // Less than one slice is an error, which gets a line of its own.
    if let Some(slices) =
        disk.map(|disk| disk as f64 * workers / bytes).filter(|slices| (1.0..least_slices).contains(slices))
    {
        return Some(Caveat::SmallDisk { slices });
    }
    huge_samples(sizes, workers).or_else(|| few_heavy_samples(sizes))
}

fn few_heavy_samples(sizes: &SizeProfile) -> Option<Caveat> {
    let (all, samples) = (sizes.samples(), FEW_SAMPLES.min(sizes.samples() / 2));
    let percent = 100.0 * sizes.estimate_range(all - samples..all) as f64 / sizes.bytes() as f64;
    (percent > MOST_PERCENT_IN_FEW).then_some(Caveat::FewHeavySamples { percent, samples })
}

fn huge_samples(sizes: &SizeProfile, workers: f64) -> Option<Caveat> {
    let bytes = sizes.bytes() as f64;
    let quarter_slice = bytes / workers / 4.0;
    let huge =
        sizes.runs(0..sizes.samples()).filter(|(run, _)| sizes.bounds(run.start).1 as f64 > quarter_slice);
    let huge_bytes: u64 = huge.map(|(run, _)| sizes.estimate_range(run)).sum();
    let percent = 100.0 * huge_bytes as f64 / bytes;
    (percent > HARMLESS_HUGE_PERCENT).then_some(Caveat::HugeSamples { percent })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ring(sizes: SizeProfile) -> JobSpec {
        JobSpec {
            seed: 0,
            scheme: SchemeKind::Ring,
            spare: 2.0,
            sizes,
            corpus: [0; 32],
            classes: String::new(),
        }
    }

    fn of(workers: u32, samples: u32, size: u64, disk: Option<u64>) -> Option<Caveat> {
        let sizes = SizeProfile::of(samples, |_| size);
        caveat(&ring(sizes), KeyBytes { first: 5.0, later: 5.0 }, workers, disk)
    }

    #[test]
    fn disks_far_below_the_layout_are_warned_of() {
        assert_eq!(of(12, 1200, 10_000, Some(1_300_000)), Some(Caveat::SmallDisk { slices: 1.3 }));
        assert_eq!(of(12, 1200, 10_000, Some(3_000_000)), None);
    }

    #[test]
    fn with_light_samples_so_are_disks_just_below_it() {
        assert_eq!(of(12, 1200, 10_000, Some(2_700_000)), None);
        assert_eq!(of(12, 1200, 150, Some(40_500)), Some(Caveat::SmallDisk { slices: 2.7 }));
    }

    /// `reshuffle bench` has shown each of these jobs with an epoch over half.
    #[test]
    fn slices_that_chance_and_orders_outweigh_are_warned_of() {
        for (workers, samples, size) in [(16, 6, 120), (4, 9, 128), (4, 9, 200), (4, 6, 200), (2, 4, 16_000)]
        {
            let tiny_slices = Caveat::TinySlices { samples, bytes: u64::from(samples) * size };
            assert_eq!(of(workers, workers * samples, size, None), Some(tiny_slices));
        }
    }

    #[test]
    fn disks_that_only_just_hold_a_corpus_of_tiny_uneven_samples_are_warned_of() {
        let of_three = |scale: u64, disk| {
            let sizes = SizeProfile::of(120, |sample| u64::from(1 + sample) * scale);
            caveat(&ring(sizes), KeyBytes { first: 33.0, later: 33.0 }, 3, disk)
        };
        assert!(matches!(of_three(1, None), Some(Caveat::TinySlices { .. })));
        assert_eq!((of_three(1, Some(1 << 20)), of_three(100, None)), (None, None));
    }

    /// With 20 of them, `reshuffle bench` has shown epochs at 0.6 of uncoded delivery.
    #[test]
    fn a_few_heavy_samples_among_many_light_ones_are_warned_of() {
        let with_heavy = |heavy: u32| {
            let sizes = SizeProfile::of(200, |sample| if sample < 200 - heavy { 100 } else { 45_000 });
            caveat(&ring(sizes), KeyBytes::default(), 4, None)
        };
        assert!(matches!(with_heavy(20), Some(Caveat::FewHeavySamples { .. })));
        assert_eq!(with_heavy(80), None);
    }

    #[test]
    fn small_jobs_that_stay_well_under_half_are_not() {
        for (workers, samples, size) in
            [(16, 600, 120), (4, 64, 400), (9, 4, 16_000), (3, 16, 128), (1, 1, 1)]
        {
            assert_eq!(of(workers, workers * samples, size, None), None, "{workers} x {samples} x {size}");
        }
    }
}
