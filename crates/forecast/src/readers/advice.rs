//! How many readers a job should have, what it would cost with none, and what it should be warned of.

use reshuffle_plan::{
    JobSpec, SchemeKind, SizeProfile,
    grid::{Arrangement, Grid, GridSpec, Weight},
};

use super::{Effort, followed, plan_epochs};
use crate::{Caveat, Job, Transport, Warning, caveat::ample_disk, forecast};

/// `ring` is forecast on a copy of the job that has so many samples, or ample steps if that is more.
const SAMPLES_OF_A_COPY: u64 = 100_000;
const EPOCHS: u32 = 4;
/// Half, less a tenth for what a forecast may be off by.
const MAX_PLANNED_COST: f64 = 0.45;
/// With fewer of either, samples meet again over 5% too often.
const LEAST_STEPS: u32 = 20;
const LEAST_BANDS_A_ROUND: f64 = 20.0;

/// About what an epoch would cost under `ring`, with no readers. `None` if `ring` cannot run the job.
pub fn ring_link_bytes(job: &Job) -> Option<u64> {
    let (sizes, settings) = (&job.spec.sizes, job.spec.grid.as_ref()?);
    let all = u64::from(u32::try_from(sizes.samples()).ok()?);
    if settings.rounds > 1 || !settings.sources.is_empty() {
        return None;
    }
    let kept = all.min(SAMPLES_OF_A_COPY.max(GridSpec::AMPLE_STEPS * u64::from(job.members.count())));
    let mean = |index| {
        let (first, end) = (index * all / kept, (index + 1) * all / kept);
        if kept == all { job.size(index) } else { sizes.estimate_range(first..end) / (end - first) }
    };
    let mut copied = Vec::from_iter((0..kept).map(mean));
    copied.sort_unstable();
    let size = &|sample| copied[sample as usize];
    let spec = JobSpec::of_sizes(SchemeKind::Ring, job.spec.spare, SizeProfile::of(kept, size));
    let copy =
        Job { spec: JobSpec { seed: job.spec.seed, ..spec }, sizes: &|sample| size(sample.0), ..job.clone() };
    Some((forecast(&copy, EPOCHS).ok()?.steady.link_bytes as f64 * all as f64 / kept as f64) as u64)
}

/// Why the job may send more than half of what uncoded delivery would, if it may.
pub(crate) fn caveat(job: &Job, validation_bytes: u64) -> Option<Caveat> {
    let (spec, settings) = (&job.spec, job.spec.grid.as_ref()?);
    if spec.scheme != SchemeKind::Grid
        || matches!(job.transport, Transport::Peers)
        || job.members.count() == 1
    {
        return None;
    }
    let pool = one_thread();
    let worst_on = |disk| {
        let epochs =
            pool.install(|| plan_epochs(&Job { disk, ..job.clone() }, EPOCHS, Effort::Quick)).ok()?.later;
        epochs.into_iter().min_by(|one, other| one.gain().total_cmp(&other.gain()))
    };
    let will_do = |disk| worst_on(Some(disk)).is_some_and(|it| it.gain().recip() <= MAX_PLANNED_COST);
    let worst = worst_on(job.disk)?;
    let is_thinned = settings.sources.iter().any(|source| source.weight < Weight::ONE);
    let disk_slices = job.disk.map(|disk| disk as f64 / job.slice_bytes().max(1.0));
    let steps = spec.sizes.samples().div_ceil(settings.readers.into());
    Some(match worst.gain().recip() {
        cost if is_thinned => Caveat::Thinned { cost },
        ..=MAX_PLANNED_COST => return None,
        cost if spec.spare < 2.0 => Caveat::SmallSpare { cost },
        _ if disk_slices.is_some_and(|slices| slices < settings.unread_slices() + spec.spare - 0.05) => {
            Caveat::SmallDisk { slices: disk_slices?, is_certain: false }
        }
        _ if 4 * worst.payload_bytes < 3 * worst.link_bytes => {
            Caveat::TinySamples { mean_bytes: spec.sizes.bytes() / spec.sizes.samples() }
        }
        _ if followed::is_possible(job) && followed::has_heavy_samples(job) => Caveat::UnevenSamples {
            largest_bytes: spec.sizes.largest(),
            disk_bytes: ample_disk(spec, job.members.count(), job.disk, will_do) + validation_bytes,
        },
        _ => Caveat::ManyReaders { steps },
    })
}

/// With rounds, what a jump or the first epoch costs in passes, headers aside. The first round fills the whole layout,
/// and the others send their coded steps on top. Uncoded, a repeated sample is sent again for each round that reads it.
pub(crate) fn jump_passes_in_rounds(job: &Job) -> Option<f64> {
    let (spec, rounds) = (&job.spec, f64::from(job.spec.rounds()));
    if rounds == 1.0 || matches!(job.transport, Transport::Peers) {
        return None;
    }
    let epochs = one_thread().install(|| plan_epochs(job, 1, Effort::Quick)).ok()?;
    let passes = |bytes: u64| bytes as f64 / spec.sizes.bytes() as f64;
    if spec.scheme != SchemeKind::Grid {
        return Some(passes(epochs.first.payload_bytes.max(epochs.later[0].payload_bytes)));
    }
    let filled = f64::min(1.0, (spec.spare + 0.5 / rounds) * passes(spec.epoch_bytes()));
    let jump = filled + passes(epochs.later[0].payload_bytes) * (1.0 - 1.0 / rounds);
    Some(jump.max(passes(epochs.first.payload_bytes)))
}

/// The global pool would leave a thread for each core behind, in processes that run for months.
fn one_thread() -> rayon::ThreadPool {
    let spawn = |thread: rayon::ThreadBuilder| {
        reshuffle_threads::spawn(|| thread.run());
        Ok(())
    };
    rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .spawn_handler(spawn)
        .build()
        .expect("its spawn cannot fail")
}

pub(crate) fn weak_shuffle(spec: &JobSpec) -> Option<Warning> {
    let rounds = f64::from(spec.grid.as_ref().filter(|_| spec.scheme == SchemeKind::Grid)?.rounds);
    let (grid, mut steps, mut bands) = (Grid::new(spec), 0, 0.0);
    for lot in grid.lots() {
        steps += lot.rows();
        bands += lot.bands().len() as f64 * f64::min(1.0, lot.content().weight.as_f64() / rounds);
    }
    let is_cut = grid
        .lots()
        .iter()
        .map(|lot| lot.content())
        .any(|content| content.arrangement == Arrangement::Scattered && content.weight.as_f64() < rounds);
    let few_bands = (is_cut && bands < LEAST_BANDS_A_ROUND).then_some(Warning::FewBands { bands });
    few_bands.or((steps < LEAST_STEPS && grid.readers() > 1).then_some(Warning::FewSteps { steps }))
}
