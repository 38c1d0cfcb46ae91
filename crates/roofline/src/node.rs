//! A process of the program under test.

use std::{
    fs,
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, bail};
use rustix::process::{Signal, set_parent_process_death_signal};

use crate::host::Host;

/// Linux's `USER_HZ`.
const TICKS_PER_S: f64 = 100.0;

/// The process is killed when this is dropped.
pub struct Node {
    role: &'static str,
    child: Child,
}

impl Node {
    pub fn start(host: &Host, role: &'static str, command: &mut Command) -> Result<Self> {
        Ok(Self { role, child: host.run(|| Ok(command.stdout(Stdio::null()).spawn()?))? })
    }

    /// Starts it outside any namespace of ours. Call this from the main thread, since the node dies with the calling one.
    pub fn start_here(role: &'static str, command: &mut Command) -> Result<Self> {
        // SAFETY: the closure makes one system call and allocates nothing, as is required after a fork.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        Ok(Self { role, child: command.spawn().with_context(|| format!("cannot start the {role}"))? })
    }

    pub fn ensure_running(&mut self) -> Result<()> {
        match self.child.try_wait()? {
            Some(status) => bail!("the {} ended ({status})", self.role),
            None => Ok(()),
        }
    }

    pub fn cpu_s(&self) -> Result<f64> {
        cpu_s_in(&format!("/proc/{}/stat", self.child.id()))
    }

    /// The CPU time of its event loop alone.
    pub fn loop_cpu_s(&self) -> Result<f64> {
        cpu_s_in(&format!("/proc/{0}/task/{0}/stat", self.child.id()))
    }

    pub fn peak_memory_bytes(&self) -> Result<u64> {
        Ok(self.field("status", "VmHWM:")? << 10)
    }

    /// A counter of `/proc/PID/io`.
    pub fn io_bytes(&self, counter: &str) -> Result<u64> {
        self.field("io", counter)
    }

    fn field(&self, file: &str, name: &str) -> Result<u64> {
        let text = fs::read_to_string(format!("/proc/{}/{file}", self.child.id()))?;
        let value = text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
        Ok(value.with_context(|| format!("/proc has no {name}"))?.parse()?)
    }
}

/// User and system time, which are the 12th and 13th fields after the program's name.
fn cpu_s_in(stat_path: &str) -> Result<f64> {
    let stat = fs::read_to_string(stat_path)?;
    let fields = stat.rsplit_once(") ").context("/proc's stat has no name")?.1.split(' ');
    Ok(fields.skip(11).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()? / TICKS_PER_S)
}

impl Drop for Node {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
