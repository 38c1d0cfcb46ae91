//! Reserving TCP ports for masters among the jobs on this machine.

use std::{
    mem,
    net::TcpListener,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
};

use anyhow::{Result, anyhow};
use reshuffle_shell::addresses;

use crate::host;

/// Unused ports from below the range that outgoing connections use, so that none takes one while its master
/// is down.
pub fn free_ports() -> impl Iterator<Item = u16> {
    let candidates = (0..1000).map(|_| 10_000 + (host::random() % 22_000) as u16);
    candidates.filter(|&port| claim_if_free(port))
}

/// Reserves a port for a master: the one that is preferred, or any other if that is taken.
pub fn claim_port(preferred: u16) -> Result<u16> {
    let port = claim_if_free(preferred).then_some(preferred).or_else(|| free_ports().next());
    port.ok_or_else(|| anyhow!("found no free port for the master; give another --port"))
}

fn claim_if_free(port: u16) -> bool {
    claim(port) && TcpListener::bind((addresses::loopback(), port)).is_ok()
}

/// Reserves the port among the jobs on this machine, by a name that the kernel frees when this process ends.
/// The port itself looks free until its master starts, and whenever that is down.
fn claim(port: u16) -> bool {
    let name = SocketAddr::from_abstract_name(format!("reshuffle-port-{port}"));
    name.and_then(|name| UnixDatagram::bind_addr(&name)).map(mem::forget).is_ok()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_port_is_not_offered_twice_though_nobody_listens_on_it_yet() {
        let ports: BTreeSet<_> = (0..600).filter_map(|_| free_ports().next()).collect();
        assert_eq!(ports.len(), 600);
    }
}
