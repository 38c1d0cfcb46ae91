//! Writing over sectors that cannot be read.
//!
//! A drive mends a bad sector when it is written. But to write part of a block, the kernel must read the rest first.

use std::{
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    sync::{Mutex, PoisonError},
    time::{Duration, Instant},
};

use super::interface::{DEVICE_BLOCK_BYTES, READ_ERRORS_MAY_LAST};

/// After so long with no unreadable block, the next is taken for an outage again.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// When writes first met a block that could not be read, and when they last did.
#[derive(Debug, Default)]
pub struct BadSectors(Mutex<Option<(Instant, Instant)>>);

impl BadSectors {
    /// What else lay in a block that stays unreadable becomes zeros, and is then found damaged as any other loss is.
    /// `page_bytes` is the unit in which the cache reads the file, or a multiple.
    pub fn write(&self, file: &File, page_bytes: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let error = match file.write_all_at(bytes, offset) {
            Err(error) if error.raw_os_error() == Some(libc::EIO) => error,
            outcome => return outcome,
        };
        let len = file.metadata()?.len();
        let ends = [offset, offset + bytes.len() as u64 - 1];
        let unreadable = ends.into_iter().filter_map(|end| unreadable_around(file, len, page_bytes, end));
        let unreadable = Vec::from_iter(unreadable);
        if unreadable.is_empty() || !self.have_lasted() {
            return Err(error);
        }
        for Range { start, end } in unreadable {
            file.write_all_at(&vec![0; (end - start) as usize], start)?;
            if end > len {
                file.set_len(len)?;
            }
        }
        file.write_all_at(bytes, offset)
    }

    fn have_lasted(&self) -> bool {
        let (mut seen, now) = (self.0.lock().unwrap_or_else(PoisonError::into_inner), Instant::now());
        let first = seen.filter(|&(_, last)| now < last + FORGET_AFTER).map_or(now, |(first, _)| first);
        *seen = Some((first, now));
        now >= first + READ_ERRORS_MAY_LAST
    }
}

/// The unreadable blocks around this byte, within its page. One bad sector fails all of a larger block of the file
/// system's, which can then only be written whole, even beyond the file's end.
fn unreadable_around(file: &File, len: u64, page_bytes: u64, byte: u64) -> Option<Range<u64>> {
    const BLOCK: usize = DEVICE_BLOCK_BYTES as usize;
    let fails = |at: &u64| file.read_at(&mut [0; BLOCK], *at).is_err();
    let page = byte - byte % page_bytes;
    // A write that begins beyond the end must still read the last block.
    let first = Some(byte.min(len.checked_sub(1)?)).filter(|&it| it >= page)?;
    let first = first - first % DEVICE_BLOCK_BYTES;
    let blocks_up_to_it = (0..=(first - page) / DEVICE_BLOCK_BYTES).map(|it| first - it * DEVICE_BLOCK_BYTES);
    let start = blocks_up_to_it.take_while(fails).last()?;
    let mut onwards = (first + DEVICE_BLOCK_BYTES..page + page_bytes).step_by(BLOCK);
    Some(start..onwards.find(|at| *at < len && !fails(at)).unwrap_or(page + page_bytes))
}
