//! Writing past the page cache, several requests at a time.
//!
//! Where a store is far larger than memory, the cache drops what was written before anybody reads it. It then only costs
//! CPU, and pushes out what trainers have read ahead. See `journal/direct-writes.md`.

use std::{fs::File, io, ops::Range};

use reshuffle_direct::{HugePages, aio::Context};

use super::interface::{DEVICE_BLOCK_BYTES, Stretch};

/// A shorter stretch goes through the cache, where it may be joined with the next before it is written out.
const LEAST_BYTES: u64 = 64 << 10;
const REQUEST_BYTES: usize = 1 << 20;
/// Enough requests to keep a device busy.
const SLOTS: usize = 4;

/// Samples lie end to end and arrive at any address, so they are copied to aligned memory.
#[derive(Debug)]
pub struct DirectWriter {
    /// Declared first, so that it ends before the memory does.
    context: Context,
    file: File,
    memory: HugePages,
    /// The length of the request under way in each slot.
    under_way: [Option<usize>; SLOTS],
}

/// The pages that lie wholly within the stretch, unless they are too few.
pub fn whole_pages(stretch: &Stretch) -> Option<Range<u64>> {
    let (start, end) = (stretch.offset.next_multiple_of(DEVICE_BLOCK_BYTES), stretch.end());
    Some(start..end - end % DEVICE_BLOCK_BYTES).filter(|pages| pages.end >= pages.start + LEAST_BYTES)
}

impl DirectWriter {
    /// `file` is open for direct writes. Absent if the kernel has no asynchronous I/O for us.
    pub fn new(file: File) -> Option<Self> {
        Some(Self {
            context: Context::new(SLOTS)?,
            file,
            memory: HugePages::new(SLOTS / 2),
            under_way: [None; SLOTS],
        })
    }

    /// Writes the [`whole_pages`] of each stretch. No request is under way when it returns, even after a failure.
    pub fn write(&mut self, stretches: &[Stretch]) -> io::Result<()> {
        let mut outcome = stretches.iter().try_for_each(|stretch| self.begin(stretch));
        while self.under_way.iter().any(Option::is_some) {
            outcome = outcome.and(self.wait().map(drop));
        }
        outcome
    }

    fn begin(&mut self, stretch: &Stretch) -> io::Result<()> {
        let pages = whole_pages(stretch).unwrap_or_default();
        for start in pages.clone().step_by(REQUEST_BYTES) {
            let slot = self.under_way.iter().position(Option::is_none).map_or_else(|| self.wait(), Ok)?;
            let (first, mut len) = (slot * REQUEST_BYTES, 0);
            for piece in stretch.part(start..pages.end.min(start + REQUEST_BYTES as u64)).pieces {
                self.memory[first + len..][..piece.len()].copy_from_slice(piece);
                len += piece.len();
            }
            // SAFETY: the slot's memory is not touched again while it is under way.
            unsafe { self.context.begin_write(slot, &self.file, &self.memory[first..][..len], start) }?;
            self.under_way[slot] = Some(len);
        }
        Ok(())
    }

    /// Returns a slot whose request has ended.
    fn wait(&mut self) -> io::Result<usize> {
        let (slot, written) = self.context.wait();
        let len = self.under_way[slot].take();
        if Some(written?) == len { Ok(slot) } else { Err(io::ErrorKind::WriteZero.into()) }
    }
}
