//! The system calls that the standard library lacks. Outside Linux the hints among them do nothing.

use std::{mem, os::fd::AsRawFd};

use super::btrfs;

pub(super) use self::system::{
    allocate, allocate_ahead, drop_cached, forbid_copy_on_write, forbids_copy_on_write, punch_hole,
    read_ahead, read_no_further, start_writeback, sync_file_system,
};

/// The room on the file system of an open file or folder, if that keeps count.
pub fn free_bytes(open: &impl AsRawFd) -> Option<u64> {
    match system::btrfs_id(open) {
        Some(id) => btrfs::less_uncounted(id, || counted_free_bytes(open)),
        None => counted_free_bytes(open),
    }
}

#[allow(clippy::useless_conversion, reason = "the counts are narrower on some systems")]
fn counted_free_bytes(open: &impl AsRawFd) -> Option<u64> {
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

    /// The kernel caches a file in aligned pieces of up to this size, and drops none that a range covers only in part.
    const FOLIO_BYTES: u64 = 2 << 20;

    /// The kernel cuts a longer hint short, unless the device's read-ahead has been raised.
    const READ_AHEAD_BYTES: u64 = 128 << 10;

    const FS_NOCOW_FL: libc::c_int = 0x0080_0000;
    /// Neither may be set beside that one.
    const FS_COMPRESSION_FLS: libc::c_int = 0x4 | 0x400;

    /// Returns whether the file system can set room aside.
    pub fn allocate(file: &File, bytes: Range<u64>) -> io::Result<bool> {
        let (offset, len) = signed(bytes);
        // SAFETY: the descriptor is open, and the call touches no memory of ours.
        let failed = unsafe { libc::fallocate(file.as_raw_fd(), 0, offset, len) } != 0;
        match failed.then(io::Error::last_os_error) {
            Some(error) if error.raw_os_error() != Some(libc::EOPNOTSUPP) => Err(error),
            error => Ok(error.is_none()),
        }
    }

    /// Sets room aside without making the file longer, as far as the file system can.
    pub fn allocate_ahead(file: &File, bytes: Range<u64>) {
        let (offset, len) = signed(bytes);
        // SAFETY: as above.
        unsafe { libc::fallocate(file.as_raw_fd(), libc::FALLOC_FL_KEEP_SIZE, offset, len) };
    }

    pub fn punch_hole(file: &File, bytes: Range<u64>) {
        let ((offset, len), mode) = (signed(bytes), libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE);
        // SAFETY: as above.
        unsafe { libc::fallocate(file.as_raw_fd(), mode, offset, len) };
    }

    /// Has btrfs write over blocks in place. It heeds that for an empty file, and for those made in a folder later.
    pub fn forbid_copy_on_write(file: &File) {
        let mut flags: libc::c_int = 0;
        // SAFETY: the descriptor is open, and both calls take a pointer to an int.
        unsafe {
            if libc::ioctl(file.as_raw_fd(), libc::FS_IOC_GETFLAGS, &mut flags) == 0
                && flags & FS_NOCOW_FL == 0
            {
                flags = flags & !FS_COMPRESSION_FLS | FS_NOCOW_FL;
                libc::ioctl(file.as_raw_fd(), libc::FS_IOC_SETFLAGS, &flags);
            }
        }
    }

    /// Whether the file bears the mark of [`forbid_copy_on_write`]. That tells btrfs even below an overlay.
    pub fn forbids_copy_on_write(file: &File) -> bool {
        let mut flags: libc::c_int = 0;
        // SAFETY: as above.
        unsafe { libc::ioctl(file.as_raw_fd(), libc::FS_IOC_GETFLAGS, &mut flags) };
        flags & FS_NOCOW_FL != 0
    }

    /// The UUID of the file system, if that is btrfs.
    pub fn btrfs_id(open: &impl AsRawFd) -> Option<[u8; 16]> {
        /// `btrfs_ioctl_fs_info_args`, which has the UUID after two counts.
        type Info = [u128; 64];
        const BTRFS_IOC_FS_INFO: libc::Ioctl = libc::_IOR::<Info>(0x94, 31);
        let mut info: Info = [0; _];
        // SAFETY: the descriptor is open, and the request's number has the length of `info`.
        let is_btrfs = unsafe { libc::ioctl(open.as_raw_fd(), BTRFS_IOC_FS_INFO, &mut info) } == 0;
        is_btrfs.then(|| info[1].to_ne_bytes())
    }

    /// Leaves any error of the file's own for its next sync to report.
    pub fn sync_file_system(file: &File) {
        // SAFETY: the descriptor is open, and the call touches no memory of ours.
        unsafe { libc::syncfs(file.as_raw_fd()) };
    }

    /// Does not wait for the writes to end, and so leaves any error for the next sync to report.
    pub fn start_writeback(file: &File, bytes: Range<u64>) {
        let (offset, len) = signed(bytes);
        // SAFETY: as above.
        unsafe { libc::sync_file_range(file.as_raw_fd(), offset, len, libc::SYNC_FILE_RANGE_WRITE) };
    }

    /// Does not wait for the reads to end.
    pub fn read_ahead(file: &File, bytes: Range<u64>) {
        for start in bytes.clone().step_by(READ_AHEAD_BYTES as usize) {
            let (offset, len) = signed(start..bytes.end.min(start + READ_AHEAD_BYTES));
            // SAFETY: as above.
            unsafe { libc::posix_fadvise(file.as_raw_fd(), offset, len, libc::POSIX_FADV_WILLNEED) };
        }
    }

    /// Turns the kernel's own read-ahead off for this handle.
    pub fn read_no_further(file: &File) {
        // SAFETY: as above.
        unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_RANDOM) };
    }

    /// Drops the clean cached pages that the range touches, and some around them.
    pub fn drop_cached(file: &File, bytes: Range<u64>) {
        let (offset, len) =
            signed(bytes.start / FOLIO_BYTES * FOLIO_BYTES..bytes.end.next_multiple_of(FOLIO_BYTES));
        // SAFETY: as above.
        unsafe { libc::posix_fadvise(file.as_raw_fd(), offset, len, libc::POSIX_FADV_DONTNEED) };
    }

    fn signed(bytes: Range<u64>) -> (i64, i64) {
        (bytes.start as i64, (bytes.end - bytes.start) as i64)
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::{fs::File, io, ops::Range};

    pub fn allocate(_: &File, _: Range<u64>) -> io::Result<bool> {
        Ok(false)
    }

    pub fn allocate_ahead(_: &File, _: Range<u64>) {}

    pub fn punch_hole(_: &File, _: Range<u64>) {}

    pub fn forbid_copy_on_write(_: &File) {}

    pub fn forbids_copy_on_write(_: &File) -> bool {
        false
    }

    pub fn btrfs_id(_: &impl std::os::fd::AsRawFd) -> Option<[u8; 16]> {
        None
    }

    pub fn sync_file_system(_: &File) {}

    pub fn start_writeback(_: &File, _: Range<u64>) {}

    pub fn read_ahead(_: &File, _: Range<u64>) {}

    pub fn read_no_further(_: &File) {}

    pub fn drop_cached(_: &File, _: Range<u64>) {}
}
