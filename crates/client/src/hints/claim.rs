//! Keeps a machine's trainers from hinting at the same positions at once.
//!
//! A claim is a POSIX lock on the list's file, with one byte for each position. Such a lock ends with its process,
//! and a forked child does not inherit it. Two processes that race may both get a claim, which costs only time.

use std::{
    mem,
    ops::Range,
    os::fd::{AsRawFd, BorrowedFd},
};

pub(super) struct Claim<'a> {
    list: Option<BorrowedFd<'a>>,
    positions: Range<usize>,
}

impl<'a> Claim<'a> {
    /// Absent while another process has claimed any of the positions, which must not be empty.
    pub fn take(list: Option<BorrowedFd<'a>>, positions: Range<usize>) -> Option<Self> {
        let claim = Self { list, positions };
        // The descriptor is read-only, so it can take only shared locks. It can still ask about an exclusive one.
        let is_free = claim.control(libc::F_GETLK, libc::F_WRLCK) != libc::F_RDLCK;
        is_free.then_some(claim).inspect(|it| _ = it.control(libc::F_SETLK, libc::F_RDLCK))
    }

    /// Returns the kind of lock that the call leaves in its argument.
    fn control(&self, command: libc::c_int, kind: libc::c_int) -> libc::c_int {
        // SAFETY: zeroes are a valid lock.
        let mut lock: libc::flock = unsafe { mem::zeroed() };
        (lock.l_type, lock.l_start, lock.l_len) =
            (kind as _, self.positions.start as _, self.positions.len() as _);
        if let Some(list) = self.list {
            // SAFETY: the descriptor is open, and both commands take a pointer to a lock.
            unsafe { libc::fcntl(list.as_raw_fd(), command, &mut lock) };
        }
        lock.l_type.into()
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.control(libc::F_SETLK, libc::F_UNLCK);
    }
}
