//! Which staging folders are in use, by processes on any machine.
//!
//! A user holds a shared lock on the folder. A network file system keeps such a lock to the machine that took it, so there a
//! user also keeps renewing a lease of its own in the folder.

use std::{
    collections::BTreeMap,
    fs::{self, TryLockError},
    path::{Path, PathBuf},
    sync::Mutex,
};

use super::folder::{entries, has_lain_unchanged};
use crate::{
    lock::{Lease, is_on_a_local_disk},
    parallel::unique_number,
};

const LEASE_EXTENSION: &str = "user";

/// The folders that this process uses.
static IN_USE: Mutex<BTreeMap<PathBuf, (fs::File, Option<Lease>)>> = Mutex::new(BTreeMap::new());

/// Keeps other processes from deleting the folder's copies, until this one ends or gives the folder up. It does nothing to a
/// folder that is missing.
pub(super) fn note_in_use(folder: &Path) {
    let mut in_use = IN_USE.lock().unwrap();
    if !in_use.contains_key(folder)
        && let Ok(lock) = fs::File::open(folder)
    {
        let is_shown_to_all = lock.lock_shared().is_ok() && is_locked(folder) && is_on_a_local_disk(&lock);
        let take_a_lease = || {
            leases(folder).filter(|it| has_lain_unchanged(it)).for_each(|it| _ = fs::remove_file(it));
            Lease::take_new(&folder.join(format!("{:016x}.{LEASE_EXTENSION}", unique_number()))).ok()
        };
        in_use.insert(folder.into(), (lock, (!is_shown_to_all).then(take_a_lease).flatten()));
    }
}

pub(super) fn give_up(folder: &Path) {
    IN_USE.lock().unwrap().remove(folder);
}

/// Answers at once, and so counts a process that has ended on another machine for some minutes more.
pub(super) fn may_be_in_use(folder: &Path) -> bool {
    is_locked(folder) || leases(folder).any(|it| !has_lain_unchanged(&it))
}

/// If a process has left a lease, it takes as long to answer as that takes to lapse.
pub(super) fn is_in_use(folder: &Path) -> bool {
    is_locked(folder) || Lease::is_any_renewed(|| leases(folder))
}

fn is_locked(folder: &Path) -> bool {
    fs::File::open(folder).is_ok_and(|it| matches!(it.try_lock(), Err(TryLockError::WouldBlock)))
}

/// Goes by the whole name, since a user's own folders may lie under `--staging`.
fn leases(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    entries(folder).filter(|path| {
        let stem = path.file_stem().unwrap_or_default().as_encoded_bytes();
        path.extension().is_some_and(|it| it == LEASE_EXTENSION)
            && stem.len() == 16
            && stem.iter().all(u8::is_ascii_hexdigit)
    })
}
