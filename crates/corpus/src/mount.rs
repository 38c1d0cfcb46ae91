//! What Linux's table of mounts says of the file system that holds a file.

use std::{
    fs,
    os::{fd::AsRawFd, unix::fs::OpenOptionsExt},
};

pub struct Mount {
    /// The folder of the file system that is mounted.
    pub root: String,
    /// Such as `ext4` or `fuse.s3fs`.
    pub kind: String,
    /// A device, a server's share, or the name that a FUSE program gives itself.
    pub source: String,
    /// The file system's own options, separated by commas.
    pub options: String,
}

impl Mount {
    /// Returns `None` if the system does not say.
    pub fn of(file: &fs::File) -> Option<Self> {
        let about = fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd())).ok()?;
        let id = about.lines().find_map(|line| line.strip_prefix("mnt_id:"))?.trim();
        let table = fs::read("/proc/self/mountinfo").ok()?;
        let table = String::from_utf8_lossy(&table);
        let row = table.lines().find(|row| row.split(' ').next() == Some(id))?;
        let mut fields = row.split_once(" - ")?.1.split(' ').map(String::from);
        let root = row.split(' ').nth(3)?.into();
        Some(Self { root, kind: fields.next()?, source: fields.next()?, options: fields.next()? })
    }
}

/// Opens a file for reading. A plain open of a FIFO would wait for a writer for ever. The flag does nothing to a regular file.
pub fn without_blocking() -> fs::OpenOptions {
    fs::File::options().read(true).custom_flags(libc::O_NONBLOCK | libc::O_NOCTTY).clone()
}
