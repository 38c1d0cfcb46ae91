//! A sign that a rank has been handed a slice, which shows while its process is paused and outlasts the worker's disk.
//!
//! It is a shared lock on one byte of each folder above the socket, which the kernel frees when the process, and those
//! that it has forked, have ended. Whoever can still reach the socket after a wipe, even from a container, shares one of
//! those folders with the worker. Anybody can take such a lock, so it may only make a worker wait.

use std::{
    collections::HashMap,
    fs::File,
    os::{
        fd::AsRawFd,
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::Path,
    sync::{Arc, Weak},
};

use reshuffle_wire::local::LocalRank;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

/// Each socket has so many bytes of a folder: one for every possible rank.
const SOCKET_BYTES: i64 = 1 << 32;

/// By device and inode. A process may read from thousands of workers, below the same few folders.
pub(crate) type OpenFolders = HashMap<(u64, u64), Weak<File>>;

/// Each folder, with the byte that is locked.
pub(crate) struct Mark(Vec<(Arc<File>, i64)>);

impl Mark {
    pub(crate) fn set(socket: &Path, rank: LocalRank, open: &mut OpenFolders) -> Self {
        // A wipe may delete the worker's own folder, so none of it is kept open, unless it is all that a container shares.
        let is_mount = |folder| {
            statx(CWD, folder, AtFlags::empty(), StatxFlags::empty())
                .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
        };
        Self(in_each_folder(socket, socket.parent().is_some_and(is_mount), |folder, first| {
            let known = open.entry(folder.metadata().map(|it| (it.dev(), it.ino())).ok()?).or_default();
            let (folder, byte) = (known.upgrade().unwrap_or_else(|| folder.into()), first + byte_of(rank));
            *known = Arc::downgrade(&folder);
            lock(&folder, libc::F_OFD_SETLK, libc::F_RDLCK, byte, 1).map(|_| (folder, byte))
        }))
    }

    /// Frees what no other of this process's marks has.
    pub(crate) fn clear(self, others: &[Self]) {
        for (folder, byte) in self.0 {
            if !others.iter().flat_map(|it| &it.0).any(|it| Arc::ptr_eq(&it.0, &folder) && it.1 == byte) {
                lock(&folder, libc::F_OFD_SETLK, libc::F_UNLCK, byte, 1);
            }
        }
    }
}

/// Whether a process lives that a worker at `socket` has handed a slice, as this rank or else as any.
pub fn is_marked(socket: &Path, rank: Option<LocalRank>) -> bool {
    let (offset, bytes) = rank.map_or((0, SOCKET_BYTES), |rank| (byte_of(rank), 1));
    let found = in_each_folder(socket, true, |folder, first| {
        lock(&folder, libc::F_OFD_GETLK, libc::F_WRLCK, first + offset, bytes)
    });
    // Where no folder takes locks, nothing shows that all trainers have gone.
    found.contains(&libc::F_RDLCK) || found.is_empty() && rank.is_none()
}

/// Gives each folder with the socket's first byte there. That goes by the path below it, which is the same in any mount.
fn in_each_folder<T>(
    socket: &Path,
    with_its_own: bool,
    mut visit: impl FnMut(File, i64) -> Option<T>,
) -> Vec<T> {
    let socket = socket.canonicalize().unwrap_or_else(|_| socket.into());
    let visit_at = |folder: &Path| {
        let hash = blake3::hash(socket.strip_prefix(folder).ok()?.as_os_str().as_bytes());
        let number = u32::from_le_bytes(*hash.as_bytes().first_chunk()?) >> 2;
        visit(File::open(folder).ok()?, i64::from(number) * SOCKET_BYTES)
    };
    socket.ancestors().skip(if with_its_own { 1 } else { 2 }).filter_map(visit_at).collect()
}

fn byte_of(LocalRank { index, of }: LocalRank) -> i64 {
    i64::from(of) << 16 | i64::from(index)
}

/// Returns the kind of lock that the call has set or found.
fn lock(folder: &File, command: i32, kind: i32, l_start: i64, l_len: i64) -> Option<i32> {
    let mut range =
        libc::flock { l_type: kind as i16, l_whence: libc::SEEK_SET as i16, l_start, l_len, l_pid: 0 };
    // SAFETY: these commands take a pointer to a `flock`, and keep none.
    (unsafe { libc::fcntl(folder.as_raw_fd(), command, &raw mut range) } == 0).then_some(range.l_type.into())
}
