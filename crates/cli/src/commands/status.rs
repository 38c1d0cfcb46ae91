use std::{
    io::{Write, stdout},
    time::Duration,
};

use anyhow::Result;
use reshuffle_monitor::overview::View;
use reshuffle_program::{logging, units};

use crate::run_argument::RunArgument;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunArgument,
    /// Print JSON, for programs
    #[arg(long)]
    json: bool,
    /// Every epoch, event and slow worker, and not only the latest and the slowest
    #[arg(long)]
    all: bool,
    /// Keep showing the job until Ctrl-C; with --json, as one line each time
    #[arg(long)]
    watch: bool,
    /// How often --watch asks
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = units::duration)]
    every: Duration,
}

pub fn run(args: Args) -> Result<()> {
    if args.watch {
        return crate::watch::watch(&args.run, args.every, args.json, args.all);
    }
    let status = args.run.current_status()?;
    if status.next.is_none() && status.indexing.is_none() && args.run.has_outlived(&status)? {
        logging::warning(
            "this is the record of an earlier launch than this machine's last; ask that one's master",
        );
    }
    let mut view = View::new(&status, args.all);
    view.has_launch_ended = status.next.is_none() && args.run.has_ended();
    let text = if args.json { serde_json::to_string(&status)? } else { view.text() };
    Ok(writeln!(stdout(), "{text}")?)
}
