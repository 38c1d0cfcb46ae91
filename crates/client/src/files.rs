//! The worker's files, kept open between reads, since opening them takes longer than reading a small sample.
//!
//! A descriptor outlives a wiped disk. It would go on showing the old lease, so it is never used for long. It
//! would keep the room that the worker now needs, so it is closed even if no read follows.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    process,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use reshuffle_wire::local::{Lease, SliceHeader};

/// Less than it takes to wipe a worker and bring it back, and enough for a thousand small reads.
const REOPEN_AFTER: Duration = Duration::from_millis(2);
/// A busy reader starts one thread in this time.
const CLOSE_AFTER: Duration = Duration::from_millis(100);

/// While it holds files that this process opened, a thread is waiting to close them.
#[derive(Debug, Default)]
pub(crate) struct OpenFiles(Arc<Mutex<Option<Arc<Files>>>>);

#[derive(Debug)]
pub(crate) struct Files {
    pub data: File,
    lease: File,
    opened: Instant,
    process: u32,
}

impl OpenFiles {
    pub fn recent(&self, header: &SliceHeader) -> io::Result<Arc<Files>> {
        // Never waits for the lock: after a fork, the thread that held it does not exist.
        let Ok(mut kept) = self.0.try_lock() else { return Files::open(header) };
        // No thread here would close what a fork has inherited.
        kept.take_if(|files| files.process != process::id());
        if let Some(files) = kept.as_ref().filter(|files| files.opened.elapsed() < REOPEN_AFTER) {
            return Ok(files.clone());
        }
        let (last, files) = (kept.take(), Files::open(header)?);
        if last.is_some() || self.close_later().is_ok() {
            *kept = Some(files.clone());
        }
        Ok(files)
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
        Ok(Arc::new(Self { data, lease, opened: Instant::now(), process: process::id() }))
    }

    pub fn lease(&self) -> io::Result<Lease> {
        let mut lease = [0; 8];
        self.lease.read_exact_at(&mut lease, 0).map(|()| Lease::from_le_bytes(lease))
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::{JobId, Membership};

    use super::*;

    #[test]
    fn a_fork_that_reads_at_once_lets_go_of_its_parents_files() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let header = SliceHeader {
            lease: 1,
            job: JobId([1; 16]),
            epoch: 0,
            members: Membership::numbered(1).unwrap(),
            worker: "w0".into(),
            count: 0,
            corpus_samples: 0,
            data_file: file.path().into(),
            lease_file: file.path().into(),
        };
        // They are recent however long this test is held up.
        let (opened, process) = (Instant::now() + Duration::from_secs(3600), process::id() + 1);
        let (data, lease) = (file.reopen().unwrap(), file.reopen().unwrap());
        let files = OpenFiles(Arc::new(Mutex::new(Some(Arc::new(Files { data, lease, opened, process })))));
        assert_eq!(files.recent(&header).unwrap().process, process::id());
    }
}
