//! A job's epochs, one after another: the workers say what they need, and the senders' stream is counted.

use rayon::prelude::*;
use reshuffle_plan::{
    Budget, Epoch, Needs, SEGMENTS, SampleId, SchemeKind, Share, StorageMap, Stream, WorkerIx, cycle_epochs,
};

use crate::disk::{Disk, DiskEpoch};
use crate::figures::{DiskTooSmall, Figures, Forecast};
use crate::job::Job;
use crate::load::Load;
use crate::network::Transport;
use crate::planners::Planners;
use crate::readers::Effort;
use crate::traffic::{Traffic, TrafficMeter, orders};

/// At first only the disks of about this many samples are followed, and of at least this many workers,
/// because following a disk costs several times as much as planning its stream.
const FOLLOWED_SAMPLES: u64 = 500_000;
const FOLLOWED_WORKERS: u64 = 8;

/// Every disk is followed once more than this fraction of the samples are exceptions. Below it, each costs
/// the same whatever other workers do, and the followed workers' cost can be scaled up.
const MAX_SCALED_EXCEPTIONS: f64 = 0.02;

/// How many epochs a job takes to show its full cost. On disks below the layout the first epoch leaves what is due
/// soonest, and it is a whole cycle of the scheme until all that did not fit has been missed.
pub(crate) fn settling_epochs(job: &Job) -> u32 {
    let is_short = job.disk.is_some_and(|disk| disk as f64 <= (0.95 + job.spec.spare) * job.slice_bytes());
    let is_sent = !matches!(job.transport, Transport::Peers)
        && !Budget::holds_whole_corpus(job.disk, &job.spec, job.members.count());
    if is_short && is_sent && job.spec.grid.is_none() { cycle_epochs(&job.spec, &job.members) } else { 0 }
}

/// The forecast of a job that has run for long. A large job needs fewer epochs for that, since they differ less.
pub fn steady_forecast(job: &Job) -> Result<Forecast, DiskTooSmall> {
    let (samples, settling) = (job.spec.sizes.samples(), settling_epochs(job));
    let epochs = match job.spec.scheme {
        SchemeKind::Uncoded | SchemeKind::Structured => (1_000_000 / samples).clamp(1, 12),
        SchemeKind::Lookahead | SchemeKind::Ring | SchemeKind::Grid => (12_000_000 / samples).clamp(4, 12),
    } as u32;
    // The epochs of such a job differ much within a cycle.
    Ok(sum_up(job, plan_epochs(job, settling + epochs.next_multiple_of(settling.max(1)))?, settling))
}

/// Plans epoch 0 and so many `epochs` after it, at least one, and sums them up.
pub fn forecast(job: &Job, epochs: u32) -> Result<Forecast, DiskTooSmall> {
    Ok(sum_up(job, plan_epochs(job, epochs.max(1))?, 0))
}

fn sum_up(
    job: &Job,
    PlannedEpochs { first, later, workers_followed }: PlannedEpochs,
    settling: u32,
) -> Forecast {
    let (epochs_planned, later) = (later.len() as u32, &later[settling as usize..]);
    let mean = |bytes: fn(&Figures) -> u64| {
        (later.iter().map(|epoch| u128::from(bytes(epoch))).sum::<u128>() / later.len() as u128) as u64
    };
    let cost = |epoch: &Figures| match job.transport {
        Transport::Peers => epoch.period_s,
        _ => 1.0 / epoch.gain(),
    };
    let worst_epoch = *later.iter().max_by(|a, b| cost(a).total_cmp(&cost(b))).expect("at least one");
    let steady = Figures {
        link_bytes: mean(|epoch| epoch.link_bytes),
        payload_bytes: mean(|epoch| epoch.payload_bytes),
        repair_bytes: mean(|epoch| epoch.repair_bytes),
        port_bytes: mean(|epoch| epoch.port_bytes),
        uncoded_bytes: mean(|epoch| epoch.uncoded_bytes),
        peer_bytes: mean(|epoch| epoch.peer_bytes),
        read_samples: mean(|epoch| epoch.read_samples),
        read_bytes: mean(|epoch| epoch.read_bytes),
        period_s: later.iter().map(|epoch| epoch.period_s).sum::<f64>() / later.len() as f64,
        bottleneck: worst_epoch.bottleneck,
        peak_disk_slices: later.iter().map(|epoch| epoch.peak_disk_slices).fold(0.0, f64::max),
    };
    Forecast { steady, worst_epoch, first_epoch: first, epochs_planned, workers_followed }
}

pub(crate) struct PlannedEpochs {
    pub first: Figures,
    pub later: Vec<Figures>,
    pub workers_followed: u32,
}

/// Plans epoch 0 and so many `epochs` after it. Follows only a few disks, if they can stand for the rest.
pub(crate) fn plan_epochs(job: &Job, epochs: u32) -> Result<PlannedEpochs, DiskTooSmall> {
    if job.spec.grid.is_some() {
        return crate::readers::plan_epochs(job, epochs, Effort::Thorough);
    }
    let planners = Planners::new(&job.spec, &job.members);
    let follow = |workers| Run::new(job, &planners, workers).plan(epochs);
    match follow(few_workers(job))? {
        Some(planned) => Ok(planned),
        None => Ok(follow(job.members.count().into())?.expect("nobody is left to stand for")),
    }
}

fn few_workers(job: &Job) -> u64 {
    let workers = u64::from(job.members.count());
    (workers * FOLLOWED_SAMPLES / job.spec.sizes.samples()).max(FOLLOWED_WORKERS).min(workers)
}

/// One worker when an epoch has been released, and its part in the stream that leads to the next.
pub(crate) struct Step {
    pub disk: Disk,
    /// The slice that its trainers are about to read.
    pub reading_order: Vec<SampleId>,
    pub share: Share,
}

/// From epoch 0 to epoch 1, for a few workers.
pub(crate) fn first_steps(job: &Job) -> Result<Vec<Step>, DiskTooSmall> {
    let planners = Planners::new(&job.spec, &job.members);
    let mut run = Run::new(job, &planners, few_workers(job));
    run.advance_disks(0)?;
    let (stream, workers, samples) = (run.stream(1), job.members.count(), job.spec.sizes.samples());
    let step = |(worker, disk)| {
        planners.with(worker, workers, |scheme| Step {
            disk,
            reading_order: reshuffle_plan::slice(scheme, &job.spec, &job.members, 0, worker),
            share: Share::new(scheme, stream, 1, worker, samples),
        })
    };
    Ok(run.disks.into_par_iter().map(step).collect())
}

struct Run<'a> {
    job: &'a Job<'a>,
    planners: &'a Planners,
    disks: Vec<(WorkerIx, Disk)>,
}

impl<'a> Run<'a> {
    /// Follows the disks of so many workers.
    fn new(job: &'a Job<'a>, planners: &'a Planners, followed: u64) -> Self {
        let worker = |index| (index * u64::from(job.members.count()) / followed) as WorkerIx;
        let budget = Budget::new(job.disk, &job.spec, job.members.count());
        Self {
            job,
            planners,
            disks: (0..followed).map(|index| (worker(index), Disk::within(budget))).collect(),
        }
    }

    /// `None` if the followed disks cannot stand for the others.
    fn plan(mut self, last_epoch: u32) -> Result<Option<PlannedEpochs>, DiskTooSmall> {
        let mut epochs = Vec::new();
        for epoch in 0..=last_epoch.into() {
            let outcomes = self.advance_disks(epoch)?;
            let Some(traffic) = self.traffic(epoch, &outcomes) else { return Ok(None) };
            epochs.push(figures(self.job, self.stream(epoch), traffic, &outcomes));
        }
        let (first, workers_followed) = (epochs.remove(0), self.disks.len() as u32);
        Ok(Some(PlannedEpochs { first, later: epochs, workers_followed }))
    }

    fn stream(&self, epoch: Epoch) -> Stream {
        if let Transport::Peers = self.job.transport {
            if epoch == 0 { Stream::Owners } else { Stream::Exchange }
        } else if Budget::holds_whole_corpus(self.job.disk, &self.job.spec, self.job.members.count()) {
            Stream::Everything
        } else if epoch == 0 {
            Stream::Fill
        } else {
            Stream::Step
        }
    }

    fn advance_disks(&mut self, epoch: Epoch) -> Result<Vec<DiskEpoch>, DiskTooSmall> {
        let (job, planners, stream) = (self.job, self.planners, self.stream(epoch));
        let (workers, samples) = (job.members.count(), job.spec.sizes.samples());
        let outcomes = self.disks.par_iter_mut().map(|(worker, disk)| {
            let share =
                planners.with(*worker, workers, |scheme| Share::new(scheme, stream, epoch, *worker, samples));
            disk.advance(job, share)
        });
        outcomes.collect()
    }

    /// The epoch's bytes, or `None` if the followed disks cannot stand for the others.
    fn traffic(&self, epoch: Epoch, outcomes: &[DiskEpoch]) -> Option<Traffic> {
        let (job, workers) = (self.job, self.job.members.count());
        if self.stream(epoch) == Stream::Exchange {
            // A sender's verdict takes about ten bytes, for up to megabytes of samples.
            return Some(orders(job, epoch));
        }
        let mut meter = TrafficMeter::new(job);
        let fetched =
            outcomes.iter().flat_map(|outcome| &outcome.fetched).map(|&sample| meter.fetch(sample)).sum();
        // A default budget shrinks with a light slice, so even a disk for the whole corpus may want some
        // again.
        if self.stream(epoch) == Stream::Everything
            && outcomes.iter().all(|outcome| outcome.needs == Needs::NOTHING)
        {
            return Some(fetched);
        }
        let mut map = StorageMap::new(workers, job.spec.sizes.clone());
        for worker in 0..workers {
            map.set(worker, Needs::NO_EXCEPTIONS);
        }
        let exceptions: usize = outcomes.iter().map(|outcome| outcome.exceptions).sum();
        let scale = f64::from(workers) / outcomes.len() as f64;
        let mut on_layout = None;
        if scale > 1.0 && exceptions > 0 {
            if exceptions as f64 * scale > MAX_SCALED_EXCEPTIONS * job.spec.sizes.samples() as f64 {
                return None;
            }
            on_layout = Some(self.stream_traffic(epoch, &map));
        }
        for ((worker, _), outcome) in self.disks.iter().zip(outcomes) {
            map.set(*worker, outcome.needs.clone());
        }
        let traffic = self.stream_traffic(epoch, &map) + fetched;
        let scaled = |on_layout: Traffic| traffic.times(scale) + on_layout.times(1.0 - scale);
        Some(on_layout.map_or(traffic, scaled) + orders(job, epoch))
    }

    fn stream_traffic(&self, epoch: Epoch, map: &StorageMap) -> Traffic {
        let stream = self.stream(epoch);
        let parts = self.planners.split(SEGMENTS, |scheme, segments| {
            let (mut meter, mut traffic) = (TrafficMeter::new(self.job), Traffic::default());
            for segment in segments {
                map.broadcasts(scheme, stream, epoch, segment, &mut |broadcast| {
                    traffic = traffic + meter.broadcast(&broadcast);
                });
            }
            traffic
        });
        parts.into_iter().sum()
    }
}

/// The sum over all workers, followed or not.
fn of_all(job: &Job, outcomes: &[DiskEpoch], amount: fn(&DiskEpoch) -> f64) -> f64 {
    outcomes.iter().map(amount).sum::<f64>() * f64::from(job.members.count()) / outcomes.len() as f64
}

pub(crate) fn figures(job: &Job, stream: Stream, traffic: Traffic, outcomes: &[DiskEpoch]) -> Figures {
    let sizes = &job.spec.sizes;
    let total = |bytes: fn(&DiskEpoch) -> u64| {
        outcomes.iter().map(|outcome| u128::from(bytes(outcome))).sum::<u128>()
    };
    let most = |bytes: fn(&DiskEpoch) -> u64| outcomes.iter().map(bytes).max().unwrap_or(0) as f64;
    let moved = total(|outcome| outcome.moved_bytes) * u128::from(sizes.bytes());
    let uncoded_bytes = (moved / total(|outcome| outcome.slice_bytes).max(1)) as u64;
    let disk = most(|outcome| outcome.stored_bytes);
    let (mut peer_bytes, mut load) = (0.0, Load { link: traffic.link, port: traffic.port, peers: 0.0, disk });
    if stream == Stream::Exchange {
        let header_bytes = TrafficMeter::new(job).peer_header_bytes(SampleId(sizes.samples() / 2));
        let payload_bytes = of_all(job, outcomes, |outcome| outcome.stored_bytes as f64);
        peer_bytes = payload_bytes + header_bytes * of_all(job, outcomes, |it| it.copied_samples as f64);
        load.peers = disk * peer_bytes / payload_bytes.max(1.0);
    }
    Figures::of(job, traffic, &load, uncoded_bytes, peer_bytes, most(|outcome| outcome.peak_bytes))
}

impl Figures {
    pub(crate) fn of(
        job: &Job,
        traffic: Traffic,
        load: &Load,
        uncoded_bytes: u64,
        peer_bytes: f64,
        peak_bytes: f64,
    ) -> Self {
        let (period_s, bottleneck) = load.period(job);
        Self {
            link_bytes: traffic.link.round() as u64,
            payload_bytes: traffic.payload.round() as u64,
            repair_bytes: traffic.repair.round() as u64,
            port_bytes: traffic.port.round() as u64,
            uncoded_bytes,
            peer_bytes: peer_bytes.round() as u64,
            read_samples: traffic.read_samples.round() as u64,
            read_bytes: traffic.read_bytes.round() as u64,
            period_s,
            bottleneck,
            peak_disk_slices: peak_bytes / job.slice_bytes().max(1.0),
        }
    }
}
