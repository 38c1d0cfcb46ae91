//! One node as a child process that cannot outlive us.

use std::{
    fs,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use reshuffle_folder::{create_folder, no_follow};
use reshuffle_store::FolderDisk;
use serde::Serialize;

use super::NodeSettings;
use crate::{REFUSED, host, logging};

/// A process that sleeps in the kernel, as on a disk that hangs, does not die even of SIGKILL.
const DIES_WITHIN: Duration = Duration::from_secs(30);

/// A node's entry in `cluster.json`.
#[derive(Clone, Debug, Serialize)]
pub struct NodeEntry {
    pub role: &'static str,
    pub name: String,
    pub pid: u32,
    /// Running this again restarts the node.
    pub argv: Vec<String>,
    pub dir: Option<PathBuf>,
    pub socket: Option<PathBuf>,
    pub address: Option<String>,
    /// Where it serves /metrics and /health.
    pub metrics: Option<String>,
    pub log: PathBuf,
}

pub struct Process {
    pub description: NodeEntry,
    child: Child,
    ended: bool,
}

impl Process {
    /// Starts the node. Call it from the main thread: the kernel ties the child's life to the thread that
    /// made it.
    pub fn start(settings: &NodeSettings, log_path: &Path) -> Result<Self> {
        let (name, argv) = (settings.name(), settings.command_line()?);
        let log = create_folder(log_path.parent().unwrap_or(log_path), 0o755)
            .and_then(|()| no_follow().create(true).append(true).open(log_path))
            .with_context(|| format!("cannot write {}", log_path.display()))?;
        let mut command = Command::new(&argv[0]);
        // In a group of its own, so that Ctrl-C reaches us alone and the nodes are stopped in good order.
        command.args(&argv[1..]).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).process_group(0);
        let child = host::die_with_this_thread(&mut command)
            .spawn()
            .with_context(|| format!("cannot start {name}; raise the limits on processes and open files"))?;
        let (dir, socket, address, metrics) = match settings {
            NodeSettings::Master(it) => {
                (Some(it.dir.clone()), None, Some(it.listen.clone()), it.metrics.metrics.clone())
            }
            NodeSettings::Worker(it) => {
                (Some(it.dir.clone()), Some(it.dir.join(FolderDisk::SOCKET)), None, None)
            }
            NodeSettings::Sender(_) | NodeSettings::Relay(_) => Default::default(),
        };
        let (role, name, pid, log) = (settings.role().name(), name.into(), child.id(), log_path.into());
        let description = NodeEntry { role, name, pid, argv, dir, socket, address, metrics, log };
        Ok(Self { description, child, ended: false })
    }

    /// Returns how the node ended, once, if it has. A node that refused its input fails with its own line.
    pub fn check(&mut self) -> Result<Option<String>> {
        let Some(status) = self.child.try_wait()?.filter(|_| !self.ended) else { return Ok(None) };
        self.ended = true;
        let NodeEntry { role, name, log, .. } = &self.description;
        if status.code() == Some(REFUSED.into()) {
            let text = fs::read_to_string(log).unwrap_or_default();
            if let Some(line) = text.lines().rev().find_map(logging::read_fatal) {
                bail!("{line}");
            }
        }
        Ok(Some(format!("{role} {name} ended ({status}); see {}", log.display())))
    }

    /// Sends SIGKILL. Nodes are built for that, so there is no gentler way to stop one.
    pub fn kill(&mut self) {
        _ = self.child.kill();
    }

    pub fn is_running(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(None))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
        let deadline = Instant::now() + DIES_WITHIN;
        while self.is_running() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(1));
        }
    }
}
