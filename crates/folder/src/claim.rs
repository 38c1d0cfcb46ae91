//! Claiming a folder for one process.

use std::{
    ffi::OsString,
    fmt,
    fs::{self, DirEntry, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
};

use crate::{
    handle::Folder,
    owner::{PROBE, WRITABLE_BY_ALL, create_folder, refuse_intruder, withhold},
};

#[derive(Debug)]
pub enum ClaimError {
    InUse,
    /// The name of an entry that is somebody else's.
    Foreign(OsString),
    NoLocks(NoLocks),
    Unusable(io::Error),
}

/// The folder's file system cannot keep a second process out. Shown after the folder's path.
#[derive(Debug)]
pub struct NoLocks(io::Error);

impl fmt::Display for NoLocks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "is on a file system that gives no locks ({}); give --dir a folder on a local disk", self.0)
    }
}

impl From<io::Error> for ClaimError {
    fn from(error: io::Error) -> Self {
        Self::Unusable(error)
    }
}

impl Folder {
    /// Locks the folder, and creates it if need be. Refuses, touching nothing, one that is in use, is
    /// another user's or holds someone's files.
    ///
    /// The lock is on the folder itself: it needs no file, and the kernel frees it however we die.
    pub fn claim(path: &Path, is_ours: impl Fn(&DirEntry) -> bool) -> Result<Self, ClaimError> {
        let (folder, parents) = Self::claim_unsynced(path, is_ours)?;
        parents.sync()?;
        Ok(folder)
    }

    /// As [`claim`](Self::claim), for a caller that outlives a failed sync and so makes them itself.
    pub fn claim_unsynced(
        path: &Path,
        is_ours: impl Fn(&DirEntry) -> bool,
    ) -> Result<(Self, Parents), ClaimError> {
        let parents = create(&std::path::absolute(path)?)?;
        let folder = Self::open(path)?;
        folder.handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => ClaimError::InUse,
            TryLockError::Error(error) => ClaimError::NoLocks(NoLocks(error)),
        })?;
        check_entries(path, &is_ours)?;
        // Until it is closed, anybody can still add to it. A volume of root's cannot be closed.
        if folder.handle.metadata()?.mode() & WRITABLE_BY_ALL != 0 && withhold(path, WRITABLE_BY_ALL).is_ok()
        {
            check_entries(path, &is_ours)?;
        }
        Ok((folder, parents))
    }
}

fn check_entries(dir: &Path, is_ours: impl Fn(&DirEntry) -> bool) -> Result<(), ClaimError> {
    for entry in fs::read_dir(dir)?.collect::<io::Result<Vec<_>>>()? {
        if entry.file_name() == "lost+found" || entry.file_name().to_string_lossy().starts_with(PROBE) {
            continue;
        }
        if !is_ours(&entry) {
            return Err(ClaimError::Foreign(entry.file_name()));
        }
        refuse_intruder(&entry.path())?;
    }
    Ok(())
}

/// The folders above a claimed one. A new folder outlives a power cut only once these have been synced.
#[derive(Debug)]
pub struct Parents(Vec<Folder>);

impl Parents {
    pub fn sync(&self) -> io::Result<()> {
        for parent in &self.0 {
            parent.sync()?;
        }
        Ok(())
    }
}

/// Creates `dir` if need be, and opens the parents that have yet to be synced.
fn create(dir: &Path) -> io::Result<Parents> {
    let missing = dir.ancestors().take_while(|path| !path.exists()).count();
    create_folder(dir, 0o755)?;
    let parents = dir.ancestors().skip(1).map(Folder::open);
    if missing > 0 {
        return parents.take(missing).collect::<io::Result<_>>().map(Parents);
    }
    // Whoever made it may have died before syncing. A mount point's parent is no concern of ours.
    let device = fs::metadata(dir)?.dev();
    let is_on_our_device = |parent: &Folder| parent.handle.metadata().is_ok_and(|it| it.dev() == device);
    Ok(Parents(parents.take(1).flatten().filter(is_on_our_device).collect()))
}
