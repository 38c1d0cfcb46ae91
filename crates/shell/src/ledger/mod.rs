//! Electing a master, and keeping its record.

mod file;

pub use file::FileLedger;
