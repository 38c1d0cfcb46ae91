use std::{
    fs,
    io::{Write, stdout},
    path::PathBuf,
};

use anyhow::{Result, anyhow};

use crate::{report, run::Run};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: Run,
    /// Where to write the page; - is standard output
    #[arg(long, short, value_name = "FILE", default_value = "reshuffle-report.html")]
    output: PathBuf,
}

pub fn run(Args { run, output }: Args) -> Result<()> {
    let page = report::render(&run.status()?)?;
    if output.as_os_str() == "-" {
        return Ok(stdout().write_all(page.as_bytes())?);
    }
    let shown = output.display();
    fs::write(&output, page)
        .map_err(|error| anyhow!("cannot write {shown}: {error}; give another --output"))?;
    Ok(writeln!(stdout(), "{shown}")?)
}
