//! What the four node commands have in common.

use std::{
    collections::BTreeSet,
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow};
use reshuffle_corpus::{Location, Sharing};
use reshuffle_node::{Identity, Machine};
use reshuffle_program::{
    corpus::{CorpusSpec, SelectionFlags},
    flags::{self, JobNameFlag, MetricsFlag},
    host, logging,
    pinning::ManifestPlace,
    security::SecurityFlags,
    sharing::SendersFlag,
};
use reshuffle_shell::{Network, security::SecurityError};
use reshuffle_wire::{access::Role, frame::Incarnation};

/// The flags of every node but the master.
#[derive(clap::Args)]
pub struct FollowerFlags {
    /// The master's address; with standbys, all of them, separated by commas
    // TOML lets no file have both a key `master` and a section `[master]`, hence the alias.
    #[arg(long = "master", alias = "master-address", value_name = "HOST:PORT", required = true, value_delimiter = ',', value_parser = flags::address)]
    masters: Vec<String>,
    #[command(flatten)]
    pub job: JobNameFlag,
    /// Wait for the master, rather than exit, if what answers there has other credentials or is another user's
    // A stranger on a dead master's port then cannot stop a node that starts; the gain was not measured. Off,
    // so that wrong credentials are an error and not a warning each minute. Turn it on under a supervisor
    // that takes that exit as final, as the systemd units do. See
    // journal/bug-stranger-stopped-a-restarted-node.md.
    #[arg(long)]
    keep_trying: bool,
    #[command(flatten)]
    metrics: MetricsFlag,
    #[command(flatten)]
    security: SecurityFlags,
}

impl FollowerFlags {
    /// As [`begin`], and returns the masters' addresses too.
    pub fn begin(self, role: Role, name: String) -> Result<(Identity, Network, Vec<String>)> {
        let (identity, mut network) = begin(role, name, &self.security)?;
        network.expect_masters(BTreeSet::from_iter(&self.masters).len());
        if self.keep_trying {
            network.outlast_strangers();
        }
        // A standby that may not be dialled is better found now than when it is needed.
        for master in &self.masters {
            network.security().permit_later(master)?;
        }
        reshuffle_monitor::endpoint::serve(&self.metrics, role.name(), &identity.name, &network)?;
        Ok((identity, network, self.masters))
    }
}

#[derive(clap::Args)]
pub struct CorpusFlags {
    /// A folder or one file of many samples, as a path or under s3://, gs://, az:// or http(s)://
    #[arg(long, value_parser = flags::location(), required_unless_present = "source")]
    corpus: Option<Location>,
    #[command(flatten)]
    selection: SelectionFlags,
    #[command(flatten)]
    pub senders: SendersFlag,
    /// The corpus's manifest, which `reshuffle index --manifest` has made: a path or a URL [default: one that the node
    /// makes in the user's cache]
    #[arg(long, value_name = "PATH_OR_URL", value_parser = ManifestPlace::parser())]
    manifest: Option<ManifestPlace>,
    /// That --manifest is the job's own copy: of this one, or of none that the user gave. `run` and `up` give this
    #[arg(long, value_name = "PATH_OR_URL", value_parser = ManifestPlace::parser(), hide = true)]
    #[allow(clippy::option_option, reason = "clap's way to say that the value may be left out")]
    copy_of: Option<Option<ManifestPlace>>,
}

impl CorpusFlags {
    /// Only a master can do without.
    pub fn location(&self) -> Result<Option<Location>> {
        let is_given = self.corpus.is_some() || self.selection.has_sources();
        is_given.then(|| self.selection.location(self.corpus.as_ref())).transpose()
    }

    pub fn names_a_manifest(&self) -> bool {
        self.manifest.is_some()
    }

    /// Whether `run` or `up` has started this node.
    pub fn is_supervised(&self) -> bool {
        self.copy_of.is_some()
    }

    /// The `--manifest` that the user gave.
    pub fn pinned(&self) -> Result<Option<ManifestPlace>> {
        Ok(self
            .copy_of
            .as_ref()
            .unwrap_or(&self.manifest)
            .as_ref()
            .map(ManifestPlace::absolute)
            .transpose()?)
    }

    pub fn spec(&self) -> Result<CorpusSpec> {
        Ok(self.selection.of(&self.location()?.context("give --corpus")?))
    }

    /// Also returns the path of its manifest, where there may be no file. A manifest at a URL is fetched, never written.
    pub fn resolve(&self, sharing: Option<Sharing>) -> Result<(CorpusSpec, PathBuf)> {
        let corpus = CorpusSpec { sharing, ..self.spec()? };
        let manifest = match &self.manifest {
            None => corpus.default_manifest_path(),
            Some(ManifestPlace::Path(path)) => std::path::absolute(path)?,
            Some(place @ ManifestPlace::Url(shared)) => place.find().map(|_| shared.path_of_copy())?,
        };
        Ok((corpus, manifest))
    }
}

/// Where a node makes the job's manifest again. If `path` `is_the_users` and has no file, that is the cache, since a
/// manifest in a mount point or at a mistyped path would pass for the job's place.
pub fn path_to_remake_at(corpus: &CorpusSpec, path: &Path, is_the_users: bool) -> PathBuf {
    if is_the_users && !path.exists() { corpus.default_manifest_path() } else { path.into() }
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
