//! Writing past the page cache, several requests at a time.
//!
//! Where a store is far larger than memory, the cache drops what was written before anybody reads it. It then only costs
//! CPU, and pushes out what trainers have read ahead. See `journal/direct-writes.md`.

use std::{
    fs::File,
    io,
    ops::Range,
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use reshuffle_direct::{HugePages, aio::Context};

use super::interface::Stretch;

/// A shorter stretch goes through the cache, where it may be joined with the next before it is written out.
const LEAST_BYTES: u64 = 64 << 10;
const REQUEST_BYTES: usize = 1 << 20;
/// Enough requests to keep a device busy.
const SLOTS: usize = 4;

/// Any number of threads may write at once, as long as their pages differ.
#[derive(Debug)]
pub struct DirectWrites {
    file: File,
    page_bytes: u64,
    /// There are only as many as have ever written at once.
    idle: Mutex<Vec<Writer>>,
    /// The kernel has no asynchronous I/O for us, or the file system takes no such writes.
    is_refused: AtomicBool,
}

/// Samples lie end to end and arrive at any address, so they are copied to aligned memory.
#[derive(Debug)]
struct Writer {
    /// Declared first, so that it ends before the memory does.
    context: Context,
    memory: HugePages,
    /// The length of the request under way in each slot.
    under_way: [Option<usize>; SLOTS],
}

/// The pages that lie wholly within the stretch, unless they are too few.
pub fn whole_pages(stretch: &Stretch, page_bytes: u64) -> Option<Range<u64>> {
    let (start, end) = (stretch.offset.next_multiple_of(page_bytes), stretch.end());
    Some(start..end - end % page_bytes).filter(|pages| pages.end >= pages.start + LEAST_BYTES)
}

impl DirectWrites {
    /// `file` is open for direct writes.
    pub fn new(file: File, page_bytes: u64) -> Self {
        Self { file, page_bytes, idle: Mutex::default(), is_refused: AtomicBool::new(false) }
    }

    /// Writes the [`whole_pages`] of each stretch. No request is under way when it returns, even after a failure.
    pub fn write(&self, stretches: &[Stretch]) -> io::Result<()> {
        let idle = self.idle().pop();
        let writer = (!self.is_refused.load(Relaxed)).then(|| idle.or_else(Writer::new)).flatten();
        let outcome = writer.ok_or(io::ErrorKind::InvalidInput.into()).and_then(|mut writer| {
            let outcome = writer.write(&self.file, stretches, self.page_bytes);
            self.idle().push(writer);
            outcome
        });
        outcome.inspect_err(|error| {
            _ = self.is_refused.fetch_or(error.kind() == io::ErrorKind::InvalidInput, Relaxed)
        })
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Writer>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Writer {
    fn new() -> Option<Self> {
        Some(Self {
            context: Context::new(SLOTS)?,
            memory: HugePages::new(SLOTS / 2),
            under_way: [None; SLOTS],
        })
    }

    fn write(&mut self, file: &File, stretches: &[Stretch], page_bytes: u64) -> io::Result<()> {
        let mut outcome = stretches
            .iter()
            .try_for_each(|it| self.begin(file, it, whole_pages(it, page_bytes).unwrap_or_default()));
        while self.under_way.iter().any(Option::is_some) {
            outcome = outcome.and(self.wait().map(drop));
        }
        outcome
    }

    fn begin(&mut self, file: &File, stretch: &Stretch, pages: Range<u64>) -> io::Result<()> {
        for start in pages.clone().step_by(REQUEST_BYTES) {
            let slot = self.under_way.iter().position(Option::is_none).map_or_else(|| self.wait(), Ok)?;
            let (first, mut len) = (slot * REQUEST_BYTES, 0);
            for piece in stretch.part(start..pages.end.min(start + REQUEST_BYTES as u64)).pieces {
                self.memory[first + len..][..piece.len()].copy_from_slice(piece);
                len += piece.len();
            }
            // SAFETY: the slot's memory is not touched again while it is under way.
            unsafe { self.context.begin_write(slot, file, &self.memory[first..][..len], start) }?;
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
