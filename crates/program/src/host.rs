//! What a process asks of the machine that it runs on.

use std::{
    env,
    ffi::OsString,
    fs, io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
    sync::OnceLock,
    thread,
    time::Duration,
};

use anyhow::Context;
use reshuffle_node::Memory;
use rustix::{
    fs::{Mode, OFlags},
    process::{
        Resource, Rlimit, Signal, getpid, getppid, getrlimit, set_parent_process_death_signal, setrlimit,
    },
};

/// Schedulers warn of a time limit with these.
pub const WARNING_SIGNALS: [i32; 2] = [libc::SIGUSR1, libc::SIGUSR2];
const RETRY_FULL_DISK_EVERY: Duration = Duration::from_secs(1);

/// Calls `create` until it no longer fails for want of space. A disk can be too full even for a folder or an
/// empty file. Until it has those, a node has only its log.
pub fn retry_while_disk_is_full<T>(mut create: impl FnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let mut outcome = create();
    if outcome.as_ref().is_err_and(is_of_a_full_disk) {
        tracing::warn!("the disk is too full to set up this node's folder; make room, and it will go on");
    }
    while outcome.as_ref().is_err_and(is_of_a_full_disk) {
        thread::sleep(RETRY_FULL_DISK_EVERY);
        outcome = create();
    }
    outcome
}

pub fn is_of_a_full_disk(error: &anyhow::Error) -> bool {
    let mut causes = error.chain().filter_map(|cause| cause.downcast_ref::<io::Error>());
    causes.any(|cause| matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
}

/// Retries for two seconds while `attempt` finds its resource busy. A node that was killed a moment ago may
/// not yet have let go of its port and its folder.
pub fn retry_while_busy<T, E>(
    mut attempt: impl FnMut() -> Result<T, E>,
    is_busy: impl Fn(&E) -> bool,
) -> Result<T, E> {
    for _ in 0..100 {
        match attempt() {
            Err(error) if is_busy(&error) => thread::sleep(Duration::from_millis(20)),
            outcome => return outcome,
        }
    }
    attempt()
}

/// Raises the limit on open files as far as is allowed. A thousand workers need more than the usual one.
pub fn allow_many_files() {
    let limit = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}

/// Has the kernel kill the process that `command` starts, once the thread that starts it has ended.
pub fn die_with_this_thread(command: &mut Command) -> &mut Command {
    let parent = getpid();
    let die_with_parent = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
    };
    // SAFETY: the closure makes two system calls and allocates nothing, as is required after a fork.
    unsafe { command.pre_exec(die_with_parent) }
}

/// A warning is meant for the trainers, and by default would end this process. It is caught and not ignored, since
/// children would inherit that.
pub fn outlive_warnings() -> io::Result<()> {
    for signal in WARNING_SIGNALS.into_iter().filter(|&signal| !ignores_signal(signal)) {
        signal_hook::flag::register(signal, Default::default())?;
    }
    Ok(())
}

/// Has these signals wait, also across an `exec`, or lets them through again. Returns whether all were held before.
pub fn hold_signals(signals: impl Iterator<Item = libc::c_int>, are_held: bool) -> bool {
    let signals = Vec::from_iter(signals);
    // SAFETY: each set is made empty or filled in before it is used, and the mask is only this thread's.
    unsafe {
        let [mut set, mut before]: [libc::sigset_t; 2] = std::mem::zeroed();
        libc::sigemptyset(&mut set);
        for &signal in &signals {
            libc::sigaddset(&mut set, signal);
        }
        let how = if are_held { libc::SIG_BLOCK } else { libc::SIG_UNBLOCK };
        libc::pthread_sigmask(how, &set, &mut before);
        signals.iter().all(|&signal| libc::sigismember(&before, signal) == 1)
    }
}

/// A parent that ignores SIGCHLD passes that on, and the kernel would then keep our children's ends from us.
pub fn hear_of_children() {
    // SAFETY: the default action runs no code of ours.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
}

pub fn ignores_signal(signal: libc::c_int) -> bool {
    // SAFETY: zeroes are a valid action, and with no new action the call only fills in the present one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}

/// The memory that a node may use: half of what the machine, the control group and `ulimit -v` allow.
pub fn memory() -> Memory {
    let machine = rustix::system::sysinfo();
    let machine_bytes = u64::from(machine.mem_unit).saturating_mul(machine.totalram as _);
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own_group = groups.lines().filter_map(|line| line.strip_prefix("0::/"));
    let group_limits = own_group.flat_map(|group| Path::new(group).ancestors()).filter_map(|group| {
        let limit = fs::read_to_string(Path::new("/sys/fs/cgroup").join(group).join("memory.max")).ok()?;
        limit.trim().parse().ok()
    });
    Memory { bytes: group_limits.chain(getrlimit(Resource::As).current).fold(machine_bytes, u64::min) / 2 }
}

/// The room on the disk where `path` is or would be made, if that file system keeps count.
pub fn free_bytes(path: &Path) -> Option<u64> {
    let open = |path: &Path| rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok();
    reshuffle_store::free_bytes(&std::path::absolute(path).ok()?.ancestors().find_map(open)?)
}

/// Has the allocator keep what is freed. TLS allocates every record and frees them by the dozen. Left alone,
/// glibc hands that memory back to the kernel each time, and faults it in again.
pub fn keep_freed_memory() {
    #[cfg(target_env = "gnu")]
    for setting in [libc::M_TRIM_THRESHOLD, libc::M_MMAP_THRESHOLD] {
        // SAFETY: this only sets a number, under the allocator's own lock.
        unsafe { libc::mallopt(setting, 4 << 20) };
    }
}

pub fn random() -> u64 {
    getrandom::u64().expect("the kernel supplies random numbers")
}

/// The length of each file in `dir`, as far as it can be read.
pub fn file_lengths(dir: &Path) -> impl Iterator<Item = u64> {
    fs::read_dir(dir).into_iter().flatten().flatten().filter_map(|file| Some(file.metadata().ok()?.len()))
}

/// A path as text, for a node's command line, which `cluster.json` must be able to hold.
pub fn path_text(path: &Path) -> anyhow::Result<String> {
    path.to_str().map(str::to_owned).with_context(|| format!("{path:?} is not UTF-8; use a plainer path"))
}

/// Where this program was at the first call. The system's answer follows the file, which an install moves away.
pub fn program() -> io::Result<PathBuf> {
    static PATH: OnceLock<PathBuf> = OnceLock::new();
    PATH.get().cloned().map_or_else(|| env::current_exe().map(|path| PATH.get_or_init(|| path).clone()), Ok)
}

static RESTART_LINE: OnceLock<Vec<OsString>> = OnceLock::new();

/// Gives [`restart`] a command line other than this process's own.
pub fn restart_with(argv: Vec<OsString>) {
    RESTART_LINE.get_or_init(|| argv);
}

/// The command line with which this process starts anew, from the program's name on.
pub fn restart_line() -> &'static [OsString] {
    RESTART_LINE.get_or_init(|| env::args_os().collect())
}

/// Runs this node anew. It keeps the process id, so whoever supervises it sees no change. Returns only on failure.
pub fn restart(variables: &[(&str, &Path)]) -> io::Error {
    // An install may have replaced the program's file. The other name would show in `ps`, so it comes second.
    let program = env::current_exe().ok().filter(|path| path.exists()).unwrap_or("/proc/self/exe".into());
    let mut args = restart_line().iter().cloned();
    Command::new(program)
        .arg0(args.next().unwrap_or_default())
        .args(args)
        .envs(variables.iter().copied())
        .exec()
}

/// Ends the process without running the libraries' destructors. Other threads may still be at work, and one that begins
/// TLS after aws-lc's destructor aborts the process.
pub fn exit(code: u8) -> ! {
    _ = std::io::Write::flush(&mut std::io::stdout());
    // SAFETY: it has no preconditions.
    unsafe { libc::_exit(code.into()) }
}
