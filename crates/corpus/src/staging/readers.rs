//! Under which manifests the copies in a staging folder are being read, by processes on any machine.
//!
//! A reader has a shared lock on one byte of the folder, whose offset stands for its manifest. A network file system keeps
//! such a lock to one machine, so there a reader also renews a lease, whose name begins with that number.

use std::{
    fs,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, OnceLock, Weak},
};

use super::folder::{entries, has_lain_unchanged};
use crate::{
    Manifest,
    lock::{Lease, is_on_a_local_disk},
    parallel::unique_number,
};

const LEASE_EXTENSION: &str = "reader";

/// This process's own.
static MARKS: Mutex<Vec<Weak<ReaderMark>>> = Mutex::new(Vec::new());

/// Shows others, for as long as it lives, that a folder is read under a manifest.
pub struct ReaderMark {
    folder: PathBuf,
    number: u32,
    /// Absent until the folder exists.
    shown: OnceLock<(fs::File, Option<Lease>)>,
}

impl ReaderMark {
    pub fn new(folder: &Path, manifest: &Manifest) -> Arc<Self> {
        let mark =
            Arc::new(Self { folder: folder.into(), number: number_of(manifest), shown: OnceLock::new() });
        let mut marks = MARKS.lock().unwrap();
        marks.retain(|it| it.strong_count() > 0);
        marks.push(Arc::downgrade(&mark));
        drop(marks);
        mark.show();
        mark
    }

    fn show(&self) {
        let Some(Ok(file)) = self.folder.is_dir().then(|| fs::File::open(&self.folder)) else { return };
        self.shown.get_or_init(|| {
            let is_locked = lock_call(&file, libc::F_OFD_SETLK, libc::F_RDLCK, self.number, 1).is_some();
            let take_a_lease = || {
                let lapsed = leases(&self.folder).filter(|it| has_lain_unchanged(&it.0));
                lapsed.for_each(|it| _ = fs::remove_file(it.0));
                let name = format!("{:08x}{:016x}.{LEASE_EXTENSION}", self.number, unique_number());
                Lease::take_new(&self.folder.join(name)).ok()
            };
            let lease = (!is_locked || !is_on_a_local_disk(&file)).then(take_a_lease).flatten();
            (file, lease)
        });
    }
}

/// For a folder that may be new.
pub(super) fn show_marks_in(folder: &Path) {
    let marks = Vec::from_iter(MARKS.lock().unwrap().iter().filter_map(Weak::upgrade));
    marks.iter().filter(|it| it.folder == folder && it.shown.get().is_none()).for_each(|it| it.show());
}

/// If a process has left a lease, it takes as long to answer as that takes to lapse.
pub(super) fn is_read_under_another(folder: &Path, manifest: &Manifest) -> bool {
    let own = number_of(manifest);
    let is_locked = |file: fs::File| {
        // A length of 0 reaches to the end.
        [(0, own), (own + 1, 0)].into_iter().any(|(start, length)| {
            lock_call(&file, libc::F_OFD_GETLK, libc::F_WRLCK, start, length)
                .is_some_and(|found| found != libc::F_UNLCK)
        })
    };
    fs::File::open(folder).is_ok_and(is_locked)
        || Lease::is_any_renewed(|| leases(folder).filter(move |it| it.1 != own).map(|it| it.0))
}

/// It is never 0, and fits any offset.
fn number_of(manifest: &Manifest) -> u32 {
    let [a, b, c, d, ..] = manifest.whole().digest();
    (u32::from_le_bytes([a, b, c, d]) >> 2) + 1
}

/// Returns the kind of lock that the call has left in its argument, unless it has failed.
fn lock_call(file: &fs::File, call: i32, kind: i32, start: u32, length: u32) -> Option<i32> {
    // SAFETY: all of its fields are numbers.
    let mut lock: libc::flock = unsafe { std::mem::zeroed() };
    (lock.l_type, lock.l_start, lock.l_len) = (kind as _, start.into(), length.into());
    // SAFETY: the call touches only `lock`.
    (unsafe { libc::fcntl(file.as_raw_fd(), call, &mut lock) } == 0).then_some(lock.l_type.into())
}

/// Each with its manifest's number. It goes by the whole name, since a user's own folders may lie under `--staging`.
fn leases(folder: &Path) -> impl Iterator<Item = (PathBuf, u32)> + use<> {
    entries(folder).filter_map(|path| {
        let stem = path.file_name()?.to_str()?.strip_suffix(LEASE_EXTENSION)?.strip_suffix('.')?;
        let both = u128::from_str_radix(stem, 16).ok().filter(|_| stem.len() == 24)?;
        Some((path, (both >> 64) as u32))
    })
}
