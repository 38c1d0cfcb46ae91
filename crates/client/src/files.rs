//! The worker's files, kept open between reads, but never used for long: a descriptor would outlive a wiped
//! disk and go on showing its old lease. A slice that is no longer read keeps them until it is dropped.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use reshuffle_wire::local::{Lease, SliceHeader};

/// Less than it takes to wipe a worker and bring it back, and enough for a thousand small reads.
const REOPEN_AFTER: Duration = Duration::from_millis(2);

#[derive(Debug, Default)]
pub(crate) struct OpenFiles(Mutex<Option<Arc<Files>>>);

#[derive(Debug)]
pub(crate) struct Files {
    pub data: File,
    lease: File,
    opened: Instant,
}

impl OpenFiles {
    pub fn recent(&self, header: &SliceHeader) -> io::Result<Arc<Files>> {
        // Never waits for the lock: after a fork, the thread that held it does not exist.
        let mut kept = self.0.try_lock().ok();
        let last = kept.as_deref().and_then(Option::as_ref);
        if let Some(files) = last.filter(|files| files.opened.elapsed() < REOPEN_AFTER) {
            return Ok(files.clone());
        }
        let (data, lease) = (File::open(&header.data_file)?, File::open(&header.lease_file)?);
        let files = Arc::new(Files { data, lease, opened: Instant::now() });
        if let Some(kept) = &mut kept {
            **kept = Some(files.clone());
        }
        Ok(files)
    }
}

impl Files {
    pub fn lease(&self) -> io::Result<Lease> {
        let mut lease = [0; 8];
        self.lease.read_exact_at(&mut lease, 0).map(|()| Lease::from_le_bytes(lease))
    }
}
