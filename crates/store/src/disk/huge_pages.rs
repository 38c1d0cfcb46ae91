//! Backing a file on tmpfs with huge pages.
//!
//! With pages of 4 KiB, half of the time of a read or a write goes into finding and locking them, and one core has to
//! reserve them all. `MADV_COLLAPSE` (Linux 6.1) gives a file huge pages however the tmpfs was mounted.

use std::{
    fs::File,
    io, mem,
    ops::Range,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    ptr,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use super::hints;

const HUGE_PAGE_BYTES: u64 = 2 << 20;
const MADV_COLLAPSE: libc::c_int = 25;
/// A smaller growth gets ordinary pages.
const LEAST_BYTES: u64 = 32 << 20;
/// Small pages are reserved faster than this. Huge ones are not if the kernel must compact memory, or wait for busy cores.
const LEAST_BYTES_PER_SECOND: f64 = 1.5e9;
const MAY_LAG_BY: Duration = Duration::from_millis(100);
/// While a step is mapped it counts as the worker's memory, which bounds the product of these two.
const STEP_BYTES: u64 = 4 << 20;
const MOST_THREADS: u64 = 2;
/// A huge page cannot be split while a read copies from it.
const SPLIT_TRIES: usize = 1000;
const SPLIT_AGAIN_AFTER: Duration = Duration::from_micros(200);

pub fn is_on_tmpfs(file: &File) -> bool {
    // SAFETY: zeroes are a valid `statfs`, and the call only fills it in.
    unsafe {
        let mut found: libc::statfs = mem::zeroed();
        libc::fstatfs(file.as_raw_fd(), &mut found) == 0 && found.f_type as i128 == libc::TMPFS_MAGIC as i128
    }
}

/// Lengthens the file over most of `bytes`, with huge pages for as long as the kernel has them at hand. The caller must then
/// reserve all of them. The file stays short of their end, so a worker that is killed here reserves again.
pub fn grow(file: &File, bytes: Range<u64>) {
    let (start, end) =
        (bytes.start.next_multiple_of(HUGE_PAGE_BYTES), (bytes.end - 1) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES);
    if end < start + LEAST_BYTES || file.set_len(end).is_err() {
        return;
    }
    let (next, began) = (AtomicU64::new(start), Instant::now());
    let take_steps = || {
        while let Some(offset) = Some(next.fetch_add(STEP_BYTES, Relaxed)).filter(|&offset| offset < end) {
            let outcome = collapse(file, offset..end.min(offset + STEP_BYTES));
            let due = MAY_LAG_BY + Duration::from_secs_f64((offset - start) as f64 / LEAST_BYTES_PER_SECOND);
            if outcome.is_err_and(|it| it.kind() != io::ErrorKind::WouldBlock) || began.elapsed() > due {
                next.store(end, Relaxed);
            }
        }
    };
    let cores = thread::available_parallelism().map_or(1, usize::from) as u64;
    thread::scope(|scope| {
        for _ in 1..MOST_THREADS.min(cores / 2) {
            _ = thread::Builder::new().spawn_scoped(scope, take_steps);
        }
        take_steps();
    });
}

/// Frees what a huge page still has beyond the end of a file that was just cut to `len`.
pub fn trim(file: &File, len: u64) {
    // SAFETY: the call touches no memory of ours.
    let end = len.next_multiple_of(unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64);
    let beyond = end..end.next_multiple_of(HUGE_PAGE_BYTES);
    let has_excess = |_: &_| !beyond.is_empty() && file.metadata().is_ok_and(|it| it.blocks() * 512 > end);
    for _ in (0..SPLIT_TRIES).take_while(has_excess) {
        thread::sleep(SPLIT_AGAIN_AFTER);
        hints::punch_hole(file, beyond.clone());
    }
}

/// `bytes` must be whole huge pages.
fn collapse(file: &File, bytes: Range<u64>) -> io::Result<()> {
    // The kernel collapses no range that is all hole.
    for offset in bytes.clone().step_by(HUGE_PAGE_BYTES as usize) {
        hints::allocate(file, offset..offset + 1)?;
    }
    let (len, alignment) = ((bytes.end - bytes.start) as usize, HUGE_PAGE_BYTES as usize);
    // SAFETY: the kernel chooses unused addresses, and the file is mapped within those. Nothing reads or writes there.
    unsafe {
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
        let room = libc::mmap(ptr::null_mut(), len + alignment, libc::PROT_NONE, flags, -1, 0);
        if room == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let (pages, flags) =
            (room.map_addr(|it| it.next_multiple_of(alignment)), libc::MAP_SHARED | libc::MAP_FIXED);
        let is_done = libc::mmap(pages, len, libc::PROT_READ, flags, file.as_raw_fd(), bytes.start as i64)
            == pages
            && libc::madvise(pages, len, MADV_COLLAPSE) == 0;
        let outcome = if is_done { Ok(()) } else { Err(io::Error::last_os_error()) };
        libc::munmap(room, len + alignment);
        outcome
    }
}
