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

    /// The kernel caches a file in pieces of up to this size, and drops none that a range covers only in part.
    const FOLIO_BYTES: u64 = 2 << 20;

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
        let whole_folios = bytes.start / FOLIO_BYTES * FOLIO_BYTES..bytes.end.next_multiple_of(FOLIO_BYTES);
        for (range, advice) in [(whole_folios, libc::POSIX_FADV_DONTNEED), (bytes, libc::POSIX_FADV_WILLNEED)]
        {
            let (offset, len) = signed(range);
            // SAFETY: as above.
            unsafe { libc::posix_fadvise(file.as_raw_fd(), offset, len, advice) };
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
