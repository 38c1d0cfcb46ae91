//! The flags that say whom a command may talk to.

use std::path::PathBuf;

use anyhow::{Result, anyhow};
use reshuffle_shell::security::{Credentials, Security};
use reshuffle_wire::access::Role;
use serde::Serialize;

#[derive(clap::Args, Serialize, Clone, Debug, Default)]
pub struct SecurityFlags {
    /// The job's credentials, made by `reshuffle credentials`: the whole folder, or just the part for this
    /// role. Every connection is then mutual TLS
    // Keeps strangers out, a gain that has no figure. Off, since the credentials must be made and handed out,
    // and TLS takes CPU: 0.26 to 0.40 s for a GB at a relay, against 0.22 to 0.25. Turn
    // it on beyond loopback, or for nodes of different users. See journal/tls-under-the-poll-loop.md.
    #[arg(long, value_name = "DIR", help_heading = "Security")]
    credentials: Option<PathBuf>,
    /// Go beyond loopback without credentials: anyone who can reach the job can read and change it
    // Saves making credentials, and TLS: 30 machines under peers had a period of 6.8 s without it and 7.2
    // with. Off, since anybody could then read the corpus or forge samples. Turn it on
    // only if you trust the network and all its users. See journal/bugs/security/other-users-on-loopback.md,
    // and journal/tls-under-the-poll-loop.md for TLS's cost.
    #[arg(long, conflicts_with = "credentials", help_heading = "Security")]
    insecure: bool,
}

impl SecurityFlags {
    /// Loads the credentials of the first of `roles` that the folder has.
    pub fn load(&self, roles: &[Role]) -> Result<Security> {
        match &self.credentials {
            Some(dir) => Credentials::load(dir, roles).map(Security::Mutual).map_err(|line| anyhow!(line)),
            None if self.insecure => Ok(Security::Insecure),
            None => Ok(Security::Loopback),
        }
    }

    /// Whether a node of this role could be started. Fails on a part that is there and cannot be used.
    pub fn has(&self, role: Role) -> Result<bool> {
        let has_no_part = self.credentials.as_ref().is_some_and(|dir| !dir.join(role.name()).exists());
        if has_no_part { Ok(false) } else { self.load(&[role]).map(|_| true) }
    }

    /// The flags as the user gave them, after a space, for a command that we suggest.
    pub fn as_typed(&self) -> String {
        match &self.credentials {
            Some(dir) => format!(" --credentials {}", reshuffle_folder::shell_word(dir.display())),
            None if self.insecure => " --insecure".into(),
            None => String::new(),
        }
    }

    /// The flags for a node, which is given only its own role's part.
    pub fn for_role(&self, role: Role) -> Result<Self> {
        let credentials = match self.load(&[role])? {
            Security::Mutual(credentials) => Some(std::path::absolute(credentials.part())?),
            Security::Insecure | Security::Loopback => None,
        };
        Ok(Self { credentials, ..self.clone() })
    }
}
