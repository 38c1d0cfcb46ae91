//! The files in a staging folder, and the lock under which they change.

use std::{
    fs::{self, TryLockError},
    io::{self, ErrorKind},
    ops::Range,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use reshuffle_folder::{
    belongs_to_another_user, create_folder, create_parents, no_follow, refuse_planted, withhold,
};
use rustc_hash::FxHashSet;

use super::{
    contents, readers,
    room::{self, MirrorRoom, free_bytes},
    shortage, users,
};
use crate::{
    CorpusError, Location,
    lock::Lock,
    manifest::{StagedCopy, StagedFile},
    parallel::unique_number,
    progress::ProgressMeter,
    source::File,
};

/// Whoever keeps samples erased in a folder has a shared lock on this file there.
const KEPT_ERASED: &str = "erased";
pub(super) const COPY_EXTENSION: &str = "samples";
pub(super) const MIRROR_EXTENSION: &str = "mirror";
const UNFINISHED_EXTENSION: &str = "unfinished";
/// Where locks cannot show that nobody is writing a copy, it must have lain unchanged for so long.
const ABANDONED_AFTER: Duration = Duration::from_secs(600);

pub struct StagingFolder {
    path: PathBuf,
    room: MirrorRoom,
}

/// Only one process or thread has this at a time, unless all have it [shared](StagingFolder::lock_shared).
pub struct LockedFolder<'a> {
    pub folder: &'a StagingFolder,
    lock: Lock,
}

impl StagingFolder {
    /// Touches nothing, since most corpora need no staging.
    pub fn new(path: &Path) -> Self {
        Self { path: path.into(), room: MirrorRoom::under(root_of(path)) }
    }

    pub fn path_of(&self, copy: &StagedCopy) -> PathBuf {
        self.path.join(format!("{:032x}.{COPY_EXTENSION}", u128::from_be_bytes(copy.hash)))
    }

    pub fn mirror_of(&self, file: &File) -> PathBuf {
        self.path.join(format!("{:032x}.{MIRROR_EXTENSION}", file.fingerprint()))
    }

    /// The mirror of a *stripe* is a sparse file that has only these `bytes`, where the original has them.
    pub fn stripe_of(&self, file: &File, bytes: &Range<u64>) -> PathBuf {
        if *bytes == (0..file.stamp.bytes) {
            return self.mirror_of(file);
        }
        self.path.join(format!(
            "{:032x}-{:x}-{:x}.{MIRROR_EXTENSION}",
            file.fingerprint(),
            bytes.start,
            bytes.end
        ))
    }

    /// Whether it has a mirror of this stripe, or of the whole file.
    pub fn has_mirror(&self, file: &File, bytes: &Range<u64>) -> bool {
        self.stripe_of(file, bytes).exists()
            || *bytes != (0..file.stamp.bytes) && self.mirror_of(file).exists()
    }

    pub(super) fn root(&self) -> &Path {
        root_of(&self.path)
    }

    /// Whether mirrors of so many more bytes fit into their part of the disk, together with those of all other corpora
    /// under the same `--staging`.
    pub fn has_room_for_mirrors(&self, bytes: u64) -> bool {
        self.room.fits(bytes)
    }

    /// The bytes that more mirrors could take. The folder need not exist.
    pub fn room_for_mirrors(&self) -> u64 {
        self.room.bytes_left()
    }

    /// Keeps its mirrors from being replaced by another job's.
    pub fn note_in_use(&self) {
        users::note_in_use(&self.path);
        readers::show_marks_in(&self.path);
        shortage::note_root(self.root());
    }

    /// Goes by the size. A sender checks each sample's hash as it reads, and never opens a copy that has none.
    pub fn holds(&self, copy: &StagedCopy) -> bool {
        copy.bytes == 0 || fs::metadata(self.path_of(copy)).is_ok_and(|metadata| metadata.len() == copy.bytes)
    }

    /// Whether zeros in its copies may be a running job's dropped samples, rather than damage.
    pub fn is_kept_erased(&self) -> bool {
        open_erasure_lock(&self.path, false)
            .is_ok_and(|lock| matches!(lock.try_lock(), Err(TryLockError::WouldBlock)))
    }

    /// Keeps other users from the samples, which earlier versions left open to them.
    pub fn close(&self) {
        // It may be missing, or lie on a disk that is only read.
        if refuse_planted(&self.path).is_ok() && !belongs_to_another_user(&self.path) {
            _ = withhold(&self.path, 0o077);
        }
    }

    /// Waits for whoever else is staging here, and clears away what a process that died left unfinished.
    pub fn lock(&self, corpus: &Location, meter: &ProgressMeter) -> Result<LockedFolder<'_>, CorpusError> {
        self.create(corpus)?;
        let lock = meter.lock(&self.lock_path()).map_err(CorpusError::writing(&self.path))?;
        let locked = LockedFolder { folder: self, lock };
        locked.remove_files(UNFINISHED_EXTENSION, |path| is_abandoned(path, &locked.lock));
        Ok(locked)
    }

    /// For making one copy, beside others who do so.
    pub fn lock_shared(&self, corpus: &Location) -> Result<LockedFolder<'_>, CorpusError> {
        self.create(corpus)?;
        let lock = Lock::shared(&self.lock_path());
        Ok(LockedFolder { folder: self, lock: lock.map_err(CorpusError::writing(&self.path))? })
    }

    /// Lets `delete` free room, unless somebody is staging here, who may be waiting for a store.
    pub fn tidy(&self, delete: impl FnOnce(&LockedFolder)) {
        let is_ours = self.path.is_dir() && room::is_ours(&self.path);
        if let Some(Ok(Some(lock))) = is_ours.then(|| Lock::if_free(&self.lock_path())) {
            let locked = LockedFolder { folder: self, lock };
            locked.remove_files(UNFINISHED_EXTENSION, |path| is_abandoned(path, &locked.lock));
            delete(&locked);
        }
    }

    /// Clears away what processes that died left unfinished, unless somebody is staging here.
    pub fn remove_abandoned(&self) -> io::Result<()> {
        let Some(lock) = Lock::if_free(&self.lock_path())? else { return Ok(()) };
        entries(&self.path)
            .filter(|it| is_unfinished(it) && is_abandoned(it, &lock))
            .try_for_each(fs::remove_file)
    }

    /// Frees the room that a killed process had reserved for mirrors. A folder in which nobody has staged is left alone.
    pub fn free_abandoned_room(&self) {
        if self.lock_path().exists() && entries(&self.path).any(|it| is_unfinished(&it)) {
            _ = self.remove_abandoned();
        }
    }

    /// Waits for whoever is staging here. Unlike [`Self::lock`], it does not note the folder as in use.
    pub(super) fn await_writers(&self) -> io::Result<Lock> {
        ProgressMeter::new(&|_| ()).lock(&self.lock_path())
    }

    fn lock_path(&self) -> PathBuf {
        self.path.join("lock")
    }

    fn create(&self, corpus: &Location) -> Result<(), CorpusError> {
        corpus.refuse_path_inside("the staging folder", &self.path)?;
        // Other users may keep their own folders beside this one.
        create_parents(&self.path)
            .and_then(|()| create_folder(&self.path, 0o700))
            .map_err(CorpusError::writing(&self.path))?;
        self.close();
        self.note_in_use();
        Ok(())
    }
}

impl LockedFolder<'_> {
    /// A new place at which to write a copy, until it is whole.
    pub fn unfinished_path(&self) -> PathBuf {
        self.folder.path.join(format!("{:016x}.{UNFINISHED_EXTENSION}", unique_number()))
    }

    /// Gives a copy its name, unless that could put erased samples back.
    pub fn put_in_place(&self, unfinished: &Path, path: &Path) -> io::Result<()> {
        let bytes = |path| fs::metadata(path).ok().map(|it| it.len());
        if bytes(path) == bytes(unfinished) && self.folder.is_kept_erased() {
            return fs::remove_file(unfinished);
        }
        fs::rename(unfinished, path)
    }

    /// Frees the room of copies that were made of an earlier state of the corpus.
    pub fn keep_only(&self, staged: &[StagedFile]) {
        let wanted: FxHashSet<_> = staged.iter().map(|staged| self.folder.path_of(&staged.copy)).collect();
        self.remove_files(COPY_EXTENSION, |path| !wanted.contains(path));
        self.remove_lists_of_no_copy();
    }

    /// A list is there a moment before its copy, so a new one stays while others may be staging.
    fn remove_lists_of_no_copy(&self) {
        self.remove_files(contents::EXTENSION, |path| {
            contents::subjects(path).is_some_and(|(copy, _)| !copy.exists()) && is_abandoned(path, &self.lock)
        });
    }

    pub fn remove_if_older<'f>(&self, staged: impl Iterator<Item = &'f StagedFile>, than: SystemTime) {
        for path in staged.map(|staged| self.folder.path_of(&staged.copy)) {
            if fs::metadata(&path).and_then(|it| it.modified()).is_ok_and(|at| at < than) {
                _ = fs::remove_file(path);
            }
        }
    }

    /// As [`Self::keep_only`], and also for mirrors.
    pub fn keep_only_copies_of<'f>(&self, staged: &[StagedFile], files: impl Iterator<Item = &'f File>) {
        let wanted: FxHashSet<_> = files.map(|file| self.folder.mirror_of(file)).collect();
        self.remove_files(MIRROR_EXTENSION, |path| {
            !wanted.contains(&as_a_stripe(path).map_or(path.into(), |it| it.0))
        });
        self.keep_only(staged);
    }

    pub fn check_room(&self, bytes: u64) -> Result<(), CorpusError> {
        match free_bytes(&self.lock.file) {
            Some(free) if free < bytes => {
                Err(self.no_room(format!("it takes {bytes} bytes more, and {free} are free")))
            }
            _ => Ok(()),
        }
    }

    /// Deletes as many mirrors as keep so many bytes from fitting.
    pub fn make_way(&self, bytes: u64) {
        room::make_way(
            root_of(&self.folder.path),
            bytes.saturating_sub(free_bytes(&self.lock.file).unwrap_or(bytes)),
        );
    }

    /// The error for a write that failed while the file `name` was being staged.
    pub fn write_error(&self, name: &str, cause: io::Error) -> CorpusError {
        match cause.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => self.no_room(
                format!("{name} did not fit ({cause}), and text takes about 1.4 times its compressed size"),
            ),
            _ => CorpusError::writing(&self.folder.path)(cause),
        }
    }

    pub fn no_room(&self, shortage: String) -> CorpusError {
        CorpusError::NoRoomToStage { folder: self.folder.path.clone(), shortage }
    }

    /// A file that cannot be removed costs only its room.
    fn remove_files(&self, extension: &str, is_unwanted: impl Fn(&Path) -> bool) {
        for path in entries(&self.folder.path) {
            if path.extension().is_some_and(|found| found == extension) && is_unwanted(&path) {
                _ = fs::remove_file(path);
            }
        }
    }
}

/// Whether nobody is still writing this unfinished copy, as far as a holder of `lock` can tell.
fn is_abandoned(path: &Path, lock: &Lock) -> bool {
    lock.excludes_sharers || has_lain_unchanged(path)
}

pub(super) fn has_lain_unchanged(path: &Path) -> bool {
    let age = || fs::metadata(path).ok()?.modified().ok()?.elapsed().ok();
    age() >= Some(ABANDONED_AFTER)
}

/// Goes only by a name that [`LockedFolder::unfinished_path`] gives, since a user's own folders may lie under `--staging`.
/// Release 0.2.0 gave 32 digits.
pub(super) fn is_unfinished(path: &Path) -> bool {
    let stem = path.file_stem().unwrap_or_default().as_encoded_bytes();
    path.extension().is_some_and(|it| it == UNFINISHED_EXTENSION)
        && matches!(stem.len(), 16 | 32)
        && stem.iter().all(u8::is_ascii_hexdigit)
}

/// If the path is that of a stripe's mirror, the one that the whole file's would have, and the stripe's bytes.
pub(super) fn as_a_stripe(path: &Path) -> Option<(PathBuf, Range<u64>)> {
    let stem = path.file_name()?.to_str()?.strip_suffix(MIRROR_EXTENSION)?.strip_suffix('.')?;
    let (whole, (start, end)) =
        stem.split_once('-').and_then(|(whole, it)| Some((whole, it.split_once('-')?)))?;
    let bytes = u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?;
    Some((path.with_file_name(format!("{whole}.{MIRROR_EXTENSION}")), bytes))
}

pub(super) fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// For those to whom a failed listing must not look empty. A folder that is missing, or closed to this user, has no copy of ours.
pub(super) fn all_entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    use ErrorKind::{NotADirectory, NotFound, PermissionDenied};
    match fs::read_dir(folder) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | PermissionDenied) => Ok(Vec::new()),
        listing => listing?.map(|entry| Ok(entry?.path())).collect(),
    }
}

pub(super) fn root_of(folder: &Path) -> &Path {
    folder.parent().filter(|root| !root.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

pub(super) fn open_erasure_lock(folder: &Path, create: bool) -> io::Result<fs::File> {
    no_follow().read(true).write(true).create(create).truncate(false).open(folder.join(KEPT_ERASED))
}
