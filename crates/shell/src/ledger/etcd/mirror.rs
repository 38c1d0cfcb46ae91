//! A master's own copy of the record in etcd, for commands that find nothing running and for a wiped etcd.
//!
//! The job can do without the copy, so a thread of its own writes it, and a failure is only logged.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use crossbeam_channel::{Sender, bounded};
use reshuffle_master::{Ledger, Record};

use crate::ledger::FileLedger;

/// A small part of the lease, which is not renewed meanwhile.
const AWAIT_THE_DISK_FOR: Duration = Duration::from_millis(300);

#[derive(Clone)]
pub struct Mirror {
    latest: Arc<Mutex<Option<Record>>>,
    /// Each request is answered by dropping it.
    requests: Sender<Sender<()>>,
}

impl Mirror {
    pub fn of(mut folder: FileLedger) -> Self {
        let latest = Arc::new(Mutex::new(folder.load().ok().flatten()));
        let ((requests, queue), shared) = (bounded(1), latest.clone());
        thread::spawn(move || {
            for _request in queue {
                let record = lock(&shared).clone();
                if let Some(Err(line)) = record.map(|record| folder.save(&record)) {
                    tracing::warn!("{line}");
                }
            }
        });
        Self { latest, requests }
    }

    /// Looks at the copy, which the disk may not have yet.
    pub fn with<T>(&self, look: impl FnOnce(Option<&Record>) -> T) -> T {
        look(lock(&self.latest).as_ref())
    }

    /// Waits for the disk only if that is prompt.
    pub fn replace(&self, record: &Record) {
        *lock(&self.latest) = Some(record.clone());
        let (request, done) = bounded(0);
        // If the queue is full, the request in it has yet to look at the record.
        if self.requests.try_send(request).is_ok() {
            _ = done.recv_timeout(AWAIT_THE_DISK_FOR);
        }
    }
}

fn lock(record: &Mutex<Option<Record>>) -> MutexGuard<'_, Option<Record>> {
    record.lock().expect("nothing panics under this lock")
}
