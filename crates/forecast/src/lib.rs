//! What will a job cost? [`forecast`] runs the real planner, the workers' disk policy and the senders'
//! rules for exceptions, epoch by epoch, and weighs the blocks that they would send.

mod disk;
mod limit;
mod link;
mod planners;
mod promise;
mod run;
mod target;
mod warning;

use reshuffle_plan::{JobSpec, Membership, SampleId, SchemeKind};
use serde::Serialize;

pub use self::{
    limit::least_passes,
    link::KeyBytes,
    promise::{Caveat, caveat},
    run::{forecast, usual_epochs},
    target::{MAX_SPARE_SEARCHED, least_spare},
    warning::{Warning, warnings},
};

/// A job without faults, whose trainers take no time.
#[derive(Clone)]
pub struct Job<'a> {
    /// Must be [valid](JobSpec::is_valid).
    pub spec: JobSpec,
    pub members: Membership,
    /// The exact size of each sample.
    pub sizes: &'a (dyn Fn(SampleId) -> u64 + Sync),
    pub key_bytes: KeyBytes,
    /// Each worker's budget, if it is not the slice plus the spare.
    pub disk: Option<u64>,
    pub bits_per_second: u64,
    /// The share of frames that each receiver loses, from 0 to under 1.
    pub loss: f64,
}

impl Job<'_> {
    /// The same job under another scheme and spare.
    pub fn with(&self, scheme: SchemeKind, spare: f64) -> Self {
        Self { spec: JobSpec { scheme, spare, ..self.spec.clone() }, ..self.clone() }
    }

    /// The time to send the corpus once.
    pub fn pass_s(&self) -> f64 {
        self.seconds(self.spec.sizes.bytes() as f64)
    }

    /// A slice as a unit of disk.
    pub fn slice_bytes(&self) -> f64 {
        self.spec.sizes.bytes() as f64 / f64::from(self.members.count())
    }

    fn seconds(&self, link_bytes: f64) -> f64 {
        link_bytes * 8.0 / self.bits_per_second as f64
    }

    fn size(&self, sample: SampleId) -> u64 {
        match self.spec.sizes.bounds(sample) {
            (least, most) if least == most => least,
            _ => (self.sizes)(sample),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Forecast {
    /// The mean of the epochs after the first, with the highest of their peaks of disk.
    #[serde(flatten)]
    pub steady: Figures,
    /// The one of those epochs that saves the least.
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
    /// The samples that change owner.
    pub uncoded_bytes: u64,
    /// The time that `link_bytes` take on the link.
    pub period_s: f64,
    /// The most that any worker needs at any instant, if it frees each sample as soon as it may.
    pub peak_disk_slices: f64,
}

impl Figures {
    /// Infinite if nothing has to be sent.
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
