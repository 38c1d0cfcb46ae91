//! A job with too many samples for its disks to be followed, shrunk to one that has an even choice of them, and disks
//! that are smaller in proportion.

use std::ops::Range;

use reshuffle_plan::{
    Epoch, JobSpec, SampleId, SizeProfile,
    grid::{GridSpec, Source},
};

use super::followed::{self, Count};
use crate::job::Job;

/// With fewer, a slice's weight would vary by enough to matter on a tight disk.
const SAMPLES_A_WORKER: u64 = 1000;
const LEAST_SAMPLES: u64 = 32_000;
const AMPLE_SAMPLES_A_READER: u64 = 2000;
/// Bounds the time and the memory to make one.
const MOST_SAMPLES: u64 = 4_200_000;
/// By how much the miniature's layout may send another share of the corpus than the job's.
const LAYOUT_TOLERANCE: f64 = 0.01;

/// How many samples a miniature has at least.
pub(super) fn least_samples(job: &Job) -> u64 {
    LEAST_SAMPLES.max(SAMPLES_A_WORKER * u64::from(job.members.count()))
}

/// Those of one that is more often like the job, since layouts depend on how many samples a reader has.
pub(super) fn ample_samples(job: &Job) -> u64 {
    let readers = job.spec.grid.as_ref().map_or(0, |it| it.readers);
    least_samples(job).max(AMPLE_SAMPLES_A_READER * u64::from(readers))
}

/// As [`followed::traffic_of_legs`], by a miniature of so many samples. `None` if that is not like the job.
pub(super) fn traffic_of_legs(job: &Job, samples: u64, epochs: Range<Epoch>, disks: u32) -> Option<Count> {
    let (settings, sizes) = (job.spec.grid.as_ref()?, &job.spec.sizes);
    let is_unchanged = settings.additions.is_empty() && settings.removals.is_empty();
    if samples >= sizes.samples() || samples > MOST_SAMPLES || !is_unchanged {
        return None;
    }
    let (mut originals, mut profiles, mut sources) = (Vec::new(), Vec::new(), Vec::new());
    let uncompressed = sizes.uncompressed();
    for (source, ids) in settings.sources_of(sizes) {
        let chosen = evenly_among(ids, samples as f64 / sizes.samples() as f64, settings.readers)?;
        let count = chosen.len() as u64;
        let ranked = SizeProfile::of(count, |at| uncompressed.bounds(chosen[at as usize]).0);
        profiles.push(ranked.compressed(|at| job.size(chosen[at as usize])));
        sources.push(Source { samples: count, ..source });
        originals.extend(chosen);
    }
    sources.truncate(settings.sources.len());
    let spec = JobSpec {
        sizes: SizeProfile::joined(&profiles),
        grid: Some(GridSpec { sources, ..settings.clone() }),
        ..job.spec.clone()
    };
    let scale = sizes.bytes() as f64 / spec.sizes.bytes() as f64;
    let is_alike = (scale * spec.step_bytes() / job.spec.step_bytes() - 1.0).abs() <= LAYOUT_TOLERANCE;
    let miniature = Job {
        spec,
        sizes: &|SampleId(at)| job.size(originals[at as usize]),
        disk: job.disk.map(|disk| (disk as f64 / scale) as u64),
        ..job.clone()
    };
    let is_fit = is_alike && !followed::has_heavy_samples(&miniature);
    let count = is_fit.then(|| followed::traffic_of_legs(&miniature, epochs, disks)).flatten()?;
    Some(Count { epochs: Vec::from_iter(count.epochs.iter().map(|it| it.times(scale))), ..count })
}

/// About this share of the ids, and as many for each reader. `None` if that leaves a reader none.
fn evenly_among(ids: Range<u64>, share: f64, readers: u32) -> Option<Vec<SampleId>> {
    let (all, readers) = ((ids.end - ids.start) as f64, f64::from(readers));
    let count = (all * share / readers).floor() * readers;
    let id = |at| SampleId(ids.start + ((at as f64 + 0.5) * all / count) as u64);
    (count > 0.0).then(|| (0..count as u64).map(id).collect())
}
