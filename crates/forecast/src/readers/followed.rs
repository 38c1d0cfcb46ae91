//! The forecast of a grid whose workers cannot keep all the records that they are dealt, since their disks are small
//! or some samples weigh much beside a spare. Sums over bands do not show what that costs, so each disk is followed.

use std::{iter::successors, ops::Range};

use rayon::prelude::*;
use reshuffle_plan::{
    Budget, Epoch, Itinerary, Layout, Leg, Route, SEGMENTS, SchemeKind, SendingOrder, StorageMap, Stream,
    WorkerIx, layout,
};

use crate::{
    disk::{Disk, DiskEpoch},
    figures::DiskTooSmall,
    job::Job,
    network::Transport,
    run::{PlannedEpochs, figures},
    traffic::{Traffic, TrafficMeter, orders},
};

/// Bounds the time.
const MOST_SAMPLES: u64 = 100_000;
/// Likewise, for a job whose epochs have several legs. Each counts as all of the corpus, and as at least so many.
const MOST_SAMPLES_OF_ALL_LEGS: u64 = 1_000_000;
const LEAST_SAMPLES_A_LEG: u64 = 4000;
const LEAST_SAMPLES_A_WORKER: u64 = 200;
/// The share of a slice from which a sample is heavy.
const HEAVY_SAMPLE: f64 = 0.25;

pub(super) fn is_possible(job: &Job) -> bool {
    is_sent_by_the_grid(job) && job.spec.has_plain_epochs() && job.spec.sizes.samples() <= MOST_SAMPLES
}

fn is_sent_by_the_grid(job: &Job) -> bool {
    job.spec.scheme == SchemeKind::Grid
        && !matches!(job.transport, Transport::Peers)
        && !Budget::holds_whole_corpus(job.disk, &job.spec, job.members.count())
}

pub(super) fn has_heavy_samples(job: &Job) -> bool {
    let sizes = &job.spec.sizes;
    sizes.largest() > 2 * (sizes.bytes() / sizes.samples())
        && sizes.largest() as f64 > HEAVY_SAMPLE * job.slice_bytes()
}

pub(super) fn plan_epochs(job: &Job, epochs: u32) -> Result<PlannedEpochs, DiskTooSmall> {
    let (mut disks, mut later) = (Disks::new(job), Vec::new());
    for epoch in 0..=epochs.into() {
        let stream = if epoch == 0 { Stream::Fill } else { Stream::Step };
        let (traffic, outcomes) = disks.advance(Route { stream, epoch, leg: Leg::default() })?;
        later.push(figures(job, stream, orders(job, epoch) + traffic, &outcomes));
    }
    Ok(PlannedEpochs { first: later.remove(0), later, workers_followed: job.members.count() })
}

/// Whether the disks can be followed through so many epochs, if the job has so many samples.
pub(super) fn can_follow(job: &Job, samples: u64, epochs: Epoch) -> bool {
    let least = LEAST_SAMPLES_A_LEG.max(LEAST_SAMPLES_A_WORKER * u64::from(job.members.count()));
    let most_legs = (MOST_SAMPLES_OF_ALL_LEGS / samples.max(least)) as usize;
    is_sent_by_the_grid(job) && (0..epochs).flat_map(|epoch| routes(job, epoch)).nth(most_legs).is_none()
}

/// What the streams and fetches of each of these epochs send. `None` if the disks cannot be followed.
pub(super) fn traffic_of_legs(job: &Job, epochs: Range<Epoch>) -> Option<Vec<Traffic>> {
    if !can_follow(job, job.spec.sizes.samples(), epochs.end) {
        return None;
    }
    let mut disks = Disks::new(job);
    let mut all = vec![Traffic::default(); epochs.end as usize];
    for route in (0..epochs.end).flat_map(|epoch| routes(job, epoch)) {
        let sum = &mut all[route.epoch as usize];
        *sum = *sum + disks.advance(route).ok()?.0;
    }
    Some(all.split_off(epochs.start as usize))
}

/// An epoch's streams. A fill brings all of the first round.
fn routes(job: &Job, epoch: Epoch) -> impl Iterator<Item = Route> + use<> {
    let itinerary = Itinerary::new(&job.spec, epoch);
    let first = match epoch == 0 || job.spec.fills_every_epoch() {
        true => Route { stream: Stream::Fill, epoch, leg: itinerary.end_of(0) },
        false => Route { stream: Stream::Step, epoch, leg: Leg::default() },
    };
    successors(Some(first), move |last| {
        Some(Route { stream: Stream::Step, epoch, leg: itinerary.after(last.leg)? })
    })
}

struct Disks<'a> {
    job: &'a Job<'a>,
    senders: Box<dyn Layout>,
    disks: Vec<(WorkerIx, Disk)>,
}

impl<'a> Disks<'a> {
    fn new(job: &'a Job<'a>) -> Self {
        let senders = layout(&job.spec, &job.members);
        let disk = |worker| (worker, Disk::within(senders.budget(job.disk.into(), worker)));
        Self { job, disks: (0..job.members.count()).map(disk).collect(), senders }
    }

    /// Takes all through one stream, and counts that and their fetches.
    fn advance(&mut self, route: Route) -> Result<(Traffic, Vec<DiskEpoch>), DiskTooSmall> {
        let job = self.job;
        let new_layout = || layout(&job.spec, &job.members);
        let outcomes = self.disks.par_iter_mut().map_init(new_layout, |layout, (worker, disk)| {
            disk.advance(job, layout.share(route, *worker, &disk.held))
        });
        let outcomes: Vec<DiskEpoch> = outcomes.collect::<Result<_, _>>()?;
        let (mut meter, mut traffic) = (TrafficMeter::new(job), Traffic::default());
        let mut map = StorageMap::new(job.members.count(), job.spec.sizes.clone());
        for (worker, outcome) in (0..).zip(&outcomes) {
            map.set(worker, outcome.needs.clone());
            traffic = traffic + outcome.fetched.iter().map(|&sample| meter.fetch(sample)).sum();
        }
        for segment in 0..SEGMENTS {
            self.senders.broadcasts(&map, route, SendingOrder::Any, segment, &mut |broadcast| {
                traffic = traffic + meter.broadcast(&broadcast);
            });
        }
        Ok((traffic, outcomes))
    }
}
