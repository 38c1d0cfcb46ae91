use std::path::PathBuf;

use anyhow::{Result, anyhow};
use reshuffle_shell::security::Credentials;
use reshuffle_wire::access::Role;

#[derive(clap::Args)]
pub struct Args {
    /// A new folder for them
    dir: PathBuf,
}

pub fn run(Args { dir }: Args) -> Result<()> {
    Credentials::create(&dir).map_err(|line| anyhow!(line))?;
    let dir = dir.display();
    let parts = Role::ALL.map(Role::name).join(", ");
    eprintln!(
        "made {dir}, with a part for each role: {parts}. Keep it secret, copy to each machine only the parts \
         that it needs, such as {dir}/worker, and give every command --credentials"
    );
    Ok(())
}
