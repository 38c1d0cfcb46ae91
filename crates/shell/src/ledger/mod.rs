//! Electing a master, and keeping its record.

pub mod etcd;
mod file;
mod format;
mod twins;

pub use file::FileLedger;
