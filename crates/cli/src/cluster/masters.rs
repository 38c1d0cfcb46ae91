//! Where the masters of a job on this machine listen, and how one is elected.

use std::{
    mem,
    net::TcpListener,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
};

use anyhow::{Result, anyhow, ensure};
use reshuffle_shell::ledger::etcd::Etcd;

use super::folder::RunFolder;
use crate::{flags::NodeFlags, host};

/// Fails now if the masters could not be elected. A master would wait for etcd, and say so only in its log.
pub fn check_election(nodes: &NodeFlags) -> Result<()> {
    let urls = nodes.etcd.urls()?;
    if urls.is_empty() {
        ensure!(nodes.masters == 1, "standby masters are elected through etcd; give --etcd URL");
        return Ok(());
    }
    let etcd = Etcd::new(urls, "up").map_err(|line| anyhow!(line))?;
    let outcome = etcd.at_any_member(Etcd::check);
    outcome.map_err(|line| anyhow!("{line}; start it, or correct --etcd and the ETCDCTL_ variables"))
}

pub fn election_args(nodes: &NodeFlags, folder: &RunFolder) -> Result<Vec<String>> {
    let urls = nodes.etcd.urls()?;
    if urls.is_empty() {
        return Ok(Vec::new());
    }
    Ok(vec!["--etcd".into(), urls.join(","), "--etcd-job".into(), folder.name_in_etcd(&urls)?])
}

pub fn addresses(nodes: &NodeFlags) -> Result<Vec<String>> {
    let count = nodes.masters.into();
    let ports: Vec<_> = match nodes.port {
        Some(first) => (first..=u16::MAX).take(count).collect(),
        None => free_ports().take(count).collect(),
    };
    ensure!(ports.len() == count, "found no port for every master; give another --port");
    Ok(ports.iter().map(|port| format!("127.0.0.1:{port}")).collect())
}

/// Where a master serves its metrics. Only the first takes `--metrics`; standbys take free ports.
pub fn metrics_address(nodes: &NodeFlags, master: usize) -> Result<String> {
    let given = nodes.metrics.metrics.clone().filter(|_| master == 0);
    let address = given.or_else(|| free_ports().next().map(|port| format!("127.0.0.1:{port}")));
    address.ok_or_else(|| anyhow!("found no free port; give --metrics"))
}

/// Unused ports from below the range that outgoing connections use, so that none takes one while its master
/// is down.
fn free_ports() -> impl Iterator<Item = u16> {
    let candidates = (0..1000).map(|_| 10_000 + (host::random() % 22_000) as u16);
    candidates.filter(|&port| claim_if_free(port))
}

/// Reserves a port for a master: the one that is preferred, or any other if that is taken.
pub fn claim_port(preferred: u16) -> Result<u16> {
    let port = claim_if_free(preferred).then_some(preferred).or_else(|| free_ports().next());
    port.ok_or_else(|| anyhow!("found no free port for the master; give another --port"))
}

fn claim_if_free(port: u16) -> bool {
    claim(port) && TcpListener::bind(("127.0.0.1", port)).is_ok()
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
