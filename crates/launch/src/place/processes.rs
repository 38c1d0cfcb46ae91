//! Variables that count processes: those of Slurm, MPI and PyTorch.
//!
//! Slurm and MPI start `reshuffle run` once for each process, so each is a machine of the launch, with a worker of its
//! own. PyTorch's `WORLD_SIZE` may also count processes that the command has yet to start.

use anyhow::{Result, ensure};
use reshuffle_program::settings::Environment;

use super::{
    MachineCount,
    hints::{Hints, Told, variable},
};

/// The size variables of Open MPI, of MVAPICH, and of MPICH and Intel MPI.
const MPI_SIZES: [&str; 3] = ["OMPI_COMM_WORLD_SIZE", "MV2_COMM_WORLD_SIZE", "PMI_SIZE"];
const MPI_RANKS: [&str; 3] = ["OMPI_COMM_WORLD_RANK", "MV2_COMM_WORLD_RANK", "PMI_RANK"];
const MPI_LOCAL_SIZES: [&str; 3] =
    ["OMPI_COMM_WORLD_LOCAL_SIZE", "MV2_COMM_WORLD_LOCAL_SIZE", "MPI_LOCALNRANKS"];
const MPI_LOCAL_RANKS: [&str; 3] =
    ["OMPI_COMM_WORLD_LOCAL_RANK", "MV2_COMM_WORLD_LOCAL_RANK", "MPI_LOCALRANKID"];

/// The copies of this line that `srun` or `mpirun` has started.
#[derive(Default)]
pub struct Tasks {
    pub hints: Hints,
    /// This one's number among those on its host.
    pub local_rank: Option<Told<u32>>,
    pub hosts: Option<usize>,
    pub slurm_job: Option<String>,
}

impl Tasks {
    /// `mpirun` starts its own daemons through Slurm, so its tasks also have the variables of their step.
    pub fn find(environment: Environment) -> Result<Self> {
        let step = Self::of_slurm(environment)?;
        let Some(count) = variable::<MachineCount>(environment, &MPI_SIZES)? else { return Ok(step) };
        let here = variable::<MachineCount>(environment, &MPI_LOCAL_SIZES)?;
        let (rank, local_rank) =
            (variable(environment, &MPI_RANKS)?, variable(environment, &MPI_LOCAL_RANKS)?);
        // The step of Open MPI's daemons leaves out the host of rank 0.
        let head = step.hints.head.filter(|_| local_rank.is_none());
        Ok(Self {
            hosts: here.map(|here| count.value.max.div_ceil(here.value.max)).or(step.hosts),
            local_rank: local_rank.or(step.local_rank),
            hints: Hints { machines: Some(count), rank, head, torch_port: None },
            slurm_job: step.slurm_job,
        })
    }

    /// Only a step's own variables count. A batch script has the whole job's, yet runs on one machine.
    fn of_slurm(environment: Environment) -> Result<Self> {
        let Some(hosts) = variable::<String>(environment, &["SLURM_STEP_NODELIST"])? else {
            return Ok(Self::default());
        };
        Ok(Self {
            hints: Hints {
                machines: variable(environment, &["SLURM_STEP_NUM_TASKS"])?,
                rank: variable(environment, &["SLURM_PROCID"])?,
                head: Some(hosts.map(|hosts| first_host(&hosts))),
                torch_port: None,
            },
            local_rank: variable(environment, &["SLURM_LOCALID"])?,
            hosts: variable(environment, &["SLURM_STEP_NUM_NODES"])?.map(|told| told.value),
            slurm_job: variable(environment, &["SLURM_JOB_ID"])?.map(|told| told.value),
        })
    }
}

/// `WORLD_SIZE` and `RANK`. They are taken for one process a machine, unless `LOCAL_WORLD_SIZE` says otherwise.
pub fn of_pytorch(environment: Environment) -> Result<Hints> {
    let machines = variable::<MachineCount>(environment, &["WORLD_SIZE"])?;
    let rank = variable::<u32>(environment, &["RANK"])?;
    let each = variable::<usize>(environment, &["LOCAL_WORLD_SIZE"])?.map_or(1, |told| told.value);
    let Some(all) = machines.as_ref().map(|told| told.value.max).filter(|_| each > 1) else {
        return Ok(Hints { machines, rank, ..Hints::default() });
    };
    ensure!(
        all % each == 0,
        "$WORLD_SIZE is {all} and $LOCAL_WORLD_SIZE is {each}, which leaves open how many machines there are; give \
         --machines and --machine-rank"
    );
    let count = MachineCount { min: all / each, max: all / each };
    Ok(Hints {
        machines: Some(Told::by("$WORLD_SIZE / $LOCAL_WORLD_SIZE", count)),
        rank: rank.filter(|it| it.value % each as u32 == 0).map(|told| told.map(|rank| rank / each as u32)),
        ..Hints::default()
    })
}

/// Each of a machine's ranks would get a worker of its own, and yet read only its share of that one's slice.
pub fn refuse_to_run_inside_torchrun(environment: Environment) -> Result<()> {
    let each = variable::<usize>(environment, &["LOCAL_WORLD_SIZE"])?.map_or(1, |told| told.value);
    ensure!(
        each == 1 || variable::<String>(environment, &["LOCAL_RANK"])?.is_none(),
        "by $LOCAL_RANK and $LOCAL_WORLD_SIZE, a launcher has started this line {each} times on this machine; put \
         `reshuffle run` in front of that launcher, or unset those and give --machines and --machine-rank"
    );
    Ok(())
}

/// A launcher that starts this line for each GPU gives all the copies on a machine that machine's `rank`.
pub fn refuse_a_shared_rank(environment: Environment, rank: &Told<u32>) -> Result<()> {
    let number = |name| Some(variable::<u32>(environment, &[name]).ok()??.value);
    ensure!(
        number("LOCAL_RANK").is_none_or(|it| it == 0) || number("RANK").is_none_or(|it| it == rank.value),
        "by $LOCAL_RANK, $RANK and {}, a launcher has started this line once for each GPU; start it once on each \
         machine, with torchrun as its command",
        rank.source
    );
    Ok(())
}

/// `gpu[07-09,12],cpu1` begins with `gpu07`.
fn first_host(mut list: &str) -> String {
    let mut host = String::new();
    while let Some((plain, rest)) = list.split_once('[').filter(|(plain, _)| !plain.contains(',')) {
        let (ranges, rest) = rest.split_once(']').unwrap_or((rest, ""));
        host.extend([plain, ranges.split([',', '-']).next().unwrap_or_default()]);
        list = rest;
    }
    host + list.split(',').next().unwrap_or_default()
}
