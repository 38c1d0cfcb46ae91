//! Keeping a command's processes from running once its permit has run out. `fence` says until when that holds.

use std::{
    fs,
    time::{Duration, Instant},
};

use reshuffle_shell::uptime::{Uptime, uptime};
use rustix::process::{Pid, Signal, kill_process};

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
}

impl Pause {
    pub fn below(keeper: Pid) -> Self {
        Self { keeper, deadline: None, told_at: None, held: Vec::new() }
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
        self.held.clear();
        while !generation.is_empty() {
            generation = children_of(generation).collect();
            // One of torchrun's agents saves nothing, and would lose its place for good if it missed its heartbeats.
            // Only the first is spared, since a rank that it has forked has the same command line.
            agent = agent.or_else(|| generation.iter().copied().find(|&process| is_an_agent(process)));
            for &process in generation.iter().filter(|&&process| Some(process) != agent) {
                _ = kill_process(process, Signal::STOP);
                self.held.push(process);
            }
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
    names.find(|word| !word.starts_with('-'))
}

#[cfg(test)]
mod tests {
    use super::python_program;

    #[test]
    fn only_the_program_that_python_runs_names_a_launcher() {
        let lines = [
            ("/venv/bin/python3.11 /venv/bin/torchrun train.py", Some("torchrun")),
            ("python -u -m torch.distributed.run --standalone train.py", Some("torch.distributed.run")),
            ("python train.py --launcher torchrun", Some("train.py")),
            ("timeout 9 torchrun train.py", None),
            ("sh torchrun", None),
            ("", None),
        ];
        for (line, program) in lines {
            assert_eq!(python_program(&line.replace(' ', "\0")), program);
        }
    }
}
