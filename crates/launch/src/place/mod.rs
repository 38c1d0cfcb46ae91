//! A machine's place in a launch, as its launcher gives it: how many machines there are, which one this is, and
//! where they meet.
//!
//! Each of those comes from the first source that has it: our own flags, the command line of `accelerate launch`
//! or of torchrun, torchrun's variables, the variables that scripts commonly set for it, Slurm, and PyTorch's own
//! variables for one process a machine. With none, the launch is this machine.

mod accelerate;
mod slurm;
#[cfg(test)]
mod tests;
mod torchrun;

use std::{ffi::OsString, fmt, str::FromStr, time::Duration};

use anyhow::{Result, anyhow, ensure};
use reshuffle_plan::Membership;
use reshuffle_program::settings::Environment;
use serde::{Deserialize, Serialize};

const DEFAULT_PORT: u16 = 7400;

#[derive(clap::Args, Clone, Default)]
#[command(
    next_help_heading = "Place [default: from the settings of torchrun, accelerate or Slurm; else this machine alone]"
)]
pub struct PlaceFlags {
    /// How many machines run this line, as torchrun's --nnodes
    // With MIN:MAX a launch goes on as machines come and go; the gain was not measured apart from that of an
    // elastic dataset (journal/elastic-resume.md). Off, since such a launch may go on behind a cut. Give it
    // if the trainers are elastic. See journal/bug-an-earlier-launch-went-on.md.
    #[arg(long, value_name = "N|MIN:MAX")]
    machines: Option<MachineCount>,
    /// Which of them this is. Machine 0 is the head
    #[arg(long, value_name = "RANK")]
    machine_rank: Option<u32>,
    /// The machine at which they all meet
    #[arg(long, value_name = "HOST")]
    head: Option<String>,
    /// The master's port; the machines meet on the one below [default: 7400, unless torchrun is given a port:
    /// then one that follows from that]
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..))]
    port: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineCount {
    pub min: usize,
    pub max: usize,
}

impl MachineCount {
    const ONE: Self = Self { min: 1, max: 1 };

    pub fn is_fixed(self) -> bool {
        self.min == self.max
    }
}

impl FromStr for MachineCount {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (min, max) = text.split_once(':').unwrap_or((text, text));
        let count = min.parse().ok().zip(max.parse().ok()).map(|(min, max)| Self { min, max });
        count
            .filter(|count| (1..=count.max).contains(&count.min) && count.max <= Membership::MAX_WORKERS)
            .ok_or("write a number of machines, such as 4 or 2:4")
    }
}

impl fmt::Display for MachineCount {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.is_fixed() { write!(f, "{}", self.max) } else { write!(f, "{}:{}", self.min, self.max) }
    }
}

#[derive(Debug, PartialEq)]
pub struct Place {
    pub machines: MachineCount,
    /// Absent if the launcher hands out ranks only later. Then the head is the machine that has its address.
    pub rank: Option<u32>,
    pub head: String,
    pub master_port: u16,
    /// With fewer machines than the most, how long after the last one came the launch goes ahead.
    pub last_call: Duration,
    pub marks: JobMarks,
    torch_port: Option<u16>,
}

/// What launchers tell jobs apart by, in words, where this machine's has it. Jobs that differ in these may still meet
/// at one port.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JobMarks([Option<String>; 3]);

impl JobMarks {
    /// One that both have, and that differs: ours, and theirs.
    pub fn difference<'a>(&'a self, theirs: &'a Self) -> Option<(&'a String, &'a String)> {
        let mut pairs =
            self.0.iter().zip(&theirs.0).filter_map(|(ours, theirs)| ours.as_ref().zip(theirs.as_ref()));
        pairs.find(|(ours, theirs)| ours != theirs)
    }
}

/// What one source says.
#[derive(Default)]
struct Hints {
    machines: Option<MachineCount>,
    rank: Option<u32>,
    head: Option<String>,
    torch_port: Option<u16>,
}

impl Hints {
    fn or(self, other: Self) -> Self {
        Self {
            machines: self.machines.or(other.machines),
            rank: self.rank.or(other.rank),
            head: self.head.or(other.head),
            torch_port: self.torch_port.or(other.torch_port),
        }
    }
}

impl Place {
    pub fn find(flags: &PlaceFlags, command: &[OsString], environment: Environment) -> Result<Self> {
        let PlaceFlags { machines, machine_rank, head, port } = flags.clone();
        let torchrun = torchrun::Options::of(command, environment);
        let accelerate = accelerate::Options::of(command);
        let usual = Hints {
            machines: variable(environment, "NNODES")?,
            rank: variable(environment, "NODE_RANK")?,
            head: variable(environment, "MASTER_ADDR")?,
            torch_port: variable(environment, "MASTER_PORT")?,
        };
        let one_process_each = Hints {
            machines: variable(environment, "WORLD_SIZE")?,
            rank: variable(environment, "RANK")?,
            ..Hints::default()
        };
        let own = Hints { machines, rank: machine_rank, head, torch_port: None };
        let launchers = accelerate.hints()?.or(torchrun.hints()?).or(usual);
        // Launchers that each stay on their machine may each have a port, if the machines meet on one of ours.
        let is_port_shared = port.is_none() || launchers.machines != Some(MachineCount::ONE);
        let (named, step) = (own.or(launchers), slurm::hints(environment)?);
        // A launch is over several of Slurm's jobs only if it names its head, and has more machines than this step has tasks.
        let is_over_jobs = named.head.is_some()
            && named.machines.zip(step.machines).is_some_and(|(launch, step)| launch.max > step.max);
        let slurm_job = if is_over_jobs { None } else { slurm::job(environment)? };
        let hints = named.or(step).or(one_process_each);
        let is_ranked_later = torchrun.assigns_ranks() || accelerate.assigns_ranks();
        let torch_port = hints.torch_port.unwrap_or(torchrun::DEFAULT_PORTS[usize::from(is_ranked_later)]);
        let marks = [
            is_port_shared.then(|| format!("torchrun's port {torch_port}")),
            torchrun.rendezvous_id().map(|id| format!("--rdzv-id {id}")),
            slurm_job.map(|id| format!("Slurm's job {id}")),
        ];

        let machines = hints.machines.unwrap_or(MachineCount::ONE);
        let (rank, head) = if machines == MachineCount::ONE {
            (Some(0), flags.head.clone())
        } else {
            (if is_ranked_later { machine_rank } else { hints.rank }, hints.head)
        };
        ensure!(
            rank.is_none_or(|rank| (rank as usize) < machines.max),
            "this machine's rank is {}, and there are {machines} machines; count ranks from 0",
            rank.unwrap_or(0)
        );
        Ok(Self {
            machines,
            rank,
            head: head.unwrap_or_else(|| "127.0.0.1".into()),
            master_port: port.unwrap_or_else(|| master_port_beside(hints.torch_port)),
            last_call: torchrun.last_call()?,
            marks: JobMarks(marks),
            torch_port: hints.torch_port,
        })
    }

    /// A machine that is alone takes any free port, so that it never meets another job.
    pub fn rendezvous_port(&self) -> u16 {
        if self.machines == MachineCount::ONE { 0 } else { self.master_port - 1 }
    }

    /// Tells a torchrun of this place, so that it needs no flags for it. Those that it has take precedence.
    pub fn variables_for_torchrun(&self) -> Vec<(&'static str, String)> {
        // Without this, restarted ranks may hang dialling dead ones. It takes effect with --rdzv-backend c10d.
        let mut variables = vec![("TORCH_DISABLE_SHARE_RDZV_TCP_STORE", "1".into())];
        if self.machines != MachineCount::ONE {
            variables
                .extend([("PET_NNODES", self.machines.to_string()), ("PET_MASTER_ADDR", self.head.clone())]);
            variables.extend(self.rank.map(|rank| ("PET_NODE_RANK", rank.to_string())));
            variables.extend(self.torch_port.map(|port| ("PET_MASTER_PORT", port.to_string())));
        }
        variables
    }
}

/// Jobs that share a head give torchrun different ports, and so get different ones here. They are not simply
/// next to torchrun's, which is where the other job's torchrun is likely to be.
fn master_port_beside(torch_port: Option<u16>) -> u16 {
    let chosen = torch_port.filter(|port| !torchrun::DEFAULT_PORTS.contains(port));
    chosen.map_or(DEFAULT_PORT, |port| match 10_001 + port % 9000 * 2 {
        // Two ports would have themselves for the master's or the head's. They go above all the others.
        ours if ours == port || ours - 1 == port => ours + 2002,
        ours => ours,
    })
}

/// An empty variable counts as unset.
fn variable<T: FromStr<Err: fmt::Display>>(environment: Environment, name: &str) -> Result<Option<T>> {
    let value = environment(name).filter(|value| !value.is_empty());
    value.map(|value| parse(&value.to_string_lossy(), &format!("${name}"))).transpose()
}

fn parse<T: FromStr<Err: fmt::Display>>(text: &str, origin: &str) -> Result<T> {
    text.parse().map_err(|error| anyhow!("{origin} is {text:?}; {error}"))
}
