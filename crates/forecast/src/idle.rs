//! How long trainers stand idle. The next epoch arrives while they train only as far as the disks have room, so
//! one epoch's training is replayed against the workers' own disk policy.

use rayon::prelude::*;
use reshuffle_plan::{Discard, DiskPlan, Pace, SEGMENTS};
use serde::Serialize;

use crate::{
    exchange::Exchanging,
    figures::{DiskTooSmall, Forecast},
    job::Job,
    network::Transport,
    run::{Step, first_steps},
};

/// An epoch's training is replayed in so many ticks.
const TICKS: usize = 128;

/// Trainers of one speed, which read their slices evenly and meet no fault.
#[derive(Clone, Copy, Debug)]
pub struct Training {
    /// What an epoch takes if they never wait.
    pub epoch_s: f64,
    pub epochs: u32,
    /// If an epoch is longer than this, the coming slice is read back towards its end.
    pub trust_hashes_s: f64,
}

/// The time that each trainer waits, with one choice of the dataset's options.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Idle {
    pub early_start: bool,
    pub discard: bool,
    pub first_batch_s: f64,
    /// Between two epochs, once the job is under way.
    pub wait_s: f64,
    /// Over all epochs.
    pub idle_s: f64,
}

/// With neither an early start nor discarding, with either, and with both. `forecast` is that of `job`.
pub fn idle_times(job: &Job, forecast: &Forecast, training: Training) -> Result<Vec<Idle>, DiskTooSmall> {
    let (fill_s, period_s) = (forecast.first_epoch.period_s, forecast.steady.period_s);
    let (steps, mut times) = (first_steps(job)?, Vec::new());
    for discard in [false, true] {
        let overlap = Overlap { job, steps: &steps, epoch_s: training.epoch_s, period_s, discard };
        // The disk reads back while the rest of the stream comes.
        let wait_s = |from_s| overlap.wait_s(from_s).max(read_back_s(job, training));
        let steady_wait_s = wait_s(0.0);
        for early_start in [false, true] {
            let first_batch_s = if early_start { fill_s / f64::from(SEGMENTS) } else { fill_s };
            // Trainers that start early cannot pass the first stream, and the second begins only after it.
            let first_idle_s = first_batch_s.max(fill_s - training.epoch_s);
            let second_wait_s = if early_start { wait_s(fill_s - first_idle_s) } else { steady_wait_s };
            let later_s = match training.epochs {
                0 | 1 => 0.0,
                epochs => second_wait_s + f64::from(epochs - 2) * steady_wait_s,
            };
            let idle_s = first_idle_s + later_s;
            times.push(Idle { early_start, discard, first_batch_s, wait_s: steady_wait_s, idle_s });
        }
    }
    Ok(times)
}

/// What is left of reading the coming slice back when trainers ask for it, if that takes longer than they train.
fn read_back_s(job: &Job, training: Training) -> f64 {
    let rate = job.rates.disk.filter(|_| training.epoch_s > training.trust_hashes_s);
    rate.map_or(0.0, |rate| (job.slice_bytes() * 8.0 / rate as f64 - training.epoch_s).max(0.0))
}

/// One epoch of training, beside the stream that leads to the next.
struct Overlap<'a> {
    job: &'a Job<'a>,
    steps: &'a [Step],
    epoch_s: f64,
    period_s: f64,
    discard: bool,
}

impl Overlap<'_> {
    /// What is left of the period when training ends, if the next epoch may begin to come `from_s` into it.
    fn wait_s(&self, from_s: f64) -> f64 {
        let done_s = match self.job.transport {
            Transport::Peers => self
                .steps
                .par_iter()
                .map(|step| self.exchange_s(step, from_s))
                .reduce(|| self.period_s, f64::min),
            Transport::Relay | Transport::Multicast(_) => self.stream_s(from_s),
        };
        self.period_s - done_s
    }

    /// How much of the period the link gets through. It goes no further than every worker has room for.
    fn stream_s(&self, from_s: f64) -> f64 {
        let (starts_s, mut done_s) = (self.segment_starts_s(), 0.0);
        let begin = |step: &Step| step.disk.begin(self.job, step.share.clone(), &step.reading_order);
        let mut disks: Vec<_> = self.steps.par_iter().map(begin).collect();
        for tick in 0..TICKS {
            let limits = disks.par_iter_mut().zip(self.steps).map(|(disk, step)| {
                self.train(tick, step, &mut disk.plan);
                disk.plan.segment_limit(self.pace())
            });
            let limit_s = starts_s[limits.min().unwrap_or(SEGMENTS) as usize];
            done_s = limit_s.clamp(done_s, done_s + self.open_s(tick, from_s));
            let sent = starts_s[1..].partition_point(|&end_s| end_s <= done_s) as u32;
            disks.par_iter_mut().for_each(|disk| disk.receive_before(sent));
        }
        done_s
    }

    /// How much of the period one worker gets through, as it copies from its peers.
    fn exchange_s(&self, step: &Step, from_s: f64) -> f64 {
        let plan = step.disk.plan(self.job, step.share.clone(), &step.reading_order);
        let (mut disk, mut share) = (Exchanging::new(self.job, plan, &step.reading_order), 0.0);
        for tick in 0..TICKS {
            self.train(tick, step, &mut disk.plan);
            share = disk.copy_until(share + self.open_s(tick, from_s) / self.period_s);
        }
        share * self.period_s
    }

    fn train(&self, tick: usize, step: &Step, plan: &mut DiskPlan) {
        let read = |tick| step.reading_order.len() * tick / TICKS;
        if self.discard {
            for &sample in &step.reading_order[read(tick)..read(tick + 1)] {
                plan.discard(sample, Discard::First);
            }
            plan.unpin_discards_if_late(self.pace());
            plan.take_spent();
        }
    }

    /// The part of a tick that lies after `from_s`.
    fn open_s(&self, tick: usize, from_s: f64) -> f64 {
        let tick_s = self.epoch_s / TICKS as f64;
        ((tick + 1) as f64 * tick_s - from_s).clamp(0.0, tick_s)
    }

    fn pace(&self) -> Pace {
        Pace::new(self.epoch_s, self.period_s)
    }

    /// The link's time before each segment, and then the whole period.
    fn segment_starts_s(&self) -> Vec<f64> {
        let mut bytes = vec![0; SEGMENTS as usize];
        for arrival in self.steps.iter().flat_map(|step| &step.share.arrivals) {
            bytes[arrival.segment as usize] += arrival.wants.iter().map(|&it| self.job.size(it)).sum::<u64>();
        }
        let (all, mut before) = (bytes.iter().sum::<u64>().max(1), 0);
        let start_s = |bytes: u64| {
            before += bytes;
            self.period_s * ((before - bytes) as f64 / all as f64)
        };
        bytes.into_iter().map(start_s).chain([self.period_s]).collect()
    }
}
