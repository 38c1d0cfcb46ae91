//! Keeping a command's processes from running once its permit has run out. `fence` says until when that holds.

use std::{
    fs,
    time::{Duration, Instant},
};

use reshuffle_shell::uptime::{Uptime, uptime};
use rustix::{
    io::Errno,
    process::{Pid, Signal, kill_process},
};

use super::keeper::children_of;

/// That catches any process that was being started.
const REPEAT_AFTER: Duration = Duration::from_secs(1);

pub struct Pause {
    keeper: Pid,
    /// Absent if the command needs no permit.
    pub deadline: Option<Uptime>,
    /// When the processes were first and last told to stand still.
    told_at: Option<(Instant, Instant)>,
    /// Each after its parent.
    held: Vec<Pid>,
    /// One that may not be signalled, and so runs on.
    pub out_of_reach: Option<Pid>,
}

impl Pause {
    pub fn below(keeper: Pid) -> Self {
        Self { keeper, deadline: None, told_at: None, held: Vec::new(), out_of_reach: None }
    }

    pub fn began_at(&self) -> Option<Instant> {
        self.told_at.map(|(first, _)| first)
    }

    pub fn enforce(&mut self) {
        if self.deadline.is_none_or(|deadline| uptime() < deadline) {
            self.told_at = None;
            self.signal_the_held(Signal::CONT);
        } else if self.told_at.is_none_or(|(_, last)| last.elapsed() >= REPEAT_AFTER) {
            self.told_at = Some((self.began_at().unwrap_or_else(Instant::now), Instant::now()));
            self.hold();
        } else {
            // Slurm and systemd send SIGCONT with their SIGTERM.
            self.held.iter().for_each(|&process| _ = kill_process(process, Signal::STOP));
        }
    }

    /// Kills those that are paused, which the kernel would wake as they lose their keeper.
    pub fn kill(&mut self) {
        self.signal_the_held(Signal::KILL);
    }

    fn hold(&mut self) {
        let (mut generation, mut agent) = (vec![self.keeper], None);
        let earlier = std::mem::take(&mut self.held);
        self.out_of_reach = None;
        while !generation.is_empty() {
            generation = children_of(generation).collect();
            // One of torchrun's agents saves nothing, and would lose its place for good if it missed its heartbeats.
            // Only the first is spared, since a rank that it has forked has the same command line.
            agent = agent.or_else(|| generation.iter().copied().find(|&process| is_an_agent(process)));
            for &process in generation.iter().filter(|&&process| Some(process) != agent) {
                if kill_process(process, Signal::STOP) == Err(Errno::PERM) {
                    self.out_of_reach = Some(process);
                }
                self.held.push(process);
            }
        }
        // It is known for an agent only once it has a child.
        if let Some(agent) = agent.filter(|it| earlier.contains(it)) {
            _ = kill_process(agent, Signal::CONT);
        }
    }

    fn signal_the_held(&mut self, signal: Signal) {
        self.held.drain(..).rev().for_each(|process| _ = kill_process(process, signal));
    }
}

/// Stops the processes below the keeper that are not of a rank, and returns them, each after its parent.
pub fn hold_all_but_ranks(keeper: Pid) -> Vec<Pid> {
    let (mut held, mut generation) = (Vec::new(), vec![keeper]);
    while !generation.is_empty() {
        generation = children_of(generation).filter(|&process| !is_of_a_rank(process)).collect();
        generation.iter().for_each(|&process| _ = kill_process(process, Signal::STOP));
        held.extend(&generation);
        generation.retain(|&process| !is_an_agent(process));
    }
    held
}

/// Not every rank shows this. One may get its variables after its start, or wipe them as `setproctitle` does.
fn is_of_a_rank(process: Pid) -> bool {
    let variables = fs::read(format!("/proc/{}/environ", process.as_raw_pid())).unwrap_or_default();
    variables.split(|&byte| byte == 0).any(|it| it.starts_with(b"TORCHELASTIC_RESTART_COUNT="))
}

/// Whether the process runs a launcher, and none of the user's code.
fn is_an_agent(process: Pid) -> bool {
    let line = fs::read(format!("/proc/{}/cmdline", process.as_raw_pid())).unwrap_or_default();
    let mut children = children_of(vec![process]);
    match python_program(&String::from_utf8_lossy(&line)) {
        Some("torchrun" | "torch.distributed.run" | "torch.distributed.launch") => children.next().is_some(),
        // These start their ranks through torchrun's code only in some modes.
        Some("accelerate" | "accelerate-launch" | "accelerate.commands.launch" | "fabric" | "lightning") => {
            children.any(is_of_a_rank)
        }
        _ => false,
    }
}

/// The name of the script or module that a command line has Python run. Its words end with zeros.
fn python_program(line: &str) -> Option<&str> {
    let mut names = line.split('\0').filter_map(|word| word.rsplit('/').next());
    names.next().filter(|name| name.starts_with("python"))?;
    loop {
        match names.next()? {
            "-W" | "-X" | "--check-hash-based-pycs" => _ = names.next(),
            word if word.len() > 2 && word.starts_with("-m") => return Some(&word[2..]),
            word if !word.starts_with('-') => return Some(word),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader},
        process::{Command, Stdio},
    };

    use super::*;

    #[test]
    fn an_agent_that_was_stopped_just_before_it_had_a_child_is_woken() {
        // It stops itself, as a pause would have between its look and the agent's fork.
        let agent = "sleep 60 & echo $$; kill -STOP $$; : /torchrun";
        let mut keeper = Command::new("bash");
        keeper.args(["-c", r#"(exec -a python bash -c "$0"); :"#, agent]).stdout(Stdio::piped());
        let mut keeper = keeper.spawn().unwrap();
        let mut lines = BufReader::new(keeper.stdout.take().unwrap()).lines();
        let agent = Pid::from_raw(lines.next().unwrap().unwrap().parse().unwrap()).unwrap();
        let status = || fs::read_to_string(format!("/proc/{}/status", agent.as_raw_pid()));
        let is_stopped = || status().is_ok_and(|it| it.contains("(stopped)"));
        while !is_stopped() {
            std::thread::yield_now();
        }
        let mut pause = Pause { held: vec![agent], ..Pause::below(Pid::from_child(&keeper)) };
        pause.hold();
        let is_left_stopped = is_stopped();
        pause.kill();
        if is_left_stopped {
            _ = kill_process(agent, Signal::KILL);
        }
        keeper.wait().unwrap();
        assert!(!is_left_stopped);
    }

    #[test]
    fn only_the_program_that_python_runs_names_a_launcher() {
        let lines = [
            ("/venv/bin/python3.11 /venv/bin/torchrun train.py", Some("torchrun")),
            ("python -u -m torch.distributed.run --standalone train.py", Some("torch.distributed.run")),
            ("python train.py --launcher torchrun", Some("train.py")),
            ("python -W ignore -X dev -mtorch.distributed.run train.py", Some("torch.distributed.run")),
            ("timeout 9 torchrun train.py", None),
            ("sh torchrun", None),
            ("", None),
        ];
        for (line, program) in lines {
            assert_eq!(python_program(&line.replace(' ', "\0")), program);
        }
    }
}
