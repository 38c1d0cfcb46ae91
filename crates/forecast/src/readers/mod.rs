//! The forecast of a job that has readers. It adds up bands, so its time does not grow with the samples. Only
//! where single samples matter are the disks followed.

mod advice;
mod followed;
mod keeping;
mod miniature;
mod room;
mod stream;

use std::ops::{Range, RangeInclusive};

use rayon::prelude::*;
use reshuffle_plan::{
    Budget, Epoch, Leg, SampleId, SchemeKind,
    grid::{Dealing, Grid, Stretch, Weight},
};

pub use self::advice::ring_link_bytes;
pub(crate) use self::advice::{caveat, jump_passes_in_rounds, weak_shuffle};
use self::{followed::Count, keeping::Supply, room::Room};
use crate::{
    figures::{DiskTooSmall, Figures},
    job::Job,
    load::Load,
    network::Transport,
    run::PlannedEpochs,
    traffic::{Traffic, TrafficMeter, orders, orders_of_a_later_leg},
};

/// So many stand for all within about 1%. With only one, all would skip the same segments.
const FEW_DISKS: RangeInclusive<u32> = 2..=8;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Effort {
    /// For warnings, which hold up a job's start.
    Quick,
    /// Disks are followed through rounds and repeats too.
    Thorough,
}

/// Plans epoch 0, and so many `epochs` from the first in which every lot has had a pass.
pub(crate) fn plan_epochs(job: &Job, epochs: u32, effort: Effort) -> Result<PlannedEpochs, DiskTooSmall> {
    let grid = Grid::new(&job.spec);
    let (dealing, room) = (Dealing::new(&job.spec, &job.members), Room::new(job, &grid)?);
    if followed::is_possible(job) && (followed::has_heavy_samples(job) || room.kept_share() < 1.0) {
        return followed::plan_epochs(job, epochs);
    }
    let settled = job.spec.epochs_a_pass();
    let epochs = settled..settled + Epoch::from(epochs);
    let repeats = grid.lots().iter().any(|lot| lot.content().weight > Weight::ONE);
    let is_rough = match job.spec.scheme {
        SchemeKind::Grid => repeats || room.kept_share() < 1.0,
        _ => !job.spec.has_plain_epochs(),
    };
    let follows = effort == Effort::Thorough && is_rough;
    let counted = follows.then(|| count(job, epochs.clone())).flatten();
    let bands = Bands { job, grid, dealing, room };
    Ok(PlannedEpochs {
        later: bands.of_epochs(epochs, counted.as_ref().map(|it| &it.epochs[..])),
        first: bands.of_epochs(0..1, None).remove(0),
        workers_followed: counted.map_or(0, |it| it.disks),
    })
}

/// Follows the disks of the job or of a miniature: all if there is time, or else a few. `None` if neither can be done.
fn count(job: &Job, epochs: Range<Epoch>) -> Option<Count> {
    let (spec, workers) = (&job.spec, job.members.count());
    let (is_coded, fills, all) =
        (spec.scheme == SchemeKind::Grid, spec.fills_every_epoch(), spec.sizes.samples());
    let follow = |samples: u64, disks: RangeInclusive<u32>| {
        let most = followed::most_disks(job, samples, epochs.end).min(*disks.end());
        if !disks.contains(&most) {
            None
        } else if samples == all {
            followed::traffic_of_legs(job, epochs.clone(), most)
        } else {
            miniature::traffic_of_legs(job, samples, epochs.clone(), most)
        }
    };
    let (least, ample) = (miniature::least_samples(job), miniature::ample_samples(job));
    // An uncoded step leaves out only the segments of which a worker holds all. A miniature has far more of those.
    let mut whole = [Some(all), (is_coded || fills).then_some(least)].into_iter().flatten();
    let mut partial = [ample, least, all].into_iter().filter(|_| is_coded && !fills);
    whole
        .find_map(|samples| follow(samples, workers..=workers))
        .or_else(|| partial.find_map(|samples| follow(samples, FEW_DISKS)))
}

struct Bands<'a> {
    job: &'a Job<'a>,
    grid: Grid,
    dealing: Dealing,
    room: Room,
}

impl Bands<'_> {
    /// Traffic that has been `counted` for each epoch takes the place of the estimate.
    fn of_epochs(&self, epochs: Range<Epoch>, counted: Option<&[Traffic]>) -> Vec<Figures> {
        let (first, has_peers) = (epochs.start, matches!(self.job.transport, Transport::Peers));
        let supplies =
            has_peers.then(|| keeping::supplies(self.job, self.room.budget_bytes(), epochs.clone()));
        let supply = |epoch: Epoch| Some(&supplies.as_ref()?[(epoch - first) as usize]);
        let counted = |epoch: Epoch| Some(counted?[(epoch - first) as usize]);
        epochs.into_par_iter().map(|epoch| self.figures(epoch, supply(epoch), counted(epoch))).collect()
    }

    /// There are `supplies` between peers, one for each source.
    fn figures(&self, epoch: Epoch, supplies: Option<&Vec<Supply>>, counted: Option<Traffic>) -> Figures {
        let (job, workers) = (self.job, f64::from(self.job.members.count()));
        let stretches = self.grid.stretches(epoch);
        let (read_bytes, _) = self.weigh(&stretches, |_| 1.0);
        let (moved_bytes, _) =
            self.weigh(&stretches, |it| if it.tick == 0 { 1.0 } else { 1.0 - 1.0 / workers });
        let (mut traffic, mut peer_bytes, mut written_bytes) = (Traffic::default(), 0.0, moved_bytes);
        if let Some(supplies) = supplies {
            let header_bytes =
                TrafficMeter::new(job).peer_header_bytes(SampleId(job.spec.sizes.samples() / 2));
            let sources = job.spec.grid.iter().flat_map(|it| it.sources_of(&job.spec.sizes));
            for ((source, ids), supply) in sources.zip(supplies) {
                let bytes = job.spec.sizes.estimate_range(ids) as f64 + source.samples as f64 * header_bytes;
                peer_bytes += bytes * supply.by_workers;
            }
            traffic = traffic + self.plain_passes(1.0, |number, _| supplies[number].by_senders);
        } else if Budget::holds_whole_corpus(job.disk, &job.spec, job.members.count()) {
            traffic = traffic + self.plain(&stretches, workers, |it| f64::from(u8::from(it.tick == 0)));
        } else if epoch > 0 && job.spec.fills_every_epoch() {
            let sources = Vec::from_iter(job.spec.grid.iter().flat_map(|it| it.sources_of(&job.spec.sizes)));
            let receivers = (read_bytes / job.spec.sizes.bytes() as f64).clamp(1.0, workers);
            traffic = traffic
                + self.plain_passes(receivers, |number, _| {
                    share_that_moves(sources[number].0.weight.as_f64(), workers)
                });
        } else {
            // The fill brings all of the first round, with each sample once.
            let is_filled = |it: &Stretch| epoch == 0 && it.round == 0 && it.tick > 0;
            let ticks = Vec::from_iter(stretches.iter().filter(|it| it.rows.start == 0 && !is_filled(it)));
            // A full disk first gives up the records that would wait longest, which free the most for each delivery lost.
            let unkept = |it: &Stretch| {
                if it.tick == 0 || is_filled(it) { 0.0 } else { (1.0 - self.room.kept_share()).powi(2) }
            };
            traffic = traffic + self.stream(&ticks) + self.plain(&stretches, 1.0, unkept);
            written_bytes = ticks.iter().map(|it| self.written_bytes(it)).sum();
        }
        let (traffic, share) = (self.orders(epoch) + counted.unwrap_or(traffic), self.room.greatest_share());
        let load = Load {
            link: traffic.link,
            port: traffic.port,
            peers: peer_bytes * share,
            disk: written_bytes * share,
        };
        Figures::of(
            job,
            traffic,
            &load,
            moved_bytes.round() as u64,
            peer_bytes,
            self.room.peak_bytes(read_bytes),
        )
    }

    /// The master's orders, and what else it costs to begin each later leg. Between peers, or to disks that hold
    /// everything, a round comes as one leg.
    fn orders(&self, epoch: Epoch) -> Traffic {
        let (job, has_steps) = (self.job, followed::is_sent_in_legs(self.job));
        let is_sent = |leg: &Leg| leg.number == 0 || has_steps;
        let later = followed::routes(job, epoch).skip(1).map(|route| route.leg).filter(is_sent);
        let packets =
            if has_steps { TrafficMeter::new(job).first_announcements() } else { Traffic::default() };
        orders(job, epoch) + later.map(|leg| orders_of_a_later_leg(job, epoch, leg) + packets).sum()
    }

    /// The bytes and the samples of a share of each stretch.
    fn weigh(&self, stretches: &[Stretch], share: impl Fn(&Stretch) -> f64) -> (f64, f64) {
        stretches.iter().fold((0.0, 0.0), |(bytes, samples), stretch| {
            let (band, rows) = (self.grid.band(stretch.band), share(stretch) * stretch.rows.len() as f64);
            let ids = &band.lot().content().ids;
            (
                bytes + rows * self.grid.bytes_of(band) as f64 / f64::from(band.shape().rows()),
                samples + rows * (ids.end - ids.start) as f64 / f64::from(band.lot().rows()),
            )
        })
    }

    /// A share of each stretch, sent plain to so many workers.
    fn plain(&self, stretches: &[Stretch], receivers: f64, share: impl Fn(&Stretch) -> f64) -> Traffic {
        let source_of = |stretch: &Stretch| self.grid.band(stretch.band).lot().content().source;
        self.plain_passes(receivers, |number, samples| {
            self.weigh(stretches, |it| if source_of(it) == number { share(it) } else { 0.0 }).1
                / samples as f64
        })
    }

    /// The same for so many passes over each source, which is given by its number and its samples.
    fn plain_passes(&self, receivers: f64, passes_over: impl Fn(usize, u64) -> f64) -> Traffic {
        let (sizes, mut meter) = (&self.job.spec.sizes, TrafficMeter::new(self.job));
        let settings = self.job.spec.grid.as_ref().expect("the job has readers");
        let mut traffic = Traffic::default();
        for (number, (source, ids)) in settings.sources_of(sizes).into_iter().enumerate() {
            let passes = passes_over(number, source.samples);
            for (run, mean_bytes) in sizes.runs(ids) {
                let one = meter.plain(SampleId(run.start.midpoint(run.end)), receivers);
                let mean = Traffic {
                    link: one.link - one.payload + mean_bytes,
                    payload: mean_bytes,
                    read_bytes: mean_bytes,
                    ..one
                };
                traffic = traffic + mean.times((run.end - run.start) as f64 * passes);
            }
        }
        Traffic { port: traffic.link * receivers / f64::from(self.job.members.count()), ..traffic }
    }

    fn written_bytes(&self, stretch: &Stretch) -> f64 {
        let band = self.grid.band(stretch.band);
        let records = if stretch.tick == 0 { band.shape().disk().full } else { band.shape().disk().writes };
        self.grid.bytes_of(band) as f64 * f64::from(records) / f64::from(band.shape().rows())
    }
}

/// About what share of a source has a reader in one epoch whose worker did not read it in the last.
fn share_that_moves(weight: f64, workers: f64) -> f64 {
    // For each number of workers, the chance that just so many have read a sample.
    let (draws, mut chances) = (weight.round().max(1.0), vec![1.0]);
    chances.resize(draws as usize + 1, 0.0);
    for _ in 0..draws as u32 {
        for had in (0..chances.len() - 1).rev() {
            let is_new = chances[had] * (1.0 - had as f64 / workers);
            (chances[had], chances[had + 1]) = (chances[had] - is_new, chances[had + 1] + is_new);
        }
    }
    let stays: f64 =
        (0..).zip(chances).map(|(had, chance)| chance * (f64::from(had) / workers).powf(draws)).sum();
    weight.min(1.0) * (1.0 - stays * weight.min(1.0))
}
