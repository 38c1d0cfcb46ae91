//! A real disk: one folder, locked for as long as its worker lives.

use std::{
    fs::{self, DirEntry},
    io::{self, Read},
    ops::Range,
    path::{Path, PathBuf},
};

use reshuffle_folder::{ClaimError, Folder, Parents, overwrite};

use super::{Disk, File, synced_file::SyncedFile};
use crate::OpenError;

// The prefix keeps somebody's own `data` or `index` from passing for ours.
const DATA: &str = "reshuffle.data";
const INDEX: &str = "reshuffle.index";
const HEADER: &str = "reshuffle.header";
const NEXT_HEADER: &str = "reshuffle.header.next";
const OWN_FILES: [&str; 4] = [DATA, INDEX, HEADER, NEXT_HEADER];

#[derive(Debug)]
pub struct FolderDisk {
    dir: PathBuf,
    locked_dir: Folder,
    files: [SyncedFile; 2],
    /// The next sync covers these, and the names in the folder if they have changed.
    unsynced_parents: Option<Parents>,
}

impl FolderDisk {
    /// The names of the two files that the worker itself keeps beside the store.
    pub const SOCKET: &str = "worker.sock";
    pub const LEASE: &str = "lease";

    /// Creates the folder if need be. Refuses, touching nothing, one that is in use or is not a worker's.
    /// Writes and syncs nothing, so that a disk which fails those can still be opened and waited for.
    pub fn open(dir: &Path) -> Result<Self, OpenError> {
        let unusable = |source| OpenError::Folder { dir: dir.to_owned(), source };
        let (locked_dir, parents) =
            Folder::claim_unsynced(dir, is_a_workers).map_err(|error| match error {
                ClaimError::InUse => OpenError::InUse(dir.into()),
                ClaimError::Foreign(entry) => OpenError::ForeignFile { dir: dir.into(), entry: entry.into() },
                ClaimError::Unusable(source) => unusable(source),
            })?;
        let dir = dir.canonicalize().map_err(unusable)?;
        let open = |name| SyncedFile::open(&dir.join(name)).map_err(unusable);
        let files = [open(DATA)?, open(INDEX)?];
        Ok(Self { dir, locked_dir, files, unsynced_parents: Some(parents) })
    }

    fn sync_names(&mut self) -> io::Result<()> {
        self.unsynced_parents.iter().try_for_each(Parents::sync)?;
        self.locked_dir.sync_if_due()?;
        self.unsynced_parents = None;
        Ok(())
    }

    pub fn index_path(&self) -> PathBuf {
        self.dir.join(INDEX)
    }

    /// The absolute path of the file that trainers read.
    pub fn data_path(&self) -> PathBuf {
        self.dir.join(DATA)
    }
}

impl Disk for FolderDisk {
    fn len(&self, file: File) -> io::Result<u64> {
        self.files[file as usize].len()
    }

    fn read_at(&self, file: File, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.files[file as usize].read_at(offset, into)
    }

    fn write_at(&mut self, file: File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.files[file as usize].write_at(offset, bytes)
    }

    fn set_len(&mut self, file: File, len: u64) -> io::Result<()> {
        self.files[file as usize].set_len(len)
    }

    fn sync(&mut self, file: File) -> io::Result<()> {
        self.files[file as usize].sync()?;
        self.sync_names()
    }

    fn publish(&mut self, file: File) {
        self.files[file as usize].write_gathered();
    }

    fn start_writeback(&mut self, file: File, bytes: Range<u64>) {
        self.files[file as usize].start_writeback(bytes);
    }

    fn drop_cache(&mut self, file: File) {
        self.files[file as usize].drop_cache();
    }

    fn free_bytes(&self) -> Option<u64> {
        self.files[File::Data as usize].free_bytes()
    }

    fn read_header(&self, limit: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        match fs::File::open(self.dir.join(HEADER)) {
            Ok(file) => file.take(limit as u64).read_to_end(&mut bytes).map(|_| bytes),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(bytes),
            Err(error) => Err(error),
        }
    }

    /// Two files take turns, so that a full disk does not leave a stale header.
    fn replace_header(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.sync_names()?;
        let (next, header) = (self.dir.join(NEXT_HEADER), self.dir.join(HEADER));
        self.locked_dir.take_turns(&header, &next, || overwrite(&next, bytes)?.sync_data())
    }
}

fn is_a_workers(entry: &DirEntry) -> bool {
    let among = |names: &[&str]| names.iter().any(|known| entry.file_name() == *known);
    // A link under one of our names would lead our writes into somebody's file.
    among(&[FolderDisk::SOCKET, FolderDisk::LEASE])
        || (among(&OWN_FILES) && entry.file_type().is_ok_and(|kind| kind.is_file()))
}
