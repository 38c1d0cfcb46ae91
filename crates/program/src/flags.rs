//! Flags that several commands share.

use std::{ffi::OsString, fmt, time::Duration};

use anyhow::{Result, anyhow, bail, ensure};
use clap::{
    Args, FromArgMatches, ValueEnum,
    builder::{OsStringValueParser, TypedValueParser},
};
use ipnet::Ipv4Net;
use reshuffle_corpus::{Location, Manifest, Synthetic};
use reshuffle_forecast::Multicast;
use reshuffle_master::identity::{GivesUp, Insisted, Job, Origin, Request};
use reshuffle_multicast::groups::Groups;
use reshuffle_plan::{DiskLimit, JobId, JobSpec, Membership, SchemeKind, grid::GridSpec};
use reshuffle_shell::ledger::etcd;
use reshuffle_wire::{
    control::{LinkSettings, Loss},
    multicast::{MIN_MTU, MulticastSettings},
    peer::PeerSettings,
    record::JobName,
    repair::RepairMode,
};
use serde::Serialize;

use crate::{
    corpus::{CorpusSpec, SelectionFlags},
    pinning::ManifestPlace,
    readers::ReaderFlags,
    security::SecurityFlags,
    settings::{text, words},
    units,
    views::ViewName,
};

/// The help of `--scheme` under `plan` and `bench`. Other commands take `structured` only for the jobs that have it.
pub const SCHEMES_TO_COMPARE: &str = "ring, lookahead, structured (the published baseline) or uncoded; with --readers, \
    grid or uncoded [default: ring or grid, and under peers lookahead or uncoded]";

// `run` and `up` hand all of these to their masters.
#[derive(clap::Args, Serialize, Clone, Debug)]
#[command(next_help_heading = "Job")]
pub struct JobFlags {
    /// Fixes every epoch's shuffle
    #[arg(long, default_value_t = 0, allow_negative_numbers = true)]
    pub seed: u64,
    /// ring, lookahead or uncoded; with --readers, grid or uncoded [default: a resumed job's own; else ring or grid, and
    /// under peers lookahead or uncoded]
    // `lookahead` gives independent shuffles, which `ring` only comes near (journal/lanes-and-statistics.md).
    // Off except under peers, since its period is longer: docs/benchmarks.md has each scheme's. Choose it if
    // your method needs independent epochs. `structured` (journal/the-structured-cover.md) and `uncoded` give
    // the same shuffles more slowly, and serve for comparison.
    #[arg(long)]
    #[serde(serialize_with = "text")]
    pub scheme: Option<SchemeKind>,
    /// Disk beyond its slice that each worker gives to the layout, in slices
    #[arg(long, default_value_t = 2.0, value_parser = spare, allow_negative_numbers = true)]
    pub spare: f64,
    /// Take a --spare that the disks cannot hold, as for a job that began with it elsewhere
    // Lets a job keep its slices, which the spare fixes, on smaller disks; the gain was not measured. Off,
    // since a new job that is refused would cost over half of uncoded, where a spare that fits would not.
    // Turn it on for a job that began on other machines. See
    // journal/bugs/forecasts/a-spare-above-the-disk.md.
    #[arg(long)]
    #[serde(skip)]
    pub keep_spare: bool,
    /// How the stream reaches the workers
    #[arg(long, value_enum, default_value_t = Transport::Relay)]
    #[serde(skip_serializing_if = "Transport::is_relay")]
    pub transport: Transport,
    /// Cap on the shared link, such as 800Mbit [default: none]
    // Leaves the rest of the link to others; the gain was not measured. Off, since only the user knows the
    // link. Set it on a link that is shared, and always under multicast (docs/multicast.md). No journal entry
    // weighs the default; journal/a-slow-relay.md has how relays divide the cap.
    #[arg(long, value_parser = units::bits_per_second, allow_hyphen_values = true)]
    pub rate: Option<u64>,
    /// With --transport peers, a cap on what each worker sends to the others, and on what it receives [default: none]
    // Leaves room for gradients; that gain was not measured. Off, since it slows the exchange: at 80 Mbit/s,
    // slices of 300 MB took 22 s in place of 0.25. Set it if training shares the workers' ports. See
    // journal/peers.md.
    #[arg(long, value_name = "RATE", value_parser = units::bits_per_second, allow_hyphen_values = true)]
    pub peer_rate: Option<u64>,
    /// Fraction of frames to drop on purpose, for each receiver apart
    // This and --loss-for gain a job nothing, and so are off: 1% of loss cost 1.037 times the link's bytes.
    // Turn them on only to test or forecast repair. See journal/parity-against-resending.md.
    #[arg(long, default_value_t = 0.0, value_parser = loss, allow_negative_numbers = true)]
    pub loss: f64,
    /// Mean length of a run of dropped frames; 1 drops them independently
    #[arg(long, value_name = "FRAMES", default_value_t = 1)]
    pub loss_burst: u32,
    /// One worker's own loss, such as w3=0.2, or w3=1 for a deaf one; may be repeated
    #[arg(long, value_name = "NAME=LOSS", value_parser = worker_loss)]
    #[serde(serialize_with = "text")]
    pub loss_for: Vec<(String, f64)>,
    /// How lost frames are made good: parity or resend
    // `resend` saves CPU and memory: where cores set the pace, a period of 2.0 s against 2.5, and 25 MB a
    // worker against 47. Off, since at 1% loss it sent 1.061 times the bytes, and parity 1.022. Choose it if
    // the cores and not the link are the limit. See journal/parity-against-resending.md.
    #[arg(long, default_value = "parity", value_parser = repair)]
    #[serde(serialize_with = "text")]
    pub repair: RepairMode,
    /// Remove a worker from the membership once it has been silent this long, or after 3 s if the trainers of all
    /// the others go on without it. `never` turns both off
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = evict_after, allow_hyphen_values = true)]
    #[serde(serialize_with = "text")]
    pub evict_after: EvictAfter,
    #[command(flatten)]
    pub grid: ReaderFlags,
    #[command(flatten)]
    pub multicast: MulticastFlags,
}

/// The value of `--evict-after`. It has no time if that is `never`.
///
/// `never` keeps the members, and so the slices, as the operator has set them. It is not the default, since a lost
/// machine then stops the job until it is replaced or removed. Give it where a run must keep its membership and can
/// wait. See journal/the-trainers-word.md.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EvictAfter(pub Option<Duration>);

fn evict_after(text: &str) -> Result<EvictAfter, String> {
    let time = (text != "never").then(|| units::duration(text)).transpose();
    time.map(EvictAfter).map_err(|advice| format!("{advice}, or never"))
}

#[derive(clap::ValueEnum, Serialize, Clone, Copy, Debug, PartialEq, Eq)]
#[serde(rename_all = "lowercase")]
pub enum Transport {
    /// Relays copy each packet to its receivers, over any network
    Relay,
    /// The switches do, by IP multicast, and no relay runs
    // Saves the relays' machines, at about their speed: 11.7 s an epoch against 11.5, with 240 workers.
    // Off, since it needs switches that carry multicast, and has run on no real one. Choose it once
    // `check-network` passes. See journal/multicast.md and journal/multicast-reviewed.md.
    Multicast,
    /// Senders send the corpus once, and then workers pass samples on to each other. No relay runs
    // On 240 machines an epoch put 4.1 MB on the link, where `ring` over relays put 38 GB
    // (of 240 GB). Off except under `run`, since workers must reach each other without crossing that
    // link. Choose it wherever they do. See journal/peers.md.
    Peers,
}

impl Transport {
    #[allow(clippy::trivially_copy_pass_by_ref, reason = "serde passes a reference")]
    fn is_relay(&self) -> bool {
        *self == Self::Relay
    }
}

impl fmt::Display for Transport {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("none is hidden").get_name())
    }
}

#[derive(clap::Args, Serialize, Clone, Debug)]
#[command(next_help_heading = "With --transport multicast")]
pub struct MulticastFlags {
    /// The addresses that the groups may have [default: 239.192.0.0/16]
    #[arg(long, value_name = "ADDRESS/BITS", value_parser = multicast_range)]
    #[serde(serialize_with = "text")]
    multicast_range: Option<Ipv4Net>,
    /// The most groups that the switches can hold. With 127, 1093 or 5461, a worker's port carries about 54%,
    /// 41% or 34% of the stream [default: 2048]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    max_groups: Option<u32>,
    /// The UDP port at the workers [default: one from 20000 to 29999, which follows from the job]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    multicast_port: Option<u16>,
    /// The largest packet to send, if a sender's interface allows it [default: 9000]
    #[arg(long, value_name = "BYTES", value_parser = clap::value_parser!(u16).range(i64::from(MIN_MTU)..))]
    mtu: Option<u16>,
    /// One more than the routers that multicast may cross [default: 1]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    ttl: Option<u8>,
}

impl Default for JobFlags {
    /// The flags of a line that gives none.
    fn default() -> Self {
        let matches = Self::augment_args(clap::Command::new("")).get_matches_from([""]);
        Self::from_arg_matches(&matches).expect("no flag of a job is required")
    }
}

impl JobFlags {
    pub fn scheme(&self) -> SchemeKind {
        // Nothing is coded between peers, so the shuffles may as well be independent.
        self.scheme.unwrap_or(match (self.transport, self.grid.readers) {
            _ if !self.grid.mix.is_empty() => SchemeKind::Uncoded,
            (Transport::Peers, None) => SchemeKind::Lookahead,
            (Transport::Peers, Some(_)) => SchemeKind::Uncoded,
            (_, None) => SchemeKind::Ring,
            (_, Some(_)) => SchemeKind::Grid,
        })
    }

    /// The schemes that a job with these flags may have.
    pub fn schemes(&self) -> &'static [SchemeKind] {
        match self.grid.readers {
            Some(_) if !self.grid.mix.is_empty() => &[SchemeKind::Uncoded],
            Some(_) => &SchemeKind::WITH_READERS,
            None => &SchemeKind::ALL,
        }
    }

    /// Fails if the flags contradict each other. A view has sources of its own, which [`Self::check_view`] judges.
    pub fn check(&self, corpus: Option<&Location>, view: Option<&ViewName>) -> Result<()> {
        self.grid.check_mixes()?;
        corpus.map_or(Ok(()), |corpus| self.grid.check_sources(corpus, view.is_some()))?;
        match self.scheme.filter(|scheme| !self.schemes().contains(scheme)) {
            Some(scheme) if !self.grid.mix.is_empty() => {
                bail!("--scheme {scheme} does not go with --mix; leave it out, or use uncoded")
            }
            Some(SchemeKind::Grid) => {
                bail!("--scheme grid needs --readers; `reshuffle plan` says how many to take")
            }
            Some(scheme) => {
                bail!("--scheme {scheme} has no readers; leave out --readers, or use grid or uncoded")
            }
            None => Ok(()),
        }
    }

    /// Fails if the manifest is a view whose sources do not suit these flags.
    pub fn check_view(&self, manifest: &Manifest) -> Result<()> {
        self.grid.check_view(manifest)
    }

    /// Fails on a flag that the job's transport would ignore. `plan` allows those, since it compares the transports.
    pub fn check_transport(&self) -> Result<()> {
        let of_multicast = words(&self.multicast)?.into_iter().next().map(|it| (it, Transport::Multicast));
        let of_peers = self.peer_rate.map(|_| ("--peer-rate".into(), Transport::Peers));
        match of_multicast.into_iter().chain(of_peers).find(|(_, transport)| *transport != self.transport) {
            Some((flag, transport)) => bail!(
                "{flag} does nothing under --transport {}; leave it out, or give --transport {transport}",
                self.transport
            ),
            None => Ok(()),
        }
    }

    pub fn check_workers(&self, workers: u32) -> Result<()> {
        Ok(self
            .grid
            .readers
            .map_or(Ok(()), |readers| GridSpec::new(readers, self.seed).check_workers(workers))?)
    }

    /// These flags for a job that may have a record. It keeps its scheme unless one is named.
    pub fn resuming(&self, recorded: Option<SchemeKind>) -> Self {
        let recorded = recorded.filter(|scheme| self.schemes().contains(scheme));
        Self { scheme: self.scheme.or(recorded), ..self.clone() }
    }

    /// What these flags ask for, wherever the corpus is.
    pub fn request(&self, name: Option<&JobName>, gives_up: GivesUp) -> Request {
        let (seed, spare, grid) = (self.seed, self.spare, self.grid.key());
        let origin = Origin { name: name.cloned(), seed, spare, grid, corpus: None, typed: None };
        Request { origin, scheme: self.scheme, insists_on: Insisted::ALL, gives_up }
    }

    /// Whether these flags and this manifest give that job, under its scheme if they name none.
    pub fn gives(&self, job: Job, manifest: &Manifest) -> bool {
        self.resuming(Some(job.scheme)).spec(manifest).id() == job.id
    }

    pub fn spec(&self, manifest: &Manifest) -> JobSpec {
        let (sizes, corpus) = (manifest.sizes().clone(), manifest.digest());
        JobSpec {
            seed: self.seed,
            scheme: self.scheme(),
            spare: self.spare,
            sizes,
            corpus,
            classes: manifest.classes(),
            grid: self.grid.spec(self.seed, Some(manifest)),
        }
    }

    /// The transport for a forecast, which assumes that the senders' interfaces allow `--mtu`.
    pub fn transport_to_forecast(&self) -> Result<reshuffle_forecast::Transport> {
        let multicast = self.multicast(self.scheme(), JobId([0; 16]));
        let (groups, mtu) = (Groups::of(&multicast)?, multicast.mtu);
        Ok(match self.transport {
            Transport::Relay => reshuffle_forecast::Transport::Relay,
            Transport::Multicast => reshuffle_forecast::Transport::Multicast(Multicast { groups, mtu }),
            Transport::Peers => reshuffle_forecast::Transport::Peers,
        })
    }

    fn multicast(&self, scheme: SchemeKind, job: JobId) -> MulticastSettings {
        let MulticastFlags { multicast_range, max_groups, multicast_port, mtu, ttl } = self.multicast;
        MulticastSettings {
            range: multicast_range.unwrap_or(Ipv4Net::new_assert([239, 192, 0, 0].into(), 16)),
            max_groups: max_groups.unwrap_or(2048),
            // Below the ports that the kernel hands out, and the same under every master of the job.
            port: multicast_port.unwrap_or(20_000 + (u128::from_be_bytes(job.0) % 10_000) as u16),
            ttl: ttl.unwrap_or(1),
            mtu: mtu.unwrap_or(9000),
            has_braids: scheme == SchemeKind::Grid,
        }
    }

    pub fn link(&self, spec: &JobSpec) -> LinkSettings {
        let loss =
            Loss { rate: self.loss, burst_frames: self.loss_burst.into(), by_worker: self.loss_for.clone() };
        LinkSettings {
            bits_per_second: self.rate,
            loss,
            repair: self.repair,
            multicast: (self.transport == Transport::Multicast)
                .then(|| self.multicast(spec.scheme, spec.id())),
            peers: (self.transport == Transport::Peers)
                .then_some(PeerSettings { bits_per_second: self.peer_rate }),
        }
    }
}

/// Fails if a job's flags do not suit its corpus.
pub fn check_spec(spec: &JobSpec) -> Result<()> {
    match &spec.grid {
        Some(grid) => grid.check(&spec.sizes)?,
        None => ensure!(
            spec.is_valid(),
            "a job with 2^32 samples or more needs --readers, and may then have 16 billion"
        ),
    }
    Ok(())
}

/// A real corpus, or a generated one.
#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Corpus")]
pub struct CorpusFlags {
    /// A folder or one file of many samples, as a path or under s3://, gs://, az:// or http(s)://
    #[arg(long, value_parser = location(), required_unless_present_any = ["samples", "source"], conflicts_with_all = ["samples", "sample_size", "sigma"])]
    pub corpus: Option<Location>,
    #[command(flatten)]
    selection: SelectionFlags,
    /// The corpus's manifest, which `reshuffle index --manifest` has made. `show` reads a job's additions and drops from
    /// the files beside it [default: index the corpus]
    #[arg(long, value_name = "PATH_OR_URL", value_parser = ManifestPlace::parser())]
    pub manifest: Option<ManifestPlace>,
    /// Generate this many samples of incompressible content
    #[arg(long, requires = "sample_size", conflicts_with_all = ["format", "exclude", "source"])]
    pub samples: Option<u64>,
    /// Their mean size
    #[arg(long, value_name = "BYTES", value_parser = units::bytes)]
    pub sample_size: Option<u64>,
    /// The spread of their log-normal sizes [default: 0, all equal]
    #[arg(long, allow_negative_numbers = true)]
    pub sigma: Option<f64>,
}

impl CorpusFlags {
    pub fn spec_for(&self, job: &JobFlags) -> Result<CorpusSpec> {
        let mut spec = self.spec(job.seed)?;
        if let (Location::Synthetic(synthetic), Some(_), Some(_)) =
            (&mut spec.location, self.samples, job.grid.readers)
        {
            *synthetic = synthetic.for_readers();
        }
        Ok(spec)
    }

    pub(crate) fn spec(&self, seed: u64) -> Result<CorpusSpec> {
        if self.samples.is_none() {
            return Ok(self.selection.of(&self.selection.location(self.corpus.as_ref())?));
        }
        let (samples, mean_bytes) = (self.samples.unwrap_or(0), self.sample_size.unwrap_or(0));
        let synthetic = Synthetic::new(samples, mean_bytes, self.sigma.unwrap_or(0.0), seed);
        synthetic.check().map_err(|line| anyhow!(line))?;
        Ok(self.selection.of(&Location::Synthetic(synthetic)))
    }
}

#[derive(clap::Args, Serialize, Clone, Debug, Default)]
pub struct MovedFromFlag {
    /// The job's former --manifest, which has moved to the present one with the files beside it. Needed once
    // Off, since a stale copy or an old script would otherwise cut the job off from its takedowns. Give it at the first
    // start after a move. See journal/the-place-is-in-the-record.md.
    #[arg(long, value_name = "PATH_OR_URL", value_parser = ManifestPlace::parser())]
    #[serde(serialize_with = "text")]
    pub moved_from: Option<ManifestPlace>,
}

impl MovedFromFlag {
    pub fn place(&self) -> Result<Option<ManifestPlace>> {
        Ok(self.moved_from.as_ref().map(ManifestPlace::absolute).transpose()?)
    }
}

/// How many nodes of each kind to start on this machine.
#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Nodes")]
pub struct NodeFlags {
    #[command(flatten)]
    pub job_name: JobNameFlag,
    /// How many workers; they are named w0, w1 and so on
    #[arg(long, value_name = "K", value_parser = numbered_workers, allow_negative_numbers = true)]
    pub workers: Membership,
    #[command(flatten)]
    pub worker: WorkerFlags,
    /// How many senders divide the reading and coding
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    pub senders: u8,
    /// How many relays divide the link, unless the transport needs none
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    pub relays: u8,
    /// One leads and the others stand by; more than one needs --etcd
    // Standbys are off, since they need etcd: `EtcdFlag` has the gain and when to use them. See
    // journal/electing-through-etcd.md.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    pub masters: u8,
    #[command(flatten)]
    pub etcd: EtcdFlag,
    /// The first master's port; standbys take the next [default: free ones]
    #[arg(long)]
    pub port: Option<u16>,
    #[command(flatten)]
    pub metrics: MetricsFlag,
    #[command(flatten)]
    pub security: SecurityFlags,
}

// `run` and `up` hand all of these to their workers.
#[derive(clap::Args, Serialize, Clone, Debug, Default)]
pub struct WorkerFlags {
    /// The most sample bytes that a worker may hold [default: its slice plus the job's spare]
    #[arg(long, value_name = "BYTES", value_parser = units::bytes, allow_hyphen_values = true)]
    disk: Option<u64>,
    /// Instead of --disk: hold its slice, whatever its size in each epoch, plus so many slices
    // Gives one worker a budget that follows its slice as members come and go; the gain was not measured.
    // Off, since a worker with less than the job's spare is sent more plain. Set it where disks are unlike.
    // No journal entry is about it (see docs/sizing.md), but journal/bugs/forecasts/a-spare-above-the-disk.md
    // has what a small disk costs.
    #[arg(long, value_name = "SLICES", value_parser = spare, allow_negative_numbers = true)]
    #[arg(conflicts_with = "disk")]
    own_spare: Option<f64>,
    /// How long a hash vouches for a sample of the next epoch, beyond one read of the slice. Older ones are read back
    /// [default: 5s]
    #[arg(long, value_name = "TIME", value_parser = units::duration, allow_hyphen_values = true)]
    #[serde(serialize_with = "text")]
    trust_hashes_for: Option<Duration>,
    /// Write past the page cache once a worker's disk budget is so large [default: twice the machine's memory]
    #[arg(long, value_name = "BYTES", value_parser = units::bytes, allow_hyphen_values = true)]
    pub direct_writes_from: Option<u64>,
}

impl WorkerFlags {
    pub fn disk_limit(&self) -> DiskLimit {
        self.own_spare.map_or(self.disk.into(), DiskLimit::OwnSpare)
    }

    pub fn trust_hashes_for(&self) -> Duration {
        self.trust_hashes_for.unwrap_or(Duration::from_secs(5))
    }
}

#[derive(clap::Args, Serialize, Clone, Debug, Default)]
pub struct JobNameFlag {
    /// The job's name, the same on all its machines. Nodes of different names never work together
    #[arg(id = "job", long = "job", value_name = "NAME", value_parser = job_name)]
    #[serde(rename = "job", serialize_with = "text")]
    pub name: Option<JobName>,
}

impl JobNameFlag {
    pub fn name(&self) -> Option<&JobName> {
        self.name.as_ref()
    }
}

#[derive(clap::Args, Serialize, Clone, Debug, Default)]
pub struct EtcdFlag {
    /// Elect the master and keep the job record in this etcd: its members' URLs, separated by commas.
    /// ETCDCTL_CACERT, ETCDCTL_CERT, ETCDCTL_KEY and ETCDCTL_USER work as they do for etcdctl
    // A standby took over 3.0 to 3.5 s after the leader was killed, with the whole record. Off, since it
    // takes an etcd, and no epoch is released while that is down. Turn it on, with several masters, if a
    // master's machine may not come back. See journal/electing-through-etcd.md.
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    etcd: Vec<String>,
}

impl EtcdFlag {
    /// The URLs, checked. That is done here because clap would repeat a bad URL, password and all.
    pub fn urls(&self) -> Result<Vec<String>> {
        self.etcd.iter().map(|url| etcd::member_url(url).map_err(|line| anyhow!(line))).collect()
    }

    /// This flag with whole URLs, which mean the same in any environment.
    pub fn checked(&self) -> Result<Self> {
        Ok(Self { etcd: self.urls()? })
    }
}

#[derive(clap::Args, Serialize, Clone, Debug, Default)]
pub struct MetricsFlag {
    /// Serve /metrics and /health here. A master's cover the whole job [default: 127.0.0.1:7401 for a master,
    /// a free port for the master of `up`, and none for other nodes]
    // Gives a node health and metrics of its own; the gain was not measured. Off except in masters, whose
    // page covers the job: it cost a worker a thread, and 10,308 KiB in place of 9,816. Turn it on to probe
    // single nodes. See journal/metrics-from-the-loop-itself.md.
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    pub metrics: Option<String>,
}

pub fn location() -> impl TypedValueParser<Value = Location> {
    OsStringValueParser::new().try_map(|text: OsString| Location::from_os_str(&text))
}

pub fn numbered_workers(text: &str) -> Result<Membership, String> {
    let count = text.parse().map_err(|_| "write a whole number of workers")?;
    Membership::numbered(count).map_err(|error| error.to_string())
}

pub fn named_workers(text: &str) -> Result<Membership, String> {
    Membership::new(text.split(',')).map_err(|error| error.to_string())
}

pub fn node_name(text: &str) -> Result<String, String> {
    Membership::check_name(text).map(|()| text.to_owned()).map_err(|error| error.to_string())
}

/// Accepts only what is safe as a folder's name, in a key of etcd, and as a flag's value.
pub fn job_name(text: &str) -> Result<JobName, &'static str> {
    text.parse()
        .ok()
        .filter(|_| !text.starts_with('-'))
        .ok_or("write 1 to 128 letters, digits, '-', '_' or '.', and begin with neither '-' nor '.'")
}

pub fn address(text: &str) -> Result<String, &'static str> {
    let has_port =
        text.rsplit_once(':').is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
    has_port.then(|| text.to_owned()).ok_or("write an address as HOST:PORT")
}

fn multicast_range(text: &str) -> Result<Ipv4Net, String> {
    let range = text.parse().map_err(|_| "write a range such as 239.192.0.0/16")?;
    Groups::within(range, 1).map(|_| range).map_err(|error| error.to_string())
}

pub fn spare(text: &str) -> Result<f64, String> {
    let spare = text.parse::<f64>().ok().filter(|spare| (0.0..=JobSpec::MAX_SPARE).contains(spare));
    spare
        .map(f64::abs)
        .ok_or_else(|| format!("write a number of slices from 0 to {}, such as 2 or 1.5", JobSpec::MAX_SPARE))
}

fn loss(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|loss| (0.0..1.0).contains(loss))
        .ok_or("write a fraction from 0 to below 1, such as 0.01")
}

fn worker_loss(text: &str) -> Result<(String, f64), &'static str> {
    let parsed =
        text.split_once('=').and_then(|(name, loss)| Some((node_name(name).ok()?, loss.parse().ok()?)));
    parsed
        .filter(|(_, loss)| (0.0..=1.0).contains(loss))
        .ok_or("write a worker's name and a fraction, such as w3=0.2")
}

fn repair(text: &str) -> Result<RepairMode, &'static str> {
    match text {
        "parity" => Ok(RepairMode::Parity),
        "resend" => Ok(RepairMode::Resend),
        _ => Err("use parity or resend"),
    }
}
