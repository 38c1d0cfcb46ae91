//! The settings of each role's nodes, which are the flags of its command.

use std::{num::NonZeroU16, path::PathBuf};

use anyhow::Result;
use reshuffle_plan::Membership;
use reshuffle_wire::{access::Role, control::LaunchId};
use serde::{Serialize, Serializer};

use super::{FollowerFlags, NodeCorpus};
use crate::{
    flags::{self, EtcdFlag, JobFlags, JobNameFlag, MetricsFlag, WorkerFlags},
    host, logging,
    pinning::ManifestPlace,
    security::SecurityFlags,
    settings::{FLAGS_ONLY, text, words},
};

#[derive(Clone)]
pub enum NodeSettings {
    Master(Box<MasterSettings>),
    Sender(Box<SenderSettings>),
    Relay(Box<RelaySettings>),
    Worker(Box<WorkerSettings>),
}

impl NodeSettings {
    pub fn role(&self) -> Role {
        match self {
            Self::Master(_) => Role::Master,
            Self::Sender(_) => Role::Sender,
            Self::Relay(_) => Role::Relay,
            Self::Worker(_) => Role::Worker,
        }
    }

    pub fn name(&self) -> &str {
        match self {
            Self::Master(it) => &it.name,
            Self::Sender(it) => &it.name,
            Self::Relay(it) => &it.name,
            Self::Worker(it) => it.name.as_deref().expect("a supervisor names its workers"),
        }
    }

    /// The line that starts this node, with this process's program and logging. It means the same in any environment.
    pub fn command_line(&self) -> Result<Vec<String>> {
        let own = match self {
            Self::Master(it) => words(&**it),
            Self::Sender(it) => words(&**it),
            Self::Relay(it) => words(&**it),
            Self::Worker(it) => words(&**it),
        }?;
        // The name stays beside the role, where `ps` shows it.
        let (name, rest) = own.split_at(2);
        let command = [host::path_text(&host::program()?)?, self.role().name().into()];
        Ok([&command[..], name, &words(&logging::flags())?, &[FLAGS_ONLY.into()], rest].concat())
    }
}

#[derive(clap::Args, Serialize, Clone, Default)]
pub struct MasterSettings {
    /// A name that no other master of the job has
    #[arg(long, default_value = "m0", value_parser = flags::node_name)]
    pub name: String,
    #[command(flatten)]
    pub job_name: JobNameFlag,
    /// Where the job record is kept; with --etcd, a copy of it
    #[arg(long)]
    pub dir: PathBuf,
    /// Where the other nodes and operators reach it
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7400", value_parser = flags::address)]
    pub listen: String,
    /// The first members are w0, w1 and so on
    #[arg(long, value_name = "K", value_parser = flags::numbered_workers, required_unless_present = "members")]
    #[serde(serialize_with = "count")]
    pub workers: Option<Membership>,
    /// The first members by name, separated by commas
    #[arg(long, value_name = "NAMES", value_parser = flags::named_workers, conflicts_with = "workers")]
    #[serde(serialize_with = "text")]
    pub members: Option<Membership>,
    /// The launch that it is started for, whose --members replace any others. `reshuffle run` gives this
    #[arg(long, value_name = "ID", requires = "members", hide = true)]
    #[serde(serialize_with = "text")]
    pub launch: Option<LaunchId>,
    #[command(flatten)]
    pub etcd: EtcdFlag,
    /// The job's name in etcd [default: --job, or else made from the corpus and settings]
    #[arg(long, value_name = "NAME", requires = "etcd", value_parser = flags::node_name)]
    pub etcd_job: Option<String>,
    /// The name in etcd that the job had before --job. `reshuffle run` gives this
    #[arg(long, value_name = "NAME", requires = "etcd", hide = true)]
    pub former_etcd_job: Option<String>,
    /// Wait for a --manifest that is not there, rather than exit
    // A share that is mounted late then costs only time. Off, so that a mistyped place is an error. Turn it on
    // under a supervisor that takes that exit as final, as the systemd units do. See
    // journal/a-missing-manifest-is-never-a-first-start.md.
    #[arg(long)]
    pub keep_trying: bool,
    /// The master's job may have no name, though --dir has no record. `reshuffle up` gives this
    #[arg(long, hide = true)]
    pub allow_unnamed: bool,
    #[command(flatten)]
    pub corpus: NodeCorpus,
    #[command(flatten)]
    pub metrics: MetricsFlag,
    #[command(flatten)]
    pub job: JobFlags,
    #[command(flatten)]
    pub security: SecurityFlags,
}

#[allow(clippy::ref_option, reason = "serde passes a reference")]
fn count<S: Serializer>(workers: &Option<Membership>, serializer: S) -> Result<S::Ok, S::Error> {
    workers.as_ref().map(Membership::count).serialize(serializer)
}

#[derive(clap::Args, Serialize, Clone, Default)]
pub struct SenderSettings {
    /// A name that no other sender of the job has
    #[arg(long, default_value = "s0", value_parser = flags::node_name)]
    pub name: String,
    #[command(flatten)]
    pub corpus: NodeCorpus,
    /// With --senders-at: the one of those addresses that is this sender's
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address, requires = "senders_at")]
    pub answer_at: Option<String>,
    /// The worker on this machine, whose room mirrors must leave. `reshuffle run` gives this
    #[arg(long, value_name = "JSON", hide = true)]
    pub beside_worker: Option<String>,
    /// Threads that read, hash and encode [default: what suits the corpus]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroU16>,
    /// The interface for multicast and peers [default: the one over which the master is reached]
    #[arg(long, value_name = "NAME")]
    pub interface: Option<String>,
    /// Under multicast and peers, the TCP port on which workers reach this sender [default: a free one]
    #[arg(long, value_name = "PORT")]
    pub port_for_workers: Option<u16>,
    #[command(flatten)]
    pub node: FollowerFlags,
}

#[derive(clap::Args, Serialize, Clone, Default)]
pub struct RelaySettings {
    /// A name that no other relay of the job has
    #[arg(long, default_value = "r0", value_parser = flags::node_name)]
    pub name: String,
    /// Port 0 takes a free one; the master tells everybody which [default: 127.0.0.1:0]
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    pub listen: Option<String>,
    /// The host name by which senders and workers reach this relay [default: the one it listens on]
    #[arg(long, value_name = "HOST")]
    pub advertise: Option<String>,
    #[command(flatten)]
    pub node: FollowerFlags,
}

#[derive(clap::Args, Serialize, Clone, Default)]
pub struct WorkerSettings {
    /// A name that stays the same when the worker restarts; slices are dealt by it [default: the name that --dir was
    /// filled under, or else the short host name]
    #[arg(long, value_parser = flags::node_name)]
    pub name: Option<String>,
    /// A folder of its own, for its samples. Trainers connect to DIR/worker.sock
    #[arg(long)]
    pub dir: PathBuf,
    #[command(flatten)]
    pub flags: WorkerFlags,
    /// Let trainers of other users in the folder's group read from this worker [default: only its own user]
    // Lets the worker run as a user of its own; the gain was not measured. Off, since the whole group can
    // then read samples and ask for epochs. Turn it on if trainers run as another user. No journal entry
    // discusses it; see docs/security.md.
    #[arg(long)]
    pub allow_group: bool,
    /// The interface for multicast and peers [default: the one over which the master is reached]
    #[arg(long, value_name = "NAME")]
    pub interface: Option<String>,
    /// Under peers, the TCP port on which other workers reach this one [default: a free one]
    #[arg(long, value_name = "PORT")]
    pub port_for_workers: Option<u16>,
    /// If --dir has a job with another seed, end that, and keep its samples for the same job with this --seed
    #[arg(long, value_name = "SEED")]
    pub new_seed: Option<u64>,
    /// The launch that it is started for. `reshuffle run` gives this
    #[arg(long, value_name = "ID", hide = true)]
    #[serde(serialize_with = "text")]
    pub launch: Option<LaunchId>,
    /// The worker's job may have no name, though --dir has no record. `reshuffle up` gives this
    #[arg(long, hide = true)]
    pub allow_unnamed: bool,
    /// Erase dropped samples from what this machine has staged, by the first of these manifests that is the job's.
    /// Those of additions may also lie beside the last. `reshuffle run` gives this
    #[arg(long, value_name = "PATH_OR_URL", value_parser = ManifestPlace::parser(), hide = true)]
    #[serde(serialize_with = "text")]
    pub erase_by: Vec<ManifestPlace>,
    /// That sender's --staging. `reshuffle run` gives this
    #[arg(long, value_name = "DIR", requires = "erase_by", hide = true)]
    pub erase_under: Option<PathBuf>,
    #[command(flatten)]
    pub node: FollowerFlags,
}
