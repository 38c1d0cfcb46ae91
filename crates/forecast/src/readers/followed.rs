//! The forecast of a grid whose workers cannot keep all the records that they are dealt, since their disks are small
//! or some samples weigh much beside a spare. Sums over bands do not show what that costs, so each disk is followed.

use rayon::prelude::*;
use reshuffle_plan::{Budget, Leg, Route, SEGMENTS, SchemeKind, SendingOrder, StorageMap, Stream, layout};

use crate::{
    disk::{Disk, DiskEpoch},
    figures::DiskTooSmall,
    job::Job,
    network::Transport,
    run::{PlannedEpochs, figures},
    traffic::{TrafficMeter, orders},
};

/// Bounds the time.
const MOST_SAMPLES: u64 = 100_000;
/// Of a slice.
const HEAVY_SAMPLE: f64 = 0.25;

pub(super) fn is_possible(job: &Job) -> bool {
    let (spec, sizes) = (&job.spec, &job.spec.sizes);
    spec.scheme == SchemeKind::Grid
        && spec.has_plain_epochs()
        && !matches!(job.transport, Transport::Peers)
        && !Budget::holds_whole_corpus(job.disk, spec, job.members.count())
        && sizes.samples() <= MOST_SAMPLES
}

pub(super) fn has_heavy_samples(job: &Job) -> bool {
    let sizes = &job.spec.sizes;
    sizes.largest() > 2 * (sizes.bytes() / sizes.samples())
        && sizes.largest() as f64 > HEAVY_SAMPLE * job.slice_bytes()
}

pub(super) fn plan_epochs(job: &Job, epochs: u32) -> Result<PlannedEpochs, DiskTooSmall> {
    let (workers, new_layout) = (job.members.count(), || layout(&job.spec, &job.members));
    let (mut senders, mut later) = (new_layout(), Vec::new());
    let disk = |worker| (worker, Disk::within(senders.budget(job.disk.into(), worker)));
    let mut disks = Vec::from_iter((0..workers).map(disk));
    for epoch in 0..=epochs.into() {
        let stream = if epoch == 0 { Stream::Fill } else { Stream::Step };
        let route = Route { stream, epoch, leg: Leg::default() };
        let outcomes = disks.par_iter_mut().map_init(new_layout, |layout, (worker, disk)| {
            disk.advance(job, layout.share(route, *worker, &disk.held))
        });
        let outcomes: Vec<DiskEpoch> = outcomes.collect::<Result<_, _>>()?;
        let (mut meter, mut traffic) = (TrafficMeter::new(job), orders(job, epoch));
        let mut map = StorageMap::new(workers, job.spec.sizes.clone());
        for (worker, outcome) in (0..).zip(&outcomes) {
            map.set(worker, outcome.needs.clone());
            traffic = traffic + outcome.fetched.iter().map(|&sample| meter.fetch(sample)).sum();
        }
        for segment in 0..SEGMENTS {
            senders.broadcasts(&map, route, SendingOrder::Any, segment, &mut |broadcast| {
                traffic = traffic + meter.broadcast(&broadcast);
            });
        }
        later.push(figures(job, stream, traffic, &outcomes));
    }
    Ok(PlannedEpochs { first: later.remove(0), later, workers_followed: workers })
}
