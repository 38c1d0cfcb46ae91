//! While a file `FOLDER.capacity` holds a number, `FOLDER` is a file system of so many bytes, for all
//! processes together. A write that does not fit fails whole.

use std::{ffi::c_int, fs, mem, path::Path};

const BLOCK_BYTES: u64 = 4096;

pub fn overflows(file: &Path, end: u64) -> bool {
    let taken = |file: fs::Metadata| file.len().next_multiple_of(BLOCK_BYTES);
    let growth = fs::metadata(file).map_or(0, |file| end.saturating_sub(taken(file)));
    growth > 0 && free_blocks(file).is_some_and(|free| growth > free * BLOCK_BYTES)
}

fn free_blocks(path: &Path) -> Option<u64> {
    path.ancestors().find_map(|folder| {
        let bytes: u64 = fs::read_to_string(folder.with_added_extension("capacity")).ok()?.parse().ok()?;
        Some((bytes / BLOCK_BYTES).saturating_sub(blocks_in(folder)))
    })
}

fn blocks_in(folder: &Path) -> u64 {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let blocks = |entry: fs::DirEntry| {
        let found = entry.metadata().ok()?;
        Some(if found.is_dir() { blocks_in(&entry.path()) } else { found.len().div_ceil(BLOCK_BYTES) })
    };
    entries.filter_map(blocks).sum()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fstatvfs(descriptor: c_int, into: *mut libc::statvfs) -> c_int {
    type Function = unsafe extern "C" fn(c_int, *mut libc::statvfs) -> c_int;
    // SAFETY: the C library has a function of this name and signature, which fills `into` if it succeeds.
    unsafe {
        let real = libc::dlsym(libc::RTLD_NEXT, c"fstatvfs".as_ptr());
        let outcome = mem::transmute::<*mut libc::c_void, Function>(real)(descriptor, into);
        if let (0, Some(free)) = (outcome, crate::path_of(descriptor).and_then(|it| free_blocks(&it))) {
            ((*into).f_frsize, (*into).f_bavail) = (BLOCK_BYTES, free);
        }
        outcome
    }
}
