//! The flags that say whom a command may talk to.

use std::path::PathBuf;

use anyhow::{Result, anyhow};
use reshuffle_shell::security::{Credentials, Security};

use crate::host::path_text;

#[derive(clap::Args, Clone, Debug)]
pub struct SecurityFlags {
    /// The job's credentials, made by `reshuffle credentials`. Every connection is then mutual TLS
    #[arg(long, value_name = "DIR", help_heading = "Security")]
    credentials: Option<PathBuf>,
    /// Go beyond loopback without credentials: anyone who can reach the job can read and change it
    #[arg(long, conflicts_with = "credentials", help_heading = "Security")]
    insecure: bool,
}

impl SecurityFlags {
    pub fn load(&self) -> Result<Security> {
        match &self.credentials {
            Some(dir) => Credentials::load(dir).map(Security::Mutual).map_err(|line| anyhow!(line)),
            None if self.insecure => Ok(Security::Insecure),
            None => Ok(Security::Loopback),
        }
    }

    /// The same flags again, for a node's command line.
    pub fn to_args(&self) -> Result<Vec<String>> {
        let Some(dir) = &self.credentials else {
            return Ok(self.insecure.then(|| "--insecure".to_owned()).into_iter().collect());
        };
        Ok(vec!["--credentials".into(), path_text(&std::path::absolute(dir)?)?])
    }
}
