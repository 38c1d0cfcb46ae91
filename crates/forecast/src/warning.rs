//! All that a job should hear before it starts. It takes about a second to work out, or some more for a
//! large spare on small disks.

use reshuffle_plan::{Budget, DiskLimit, Excess, JobSpec, Membership, SampleId, SchemeKind, excess};

use crate::{
    caveat::{Caveat, caveat, fitting_spare},
    job::{Job, KeyBytes},
    network::{Rates, Transport},
    readers,
    traffic::{TrafficMeter, orders},
};

const MOST_JUMP_PASSES: f64 = 1.05;
const MOST_EXCESS: f64 = 0.05;
/// A slice and the least spare of which half is promised.
const PROMISED_DISK_SLICES: f64 = 3.0;

/// A limit that this job will not keep, or may not. Figures are rounded up, lest they read as within it.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Warning {
    #[error(transparent)]
    OverHalf(Caveat),
    #[error(
        "these samples are so small beside their hashes and keys that the first epoch or a jump costs up to \
         {:.2} passes, not {MOST_JUMP_PASSES}; larger samples would cost less, or under multicast a larger MTU",
        (passes * 100.0).ceil() / 100.0
    )]
    CostlyJumps { passes: f64 },
    #[error(
        "later rounds come on top of a filled layout, so the first epoch or a jump costs up to about {:.2} passes, \
         not {MOST_JUMP_PASSES}; fewer --rounds would cost less",
        (passes * 100.0).ceil() / 100.0
    )]
    CostlyRounds { passes: f64 },
    #[error(
        "with slices this short, ring gives a sample the same worker, or the same company, again {}% more often \
         than chance; if that matters, use --scheme lookahead",
        (excess * 100.0).ceil()
    )]
    ShortSlices { excess: f64 },
    #[error(
        "with {steps} samples for each reader, grid gives two samples the same reader again over 5% more often than \
         chance; if that matters, give fewer --readers, or use --scheme uncoded"
    )]
    FewSteps { steps: u32 },
    #[error(
        "a round or a thinned epoch reads only {bands:.1} bands of the grid, whose samples stay together, so batch-mates \
         meet again more often than chance; if that matters, give fewer --rounds or --readers, or use --scheme uncoded"
    )]
    FewBands { bands: f64 },
}

impl Warning {
    /// Whether the disks would keep the promise of half, and only the job's own `--spare` is in the way. That is part
    /// of a job's identity, so it can be put right only before the job begins.
    pub fn forbids_a_new_job(&self) -> bool {
        matches!(*self, Self::OverHalf(Caveat::SmallDisk { slices, is_certain: true }) if 1.0 + fitting_spare(slices) >= PROMISED_DISK_SLICES)
    }
}

/// `disks` has each member's limit, or one that all have.
pub fn warnings(
    spec: &JobSpec,
    key_bytes: KeyBytes,
    members: &Membership,
    disks: &[DiskLimit],
    transport: Transport,
) -> Vec<Warning> {
    let spec = &spec.like_the_heaviest_mix();
    let disk = typical_disk(spec, members.count(), disks);
    let training = JobSpec { sizes: spec.sizes.clone().without_validation(), ..spec.clone() };
    let (sizes, rates) = (&|sample| spec.sizes.estimate(sample), Rates::of_link(1));
    let job =
        Job { spec: training, members: members.clone(), sizes, key_bytes, disk, rates, loss: 0.0, transport };
    let caveat = match spec.grid {
        Some(_) => readers::caveat(&job, spec.sizes.ample_validation_part(members.count())),
        None => caveat(spec, key_bytes, members.count(), disk, transport),
    };
    let (spec, passes) = (&job.spec, jump_passes(&job));
    let in_rounds = readers::jump_passes_in_rounds(&job).filter(|&it| it > 1.0).map(|it| it * passes);
    let Excess { returns, meetings } = excess(spec, members);
    let excess = returns.max(meetings);
    let all = [
        caveat.map(Warning::OverHalf),
        // A corpus of empty files has no pass to measure by.
        (passes > MOST_JUMP_PASSES && passes.is_finite()).then_some(Warning::CostlyJumps { passes }),
        in_rounds.filter(|&it| it > MOST_JUMP_PASSES).map(|passes| Warning::CostlyRounds { passes }),
        (excess > MOST_EXCESS).then_some(Warning::ShortSlices { excess }),
        readers::weak_shuffle(spec),
    ];
    all.into_iter().flatten().collect()
}

/// One disk for training samples that stands for all, or `None` for the default. What a worker has beyond the
/// layout is of no use to one that is short.
fn typical_disk(spec: &JobSpec, workers: u32, disks: &[DiskLimit]) -> Option<u64> {
    let with_spare =
        |spare: f64| ((1.0 + spare) * spec.sizes.bytes() as f64 / f64::from(workers)).ceil() as u64;
    let bytes = |limit: &DiskLimit| match *limit {
        DiskLimit::JobSpare => with_spare(spec.spare),
        DiskLimit::OwnSpare(spare) => with_spare(spare),
        DiskLimit::Bytes(bytes) => {
            bytes.saturating_sub(spec.sizes.validation_bytes().div_ceil(workers.into()))
        }
    };
    let (least, layout) = (disks.iter().map(bytes).min()?, with_spare(spec.spare));
    if least >= layout {
        return disks.iter().all(|limit| *limit != DiskLimit::JobSpare).then_some(least);
    }
    let total: u128 = disks.iter().map(|limit| u128::from(bytes(limit).min(layout))).sum();
    Some((total / disks.len() as u128) as u64)
}

/// What a jump costs, in passes. Each sample goes once, plain, to as many workers as the layout has copies.
fn jump_passes(job: &Job) -> f64 {
    let &Job { ref spec, disk, transport, .. } = job;
    let (sizes, workers) = (&spec.sizes, job.members.count());
    let copies = match spec.scheme {
        _ if matches!(transport, Transport::Peers) => 1.0,
        _ if Budget::holds_whole_corpus(disk, spec, workers) => workers.into(),
        SchemeKind::Uncoded => 1.0,
        _ => f64::min(1.0 + spec.spare, workers.into()),
    };
    let mut meter = TrafficMeter::new(job);
    let headers = sizes.runs(0..sizes.samples()).map(|(run, _)| {
        let traffic = meter.plain(SampleId(run.start.midpoint(run.end)), copies);
        (traffic.link - traffic.payload) * (run.end - run.start) as f64
    });
    1.0 + (headers.sum::<f64>() + orders(job, 0).link) / sizes.bytes() as f64
}
