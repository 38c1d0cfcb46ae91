//! What an epoch puts on each part of the network, and which part sets the period.

use serde::Serialize;

use crate::{
    job::Job,
    network::{Rates, Transport},
};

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
