//! Progress, counted from many threads and reported at a pace that a person can read.

use std::{
    io,
    path::Path,
    sync::{
        Mutex,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

use crate::lock::Lock;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum IndexStage {
    /// Another process is indexing or staging to the same path.
    Waiting,
    /// The totals are not known yet, and are zero.
    #[default]
    Listing,
    /// The totals leave out files whose hashes are already known.
    Hashing,
    Writing,
    /// Files that are indexed already are read for their staged copies.
    Staging,
}

/// How far the current stage has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IndexProgress {
    pub stage: IndexStage,
    pub files: u64,
    pub total_files: u64,
    pub bytes: u64,
    pub total_bytes: u64,
}

const REPORT_EVERY_MS: u64 = 100;

static THREADS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static THREAD_NUMBER: usize = THREADS.fetch_add(1, Relaxed);
}

pub struct ProgressMeter<'a> {
    listener: &'a (dyn Fn(IndexProgress) + Sync),
    /// The stage and its totals. Held during a report, so that counts never seem to go backwards.
    stage: Mutex<IndexProgress>,
    /// One for each thread, since a shared counter costs more than hashing a small sample.
    counts: [Count; 64],
    started: Instant,
    next_report_ms: AtomicU64,
}

#[derive(Default)]
#[repr(align(128))]
struct Count {
    files: AtomicU64,
    bytes: AtomicU64,
}

impl<'a> ProgressMeter<'a> {
    pub fn new(listener: &'a (dyn Fn(IndexProgress) + Sync)) -> Self {
        Self {
            listener,
            stage: Mutex::default(),
            counts: std::array::from_fn(|_| Count::default()),
            started: Instant::now(),
            next_report_ms: 0.into(),
        }
    }

    pub fn begin(&self, stage: IndexStage, total_files: u64, total_bytes: u64) {
        *self.stage.lock().unwrap() = IndexProgress { stage, total_files, total_bytes, files: 0, bytes: 0 };
        for count in &self.counts {
            count.files.store(0, Relaxed);
            count.bytes.store(0, Relaxed);
        }
        self.report();
    }

    pub fn add(&self, files: u64, bytes: u64) {
        let count = &self.counts[THREAD_NUMBER.with(|number| number % self.counts.len())];
        count.files.fetch_add(files, Relaxed);
        count.bytes.fetch_add(bytes, Relaxed);
        let now_ms = self.started.elapsed().as_millis() as u64;
        let claim = |due_ms| (now_ms >= due_ms).then_some(now_ms + REPORT_EVERY_MS);
        if self.next_report_ms.fetch_update(Relaxed, Relaxed, claim).is_ok() {
            self.report();
        }
    }

    /// Turns so many bytes that this thread has added into another number.
    pub fn correct(&self, added_bytes: u64, bytes: u64) {
        self.add(0, bytes.wrapping_sub(added_bytes));
    }

    /// Takes the lock on this file, and reports if that means waiting. It is held until dropped.
    pub fn lock(&self, path: &Path) -> io::Result<Lock> {
        Lock::exclusive(path, || self.begin(IndexStage::Waiting, 0, 0))
    }

    pub fn report(&self) {
        let stage = self.stage.lock().unwrap();
        let files = self.counts.iter().map(|count| count.files.load(Relaxed)).sum();
        let bytes = self.counts.iter().map(|count| count.bytes.load(Relaxed)).sum();
        (self.listener)(IndexProgress { files, bytes, ..*stage });
    }
}
