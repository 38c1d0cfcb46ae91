//! Loaded with `LD_PRELOAD`, this stands for a slow name server: `after-N-s.test` resolves to 127.0.0.1 after
//! N seconds. Other names resolve as usual.

use std::{
    ffi::{CStr, c_char, c_int},
    thread,
    time::Duration,
};

use libc::addrinfo;

type GetAddrInfo =
    unsafe extern "C" fn(*const c_char, *const c_char, *const addrinfo, *mut *mut addrinfo) -> c_int;

fn delay_of(name: &CStr) -> Option<Duration> {
    let seconds = name.to_str().ok()?.strip_prefix("after-")?.strip_suffix("-s.test")?;
    seconds.parse().ok().map(Duration::from_secs)
}

/// # Safety
///
/// The arguments must be as the C library's function requires.
#[unsafe(no_mangle)]
unsafe extern "C" fn getaddrinfo(
    mut name: *const c_char,
    service: *const c_char,
    hints: *const addrinfo,
    found: *mut *mut addrinfo,
) -> c_int {
    // SAFETY: a name that is not null is a C string, and the next `getaddrinfo` is the C library's.
    unsafe {
        if !name.is_null()
            && let Some(delay) = delay_of(CStr::from_ptr(name))
        {
            thread::sleep(delay);
            name = c"127.0.0.1".as_ptr();
        }
        let real: GetAddrInfo = std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"getaddrinfo".as_ptr()));
        real(name, service, hints, found)
    }
}
