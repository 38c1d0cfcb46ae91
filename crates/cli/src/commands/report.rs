use std::{
    io::{Write, stdout},
    path::{Path, PathBuf},
};

use anyhow::{Result, anyhow};
use reshuffle_folder::write_output;
use reshuffle_monitor::report;

use crate::run_argument::RunArgument;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunArgument,
    /// Where to write the page; - is standard output
    #[arg(long, short, value_name = "FILE", default_value = "reshuffle-report.html")]
    output: PathBuf,
}

pub fn run(Args { run, output }: Args) -> Result<()> {
    if output.as_os_str() == "-" {
        return Ok(stdout().write_all(report::render(&run.status()?)?.as_bytes())?);
    }
    write(&run, &output)?;
    Ok(writeln!(stdout(), "{}", output.display())?)
}

fn write(run: &RunArgument, output: &Path) -> Result<()> {
    let page = report::render(&run.status()?)?;
    write_output(output, page.as_bytes())
        .map_err(|error| anyhow!("cannot write {}: {error}; give another --output", output.display()))
}
