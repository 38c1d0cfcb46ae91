//! Direct reads by Linux's asynchronous I/O.
//!
//! ext4 and XFS keep buffered writes out of a file until a direct `pread` has returned. An asynchronous read holds the
//! file's lock only until it is submitted, so it lets the store write on, even though its thread just waits for it.
//! Container runtimes allow these calls, and mostly refuse io_uring.

use std::{
    fs::File,
    io,
    os::{fd::AsRawFd, unix::fs::FileExt},
    ptr,
};

/// A shorter read holds the lock only briefly. A worker with none longer needs no [`Context`], which delays its exit.
const LEAST_BYTES: usize = 256 << 10;

/// `struct iocb` of `linux/aio_abi.h`. Zeros ask for a read with no flags.
#[derive(Default)]
#[repr(C)]
struct Request {
    tags_and_opcode: [u32; 5],
    descriptor: u32,
    address: u64,
    bytes: u64,
    offset: u64,
    flags: [u64; 2],
}

/// `struct io_event`.
#[derive(Default)]
#[repr(C)]
struct Completion {
    tags: [u64; 2],
    outcome: i64,
    secondary_outcome: i64,
}

/// The kernel's queue for one request.
struct Context(libc::c_ulong);

thread_local! {
    /// Absent if the kernel or a sandbox refuses one.
    static CONTEXT: Option<Context> = Context::new();
}

/// As [`FileExt::read_at`].
pub fn read_at(file: &File, into: &mut [u8], offset: u64) -> io::Result<usize> {
    if into.len() < LEAST_BYTES {
        return file.read_at(into, offset);
    }
    CONTEXT.with(|it| it.as_ref()?.read_at(file, into, offset)).unwrap_or_else(|| file.read_at(into, offset))
}

impl Context {
    fn new() -> Option<Self> {
        let mut id: libc::c_ulong = 0;
        // SAFETY: the call only fills in `id`.
        (unsafe { libc::syscall(libc::SYS_io_setup, 1_usize, &raw mut id) } == 0).then(|| Self(id))
    }

    /// Absent if the read could not be submitted.
    fn read_at(&self, file: &File, into: &mut [u8], offset: u64) -> Option<io::Result<usize>> {
        let (address, bytes) = (into.as_mut_ptr() as u64, into.len() as u64);
        let mut request =
            Request { descriptor: file.as_raw_fd() as u32, address, bytes, offset, ..Request::default() };
        let (requests, mut done) = ([&raw mut request], Completion::default());
        // SAFETY: the kernel writes only to `request`, `into` and `done`, and this does not return before it has ended.
        unsafe {
            if libc::syscall(libc::SYS_io_submit, self.0, 1_usize, requests.as_ptr()) != 1 {
                return None;
            }
            let no_timeout = ptr::null::<libc::timespec>();
            while libc::syscall(libc::SYS_io_getevents, self.0, 1_usize, 1_usize, &raw mut done, no_timeout)
                != 1
            {
                if io::Error::last_os_error().kind() != io::ErrorKind::Interrupted {
                    std::process::abort();
                }
            }
        }
        Some(usize::try_from(done.outcome).map_err(|_| io::Error::from_raw_os_error(-done.outcome as i32)))
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        // SAFETY: no request is under way.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.0) };
    }
}
