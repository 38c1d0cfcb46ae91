//! Says up front when a job cannot count on sending at most half the bytes of uncoded delivery.

use reshuffle_plan::{Budget, JobSpec, SchemeKind};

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
         epoch may cost more than half of uncoded delivery; split them, use fewer workers or raise --disk"
    )]
    HugeSamples { percent: f64 },
    #[error(
        "a --disk of {slices:.2} slices cannot hold the layout, so an epoch may cost more than half of uncoded \
         delivery; raise it, or lower --spare to what fits"
    )]
    SmallDisk { slices: f64 },
}

/// What a sample costs besides its bytes and key whenever it is sent: the rest of its label, and its
/// share of a frame's header and addresses.
const OVERHEAD_BYTES: f64 = 85.0;

/// The master's orders cost up to 200 bytes a worker in a short epoch, and would outweigh a smaller slice.
const LEAST_SLICE_BYTES: f64 = 1024.0;

/// With two slices of spare, each sample is sent every fourth epoch, and packets with their padding
/// come to at most this share of the bytes that change owner.
const SENT_SHARE: f64 = 0.25;
const PAYLOAD_SHARE: f64 = 0.25;

/// So few bytes can go plain every epoch and still leave the total under a half.
const HARMLESS_HUGE_PERCENT: f64 = 5.0;

/// Disks of two slices were forecast to gain 2.26 with uneven epochs, so the line is drawn above that.
const LEAST_DISK_SLICES: f64 = 2.5;

/// Needs no planning, so a job can ask as it starts. `None` for the schemes and spares of which nothing is promised.
pub fn caveat(spec: &JobSpec, key_bytes: usize, workers: u32, disk: Option<u64>) -> Option<Caveat> {
    if spec.scheme != SchemeKind::Ring || spec.spare < 2.0 || Budget::holds_whole_corpus(disk, spec, workers)
    {
        return None;
    }
    let sizes = &spec.sizes;
    let (bytes, workers) = (sizes.bytes() as f64, f64::from(workers));
    let mean_bytes = bytes / f64::from(sizes.samples());
    let moved_bytes = mean_bytes * (1.0 - 1.0 / workers);
    let overhead_bytes = (OVERHEAD_BYTES + key_bytes as f64) * SENT_SHARE;
    if moved_bytes * PAYLOAD_SHARE + overhead_bytes > moved_bytes / 2.0 {
        return Some(Caveat::TinySamples { mean_bytes: mean_bytes as u64 });
    }
    if bytes / workers < LEAST_SLICE_BYTES {
        return Some(Caveat::TinySlices {
            samples: sizes.samples() / workers as u32,
            bytes: (bytes / workers) as u64,
        });
    }
    // Less than one slice is an error, which gets a line of its own.
    if let Some(slices) = disk
        .map(|disk| disk as f64 * workers / bytes)
        .filter(|slices| (1.0..LEAST_DISK_SLICES).contains(slices))
    {
        return Some(Caveat::SmallDisk { slices });
    }
    let quarter_slice = bytes / workers / 4.0;
    let huge =
        sizes.runs(0..sizes.samples()).filter(|(run, _)| sizes.bounds(run.start).1 as f64 > quarter_slice);
    let huge_bytes: u64 = huge.map(|(run, _)| sizes.estimate_range(run)).sum();
    let percent = 100.0 * huge_bytes as f64 / bytes;
    (percent > HARMLESS_HUGE_PERCENT).then_some(Caveat::HugeSamples { percent })
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::SizeProfile;

    use super::*;

    #[test]
    fn disks_far_below_the_layout_are_warned_of() {
        let sizes = SizeProfile::of(1200, |_| 10_000);
        let spec = JobSpec { seed: 0, scheme: SchemeKind::Ring, spare: 2.0, sizes, corpus: [0; 32] };
        assert_eq!(caveat(&spec, 5, 12, Some(1_300_000)), Some(Caveat::SmallDisk { slices: 1.3 }));
        assert_eq!(caveat(&spec, 5, 12, Some(3_000_000)), None);
    }

    #[test]
    fn slices_that_orders_outweigh_are_warned_of() {
        let of = |samples| {
            let sizes = SizeProfile::of(samples, |_| 120);
            caveat(
                &JobSpec { seed: 0, scheme: SchemeKind::Ring, spare: 2.0, sizes, corpus: [0; 32] },
                5,
                16,
                None,
            )
        };
        assert_eq!([96, 9600].map(of), [Some(Caveat::TinySlices { samples: 6, bytes: 720 }), None]);
    }
}
