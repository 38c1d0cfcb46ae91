//! The default ledger: a file in the master's folder. Its lock keeps a second master out of that folder only.

use std::{
    fs::{self, DirEntry},
    io,
    net::SocketAddr,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use reshuffle_folder::{ClaimError, Folder, avoiding_bad_sectors, is_bad_sector};
use reshuffle_master::Saved;
use reshuffle_wire::frame::Incarnation;

use super::{
    Storage,
    double_buffer::{self, DoubleBuffer, overwrite_padded},
    format::{self, Decoded, RecordError},
};

const RECORD: &str = "job.json";
const NEXT_RECORD: &str = "job.json.next";
const DAMAGED_RECORD: &str = "job.json.damaged";
const ADDRESS: &str = "master.address";
/// btrfs keeps a file of less than a block among its metadata, and needs a free block for each write to that.
const ADDRESS_BYTES: usize = 4096;
/// 0.2.0 may have left this. It means nothing now.
const CORPUS_IN_DOUBT: &str = "corpus.in-doubt";
const OWN_FILES: [&str; 5] = [RECORD, NEXT_RECORD, DAMAGED_RECORD, ADDRESS, CORPUS_IN_DOUBT];

#[derive(Clone)]
pub struct FileLedger {
    dir: PathBuf,
    /// Holds the folder's lock.
    files: Arc<DoubleBuffer>,
}

impl FileLedger {
    /// Locks the folder. Refuses one that is in use or holds someone else's files, and changes nothing in it.
    pub fn lock(dir: &Path) -> io::Result<Self> {
        let shown = dir.display();
        let is_ours = |entry: &DirEntry| OWN_FILES.iter().any(|own| entry.file_name() == *own);
        let locked_dir = Folder::claim(dir, is_ours).map_err(|error| match error {
            ClaimError::InUse => io::Error::other(format!(
                "another master is running in {shown}; stop it first, or use --etcd for standbys"
            )),
            ClaimError::Foreign(name) => io::Error::other(format!(
                "{shown} holds {name:?}, which is not a master's file; give --dir an empty folder"
            )),
            ClaimError::NoLocks(problem) => io::Error::other(format!("{shown} {problem}")),
            ClaimError::Unusable(error) => io::Error::new(
                error.kind(),
                format!(
                    "cannot use {shown} as the master's folder: {error}; give --dir one you can write to"
                ),
            ),
        })?;
        Ok(Self { dir: dir.into(), files: Arc::new(DoubleBuffer::new(locked_dir, RECORD, NEXT_RECORD)) })
    }

    /// Reads the record. A damaged one is set aside and counts as lost, since the workers can restore it.
    pub fn load(&self) -> io::Result<Option<Saved>> {
        match Self::read(&self.dir) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(%error, "the job record is damaged; restoring it from the workers");
                fs::rename(self.dir.join(RECORD), self.dir.join(DAMAGED_RECORD)).map(|()| None)
            }
            outcome => outcome,
        }
    }

    /// Reads the record without taking the lock. The error's kind is `InvalidData` if the record is damaged
    /// or on a bad sector, and `Unsupported` if it has another version.
    pub fn read(dir: &Path) -> io::Result<Option<Saved>> {
        let text = match double_buffer::read(&dir.join(RECORD)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(error) if is_bad_sector(&error) => {
                return Err(io::Error::new(io::ErrorKind::InvalidData, error));
            }
            text => text?,
        };
        format::decode(&text).and_then(Decoded::into_saved).map(Some).map_err(|error| match error {
            RecordError::Damaged(_) => io::Error::new(io::ErrorKind::InvalidData, error),
            RecordError::OtherVersion(_) => io::Error::new(io::ErrorKind::Unsupported, error),
        })
    }

    /// Writes the master's address in the folder, for commands that are given the folder. Nobody can dial
    /// 0.0.0.0, so this machine's name stands in for it. A second line tells this process from whoever has the port
    /// after it, and a third this folder from its copies.
    pub fn post_address(&self, address: SocketAddr, Incarnation(incarnation): Incarnation) -> io::Result<()> {
        let named = address.ip().is_unspecified().then(|| format!("{}:{}", host_name(), address.port()));
        let (address, folder) = (named.unwrap_or_else(|| address.to_string()), fs::metadata(&self.dir)?);
        let posted =
            format!("{address}\n{incarnation:08x}\n{} {} {}\n", folder.ino(), folder.dev(), host_name());
        let path = self.dir.join(ADDRESS);
        let write = || overwrite_padded(&path, posted.as_bytes(), ADDRESS_BYTES);
        // Synced only so that its block outlasts a power cut.
        avoiding_bad_sectors(&path, write).map(|file| _ = file.sync_data())
    }

    /// Absent in a copy of the folder, where that master does not run.
    pub fn posted_address(dir: &Path) -> Option<String> {
        let posted = posted_line(dir, 0).filter(|_| was_posted_in(dir) != Some(false))?;
        // Use loopback for this machine's own name, which need not resolve, least of all in a container.
        let own_port = posted.strip_prefix(&format!("{}:", host_name())).and_then(|it| it.parse().ok());
        Some(own_port.map_or(posted, |port| SocketAddr::new(crate::addresses::loopback(), port).to_string()))
    }

    pub fn posted_incarnation(dir: &Path) -> Option<Incarnation> {
        u32::from_str_radix(&posted_line(dir, 1)?, 16).ok().map(Incarnation)
    }

    /// Whether the folder that was locked has been deleted or moved, so that no save can succeed again.
    pub fn is_lost(&self) -> bool {
        self.files
            .folder
            .is_at(&self.dir)
            .map_or_else(|error| error.kind() == io::ErrorKind::NotFound, |is_at| !is_at)
    }

    /// On a full disk, the oldest figures and events make way for what was decided.
    fn replace(&self, mut saved: Saved) -> io::Result<()> {
        // The lock is on the folder, not its name. If the name now leads elsewhere, another master may be there.
        if !self.files.folder.is_at(&self.dir)? {
            return Err(io::Error::other("the folder was replaced under this master"));
        }
        let is_full =
            |it: &io::Error| matches!(it.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        loop {
            let text = format::json(&format::versioned(&saved));
            match self.files.replace(&text) {
                Err(error) if is_full(&error) && saved.logbook.forget_older_half() => {}
                outcome => return outcome,
            }
        }
    }
}

fn posted_line(dir: &Path, number: usize) -> Option<String> {
    fs::read_to_string(dir.join(ADDRESS)).ok()?.lines().nth(number).map(Into::into)
}

fn was_posted_in(dir: &Path) -> Option<bool> {
    let (line, folder) = (posted_line(dir, 2)?, fs::metadata(dir).ok()?);
    let [inode, device, host] = line.splitn(3, ' ').collect::<Vec<_>>()[..] else { return None };
    // A snapshot differs only in its device, but each machine has its own number for a shared file system.
    Some(inode == folder.ino().to_string() && (device == folder.dev().to_string() || host != host_name()))
}

fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

impl Storage for FileLedger {
    const IS_ETCD: bool = false;

    fn save(&mut self, saved: Saved) -> Result<(), String> {
        let failed =
            |error| format!("cannot save the job record in {}: {error}; check that disk", self.dir.display());
        self.replace(saved).map_err(failed)
    }
}

#[cfg(test)]
mod tests {
    use super::{format::tests::saved_at, *};

    #[test]
    fn a_master_whose_folder_was_replaced_cannot_overwrite_its_successor() {
        let scratch = tempfile::tempdir().unwrap();
        let dir = scratch.path().join("master");
        let mut old = FileLedger::lock(&dir).unwrap();
        old.save(saved_at(2, 1)).unwrap();
        fs::remove_dir_all(&dir).unwrap();
        FileLedger::lock(&dir).unwrap().save(saved_at(2, 2)).unwrap();
        assert!(old.save(saved_at(2, 1)).is_err());
        assert_eq!(FileLedger::read(&dir).unwrap(), Some(saved_at(2, 2)));
    }
}
