//! Keeping other processes out of a machine's folder.

use std::{
    fs::{File, TryLockError},
    io,
    path::{Path, PathBuf},
};

use reshuffle_folder::{ClaimError, Folder, overwrite};
use reshuffle_program::host;
use reshuffle_wire::access::Role;

use super::contents::Contents;

pub const LOCK: &str = "run.lock";
/// 0.1.0 takes only a folder that has this, and deletes its job if it reads the corpus otherwise.
pub const OLD_LOCK: &str = "launch.lock";

/// A folder that neither another `run` nor any node holds, and what was in it.
pub struct Claim {
    pub path: PathBuf,
    pub contents: Contents,
    pub handle: Folder,
    /// A lock on a folder holds only on one machine. This one also keeps out others that share the file system.
    _lock: File,
}

impl Claim {
    /// Absent if the folder is in use.
    pub fn try_new(path: &Path) -> anyhow::Result<Option<Self>> {
        let shown = path.display();
        match Self::new(path) {
            Ok(claim) => Ok(Some(claim)),
            Err(ClaimError::InUse) => Ok(None),
            Err(ClaimError::Foreign(name)) => {
                anyhow::bail!("{shown} holds {name:?}, which is not ours; give another --dir")
            }
            Err(ClaimError::Unusable(error)) => Err(unusable(path, &error)),
        }
    }

    fn new(path: &Path) -> Result<Self, ClaimError> {
        let handle = Folder::claim(path, |_| lock_in(path).exists())?;
        let lock = overwrite(&lock_in(path), &[])?;
        // Not every shared file system has locks, and the folder's own is enough for a local one.
        if let Err(TryLockError::WouldBlock) = lock.try_lock() {
            return Err(ClaimError::InUse);
        }
        // The nodes of a `run` that was just killed take a moment to follow it.
        let node_dirs = [Role::Master, Role::Worker].map(|role| path.join(role.name()));
        for dir in node_dirs.iter().filter(|dir| dir.exists()) {
            host::retry_while_busy(
                || Folder::claim(dir, |_| true),
                |error| matches!(error, ClaimError::InUse),
            )?;
        }
        Ok(Self { path: path.into(), contents: Contents::read(path), handle, _lock: lock })
    }
}

/// It keeps its old name until a launch begins, so that one which is refused leaves the way back open.
pub fn lock_in(path: &Path) -> PathBuf {
    Some(path.join(OLD_LOCK)).filter(|old| old.exists()).unwrap_or_else(|| path.join(LOCK))
}

pub fn unusable(path: &Path, error: &io::Error) -> anyhow::Error {
    anyhow::anyhow!("cannot use {}: {error}; give --dir a folder that you can write to", path.display())
}
