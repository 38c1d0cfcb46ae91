//! The settings of each kind of node, and running nodes as child processes, as `run` and `up` do.
//!
//! A node's settings are its command's flags. `run` and `up` fill the same structs in, and a [`Supervisor`] writes them
//! as a command line, which anybody may run again. So a flag that only passes through is declared once, in
//! [`JobFlags`](crate::flags::JobFlags) for masters or [`WorkerFlags`](crate::flags::WorkerFlags) for workers, and is
//! then used in its node.

mod common;
mod process;
mod roles;
mod supervisor;
#[cfg(test)]
mod tests;

pub use self::{
    common::{FollowerFlags, NodeCorpus},
    process::NodeEntry,
    roles::{MasterSettings, NodeSettings, RelaySettings, SenderSettings, WorkerSettings},
    supervisor::{LONGEST_PAUSE, Restarts, Supervisor},
};
