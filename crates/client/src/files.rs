//! The worker's files, kept open between reads, since opening them takes longer than reading a small sample.
//!
//! A descriptor outlives a wiped disk. It would go on showing the old lease, so it is never used for long. It
//! would keep the room that the worker now needs, so it is closed even if no read follows.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use reshuffle_wire::local::{Lease, SliceHeader};

/// Less than it takes to wipe a worker and bring it back, and enough for a thousand small reads.
const REOPEN_AFTER: Duration = Duration::from_millis(2);
/// A busy reader starts one thread in this time.
const CLOSE_AFTER: Duration = Duration::from_millis(100);

/// While it holds files, a thread is waiting to close them.
#[derive(Debug, Default)]
pub(crate) struct OpenFiles(Arc<Mutex<Option<Arc<Files>>>>);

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
        if last.is_some() || self.close_later().is_ok() {
            *kept = Some(files.clone());
        }
        Ok(files)
    }

    pub fn close(&self) {
        self.0.try_lock().iter_mut().for_each(|kept| **kept = None);
    }

    fn close_later(&self) -> io::Result<()> {
        let kept = Arc::downgrade(&self.0);
        let close = move || {
            thread::sleep(CLOSE_AFTER);
            kept.upgrade().and_then(|kept| kept.lock().ok()?.take());
        };
        thread::Builder::new().name("reshuffle-close".into()).spawn(close).map(drop)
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
