//! Where the masters of a job on this machine listen, how one is elected, and what the job is called.

use anyhow::{Result, anyhow, ensure};
use reshuffle_program::{flags::NodeFlags, kept_changes::without_suffix, ports::free_ports};
use reshuffle_shell::ledger::etcd::Etcd;
use reshuffle_wire::record::JobName;

use super::folder::RunFolder;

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

/// The name that is given, or else the one that the job has. A job with standbys needs one, and so is given one.
pub fn job_name(nodes: &NodeFlags, folder: &RunFolder, stored: Option<&JobName>) -> Result<Option<JobName>> {
    match (nodes.job_name.name(), stored) {
        // The name is the one in etcd too, and so outlasts the nodes' folders.
        (None, None) if nodes.masters > 1 => {
            Ok(Some(without_suffix(&folder.name_in_etcd(&nodes.etcd.urls()?)?).parse()?))
        }
        (given, stored) => Ok(given.or(stored).cloned()),
    }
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
