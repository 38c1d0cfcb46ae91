//! Tells workers the fingerprints of the samples that they copy from each other. Only the manifest is read for that.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
};

use reshuffle_node::{Outbox, Time};
use reshuffle_plan::SampleId;

use super::{
    pool::{FingerprintTask, Task, TaskPool},
    transport::{FetchId, Transport},
    watchdog::ReadWatchdog,
};

/// One from each of 2,000 workers, which is 32 MiB at most.
const MAX_WAITING: usize = 2048;

pub struct FingerprintServer {
    /// All that have been accepted and not answered.
    open: BTreeSet<FetchId>,
    waiting: VecDeque<FingerprintTask>,
    under_way: usize,
    finished: u64,
    watchdog: ReadWatchdog,
}

impl FingerprintServer {
    pub fn new() -> Self {
        let (open, waiting, under_way, finished) = Default::default();
        Self { open, waiting, under_way, finished, watchdog: ReadWatchdog::new("manifest") }
    }

    pub fn accept(
        &mut self,
        id: FetchId,
        samples: Vec<SampleId>,
        transport: &mut dyn Transport,
        out: &mut Outbox,
    ) {
        if self.waiting.len() < MAX_WAITING {
            self.open.insert(id);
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
        self.finished += 1;
        if self.open.remove(&task.id) {
            transport.send_fingerprints(task.id, task.fingerprints, out);
        }
    }

    /// Answers with none while the manifest hangs, so that workers ask another sender.
    pub fn give_up_if_hung(&mut self, now: Time, transport: &mut dyn Transport, out: &mut Outbox) {
        self.watchdog.watch(now, (self.under_way > 0).then_some(self.finished));
        if self.watchdog.hangs() {
            self.waiting.clear();
            for id in mem::take(&mut self.open) {
                transport.send_fingerprints(id, Vec::new(), out);
            }
        }
    }

    pub fn problem(&self) -> Option<String> {
        self.watchdog.problem()
    }
}
