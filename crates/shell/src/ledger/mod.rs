//! Electing a master, and keeping its record.

pub mod etcd;
mod file;

pub use file::FileLedger;
