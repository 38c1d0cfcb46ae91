//! A child process that cannot outlive us, and what the kernel has counted for it.

use std::{
    fs,
    os::unix::process::CommandExt,
    process::{Child, Command},
};

use anyhow::{Context, Result, bail};
use rustix::process::{Signal, set_parent_process_death_signal};

pub struct Process {
    role: &'static str,
    child: Child,
}

#[derive(Clone, Copy)]
pub struct Counters {
    pub cpu_s: f64,
    pub peak_resident_bytes: u64,
    /// By `read` and its kin, whether or not the page cache had the bytes.
    pub read_bytes: u64,
    pub disk_read_bytes: u64,
    pub disk_written_bytes: u64,
}

impl Process {
    /// Call it from the main thread: the kernel ties the child's life to the thread that made it.
    pub fn start(role: &'static str, command: &mut Command) -> Result<Self> {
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

    pub fn counters(&self) -> Result<Counters> {
        let read = |file: &str| {
            let path = format!("/proc/{}/{file}", self.child.id());
            fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))
        };
        let (stat, status, io) = (read("stat")?, read("status")?, read("io")?);
        // User and system time are the 12th and 13th fields after the program's name.
        let after_name = stat.rsplit_once(") ").context("/proc's stat has no name")?.1;
        let ticks: Result<f64, _> = after_name.split(' ').skip(11).take(2).map(str::parse::<f64>).sum();
        Ok(Counters {
            cpu_s: ticks? / rustix::param::clock_ticks_per_second() as f64,
            peak_resident_bytes: field(&status, "VmHWM:")? * 1024,
            read_bytes: field(&io, "rchar:")?,
            disk_read_bytes: field(&io, "read_bytes:")?,
            disk_written_bytes: field(&io, "write_bytes:")?,
        })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

fn field(text: &str, name: &str) -> Result<u64> {
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
    Ok(value.with_context(|| format!("/proc has no {name}"))?.parse()?)
}
