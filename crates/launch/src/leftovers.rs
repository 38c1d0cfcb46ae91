//! Ending what a command has left running, when its `run` and its keeper were killed together.
//!
//! No process group covers a command, since torchrun gives each rank a session. A variable covers too much, since a job
//! that the command submits inherits those. So its processes are tagged by their soft limit on file locks: every
//! descendant inherits that, no scheduler passes it on, and Linux has not enforced it since 2.4.

use std::{
    collections::BTreeSet,
    fs, io,
    os::unix::{fs::MetadataExt, process::CommandExt},
    path::Path,
    process::Command,
};

use reshuffle_program::logging;
use rustix::process::{Pid, Resource, Rlimit, Signal, getpid, getrlimit, kill_process, setrlimit};
use twox_hash::XxHash64;

use super::keeper::processes;

/// Stands for one machine's folder, and differs for a copy of it.
#[derive(Clone, Copy)]
pub struct Tag(u64);

impl Tag {
    pub fn of(folder: &Path) -> io::Result<Self> {
        let folder = fs::metadata(folder)?;
        Ok(Self(XxHash64::oneshot(folder.dev(), &folder.ino().to_le_bytes()) >> 2 | 1 << 61))
    }

    /// Under a hard limit the command goes untagged.
    pub fn put_on(self, command: &mut Command) {
        let limit = Rlimit { current: Some(self.0), ..getrlimit(Resource::Locks) };
        // SAFETY: it makes one system call, and allocates nothing.
        unsafe { command.pre_exec(move || setrlimit(Resource::Locks, limit).or(Ok(()))) };
    }

    /// Only for the holder of the folder, which has started no command yet.
    pub fn kill_leftovers(self) {
        let (tag, mut killed) = (format!(" {} ", self.0), BTreeSet::new());
        let is_tagged = |it: &Pid| {
            let folder = Path::new("/proc").join(it.as_raw_pid().to_string());
            // A process that has ended has limits, and no program.
            fs::read_to_string(folder.join("limits")).is_ok_and(|it| it.contains(&tag))
                && folder.join("exe").read_link().is_ok()
        };
        // One may start another before it is killed.
        loop {
            let found =
                processes().filter(|it| *it != getpid() && is_tagged(it) && killed.insert(it.as_raw_pid()));
            if found.inspect(|&process| _ = kill_process(process, Signal::KILL)).count() == 0 {
                break;
            }
        }
        if !killed.is_empty() {
            logging::notice(
                "what an earlier launch's command had left running on this machine has been killed",
            );
        }
    }
}
