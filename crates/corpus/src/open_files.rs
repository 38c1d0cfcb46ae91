//! Keeps files of many samples open between reads. Opening one costs more than reading a small sample from it.
//!
//! All are closed a few times a second. So a file that was replaced or removed is soon found out, and an idle sender does not
//! keep a disk from being unmounted.

use std::{
    fs::File,
    num::NonZero,
    ops::Range,
    sync::{
        Arc, LazyLock, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

use rustix::{
    fs::{Advice, fadvise},
    process::{Resource, getrlimit},
};
use twox_hash::XxHash3_64;

const CLOSE_AFTER: Duration = Duration::from_millis(200);
const MOST_FILES: u64 = 4096;
/// Sockets need the rest of the process's descriptors.
const DESCRIPTORS_PER_FILE: u64 = 8;

pub struct OpenFiles(LazyLock<Arc<Slots>>);

/// A direct-mapped cache: a name's hash picks its one slot.
struct Slots {
    slots: Vec<Mutex<Option<OpenFile>>>,
    will_close: AtomicBool,
    unshared: Arc<()>,
}

pub struct UnsharedFile {
    pub file: Arc<File>,
    _counted: Arc<()>,
}

struct OpenFile {
    name: Vec<u8>,
    file: Arc<File>,
}

impl OpenFiles {
    pub fn new() -> Self {
        Self(LazyLock::new(|| {
            let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
            let slots =
                (0..(descriptors / DESCRIPTORS_PER_FILE).clamp(1, MOST_FILES)).map(|_| Mutex::default());
            Arc::new(Slots {
                slots: slots.collect(),
                will_close: AtomicBool::new(false),
                unshared: Arc::default(),
            })
        }))
    }

    pub fn get_or_open(&self, name: &[u8], open: impl FnOnce() -> Option<File>) -> Option<Arc<File>> {
        if let Some(open) = self.slot_of(name).as_ref().filter(|open| open.name == name) {
            return Some(open.file.clone());
        }
        let file = Arc::new(open()?);
        // Closed only after the lock is released, since that may wait for a file server.
        let _replaced = self.slot_of(name).replace(OpenFile { name: name.into(), file: file.clone() });
        self.close_soon();
        Some(file)
    }

    /// Opens a file that only its caller will read, unless as many of those are open as there are slots.
    pub fn open_unshared(&self, open: impl FnOnce() -> Option<File>) -> Option<UnsharedFile> {
        let _counted =
            Some(self.0.unshared.clone()).filter(|it| Arc::strong_count(it) <= self.0.slots.len())?;
        Some(UnsharedFile { file: Arc::new(open()?), _counted })
    }

    pub fn forget(&self, name: &[u8]) {
        let _forgotten = self.slot_of(name).take();
    }

    fn slot_of(&self, name: &[u8]) -> MutexGuard<'_, Option<OpenFile>> {
        lock(&self.0.slots[XxHash3_64::oneshot(name) as usize % self.0.slots.len()])
    }

    fn close_soon(&self) {
        if self.0.will_close.swap(true, Ordering::SeqCst) {
            return;
        }
        let slots = self.0.clone();
        let closer = thread::Builder::new().name("close".into()).spawn(move || {
            thread::sleep(CLOSE_AFTER);
            slots.close_all();
        });
        if closer.is_err() {
            self.0.close_all();
        }
    }
}

impl Slots {
    fn close_all(&self) {
        self.will_close.store(false, Ordering::SeqCst);
        for slot in &self.slots {
            let _closed = lock(slot).take();
        }
    }
}

fn lock<T>(slot: &Mutex<T>) -> MutexGuard<'_, T> {
    slot.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Has the kernel start to read these bytes into its cache.
pub fn prefetch(file: &File, bytes: Range<u64>) {
    if let Some(length) = NonZero::new(bytes.end.saturating_sub(bytes.start)) {
        _ = fadvise(file, bytes.start, Some(length), Advice::WillNeed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_closed_though_nothing_more_is_read() {
        let files = OpenFiles::new();
        for _ in 0..2 {
            let file = Arc::downgrade(&files.get_or_open(b"a", || tempfile::tempfile().ok()).unwrap());
            assert!(files.get_or_open(b"b", || None).is_none());
            let is_closed = (0..1000).any(|_| {
                thread::sleep(CLOSE_AFTER / 2);
                file.strong_count() == 0
            });
            assert!(is_closed);
        }
    }
}
