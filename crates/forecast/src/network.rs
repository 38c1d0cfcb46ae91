//! What carries a job's bytes, and how fast.

use reshuffle_multicast::groups::Groups;

#[derive(Clone, Copy, Debug)]
pub struct Multicast {
    pub groups: Groups,
    pub mtu: u16,
}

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
    /// Onto each worker's disk, and back from it.
    pub disk: Option<u64>,
}

impl Rates {
    /// Nothing but the shared link is a limit.
    pub fn of_link(link: u64) -> Self {
        Self { link, port: None, peers: None, relays: None, disk: None }
    }
}
