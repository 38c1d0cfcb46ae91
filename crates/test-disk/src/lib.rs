//! Loaded with `LD_PRELOAD`, this puts a test between a program and its disk. `tests/faults/power.py` is the
//! other half, and keeps what has been synced.
//!
//! Writes go to the real files, which stand for the page cache and the device's own cache. So a direct write is no
//! more durable than a buffered one. A sync goes to the test instead of the kernel.

mod aio;
mod capacity;
mod requests;
mod unmodelled;
mod writes;

use std::{ffi::c_int, fs, path::PathBuf};

#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = unmodelled::forbid;

/// Sockets and pipes have none.
fn path_of(descriptor: c_int) -> Option<PathBuf> {
    fs::read_link(format!("/proc/self/fd/{descriptor}")).ok().filter(|path| path.is_absolute())
}

/// Fails as the C library does.
fn fail(errno: c_int) -> c_int {
    // SAFETY: the pointer is to this thread's own errno.
    unsafe { *libc::__errno_location() = errno };
    -1
}
