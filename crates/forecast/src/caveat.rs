//! Says up front when a job cannot count on sending at most half the bytes of uncoded delivery.
//!
//! The answer comes from a short forecast of the job, or of a scaled-down copy if it is large. The cause is
//! found by forecasting again with one thing after another put right. See
//! journal/warnings-from-the-forecast.md.

use reshuffle_plan::{
    Broadcast, Budget, Bundle, JobSpec, Membership, Restart, SampleId, SchemeKind, SizeProfile, cycle_epochs,
    heaviest_restart,
};

use crate::{
    figures::Figures,
    job::{Job, KeyBytes},
    network::{Rates, Transport},
    run::{plan_epochs, settling_epochs},
    traffic::TrafficMeter,
};

/// Why a job that has two slices of spare may still save less than half.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Caveat {
    #[error(
        "disks of {slices:.2} slices cannot hold the layout, so an epoch may cost more than half of uncoded \
         delivery; raise --disk or --own-spare, or begin the job with --spare {}",
        fitting_spare(*slices)
    )]
    SmallDisk {
        slices: f64,
        /// A planned epoch was over half, and not just near it.
        is_certain: bool,
    },
    #[error(
        "structured costs more than half of uncoded delivery in every 1024th epoch, and in all if workers are many \
         and slices short; if that matters, use --scheme ring"
    )]
    Structured,
    #[error(
        "so many of the bytes are in a few large samples, of up to {largest_bytes} bytes, that an epoch may cost \
         more than half of uncoded delivery, and a jump over a pass; split them, use fewer workers or give \
         --disk {disk_bytes}"
    )]
    UnevenSamples {
        largest_bytes: u64,
        /// A `--disk` that keeps the job under half.
        disk_bytes: u64,
    },
    #[error(
        "slices of {samples} samples and {bytes} bytes are so small that chance and the master's own orders may \
         take an epoch over half of uncoded delivery; use fewer workers or a larger corpus"
    )]
    TinySlices { samples: u32, bytes: u64 },
    #[error(
        "samples of {mean_bytes} bytes weigh too little beside their hashes and keys, so an epoch may cost \
         more than half of uncoded delivery; pack several into each sample"
    )]
    TinySamples { mean_bytes: u64 },
    #[error(
        "some samples compress so much better than others that an epoch may cost more than half of \
         uncoded delivery; raise --spare, or use --transport peers"
    )]
    UnevenCompression,
    #[error(
        "with {steps} samples for each reader, the grid has too few of like size to pair, so an epoch may cost more \
         than half of uncoded delivery; give fewer --readers, or none"
    )]
    ManyReaders { steps: u64 },
    #[error(
        "a source with a --repeat under 1 comes plain until it has been read once, and as far as it is on no disk; \
         after that an epoch costs up to {cost:.2} of uncoded delivery; raise --spare for less"
    )]
    Thinned { cost: f64 },
    #[error(
        "with this --spare an epoch costs up to {cost:.2} of uncoded delivery; under half takes more disk"
    )]
    SmallSpare { cost: f64 },
}

/// The most spare that disks of so many slices hold, to a twentieth.
pub fn fitting_spare(disk_slices: f64) -> f64 {
    // A disk that was meant to be a whole number of slices may have been rounded down.
    ((disk_slices - 1.0) * 20.0 + 0.01).floor().max(0.0) / 20.0
}

/// Bounds the time that the check takes: the copies of samples that it follows, summed over its epochs.
const MAX_COPIES_PLANNED: f64 = 400_000.0;
/// Beyond those in which the job settles.
const MIN_EPOCHS: u32 = 8;
const MAX_EPOCHS: u32 = 96;

/// A scaled-down copy keeps at least so many workers and samples.
const MIN_MODEL_WORKERS: f64 = 8.0;
const MIN_MODEL_SAMPLES: u32 = 1024;
/// With fewer samples for each copy, `ring` would choose a leaner shape than the job's.
const MIN_MODEL_SAMPLES_A_COPY: f64 = 128.0;
/// No ring uses more, and more would only slow the check down.
const MAX_MODEL_SPARE: f64 = 40.0;

/// With fewer samples a rare epoch moves hardly any, and then any order at all is over half.
const MIN_SAMPLES: u32 = 16;

/// Among so few, a ring with a heavy sample now and then has too few receivers to pay for its padding, if the weight
/// of a slice deviates by so much of its mean. Only disks that hold the corpus prevent that.
const FEW_WORKERS: u32 = 8;
const FICKLE_DEVIATION: f64 = 0.2;

/// No planned epoch may cost more of uncoded delivery: half, less a tenth for what a forecast may be off by.
const MAX_PLANNED_COST: f64 = 0.45;
/// The mean epoch must be under half by so many standard deviations, since a job runs for more than are
/// planned.
const DEVIATIONS: f64 = 4.5;
/// The most that the master's orders to one worker add to a short epoch. A forecast counts only the least.
const MAX_ORDER_BYTES: f64 = 200.0;

/// Checks the job in a fraction of a second, whatever its size. `None` also for `uncoded` and the spares of
/// which nothing is promised, and where workers pass samples on. `disk` is what the validation split leaves.
pub fn caveat(
    spec: &JobSpec,
    key_bytes: KeyBytes,
    workers: u32,
    disk: Option<u64>,
    transport: Transport,
) -> Option<Caveat> {
    let validation_bytes = spec.sizes.ample_validation_part(workers);
    let spec = &JobSpec { sizes: spec.sizes.clone().without_validation(), ..spec.clone() };
    let (sizes, slice_bytes) = (&spec.sizes, spec.sizes.bytes() as f64 / f64::from(workers));
    let disk_slices = disk.map(|disk| disk as f64 / slice_bytes.max(1.0));
    // A disk of less than one slice is an error, which gets a line of its own.
    let is_refused = disk_slices.is_some_and(|slices| slices < 1.0);
    let is_coded = !matches!(transport, Transport::Peers);
    if spec.scheme == SchemeKind::Uncoded || spec.spare < 2.0 || workers == 1 || is_refused || !is_coded {
        return None;
    }
    // A scaled-down copy says nothing of a scheme whose gain depends on the workers' subsets.
    if spec.scheme == SchemeKind::Structured && !Budget::holds_whole_corpus(disk, spec, workers) {
        return Some(Caveat::Structured);
    }
    let tiny_slices = Caveat::TinySlices {
        samples: (sizes.samples() / u64::from(workers)) as u32,
        bytes: slice_bytes as u64,
    };
    if sizes.samples() < workers.max(MIN_SAMPLES).into() {
        return Some(tiny_slices);
    }
    let will_do = |bytes| {
        Model::of(spec, key_bytes, workers, Some(bytes as f64 / slice_bytes), transport).stays_under_half()
    };
    let uneven = || Caveat::UnevenSamples {
        largest_bytes: sizes.largest(),
        disk_bytes: ample_disk(spec, workers, disk, will_do) + validation_bytes,
    };
    let mut model = Model::of(spec, key_bytes, workers, disk_slices, transport);
    let outlook = model.outlook();
    if outlook == Outlook::UnderHalf {
        // Such a job's worst epochs are too rare for a short forecast to meet.
        let is_fickle = spec.scheme == SchemeKind::Ring
            && workers <= FEW_WORKERS
            && sizes.slice_deviation(workers) > FICKLE_DEVIATION;
        let sure_bytes = disk.unwrap_or((spec.spare * slice_bytes) as u64);
        if is_fickle && sure_bytes < sizes.bytes() {
            return Some(uneven());
        }
        let may_be_padded =
            sizes.uncompressed() != *sizes && !model.at_its_most_uneven(sizes).stays_under_half();
        return may_be_padded.then_some(Caveat::UnevenCompression);
    }

    if let Some(slices) = model.disk_slices.take_if(|slices| *slices < 1.0 + model.spare)
        && model.stays_under_half()
    {
        return Some(Caveat::SmallDisk { slices, is_certain: outlook == Outlook::OverHalf });
    }
    if model.sizes.iter().any(|(uncompressed, stored)| uncompressed != stored) {
        model.sizes = model.sizes.iter().map(|&(_, stored)| (stored, stored)).collect();
        model.sizes.sort_unstable();
        if model.stays_under_half() {
            return Some(Caveat::UnevenCompression);
        }
    }
    let mean_bytes = sizes.bytes() / sizes.samples();
    model.sizes.fill((mean_bytes, mean_bytes));
    let long_slices = Model {
        workers: min_model_workers(1.0 + model.spare),
        sizes: vec![(mean_bytes, mean_bytes); MIN_MODEL_SAMPLES as usize],
        ..model
    };
    Some(if !long_slices.stays_under_half() {
        Caveat::TinySamples { mean_bytes }
    } else if sizes.largest() > mean_bytes && model.stays_under_half() {
        uneven()
    } else {
        tiny_slices
    })
}

/// Room for the layout if each slice had the largest sample too, or twice that. If neither will do, the corpus.
pub(crate) fn ample_disk(
    spec: &JobSpec,
    workers: u32,
    disk: Option<u64>,
    will_do: impl Fn(u64) -> bool,
) -> u64 {
    let slice_bytes = spec.sizes.bytes() / u64::from(workers) + spec.sizes.largest();
    let is_between = |bytes| disk < Some(bytes) && bytes < spec.sizes.bytes();
    [1.0, 2.0]
        .map(|times| (times * (1.0 + spec.spare) * slice_bytes as f64) as u64)
        .into_iter()
        .find(|&bytes| workers > FEW_WORKERS && is_between(bytes) && will_do(bytes))
        .unwrap_or(spec.sizes.bytes())
}

/// The fewest workers for a scaled-down copy. With fewer, each disk would hold much of the corpus, and the
/// copy would flatter the job.
fn min_model_workers(copies: f64) -> u32 {
    MIN_MODEL_WORKERS.max(2.0 * copies) as u32
}

#[derive(PartialEq)]
enum Outlook {
    UnderHalf,
    Doubtful,
    OverHalf,
}

/// A job that is small enough to forecast at once.
struct Model {
    seed: u64,
    scheme: SchemeKind,
    spare: f64,
    /// The job's own, since a copy has other lanes. It comes far too late to be planned.
    restart: Restart,
    workers: u32,
    /// Before compression, which is what the layout goes by, and as stored. In rising order of the first.
    sizes: Vec<(u64, u64)>,
    key_bytes: KeyBytes,
    disk_slices: Option<f64>,
    transport: Transport,
}

impl Model {
    /// The job itself, or a copy in which each sample stands for several of like size. The copy gives up
    /// workers first and only then samples a worker. Shorter slices fare worse, so it errs towards a warning.
    fn of(
        spec: &JobSpec,
        key_bytes: KeyBytes,
        workers: u32,
        disk_slices: Option<f64>,
        transport: Transport,
    ) -> Self {
        let spare = spec.spare.min(MAX_MODEL_SPARE);
        let disk_slices = disk_slices.map(|slices| slices.min(1.0 + MAX_MODEL_SPARE));
        let mut model = Self {
            seed: spec.seed,
            scheme: spec.scheme,
            restart: heaviest_restart(spec),
            spare,
            workers,
            sizes: Vec::new(),
            key_bytes,
            disk_slices,
            transport,
        };
        let all = spec.sizes.samples();
        let affordable = (MAX_COPIES_PLANNED / model.copies() / f64::from(MIN_EPOCHS)) as u32;
        let least = MIN_MODEL_SAMPLES.max((MIN_MODEL_SAMPLES_A_COPY * (1.0 + spare)) as u32);
        let kept = all.min(affordable.max(least).into());
        let in_proportion = (u64::from(workers) * kept / all) as u32;
        model.workers = in_proportion.max(min_model_workers(model.copies())).min(workers);
        let uncompressed = spec.sizes.uncompressed();
        for index in 0..kept {
            let samples = (index * all / kept) as u32..((index + 1) * all / kept) as u32;
            let mean = |sizes: &SizeProfile| sizes.estimate_range(samples.clone()) / samples.len() as u64;
            model.sizes.push((mean(&uncompressed), mean(&spec.sizes)));
        }
        model.sizes.sort_unstable();
        model
    }

    /// Of samples that were alike before compression, a profile has only the mean and the bounds. This puts each at
    /// one of the bounds, and keeps the mean.
    fn at_its_most_uneven(self, all: &SizeProfile) -> Self {
        let (kept, uncompressed, mut owed) = (self.sizes.len() as u64, all.uncompressed(), 0);
        let mut sizes = Vec::from_iter((0..kept).map(|index| {
            let sample = SampleId((2 * index + 1) * all.samples() / (2 * kept));
            let (least, most) = all.bounds(sample);
            owed += all.estimate(sample);
            let stored = if owed >= most { most } else { least };
            owed = owed.saturating_sub(stored);
            (uncompressed.estimate(sample), stored)
        }));
        sizes.sort_by_key(|&(uncompressed, _)| uncompressed);
        Self { sizes, ..self }
    }

    /// The most copies of a sample that the disks may hold.
    fn copies(&self) -> f64 {
        self.disk_slices.unwrap_or(0.0).max(1.0 + self.spare).min(self.workers.into())
    }

    fn stays_under_half(&self) -> bool {
        self.outlook() == Outlook::UnderHalf
    }

    fn outlook(&self) -> Outlook {
        let size = |sample| self.sizes[sample as usize].1;
        let sizes = SizeProfile::of(self.sizes.len() as u64, |id| self.sizes[id as usize].0).compressed(size);
        let slice_bytes = sizes.bytes() as f64 / f64::from(self.workers);
        let job = Job {
            spec: JobSpec { seed: self.seed, ..JobSpec::of_sizes(self.scheme, self.spare, sizes) },
            members: Membership::numbered(self.workers as usize).expect("no more than the job has"),
            sizes: &|sample| size(sample.0),
            key_bytes: self.key_bytes,
            disk: self.disk_slices.map(|slices| (slices * slice_bytes) as u64),
            rates: Rates::of_link(1),
            loss: 0.0,
            transport: self.transport,
        };
        let affordable = MAX_COPIES_PLANNED / self.copies() / self.sizes.len() as f64;
        let settling = settling_epochs(&job);
        let epochs = settling + (affordable as u32).clamp(MIN_EPOCHS, MAX_EPOCHS);
        // The global pool would leave a thread for each core behind, in processes that run for months.
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread can be started");
        let Ok(epochs) = pool.install(|| plan_epochs(&job, epochs)) else { return Outlook::Doubtful };
        let order_bytes = MAX_ORDER_BYTES * f64::from(self.workers);
        let cost =
            |epoch: &Figures| (epoch.link_bytes as f64 + order_bytes) / epoch.uncoded_bytes.max(1) as f64;
        let costs: Vec<f64> = epochs.later.iter().map(cost).collect();
        let (mean, rare) = mean_and_rare_cost(&costs[settling as usize..]);
        let is_sent = !Budget::holds_whole_corpus(job.disk, &job.spec, self.workers);
        let Restart { of_corpus, of_step } = if is_sent { self.restart } else { Restart::default() };
        let moved_bytes = job.spec.sizes.bytes() as f64 - slice_bytes;
        let plain = bytes_of_a_plain_step(&job) / moved_bytes.max(1.0);
        let at_a_restart = mean * (1.0 - of_step).max(0.0) + plain * of_corpus;
        let worst = costs.iter().copied().fold(0.0, f64::max);
        if worst > 0.5 {
            Outlook::OverHalf
        } else if worst > MAX_PLANNED_COST || rare.max(at_a_restart) > 0.5 {
            Outlook::Doubtful
        } else {
            Outlook::UnderHalf
        }
    }
}

/// What it would take for a step to send every sample plain, to the owners of a whole cycle.
fn bytes_of_a_plain_step(job: &Job) -> f64 {
    let (sizes, workers) = (&job.spec.sizes, job.members.count());
    let owners = cycle_epochs(&job.spec, &job.members).min(workers);
    let plain = |sample: u64| {
        let receivers = (0..owners).map(|owner| (sample as u32 * owners + owner) % workers);
        Broadcast::plain(SampleId(sample), receivers.collect())
    };
    let (mut bundle, mut meter) = (Bundle::new(sizes), TrafficMeter::new(job));
    let mut sent = Vec::from_iter((0..sizes.samples()).filter_map(|sample| bundle.add(plain(sample))));
    sent.extend(bundle.rest());
    sent.iter().map(|broadcast| meter.broadcast(broadcast).link).sum()
}

/// Epochs that cost next to nothing widen the deviation, but say nothing of costly ones. So a rare one is also estimated
/// from those above the median alone.
fn mean_and_rare_cost(costs: &[f64]) -> (f64, f64) {
    let rare = |middle: f64, among: &[f64]| {
        let squares: f64 = among.iter().map(|cost| (cost - middle).powi(2)).sum();
        middle + DEVIATIONS * (squares / among.len() as f64).sqrt()
    };
    let (mean, mut sorted) = (costs.iter().sum::<f64>() / costs.len() as f64, costs.to_vec());
    sorted.sort_by(f64::total_cmp);
    let upper = &sorted[sorted.len() / 2..];
    let from_upper = if costs.len() < MAX_EPOCHS as usize / 2 { f64::MAX } else { rare(upper[0], upper) };
    (mean, rare(mean, costs).min(from_upper))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ring(sizes: SizeProfile) -> JobSpec {
        JobSpec::of_sizes(SchemeKind::Ring, 2.0, sizes)
    }

    fn of(workers: u32, samples: u32, size: u64, disk: Option<u64>) -> Option<Caveat> {
        let sizes = SizeProfile::of(samples.into(), |_| size);
        caveat(&ring(sizes), KeyBytes { first: 5.0, later: 5.0 }, workers, disk, Transport::Relay)
    }

    #[test]
    fn disks_far_below_the_layout_are_warned_of() {
        assert_eq!(
            of(12, 1200, 10_000, Some(1_300_000)),
            Some(Caveat::SmallDisk { slices: 1.3, is_certain: true })
        );
        assert_eq!(of(12, 1200, 10_000, Some(3_000_000)), None);
    }

    #[test]
    fn a_layout_is_judged_by_the_sizes_that_it_was_made_for() {
        let by_kind = |light, heavy| move |sample| if sample < 10_000 { light } else { heavy };
        let sizes = SizeProfile::of(12_000, by_kind(8000, 9000)).compressed(by_kind(230, 9000));
        let found = caveat(&ring(sizes), KeyBytes::default(), 8, None, Transport::Relay);
        assert_eq!(found, Some(Caveat::UnevenCompression));
    }

    /// With one in fifty, `reshuffle plan` has epochs at 0.8 of uncoded delivery.
    #[test]
    fn a_few_rows_that_do_not_compress_among_others_of_their_size_are_warned_of() {
        let with = |stored: fn(u64) -> u64| {
            let sizes = SizeProfile::of(1000, |_| 60_000).compressed(stored);
            caveat(&ring(sizes), KeyBytes::default(), 16, None, Transport::Relay)
        };
        assert_eq!(with(|it| if it % 50 == 7 { 45_000 } else { 100 }), Some(Caveat::UnevenCompression));
        assert_eq!(with(|it| 15_000 + it * 7919 % 10_000), None);
    }

    /// With the light samples, `reshuffle plan` has epochs over half.
    #[test]
    fn light_samples_need_a_disk_nearer_to_the_layout_than_heavy_ones() {
        assert_eq!(of(12, 1200, 10_000, Some(2_400_000)), None);
        assert!(matches!(of(12, 1200, 100, Some(24_000)), Some(Caveat::SmallDisk { slices: 2.4, .. })));
    }

    #[test]
    fn a_large_job_is_judged_by_a_copy_that_keeps_its_largest_samples() {
        let with_tail = |tail_bytes: u64, disk| {
            let sizes =
                SizeProfile::of(1_000_000, |sample| if sample < 999_980 { 10_000 } else { tail_bytes });
            caveat(&ring(sizes), KeyBytes::default(), 240, disk, Transport::Relay)
        };
        assert_eq!(with_tail(1_000_000, None), None);
        for disk in [None, Some(400_000_000)] {
            let found = with_tail(1_000_000_000, disk);
            assert!(matches!(found, Some(Caveat::UnevenSamples { largest_bytes: 1_000_000_000, .. })));
        }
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
            let sizes = SizeProfile::of(120, |sample| (1 + sample) * scale);
            caveat(&ring(sizes), KeyBytes { first: 33.0, later: 33.0 }, 3, disk, Transport::Relay)
        };
        assert!(matches!(of_three(1, None), Some(Caveat::TinySamples { .. })));
        assert_eq!((of_three(1, Some(1 << 20)), of_three(100, None)), (None, None));
    }

    /// With 20 of them, `reshuffle bench` has shown epochs at 0.6 of uncoded delivery.
    #[test]
    fn a_few_heavy_samples_among_many_light_ones_are_warned_of() {
        let with_heavy = |heavy: u64| {
            let sizes = SizeProfile::of(200, |sample| if sample < 200 - heavy { 100 } else { 45_000 });
            caveat(&ring(sizes), KeyBytes::default(), 4, None, Transport::Relay)
        };
        assert!(matches!(with_heavy(20), Some(Caveat::UnevenSamples { .. })));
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
