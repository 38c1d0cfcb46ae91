//! A folder tree on a local or mounted disk, or one file there.

use std::{
    ffi::{OsStr, OsString},
    fs,
    io::{self, ErrorKind},
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use rayon::prelude::*;

use super::interface::{Companion, File, FileTime, Source, Stamp};
use crate::{
    Change, CorpusError, Location,
    error::shown,
    file_kind::{Sidecar, may_be_a_record, may_hold_many_samples},
    filter::Filter,
};

pub struct Folder {
    location: Location,
    /// Keys are relative to this.
    root: PathBuf,
    /// The file's name, if the corpus is one file and not all of `root`.
    only: Option<Vec<u8>>,
}

/// Opens a file for reading. A plain open of a FIFO would wait for a writer for ever. The flag does nothing to a regular file.
pub fn without_blocking() -> fs::OpenOptions {
    fs::File::options().read(true).custom_flags(libc::O_NONBLOCK | libc::O_NOCTTY).clone()
}

impl Folder {
    pub fn new(path: &Path) -> Result<Self, CorpusError> {
        let location = Location::Folder(path.into());
        let metadata = fs::metadata(path).map_err(|cause| match cause.kind() {
            ErrorKind::NotFound if path.as_os_str().as_bytes().contains(&b'*') => CorpusError::unusable(
                format!("corpus {}", shown(path)),
                "does not exist, and cannot be a glob",
                "name the folder, and leave other files out with --exclude GLOB",
            ),
            ErrorKind::NotFound => CorpusError::NoCorpus { corpus: shown(path) },
            _ => CorpusError::reading(path, cause),
        })?;
        match (path.parent(), path.file_name().map(OsStr::as_bytes)) {
            _ if metadata.is_dir() => Ok(Self { location, root: path.into(), only: None }),
            (Some(root), Some(name)) if metadata.is_file() && may_hold_many_samples(name) => {
                Ok(Self { location, root: root.into(), only: Some(name.into()) })
            }
            _ => Err(CorpusError::unusable(
                format!("corpus {}", shown(path)),
                "is neither a folder nor a file of many samples",
                "name the folder that holds the samples",
            )),
        }
    }

    /// The path is that one file if it has the file's name, and else the folder that holds it.
    pub fn missing(path: &Path, file: &[u8]) -> Self {
        let location = Location::Folder(path.into());
        match path.parent().filter(|_| path.file_name().is_some_and(|name| name.as_bytes() == file)) {
            Some(root) => Self { location, root: root.into(), only: Some(file.into()) },
            None => Self { location, root: path.into(), only: None },
        }
    }

    /// Compares the size but not the times, so that each sender may have its own copy of the corpus.
    fn open_checked(&self, file: &File) -> Result<fs::File, CorpusError> {
        if self.only.as_ref().is_some_and(|only| *only != file.path) {
            return Err(self.changed(&file.path, Change::Removed));
        }
        let failed = |cause| self.failure(file, cause);
        let opened = without_blocking().open(self.full_path(&file.path)).map_err(failed)?;
        let metadata = opened.metadata().map_err(failed)?;
        if !metadata.is_file() || metadata.len() > file.stamp.bytes {
            Err(self.changed(&file.path, Change::Modified))
        } else if metadata.len() < file.stamp.bytes {
            Err(self.changed(&file.path, Change::Truncated))
        } else {
            Ok(opened)
        }
    }

    fn failure(&self, file: &File, cause: io::Error) -> CorpusError {
        match cause.kind() {
            ErrorKind::NotFound | ErrorKind::NotADirectory => self.changed(&file.path, Change::Removed),
            ErrorKind::UnexpectedEof => self.changed(&file.path, Change::Truncated),
            _ => CorpusError::reading(&self.full_path(&file.path), cause),
        }
    }

    fn real_root(&self) -> Option<PathBuf> {
        Path::new(".").join(&self.root).canonicalize().ok()
    }

    fn full_path(&self, path: &[u8]) -> PathBuf {
        self.root.join(OsStr::from_bytes(path))
    }

    /// `above` holds the device and inode of each folder on the way here, and of those that hold them.
    fn walk(
        &self,
        path: Vec<u8>,
        above: &[(u64, u64)],
        filter: &Filter,
        found: &(dyn Fn(File) + Sync),
    ) -> Result<(), CorpusError> {
        let full_path = self.full_path(&path);
        let failed = |cause| CorpusError::reading(&full_path, cause);
        let metadata = fs::metadata(&full_path).map_err(|cause| match cause.kind() {
            ErrorKind::NotFound if full_path.is_symlink() => {
                let remedy = "restore its target, remove it, or leave it out with --exclude";
                CorpusError::unusable(shown(&full_path), "is a broken link", remedy)
            }
            _ => failed(cause),
        })?;
        let skip = |reason: &str| {
            if !filter.is_a_search() {
                tracing::warn!("skipping {}: {reason}", shown(&full_path));
            }
        };
        let identity = (metadata.dev(), metadata.ino());
        if metadata.is_file() {
            found(File { path, stamp: stamp(&metadata) });
        } else if !metadata.is_dir() {
            skip("a pipe, socket or device is not a sample");
        } else if above.contains(&identity) {
            skip("it links back to a folder that holds it");
        } else {
            let mut above = [above, &[identity]].concat();
            if path.is_empty() || full_path.is_symlink() {
                let real_path = full_path.canonicalize().map_err(failed)?;
                let holders = real_path.ancestors().filter_map(|folder| fs::metadata(folder).ok());
                above.extend(holders.map(|folder| (folder.dev(), folder.ino())));
            }
            let names = fs::read_dir(&full_path).map_err(failed)?.map(|entry| Ok(entry?.file_name()));
            let names: Vec<_> = names.collect::<io::Result<_>>().map_err(failed)?;
            let separator: &[u8] = if path.is_empty() { b"" } else { b"/" };
            names
                .into_par_iter()
                .map(|name| [&path, separator, name.as_bytes()].concat())
                .filter(|path| !filter.hides(path))
                .try_for_each(|path| {
                    // What is excluded is looked into only for a record, and may be unreadable.
                    let is_excluded = may_be_a_record(&path) && filter.matches(&path);
                    match self.walk(path, &above, filter, found) {
                        Err(error) if (is_excluded || filter.is_lenient()) && !error.is_transient() => Ok(()),
                        walked => walked,
                    }
                })?;
        }
        Ok(())
    }
}

/// `own` and the folders above it, each with the way back down.
fn enclosing(own: &Path, is_wanted: impl Fn(&Path) -> bool) -> Vec<(Box<dyn Source>, Vec<u8>)> {
    let with_source = |root: &Path| {
        let folder = Folder { location: Location::Folder(root.into()), root: root.into(), only: None };
        let way_down = own.strip_prefix(root).ok()?.join("").as_os_str().as_bytes().into();
        Some((Box::new(folder) as Box<dyn Source>, way_down))
    };
    own.ancestors().filter(|it| is_wanted(it)).filter_map(with_source).collect()
}

/// A file's size and times. The change time is there because tools that edit a file often put its modification time back.
fn stamp(metadata: &fs::Metadata) -> Stamp {
    let times = [metadata.mtime(), metadata.mtime_nsec(), metadata.ctime(), metadata.ctime_nsec()];
    let version = twox_hash::XxHash3_64::oneshot(times.map(i64::to_le_bytes).as_flattened());
    Stamp { bytes: metadata.len(), version: version.to_le_bytes().into() }
}

impl Source for Folder {
    fn location(&self) -> &Location {
        &self.location
    }

    fn list(&self, filter: &Filter, found: &(dyn Fn(File) + Sync)) -> Result<(), CorpusError> {
        self.walk(self.only.clone().unwrap_or_default(), &[], filter, found)
    }

    fn table_above(&self) -> Result<Option<(Sidecar, String)>, CorpusError> {
        let Some(root) = self.root.canonicalize().ok().filter(|_| self.only.is_none()) else {
            return Ok(None);
        };
        for folder in root.ancestors().skip(1) {
            for (log, usual_names) in Sidecar::LOG_FOLDERS {
                let path = folder.join(log);
                let names: Vec<OsString> = match fs::read_dir(&path)
                    .map_err(|cause| CorpusError::reading(&path, cause))
                {
                    Ok(entries) => entries.flatten().map(|entry| entry.file_name()).collect(),
                    Err(error) if error.is_transient() => return Err(error),
                    Err(_) => {
                        usual_names.iter().filter(|name| path.join(name).exists()).map(Into::into).collect()
                    }
                };
                let kind = |name| Some(Sidecar::of(Path::new(log).join(name).as_os_str().as_bytes())?.0);
                if let Some(log) = names.iter().filter_map(kind).find(|record| record.is_log()) {
                    return Ok(Some((log, shown(folder))));
                }
            }
        }
        Ok(None)
    }

    fn enclosing_folders(&self) -> Vec<(Box<dyn Source>, Vec<u8>)> {
        self.real_root().map_or_else(Vec::new, |own| enclosing(&own, |_| true))
    }

    fn folders_above_link(&self, path: &Path) -> Vec<(Box<dyn Source>, Vec<u8>)> {
        let Some(own) = self.real_root() else { return Vec::new() };
        let typed = if self.only.is_some() { path.parent() } else { Some(path) };
        let typed = typed.filter(|typed| typed.canonicalize().is_ok_and(|it| it == own));
        typed.filter(|typed| *typed != own).map_or_else(Vec::new, |typed| enclosing(typed, |it| it != typed))
    }

    fn linked_folder(&self, folder: &[u8]) -> Option<Vec<u8>> {
        let real = self.full_path(folder).canonicalize().ok()?;
        let inside = real.strip_prefix(self.real_root()?).ok()?.join("");
        Some(inside.as_os_str().as_bytes().to_vec()).filter(|inside| inside != folder)
    }

    fn is_a_whole_folder(&self) -> bool {
        self.only.is_none()
    }

    fn companion(&self, path: &[u8]) -> Result<Option<Companion>, CorpusError> {
        let full_path = self.full_path(path);
        let file = match fs::metadata(&full_path).map_err(|cause| CorpusError::reading(&full_path, cause)) {
            Ok(metadata) if metadata.is_file() => File { path: path.into(), stamp: stamp(&metadata) },
            Err(error) if error.is_transient() => return Err(error),
            _ => return Ok(None),
        };
        let source =
            Self { location: self.location.clone(), root: self.root.clone(), only: Some(path.into()) };
        Ok(Some((Box::new(source), file)))
    }

    fn read_at(&self, file: &File, offset: u64, into: &mut [u8]) -> Result<bool, CorpusError> {
        let opened = self.open_checked(file)?;
        opened.read_exact_at(into, offset).map_err(|cause| self.failure(file, cause))?;
        // Afterwards, since a write in place may come at any time.
        Ok(!file.stamp.version.is_empty() && opened.metadata().is_ok_and(|it| stamp(&it) == file.stamp))
    }

    fn open(&self, file: &File) -> Option<fs::File> {
        self.open_checked(file).ok()
    }

    /// The change time, since a copy or a move may keep the time of modification.
    fn written_at(&self, path: &[u8], by: FileTime) -> Result<SystemTime, CorpusError> {
        let path = self.full_path(path);
        let metadata = fs::metadata(&path).map_err(|cause| CorpusError::reading(&path, cause))?;
        Ok(match by {
            FileTime::Changed => {
                UNIX_EPOCH + Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32)
            }
            FileTime::Born => metadata.created().unwrap_or(UNIX_EPOCH),
            FileTime::Modified => metadata.modified().unwrap_or(UNIX_EPOCH),
        })
    }

    fn name(&self, path: &[u8]) -> String {
        shown(&self.full_path(path))
    }

    fn useful_concurrency(&self) -> usize {
        4
    }

    fn scan_bytes(&self) -> usize {
        512 << 10
    }
}
