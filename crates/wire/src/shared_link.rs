//! The shared link's settings, and the count of what crosses it.

use serde::{Deserialize, Serialize};

use crate::{multicast::MulticastSettings, peer::PeerSettings, repair::RepairMode};

/// How the shared link behaves. Unlike the spec, this may differ from one run of a job to the next.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkSettings {
    /// The cap on its rate, over all relays or senders together.
    pub bits_per_second: Option<u64>,
    pub loss: Loss,
    pub repair: RepairMode,
    /// At most one of these two is present. With neither, relays carry the stream.
    pub multicast: Option<MulticastSettings>,
    #[serde(default)]
    pub peers: Option<PeerSettings>,
}

/// How the stream travels. Nodes make their links anew when this changes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum TransportKind {
    Relays,
    Multicast(MulticastSettings),
    Peers,
}

impl LinkSettings {
    pub fn transport(&self) -> TransportKind {
        match (self.multicast, self.peers) {
            (Some(settings), _) => TransportKind::Multicast(settings),
            (None, Some(_)) => TransportKind::Peers,
            (None, None) => TransportKind::Relays,
        }
    }

    /// If not, workers dial the senders, which do a relay's work themselves.
    pub fn uses_relays(&self) -> bool {
        self.transport() == TransportKind::Relays
    }
}

/// Frame loss that is inflicted on each receiver apart: by the relays, or under multicast by the worker itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    pub rate: f64,
    /// The mean length of a run of lost frames; up to 1 means independent losses.
    pub burst_frames: f64,
    pub by_worker: Vec<(String, f64)>,
}

impl Loss {
    pub fn is_none(&self) -> bool {
        self.rate == 0.0 && self.by_worker.is_empty()
    }
}

/// A relay's count of the bytes that led up to one release.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// All bytes, including those that the other fields count.
    pub link_bytes: u64,
    /// The packets of the stream and of fetches, without any header.
    pub payload_bytes: u64,
    /// Answers to requests for lost frames.
    pub repair_bytes: u64,
    /// Samples that single workers asked for plain.
    pub fetch_bytes: u64,
    /// All that had crossed when the link last turned from one epoch to another that was asked for.
    pub abandoned_bytes: u64,
    /// Bursts that found a worker's queue full.
    pub overflows: u64,
}

impl Tally {
    pub fn plus(self, other: Self) -> Self {
        Self {
            link_bytes: self.link_bytes.saturating_add(other.link_bytes),
            payload_bytes: self.payload_bytes.saturating_add(other.payload_bytes),
            repair_bytes: self.repair_bytes.saturating_add(other.repair_bytes),
            fetch_bytes: self.fetch_bytes.saturating_add(other.fetch_bytes),
            abandoned_bytes: self.abandoned_bytes.saturating_add(other.abandoned_bytes),
            overflows: self.overflows.saturating_add(other.overflows),
        }
    }
}
