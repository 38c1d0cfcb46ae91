use std::{
    io::{Write, stdout},
    time::Duration,
};

use anyhow::Result;
use reshuffle_wire::control::ToMaster;

use crate::run_argument::RunArgument;

/// A script may have started the master in the line before.
const AWAIT_THE_MASTER_FOR: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunArgument,
}

pub fn run(Args { run }: Args) -> Result<()> {
    let status = run.ask_within(&ToMaster::Init, AWAIT_THE_MASTER_FOR)?;
    let line = match (status.job.filter(|_| status.run.is_some()), status.epoch) {
        (Some(job), _) if status.is_just_founded => format!("the job {job} is founded"),
        (Some(job), Some(epoch)) => format!("the job {job} is in epoch {epoch}"),
        (Some(job), None) => format!("the job {job} exists already"),
        (None, _) => {
            "the job begins once the master has indexed the corpus and all its workers have come".into()
        }
    };
    Ok(writeln!(stdout(), "{line}")?)
}
