//! The nodes that this process has started, and what it does when one of them ends.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::Result;
use reshuffle_wire::access::Role;

use super::{NodeEntry, NodeSettings, process::Process};
use crate::logging;

const FIRST_PAUSE: Duration = Duration::from_millis(100);
pub const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// A node that has run for this long was well, so its next restart is prompt again.
const HEALTHY_AFTER: Duration = Duration::from_secs(30);

/// Whether a node that ends is started again.
#[derive(Clone, Copy)]
pub enum Restarts {
    Never,
    /// A node that refuses its input at once has been given a wrong one. After it has died the cause is more likely
    /// to pass: the corpus's store is down, or a port is not yet free. So refusals are then borne for this long.
    UnlessItRefuses(Duration),
    /// The job can do without the node, so no refusal ends that.
    Always,
}

/// Kills its nodes when it is dropped. Use it only on the main thread, to which the kernel ties their lives.
#[derive(Default)]
pub struct Supervisor {
    nodes: Vec<Node>,
    /// Those that were stopped, until they have ended.
    dying: Vec<Process>,
}

struct Node {
    settings: NodeSettings,
    log: PathBuf,
    restarts: Restarts,
    state: State,
    pause: Duration,
    /// When it last died other than by refusing its input.
    died_at: Option<Instant>,
}

enum State {
    Started { process: Box<Process>, at: Instant },
    Down { until: Instant },
}

impl Supervisor {
    /// Starts a node, which appends to this `log`.
    pub fn start(&mut self, settings: NodeSettings, log: PathBuf, restarts: Restarts) -> Result<()> {
        let state = State::Down { until: Instant::now() };
        let mut node = Node { settings, log, restarts, state, pause: FIRST_PAUSE, died_at: None };
        node.tend()?.inspect(|line| logging::warning(line));
        self.nodes.push(node);
        Ok(())
    }

    /// For every node that has been started.
    pub fn set_restarts(&mut self, restarts: Restarts) {
        self.nodes.iter_mut().for_each(|node| node.restarts = restarts);
    }

    /// Restarts the nodes that are due. Returns a line for each that has ended since the last call, and fails with the
    /// line of one that will not run.
    pub fn tend(&mut self) -> Result<Vec<String>> {
        self.dying.retain_mut(Process::is_running);
        self.nodes.iter_mut().filter_map(|node| node.tend().transpose()).collect()
    }

    /// Restarts each node for which `change` returns true, with the settings that it leaves.
    pub fn reconfigure(&mut self, change: impl Fn(&mut NodeSettings) -> bool) {
        for node in &mut self.nodes {
            if change(&mut node.settings) {
                node.died_at = Some(Instant::now());
                node.state = State::Down { until: Instant::now() };
            }
        }
    }

    /// Kills the nodes of this role, and does not wait for them.
    pub fn stop(&mut self, role: Role) {
        for node in self.nodes.extract_if(.., |node| node.settings.role() == role) {
            if let State::Started { mut process, .. } = node.state {
                process.kill();
                self.dying.push(*process);
            }
        }
    }

    /// All nodes that have a process.
    pub fn nodes(&self) -> impl Iterator<Item = &NodeEntry> {
        let started = self.nodes.iter().filter_map(|node| match &node.state {
            State::Started { process, .. } => Some(&**process),
            State::Down { .. } => None,
        });
        started.chain(&self.dying).map(|process| &process.description)
    }
}

impl Drop for Supervisor {
    /// Kills all nodes before any is waited for, since a thousand exits in a row would take long.
    fn drop(&mut self) {
        for node in &mut self.nodes {
            if let State::Started { process, .. } = &mut node.state {
                process.kill();
            }
        }
    }
}

impl Node {
    fn tend(&mut self) -> Result<Option<String>> {
        let now = Instant::now();
        let ending = match &mut self.state {
            State::Down { until } if now < *until => return Ok(None),
            State::Down { .. } => Process::start(&self.settings, &self.log).map(|process| {
                self.state = State::Started { process: Box::new(process), at: now };
                None
            }),
            State::Started { process, at } => {
                if now >= *at + HEALTHY_AFTER {
                    self.pause = FIRST_PAUSE;
                }
                process.check()
            }
        };
        let line = match (ending, self.restarts) {
            (ending @ Ok(None), _) | (ending, Restarts::Never) => return ending,
            (Ok(Some(line)), _) => {
                self.died_at = Some(now);
                line
            }
            (Err(error), Restarts::UnlessItRefuses(patience))
                if self.died_at.is_none_or(|at| now >= at + patience) =>
            {
                return Err(error);
            }
            (Err(error), _) => format!("{error:#}"),
        };
        self.state = State::Down { until: now + self.pause };
        self.pause = (self.pause * 2).min(LONGEST_PAUSE);
        Ok(Some(format!("{line}; starting {} again", self.settings.name())))
    }
}
