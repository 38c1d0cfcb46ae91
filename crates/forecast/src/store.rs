//! What a job asks of the object store that has its corpus.

use serde::Serialize;

use crate::{
    figures::{Figures, Forecast},
    job::Job,
    network::Transport,
};

/// A store, and the corpus in it.
#[derive(Clone, Copy, Debug)]
pub struct Store {
    /// What it gives all senders together.
    pub bits_per_second: u64,
    pub requests_per_s: u32,
    /// One pass over the files, in large ranges.
    pub pass_requests: u64,
    pub pass_bytes: u64,
    /// The share of the samples that are read in place, and so need a mirror to spare the store.
    pub in_place_share: f64,
    /// What all their mirrors take.
    pub mirror_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct StoreReads {
    pub requests: u64,
    pub bytes: u64,
    /// The least that the store takes for them.
    pub time_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct StoreForecast {
    pub bits_per_second: u64,
    pub requests_per_s: u32,
    /// The room that mirrors need on all senders together.
    pub mirror_bytes: u64,
    /// Indexing, or with a manifest the first epoch. With room for mirrors, nothing else reads the store.
    pub first_pass: StoreReads,
    /// Without that room, it follows indexing, or with a manifest takes the place of the first pass.
    pub first_epoch_without_mirrors: StoreReads,
    pub later_epoch_without_mirrors: StoreReads,
}

impl Store {
    pub fn forecast(&self, job: &Job, epochs: &Forecast) -> StoreForecast {
        let first_pass = self.reads(self.pass_requests as f64, self.pass_bytes as f64);
        let singly = |epoch: &Figures| {
            self.reads(
                epoch.read_samples as f64 * self.in_place_share,
                epoch.read_bytes as f64 * self.in_place_share,
            )
        };
        let is_in_file_order = matches!(job.transport, Transport::Peers) && job.spec.rounds() == 1;
        let in_place_files = self.mirror_bytes as f64 / self.pass_bytes.max(1) as f64;
        StoreForecast {
            bits_per_second: self.bits_per_second,
            requests_per_s: self.requests_per_s,
            mirror_bytes: self.mirror_bytes,
            first_pass,
            first_epoch_without_mirrors: match is_in_file_order {
                true => self.reads(self.pass_requests as f64 * in_place_files, self.mirror_bytes as f64),
                false => singly(&epochs.first_epoch),
            },
            later_epoch_without_mirrors: singly(&epochs.steady),
        }
    }

    fn reads(&self, requests: f64, bytes: f64) -> StoreReads {
        let time_s =
            (requests / f64::from(self.requests_per_s)).max(bytes * 8.0 / self.bits_per_second as f64);
        StoreReads { requests: requests.round() as u64, bytes: bytes.round() as u64, time_s }
    }
}
