//! Growing and writing one file on tmpfs with several cores.
//!
//! Linux lets one `write` at a time into a file. On a disk that is no bound, but on tmpfs the copy is all there is to
//! it. So further threads copy through a mapping. They have the kernel do that, which answers a file that was cut short
//! or a full file system with an error, where a store of their own would end the process with `SIGBUS`.

use std::{
    fs::File,
    io, iter, mem,
    ops::Range,
    os::fd::AsRawFd,
    ptr,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
};

/// A batch gets another thread for each so many bytes. Batches are long only while writing lags.
const BYTES_A_THREAD: usize = 4 << 20;
const MOST_THREADS: usize = 4;
const CORES_A_THREAD: usize = 4;
const STEP_BYTES: usize = 1 << 20;
/// For shorter pieces, mapping their pages costs more than it gains.
const LEAST_MEAN_BYTES: usize = 64 << 10;

/// To reserve room is to zero pages, which one core does at 1 to 3 GB/s.
const LEAST_SHARED_GROWTH_BYTES: u64 = 64 << 20;
const GROWTH_STEP_BYTES: usize = 2 << 20;

/// How many threads may write the file at once.
pub fn most_writers(file: &File) -> usize {
    // SAFETY: zeroes are a valid `statfs`, and the call only fills it in.
    let is_on_tmpfs = unsafe {
        let mut found: libc::statfs = mem::zeroed();
        libc::fstatfs(file.as_raw_fd(), &mut found) == 0 && found.f_type as i128 == libc::TMPFS_MAGIC as i128
    };
    let cores = thread::available_parallelism().map_or(1, usize::from);
    if is_on_tmpfs { std::env::var("K_THR").ok().and_then(|it| it.parse().ok()).unwrap_or((cores / CORES_A_THREAD).clamp(1, MOST_THREADS)) } else { 1 }
}

/// Lengthens the file by these bytes, and has their pages allocated. Returns false, with the file as it was, if that
/// is not worth threads or has failed.
pub fn grow(file: &File, most_writers: usize, bytes: Range<u64>) -> io::Result<bool> {
    if most_writers == 1 || bytes.end - bytes.start < LEAST_SHARED_GROWTH_BYTES {
        return Ok(false);
    }
    file.set_len(bytes.end)?;
    let (end, next) = (bytes.end as usize, AtomicUsize::new(bytes.start as usize));
    let take_steps = |mapping: &Mapping| {
        let starts = iter::repeat_with(|| next.fetch_add(GROWTH_STEP_BYTES, Relaxed));
        starts
            .take_while(|&start| start < end)
            .all(|start| mapping.fill(start..end.min(start + GROWTH_STEP_BYTES)))
    };
    let has_grown = Mapping::of(file, end).is_some_and(|mapping| {
        thread::scope(|scope| {
            let start = |_| thread::Builder::new().spawn_scoped(scope, || take_steps(&mapping)).ok();
            let others = Vec::from_iter((1..2 * most_writers).filter_map(start));
            let join = |all, other: thread::ScopedJoinHandle<_>| {
                other.join().expect("filling does not panic") && all
            };
            others.into_iter().fold(take_steps(&mapping), join)
        })
    });
    if !has_grown {
        file.set_len(bytes.start)?;
    }
    Ok(has_grown)
}

/// `write` is the ordinary way. It serves the calling thread, and every piece that cannot be copied.
pub fn write_pieces(
    file: &File,
    most_writers: usize,
    pieces: &[(u64, &[u8])],
    write: impl Fn(u64, &[u8]) -> io::Result<()> + Sync,
) -> io::Result<()> {
    let bytes: usize = pieces.iter().map(|(_, bytes)| bytes.len()).sum();
    let writers = bytes.div_ceil(std::env::var("K_BAT").ok().and_then(|it| it.parse().ok()).unwrap_or(BYTES_A_THREAD)).min(most_writers);
    let end = pieces.iter().map(|&(offset, bytes)| offset as usize + bytes.len()).max();
    let Some(mapping) = end
        .filter(|_| writers > 1 && bytes >= pieces.len() * LEAST_MEAN_BYTES)
        .and_then(|end| Mapping::of(file, end))
    else {
        return pieces.iter().try_for_each(|&(offset, bytes)| write(offset, bytes));
    };
    let steps = pieces
        .iter()
        .flat_map(|&(offset, bytes)| (offset..).step_by(STEP_BYTES).zip(bytes.chunks(STEP_BYTES)));
    let (steps, next) = (Vec::from_iter(steps), AtomicUsize::new(0));
    let take_steps = |mapping: Option<&Mapping>| {
        while let Some(&(offset, bytes)) = steps.get(next.fetch_add(1, Relaxed)) {
            if !mapping.is_some_and(|mapping| mapping.copy(offset as usize, bytes)) {
                write(offset, bytes)?;
            }
        }
        Ok(())
    };
    thread::scope(|scope| {
        let start = |_| thread::Builder::new().spawn_scoped(scope, || take_steps(Some(&mapping))).ok();
        let others = Vec::from_iter((1..writers).filter_map(start));
        take_steps(None)?;
        others.into_iter().try_for_each(|it| it.join().expect("copying does not panic"))
    })
}

/// The start of a file, shared. Only the kernel ever touches it.
struct Mapping {
    address: usize,
    len: usize,
}

impl Mapping {
    fn of(file: &File, len: usize) -> Option<Self> {
        // What is copied beyond the end of a file, but into its last page, would be lost with no error.
        file.metadata().ok().filter(|it| it.len() >= len as u64)?;
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: the kernel chooses an address that is not in use.
        let address =
            unsafe { libc::mmap(ptr::null_mut(), len, access, libc::MAP_SHARED, file.as_raw_fd(), 0) };
        (address != libc::MAP_FAILED).then(|| Self { address: address as usize, len })
    }

    /// Has the pages of these bytes allocated. Returns whether all were.
    fn fill(&self, bytes: Range<usize>) -> bool {
        assert!(bytes.end <= self.len, "the bytes lie beyond the mapping");
        // SAFETY: the range lies in the mapping. As that is shared, neither call changes a byte of the file.
        unsafe {
            let start = bytes.start - bytes.start % libc::sysconf(libc::_SC_PAGESIZE) as usize;
            let (pages, len) = ((self.address + start) as _, bytes.end - start);
            let is_filled = libc::madvise(pages, len, libc::MADV_POPULATE_WRITE) == 0;
            libc::madvise(pages, len, libc::MADV_DONTNEED);
            is_filled
        }
    }

    /// Returns whether all was copied.
    fn copy(&self, offset: usize, bytes: &[u8]) -> bool {
        assert!(offset + bytes.len() <= self.len, "a piece lies beyond the mapping");
        let from = libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
        let into = libc::iovec { iov_base: (self.address + offset) as _, iov_len: bytes.len() };
        // SAFETY: `from` is only read, and the other ranges lie in the mapping. As that is shared, unmapping its pages
        // changes no byte of the file.
        unsafe {
            let before = offset % libc::sysconf(libc::_SC_PAGESIZE) as usize;
            let (pages, len) = ((self.address + offset - before) as _, before + bytes.len());
            // One call in place of a fault for each page.
            libc::madvise(pages, len, libc::MADV_POPULATE_READ);
            let copied = libc::process_vm_readv(libc::getpid(), &into, 1, &from, 1, 0);
            libc::madvise(pages, len, libc::MADV_DONTNEED);
            copied == bytes.len() as isize
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and nothing refers into it.
        unsafe { libc::munmap(self.address as _, self.len) };
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::Read,
        os::unix::fs::{FileExt, MetadataExt},
    };

    use super::*;

    #[test]
    fn a_file_that_threads_have_grown_has_all_its_room() {
        let (file, end) = (tempfile::tempfile().unwrap(), LEAST_SHARED_GROWTH_BYTES + 12_345);
        file.write_all_at(b"kept", 0).unwrap();
        let (has_grown, mut start) = (grow(&file, MOST_THREADS, 4..end).unwrap(), [0; 4]);
        file.read_exact_at(&mut start, 0).unwrap();
        let found = file.metadata().unwrap();
        // Linux has had `MADV_POPULATE_WRITE` only since 5.14.
        assert_eq!((found.len(), &start), (if has_grown { end } else { 4 }, b"kept"));
        assert!(found.blocks() * 512 >= found.len());
    }

    #[test]
    fn all_pieces_are_written_even_to_a_file_that_was_cut_short() {
        let mut bytes = vec![0; 4 * BYTES_A_THREAD];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let pieces = Vec::from_iter((0..).step_by(1_500_001).zip(bytes.chunks(1_500_001)));
        for len in [bytes.len() as u64, 1 << 20] {
            let (mut file, mut written) = (tempfile::tempfile().unwrap(), Vec::new());
            file.set_len(len).unwrap();
            write_pieces(&file, MOST_THREADS, &pieces, |at, bytes| file.write_all_at(bytes, at)).unwrap();
            file.read_to_end(&mut written).unwrap();
            assert!(written == bytes, "in a file of {len} bytes");
        }
    }
}
