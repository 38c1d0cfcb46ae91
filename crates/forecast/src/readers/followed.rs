//! The forecast of a grid whose workers cannot keep all the records that they are dealt, since their disks are small
//! or some samples weigh much beside a spare. Sums over bands do not show what that costs, so each disk is followed.

use std::{iter::successors, ops::Range};

use rayon::prelude::*;
use reshuffle_plan::{
    Budget, Epoch, Itinerary, Layout, Leg, Route, SEGMENTS, SchemeKind, SendingOrder, StorageMap, Stream,
    WorkerIx, grid::Dealing, layout,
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
/// Where some disks stand for all, so do some segments, which lie a stride apart and have about so many samples.
const COUNTED_SAMPLES: u64 = 250_000;
const LONGEST_STRIDE: u64 = 255;
/// The share of a slice from which a sample is heavy.
const HEAVY_SAMPLE: f64 = 0.25;

pub(super) fn is_possible(job: &Job) -> bool {
    let spec = &job.spec;
    spec.scheme == SchemeKind::Grid
        && is_sent_in_legs(job)
        && spec.has_plain_epochs()
        && spec.sizes.samples() <= MOST_SAMPLES
}

pub(super) fn is_sent_in_legs(job: &Job) -> bool {
    !matches!(job.transport, Transport::Peers)
        && !Budget::holds_whole_corpus(job.disk, &job.spec, job.members.count())
}

pub(super) fn has_heavy_samples(job: &Job) -> bool {
    let sizes = &job.spec.sizes;
    sizes.largest() > 2 * (sizes.bytes() / sizes.samples())
        && sizes.largest() as f64 > HEAVY_SAMPLE * job.slice_bytes()
}

pub(super) fn plan_epochs(job: &Job, epochs: u32) -> Result<PlannedEpochs, DiskTooSmall> {
    let (mut disks, mut later) = (Disks::new(job, job.members.count()), Vec::new());
    for epoch in 0..=epochs.into() {
        let stream = if epoch == 0 { Stream::Fill } else { Stream::Step };
        let route = Route { stream, epoch, leg: Leg::default() };
        let outcomes = disks.advance(route)?;
        later.push(figures(job, stream, orders(job, epoch) + disks.traffic(route, &outcomes, 1), &outcomes));
    }
    Ok(PlannedEpochs { first: later.remove(0), later, workers_followed: job.members.count() })
}

/// How many disks can be followed through so many epochs, if the job has so many samples.
pub(super) fn most_disks(job: &Job, samples: u64, epochs: Epoch) -> u32 {
    if !is_sent_in_legs(job) {
        return 0;
    }
    let workers = u64::from(job.members.count());
    let most_legs = (MOST_SAMPLES_OF_ALL_LEGS / LEAST_SAMPLES_A_LEG) as usize;
    let legs = (0..epochs).flat_map(|epoch| routes(job, epoch)).take(most_legs + 1).count();
    if legs > most_legs {
        return 0;
    }
    let weight = samples.max(LEAST_SAMPLES_A_WORKER * workers) * legs as u64;
    (MOST_SAMPLES_OF_ALL_LEGS * workers / weight).min(workers) as u32
}

/// What the streams and fetches of some epochs send.
pub(super) struct Count {
    pub epochs: Vec<Traffic>,
    /// How many disks were followed.
    pub disks: u32,
}

/// Follows about so many disks, which stand for all. `None` if one is too small, or the streams are too long.
pub(super) fn traffic_of_legs(job: &Job, epochs: Range<Epoch>, followed: u32) -> Option<Count> {
    let is_whole = followed == job.members.count();
    let streamed = job.spec.epoch_samples().saturating_mul(epochs.end - epochs.start);
    // An odd stride does not fall in with the order of bands, which goes by reversed bits.
    let stride = if is_whole { 1 } else { (streamed / COUNTED_SAMPLES) | 1 };
    let stride = (stride <= LONGEST_STRIDE).then_some(stride as u32)?;
    let mut disks = Disks::new(job, followed);
    let mut all = vec![Traffic::default(); (epochs.end - epochs.start) as usize];
    for route in (0..epochs.end).flat_map(|epoch| routes(job, epoch)) {
        let outcomes = disks.advance(route).ok()?;
        if let Some(index) = route.epoch.checked_sub(epochs.start) {
            all[index as usize] = all[index as usize] + disks.traffic(route, &outcomes, stride);
        }
    }
    Some(Count { epochs: all, disks: disks.disks.len() as u32 })
}

/// An epoch's streams. A fill brings all of the first round.
pub(super) fn routes(job: &Job, epoch: Epoch) -> impl Iterator<Item = Route> + use<> {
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
    /// Each with the workers that it stands for. It belongs to the first.
    disks: Vec<(Vec<WorkerIx>, Disk)>,
}

impl<'a> Disks<'a> {
    /// Follows about so many disks. One stands only for workers with as many readers as its own.
    fn new(job: &'a Job<'a>, followed: u32) -> Self {
        let (senders, dealing) = (layout(&job.spec, &job.members), Dealing::new(&job.spec, &job.members));
        let readers = |worker: &WorkerIx| dealing.readers(*worker).len();
        let mut workers = Vec::from_iter(0..job.members.count());
        workers.sort_by_key(readers);
        let kinds = workers.chunk_by(|one, other| readers(one) == readers(other));
        let groups = kinds.flat_map(|alike| alike.chunks(workers.len().div_ceil(followed as usize)));
        let disk = |group: &[_]| (group.to_vec(), Disk::within(senders.budget(job.disk.into(), group[0])));
        Self { job, disks: groups.map(disk).collect(), senders }
    }

    /// Takes them through one stream, and what they then fetch.
    fn advance(&mut self, route: Route) -> Result<Vec<DiskEpoch>, DiskTooSmall> {
        let job = self.job;
        let new_layout = || layout(&job.spec, &job.members);
        let outcomes = self.disks.par_iter_mut().map_init(new_layout, |layout, (workers, disk)| {
            disk.advance(job, layout.share(route, workers[0], &disk.held))
        });
        outcomes.collect()
    }

    /// Counts that stream and those fetches. Unless all disks are followed it must be a step, whose needs name only
    /// segments and so hold for other workers too.
    fn traffic(&mut self, route: Route, outcomes: &[DiskEpoch], stride: u32) -> Traffic {
        let (mut meter, mut traffic) = (TrafficMeter::new(self.job), Traffic::default());
        let mut map = StorageMap::new(self.job.members.count(), self.job.spec.sizes.clone());
        for ((workers, _), outcome) in self.disks.iter().zip(outcomes) {
            workers.iter().for_each(|&worker| map.set(worker, outcome.needs.clone()));
            let fetched: Traffic = outcome.fetched.iter().map(|&sample| meter.fetch(sample)).sum();
            traffic = traffic + fetched.times(workers.len() as f64);
        }
        let segments = ((route.epoch % Epoch::from(stride)) as u32..SEGMENTS).step_by(stride as usize);
        let stands_for = f64::from(SEGMENTS) / segments.len() as f64;
        for segment in segments {
            self.senders.broadcasts(&map, route, SendingOrder::Any, segment, &mut |broadcast| {
                traffic = traffic + meter.broadcast(&broadcast).times(stands_for);
            });
        }
        traffic
    }
}
