//! What the disks of a job with readers hold, all together and on average.

use reshuffle_plan::grid::{Band, Grid};

use crate::{figures::DiskTooSmall, job::Job, network::Transport};

pub(super) struct Room {
    /// The share that fits of what the layout keeps between two uses.
    kept: f64,
    /// The greatest share of the readers, on one worker.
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
        let mut room = Self { kept: 1.0, greatest_share, budget_bytes, layout_bytes: None };
        if !matches!(job.transport, Transport::Peers) {
            let of_band = |band: Band| grid.bytes_of(band) as f64 * copies(band, rounds);
            let (layout_bytes, round_bytes) = (grid.bands().map(of_band).sum::<f64>(), epoch_bytes / rounds);
            if job.disk.is_some() && layout_bytes > budget_bytes {
                room.kept = ((budget_bytes - round_bytes) / (layout_bytes - round_bytes)).clamp(0.0, 1.0);
            }
            room.layout_bytes = Some(layout_bytes);
        }
        Ok(room)
    }

    pub fn kept_share(&self) -> f64 {
        self.kept
    }

    pub fn budget_bytes(&self) -> f64 {
        self.budget_bytes
    }

    pub fn greatest_share(&self) -> f64 {
        self.greatest_share
    }

    /// On the worker with the most readers, in an epoch that reads so many bytes.
    pub fn peak_bytes(&self, read_bytes: f64) -> f64 {
        self.layout_bytes.unwrap_or(2.0 * read_bytes).min(self.budget_bytes) * self.greatest_share
    }
}

/// The disk that a band takes, for each of its bytes.
fn copies(band: Band, rounds: f64) -> f64 {
    let (shape, read) = (band.shape(), band.lot().content().weight.as_f64() / rounds);
    let [full, idle] =
        [shape.disk().full, shape.disk().idle].map(|it| f64::from(it) / f64::from(shape.rows()));
    idle + read.min(1.0) * (full - idle) + (read - 1.0).max(0.0)
}
