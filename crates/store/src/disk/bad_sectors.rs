//! Writing over sectors that cannot be read.
//!
//! A drive mends a bad sector when it is written. But to write part of a block, the kernel must read the rest first.

use std::{
    fs::File,
    io,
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
    pub fn write(&self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let error = match file.write_all_at(bytes, offset) {
            Err(error) if error.raw_os_error() == Some(libc::EIO) => error,
            outcome => return outcome,
        };
        let mut block = [0; DEVICE_BLOCK_BYTES as usize];
        let ends = [offset, offset + bytes.len() as u64 - 1].map(|end| end - end % DEVICE_BLOCK_BYTES);
        let unreadable = Vec::from_iter(ends.into_iter().filter(|&at| file.read_at(&mut block, at).is_err()));
        if unreadable.is_empty() || !self.have_lasted() {
            return Err(error);
        }
        let len = file.metadata()?.len();
        for at in unreadable {
            file.write_all_at(&[0; DEVICE_BLOCK_BYTES as usize], at)?;
            if at + DEVICE_BLOCK_BYTES > len {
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
