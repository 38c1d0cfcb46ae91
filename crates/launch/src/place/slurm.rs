//! The place of a task that `srun` has started.
//!
//! Only a step's own variables count. A batch script has the whole job's, yet runs on one machine.

use anyhow::Result;
use reshuffle_program::settings::Environment;

use super::{Hints, variable};

pub fn hints(environment: Environment) -> Result<Hints> {
    let Some(hosts) = variable::<String>(environment, "SLURM_STEP_NODELIST")? else {
        return Ok(Hints::default());
    };
    Ok(Hints {
        machines: variable(environment, "SLURM_STEP_NUM_TASKS")?,
        rank: variable(environment, "SLURM_PROCID")?,
        head: Some(first_host(&hosts)),
        torch_port: None,
    })
}

pub fn job(environment: Environment) -> Result<Option<String>> {
    let is_step = variable::<String>(environment, "SLURM_STEP_NODELIST")?.is_some();
    Ok(variable(environment, "SLURM_JOB_ID")?.filter(|_| is_step))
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
