//! Asking the page cache what it holds. Unlike a read that must not wait, this starts no read-ahead.

use std::{fs::File, os::fd::AsRawFd, ptr};

/// Whether the cache has the byte at each offset. Where the kernel will not tell, all count as cached.
pub fn are_cached(file: &File, offsets: &[u64]) -> Vec<bool> {
    // SAFETY: the call touches no memory of ours.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64;
    let pages = || offsets.iter().map(|offset| offset / page_bytes * page_bytes);
    let Some((first, last)) = pages().min().zip(pages().max()) else { return Vec::new() };
    let len = (last - first + 1) as usize;
    // SAFETY: the mapping is never read, and is gone before the block ends. Each call of `mincore` writes one byte.
    unsafe {
        let start =
            libc::mmap(ptr::null_mut(), len, libc::PROT_NONE, libc::MAP_SHARED, file.as_raw_fd(), first as _);
        if start == libc::MAP_FAILED {
            return vec![true; offsets.len()];
        }
        let is_cached = |page: u64| {
            let mut state = 1;
            libc::mincore(start.byte_add((page - first) as usize), 1, &raw mut state);
            state & 1 == 1
        };
        let answers = pages().map(is_cached).collect();
        libc::munmap(start, len);
        answers
    }
}
