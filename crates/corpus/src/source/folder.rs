//! A folder tree on a local or mounted disk, or one file there.

use std::{
    collections::BTreeSet,
    ffi::{OsStr, OsString},
    fs,
    io::{self, ErrorKind},
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use rayon::prelude::*;

use super::{
    file_times::FileTimes,
    interface::{Companion, File, FileTime, Source},
};
use crate::{
    Change, CorpusError, Location,
    doubt::Doubt,
    error::shown,
    file_kind::{Sidecar, may_be_a_record, may_hold_many_samples},
    filter::Filter,
    mount::without_blocking,
};

pub struct Folder {
    location: Location,
    /// Keys are relative to this.
    root: PathBuf,
    /// The file's name, if the corpus is one file and not all of `root`.
    only: Option<Vec<u8>>,
    times: Arc<FileTimes>,
    denial: OnceLock<Doubt>,
}

/// A folder on the way to a file, or one that holds such a folder.
#[derive(Clone)]
struct Visited {
    /// The device and the inode.
    identity: (u64, u64),
    /// A path with no links.
    real_path: Arc<Path>,
}

impl Visited {
    /// Inode numbers alone do not show this, since they repeat on a mount that joins several disks. Nor do paths, since
    /// a folder can be mounted inside itself.
    fn is_the_same_as(&self, other: &Self) -> bool {
        let names = |folder: &Self| names_in(&folder.real_path).ok().map(BTreeSet::from_iter);
        self.real_path == other.real_path
            || self.identity == other.identity && names(self).is_some_and(|own| Some(own) == names(other))
    }
}

fn names_in(folder: &Path) -> io::Result<Vec<OsString>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect()
}

impl Folder {
    fn at(location: Location, root: &Path, only: Option<&[u8]>) -> Self {
        Self {
            location,
            root: root.into(),
            only: only.map(Vec::from),
            times: Arc::default(),
            denial: OnceLock::new(),
        }
    }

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
            _ if metadata.is_dir() => Ok(Self::at(location, path, None)),
            (Some(root), Some(name)) if metadata.is_file() && may_hold_many_samples(name) => {
                Ok(Self::at(location, root, Some(name)))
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
            Some(root) => Self::at(location, root, Some(file)),
            None => Self::at(location, path, None),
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

    /// `above` has each folder on the way here, and those that hold them. The last one holds `path` itself.
    fn walk(
        &self,
        path: Vec<u8>,
        above: &[Visited],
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
        if metadata.is_file() {
            found(File { path, stamp: self.times.stamp(&full_path, &metadata) });
            return Ok(());
        } else if !metadata.is_dir() {
            skip("a pipe, socket or device is not a sample");
            return Ok(());
        }
        let parent = above.last().filter(|_| !full_path.is_symlink());
        let real_path = match parent.zip(full_path.file_name()) {
            Some((parent, name)) => parent.real_path.join(name),
            None => full_path.canonicalize().map_err(failed)?,
        };
        let own = Visited { identity: (metadata.dev(), metadata.ino()), real_path: real_path.into() };
        if above.iter().any(|folder| folder.is_the_same_as(&own)) {
            skip("it links back to a folder that holds it");
            return Ok(());
        }
        let mut above = above.to_vec();
        if parent.is_none() {
            above.extend(own.real_path.ancestors().skip(1).filter_map(|folder| {
                let metadata = fs::metadata(folder).ok()?;
                Some(Visited { identity: (metadata.dev(), metadata.ino()), real_path: folder.into() })
            }));
        }
        above.push(own);
        let separator: &[u8] = if path.is_empty() { b"" } else { b"/" };
        names_in(&full_path)
            .map_err(failed)?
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
            })
    }
}

/// `own` and the folders above it, each with the way back down.
fn enclosing(own: &Path, is_wanted: impl Fn(&Path) -> bool) -> Vec<(Box<dyn Source>, Vec<u8>)> {
    let with_source = |root: &Path| {
        let folder = Folder::at(Location::Folder(root.into()), root, None);
        let way_down = own.strip_prefix(root).ok()?.join("").as_os_str().as_bytes().into();
        Some((Box::new(folder) as Box<dyn Source>, way_down))
    };
    own.ancestors().filter(|it| is_wanted(it)).filter_map(with_source).collect()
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
        let mut denial = None;
        for folder in root.ancestors().skip(1) {
            for (log, usual_names) in Sidecar::LOG_FOLDERS {
                let path = folder.join(log);
                let names: Vec<OsString> = match fs::read_dir(&path)
                    .map_err(|cause| CorpusError::reading(&path, cause))
                {
                    Ok(entries) => entries.flatten().map(|entry| entry.file_name()).collect(),
                    Err(error) if error.is_transient() => return Err(error),
                    Err(error) => {
                        // A catalogue gives a log's files random names, so the usual ones prove only a table.
                        if Doubt::of_a_denial(&error).is_some() {
                            denial = Some(error);
                        }
                        usual_names.iter().filter(|name| path.join(name).exists()).map(Into::into).collect()
                    }
                };
                let kind = |name| Some(Sidecar::of(Path::new(log).join(name).as_os_str().as_bytes())?.0);
                if let Some(log) = names.iter().filter_map(kind).find(|record| record.is_log()) {
                    return Ok(Some((log, shown(folder))));
                }
            }
        }
        denial.map_or(Ok(None), Err)
    }

    fn note_a_denial(&self, doubt: Doubt) {
        _ = self.denial.set(doubt);
    }

    fn unanswered(&self) -> Option<Doubt> {
        self.denial.get().cloned()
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
            Ok(metadata) if metadata.is_file() => {
                File { path: path.into(), stamp: self.times.stamp(&full_path, &metadata) }
            }
            Err(error) if error.is_transient() => return Err(error),
            _ => return Ok(None),
        };
        let source =
            Self { times: self.times.clone(), ..Self::at(self.location.clone(), &self.root, Some(path)) };
        Ok(Some((Box::new(source), file)))
    }

    fn read_at(&self, file: &File, offset: u64, into: &mut [u8]) -> Result<bool, CorpusError> {
        let opened = self.open_checked(file)?;
        opened.read_exact_at(into, offset).map_err(|cause| self.failure(file, cause))?;
        // Afterwards, since a write in place may come at any time.
        let is_as_listed = |now| self.times.stamp(&self.full_path(&file.path), &now) == file.stamp;
        Ok(!file.stamp.version.is_empty() && opened.metadata().is_ok_and(is_as_listed))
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

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    #[test]
    fn a_folder_or_a_link_with_the_inode_number_of_one_above_is_listed() {
        let dir = tempfile::tempdir().unwrap();
        let root = dir.path().canonicalize().unwrap();
        fs::create_dir(root.join("disk")).unwrap();
        fs::write(root.join("disk/a.jpg"), "a").unwrap();
        std::os::unix::fs::symlink("disk", root.join("link")).unwrap();
        let inner = fs::metadata(root.join("disk")).unwrap();
        let above = [Visited { identity: (inner.dev(), inner.ino()), real_path: root.clone().into() }];
        let (folder, found) = (Folder::new(&root).unwrap(), Mutex::new(Vec::new()));
        for path in ["disk", "link"] {
            let note = |file: File| found.lock().unwrap().push(file.path);
            folder.walk(path.into(), &above, &Filter::search_of_everything(), &note).unwrap();
        }
        assert_eq!(found.into_inner().unwrap(), [b"disk/a.jpg", b"link/a.jpg"]);
    }
}
