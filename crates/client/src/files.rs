//! The worker's files, kept open between reads, since opening them takes longer than reading a small sample.
//!
//! A descriptor outlives a wiped disk. It would go on showing the old lease, so it is never used for long. It
//! would keep the room that the worker now needs, so it is closed even if no read follows.

use std::{
    fs::File,
    io, mem,
    os::unix::fs::FileExt,
    process,
    sync::{Arc, Mutex, Weak},
    thread,
    time::{Duration, Instant},
};

use reshuffle_wire::local::{Lease, SliceHeader};

/// Less than it takes to wipe a worker and bring it back, and enough for a thousand small reads.
const REOPEN_AFTER: Duration = Duration::from_millis(2);
/// A process starts one thread in this time, however many slices it reads.
const CLOSE_AFTER: Duration = Duration::from_millis(100);

static CLOSER: Mutex<Closer> = Mutex::new(Closer::IDLE);

type Kept = Mutex<Option<Arc<Files>>>;

/// While it holds files, a thread is waiting to close them.
#[derive(Debug, Default)]
pub(crate) struct OpenFiles(Arc<Kept>);

#[derive(Debug)]
pub(crate) struct Files {
    pub data: File,
    lease: File,
    opened: Instant,
}

impl OpenFiles {
    pub fn recent(&self, header: &SliceHeader) -> io::Result<Arc<Files>> {
        // Never waits for the lock: after a fork, the thread that held it does not exist.
        let Ok(mut kept) = self.0.try_lock() else { return Files::open(header) };
        if let Some(files) = kept.as_ref().filter(|files| files.opened.elapsed() < REOPEN_AFTER) {
            return Ok(files.clone());
        }
        let (last, files) = (kept.take(), Files::open(header)?);
        if last.is_some() || Closer::take_on(&self.0).is_some() {
            *kept = Some(files.clone());
        }
        Ok(files)
    }

    pub fn close(&self) {
        self.0.try_lock().iter_mut().for_each(|kept| **kept = None);
    }
}

/// What the one closing thread has to do when it wakes.
struct Closer {
    /// A forked child inherits this, but not the thread.
    runs_in_process: Option<u32>,
    due: Vec<Weak<Kept>>,
}

impl Closer {
    const IDLE: Self = Self { runs_in_process: None, due: Vec::new() };

    /// Declines rather than wait for the lock.
    fn take_on(kept: &Arc<Kept>) -> Option<()> {
        let (mut closer, this_process) = (CLOSER.try_lock().ok()?, Some(process::id()));
        if closer.runs_in_process != this_process {
            thread::Builder::new().name("reshuffle-close".into()).spawn(Self::run).ok()?;
            *closer = Self { runs_in_process: this_process, ..Self::IDLE };
        }
        closer.due.push(Arc::downgrade(kept));
        Some(())
    }

    fn run() {
        thread::sleep(CLOSE_AFTER);
        let due = CLOSER.lock().map(|mut closer| mem::replace(&mut *closer, Self::IDLE).due);
        for kept in due.unwrap_or_default().iter().filter_map(Weak::upgrade) {
            kept.lock().iter_mut().for_each(|kept| **kept = None);
        }
    }
}

impl Files {
    fn open(header: &SliceHeader) -> io::Result<Arc<Self>> {
        let (data, lease) = (File::open(&header.data_file)?, File::open(&header.lease_file)?);
        Ok(Arc::new(Self { data, lease, opened: Instant::now() }))
    }

    pub fn lease(&self) -> io::Result<Lease> {
        let mut lease = [0; 8];
        self.lease.read_exact_at(&mut lease, 0).map(|()| Lease::from_le_bytes(lease))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_thread_closes_the_files_of_many_slices() {
        let open = || tempfile::tempfile().unwrap();
        let files = Arc::new(Files { data: open(), lease: open(), opened: Instant::now() });
        let slices: Vec<_> = (0..300).map(|_| Arc::new(Mutex::new(Some(files.clone())))).collect();
        for kept in &slices {
            while Closer::take_on(kept).is_none() {}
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
