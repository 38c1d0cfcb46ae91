//! What the four node commands have in common.

use std::{
    collections::BTreeSet,
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Result, anyhow};
use reshuffle_node::{Identity, Machine};
use reshuffle_program::{corpus::CorpusSpec, host, logging, nodes::FollowerFlags, security::SecurityFlags};
use reshuffle_shell::{Network, security::SecurityError};
use reshuffle_wire::{access::Role, frame::Incarnation};

/// As [`begin`], for any node but a master. Returns the masters' addresses too.
pub fn begin_following(
    role: Role,
    name: String,
    flags: FollowerFlags,
) -> Result<(Identity, Network, Vec<String>)> {
    let (identity, mut network) = begin(role, name, &flags.security)?;
    network.expect_masters(BTreeSet::from_iter(&flags.masters).len());
    if flags.keep_trying {
        network.outlast_strangers();
    }
    // A standby that may not be dialled is better found now than when it is needed.
    for master in &flags.masters {
        network.security().permit_later(master)?;
    }
    reshuffle_monitor::endpoint::serve(&flags.metrics, role.name(), &identity.name, &network)?;
    Ok((identity, network, flags.masters))
}

/// Where a node makes the job's manifest again. Only `reshuffle index` writes at a path that `is_the_users`.
pub fn path_to_remake_at(corpus: &CorpusSpec, path: &Path, is_the_users: bool) -> PathBuf {
    if is_the_users { corpus.default_manifest_path() } else { path.into() }
}

/// The error for a master or worker that nothing ties to its job: it has no `--job`, and `dir` has no job's record.
/// Such a node would join any job that it reached, also an earlier one that is still there.
pub fn refuse_to_guess_the_job(dir: &Path) -> anyhow::Error {
    anyhow!(
        "{} has no job's record, so give --job NAME, the same on every node. Then run `reshuffle init` once, to found \
         a new job or to name one that has no name; that one keeps its record and disks. Under `up` or `run`, give \
         --job to that command too",
        dir.display()
    )
}

/// Sets up logging and the process's limits.
pub fn begin(role: Role, name: String, security: &SecurityFlags) -> Result<(Identity, Network)> {
    logging::tag_with_node(&name);
    host::allow_many_files();
    host::keep_freed_memory();
    // By default a write beyond `ulimit -f` kills. With a handler it fails, as on any full disk.
    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Default::default())?;
    host::outlive_warnings()?;
    let network = Network::new(security.load(&[role])?)?.within(host::memory());
    Ok((Identity { name, incarnation: Incarnation(host::random() as u32) }, network))
}

pub fn listen(network: &mut Network, address: &str) -> Result<SocketAddr> {
    let bound =
        host::retry_while_busy(|| network.listen(address), |error| error.kind() == io::ErrorKind::AddrInUse);
    bound.map_err(|error| match error.kind() {
        io::ErrorKind::AddrInUse => {
            anyhow!("the port of {address} is in use; stop what is using it, or choose another")
        }
        _ if SecurityError::within(&error).is_some() => error.into(),
        _ => anyhow!("cannot listen on {address}: {error}; give --listen an address of this machine"),
    })
}

/// Runs the node. Returns only if the node cannot go on.
pub fn serve(mut network: Network, machine: &mut dyn Machine) -> Result<()> {
    Err(network.run(machine)?.into())
}
