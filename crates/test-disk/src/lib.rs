//! Loaded with `LD_PRELOAD`, this puts a test between a program and its disk. `tests/faults/power.py` is the
//! other half, and keeps what has been synced.
//!
//! Writes go to the real files, which stand for the page cache, so it does not matter how or from which
//! thread they are made. A sync goes to the test instead of the kernel.

mod syncs;
mod unmodelled;
mod writes;

use std::ffi::c_int;

#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = unmodelled::forbid;

/// Fails as the C library does.
fn fail(errno: c_int) -> c_int {
    // SAFETY: the pointer is to this thread's own errno.
    unsafe { *libc::__errno_location() = errno };
    -1
}
