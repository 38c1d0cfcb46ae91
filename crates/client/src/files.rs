//! The worker's files, kept open between reads, since opening them takes longer than reading a small sample.
//!
//! A descriptor outlives a wiped disk. It would go on showing the old lease, so it is never used for long. It
//! would keep the room that the worker now needs, so it is closed even if no read follows.

use std::{
    fs::File,
    io, mem,
    os::unix::fs::FileExt,
    path::PathBuf,
    process,
    sync::{Arc, Mutex, OnceLock, Weak},
    thread,
    time::{Duration, Instant},
};

use reshuffle_wire::local::{Lease, SliceHeader};

use crate::page_cache;

/// How long a descriptor is used: less than it takes to wipe a worker and bring it back, and enough for a
/// thousand small reads.
const REOPEN_AFTER: Duration = Duration::from_millis(2);
/// How long idle files stay open. A process starts one closing thread in this time, however many slices it
/// reads.
const CLOSE_AFTER: Duration = Duration::from_millis(100);

static CLOSER: Mutex<Closer> = Mutex::new(Closer::IDLE);

type CachedFiles = Mutex<Option<Arc<Files>>>;

/// One slice's open files. While it holds any, a thread is waiting to close them.
#[derive(Debug, Default)]
pub(crate) struct OpenFiles(Arc<CachedFiles>);

#[derive(Debug)]
pub(crate) struct Files {
    pub data: File,
    /// The data file again, past the page cache. It is opened when it is first wanted.
    direct: OnceLock<Option<File>>,
    data_path: PathBuf,
    lease: File,
    opened: Instant,
}

impl OpenFiles {
    /// The files as they were opened within [`REOPEN_AFTER`].
    pub fn recent(&self, header: &SliceHeader) -> io::Result<Arc<Files>> {
        // Never waits for the lock: after a fork, the thread that held it does not exist.
        let Ok(mut cached) = self.0.try_lock() else { return Files::open(header) };
        if let Some(files) = cached.as_ref().filter(|files| files.opened.elapsed() < REOPEN_AFTER) {
            return Ok(files.clone());
        }
        let (last, files) = (cached.take(), Files::open(header)?);
        if last.is_some() || Closer::schedule(&self.0) {
            *cached = Some(files.clone());
        }
        Ok(files)
    }

    pub fn close(&self) {
        if let Ok(mut cached) = self.0.try_lock() {
            *cached = None;
        }
    }
}

/// What the one closing thread has to do when it wakes.
struct Closer {
    /// The process in which that thread runs. A forked child inherits this, but not the thread.
    runs_in_process: Option<u32>,
    due: Vec<Weak<CachedFiles>>,
}

impl Closer {
    const IDLE: Self = Self { runs_in_process: None, due: Vec::new() };

    /// Has the files closed soon, and returns whether they will be. It declines rather than wait for the
    /// lock.
    fn schedule(cached: &Arc<CachedFiles>) -> bool {
        let Ok(mut closer) = CLOSER.try_lock() else { return false };
        let this_process = Some(process::id());
        if closer.runs_in_process != this_process {
            if thread::Builder::new().name("reshuffle-close".into()).spawn(Self::run).is_err() {
                return false;
            }
            *closer = Self { runs_in_process: this_process, ..Self::IDLE };
        }
        closer.due.push(Arc::downgrade(cached));
        true
    }

    fn run() {
        thread::sleep(CLOSE_AFTER);
        let due = CLOSER.lock().map(|mut closer| mem::replace(&mut *closer, Self::IDLE).due);
        for cached in due.unwrap_or_default().iter().filter_map(Weak::upgrade) {
            if let Ok(mut cached) = cached.lock() {
                *cached = None;
            }
        }
    }
}

impl Files {
    pub fn open(header: &SliceHeader) -> io::Result<Arc<Self>> {
        let (data, lease) = (File::open(&header.data_file)?, File::open(&header.lease_file)?);
        page_cache::read_no_further(&data);
        let (direct, data_path) = (OnceLock::new(), header.data_file.clone());
        Ok(Arc::new(Self { data, direct, data_path, lease, opened: Instant::now() }))
    }

    /// Absent if the file system has no direct reads.
    pub fn direct(&self) -> Option<&File> {
        self.direct.get_or_init(|| reshuffle_direct::open(&self.data_path, false).ok()?).as_ref()
    }

    /// Whether the lease file allows reading this slice.
    pub fn allow(&self, header: &SliceHeader) -> bool {
        header.is_validation() || self.lease().is_ok_and(|lease| lease == header.lease)
    }

    fn lease(&self) -> io::Result<Lease> {
        let mut lease = [0; 8];
        self.lease.read_exact_at(&mut lease, 0).map(|()| Lease(u64::from_le_bytes(lease)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_thread_closes_the_files_of_many_slices() {
        let open = || tempfile::tempfile().unwrap();
        let (direct, data_path) = Default::default();
        let files =
            Arc::new(Files { data: open(), direct, data_path, lease: open(), opened: Instant::now() });
        let slices: Vec<_> = (0..300).map(|_| Arc::new(Mutex::new(Some(files.clone())))).collect();
        for cached in &slices {
            while !Closer::schedule(cached) {}
        }
        let threads = std::fs::read_dir("/proc/self/task").unwrap().count();
        assert!(threads < 100, "{threads} threads");
        let began = Instant::now();
        while Arc::strong_count(&files) > 1 {
            assert!(began.elapsed() < Duration::from_secs(60), "the files are never closed");
            thread::sleep(CLOSE_AFTER);
        }
    }
}
