//! The system calls that ask about the page cache, or fill it.

use std::{
    fs::{self, File},
    io,
    mem::MaybeUninit,
    num::NonZero,
    ops::Range,
    os::fd::AsRawFd,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use rustix::fs::{Advice, fadvise};

/// Whether the file system has refused a read that must not wait. Its reads then get no hints.
static IS_NOWAIT_REFUSED: AtomicBool = AtomicBool::new(false);

/// As `pread`. It calls `on_wait` first if the bytes have to come from the disk.
pub(crate) fn read(
    file: &File,
    buffer: &mut [MaybeUninit<u8>],
    offset: u64,
    on_wait: Option<impl Fn()>,
) -> io::Result<usize> {
    if let Some(on_wait) = on_wait
        && !IS_NOWAIT_REFUSED.load(Relaxed)
    {
        match read_cached(file, buffer, offset) {
            // Some kernels answer zero in place of an error.
            Ok(0) => {}
            Ok(count) => return Ok(count),
            Err(error) => match error.raw_os_error() {
                Some(libc::EAGAIN) => on_wait(),
                Some(libc::EOPNOTSUPP | libc::ENOSYS | libc::EPERM) => IS_NOWAIT_REFUSED.store(true, Relaxed),
                _ => {}
            },
        }
    }
    let read = || rustix::io::pread(file, &mut *buffer, offset).map(|(read, _)| read.len());
    Ok(rustix::io::retry_on_intr(read)?)
}

/// Turns off the kernel's read-ahead, which would go on into samples that are not the next to be read. Where there can be no
/// hints, it stays on.
pub(crate) fn read_no_further(file: &File) {
    if !IS_NOWAIT_REFUSED.load(Relaxed) {
        _ = fadvise(file, 0, None, Advice::Random);
    }
}

/// Whether reading this byte would wait for the disk.
pub(crate) fn lacks(file: &File, offset: u64) -> bool {
    read_cached(file, &mut [MaybeUninit::uninit()], offset)
        .is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock)
}

fn read_cached(file: &File, buffer: &mut [MaybeUninit<u8>], offset: u64) -> io::Result<usize> {
    let vector = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
    let (low, high) = (offset as libc::c_ulong, (offset >> 32) as libc::c_ulong);
    // SAFETY: the descriptor is open, and the kernel writes only inside the buffer. glibc 2.17 has no `preadv2`.
    let count = unsafe {
        libc::syscall(
            libc::SYS_preadv2,
            file.as_raw_fd() as libc::c_long,
            &vector,
            1_usize,
            low,
            high,
            libc::RWF_NOWAIT,
        )
    };
    usize::try_from(count).map_err(|_| io::Error::last_os_error())
}

/// Has the kernel begin to read these bytes. It waits only for room in the device's queue.
pub(crate) fn hint(file: &File, bytes: &Range<u64>) {
    _ = fadvise(file, bytes.start, NonZero::new(bytes.end - bytes.start), Advice::WillNeed);
}

/// The memory that the cache could grow to: what the machine has available, or the limit of our control group.
pub(crate) fn available_bytes() -> Option<u64> {
    let machine = fs::read_to_string("/proc/meminfo").ok()?;
    let kib = machine.lines().find_map(|line| line.strip_prefix("MemAvailable:")?.strip_suffix("kB"))?;
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own_groups = groups.lines().filter_map(|line| match line.split_once(':')?.1.split_once(":/")? {
        ("", group) => Some(("/sys/fs/cgroup", group, "memory.max")),
        ("memory", group) => Some(("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes")),
        _ => None,
    });
    let limits = own_groups.flat_map(|(root, group, name)| {
        let limit =
            move |it| fs::read_to_string(Path::new(root).join(it).join(name)).ok()?.trim().parse().ok();
        Path::new(group).ancestors().filter_map(limit)
    });
    Some(limits.fold(kib.trim().parse::<u64>().ok()? << 10, u64::min))
}
