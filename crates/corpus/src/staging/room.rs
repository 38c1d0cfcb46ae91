//! How much of a disk mirrors may take, and deleting those that are in the way.
//!
//! All mirrors under one `--staging` share the room. They may take a fifth of it, since nothing is known of who else needs
//! the disk. Under `reshuffle run` the worker's needs are known, and mirrors may take all but those and a tenth.
//! See journal/mirrors-that-give-way.md.

use std::{
    collections::BTreeMap,
    fs,
    io::ErrorKind,
    mem,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    sync::{Mutex, OnceLock},
    time::{Duration, Instant},
};

use reshuffle_folder::{belongs_to_another_user, refuse_planted};
use rustix::fs::{Access, StatVfs, access, fstatvfs};

use super::{
    allowance, contents,
    folder::{COPY_EXTENSION, MIRROR_EXTENSION, StagingFolder, as_a_stripe, entries, is_unfinished, root_of},
    shortage, users,
};

/// A disk whose worker is known keeps one byte in so many free. Mirrors are deleted once under half of that is left.
pub(super) const BYTES_A_FREE_BYTE: u64 = 10;
/// On any other disk, mirrors get one byte in so many. With the usual spare, all workers take three times the corpus.
const BYTES_A_MIRRORED_BYTE: u64 = 5;
/// The mirrors of smaller files could use up the inodes before the bytes, and so leave half of those.
pub(super) const SMALL_FILE_BYTES: u64 = 1 << 20;
pub(super) const MEASURE_AGAIN_AFTER: Duration = Duration::from_secs(60);

/// What this machine's worker has of one disk. Both are 0 if its folder is on another.
#[derive(Clone, Copy, Default)]
pub struct WorkerRoom {
    pub held_bytes: u64,
    /// What it may come to need on top.
    pub lacking_bytes: u64,
}

/// Takes an open folder on the disk.
type AskWorker = Box<dyn Fn(&fs::File) -> WorkerRoom + Send + Sync>;

static WORKER: OnceLock<AskWorker> = OnceLock::new();

/// Lets this process's mirrors take what the worker leaves. Some process on the machine must then keep calling
/// [`RoomKeeper::make_way`]. The first call counts.
pub fn mirror_beside(worker: impl Fn(&fs::File) -> WorkerRoom + Send + Sync + 'static) {
    _ = WORKER.set(Box::new(worker));
}

/// The disk's counts, with only its [allowance] as free, and the worker's room if that is known. The worker may reserve or free
/// much at any moment, so it is asked before and after the counts. Those bytes would otherwise count both as taken and as lacking.
fn look_at(disk: &fs::File) -> Option<(StatVfs, Option<WorkerRoom>)> {
    let ask = || WORKER.get().map(|ask| ask(disk));
    let (before, mut counts) = (ask(), fstatvfs(disk).ok()?);
    counts.f_bavail = allowance::free_bytes(disk, &counts) / counts.f_frsize.max(1);
    let after = ask();
    Some((counts, before.into_iter().chain(after).min_by_key(|it| it.lacking_bytes)))
}

/// What this machine's worker may yet need of the disk of `root`.
pub(super) fn lacked_by_the_worker(root: &Path) -> u64 {
    fs::File::open(root).ok().zip(WORKER.get()).map_or(0, |(disk, ask)| ask(&disk).lacking_bytes)
}

/// Watches the disk of one `--staging` for the worker.
pub struct RoomKeeper {
    root: PathBuf,
    /// The last listing of the mirrors, which is too costly to repeat at each look: its time, and the free bytes beyond the
    /// worker's need that call for another.
    listed: Option<(Instant, Option<u64>)>,
}

impl RoomKeeper {
    pub fn new(root: PathBuf) -> Self {
        shortage::note_root(&root);
        Self { root, listed: None }
    }

    /// Deletes mirrors if the disk is short of what the worker may need. Returns their bytes.
    pub fn make_way(&mut self) -> u64 {
        let Ok(disk) = fs::File::open(&self.root) else { return 0 };
        let look = || look_at(&disk).and_then(|(it, worker)| Some((it.f_bavail * it.f_frsize, worker?)));
        let Some((free, worker)) = look() else { return 0 };
        let is_short_of = |bytes: u64| free < worker.lacking_bytes.saturating_add(bytes);
        let stands = |(at, least): (Instant, Option<u64>)| {
            at.elapsed() < MEASURE_AGAIN_AFTER && !least.is_some_and(is_short_of)
        };
        if self.listed.is_some_and(stands) {
            return 0;
        }
        for folder in entries(&self.root).filter(|it| is_ours(it)) {
            StagingFolder::new(&folder).free_abandoned_room();
        }
        let mirrors = Mirrors::under(&self.root);
        let margin_with =
            |free: u64, worker: WorkerRoom| (free + mirrors.bytes + worker.held_bytes) / BYTES_A_FREE_BYTE;
        if mirrors.bytes > 0 && is_short_of(margin_with(free, worker) / 2) {
            allowance::bring_up_to_date(&disk);
        }
        let Some((free, worker)) = look() else { return 0 };
        let is_short_of = |bytes: u64| free < worker.lacking_bytes.saturating_add(bytes);
        let margin = margin_with(free, worker);
        let (is_short, has_none) = (is_short_of(margin / 2), mirrors.bytes == 0);
        let freed =
            if is_short { mirrors.delete(worker.lacking_bytes.saturating_add(margin) - free) } else { 0 };
        // No mirror is begun on a disk that is short.
        let is_hopeless = is_short && has_none;
        self.listed = Some((Instant::now(), (!is_hopeless).then_some(margin / 2)));
        freed
    }
}

/// The disk of some staging folders.
pub struct StagingDisk {
    /// An open folder on it.
    pub disk: fs::File,
    /// What the staged copies in those folders take.
    pub staged_bytes: u64,
    /// What is free, or is taken by mirrors or the worker.
    pub bytes: u64,
}

/// `None` if nothing can be staged in these folders. They have one root, and need not exist.
pub fn room_beside_staged_copies(folders: &[PathBuf]) -> Option<StagingDisk> {
    let root = std::path::absolute(root_of(folders.first()?)).ok()?;
    let nearest =
        root.ancestors().find(|it| it.exists()).filter(|it| access(*it, Access::WRITE_OK).is_ok())?;
    let disk = fs::File::open(nearest).ok()?;
    let worker = WORKER.get().map(|ask| ask(&disk)).unwrap_or_default();
    let staged_bytes = staged_copies(folders).map(|it| bytes_on_disk(&it)).sum();
    let bytes = free_bytes(&disk)? + Mirrors::under(&root).bytes + worker.held_bytes;
    Some(StagingDisk { disk, staged_bytes, bytes })
}

/// The bytes that the worker and the copies in these staging folders may take together, and an open folder on their disk.
pub fn room_for_copies(folders: &[PathBuf]) -> Option<(u64, fs::File)> {
    let StagingDisk { disk, staged_bytes, bytes } = room_beside_staged_copies(folders)?;
    let bytes = bytes + staged_bytes;
    Some((bytes - bytes / BYTES_A_FREE_BYTE, disk))
}

/// Deletes the staged copies in these folders for as long as the worker lacks room, and returns their bytes. The machine must
/// run no sender for them.
pub fn unstage_for_the_worker(folders: &[PathBuf]) -> u64 {
    let is_in_the_way = |copy: &PathBuf| {
        let Some((disk, ask)) = fs::File::open(copy).ok().zip(WORKER.get()) else { return false };
        free_bytes(&disk).is_some_and(|free| free < ask(&disk).lacking_bytes)
    };
    let delete = |copy: PathBuf| {
        let bytes = bytes_on_disk(&copy);
        fs::remove_file(&copy).map_or(0, |()| bytes)
    };
    staged_copies(folders).take_while(is_in_the_way).map(delete).sum()
}

/// Deletes all staged copies and mirrors in these folders, which this process has given up, once it writes no more there. A
/// folder that another process uses, on any machine, is left to that one. Returns whether there is such a folder.
pub fn delete_unused_copies(folders: &[PathBuf]) -> bool {
    let is_a_copy = |path: &PathBuf| {
        let is_staged = path.extension().is_some_and(|it| it == COPY_EXTENSION);
        is_staged || is_mirror(path) || is_unfinished(path) || contents::subjects(path).is_some()
    };
    let mut is_any_left = false;
    for folder in folders.iter().filter(|it| it.is_dir() && is_ours(it)) {
        users::give_up(folder);
        if users::is_in_use(folder) {
            is_any_left = true;
        } else {
            let _writers_have_ended = StagingFolder::new(folder).await_writers();
            entries(folder).filter(is_a_copy).for_each(|path| _ = fs::remove_file(path));
        }
    }
    is_any_left
}

/// Keeps other processes from deleting the copies in those of these folders that exist, until this one ends or gives them up.
pub fn claim_copies(folders: &[PathBuf]) {
    folders.iter().for_each(|folder| users::note_in_use(folder));
}

fn staged_copies(folders: &[PathBuf]) -> impl Iterator<Item = PathBuf> {
    let files = folders.iter().filter(|it| is_ours(it)).flat_map(|it| entries(it));
    files.filter(|path| path.extension().is_some_and(|it| it == COPY_EXTENSION))
}

fn bytes_on_disk(path: &Path) -> u64 {
    fs::symlink_metadata(path).map_or(0, |it| it.blocks() * 512)
}

/// Deletes so many bytes of mirrors under `root`, for something that a job cannot do without.
pub(super) fn make_way(root: &Path, bytes: u64) {
    Mirrors::under(root).delete(bytes);
}

/// Decides which mirrors may be made under one root.
pub(super) struct MirrorRoom {
    root: PathBuf,
    measured: Mutex<Option<Measured>>,
}

struct Measured {
    at: Instant,
    /// What is free, or is taken by mirrors or the worker.
    bytes: u64,
    /// The mirrors that no process uses.
    idle: Vec<Mirror>,
}

impl MirrorRoom {
    pub fn under(root: &Path) -> Self {
        Self { root: root.into(), measured: Mutex::default() }
    }

    /// Whether mirrors keep to their part of the disk, if they take so many bytes more. Other machines may write there too.
    pub fn fits(&self, bytes: u64) -> bool {
        let fits = |counts: &StatVfs, spared: u64, idle: &mut Vec<Mirror>| {
            let mut missing = spared.saturating_add(bytes).saturating_sub(counts.f_bavail * counts.f_frsize);
            while missing > 0
                && let Some(mirror) = idle.pop()
            {
                missing = missing.saturating_sub(mirror.delete());
            }
            missing == 0 && (bytes == 0 || bytes >= SMALL_FILE_BYTES || counts.f_favail >= counts.f_files / 2)
        };
        self.look(fits).unwrap_or(false) && (bytes == 0 || shortage::grant(&self.root, bytes))
    }

    pub fn bytes_left(&self) -> u64 {
        let left = |counts: &StatVfs, spared, idle: &mut Vec<Mirror>| {
            (counts.f_bavail * counts.f_frsize + idle.iter().map(|it| it.bytes).sum::<u64>())
                .saturating_sub(spared)
        };
        self.look(left).unwrap_or(0)
    }

    /// Gives `judge` the disk's counts, the bytes that mirrors must leave free, and the mirrors that no process uses.
    fn look<T>(&self, judge: impl FnOnce(&StatVfs, u64, &mut Vec<Mirror>) -> T) -> Option<T> {
        let disk =
            std::path::absolute(&self.root).ok()?.ancestors().find_map(|it| fs::File::open(it).ok())?;
        let mut measured = self.measured.lock().unwrap();
        let (counts, worker) = look_at(&disk)?;
        measured.take_if(|it| it.at.elapsed() >= MEASURE_AGAIN_AFTER);
        let measured = measured.get_or_insert_with(|| {
            let Mirrors { bytes, idle, .. } = Mirrors::under(&self.root);
            let others = counts.f_bavail * counts.f_frsize + worker.map_or(0, |it| it.held_bytes);
            Measured { at: Instant::now(), bytes: bytes + others, idle }
        });
        let spared = match worker {
            Some(worker) => worker.lacking_bytes.saturating_add(measured.bytes / BYTES_A_FREE_BYTE),
            None => measured.bytes - measured.bytes / BYTES_A_MIRRORED_BYTE,
        };
        Some(judge(&counts, spared, &mut measured.idle))
    }
}

struct Mirror {
    path: PathBuf,
    list: Option<PathBuf>,
    bytes: u64,
}

impl Mirror {
    /// Returns the bytes that this frees. Readers go to the store for a mirror that is gone.
    fn delete(&self) -> u64 {
        // Machines that share the disk may all be making room at once.
        let is_gone =
            fs::remove_file(&self.path).map_or_else(|it| it.kind() == ErrorKind::NotFound, |()| true);
        let freed = if is_gone { self.bytes } else { 0 };
        _ = self.list.as_ref().map(fs::remove_file);
        freed
    }
}

#[derive(Default)]
pub(super) struct Mirrors {
    /// With the copies that are being written.
    pub bytes: u64,
    idle: Vec<Mirror>,
    in_use: Vec<Mirror>,
}

impl Mirrors {
    pub fn under(root: &Path) -> Self {
        let mut all = Self::default();
        for folder in entries(root) {
            let (mut found, mut lists) = (Vec::new(), BTreeMap::new());
            for path in entries(&folder) {
                if is_mirror(&path) || is_unfinished(&path) {
                    let bytes = bytes_on_disk(&path);
                    all.bytes += bytes;
                    found.extend(is_mirror(&path).then_some((path, bytes)));
                } else if let Some((copy, _)) = contents::subjects(&path) {
                    lists.insert(copy, path);
                }
            }
            if found.is_empty() || !is_ours(&folder) {
                continue;
            }
            let is_idle = !users::may_be_in_use(&folder);
            let with_list = |(path, bytes)| Mirror { list: lists.remove(&path), path, bytes };
            if is_idle { &mut all.idle } else { &mut all.in_use }.extend(found.into_iter().map(with_list));
        }
        all
    }

    /// Begins with those that no process uses, and returns the bytes that it has freed.
    pub fn delete(mut self, bytes: u64) -> u64 {
        // Small ones go first, so that little more goes than is needed.
        self.in_use.sort_by_key(|mirror| mirror.bytes);
        let (mut freed, mut mirrors) = (0, self.idle.iter().chain(&self.in_use));
        while freed < bytes
            && let Some(mirror) = mirrors.next()
        {
            freed += mirror.delete();
        }
        freed
    }
}

pub(super) fn is_ours(folder: &Path) -> bool {
    refuse_planted(folder).is_ok() && !belongs_to_another_user(folder)
}

/// Goes by the whole name, since a user's own folders may lie under `--staging`.
pub(super) fn is_mirror(path: &Path) -> bool {
    let path = as_a_stripe(path).map_or(path.into(), |(whole, _)| whole);
    let stem = path.file_stem().unwrap_or_default().as_encoded_bytes();
    path.extension().is_some_and(|it| it == MIRROR_EXTENSION)
        && stem.len() == 32
        && stem.iter().all(u8::is_ascii_hexdigit)
}

/// The free bytes of the file system that holds `file`.
pub(super) fn free_bytes(file: &fs::File) -> Option<u64> {
    // The call goes through the C library, where the tests' disk can answer in its place.
    // SAFETY: the descriptor is open, and `statvfs` is plain numbers, for which zeros are valid.
    let counts = unsafe {
        let mut counts: libc::statvfs = mem::zeroed();
        (libc::fstatvfs(file.as_raw_fd(), &mut counts) == 0).then_some(counts)?
    };
    Some(counts.f_bavail.saturating_mul(counts.f_frsize))
}
