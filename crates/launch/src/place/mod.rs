//! A machine's place in a launch, as its launcher gives it: how many machines there are, which one this is, and
//! where they meet.
//!
//! Each of those comes from the first source that has it. With none, the launch is this machine.
//!
//! | source | module |
//! |---|---|
//! | our own flags | |
//! | the options of the launcher in the command, and torchrun's variables | `accelerate`, `command`, `torchrun` |
//! | variables that scripts commonly set for machines | `platforms` |
//! | the tasks of Slurm or MPI | `processes` |
//! | a cloud platform's variables | `platforms` |
//! | PyTorch's `WORLD_SIZE` and `RANK` | `processes` |
//! | accelerate's settings file | `accelerate` |

mod accelerate;
mod command;
mod hints;
mod options;
mod platforms;
mod processes;
#[cfg(test)]
mod tests;
mod torchrun;

use std::{
    ffi::OsString,
    fmt,
    net::{IpAddr, SocketAddr},
    str::FromStr,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use reshuffle_plan::Membership;
use reshuffle_program::{logging, settings::Environment};
use reshuffle_shell::addresses;
use serde::{Deserialize, Serialize};

use self::{
    accelerate::Accelerate,
    hints::{Hints, Told},
    processes::Tasks,
    torchrun::{RendezvousSettings, Torchrun},
};

const OWN_FLAGS: &str = "give `reshuffle run` --machines N --machine-rank R --head HOST";
const DEFAULT_PORT: u16 = 7400;

#[derive(clap::Args, Clone, Default)]
#[command(
    next_help_heading = "Place [default: from your launcher's options and variables; else this machine alone]"
)]
pub struct PlaceFlags {
    /// How many machines run this line, as torchrun's --nnodes
    // With MIN:MAX a launch goes on as machines come and go; the gain was not measured apart from that of an
    // elastic dataset (journal/elastic-resume.md). Off, since such a launch may go on behind a cut. Give it
    // if the trainers are elastic. See journal/bugs/launches/an-earlier-launch-went-on.md.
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
    /// A name or an address, without brackets.
    pub head: String,
    /// The launcher says that `head` leads to this machine, as a translated address does that no interface has.
    pub is_host: bool,
    /// This line's number among the copies that the launcher has started on this host.
    pub local_rank: u32,
    /// For a wait on the other machines: what the number of machines was taken from.
    pub note_on_count: String,
    /// For a wait on the head: that nothing has named it, if so.
    pub note_on_head: &'static str,
    pub master_port: u16,
    /// With fewer machines than the most, how long after the last one came the launch goes ahead.
    pub last_call: Duration,
    pub marks: JobMarks,
    /// Present for an elastic torchrun whose store is on the head.
    pub torch_rendezvous: Option<TorchRendezvous>,
    torch_port: Option<u16>,
}

/// The store in which torchrun's agents meet. Ranks read this as JSON.
#[derive(Debug, PartialEq, Serialize)]
pub struct TorchRendezvous {
    host: String,
    pub port: u16,
    least_machines: usize,
    /// An agent that has no answer from the store for so long gives up.
    pub timeout_s: u64,
    /// An agent whose last heartbeat is this old is forgotten.
    heartbeat_s: u64,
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

impl PlaceFlags {
    fn hints(&self) -> Hints {
        Hints {
            machines: self.machines.map(|count| Told::by("--machines", count)),
            rank: self.machine_rank.map(|rank| Told::by("--machine-rank", rank)),
            head: self.head.clone().map(|head| Told::by("--head", head)),
            torch_port: None,
        }
    }
}

impl Place {
    pub fn find(flags: &PlaceFlags, command: &[OsString], inherited: Environment) -> Result<Self> {
        let command = &Vec::from_iter(command.iter().map(|word| word.to_string_lossy().into_owned()));
        let environment: Environment = &|name| command::assigned(command, name).or_else(|| inherited(name));
        processes::refuse_to_run_inside_torchrun(inherited)?;
        let (torchrun, accelerate) =
            (Torchrun::of(command, environment), Accelerate::of(command, environment));
        let options = accelerate.hints()?.or(command::deepspeed(command)?).or(command::fabric(command)?);
        let launchers = options.or(torchrun.hints()?).or(platforms::of_scripts(environment)?);
        // Launchers that each stay on their machine may each have a port, if the machines meet on one of ours.
        let is_port_shared = flags.port.is_none() || launchers.count() != Some(MachineCount::ONE);
        let (named, tasks) = (flags.hints().or(launchers), Tasks::find(environment)?);
        if flags.machine_rank.is_none() {
            check_one_task_a_machine(&named, &tasks)?;
        }
        let slurm_job = tasks.slurm_job.clone().filter(|_| !is_over_several_steps(&named, &tasks));
        let named_rank = named.rank.clone();
        let mut hints = named.or(tasks.hints).or(platforms::of_clouds(environment)?);
        if hints.machines.is_none() || hints.rank.is_none() && hints.count() != Some(MachineCount::ONE) {
            hints = hints.or(processes::of_pytorch(environment)?);
        }
        let Hints { machines, rank, head, torch_port } = hints.or(accelerate.hints_of_file()?);

        let is_ranked_later = torchrun.assigns_ranks() || accelerate.assigns_ranks();
        let rendezvous =
            RendezvousSettings::new(accelerate.rendezvous_settings().or(torchrun.rendezvous_settings()));
        let torch_port = torch_port.map(|told| told.value);
        let port_in_use = torch_port.unwrap_or(torchrun::DEFAULT_PORTS[usize::from(is_ranked_later)]);
        let alone = Self {
            machines: MachineCount::ONE,
            rank: Some(0),
            head: without_brackets(flags.head.as_deref().unwrap_or("127.0.0.1")),
            is_host: false,
            local_rank: tasks.local_rank.map_or(0, |told| told.value),
            note_on_count: String::new(),
            note_on_head: "",
            master_port: flags.port.unwrap_or_else(|| master_port_beside(torch_port)),
            last_call: rendezvous.last_call()?,
            marks: JobMarks([
                is_port_shared.then(|| format!("torchrun's port {port_in_use}")),
                torchrun.rendezvous_id().map(|id| format!("--rdzv-id {id}")),
                slurm_job.map(|id| format!("Slurm's job {id}")),
            ]),
            torch_rendezvous: None,
            torch_port,
        };
        let Some(Told { value: machines, source }) = machines else {
            check_is_alone(command, environment, named_rank)?;
            return Ok(alone);
        };
        if machines == MachineCount::ONE {
            return Ok(alone);
        }
        let rank = if is_ranked_later { flags.hints().rank } else { rank };
        if let Some(rank) = rank.as_ref().filter(|_| flags.machine_rank.is_none()) {
            processes::refuse_a_shared_rank(inherited, rank)?;
        }
        if let Some(rank) = rank.as_ref().filter(|rank| rank.value as usize >= machines.max) {
            bail!(
                "this machine's rank is {} by {}, and there are {machines} machines by {source}; count ranks from 0, \
                 and count machines and not processes, or {OWN_FLAGS}",
                rank.value,
                rank.source
            );
        }
        ensure!(
            head.is_some() || tasks.hosts.is_none_or(|hosts| hosts == 1),
            "there are {machines} machines by {source}, and nothing says where they meet; give --head, or set \
             MASTER_ADDR, to the host of rank 0"
        );
        let note_on_count = format!(
            "took {source} for the number of machines; if it counts processes, give --machines or set NNODES"
        );
        if source == "$WORLD_SIZE" && named_rank.is_some() {
            logging::notice(&note_on_count);
        }
        let store_host = torchrun.hints()?.head.map(|told| without_brackets(&told.value)).filter(|host| {
            torchrun.meets_in_a_store()
                && !machines.is_fixed()
                && head.as_ref().is_some_and(|told| without_brackets(&told.value) == *host)
        });
        let with_host = |host| {
            let (timeout_s, heartbeat_s) = (rendezvous.read_timeout_s()?, rendezvous.heartbeat_s()?);
            let (port, least_machines) = (port_in_use, machines.min);
            anyhow::Ok(TorchRendezvous { host, port, least_machines, timeout_s, heartbeat_s })
        };
        Ok(Self {
            machines,
            torch_rendezvous: store_host.map(with_host).transpose()?,
            rank: rank.map(|told| told.value),
            note_on_count: if flags.machines.is_some() {
                String::new()
            } else {
                format!("; {note_on_count}")
            },
            note_on_head: if head.is_some() {
                ""
            } else {
                "; if it is another machine, give --head or set MASTER_ADDR"
            },
            head: head.map_or_else(|| alone.head.clone(), |told| without_brackets(&told.value)),
            is_host: is_ranked_later && flags.head.is_none() && rendezvous.is_host(),
            ..alone
        })
    }

    /// A machine that is alone takes any free port, so that it never meets another job.
    pub fn rendezvous_port(&self) -> u16 {
        if self.machines == MachineCount::ONE { 0 } else { self.master_port - 1 }
    }

    /// Where the machines may meet, with the preferred address first. Empty while the head's name does not resolve.
    pub fn head_addresses(&self) -> Vec<SocketAddr> {
        let mut found = addresses::look_up((&*self.head, self.rendezvous_port())).unwrap_or_default();
        // A hosts file may say 127.0.1.1 on a machine whose loopback interface has only IPv6.
        let is_missing = |ip: IpAddr| ip.is_ipv4() && ip.is_loopback() && !addresses::is_own(ip);
        for address in found.iter_mut().filter(|it| is_missing(it.ip())) {
            address.set_ip(addresses::loopback());
        }
        found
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

/// Scripts often write an IPv6 address as a URL needs it.
fn without_brackets(host: &str) -> String {
    host.strip_prefix('[').and_then(|it| it.strip_suffix(']')).unwrap_or(host).into()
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

/// Fails if the launcher starts this line several times on a host, while the launch counts each host once.
fn check_one_task_a_machine(named: &Hints, tasks: &Tasks) -> Result<()> {
    let (Some(count), Some(all), Some(local_rank)) =
        (&named.machines, tasks.hints.count(), &tasks.local_rank)
    else {
        return Ok(());
    };
    ensure!(
        local_rank.value == 0 || count.value == MachineCount::ONE || count.value.max >= all.max,
        "there are {} machines by {}, but this line was started {all} times, and {} is {}; start it once on each \
         machine, as with `srun --ntasks-per-node 1` or `mpirun -N 1`",
        count.value,
        count.source,
        local_rank.source,
        local_rank.value
    );
    Ok(())
}

/// A launch takes several of Slurm's jobs only if it names its head, and this step cannot have all its machines.
fn is_over_several_steps(named: &Hints, step: &Tasks) -> bool {
    let Some((launch, tasks)) = named.count().zip(step.hints.count()) else { return false };
    named.head.is_some() && launch.max != tasks.max && launch.max > step.hosts.unwrap_or(tasks.max)
}

/// Nothing has given a number of machines. Fails if there is a sign of others, since each would read the whole corpus.
fn check_is_alone(command: &[String], environment: Environment, rank: Option<Told<u32>>) -> Result<()> {
    if let Some(Told { value, source }) = rank.filter(|rank| rank.value > 0) {
        bail!(
            "{source} is {value}, and nothing says how many machines there are; set NNODES, or {OWN_FLAGS}"
        );
    }
    if let Some((option, count)) = command::count_inside_script(command) {
        let line =
            format!("{option} is {count} inside a shell's script, which `reshuffle run` does not read");
        let known = count.strip_prefix('$').and_then(|name| environment(name.trim_matches(['{', '}'])));
        match known.map_or(count, |it| it.to_string_lossy().into_owned()).parse() {
            Ok(MachineCount::ONE) => {}
            Ok(_) => bail!("{line}; put the launcher right after `--`, or {OWN_FLAGS}"),
            Err(_) => logging::warning(&format!(
                "{line}, so this machine runs alone; if there are more, {OWN_FLAGS}"
            )),
        }
    }
    Ok(())
}
