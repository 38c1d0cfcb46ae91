//! The time for which this machine's nodes run: with the command, and then for the other machines' sake.

use std::{
    env,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, ensure};
use reshuffle_wire::access::Role;
use rustix::process::Signal;

use super::{
    Launch, WriteReport,
    keeper::{Keeper, Signals},
    nodes::Nodes,
    operator::Operator,
    rendezvous::{
        Attendee,
        protocol::{FromHead, LastLaunch, Stage, Start},
    },
};
use crate::{
    host::{self, path_text},
    logging,
};

/// How long a command that we stop has before it is killed. torchrun gives its ranks 30 s.
const STOP_WITHIN: Duration = Duration::from_secs(40);
/// How long a machine that nobody depends on waits for a silent head before it goes.
const LEAVE_WITHIN: Duration = Duration::from_secs(3);

/// The nodes are killed when it is dropped.
pub struct Session<'a> {
    launch: &'a Launch,
    start: &'a Start,
    record: LastLaunch,
    attendee: &'a mut Attendee,
    signals: Signals,
    nodes: Nodes,
    operator: Option<Operator>,
}

impl<'a> Session<'a> {
    pub fn start(launch: &'a Launch, start: &'a Start, attendee: &'a mut Attendee) -> Result<Self> {
        let place = match start.members.count() {
            1 => format!("{}, the only worker", start.worker),
            workers => format!("{} of {workers} workers", start.worker),
        };
        logging::notice(&format!(
            "this machine is {place}; `reshuffle status {}{}` shows the job; data and logs are in {}",
            start.master_list(),
            launch.args.security.as_typed(),
            launch.folder.path.display()
        ));
        attendee.report(Stage::Running);
        let operator = start
            .roles
            .is_operator()
            .then(|| Operator::start(start, launch.place.machines, &launch.args.security))
            .transpose()?;
        Ok(Self {
            launch,
            start,
            record: launch.record_of(start),
            attendee,
            signals: Signals::catch()?,
            nodes: Nodes::start(launch, start)?,
            operator,
        })
    }

    /// Returns the command's exit code.
    pub fn run(mut self, write_report: WriteReport) -> Result<u8> {
        while !self.nodes.socket.exists() {
            self.tend()?;
            if let Some(signal) = self.signals.pending().find(|signal| signal.is_to_stop()) {
                return Ok(signal.exit_code());
            }
        }
        let mut keeper = Keeper::start(&self.launch.args.command, self.variables()?)?;
        let outcome = match self.await_command(&mut keeper) {
            Ok(Ending { code, was_signalled: false }) => {
                self.serve_the_others(code);
                Ok(code)
            }
            Ok(Ending { code, was_signalled: true }) => Ok(code),
            Err(error) => {
                self.attendee.report(Stage::Broken(format!("{error:#}")));
                self.stop_command(keeper)?;
                Err(error)
            }
        };
        if let (Some(path), true) = (&self.launch.args.report, self.start.roles.is_operator()) {
            let written = write_report(&self.launch.folder.node_dir(Role::Master), path);
            written.unwrap_or_else(|error| logging::warning(&format!("no report: {error:#}")));
        }
        outcome
    }

    fn variables(&self) -> Result<Vec<(&'static str, String)>> {
        let mut variables = self.launch.place.variables_for_torchrun();
        variables.retain(|(name, _)| env::var_os(name).is_none());
        variables.push(("RESHUFFLE_SOCKET", path_text(&self.nodes.socket)?));
        // Lets ranks tell one worker from another of the same name, which belongs to another launch.
        variables.push(("RESHUFFLE_RUN_ID", host::random().to_string()));
        variables.push(("RESHUFFLE_MASTER", self.start.master_list()));
        Ok(variables)
    }

    /// One turn of every wait. Fails if the launch cannot go on.
    fn tend(&mut self) -> Result<()> {
        match (self.attendee.next(), &self.operator) {
            (Some(FromHead::Abort(line)), _) => return Err(anyhow!(line)),
            (Some(FromHead::Roll(roll)), Some(operator)) => operator.take_roll(roll),
            (None, _) if self.start.needs_the_head => {
                ensure!(!self.attendee.is_head_gone(), "the master's machine has left the launch");
                let is_lost = self.attendee.silence() >= self.launch.args.launch_timeout;
                ensure!(!is_lost, "the master's machine has been silent for --launch-timeout");
            }
            _ => {}
        }
        // A disk that refuses this is the nodes' to report.
        _ = self.launch.folder.restore_marks(&self.record);
        self.nodes.keep_running()?;
        self.operator.as_ref().and_then(Operator::verdict).map_or(Ok(()), |line| Err(anyhow!(line)))
    }

    fn await_command(&mut self, keeper: &mut Keeper) -> Result<Ending> {
        let mut was_signalled = false;
        loop {
            let tended = self.tend();
            for received in self.signals.pending() {
                keeper.signal(received.signal);
                was_signalled |= received.is_to_stop();
            }
            if let Some(code) = keeper.exit_code(self.nodes.pids())? {
                return Ok(Ending { code, was_signalled });
            }
            // A command that has been told to stop may be saving a checkpoint, and must not be hurried.
            if !was_signalled {
                tended?;
            }
        }
    }

    /// A signal does not hurry it: when all machines are stopped, ours may come just after the head has left.
    fn stop_command(&mut self, mut keeper: Keeper) -> Result<()> {
        keeper.signal(Signal::TERM);
        let deadline = Instant::now() + STOP_WITHIN;
        while keeper.exit_code(self.nodes.pids())?.is_none() {
            self.attendee.next();
            if Instant::now() >= deadline {
                keeper.signal(Signal::KILL);
            }
        }
        Ok(())
    }

    /// Keeps the nodes running for as long as other machines' commands do.
    fn serve_the_others(&mut self, code: u8) {
        self.attendee.report(if code == 0 { Stage::Succeeded } else { Stage::Failed });
        if code != 0 {
            // So that it can be evicted, if the launcher goes on without this machine.
            self.nodes.stop_worker();
        }
        let is_needed = code == 0 && !self.start.roles.is_empty();
        let patience =
            if is_needed { self.launch.args.job.evict_after.max(LEAVE_WITHIN) } else { LEAVE_WITHIN };
        while !self.attendee.is_dismissed() && self.attendee.silence() < patience {
            if let Err(error) = self.tend() {
                logging::warning(&format!("{error:#}"));
                return self.attendee.leave(Stage::Broken(format!("{error:#}")));
            }
            if self.signals.pending().any(|signal| signal.is_to_stop()) {
                return;
            }
        }
    }
}

struct Ending {
    code: u8,
    was_signalled: bool,
}
