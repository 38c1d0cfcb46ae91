//! What the four node commands have in common.

use std::{
    fs, io,
    net::SocketAddr,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Result, anyhow};
use reshuffle_corpus::{Location, default_manifest_path};
use reshuffle_node::{Identity, Machine, Memory};
use reshuffle_shell::{Network, security::Distrust};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::{flags, logging, monitor::MetricsFlag, security::SecurityFlags};

/// For every node but the master.
#[derive(clap::Args)]
pub struct FollowerFlags {
    /// The master's address; with standbys, all of them, separated by commas
    // TOML lets no file have both a key `master` and a section `[master]`, hence the alias.
    #[arg(long = "master", alias = "master-address", value_name = "HOST:PORT", required = true, value_delimiter = ',', value_parser = flags::address)]
    masters: Vec<String>,
    #[command(flatten)]
    metrics: MetricsFlag,
    #[command(flatten)]
    security: SecurityFlags,
}

impl FollowerFlags {
    /// As [`begin`], and returns the masters' addresses too.
    pub fn begin(self, role: &'static str, name: String) -> Result<(Identity, Network, Vec<String>)> {
        let (identity, network) = begin(name, &self.security)?;
        // A standby that may not be dialled is better found now than when it is needed.
        self.masters.iter().try_for_each(|master| network.security().permit_later(master))?;
        self.metrics.serve(role, &identity.name, &network)?;
        Ok((identity, network, self.masters))
    }
}

#[derive(clap::Args)]
pub struct CorpusFlags {
    /// A folder, a tar shard or s3://bucket/prefix
    #[arg(long, value_parser = flags::location())]
    corpus: Location,
    /// Where the corpus's manifest is, or is to be made [default: where `reshuffle index` puts it]
    #[arg(long, value_name = "PATH")]
    manifest: Option<PathBuf>,
}

impl CorpusFlags {
    pub fn resolve(&self) -> Result<(Location, PathBuf)> {
        let corpus = self.corpus.absolute();
        let manifest =
            self.manifest.as_ref().map_or_else(|| Ok(default_manifest_path(&corpus)), std::path::absolute)?;
        Ok((corpus, manifest))
    }
}

/// Sets up logging and the process's limits.
pub fn begin(name: String, security: &SecurityFlags) -> Result<(Identity, Network)> {
    logging::sign(&name);
    allow_many_files();
    keep_freed_memory();
    // By default a write beyond `ulimit -f` kills. With a handler it fails, as on any full disk.
    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Default::default())?;
    Ok((Identity { name, incarnation: random() as u32 }, Network::new(security.load()?)?))
}

pub fn listen(network: &mut Network, address: &str) -> Result<SocketAddr> {
    let bound =
        outlast_predecessor(|| network.listen(address), |error| error.kind() == io::ErrorKind::AddrInUse);
    bound.map_err(|error| match error.kind() {
        io::ErrorKind::AddrInUse => {
            anyhow!("the port of {address} is in use; stop what is using it, or choose another")
        }
        _ if Distrust::within(&error).is_some() => error.into(),
        _ => anyhow!("cannot listen on {address}: {error}; give --listen an address of this machine"),
    })
}

/// A node that was killed a moment ago may not yet have let go of its port and its folder.
pub fn outlast_predecessor<T, E>(
    mut attempt: impl FnMut() -> Result<T, E>,
    is_busy: impl Fn(&E) -> bool,
) -> Result<T, E> {
    for _ in 0..100 {
        match attempt() {
            Err(error) if is_busy(&error) => thread::sleep(Duration::from_millis(20)),
            outcome => return outcome,
        }
    }
    attempt()
}

/// Returns only if the node cannot go on.
pub fn serve(mut network: Network, machine: &mut dyn Machine) -> Result<()> {
    Err(network.run(machine)?.into())
}

/// A thousand workers need more sockets than the usual soft limit allows.
pub fn allow_many_files() {
    let limit = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}

/// Half of what the machine, the control group and `ulimit -v` allow.
pub fn memory() -> Memory {
    let machine = rustix::system::sysinfo();
    let machine_bytes = u64::from(machine.mem_unit).saturating_mul(machine.totalram as _);
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own_group = groups.lines().filter_map(|line| line.strip_prefix("0::/"));
    let group_limits = own_group.flat_map(|group| Path::new(group).ancestors()).filter_map(|group| {
        let limit = fs::read_to_string(Path::new("/sys/fs/cgroup").join(group).join("memory.max")).ok()?;
        limit.trim().parse().ok()
    });
    Memory { bytes: group_limits.chain(getrlimit(Resource::As).current).fold(machine_bytes, u64::min) / 2 }
}

/// TLS allocates every record and frees them by the dozen. Left alone, glibc hands that memory back to the
/// kernel each time, and faults it in again.
fn keep_freed_memory() {
    #[cfg(target_env = "gnu")]
    for setting in [libc::M_TRIM_THRESHOLD, libc::M_MMAP_THRESHOLD] {
        // SAFETY: this only sets a number, under the allocator's own lock.
        unsafe { libc::mallopt(setting, 4 << 20) };
    }
}

pub fn random() -> u64 {
    getrandom::u64().expect("the kernel supplies random numbers")
}
