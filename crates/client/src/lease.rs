//! The worker's lease file, kept open between reads, but never used for long: a descriptor would outlive a
//! wiped disk and go on showing its old lease.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use reshuffle_wire::local::Lease;

/// Less than it takes to wipe a worker and bring it back, and enough for a thousand small reads.
const REOPEN_AFTER: Duration = Duration::from_millis(2);

/// With when it was opened.
#[derive(Debug, Default)]
pub(crate) struct LeaseFile(Mutex<Option<(Arc<File>, Instant)>>);

impl LeaseFile {
    pub fn read(&self, path: &Path) -> io::Result<Lease> {
        let mut lease = [0; 8];
        self.recent(path)?.read_exact_at(&mut lease, 0).map(|()| Lease::from_le_bytes(lease))
    }

    fn recent(&self, path: &Path) -> io::Result<Arc<File>> {
        // Never waits for the lock: after a fork, the thread that held it does not exist.
        let mut kept = self.0.try_lock().ok();
        let last = kept.as_deref().and_then(Option::as_ref);
        if let Some((file, _)) = last.filter(|(_, opened)| opened.elapsed() < REOPEN_AFTER) {
            return Ok(file.clone());
        }
        let file = Arc::new(File::open(path)?);
        if let Some(kept) = &mut kept {
            **kept = Some((file.clone(), Instant::now()));
        }
        Ok(file)
    }
}
