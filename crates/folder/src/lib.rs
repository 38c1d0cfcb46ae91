//! Folders that are held open: a job's, a master's and a worker's.

mod turns;

use std::{
    ffi::OsString,
    fs::{self, DirEntry, File, TryLockError},
    io,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    sync::atomic::AtomicBool,
};

pub use self::turns::overwrite;

#[derive(Debug)]
pub struct Folder {
    handle: File,
    /// False at first, since the last process may have died just after an exchange.
    names_are_synced: AtomicBool,
}

#[derive(Debug)]
pub enum ClaimError {
    InUse,
    /// The name of an entry that is somebody else's.
    Foreign(OsString),
    Unusable(io::Error),
}

impl From<io::Error> for ClaimError {
    fn from(error: io::Error) -> Self {
        Self::Unusable(error)
    }
}

impl Folder {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { handle: File::open(path)?, names_are_synced: AtomicBool::new(false) })
    }

    /// Creates the folder if need be. Refuses, touching nothing, one that is in use or holds someone's files.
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
            TryLockError::Error(error) => error.into(),
        })?;
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            if entry.file_name() != "lost+found" && !is_ours(&entry) {
                return Err(ClaimError::Foreign(entry.file_name()));
            }
        }
        Ok((folder, parents))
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

    /// Makes the names in it durable.
    pub fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }
}

/// A new folder outlives a power cut only once these have been synced.
#[derive(Debug)]
pub struct Parents(Vec<Folder>);

impl Parents {
    pub fn sync(&self) -> io::Result<()> {
        self.0.iter().try_for_each(Folder::sync)
    }
}

fn create(dir: &Path) -> io::Result<Parents> {
    let missing = dir.ancestors().take_while(|path| !path.exists()).count();
    fs::create_dir_all(dir)?;
    let parents = dir.ancestors().skip(1).map(Folder::open);
    if missing > 0 {
        return parents.take(missing).collect::<io::Result<_>>().map(Parents);
    }
    // Whoever made it may have died before syncing. A mount point's parent is no concern of ours.
    let device = fs::metadata(dir)?.dev();
    let is_on_our_device = |parent: &Folder| parent.handle.metadata().is_ok_and(|it| it.dev() == device);
    Ok(Parents(parents.take(1).flatten().filter(is_on_our_device).collect()))
}
