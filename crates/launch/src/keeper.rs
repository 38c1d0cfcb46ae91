//! The process between `reshuffle run` and its command. It sees to it that nothing the command starts is left.
//!
//! The kernel can end a child when its parent dies, but not that child's children, and torchrun gives each rank a
//! session of its own. So the keeper adopts the command's orphans, and ends them when the command ends or `run`
//! dies. If the keeper is the one that is killed, `run` adopts and ends them. If both are, [the next `run`](super::leftovers) does.

use std::{
    collections::BTreeSet,
    ffi::OsString,
    fs,
    io::{self, ErrorKind, IsTerminal, PipeReader, PipeWriter, Read, Write, stdin},
    os::{
        fd::{AsRawFd, FromRawFd, RawFd},
        unix::process::{CommandExt, ExitStatusExt},
    },
    process::{Child, Command, ExitStatus},
    sync::{Arc, atomic::AtomicBool},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use reshuffle_program::{host, logging, settings};
use reshuffle_shell::uptime::Uptime;
use rustix::{
    io::{FdFlags, fcntl_setfd, ioctl_fionbio},
    process::{
        Pid, Signal, WaitId, WaitIdOptions, WaitOptions, getpid, getppid, kill_process, set_child_subreaper,
        wait, waitid, waitpid,
    },
};
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM};

use super::{
    leftovers::Tag,
    pause::{Pause, hold_all_but_ranks},
    witness::Witness,
};

pub const SUBCOMMAND: &str = "keep-command";
/// Has a value of its own under each `run`.
const RUN_VARIABLE: &str = "RESHUFFLE_RUN_ID";
const STOPPING_SIGNALS: [i32; 4] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM];
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// How long what the command leaves behind has between SIGTERM and SIGKILL.
const ORPHANS_GRACE: Duration = Duration::from_secs(5);
/// A suspension of the whole job reaches `run` too, well within this.
const WAKE_KEEPER_AFTER: Duration = Duration::from_secs(5);

/// The signals that are passed on. Any that this process was told to ignore, as under `nohup`, stays ignored.
pub struct Signals(signal_hook::iterator::Signals);

pub struct Received {
    pub signal: Signal,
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
    /// Has the signals to stop end this process for as long as the flag is set. They do by default, but not for the
    /// first process of a container.
    pub fn obey_while(flag: &Arc<AtomicBool>) -> Result<()> {
        if getpid().is_init() {
            for signal in Self::heeded().filter(|signal| STOPPING_SIGNALS.contains(signal)) {
                signal_hook::flag::register_conditional_shutdown(signal, 128 + signal, flag.clone())?;
            }
        }
        // After a start-over, some may have been waiting.
        host::hold_signals(Self::heeded(), false);
        Ok(())
    }

    /// Before an `exec`. Signals wait from now on, for the next program. That takes [`Self::kept_from_threads`].
    pub fn hand_over() {
        host::hold_signals(Self::heeded(), true);
    }

    /// The threads that `start` starts never take a signal, since an `exec` could end one
    /// before it has acted on that.
    pub fn kept_from_threads<T>(start: impl FnOnce() -> T) -> T {
        let were_held = host::hold_signals(Self::heeded(), true);
        let started = start();
        host::hold_signals(Self::heeded(), were_held);
        started
    }

    fn heeded() -> impl Iterator<Item = i32> {
        let signals = STOPPING_SIGNALS.into_iter().chain(host::WARNING_SIGNALS);
        signals.filter(|&signal| !host::ignores_signal(signal))
    }

    pub fn catch() -> Result<Self> {
        Ok(Self(signal_hook::iterator::Signals::new(Self::heeded())?))
    }

    pub fn pending(&mut self) -> impl Iterator<Item = Received> + use<> {
        self.0.pending().filter_map(|number| Some(Received { signal: Signal::from_named_raw(number)? }))
    }
}

/// The keeper, as `run` holds it.
pub struct Keeper {
    process: Child,
    /// Carries the numbers of the signals to pass on. As signals, they could merge with those that the keeper is sent too.
    signals: PipeWriter,
    /// Carries the deadline of each permit, in milliseconds.
    permits: PipeWriter,
    /// The variable, with its value, that the command's processes inherit.
    mark: String,
    /// The process groups of `run`, and of the children that its process had before it was `run`.
    scripts_groups: Vec<Option<Pid>>,
    seen_awake_at: Instant,
    pause: Pause,
    /// torchrun's agent and what is around it, while those are held.
    held_agent: Option<Vec<Pid>>,
}

impl Keeper {
    pub fn start(command: &[OsString], variables: Vec<(&str, String)>, tag: Option<Tag>) -> Result<Self> {
        let id = host::random().to_string();
        let scripts_groups = children().chain([getpid()]).map(group_of).collect();
        set_child_subreaper(Some(getpid()))?;
        let mut keeper = Command::new(host::program()?);
        keeper.args([SUBCOMMAND, settings::FLAGS_ONLY, "--parent", &std::process::id().to_string()]);
        let (signals, permits) = (pipe_to(&mut keeper, "--signals")?, pipe_to(&mut keeper, "--permits")?);
        tag.into_iter().for_each(|tag| tag.put_on(&mut keeper));
        // In a group of its own, so that it outlives a SIGKILL to ours.
        keeper
            .args(settings::words(&logging::flags())?)
            .arg("--")
            .args(command)
            .envs(variables)
            .process_group(0);
        let process = keeper.env(RUN_VARIABLE, &id).spawn().context("cannot start the command")?;
        Ok(Self {
            pause: Pause::below(Pid::from_child(&process)),
            process,
            signals,
            permits,
            mark: format!("{RUN_VARIABLE}={id}"),
            scripts_groups,
            seen_awake_at: Instant::now(),
            held_agent: None,
        })
    }

    /// The keeper passes it on, unless the command has had it already.
    pub fn signal(&self, signal: Signal) {
        _ = (&self.signals).write_all(&[signal.as_raw() as u8]);
    }

    /// The command runs until then. The keeper sees to that too, since either of us may be paused.
    pub fn permit_until(&mut self, deadline: Uptime) {
        if self.pause.deadline != Some(deadline) {
            _ = (&self.permits).write_all(&(deadline.as_millis() as u64).to_ne_bytes());
        }
        self.pause.deadline = Some(deadline);
        self.pause.enforce();
    }

    /// Since when the command has been kept from running.
    pub fn paused_at(&self) -> Option<Instant> {
        self.pause.began_at()
    }

    /// A process that the pause could not stop, since it is another user's.
    pub fn unpaused(&self) -> Option<Pid> {
        self.pause.out_of_reach
    }

    /// Keeps torchrun's agent from running, and not its ranks. Returns whether it was running until now.
    pub fn hold_the_agent(&mut self) -> bool {
        let was_running = self.held_agent.is_none();
        self.held_agent.get_or_insert_with(|| hold_all_but_ranks(Pid::from_child(&self.process)));
        was_running
    }

    pub fn free_the_agent(&mut self) {
        self.signal_the_held_agent(Signal::CONT);
    }

    fn signal_the_held_agent(&mut self, signal: Signal) {
        self.held_agent
            .take()
            .into_iter()
            .flatten()
            .rev()
            .for_each(|process| _ = kill_process(process, signal));
    }

    pub fn kill(&mut self) {
        self.signal_the_held_agent(Signal::KILL);
        self.pause.kill();
        _ = self.process.kill();
    }

    /// The command's exit code, once all that it started has ended. `nodes` are our other children.
    pub fn exit_code(&mut self, nodes: impl Iterator<Item = u32>) -> Result<Option<u8>> {
        let Some(status) = self.process.try_wait()? else {
            self.wake_if_paused();
            return Ok(None);
        };
        // A keeper that ends by itself has left nothing.
        if status.signal().is_some() {
            let nodes: Vec<_> = nodes.filter_map(|pid| Pid::from_raw(pid as i32)).collect();
            end_children(Duration::ZERO, |child| !nodes.contains(&child) && self.is_the_commands(child));
        }
        Ok(Some(exit_code(status)))
    }

    /// A keeper that alone is paused would neither pass on a signal nor tell of the command's end.
    fn wake_if_paused(&mut self) {
        let pid = Pid::from_child(&self.process);
        let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        if !matches!(waitid(WaitId::Pid(pid), options), Ok(Some(_))) {
            self.seen_awake_at = Instant::now();
        } else if self.seen_awake_at.elapsed() >= WAKE_KEEPER_AFTER {
            _ = kill_process(pid, Signal::CONT);
        }
    }

    /// A script's own `> >(gzip > log)` or `upload &` is our child too, if the script ends in `run`.
    fn is_the_commands(&self, child: Pid) -> bool {
        let variables = fs::read(format!("/proc/{}/environ", child.as_raw_pid())).unwrap_or_default();
        variables.split(|&byte| byte == 0).any(|variable| variable == self.mark.as_bytes())
            || !self.scripts_groups.contains(&group_of(child))
    }
}

fn pipe_to(keeper: &mut Command, flag: &str) -> io::Result<PipeWriter> {
    let (keepers_end, ours) = io::pipe()?;
    keeper.args([flag, &keepers_end.as_raw_fd().to_string()]);
    // SAFETY: it makes one system call, and allocates nothing.
    unsafe { keeper.pre_exec(move || Ok(fcntl_setfd(&keepers_end, FdFlags::empty())?)) };
    Ok(ours)
}

fn pipe_from_run(number: RawFd) -> io::Result<PipeReader> {
    // SAFETY: `run` has left this open for us, and nothing else here knows of it.
    let pipe = unsafe { PipeReader::from_raw_fd(number) };
    fcntl_setfd(&pipe, FdFlags::CLOEXEC)?;
    ioctl_fionbio(&pipe, true)?;
    Ok(pipe)
}

/// On a terminal the command joins the process group of `run`, or it could not read from it.
fn shares_the_terminal() -> bool {
    stdin().is_terminal()
}

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    parent: i32,
    #[arg(long)]
    signals: RawFd,
    #[arg(long)]
    permits: RawFd,
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

/// The keeper itself. Returns the command's exit code.
pub fn run(Args { parent, signals, permits, command: argv }: Args) -> Result<u8> {
    // Under the program's name, `pkill -9 reshuffle` would end both of those who can end the command's processes.
    _ = fs::write("/proc/self/comm", SUBCOMMAND);
    // Slurm signals every process of a step, so only what `run` passes on is passed on.
    let (parent, _caught) = (Pid::from_raw(parent), Signals::catch()?);
    let (mut signals, mut permits) = (pipe_from_run(signals)?, pipe_from_run(permits)?);
    let mut pause = Pause::below(getpid());
    set_child_subreaper(Some(getpid()))?;
    let mut command = Command::new(&argv[0]);
    host::die_with_this_thread(command.args(&argv[1..]));
    let shared_group = parent.filter(|_| shares_the_terminal()).and_then(group_of);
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
        let mut deadline = [0; 8];
        while permits.read_exact(&mut deadline).is_ok() {
            pause.deadline = Some(Uptime::from_millis(u64::from_ne_bytes(deadline)));
        }
        pause.enforce();
        let mut numbers = [0; 16];
        let count = signals.read(&mut numbers).unwrap_or(0);
        for signal in numbers[..count].iter().filter_map(|&number| Signal::from_named_raw(number.into())) {
            witness.hold(signal);
        }
        match wait(WaitOptions::NOHANG) {
            Ok(Some((pid, status))) if pid == child => {
                pause.kill();
                end_children(ORPHANS_GRACE, |_| true);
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
    pause.kill();
    end_children(Duration::ZERO, |_| true);
    Ok(1)
}

fn exit_code(status: ExitStatus) -> u8 {
    status.code().or(status.signal().map(|signal| 128 + signal)).unwrap_or(1) as u8
}

/// Ends our children, and then theirs as we adopt them. Only children are signalled, since nobody else can reap
/// one, and so its id cannot have passed to another process.
fn end_children(grace: Duration, is_to_end: impl Fn(Pid) -> bool) {
    let (deadline, mut asked) = (Instant::now() + grace, BTreeSet::new());
    loop {
        let children: Vec<_> = children().filter(|&child| is_to_end(child)).collect();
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

/// Absent if the group was made outside our container.
fn group_of(process: Pid) -> Option<Pid> {
    // SAFETY: the call only reads a number.
    Pid::from_raw(unsafe { libc::getpgid(process.as_raw_pid()) }.max(0))
}

fn children() -> impl Iterator<Item = Pid> {
    children_of(vec![getpid()])
}

pub fn processes() -> impl Iterator<Item = Pid> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
}

pub fn children_of(parents: Vec<Pid>) -> impl Iterator<Item = Pid> {
    processes().filter_map(move |pid| {
        let stat = fs::read(format!("/proc/{}/stat", pid.as_raw_pid())).ok()?;
        // After the name, which may hold anything, come the state and the parent.
        let parent = String::from_utf8_lossy(&stat).rsplit_once(") ")?.1.split(' ').nth(1)?.parse().ok()?;
        parents.contains(&Pid::from_raw(parent)?).then_some(pid)
    })
}
