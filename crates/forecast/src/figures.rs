//! What a forecast says.

use serde::Serialize;

use crate::load::Bottleneck;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Forecast {
    /// The mean of the epochs after the first, or of those in which the job has settled, with the highest of their peaks of disk.
    #[serde(flatten)]
    pub steady: Figures,
    /// The one of those epochs that saves the least, or between peers the longest.
    pub worst_epoch: Figures,
    /// Epoch 0, which starts from empty disks.
    pub first_epoch: Figures,
    /// How many epochs after the first were planned.
    pub epochs_planned: u32,
    /// How many workers' disks were followed. In a large job a few stand for the rest, as long as they
    /// hardly depart from the layout.
    pub workers_followed: u32,
}

/// One epoch. The names are those of `reshuffle status --json`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Figures {
    pub link_bytes: u64,
    pub payload_bytes: u64,
    /// Lost frames made good, and samples that single workers ask for plain.
    pub repair_bytes: u64,
    /// What the port of an average worker carries from the senders.
    pub port_bytes: u64,
    /// The samples that change owner.
    pub uncoded_bytes: u64,
    /// What workers copy from each other.
    pub peer_bytes: u64,
    /// The samples that senders read for it, and their bytes. `status` has no such figures.
    #[serde(skip)]
    pub read_samples: u64,
    #[serde(skip)]
    pub read_bytes: u64,
    /// The time that the bytes need on the slowest part of their way.
    pub period_s: f64,
    pub bottleneck: Bottleneck,
    /// The most that any worker needs at any instant, if it frees each sample as soon as it may.
    pub peak_disk_slices: f64,
}

impl Figures {
    /// Uncoded bytes over link bytes. Infinite if nothing has to be sent.
    pub fn gain(&self) -> f64 {
        if self.link_bytes == 0 { f64::INFINITY } else { self.uncoded_bytes as f64 / self.link_bytes as f64 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a disk of {disk_bytes} bytes cannot hold a slice of {slice_bytes}; raise --disk or add workers")]
pub struct DiskTooSmall {
    pub disk_bytes: u64,
    pub slice_bytes: u64,
}
