//! What carries a job's bytes, and which part of that sets the period.

use serde::Serialize;

use crate::{job::Job, multicast::Multicast};

#[derive(Clone, Copy, Debug)]
pub enum Transport {
    Relay,
    Multicast(Multicast),
    Peers,
}

impl Transport {
    pub fn multicast(self) -> Option<Multicast> {
        if let Self::Multicast(multicast) = self { Some(multicast) } else { None }
    }
}

/// In bits a second. A part that has no rate is taken to keep up.
#[derive(Clone, Copy, Debug)]
pub struct Rates {
    /// The shared link.
    pub link: u64,
    /// Each worker's network port, each way.
    pub port: Option<u64>,
    /// Between each worker and all the others, each way.
    pub peers: Option<u64>,
    /// From all relays together to the workers.
    pub relays: Option<u64>,
    /// Onto each worker's disk.
    pub disk: Option<u64>,
}

impl Rates {
    /// Nothing but the shared link is a limit.
    pub fn of_link(link: u64) -> Self {
        Self { link, port: None, peers: None, relays: None, disk: None }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Bottleneck {
    #[default]
    Link,
    Ports,
    Peers,
    Relays,
    Disks,
}

/// The bytes of one epoch, on each part.
pub(crate) struct Load {
    pub link: f64,
    /// On the port of an average worker, from the senders.
    pub port: f64,
    /// To the busiest worker, from the others.
    pub peers: f64,
    /// Onto the busiest disk.
    pub disk: f64,
}

impl Load {
    /// The parts work side by side, so the period is the time of the slowest.
    pub fn period(&self, job: &Job) -> (f64, Bottleneck) {
        let Rates { link, port, peers, relays, disk } = job.rates;
        let relays = relays.filter(|_| matches!(job.transport, Transport::Relay));
        let parts = [
            (Bottleneck::Link, self.link, Some(link)),
            (Bottleneck::Ports, self.port + self.peers, port),
            (Bottleneck::Peers, self.peers, peers),
            (Bottleneck::Relays, self.port * f64::from(job.members.count()), relays),
            (Bottleneck::Disks, self.disk, disk),
        ];
        let times =
            parts.into_iter().filter_map(|(part, bytes, rate)| Some((bytes * 8.0 / rate? as f64, part)));
        times.fold((0.0, Bottleneck::Link), |slowest, next| if next.0 > slowest.0 { next } else { slowest })
    }
}
