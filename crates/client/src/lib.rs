//! A trainer's side of reshuffle: ask the machine's worker for an epoch, then read verified samples.
//!
//! Data loaders fork, so nothing here keeps a lock or a connection between calls, or needs a thread to
//! survive. A [`Worker`] or a [`Slice`] works the same in a forked child, from many threads at once, and
//! after its worker has restarted. Only [`ReadThreads`] belongs to the process that made it.

mod cold;
mod edition;
mod error;
mod exchange;
mod files;
mod fork;
mod hints;
mod holdings;
mod lists;
mod mark;
mod pace;
mod page_cache;
mod ready;
mod slice;
mod threads;
mod wait;
mod worker;

pub use error::ClientError;
pub use fork::{pause_reads, resume_reads};
pub use mark::is_marked;
pub use ready::ReadySample;
pub use reshuffle_wire::local::{JobSummary, Lease, LocalRank, Progress, Refusal};
pub use slice::Slice;
pub use threads::{Buffer, ReadThreads, Taken};
pub use wait::{OnWait, keep_waiting};
pub use worker::{Identity, Worker};
