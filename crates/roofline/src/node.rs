//! A process of the program under test.

use std::{
    fs,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, bail};

use crate::host::Host;

/// Linux's `USER_HZ`.
const TICKS_PER_S: f64 = 100.0;

/// It is killed when it is dropped.
pub struct Node {
    role: &'static str,
    child: Child,
}

impl Node {
    pub fn start(host: &Host, role: &'static str, command: &mut Command) -> Result<Self> {
        Ok(Self { role, child: host.run(|| Ok(command.stdout(Stdio::null()).spawn()?))? })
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

    /// Of its event loop alone.
    pub fn loop_cpu_s(&self) -> Result<f64> {
        cpu_s_in(&format!("/proc/{0}/task/{0}/stat", self.child.id()))
    }

    pub fn peak_memory_bytes(&self) -> Result<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.child.id()))?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
        Ok(peak.context("/proc has no VmHWM")?.parse::<u64>()? << 10)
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
