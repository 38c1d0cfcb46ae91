//! What all rows share: the hosts, the program under test, its credentials and the corpus.

use std::{
    env,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use reshuffle_shell::{
    operator,
    security::{Credentials, Security},
};
use reshuffle_wire::{access::Role, control::ToMaster, status::Status};
use tempfile::TempDir;

use crate::{
    corpus::Corpus,
    host::Host,
    node::Node,
    units::{bytes, seconds},
};

/// A tmpfs that only this process and its children see.
const MEMORY: &str = "/run";
/// A flag that `up` gives too. Each job here has new folders and addresses, so it can meet no earlier one.
pub const UNNAMED: &str = "--allow-unnamed";
const CREDENTIALS: &str = "/run/credentials";
const MASTER_PORT: u16 = 7400;

#[derive(clap::Args)]
pub struct BenchArgs {
    /// How long to time each role for, at least
    #[arg(long = "seconds", value_name = "SECONDS", value_parser = seconds, default_value = "5")]
    duration: Duration,
    /// The cores of the role that is measured. All else runs on the others [default: half, and at most 16]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    cores: Option<u16>,
    /// The corpus's distinct bytes, which are kept in memory. They should be far more than the processor's cache
    #[arg(long, value_name = "BYTES", value_parser = bytes, default_value = "4GB")]
    corpus: usize,
    /// Run the nodes without TLS, and their bare loops without its cipher. Datagrams are sealed all the same
    #[arg(long)]
    insecure: bool,
}

pub struct Bench {
    /// For the role that is measured, and for its bare loop.
    pub near: Host,
    /// For all that only feeds, drains or checks it.
    pub far: Host,
    pub duration: Duration,
    pub corpus: Corpus,
    pub has_tls: bool,
    program: PathBuf,
    disk: PathBuf,
}

/// Where a row keeps its files.
#[derive(Clone, Copy)]
pub enum Medium {
    Memory,
    Disk,
}

impl Bench {
    pub fn new(args: &BenchArgs, program: PathBuf, disk: PathBuf) -> Result<Self> {
        let (near, far) = Host::pair(args.cores.map(usize::from))?;
        let bench = Self {
            near,
            far,
            duration: args.duration,
            corpus: Corpus::create(&Path::new(MEMORY).join("shards"), args.corpus)?,
            has_tls: !args.insecure,
            program,
            disk,
        };
        bench.run(&format!("credentials {CREDENTIALS}"))?;
        Ok(bench)
    }

    /// A new folder, which is deleted when it is dropped.
    pub fn folder(&self, medium: Medium) -> Result<TempDir> {
        let parent = match medium {
            Medium::Memory => Path::new(MEMORY),
            Medium::Disk => &self.disk,
        };
        Ok(TempDir::with_prefix_in("roofline-", parent)?)
    }

    pub fn security(&self, role: Role) -> Result<Security> {
        if !self.has_tls {
            return Ok(Security::Insecure);
        }
        Credentials::load(CREDENTIALS.as_ref(), &[role]).map(Security::Mutual).map_err(|line| anyhow!(line))
    }

    /// Makes and indexes a corpus of at least so many samples in `folder`, which is in memory. Returns the flags that
    /// name it to a master or a sender.
    pub fn index(&self, folder: &Path, sample_bytes: usize, samples: usize) -> Result<String> {
        let (corpus, manifest) = (folder.join("corpus"), folder.join("manifest"));
        let format = self.corpus.link_into(&corpus, sample_bytes, samples)?;
        let flags = format!("{} {format} --manifest {}", corpus.display(), manifest.display());
        self.run(&format!("index {flags}"))?;
        Ok(format!("--corpus {flags}"))
    }

    pub fn status(&self) -> Result<Status> {
        let (security, patience) = (self.security(Role::Monitor)?, Duration::from_secs(60));
        operator::ask(&[self.master_address()], &ToMaster::AskStatus, &security, patience)
            .map_err(|error| anyhow!("the master does not answer: {error:?}"))
    }

    pub fn master_address(&self) -> String {
        format!("{}:{MASTER_PORT}", self.near.address)
    }

    /// The master runs on the near host. Flags are separated by spaces.
    pub fn start_master(&self, folder: &Path, flags: &str) -> Result<Node> {
        let (address, security) = (self.master_address(), self.security_flags());
        let mut command = self.command(&format!("master {UNNAMED} {security} --listen {address} {flags}"));
        Node::start(&self.near, "master", command.arg("--dir").arg(folder.join("m0")))
    }

    /// Starts a sender, a relay or a worker.
    pub fn start(&self, host: &Host, role: &'static str, flags: &str) -> Result<Node> {
        let (address, security) = (self.master_address(), self.security_flags());
        let unnamed = if role == "worker" { UNNAMED } else { "" };
        let words = format!("{role} {unnamed} {security} --master {address} {flags}");
        Node::start(host, role, &mut self.command(&words))
    }

    fn security_flags(&self) -> String {
        if self.has_tls { format!("--credentials {CREDENTIALS}") } else { "--insecure".into() }
    }

    fn run(&self, words: &str) -> Result<()> {
        let output =
            self.command(words).output().with_context(|| format!("cannot run {}", self.program.display()))?;
        ensure!(output.status.success(), "`{words}` failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    fn command(&self, words: &str) -> Command {
        const LOG_LEVEL: &str = "RESHUFFLE_LOG_LEVEL";
        let mut command = Command::new(&self.program);
        command
            .args(words.split_whitespace())
            .env(LOG_LEVEL, env::var_os(LOG_LEVEL).unwrap_or("error".into()));
        command
    }
}
