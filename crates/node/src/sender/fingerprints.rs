//! Tells workers the fingerprints of the samples that they copy from each other. Only the manifest is read for that.

use std::collections::VecDeque;

use reshuffle_plan::SampleId;

use super::{
    pool::{FingerprintTask, Task, TaskPool},
    transport::{FetchId, Transport},
};
use crate::Outbox;

/// One from each of 2,000 workers, which is 32 MiB at most.
const MAX_WAITING: usize = 2048;

#[derive(Default)]
pub struct FingerprintServer {
    waiting: VecDeque<FingerprintTask>,
    under_way: usize,
}

impl FingerprintServer {
    pub fn accept(
        &mut self,
        id: FetchId,
        samples: Vec<SampleId>,
        transport: &mut dyn Transport,
        out: &mut Outbox,
    ) {
        if self.waiting.len() < MAX_WAITING {
            self.waiting.push_back(FingerprintTask { id, samples, fingerprints: Vec::new() });
        } else {
            transport.send_fingerprints(id, Vec::new(), out);
        }
    }

    pub fn submit(&mut self, pool: &mut dyn TaskPool) {
        while self.under_way < pool.width()
            && let Some(task) = self.waiting.pop_front()
        {
            self.under_way += 1;
            pool.submit(Task::Fingerprint(Box::new(task)));
        }
    }

    pub fn finish(&mut self, task: FingerprintTask, transport: &mut dyn Transport, out: &mut Outbox) {
        self.under_way -= 1;
        transport.send_fingerprints(task.id, task.fingerprints, out);
    }
}
