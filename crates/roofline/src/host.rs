//! Two hosts on one machine: network namespaces with cores of their own, joined by a veth pair and to nothing else.

use std::{
    env, fs, io,
    net::Ipv4Addr,
    os::{fd::AsRawFd, unix::process::CommandExt},
    process::{self, Command},
    thread,
};

use anyhow::{Context, Result, ensure};

const MOST_DEFAULT_CORES: usize = 16;

pub struct Host {
    pub address: Ipv4Addr,
    pub cores: Vec<usize>,
    namespace: fs::File,
}

/// Becomes the first process of new namespaces. When that ends, the kernel ends all that it has made.
pub fn enter_namespaces() -> Result<()> {
    if process::id() == 1 {
        return Ok(());
    }
    let mut unshare = Command::new("unshare");
    // SAFETY: it has no arguments, and cannot fail.
    unshare.args((unsafe { libc::geteuid() } != 0).then_some("--map-root-user"));
    unshare.args(["--net", "--mount", "--pid", "--mount-proc", "--kill-child"]);
    Err(unshare.arg(env::current_exe()?).args(env::args_os().skip(1)).exec()).context("cannot run unshare")
}

impl Host {
    /// The near host, with so many cores, and the far one with the rest.
    pub fn pair(near_cores: Option<usize>) -> Result<(Self, Self)> {
        let all = own_cores()?;
        let count = near_cores.unwrap_or((all.len() / 2).clamp(1, MOST_DEFAULT_CORES));
        let (near, far) = all.split_at_checked(count).context("this machine has fewer cores than --cores")?;
        let far = if far.is_empty() { near } else { far };
        let (near_address, far_address) = (Ipv4Addr::new(10, 99, 0, 1), Ipv4Addr::new(10, 99, 0, 2));
        shell(&format!(
            "mount -t tmpfs -o size=90% roofline /run; mount -t sysfs roofline /sys; ip netns add far
            ip link add eth0 mtu 9000 type veth peer name eth0 mtu 9000 netns far
            ip address add {near_address}/24 dev eth0; ip link set eth0 up; ip link set lo up
            ip -n far address add {far_address}/24 dev eth0; ip -n far link set eth0 up; ip -n far link set lo up"
        ))?;
        if steer_to(far).is_err() {
            eprintln!("note: without root or RPS, a sender's cores also do the receiving kernel's work");
        }
        let host = |address, cores: &[usize], path| {
            io::Result::Ok(Self { address, cores: cores.into(), namespace: fs::File::open(path)? })
        };
        Ok((host(near_address, near, "/proc/self/ns/net")?, host(far_address, far, "/run/netns/far")?))
    }

    /// Runs `work` on this host. The sockets, threads and processes that it makes stay there.
    pub fn run<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let on_host = || {
            self.enter()?;
            work()
        };
        thread::scope(|scope| scope.spawn(on_host).join()).unwrap_or_else(|it| std::panic::resume_unwind(it))
    }

    fn enter(&self) -> io::Result<()> {
        // SAFETY: the set is plain data of the size given, the cores came from such a set, and the descriptor is open.
        check(unsafe {
            let mut set = std::mem::zeroed();
            self.cores.iter().for_each(|&core| libc::CPU_SET(core, &mut set));
            libc::sched_setaffinity(0, size_of_val(&set), &set)
                | libc::setns(self.namespace.as_raw_fd(), libc::CLONE_NEWNET)
        })
    }
}

/// Has these cores do the far kernel's work on what it receives (RPS). With none, it falls on the core that sent.
pub fn steer_to(cores: &[usize]) -> Result<()> {
    shell(&format!(
        "ip netns exec far sh -c 'echo {} > /sys/class/net/eth0/queues/rx-0/rps_cpus'",
        mask_of(cores)
    ))
}

/// All that the near host has sent to the far one, by the kernel's count. That has the headers of a burst only once.
pub fn link_bytes() -> Result<u64> {
    Ok(fs::read_to_string("/sys/class/net/eth0/statistics/tx_bytes")?.trim().parse()?)
}

fn own_cores() -> io::Result<Vec<usize>> {
    // SAFETY: the set is plain data of the size given, and no core beyond that size is looked up.
    unsafe {
        let mut set = std::mem::zeroed();
        check(libc::sched_getaffinity(0, size_of_val(&set), &mut set))?;
        Ok((0..libc::CPU_SETSIZE as usize).filter(|&core| libc::CPU_ISSET(core, &set)).collect())
    }
}

fn check(status: i32) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// As sysfs takes a set of cores: words of 32 bits, the highest first.
fn mask_of(cores: &[usize]) -> String {
    let mut words = vec![0u32; cores.last().map_or(1, |last| last / 32 + 1)];
    cores.iter().for_each(|core| words[core / 32] |= 1 << (core % 32));
    Vec::from_iter(words.iter().rev().map(|word| format!("{word:x}"))).join(",")
}

fn shell(script: &str) -> Result<()> {
    let output =
        Command::new("sh").args(["-ec", &format!("PATH=$PATH:/usr/sbin:/sbin; {script}")]).output()?;
    let problem = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "cannot set up the network, which takes iproute2: {}", problem.trim());
    Ok(())
}
