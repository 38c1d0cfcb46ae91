//! Linux's asynchronous I/O. The kernel carries out each request, and this module follows it from `io_submit` until
//! `io_getevents` has returned its completion. Until then the request is *in flight*, however quick the kernel was.
//!
//! - A sync does not cover a write that is in flight when the sync begins.
//! - A write that is to [fail](crate::writes) writes nothing, and its completion has the error.
//! - The test hears of each read that has brought bytes, and may delay it or fail it.
//!
//! The C library has no functions for these calls, so programs make them through `syscall`, which is replaced here.

use std::{
    ffi::{c_int, c_long, c_void},
    mem,
    ops::Range,
    ptr, slice,
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicPtr, Ordering::Relaxed},
    },
};

use crate::{requests, unmodelled::FOLLOWED, writes};

const PREAD: u16 = 0;
const PWRITE: u16 = 1;
const PREADV: u16 = 7;
const PWRITEV: u16 = 8;

/// `struct io_event` of `linux/aio_abi.h`.
#[repr(C)]
struct Completion {
    data: u64,
    request: u64,
    outcome: i64,
    secondary_outcome: i64,
}

struct InFlight {
    context: c_long,
    /// The address of the request, by which its completion names it.
    request: u64,
    descriptor: c_int,
    /// A write's file, which may be synced through another descriptor, and its bytes in that. Absent for a read.
    written: Option<(FileId, Range<i64>)>,
    failure: Option<c_int>,
}

type FileId = (libc::dev_t, libc::ino_t);

static IN_FLIGHT: Mutex<Vec<InFlight>> = Mutex::new(Vec::new());

fn in_flight() -> MutexGuard<'static, Vec<InFlight>> {
    IN_FLIGHT.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The bytes of this file that writes in flight are changing.
pub fn writes_in_flight(descriptor: c_int) -> Vec<Range<i64>> {
    let (file, all) = (file_id(descriptor), in_flight());
    let writes = all.iter().filter(|it| it.failure.is_none()).filter_map(|it| it.written.clone());
    writes.filter(|(written, _)| *written == file).map(|(_, bytes)| bytes).collect()
}

fn file_id(descriptor: c_int) -> FileId {
    // SAFETY: zeros are a valid `stat`, and the call only fills it in.
    unsafe {
        let mut found: libc::stat = mem::zeroed();
        libc::fstat(descriptor, &raw mut found);
        (found.st_dev, found.st_ino)
    }
}

/// The C library's function is variadic. On Linux, integers are passed to it as they are to any other.
#[unsafe(no_mangle)]
unsafe extern "C" fn syscall(
    number: c_long,
    a: c_long,
    b: c_long,
    c: c_long,
    d: c_long,
    e: c_long,
    f: c_long,
) -> c_long {
    // SAFETY: the caller's arguments are valid for the call that it names.
    unsafe {
        match number {
            libc::SYS_io_submit => submit(a, b, c as *const *mut libc::iocb),
            libc::SYS_io_getevents => {
                let count = real(number, [a, b, c, d, e, FOLLOWED]);
                (0..count as isize).for_each(|nth| complete(a, &mut *(d as *mut Completion).offset(nth)));
                count
            }
            libc::SYS_io_destroy => {
                // The kernel waits for all of the context's requests.
                let outcome = real(number, [a, b, c, d, e, f]);
                in_flight().retain(|it| it.context != a);
                outcome
            }
            _ => real(number, [a, b, c, d, e, f]),
        }
    }
}

/// Locks wait by way of `syscall`, so none may guard the lookup.
unsafe fn real(number: c_long, [a, b, c, d, e, f]: [c_long; 6]) -> c_long {
    type Function = unsafe extern "C" fn(c_long, ...) -> c_long;
    static REAL: AtomicPtr<c_void> = AtomicPtr::new(ptr::null_mut());
    // SAFETY: the C library has a function of this name and signature, and the caller vouches for the arguments.
    unsafe {
        if REAL.load(Relaxed).is_null() {
            REAL.store(libc::dlsym(libc::RTLD_NEXT, c"syscall".as_ptr()), Relaxed);
        }
        mem::transmute::<*mut c_void, Function>(REAL.load(Relaxed))(number, a, b, c, d, e, f)
    }
}

/// Submits the requests one by one. Like the kernel, it stops at one that is refused, and fails if that is the first.
unsafe fn submit(context: c_long, count: c_long, requests: *const *mut libc::iocb) -> c_long {
    // SAFETY: the caller passes so many valid requests.
    let is_refused = |&nth: &c_long| unsafe { !submit_one(context, *requests.offset(nth as isize)) };
    (0..count).find(is_refused).map_or(count, |nth| if nth == 0 { -1 } else { nth })
}

unsafe fn submit_one(context: c_long, address: *mut libc::iocb) -> bool {
    // SAFETY: the request and its buffers are valid. The kernel reads a request only while it is submitted.
    unsafe {
        let request = *address;
        let (descriptor, offset) = (request.aio_fildes as c_int, request.aio_offset);
        let written = match request.aio_lio_opcode {
            _ if request.aio_rw_flags & (libc::RWF_DSYNC | libc::RWF_SYNC) != 0 => refuse(),
            PREAD | PREADV => None,
            PWRITE => Some(request.aio_nbytes as i64),
            PWRITEV => Some(writes::total_len(request.aio_buf as _, request.aio_nbytes as c_int)),
            _ => refuse(),
        };
        let failure = written.and_then(|len| writes::failure(descriptor, || offset + len));
        let written = written.map(|len| (file_id(descriptor), offset..offset + len));
        // Another thread may take the completion as soon as the kernel has the request, so the list stays locked.
        let mut in_flight = in_flight();
        if failure.is_some() {
            (*address).aio_nbytes = 0;
        }
        let list = slice::from_ref(&address).as_ptr() as c_long;
        let is_submitted = real(libc::SYS_io_submit, [context, 1, list, 0, 0, FOLLOWED]) == 1;
        (*address).aio_nbytes = request.aio_nbytes;
        let request = address as u64;
        in_flight.extend(is_submitted.then_some(InFlight { context, request, descriptor, written, failure }));
        is_submitted
    }
}

fn complete(context: c_long, completion: &mut Completion) {
    let is_its = |it: &mut InFlight| (it.context, it.request) == (context, completion.request);
    let Some(request) = in_flight().extract_if(.., is_its).next() else { return };
    let has_read = request.written.is_none() && completion.outcome > 0;
    let failure = if has_read { requests::ask("read", request.descriptor, &[]) } else { request.failure };
    if let Some(errno) = failure {
        completion.outcome = -i64::from(errno);
    }
}

/// Ends the process for a request that [is not modelled](crate::unmodelled), such as an asynchronous sync.
fn refuse() -> ! {
    // SAFETY: the call takes no pointer.
    unsafe { libc::raise(libc::SIGSYS) };
    std::process::abort()
}
