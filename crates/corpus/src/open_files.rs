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
use twox_hash::XxHash3_128;

const CLOSE_AFTER: Duration = Duration::from_millis(200);
const MOST_FILES: u64 = 4096;
/// Sockets need the rest of the process's descriptors.
const DESCRIPTORS_PER_FILE: u64 = 8;

pub struct OpenFiles(LazyLock<Arc<Slots>>);

/// A two-way set-associative cache: a name's hash picks a pair of slots.
struct Slots {
    pairs: Vec<Pair>,
    will_close: AtomicBool,
    unshared: Arc<()>,
}

/// It fills one cache line, which is all that a look-up touches. The newer file comes first.
#[derive(Default)]
#[repr(align(64))]
struct Pair(Mutex<[Option<OpenFile>; 2]>);

pub struct UnsharedFile {
    pub file: Arc<File>,
    _counted: Arc<()>,
}

struct OpenFile {
    name: NameHash,
    file: Arc<File>,
}

type NameHash = [u8; 16];

impl OpenFiles {
    pub fn new() -> Self {
        Self(LazyLock::new(|| {
            let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
            let pairs = (descriptors / DESCRIPTORS_PER_FILE).clamp(2, MOST_FILES) / 2;
            Arc::new(Slots {
                pairs: (0..pairs).map(|_| Pair::default()).collect(),
                will_close: AtomicBool::new(false),
                unshared: Arc::default(),
            })
        }))
    }

    pub fn get_or_open(&self, name: &[u8], open: impl FnOnce() -> Option<File>) -> Option<Arc<File>> {
        let (name, pair) = self.pair_of(name);
        if let Some(open) = lock(pair).iter().flatten().find(|open| open.name == name) {
            return Some(open.file.clone());
        }
        let file = Arc::new(open()?);
        // Closed only after the lock is released, since that may wait for a file server.
        let _replaced = {
            let slots = &mut *lock(pair);
            // Another thread may have opened the same file meanwhile.
            if slots[0].as_ref().is_some_and(|open| open.name != name) {
                slots.swap(0, 1);
            }
            slots[0].replace(OpenFile { name, file: file.clone() })
        };
        self.close_soon();
        Some(file)
    }

    /// Opens a file that only its caller will read, unless as many of those are open as there are slots.
    pub fn open_unshared(&self, open: impl FnOnce() -> Option<File>) -> Option<UnsharedFile> {
        let _counted =
            Some(self.0.unshared.clone()).filter(|it| Arc::strong_count(it) <= 2 * self.0.pairs.len())?;
        Some(UnsharedFile { file: Arc::new(open()?), _counted })
    }

    pub fn forget(&self, name: &[u8]) {
        let (name, pair) = self.pair_of(name);
        let _forgotten = lock(pair).each_mut().map(|slot| slot.take_if(|open| open.name == name));
    }

    fn pair_of(&self, name: &[u8]) -> (NameHash, &Pair) {
        let hash = XxHash3_128::oneshot(name);
        (hash.to_le_bytes(), &self.0.pairs[hash as usize % self.0.pairs.len()])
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
        for pair in &self.pairs {
            let _closed = std::mem::take(&mut *lock(pair));
        }
    }
}

fn lock(pair: &Pair) -> MutexGuard<'_, [Option<OpenFile>; 2]> {
    pair.0.lock().unwrap_or_else(PoisonError::into_inner)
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
