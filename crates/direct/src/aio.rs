//! Direct reads and writes by Linux's asynchronous I/O.
//!
//! ext4 and XFS keep buffered writes out of a file until a direct `pread` has returned. An asynchronous read holds the
//! file's lock only until it is submitted, so it lets the store write on, even though its thread just waits for it.
//! Container runtimes allow these calls, and mostly refuse io_uring.

use std::{
    cell::RefCell,
    fs::File,
    io,
    ops::Range,
    os::{fd::AsRawFd, unix::fs::FileExt},
    ptr,
};

/// A shorter read holds the lock only briefly. A worker with none longer needs no [`Context`], which delays its exit.
const LEAST_BYTES: usize = 256 << 10;

const READ: u16 = 0;
const WRITE: u16 = 1;

/// `struct iocb` of `linux/aio_abi.h`.
#[derive(Debug, Default)]
#[repr(C)]
struct Request {
    tag: u64,
    key_and_flags: u64,
    opcode: u16,
    priority: u16,
    descriptor: u32,
    address: u64,
    bytes: u64,
    offset: u64,
    flags: [u64; 2],
}

impl Request {
    fn new(slot: usize, opcode: u16, file: &File, memory: *mut u8, len: usize, offset: u64) -> Self {
        let (tag, descriptor, address, bytes) =
            (slot as u64, file.as_raw_fd() as u32, memory as u64, len as u64);
        Self { tag, opcode, descriptor, address, bytes, offset, ..Self::default() }
    }
}

/// `struct io_event`.
#[derive(Default)]
#[repr(C)]
struct Completion {
    tag: u64,
    request: u64,
    outcome: i64,
    secondary_outcome: i64,
}

/// The kernel's queue of requests. Dropping it waits for those that are under way.
#[derive(Debug)]
pub struct Context {
    id: libc::c_ulong,
    /// One for each slot. The kernel names a request by its address, so those under way must have different ones.
    requests: Box<[Request]>,
}

thread_local! {
    static CONTEXT: RefCell<Option<Context>> = RefCell::new(Context::new(1));
}

/// As [`FileExt::read_at`].
pub fn read_at(file: &File, into: &mut [u8], offset: u64) -> io::Result<usize> {
    if into.len() < LEAST_BYTES {
        return file.read_at(into, offset);
    }
    let read = |context: &mut Option<Context>| {
        let context = context.as_mut()?;
        // SAFETY: this does not return before the read has ended.
        unsafe { context.submit(0, READ, file, into.as_mut_ptr(), into.len(), offset) }.ok()?;
        Some(context.wait().1)
    };
    CONTEXT.with_borrow_mut(read).unwrap_or_else(|| file.read_at(into, offset))
}

impl Context {
    /// For so many requests at once. Absent if the kernel or a sandbox refuses.
    pub fn new(slots: usize) -> Option<Self> {
        let mut id: libc::c_ulong = 0;
        // SAFETY: the call only fills in `id`.
        let is_made = unsafe { libc::syscall(libc::SYS_io_setup, slots, &raw mut id) } == 0;
        is_made.then(|| Self { id, requests: (0..slots).map(|_| Request::default()).collect() })
    }

    /// Begins a read of each (offset, range of the memory) in the slots from the first on. One call takes all, so the kernel
    /// joins neighbours and signals the device once. Returns how many have begun.
    ///
    /// # Safety
    ///
    /// Each range must be left alone until [`Self::wait`] has returned its slot, or the context is dropped.
    pub unsafe fn begin_reads(
        &mut self,
        file: &File,
        memory: &mut [u8],
        reads: impl Iterator<Item = (u64, Range<usize>)>,
    ) -> usize {
        let mut requests = Vec::new();
        for ((slot, request), (offset, range)) in self.requests.iter_mut().enumerate().zip(reads) {
            let into = &mut memory[range];
            *request = Request::new(slot, READ, file, into.as_mut_ptr(), into.len(), offset);
            requests.push(&raw mut *request);
        }
        // SAFETY: the kernel writes only to the requests and to the memory, which the caller keeps.
        let begun = unsafe { libc::syscall(libc::SYS_io_submit, self.id, requests.len(), requests.as_ptr()) };
        usize::try_from(begun).unwrap_or(0)
    }

    /// # Safety
    ///
    /// The bytes must stay as they are until [`Self::wait`] has returned this slot, or the context is dropped.
    pub unsafe fn begin_write(
        &mut self,
        slot: usize,
        file: &File,
        bytes: &[u8],
        offset: u64,
    ) -> io::Result<()> {
        // SAFETY: a write only reads the bytes, and the caller keeps them.
        unsafe { self.submit(slot, WRITE, file, bytes.as_ptr().cast_mut(), bytes.len(), offset) }
    }

    unsafe fn submit(
        &mut self,
        slot: usize,
        opcode: u16,
        file: &File,
        memory: *mut u8,
        len: usize,
        offset: u64,
    ) -> io::Result<()> {
        self.requests[slot] = Request::new(slot, opcode, file, memory, len, offset);
        let requests = [&raw mut self.requests[slot]];
        // SAFETY: the kernel writes only to the request and to the memory, which the caller keeps.
        match unsafe { libc::syscall(libc::SYS_io_submit, self.id, 1_usize, requests.as_ptr()) } {
            1 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// Waits for any request that is under way. Returns its slot, and how many bytes it has moved.
    pub fn wait(&mut self) -> (usize, io::Result<usize>) {
        let (mut done, no_timeout) = (Completion::default(), ptr::null::<libc::timespec>());
        // SAFETY: the kernel writes only to `done`.
        while unsafe {
            libc::syscall(libc::SYS_io_getevents, self.id, 1_usize, 1_usize, &raw mut done, no_timeout)
        } != 1
        {
            if io::Error::last_os_error().kind() != io::ErrorKind::Interrupted {
                std::process::abort();
            }
        }
        let error = |_| io::Error::from_raw_os_error(-done.outcome as i32);
        (done.tag as usize, usize::try_from(done.outcome).map_err(error))
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        // SAFETY: the call takes no pointer.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.id) };
    }
}
