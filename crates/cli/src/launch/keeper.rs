//! The process between `reshuffle run` and its command. It sees to it that nothing the command starts is left.
//!
//! The kernel can end a child when its parent dies, but not that child's children, and torchrun gives each rank a
//! session of its own. So the keeper adopts the command's orphans, and ends them when the command ends or `run`
//! dies. If the keeper is the one that is killed, `run` adopts and ends them.

use std::{
    collections::BTreeSet,
    ffi::OsString,
    fs,
    io::{ErrorKind, IsTerminal, stdin},
    os::unix::process::{CommandExt, ExitStatusExt},
    process::{Child, Command, ExitStatus},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rustix::process::{
    Pid, Signal, WaitOptions, getpgid, getpid, getppid, kill_process, set_child_subreaper, wait, waitpid,
};
use signal_hook::{
    consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM},
    iterator::{SignalsInfo, exfiltrator::WithRawSiginfo},
};

use super::witness::Witness;
use crate::{host, logging, settings};

pub const SUBCOMMAND: &str = "keep-command";
const STOPPING_SIGNALS: [i32; 4] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM];
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// How long what the command leaves behind has between SIGTERM and SIGKILL.
const ORPHANS_GRACE: Duration = Duration::from_secs(5);

/// The signals that are passed on. Any that this process was told to ignore, as under `nohup`, stays ignored.
pub struct Signals(SignalsInfo<WithRawSiginfo>);

pub struct Received {
    pub signal: Signal,
    /// Absent for the terminal, and for a process outside our container.
    sender: Option<Pid>,
}

impl Received {
    pub fn is_to_stop(&self) -> bool {
        STOPPING_SIGNALS.contains(&self.signal.as_raw())
    }

    /// The exit code of a process that it ends.
    pub fn exit_code(&self) -> u8 {
        128 + self.signal.as_raw() as u8
    }
}

impl Signals {
    pub fn catch() -> Result<Self> {
        let signals = STOPPING_SIGNALS.into_iter().chain(host::WARNING_SIGNALS);
        Ok(Self(SignalsInfo::new(signals.filter(|&signal| !host::ignores_signal(signal)))?))
    }

    pub fn pending(&mut self) -> impl Iterator<Item = Received> + use<> {
        self.0.pending().filter_map(|info| {
            // SAFETY: the field is there for every signal that is caught here. The kernel leaves it zero.
            let sender = Pid::from_raw(unsafe { info.si_pid() });
            Some(Received { signal: Signal::from_named_raw(info.si_signo)?, sender })
        })
    }
}

/// The keeper, as `run` holds it.
pub struct Keeper(Child);

impl Keeper {
    pub fn start(command: &[OsString], variables: Vec<(&str, String)>) -> Result<Self> {
        set_child_subreaper(Some(getpid()))?;
        let mut keeper = Command::new(std::env::current_exe()?);
        keeper.args([SUBCOMMAND, settings::FLAGS_ONLY, "--parent", &std::process::id().to_string()]);
        // In a group of its own, so that it outlives a SIGKILL to ours.
        keeper.args(logging::to_args()).arg("--").args(command).envs(variables).process_group(0);
        Ok(Self(keeper.spawn().context("cannot start the command")?))
    }

    /// The keeper passes it on, unless the command has had it already.
    pub fn signal(&self, signal: Signal) {
        _ = kill_process(Pid::from_child(&self.0), signal);
    }

    /// The command's exit code, once all that it started has ended. `nodes` are our other children.
    pub fn exit_code(&mut self, nodes: impl Iterator<Item = u32>) -> Result<Option<u8>> {
        let Some(status) = self.0.try_wait()? else { return Ok(None) };
        end_children(Duration::ZERO, &nodes.filter_map(|pid| Pid::from_raw(pid as i32)).collect::<Vec<_>>());
        Ok(Some(exit_code(status)))
    }
}

/// On a terminal the command joins the process group of `run`, or it could not read from it.
fn shares_the_terminal() -> bool {
    stdin().is_terminal()
}

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    parent: i32,
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

/// The keeper itself. Returns the command's exit code.
pub fn run(Args { parent, command: argv }: Args) -> Result<u8> {
    let (parent, mut signals) = (Pid::from_raw(parent), Signals::catch()?);
    set_child_subreaper(Some(getpid()))?;
    let mut command = Command::new(&argv[0]);
    host::die_with_this_thread(command.args(&argv[1..]));
    let shared_group = shares_the_terminal().then(|| getpgid(parent)).transpose()?;
    if let Some(group) = shared_group {
        command.process_group(group.as_raw_pid());
    }
    let mut witness = Witness::start(shared_group);
    let child = match command.spawn() {
        Ok(child) => Pid::from_child(&child),
        Err(error) => {
            logging::fatal(&format!("cannot run {}: {error}", argv[0].display()));
            // As a shell would.
            return Ok(if error.kind() == ErrorKind::NotFound { 127 } else { 126 });
        }
    };
    while getppid() == parent {
        // Slurm signals every process of a step, so only what `run` passes on is passed on.
        for received in signals.pending().filter(|received| received.sender == parent) {
            witness.hold(received.signal);
        }
        match wait(WaitOptions::NOHANG) {
            Ok(Some((pid, status))) if pid == child => {
                end_children(ORPHANS_GRACE, &[]);
                return Ok(exit_code(ExitStatus::from_raw(status.as_raw())));
            }
            Ok(Some((pid, status))) => {
                witness.child_has_ended(pid, ExitStatus::from_raw(status.as_raw()), child)
            }
            _ => {
                for signal in witness.take_due() {
                    _ = kill_process(child, signal);
                }
                thread::sleep(LOOK_EVERY);
            }
        }
    }
    end_children(Duration::ZERO, &[]);
    Ok(1)
}

fn exit_code(status: ExitStatus) -> u8 {
    status.code().or(status.signal().map(|signal| 128 + signal)).unwrap_or(1) as u8
}

/// Ends our children, and then theirs as we adopt them. Only children are signalled, since nobody else can reap
/// one, and so its id cannot have passed to another process.
fn end_children(grace: Duration, spared: &[Pid]) {
    let (deadline, mut asked) = (Instant::now() + grace, BTreeSet::new());
    loop {
        let children: Vec<_> = children().filter(|child| !spared.contains(child)).collect();
        if children.is_empty() {
            return;
        }
        for child in children {
            if Instant::now() >= deadline {
                _ = kill_process(child, Signal::KILL);
            } else if asked.insert(child.as_raw_pid()) {
                _ = kill_process(child, Signal::TERM);
            }
            _ = waitpid(Some(child), WaitOptions::NOHANG);
        }
        thread::sleep(LOOK_EVERY);
    }
}

fn children() -> impl Iterator<Item = Pid> {
    let own = std::process::id().to_string();
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(move |entry| {
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let stat = fs::read(entry.path().join("stat")).ok()?;
        // After the name, which may hold anything, come the state and the parent.
        let is_ours = String::from_utf8_lossy(&stat).rsplit_once(") ")?.1.split(' ').nth(1)? == own;
        is_ours.then_some(pid)
    })
}
