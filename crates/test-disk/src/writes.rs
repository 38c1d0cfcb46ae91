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

fn failure(descriptor: c_int) -> Option<c_int> {
    let file = fs::read_link(format!("/proc/self/fd/{descriptor}")).ok().filter(|path| path.is_absolute())?;
    failure_in(file.parent()?)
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
    ($(fn $name:ident($($argument:ident: $type:ty),*) -> $outcome:ty;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(descriptor: c_int, $($argument: $type),*) -> $outcome {
            type Function = unsafe extern "C" fn(c_int, $($type),*) -> $outcome;
            // SAFETY: the C library has a function of this name, with this signature.
            static REAL: LazyLock<Function> = LazyLock::new(|| unsafe {
                let name = concat!(stringify!($name), "\0");
                mem::transmute::<*mut c_void, Function>(libc::dlsym(libc::RTLD_NEXT, name.as_ptr().cast()))
            });
            match failure(descriptor) {
                Some(errno) => crate::fail(errno) as $outcome,
                // SAFETY: the caller's arguments are passed on unchanged.
                None => unsafe { REAL(descriptor, $($argument),*) },
            }
        }
    )*};
}

may_fail! {
    fn write(bytes: *const c_void, len: usize) -> isize;
    fn pwrite(bytes: *const c_void, len: usize, offset: off64_t) -> isize;
    fn pwrite64(bytes: *const c_void, len: usize, offset: off64_t) -> isize;
    fn pwritev(parts: *const iovec, count: c_int, offset: off64_t) -> isize;
    fn pwritev64(parts: *const iovec, count: c_int, offset: off64_t) -> isize;
    fn pwritev2(parts: *const iovec, count: c_int, offset: off64_t, flags: c_int) -> isize;
    fn pwritev64v2(parts: *const iovec, count: c_int, offset: off64_t, flags: c_int) -> isize;
    fn fallocate(mode: c_int, offset: off64_t, len: off64_t) -> c_int;
    fn fallocate64(mode: c_int, offset: off64_t, len: off64_t) -> c_int;
}
