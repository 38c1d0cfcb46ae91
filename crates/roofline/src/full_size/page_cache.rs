//! Keeping one folder's files out of the page cache, as on a machine whose slice is far larger than its
//! memory. This takes no privilege, and leaves other programs' files alone.

use std::{
    fs::{self, File},
    io,
    os::fd::AsRawFd,
    path::Path,
    ptr,
};

use rustix::fs::{Advice, fadvise};

/// Drops the clean pages. Dirty ones begin to be written, and go at a later call.
pub fn evict(dir: &Path) -> io::Result<()> {
    for file in files_in(dir) {
        fadvise(file, 0, None, Advice::DontNeed)?;
    }
    Ok(())
}

/// Drops all pages of files that nobody is writing.
pub fn evict_all(dir: &Path) -> io::Result<()> {
    for file in files_in(dir) {
        file.sync_data()?;
    }
    evict(dir)
}

pub fn cached_bytes(dir: &Path) -> io::Result<u64> {
    files_in(dir).iter().map(cached_bytes_of).sum()
}

fn cached_bytes_of(file: &File) -> io::Result<u64> {
    let (length, page_bytes) = (file.metadata()?.len() as usize, rustix::param::page_size());
    if length == 0 {
        return Ok(0);
    }
    let mut pages = vec![0_u8; length.div_ceil(page_bytes)];
    // SAFETY: the mapping is never read, and is gone before the block ends. `pages` has a byte for each page.
    unsafe {
        let start =
            libc::mmap(ptr::null_mut(), length, libc::PROT_NONE, libc::MAP_SHARED, file.as_raw_fd(), 0);
        if start == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let failure = (libc::mincore(start, length, pages.as_mut_ptr()) != 0).then(io::Error::last_os_error);
        libc::munmap(start, length);
        if let Some(error) = failure {
            return Err(error);
        }
    }
    Ok((pages.iter().filter(|&&page| page & 1 == 1).count() * page_bytes) as u64)
}

/// At any depth. Files come and go while their owner runs, so one that cannot be opened is passed over.
fn files_in(dir: &Path) -> Vec<File> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        match entry.file_type() {
            Ok(kind) if kind.is_dir() => files.extend(files_in(&entry.path())),
            Ok(kind) if kind.is_file() => files.extend(File::open(entry.path())),
            _ => {}
        }
    }
    files
}
