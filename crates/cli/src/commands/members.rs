use std::io::{Write, stdout};

use anyhow::Result;
use reshuffle_wire::control::ToMaster;

use crate::{flags, run_argument::RunArgument};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunArgument,
    /// Whether they join or leave
    change: Change,
    /// The workers' names
    #[arg(value_name = "NAME", required = true, value_parser = flags::node_name)]
    names: Vec<String>,
}

#[derive(clap::ValueEnum, Clone, Copy)]
enum Change {
    Add,
    Remove,
}

pub fn run(Args { run, change, names }: Args) -> Result<()> {
    let status = run.ask(&match change {
        Change::Add => ToMaster::ChangeMembers { add: names, remove: Vec::new() },
        Change::Remove => ToMaster::ChangeMembers { add: Vec::new(), remove: names },
    })?;
    if !status.leads {
        eprintln!("warning: the master hears too few workers, so only its own record holds this change");
    }
    writeln!(stdout(), "{}", status.members.names().join(","))?;
    Ok(())
}
