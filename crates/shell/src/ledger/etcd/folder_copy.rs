//! A copy of etcd's record in a master's folder. It serves `status` and `slice` while nothing runs, and tells the
//! master which run is its own. It takes no part in ballots.
//!
//! The job can do without the copy, so a thread of its own writes it, and a failure is only logged.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use crossbeam_channel::{Sender, bounded};
use reshuffle_master::Saved;
use reshuffle_wire::control::RunId;

use crate::ledger::{FileLedger, Storage};

const AWAIT_THE_DISK_FOR: Duration = Duration::from_millis(300);

#[derive(Clone)]
pub struct FolderCopy {
    latest: Arc<Mutex<Latest>>,
    /// Each request is answered by dropping it.
    requests: Sender<Sender<()>>,
}

struct Latest {
    saved: Option<Saved>,
    run: Option<RunId>,
}

impl FolderCopy {
    /// `saved` is what the folder holds.
    pub fn new(mut folder: FileLedger, saved: Option<Saved>) -> Self {
        let run = saved.as_ref().and_then(run_of);
        let latest = Arc::new(Mutex::new(Latest { saved, run }));
        let ((requests, queue), shared) = (bounded(1), latest.clone());
        reshuffle_threads::spawn(move || {
            for _request in queue {
                let saved = lock(&shared).saved.clone();
                if let Some(Err(line)) = saved.map(|saved| folder.save(saved)) {
                    tracing::warn!("{line}");
                }
            }
        });
        Self { latest, requests }
    }

    /// The run that this master has last worked for or copied.
    pub(super) fn run(&self) -> Option<RunId> {
        lock(&self.latest).run
    }

    pub(super) fn turn_to(&self, run: RunId) {
        lock(&self.latest).run = Some(run);
    }

    /// The copy, if it is of that run. The disk may not have it yet.
    pub fn saved(&self) -> Option<Saved> {
        let latest = lock(&self.latest);
        latest.saved.clone().filter(|saved| run_of(saved) == latest.run)
    }

    /// Waits for the disk only if that is prompt.
    pub(super) fn replace(&self, saved: Saved) {
        let Some(run) = run_of(&saved) else { return };
        *lock(&self.latest) = Latest { saved: Some(saved), run: Some(run) };
        let (request, done) = bounded(0);
        // If the queue is full, the request in it has yet to look at the record.
        if self.requests.try_send(request).is_ok() {
            _ = done.recv_timeout(AWAIT_THE_DISK_FOR);
        }
    }
}

pub(super) fn run_of(saved: &Saved) -> Option<RunId> {
    saved.holder.record().map(|record| record.run)
}

fn lock(latest: &Mutex<Latest>) -> MutexGuard<'_, Latest> {
    latest.lock().expect("nothing panics under this lock")
}
