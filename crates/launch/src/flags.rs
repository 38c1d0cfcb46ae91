//! The flags of `reshuffle run`.

use std::{ffi::OsString, path::PathBuf, str::FromStr, time::Duration};

use anyhow::{Context, Result, ensure};
use reshuffle_corpus::Location;
use reshuffle_plan::{JobId, Membership};
use reshuffle_program::{
    corpus::SelectionFlags,
    flags::{self, EtcdFlag, JobFlags, JobNameFlag, MetricsFlag, MovedFromFlag, WorkerFlags},
    pinning::ManifestPlace,
    security::SecurityFlags,
    side_files::VIEW,
    units,
};
use reshuffle_shell::ledger::etcd::Etcd;

use super::place::{MachineCount, PlaceFlags};

#[derive(clap::Args)]
#[command(mut_arg("transport", |flag| flag.default_value("peers")))]
// These are for tests.
#[command(mut_args(|flag| {
    let is_for_tests = ["loss", "loss_burst", "loss_for"].contains(&flag.get_id().as_str());
    if is_for_tests { flag.hide(true) } else { flag }
}))]
#[command(mut_arg("job", |flag| flag.help(
    "The job's name. Its folder is DIR/NAME, and a later launch with that name resumes it"
)))]
pub struct LaunchFlags {
    /// What to run once this machine's worker is up, such as `torchrun --nproc-per-node 8 train.py`
    #[arg(last = true, required = true, value_name = "COMMAND")]
    pub command: Vec<OsString>,
    #[command(flatten)]
    pub job_name: JobNameFlag,
    /// A folder or one file of many samples, as a path or under s3://, gs://, az:// or http(s)://
    #[arg(long, value_parser = flags::location(), required_unless_present = "source")]
    corpus: Option<Location>,
    #[command(flatten)]
    pub selection: SelectionFlags,
    /// Pins the job to this manifest, so that new files are left out: a path or URL at which
    /// `reshuffle index` has put it [default: index the corpus]
    #[arg(long, value_name = "PATH_OR_URL", value_parser = ManifestPlace::parser())]
    pub manifest: Option<ManifestPlace>,
    #[command(flatten)]
    pub moved_from: MovedFromFlag,
    /// A folder on a local disk, where the samples stay for the next launch [default: $TMPDIR/reshuffle-$UID]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// At the end, write the page of `reshuffle report` here, on the master's machine
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// If the corpus or the settings are not those that the job began with, delete that job and begin anew
    // Saves clearing the folders by hand; the gain was not measured. Off, since a file that vanished would
    // delete the job: one went on with 483 of 883 rows. Turn it on when the corpus is meant to have changed.
    // See journal/bugs/launches/run-deleted-a-job-unasked.md.
    #[arg(long)]
    pub new_job: bool,
    /// If an earlier launch of this job still runs, stop it [default: wait for it to end]
    // Saves the wait for an earlier launch; the gain was not measured. Off, since it ends a launch that may
    // be sound, and behind a cut both go on until that heals. Turn it on once you know that the earlier one
    // is dead or unwanted. See journal/bugs/launches/an-earlier-launch-went-on.md.
    #[arg(long)]
    pub replace: bool,
    /// The workers' names, for a job that resumes on machines that are all new [default: as the machines or etcd
    /// remember; else w0, w1, ...]
    #[arg(long, value_name = "A,B,...", value_delimiter = ',', action = clap::ArgAction::Set, value_parser = flags::node_name)]
    members: Vec<String>,
    /// How long to wait for the other machines, and for one without which the launch cannot go on
    #[arg(long, value_name = "TIME", default_value = "15m", value_parser = units::duration)]
    pub launch_timeout: Duration,
    #[command(flatten)]
    pub place: PlaceFlags,
    #[command(flatten, next_help_heading = "Nodes")]
    pub worker: WorkerFlags,
    /// How many of the machines run a sender. With 0, start senders elsewhere. `auto` is up to 64 of those that can read
    /// the corpus's store, or 16 under relay and multicast. It is 1 for a folder or with --rate
    #[arg(long, value_name = "N|auto", default_value = "auto")]
    pub senders: SenderCount,
    /// How many run a relay, if the transport needs any. With 0, start relays elsewhere [default: as many as run both a master and a sender, or 1]
    #[arg(long, value_name = "N")]
    pub relays: Option<u8>,
    /// How many run a master. One leads and the others stand by
    // With standbys the job outlives its master's machine: with three, the next epoch was read 4.2 s after
    // the head lost power, at --evict-after 2s (journal/one-line-on-every-machine.md). Off, since such a
    // launch may go on behind a cut, so a later one must rule it out or wait. Ask for more if that machine
    // may not come back. See journal/bugs/launches/an-earlier-launch-went-on.md.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    pub masters: u8,
    /// The interface for multicast and peers [default: the one over which the master is reached]
    #[arg(long, value_name = "NAME")]
    pub interface: Option<String>,
    #[command(flatten)]
    pub etcd: EtcdFlag,
    /// The job's name in etcd [default: that of --job; else one that follows from the corpus and the settings]
    #[arg(long, value_name = "NAME", requires = "etcd", value_parser = flags::node_name)]
    pub etcd_job: Option<String>,
    #[command(flatten)]
    pub metrics: MetricsFlag,
    #[command(flatten)]
    pub job: JobFlags,
    #[command(flatten)]
    pub security: SecurityFlags,
}

/// `--senders`
#[derive(Clone, Copy, PartialEq)]
pub enum SenderCount {
    Auto,
    Exactly(u8),
}

impl SenderCount {
    /// The senders without which the launch does not begin.
    pub fn needed(self) -> u8 {
        match self {
            Self::Auto => 1,
            Self::Exactly(count) => count,
        }
    }
}

impl FromStr for SenderCount {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "auto" => Ok(Self::Auto),
            _ => text.parse().map(Self::Exactly).map_err(|_| "write auto, or a number from 0 to 255"),
        }
    }
}

impl LaunchFlags {
    /// Fails if the flags of the job and its corpus contradict each other, or if `--etcd` is malformed.
    pub fn check(&self) -> Result<()> {
        self.etcd.urls()?;
        self.job.check_transport()?;
        self.job.check(Some(&self.selection.location(self.corpus.as_ref())?), self.selection.view())
    }

    /// The corpus or the sources, as they were typed.
    pub fn location(&self) -> Location {
        self.selection.location(self.corpus.as_ref()).expect("a launch begins with a check")
    }

    pub(crate) fn typed_manifest(&self) -> String {
        let view = self.selection.view().map(|name| format!(".{VIEW}{name}")).unwrap_or_default();
        self.manifest.as_ref().map(|it| format!("{it}{view}")).unwrap_or_default()
    }

    pub fn has_etcd(&self) -> bool {
        self.etcd.urls().is_ok_and(|urls| !urls.is_empty())
    }

    /// `--members`, if it is given.
    pub fn members(&self, machines: MachineCount) -> Result<Option<Membership>> {
        let count = self.members.len();
        ensure!(
            count == 0 || (machines.min..=machines.max).contains(&count),
            "--members names {count} workers, and there are {machines} machines; name one for each"
        );
        (count > 0).then(|| Membership::new(&self.members).context("--members")).transpose()
    }

    /// The job's name in etcd, if the user has given it one.
    pub fn etcd_job(&self) -> Option<&str> {
        self.etcd_job
            .as_deref()
            .or(self.job_name.name().map(|name| name.as_str()))
            .filter(|_| self.has_etcd())
    }

    /// The name that the job had in etcd before it was given `--job`, if that differs from the one that it has now.
    pub fn former_name_in_etcd(&self, job: JobId) -> Option<String> {
        (self.etcd_job().is_some() && self.etcd_job.is_none()).then(|| Etcd::default_name(job))
    }

    /// That name and the keys under it. Another job may have had the name.
    pub fn named_in_etcd(&self) -> Result<Option<(&str, Etcd)>> {
        self.etcd_job().map(|name| Ok((name, self.etcd_under(name)?))).transpose()
    }

    pub fn etcd_under(&self, name: &str) -> Result<Etcd> {
        Etcd::new(self.etcd.urls()?, name).map_err(anyhow::Error::msg)
    }

    /// The job's keys, under whichever name it has.
    pub fn etcd_of(&self, job: JobId) -> Result<Etcd> {
        self.etcd_under(self.etcd_job().unwrap_or(&Etcd::default_name(job)))
    }
}
