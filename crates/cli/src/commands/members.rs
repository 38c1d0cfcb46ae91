use std::io::{Write, stdout};

use anyhow::{Result, bail};
use reshuffle_program::flags;
use reshuffle_wire::control::ToMaster;

use crate::run_argument::RunArgument;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunArgument,
    /// Whether they join or leave
    change: Change,
    /// The workers' names
    #[arg(
        value_name = "NAME",
        required_if_eq_any = [("change", "add"), ("change", "remove")],
        value_parser = flags::node_name
    )]
    names: Vec<String>,
    /// Go on without the workers and masters that do not answer. They must be stopped, or the job may go on twice
    // Ends a wait for nodes that will never answer; the gain was not measured. Off, since a node that is only
    // cut off looks dead too, and the job would split. Turn it on when `status` asks for it and you know that
    // they are stopped. See journal/bugs/masters/removing-a-majority.md.
    #[arg(long)]
    force: bool,
}

#[derive(clap::ValueEnum, Clone, Copy)]
enum Change {
    Add,
    Remove,
    /// Neither; for --force alone
    Keep,
}

pub fn run(Args { run, change, names, force }: Args) -> Result<()> {
    let (add, remove) = match change {
        Change::Add => (names, Vec::new()),
        Change::Remove => (Vec::new(), names),
        Change::Keep if names.is_empty() => Default::default(),
        Change::Keep => bail!("`keep` keeps all the members; give it no names"),
    };
    let status = run.ask(&ToMaster::ChangeMembers { add, remove, force })?;
    writeln!(stdout(), "{}", status.members.names().join(","))?;
    Ok(())
}
