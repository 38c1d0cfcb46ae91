//! Why a call fails. Each message gives the cause and, where there is one, the remedy.

use std::{io, path::PathBuf, time::Duration};

use reshuffle_wire::{local::Refusal, version::OtherVersion};

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("cannot reach a worker at {}: {cause}; start `reshuffle worker` or check the path", socket.display())]
    Unreachable { socket: PathBuf, cause: io::Error },
    #[error("{goal} was not ready after {:.1} s; still waiting for {waiting_for}", after.as_secs_f64())]
    TimedOut { goal: String, after: Duration, waiting_for: String },
    #[error("the wait was interrupted")]
    Interrupted,
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("cannot read {key:?} from {}: {cause}; check that disk, and that this process may read it", file.display())]
    Unreadable { key: String, file: PathBuf, cause: io::Error },
    #[error("cannot map the list of the slice from {}: {cause}; check this process's memory and ulimits", socket.display())]
    Unmappable { socket: PathBuf, cause: io::Error },
    #[error("position {position} is outside this slice of {len} samples")]
    OutOfRange { position: usize, len: usize },
    #[error("{} did not answer as a worker does; check the path", socket.display())]
    Protocol { socket: PathBuf },
    #[error("cannot use the worker at {}: {other}", socket.display())]
    OtherVersion { socket: PathBuf, other: OtherVersion },
}
