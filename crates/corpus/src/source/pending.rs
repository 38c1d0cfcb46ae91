//! A read from a store that is under way.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::Receiver,
    },
    time::Duration,
};

use tokio::task::AbortHandle;

use crate::CorpusError;

/// Dropping it cancels the read.
pub struct PendingRead {
    pub(super) reply: Receiver<Result<Vec<u8>, CorpusError>>,
    pub(super) arrived_bytes: Arc<AtomicU64>,
    pub(super) task: AbortHandle,
}

impl PendingRead {
    /// `None` if the read has not ended in that time.
    pub fn wait(&self, at_most: Duration) -> Option<Result<Vec<u8>, CorpusError>> {
        self.reply.recv_timeout(at_most).ok()
    }

    pub fn arrived_bytes(&self) -> u64 {
        self.arrived_bytes.load(Relaxed)
    }
}

impl Drop for PendingRead {
    fn drop(&mut self) {
        self.task.abort();
    }
}
