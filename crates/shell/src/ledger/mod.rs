//! Where a master keeps the job record: in a locked file, or in etcd, which also elects among standbys.

mod double_buffer;
pub mod etcd;
mod file;
mod format;

pub use file::FileLedger;
