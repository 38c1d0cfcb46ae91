use std::path::PathBuf;

use anyhow::{Result, anyhow};
use reshuffle_shell::security::Credentials;

#[derive(clap::Args)]
pub struct Args {
    /// A new folder for them
    dir: PathBuf,
}

pub fn run(Args { dir }: Args) -> Result<()> {
    Credentials::create(&dir).map_err(|line| anyhow!(line))?;
    let dir = dir.display();
    eprintln!(
        "made {dir}; copy it to every machine, keep it secret, and give every command --credentials {dir}"
    );
    Ok(())
}
