//! The system calls that the standard library lacks. Outside Linux the hints among them do nothing.

use std::{mem, os::fd::AsRawFd};

pub(super) use self::system::{allocate, reload, start_writeback};

/// The room on the file system of an open file or folder, if that keeps count.
#[allow(clippy::useless_conversion, reason = "the counts are narrower on some systems")]
pub fn free_bytes(open: &impl AsRawFd) -> Option<u64> {
    // Through the C library, where the tests' disk can answer in its place.
    // SAFETY: zeroes are valid counts, and the call only fills them in.
    let counts = unsafe {
        let mut counts: libc::statvfs = mem::zeroed();
        (libc::fstatvfs(open.as_raw_fd(), &mut counts) == 0).then_some(counts)?
    };
    (counts.f_blocks > 0).then(|| u64::from(counts.f_bavail).saturating_mul(counts.f_frsize.into()))
}

#[cfg(target_os = "linux")]
mod system {
    use std::{fs::File, io, ops::Range, os::fd::AsRawFd};

    /// The kernel caches a file in aligned pieces of up to the last of these sizes, and drops none that a range
    /// covers only in part.
    const FOLIO_BYTES: [u64; 4] = [16 << 10, 128 << 10, 512 << 10, 2 << 20];

    /// Where the file system cannot set room aside, the caller's file is left with a gap.
    pub fn allocate(file: &File, bytes: Range<u64>) -> io::Result<()> {
        let (offset, len) = signed(bytes);
        // SAFETY: the descriptor is open, and the call touches no memory of ours.
        let failed = unsafe { libc::fallocate(file.as_raw_fd(), 0, offset, len) } != 0;
        let error = failed.then(io::Error::last_os_error);
        error.filter(|error| error.raw_os_error() != Some(libc::EOPNOTSUPP)).map_or(Ok(()), Err)
    }

    /// Does not wait for the writes to end, and so leaves any error for the next sync to report.
    pub fn start_writeback(file: &File, bytes: Range<u64>) {
        let (offset, len) = signed(bytes);
        // SAFETY: as above.
        unsafe { libc::sync_file_range(file.as_raw_fd(), offset, len, libc::SYNC_FILE_RANGE_WRITE) };
    }

    /// Drops the clean cached pages that the range touches, and starts to read the range again.
    pub fn reload(file: &File, bytes: Range<u64>) {
        // A length of zero would mean the rest of the file.
        if bytes.is_empty() {
            return;
        }
        // What is dropped around the range must be read again later, so it widens only as far as it has to.
        for folio_bytes in FOLIO_BYTES {
            let widened = bytes.start / folio_bytes * folio_bytes..bytes.end.next_multiple_of(folio_bytes);
            advise(file, widened, libc::POSIX_FADV_DONTNEED);
            if !may_be_cached(file, bytes.start) && !may_be_cached(file, bytes.end - 1) {
                break;
            }
        }
        advise(file, bytes, libc::POSIX_FADV_WILLNEED);
    }

    fn advise(file: &File, bytes: Range<u64>, advice: libc::c_int) {
        let (offset, len) = signed(bytes);
        // SAFETY: as above.
        unsafe { libc::posix_fadvise(file.as_raw_fd(), offset, len, advice) };
    }

    /// Whether the byte is in the page cache, or the kernel will not say.
    fn may_be_cached(file: &File, offset: u64) -> bool {
        // SAFETY: the page is mapped only to ask about it, and is never touched. One page takes one byte of answer.
        unsafe {
            let page_bytes = libc::sysconf(libc::_SC_PAGESIZE) as u64;
            let start = (offset / page_bytes * page_bytes) as i64;
            let page = libc::mmap(
                std::ptr::null_mut(),
                1,
                libc::PROT_READ,
                libc::MAP_SHARED,
                file.as_raw_fd(),
                start,
            );
            if page == libc::MAP_FAILED {
                return true;
            }
            let mut answer = 1;
            libc::mincore(page, 1, &mut answer);
            libc::munmap(page, 1);
            answer & 1 == 1
        }
    }

    fn signed(bytes: Range<u64>) -> (i64, i64) {
        (bytes.start as i64, (bytes.end - bytes.start) as i64)
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::{fs::File, io, ops::Range};

    pub fn allocate(_: &File, _: Range<u64>) -> io::Result<()> {
        Ok(())
    }

    pub fn start_writeback(_: &File, _: Range<u64>) {}

    pub fn reload(_: &File, _: Range<u64>) {}
}
