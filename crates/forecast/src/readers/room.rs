//! What the disks of a job with readers hold, all together and on average.

use std::cmp::Reverse;

use reshuffle_plan::{
    SLACK_DIVISOR,
    grid::{Band, Grid},
};

use crate::{figures::DiskTooSmall, job::Job, network::Transport};

/// Between peers, so much of a round is on its way, and on two disks.
const IN_TRANSIT: f64 = 1.0 / SLACK_DIVISOR as f64;

pub(super) struct Room {
    /// For each source, the share that fits of what should stay on the disks between two uses.
    kept: Vec<f64>,
    /// Of the readers, on one worker.
    greatest_share: f64,
    budget_bytes: f64,
    /// `None` between peers, who keep what they have read.
    layout_bytes: Option<f64>,
}

impl Room {
    pub fn new(job: &Job, grid: &Grid) -> Result<Self, DiskTooSmall> {
        let (settings, workers) = (job.spec.grid.as_ref().expect("the job has readers"), job.members.count());
        let greatest_share = f64::from(settings.readers.div_ceil(workers)) / f64::from(settings.readers);
        let (epoch_bytes, rounds) = (job.spec.epoch_bytes() as f64, f64::from(settings.rounds));
        let slice_bytes = job.spec.least_disk(workers);
        if let Some(disk_bytes) = job.disk.filter(|&disk| disk < slice_bytes) {
            return Err(DiskTooSmall { disk_bytes, slice_bytes });
        }
        let by_default = (settings.unread_slices() + job.spec.spare) * epoch_bytes;
        let budget_bytes = job.disk.map_or(by_default, |disk| disk as f64 / greatest_share);
        let sources = settings.sources_of(&job.spec.sizes);
        let mut room =
            Self { kept: vec![1.0; sources.len()], greatest_share, budget_bytes, layout_bytes: None };
        if let Transport::Peers = job.transport {
            let mut left = budget_bytes - (1.0 + IN_TRANSIT) / rounds * epoch_bytes;
            let mut by_weight = Vec::from_iter(sources.into_iter().zip(&mut room.kept));
            by_weight.sort_by_key(|((source, _), _)| Reverse(source.weight));
            for ((source, ids), kept) in by_weight {
                let (resting, read_again_at_once) = rests(source.weight.as_f64() / rounds);
                let resting_bytes = resting * job.spec.sizes.estimate_range(ids) as f64;
                if resting_bytes > 0.0 {
                    *kept = 1.0 - (1.0 - read_again_at_once) * (1.0 - left / resting_bytes).clamp(0.0, 1.0);
                    left -= resting_bytes;
                }
            }
        } else {
            let of_band = |band: Band| grid.bytes_of(band) as f64 * copies(band, rounds);
            let (layout_bytes, round_bytes) = (grid.bands().map(of_band).sum::<f64>(), epoch_bytes / rounds);
            if job.disk.is_some() && layout_bytes > budget_bytes {
                room.kept.fill(((budget_bytes - round_bytes) / (layout_bytes - round_bytes)).clamp(0.0, 1.0));
            }
            room.layout_bytes = Some(layout_bytes);
        }
        Ok(room)
    }

    pub fn kept_of(&self, band: Band) -> f64 {
        self.kept[band.lot().content().source]
    }

    pub fn greatest_share(&self) -> f64 {
        self.greatest_share
    }

    /// On the worker with the most readers, in an epoch that reads so many bytes.
    pub fn peak_bytes(&self, read_bytes: f64) -> f64 {
        self.layout_bytes.unwrap_or(2.0 * read_bytes).min(self.budget_bytes) * self.greatest_share
    }
}

/// For a source of which each round reads this share: how much of it a round does not read, and the share of its uses
/// that follow one in the round before. Passes are in independent orders, so the gap between two uses has a triangular
/// distribution, from none to two passes.
fn rests(read: f64) -> (f64, f64) {
    if read >= 1.0 {
        return (0.0, 1.0);
    }
    (1.0 - read + read.powi(3) / 6.0, read.powi(2) - (2.0 * read - 1.0).max(0.0).powi(3) / (3.0 * read))
}

/// The disk that a band takes, for each of its bytes.
fn copies(band: Band, rounds: f64) -> f64 {
    let (shape, read) = (band.shape(), band.lot().content().weight.as_f64() / rounds);
    let [full, idle] =
        [shape.disk().full, shape.disk().idle].map(|it| f64::from(it) / f64::from(shape.rows()));
    idle + read.min(1.0) * (full - idle) + (read - 1.0).max(0.0)
}
