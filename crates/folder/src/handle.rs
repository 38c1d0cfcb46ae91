//! A folder that is held open, and so stays the same folder whatever happens to its path.

use std::{
    fs::{self, File},
    io,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    sync::atomic::AtomicBool,
};

#[derive(Debug)]
pub struct Folder {
    pub(crate) handle: File,
    /// Whether the last swap is durable. False at first, since the last process may have died just after one.
    pub(crate) names_are_synced: AtomicBool,
}

impl Folder {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { handle: File::open(path)?, names_are_synced: AtomicBool::new(false) })
    }

    /// A path through the descriptor, good for as long as `self` lives. It leads into this very folder even
    /// if another has taken its name, and is short enough for a socket's address, which holds 107 bytes.
    pub fn entry(&self, name: impl AsRef<Path>) -> PathBuf {
        Path::new("/proc/self/fd").join(self.handle.as_raw_fd().to_string()).join(name)
    }

    /// Whether `path` still leads here.
    pub fn is_at(&self, path: &Path) -> io::Result<bool> {
        let identity = |folder: fs::Metadata| (folder.dev(), folder.ino());
        Ok(identity(fs::metadata(path)?) == identity(self.handle.metadata()?))
    }

    /// A text that outlasts a rename and a reboot, and differs for a copy, also for an image of the disk on another host.
    pub fn identity(&self) -> io::Result<String> {
        let folder = self.handle.metadata()?;
        // An inode's number is given out again once its folder is deleted.
        let born = folder.created().ok().and_then(|at| at.duration_since(std::time::UNIX_EPOCH).ok());
        let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
        Ok(format!("{host} {} {}", folder.ino(), born.unwrap_or_default().as_nanos()))
    }

    /// Makes the names in it durable.
    pub fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }
}
