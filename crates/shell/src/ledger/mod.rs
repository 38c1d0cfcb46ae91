//! Where a master keeps the job record: in a locked file, or in etcd, which also picks the master that takes callers.

mod double_buffer;
pub mod etcd;
mod file;
mod format;
mod thread;

pub use file::FileLedger;
pub use thread::{LedgerThread, Storage};
