//! Makes room when a write has found none. Only that shows a file server's quota, or a disk that fills faster than it is watched.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, ErrorKind, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use super::room::{self, BYTES_A_FREE_BYTE, MEASURE_AGAIN_AFTER, Mirrors};
use crate::{CorpusError, default_staging_root};

/// After that the disk's own counts decide again.
const FULL_DISK_LIMITS_FOR: Duration = Duration::from_secs(60);
/// Such a quota shows only when it is used up, which harms whatever else the user writes at that moment.
const QUOTA_LIMITS_FOR: Duration = Duration::from_secs(3600);

/// Each `--staging` that this process has used.
static ROOTS: Mutex<BTreeMap<PathBuf, Root>> = Mutex::new(BTreeMap::new());
/// How often room has been made.
static RELIEFS: AtomicU64 = AtomicU64::new(0);

#[derive(Default)]
struct Root {
    limit: Option<Limit>,
    drafts: Vec<Weak<Reservation>>,
}

struct Limit {
    most_bytes: u64,
    until: Instant,
    /// What mirrors took when they were measured, and what has been granted since.
    bytes: u64,
    measured_at: Instant,
}

/// The file of a mirror that is being written.
pub(super) struct Reservation {
    pub file: fs::File,
    pub is_given_up: AtomicBool,
}

/// The moment before a write. Of several threads that find no room together, only one makes some.
#[derive(Clone, Copy)]
pub(super) struct Attempt(u64);

impl Attempt {
    pub fn begin() -> Self {
        Self(RELIEFS.load(SeqCst))
    }

    /// Deletes a tenth of the mirrors on the disk of `path`, or twice as many for each earlier failure, and keeps them from
    /// growing back. Returns whether the write may now succeed.
    pub fn make_room(self, path: &Path, cause: &io::Error, failures: u32) -> bool {
        let lasts = match cause.kind() {
            ErrorKind::StorageFull => FULL_DISK_LIMITS_FOR,
            ErrorKind::QuotaExceeded => QUOTA_LIMITS_FOR,
            _ => return false,
        };
        let mut roots = ROOTS.lock().unwrap();
        if RELIEFS.load(SeqCst) != self.0 {
            return true;
        }
        roots.entry(default_staging_root()).or_default();
        let mut freed = 0;
        for (root, state) in roots.iter_mut().filter(|(root, _)| is_one_disk(root, path)) {
            let mirrors = Mirrors::under(root);
            let (bytes, now) = (mirrors.bytes, Instant::now());
            let part = bytes.div_ceil(BYTES_A_FREE_BYTE).saturating_mul(1 << failures.min(4));
            // On a disk whose counts tell the truth, the worker's room is free already.
            let for_the_worker = if lasts == QUOTA_LIMITS_FOR { room::lacked_by_the_worker(root) } else { 0 };
            let wanted = part.saturating_add(for_the_worker);
            let mut own = mirrors.delete(wanted);
            while own < wanted
                && let Some(draft) = state.drafts.pop()
            {
                own += draft.upgrade().map_or(0, |it| it.give_up());
            }
            let until = state.limit.as_ref().map_or(now, |it| it.until).max(now + lasts);
            let (most_bytes, bytes) = (bytes.saturating_sub(wanted), bytes.saturating_sub(own));
            state.limit = Some(Limit { most_bytes, until, bytes, measured_at: now });
            freed += own;
        }
        if freed > 0 {
            tracing::warn!("deleted {freed} bytes of a store's mirrors from the staging folder: {cause}");
            RELIEFS.fetch_add(1, SeqCst);
        }
        freed > 0
    }
}

impl Reservation {
    pub fn new(root: &Path, file: fs::File) -> Arc<Self> {
        let (reservation, mut roots) =
            (Arc::new(Self { file, is_given_up: false.into() }), ROOTS.lock().unwrap());
        let drafts = &mut roots.entry(root.into()).or_default().drafts;
        drafts.retain(|it| it.strong_count() > 0);
        drafts.push(Arc::downgrade(&reservation));
        reservation
    }

    /// Returns the bytes that this frees.
    fn give_up(&self) -> u64 {
        // One that is being finished has been marked by its writer.
        if self.is_given_up.swap(true, SeqCst) {
            return 0;
        }
        let bytes = self.file.metadata().map_or(0, |it| it.blocks() * 512);
        self.file.set_len(0).map_or(0, |()| bytes)
    }
}

/// Lets a [needed write](needed_write) delete the mirrors under this `--staging` too.
pub fn note_root(root: &Path) {
    ROOTS.lock().unwrap().entry(root.into()).or_default();
}

/// Counts so many more bytes of mirrors, unless a shortage has shown that they do not fit.
pub(super) fn grant(root: &Path, bytes: u64) -> bool {
    let mut roots = ROOTS.lock().unwrap();
    let limit = roots.get_mut(root).and_then(|it| it.limit.as_mut());
    let Some(limit) = limit.filter(|it| Instant::now() < it.until) else { return true };
    if limit.measured_at.elapsed() >= MEASURE_AGAIN_AFTER {
        (limit.bytes, limit.measured_at) = (Mirrors::under(root).bytes, Instant::now());
    }
    let total = Some(limit.bytes.saturating_add(bytes)).filter(|&it| it <= limit.most_bytes);
    total.map(|it| limit.bytes = it).is_some()
}

/// The volumes of one btrfs are devices of their own, and share its blocks.
fn is_one_disk(a: &Path, b: &Path) -> bool {
    let disk_of = |path: &Path| {
        let path = std::path::absolute(path).ok()?;
        let nearest = path.ancestors().find(|it| it.exists())?;
        let (metadata, kind) = (fs::metadata(nearest).ok()?, rustix::fs::statfs(nearest).ok()?);
        Some((metadata.dev(), (kind.f_type == libc::BTRFS_SUPER_MAGIC).then_some(kind.f_blocks)))
    };
    disk_of(a).zip(disk_of(b)).is_some_and(|(a, b)| a.0 == b.0 || a.1.is_some() && a.1 == b.1)
}

fn repeat<T, E>(
    mut write: impl FnMut() -> Result<T, E>,
    make_room: impl Fn(Attempt, &E, u32) -> bool,
) -> Result<T, E> {
    let mut failures = 0;
    loop {
        match (Attempt::begin(), write()) {
            (attempt, Err(error)) if make_room(attempt, &error, failures) => failures += 1,
            (_, outcome) => return outcome,
        }
    }
}

/// Repeats a write at `path` that a job cannot do without, for as long as deleting mirrors may help.
pub fn needed_write<T>(path: &Path, write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    repeat(write, |attempt, cause, failures| attempt.make_room(path, cause, failures))
}

/// Likewise, for work whose error says where it was writing.
pub fn needed_work<T>(work: impl FnMut() -> Result<T, CorpusError>) -> Result<T, CorpusError> {
    repeat(
        work,
        |attempt, error, failures| matches!(error, CorpusError::Write { path, cause } if attempt.make_room(path, cause, failures)),
    )
}

/// A file and its path, of which every write is [needed](needed_write).
pub struct NeededFile<'a>(pub &'a fs::File, pub &'a Path);

impl Write for NeededFile<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        needed_write(self.1, || self.0.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
