//! While a file `FOLDER.failing` holds an errno, every write to a file in `FOLDER` fails with it, and so
//! does making `FOLDER`.

use std::{
    ffi::{CStr, OsStr, c_char, c_int, c_void},
    fs, mem,
    os::unix::ffi::OsStrExt,
    path::Path,
    sync::LazyLock,
};

use libc::{iovec, off64_t};

/// `end` is how far into the file the write reaches.
pub fn failure(descriptor: c_int, end: impl FnOnce() -> off64_t) -> Option<c_int> {
    let file = crate::path_of(descriptor)?;
    let is_full = || crate::capacity::overflows(&file, end().max(0) as u64);
    failure_in(file.parent()?).or_else(|| is_full().then_some(libc::ENOSPC))
}

/// # Safety
/// There must be `count` parts.
pub unsafe fn total_len(parts: *const iovec, count: c_int) -> off64_t {
    // SAFETY: as above.
    (0..count as usize).map(|index| unsafe { (*parts.add(index)).iov_len } as off64_t).sum()
}

fn failure_in(folder: &Path) -> Option<c_int> {
    fs::read_to_string(folder.with_added_extension("failing")).ok()?.parse().ok()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mkdir(path: *const c_char, mode: libc::mode_t) -> c_int {
    // SAFETY: the caller passes a C string.
    let folder = Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes()));
    match failure_in(folder).filter(|_| !folder.exists()) {
        Some(errno) => crate::fail(errno),
        // SAFETY: the caller's arguments are passed on unchanged.
        None => unsafe { libc::mkdirat(libc::AT_FDCWD, path, mode) },
    }
}

macro_rules! may_fail {
    ($(fn $name:ident($descriptor:ident, $($argument:ident: $type:ty),*) -> $outcome:ty, to $end:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($descriptor: c_int, $($argument: $type),*) -> $outcome {
            type Function = unsafe extern "C" fn(c_int, $($type),*) -> $outcome;
            // SAFETY: the C library has a function of this name, with this signature.
            static REAL: LazyLock<Function> = LazyLock::new(|| unsafe {
                let name = concat!(stringify!($name), "\0");
                mem::transmute::<*mut c_void, Function>(libc::dlsym(libc::RTLD_NEXT, name.as_ptr().cast()))
            });
            match failure($descriptor, || $end) {
                Some(errno) => crate::fail(errno) as $outcome,
                // SAFETY: the caller's arguments are passed on unchanged.
                None => unsafe { REAL($descriptor, $($argument),*) },
            }
        }
    )*};
}

// SAFETY: each `to` only reads what the caller passed for the real function to read.
may_fail! {
    fn write(file, bytes: *const c_void, len: usize) -> isize,
        to unsafe { libc::lseek64(file, 0, libc::SEEK_CUR) } + len as off64_t;
    fn pwrite(file, bytes: *const c_void, len: usize, offset: off64_t) -> isize, to offset + len as off64_t;
    fn pwrite64(file, bytes: *const c_void, len: usize, offset: off64_t) -> isize, to offset + len as off64_t;
    fn pwritev(file, parts: *const iovec, count: c_int, offset: off64_t) -> isize,
        to offset + unsafe { total_len(parts, count) };
    fn pwritev64(file, parts: *const iovec, count: c_int, offset: off64_t) -> isize,
        to offset + unsafe { total_len(parts, count) };
    fn pwritev2(file, parts: *const iovec, count: c_int, offset: off64_t, flags: c_int) -> isize,
        to offset + unsafe { total_len(parts, count) };
    fn pwritev64v2(file, parts: *const iovec, count: c_int, offset: off64_t, flags: c_int) -> isize,
        to offset + unsafe { total_len(parts, count) };
    fn fallocate(file, mode: c_int, offset: off64_t, len: off64_t) -> c_int, to offset + len;
    fn fallocate64(file, mode: c_int, offset: off64_t, len: off64_t) -> c_int, to offset + len;
}
