//! One machine's part of a launch by `reshuffle run`. [`Launch::run`] has the steps.
//!
//! | module | its part |
//! |---|---|
//! | `place` | how many machines the launcher names, and where they meet |
//! | `folder` | where this machine keeps its worker's name and samples |
//! | `rendezvous`, `prepare` | meeting the others, and agreeing on the job, the names and who runs what |
//! | `nodes` | starting the nodes, and restarting them |
//! | `keeper` | the command: its signals, its exit code, and that it leaves nothing behind |
//! | `operator` | adding machines that join later, and noticing that the job can never finish |
//!
//! What a launch means to the job is in the master's own module of that name.

mod folder;
pub mod keeper;
mod nodes;
mod operator;
mod place;
mod prepare;
mod rendezvous;

use std::{
    env,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, ensure};
use reshuffle_wire::access::Role;
use rustix::process::Signal;

pub use self::{folder::MachineFolder, place::PlaceFlags};
use self::{
    keeper::{Keeper, Signals},
    nodes::Nodes,
    operator::Operator,
    place::Place,
    rendezvous::{
        Attendee,
        protocol::{FromHead, LastLaunch, Roles, Stage, Start},
    },
};
use crate::{
    commands::run::Args,
    corpus::CorpusSpec,
    host::{self, path_text},
    logging,
};

/// How long a command that we stop has before it is killed. torchrun gives its ranks 30 s.
const STOP_WITHIN: Duration = Duration::from_secs(40);
/// How long a machine that nobody depends on waits for a silent head before it goes.
const LEAVE_WITHIN: Duration = Duration::from_secs(3);

pub struct Launch {
    args: Args,
    place: Place,
    folder: MachineFolder,
}

impl Launch {
    pub fn new(args: Args) -> Result<Self> {
        host::allow_many_files();
        args.master_args()?;
        let place = Place::find(&args.place, &args.command, &|name| env::var_os(name))?;
        let folder = MachineFolder::claim(args.dir.as_deref(), place.rank)?;
        Ok(Self { args, place, folder })
    }

    /// Returns the command's exit code.
    pub fn run(&self) -> Result<u8> {
        let (mut attendee, head) = self.attend()?;
        let outcome = self.await_start(&mut attendee).and_then(|start| {
            let Start { launch: id, job, worker, members, .. } = start.clone();
            self.folder.begin(&LastLaunch { id, job, worker, members, rank: self.place.rank })?;
            Session::start(self, &start, &mut attendee)?.run()
        });
        attendee.leave(
            outcome.as_ref().map_or_else(|error| Stage::Broken(format!("{error:#}")), |_| Stage::Left),
        );
        // The head's last word must reach the others.
        let deadline = Instant::now() + LEAVE_WITHIN;
        while head.as_ref().is_some_and(|head| !head.is_finished()) && Instant::now() < deadline {
            attendee.next();
        }
        outcome
    }

    fn corpus(&self) -> CorpusSpec {
        self.args.selection.of(&self.args.corpus)
    }
}

/// The time for which the nodes run. They are killed when it is dropped.
struct Session<'a> {
    launch: &'a Launch,
    start: &'a Start,
    attendee: &'a mut Attendee,
    signals: Signals,
    nodes: Nodes,
    operator: Option<Operator>,
}

impl<'a> Session<'a> {
    fn start(launch: &'a Launch, start: &'a Start, attendee: &'a mut Attendee) -> Result<Self> {
        logging::notice(&format!(
            "this machine is {} of {} workers; `reshuffle status {}` shows the job; data and logs are in {}",
            start.worker,
            start.members.count(),
            start.master_list(),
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
            attendee,
            signals: Signals::catch()?,
            nodes: Nodes::start(launch, start)?,
            operator,
        })
    }

    fn run(mut self) -> Result<u8> {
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
            let written = self.launch.args.write_report(&self.launch.folder.node_dir(Role::Master), path);
            written.unwrap_or_else(|error| logging::warning(&format!("no report: {error:#}")));
        }
        outcome
    }

    fn variables(&self) -> Result<Vec<(&'static str, String)>> {
        let mut variables = self.launch.place.variables_for_torchrun();
        variables.retain(|(name, _)| env::var_os(name).is_none());
        variables.push(("RESHUFFLE_SOCKET", path_text(&self.nodes.socket)?));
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
        self.nodes.keep_running()?;
        self.operator.as_ref().and_then(Operator::verdict).map_or(Ok(()), |line| Err(anyhow!(line)))
    }

    fn await_command(&mut self, keeper: &mut Keeper) -> Result<Ending> {
        let mut was_signalled = false;
        loop {
            let tended = self.tend();
            for signal in self.signals.pending() {
                keeper.pass_on(&signal);
                was_signalled |= signal.is_to_stop();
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

    fn stop_command(&mut self, mut keeper: Keeper) -> Result<()> {
        keeper.signal(Signal::TERM);
        let deadline = Instant::now() + STOP_WITHIN;
        while keeper.exit_code(self.nodes.pids())?.is_none() {
            self.attendee.next();
            if Instant::now() >= deadline || self.signals.pending().any(|signal| signal.is_to_stop()) {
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
        let is_needed = code == 0 && self.start.roles != Roles::default();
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

/// The address that stands for all of this machine's, in the same family.
fn any_address_like(address: IpAddr) -> IpAddr {
    if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}
