//! Which transports a network allows, and which of those to use.

use reshuffle_forecast::Rates;
use reshuffle_program::{
    flags::{JobFlags, Transport},
    units,
};

/// The rate without `--rate`. Such a job has no cap, but a forecast needs one to turn bytes into time.
const ASSUMED_BITS_PER_SECOND: u64 = 10_000_000_000;

/// Of transports that are equally fast, `peers` leaves the shared link free, and `multicast` needs no relays.
pub const BY_PREFERENCE: [Transport; 3] = [Transport::Peers, Transport::Multicast, Transport::Relay];
/// Periods within this factor count as equal, since a forecast is no closer.
const EQUALLY_FAST: f64 = 1.05;

#[derive(clap::Args, Default, PartialEq)]
#[command(next_help_heading = "Network (the shared link's rate is --rate)")]
pub struct NetworkFlags {
    /// The switches carry IP multicast from the senders to the workers; `reshuffle check-network` tells
    // This and the next let `plan` recommend that transport; they change no job, so no gain was measured.
    // Off, since `plan` cannot see the network, and would otherwise recommend `peers` to everybody. Turn each
    // on if it is true of yours. See journal/forecasting-a-network-and-idle-time.md.
    #[arg(long)]
    can_multicast: bool,
    /// Workers can connect to each other without crossing the shared link. If that is slower than their ports,
    /// give --peer-rate
    // Off by default, as explained at `can_multicast`.
    #[arg(long)]
    can_reach_peers: bool,
    /// What each worker's network port carries [default: as much as the shared link]
    #[arg(long, value_name = "RATE", value_parser = units::bits_per_second, allow_hyphen_values = true)]
    pub port_rate: Option<u64>,
    /// What all relays together can send to the workers [default: enough]
    #[arg(long, value_name = "RATE", value_parser = units::bits_per_second, allow_hyphen_values = true)]
    relay_rate: Option<u64>,
    /// What each worker's disk can write, and read back, such as 500MB/s [default: enough]
    #[arg(long, value_name = "RATE", value_parser = units::bits_per_second, allow_hyphen_values = true)]
    disk_rate: Option<u64>,
}

impl NetworkFlags {
    pub fn is_described(&self) -> bool {
        *self != Self::default()
    }

    pub fn rates(&self, job: &JobFlags) -> Rates {
        let link = job.rate.unwrap_or(ASSUMED_BITS_PER_SECOND);
        let port = self.port_rate.or(job.peer_rate.filter(|&peers| peers > link)).or(Some(link));
        Rates { link, port, peers: job.peer_rate, relays: self.relay_rate, disk: self.disk_rate }
    }

    /// A user who names a transport has a network for it.
    pub fn allows(&self, transport: Transport, job: &JobFlags) -> bool {
        transport == job.transport
            || match transport {
                Transport::Relay => true,
                Transport::Multicast => self.can_multicast,
                Transport::Peers => self.can_reach_peers,
            }
    }

    /// The best of the allowed transports, which come with their periods and in the order of preference.
    /// Relays take machines that the others do not, so they compete only if their rate is given.
    pub fn recommend(&self, allowed: impl Iterator<Item = (Transport, f64)>) -> Transport {
        let competes = |&(transport, _): &_| transport != Transport::Relay || self.relay_rate.is_some();
        let periods: Vec<_> = allowed.filter(competes).collect();
        let shortest_s = periods.iter().map(|&(_, period_s)| period_s).fold(f64::INFINITY, f64::min);
        let best = periods.iter().find(|&&(_, period_s)| period_s <= shortest_s * EQUALLY_FAST);
        best.map_or(Transport::Relay, |&(transport, _)| transport)
    }
}
