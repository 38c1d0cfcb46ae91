//! Runs a ledger's saves beside the event loop, so that a slow disk or etcd never silences a master.

use std::{sync::Arc, thread::JoinHandle};

use crossbeam_channel::{Receiver, Sender, TryRecvError, unbounded};
use mio::Waker;
use reshuffle_master::{Ledger, Saved};

/// A ledger whose saves block.
pub trait Storage: Send + 'static {
    const IS_ETCD: bool;

    /// Succeeds only once `saved` is durable.
    fn save(&mut self, saved: Saved) -> Result<(), String>;
}

/// Dropping it waits for a save that is under way, which could otherwise overwrite a successor's.
pub struct LedgerThread {
    running: Option<(Sender<Saved>, JoinHandle<()>)>,
    outcomes: Receiver<Result<(), String>>,
    is_etcd: bool,
}

impl LedgerThread {
    pub fn start<S: Storage>(mut storage: S, waker: Arc<Waker>) -> Self {
        let ((requests, queue), (done, outcomes)) = (unbounded(), unbounded());
        let thread = reshuffle_threads::spawn(move || {
            for saved in queue {
                _ = done.send(storage.save(saved));
                _ = waker.wake();
            }
        });
        Self { running: Some((requests, thread)), outcomes, is_etcd: S::IS_ETCD }
    }
}

impl Ledger for LedgerThread {
    fn begin_save(&mut self, saved: Saved) {
        if let Some((requests, _)) = &self.running {
            _ = requests.send(saved);
        }
    }

    fn finished(&mut self) -> Option<Result<(), String>> {
        match self.outcomes.try_recv() {
            Ok(outcome) => Some(outcome),
            Err(TryRecvError::Empty) => None,
            Err(TryRecvError::Disconnected) => {
                Some(Err("the thread that saves the job record has failed".into()))
            }
        }
    }

    fn is_etcd(&self) -> bool {
        self.is_etcd
    }
}

impl Drop for LedgerThread {
    fn drop(&mut self) {
        if let Some((requests, thread)) = self.running.take() {
            drop(requests);
            _ = thread.join();
        }
    }
}
