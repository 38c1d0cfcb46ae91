//! Small files that are written whole, on a device with bad sectors.

use std::{fs, io, path::Path};

use rustix::io::Errno;

pub fn is_bad_sector(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// Runs `write`, and once more on a new file if the old one lies on a bad sector. The old one must hold nothing of use.
pub fn avoiding_bad_sectors<T>(path: &Path, write: impl Fn() -> io::Result<T>) -> io::Result<T> {
    match write() {
        Err(error) if is_bad_sector(&error) && fs::remove_file(path).is_ok() => write(),
        written => written,
    }
}
