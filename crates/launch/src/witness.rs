//! Tells a signal that only `run` was sent from one that the command got as well.
//!
//! A terminal signals a whole process group, and Slurm every process of a step. Nothing in a signal says who else got
//! it. So an idle process, the *witness*, stands beside the command: a signal that ends it has reached the command too.
//! It is `sleep`, and not this program, so that `pkill reshuffle` misses it as it misses the command.

use std::{
    os::unix::process::{CommandExt, ExitStatusExt},
    process::{Command, ExitStatus, Stdio},
    time::{Duration, Instant},
};

use reshuffle_program::host;
use rustix::process::{Pid, Resource, Rlimit, Signal, getpgid, setrlimit};

/// A signal from `run` is held for so long, since its sender may not have come to the witness yet.
const HELD_FOR: Duration = Duration::from_millis(500);
/// What the witness got counts for so long, since `run` may be slow to pass its own on.
const COUNTS_FOR: Duration = Duration::from_secs(2);

pub struct Witness {
    /// That of `run`, if the command is started in it.
    shared_group: Option<Pid>,
    /// Absent if it cannot be started. Every signal is then passed on.
    process: Option<Pid>,
    witnessed: Vec<(i32, Instant)>,
    held: Vec<(Signal, Instant)>,
}

impl Witness {
    pub fn start(shared_group: Option<Pid>) -> Self {
        Self { shared_group, process: spawn(shared_group), witnessed: Vec::new(), held: Vec::new() }
    }

    /// Takes the end of any child but the `command`.
    pub fn child_has_ended(&mut self, child: Pid, status: ExitStatus, command: Pid) {
        if self.process.take_if(|process| *process == child).is_none() {
            return;
        }
        let Some(signal) = status.signal() else { return };
        // A command may have left the group, as `timeout` does.
        if self.shared_group.is_none_or(|group| getpgid(Some(command)) == Ok(group)) {
            self.witnessed.push((signal, Instant::now()));
        }
        self.process = spawn(self.shared_group);
    }

    pub fn hold(&mut self, from_run: Signal) {
        self.held.push((from_run, Instant::now()));
    }

    /// The held signals that the command has not had, and should now be sent.
    pub fn take_due(&mut self) -> Vec<Signal> {
        self.witnessed.retain(|(_, at)| at.elapsed() < COUNTS_FOR);
        self.held.retain(|(held, _)| {
            let same = self.witnessed.iter().position(|&(signal, _)| signal == held.as_raw());
            same.map(|index| self.witnessed.remove(index)).is_none()
        });
        self.held.extract_if(.., |(_, at)| at.elapsed() >= HELD_FOR).map(|(signal, _)| signal).collect()
    }
}

fn spawn(group: Option<Pid>) -> Option<Pid> {
    let mut sleep = Command::new("sleep");
    sleep.arg(i32::MAX.to_string()).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    host::die_with_this_thread(&mut sleep);
    if let Some(group) = group {
        sleep.process_group(group.as_raw_pid());
    }
    let leave_no_core = || Ok(setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?);
    // SAFETY: it makes one system call, and allocates nothing.
    unsafe { sleep.pre_exec(leave_no_core) };
    sleep.spawn().ok().map(|child| Pid::from_child(&child))
}
