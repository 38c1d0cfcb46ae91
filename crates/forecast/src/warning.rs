//! All that a job should hear before it starts. It takes under a second to work out, whatever the job.

use reshuffle_plan::{Budget, JobSpec, Membership, SchemeKind, excess_returns};

use crate::{
    caveat::{Caveat, caveat},
    job::{Job, KeyBytes},
    network::{Rates, Transport},
    traffic::{TrafficMeter, orders},
};

const MOST_JUMP_PASSES: f64 = 1.05;
const MOST_EXCESS_RETURNS: f64 = 0.05;

/// A limit that this job will not keep, or may not. Figures are rounded up, lest they read as within it.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Warning {
    #[error(transparent)]
    OverHalf(Caveat),
    #[error(
        "hashes, keys and orders weigh so much beside these samples that the first epoch or a jump costs up to \
         {:.2} passes, not {MOST_JUMP_PASSES}; larger samples would cost less, or under multicast a larger MTU",
        (passes * 100.0).ceil() / 100.0
    )]
    CostlyJumps { passes: f64 },
    #[error(
        "with slices this short, ring gives a sample to the same worker again {}% more often than chance; if \
         that matters, use --scheme lookahead",
        (excess * 100.0).ceil()
    )]
    ShortSlices { excess: f64 },
}

pub fn warnings(
    spec: &JobSpec,
    key_bytes: KeyBytes,
    members: &Membership,
    disk: Option<u64>,
    transport: Transport,
) -> Vec<Warning> {
    let (passes, excess) =
        (jump_passes(spec, key_bytes, members, disk, transport), excess_returns(spec, members));
    let all = [
        caveat(spec, key_bytes, members.count(), disk, transport).map(Warning::OverHalf),
        // A corpus of empty files has no pass to measure by.
        (passes > MOST_JUMP_PASSES && passes.is_finite()).then_some(Warning::CostlyJumps { passes }),
        (excess > MOST_EXCESS_RETURNS).then_some(Warning::ShortSlices { excess }),
    ];
    all.into_iter().flatten().collect()
}

/// What a jump costs, in passes. Each sample goes once, plain, to as many workers as the layout has copies.
fn jump_passes(
    spec: &JobSpec,
    key_bytes: KeyBytes,
    members: &Membership,
    disk: Option<u64>,
    transport: Transport,
) -> f64 {
    let (sizes, workers) = (&spec.sizes, members.count());
    let job = Job {
        spec: spec.clone(),
        members: members.clone(),
        sizes: &|sample| sizes.estimate(sample),
        key_bytes,
        disk,
        rates: Rates::of_link(1),
        loss: 0.0,
        transport,
    };
    let copies = match spec.scheme {
        _ if matches!(transport, Transport::Peers) => 1.0,
        _ if Budget::holds_whole_corpus(disk, spec, workers) => workers.into(),
        SchemeKind::Uncoded => 1.0,
        _ => f64::min(1.0 + spec.spare, workers.into()),
    };
    let mut meter = TrafficMeter::new(&job);
    let headers = sizes.runs(0..sizes.samples()).map(|(run, _)| {
        let traffic = meter.plain(run.start.midpoint(run.end), copies);
        (traffic.link - traffic.payload) * run.len() as f64
    });
    1.0 + (headers.sum::<f64>() + orders(&job, 0).link) / sizes.bytes() as f64
}
