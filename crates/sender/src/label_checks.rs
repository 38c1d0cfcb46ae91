//! Checks the labels of the samples that workers copy from each other. The manifest is read only for a label that has no
//! [voucher](reshuffle_wire::voucher).

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
};

use reshuffle_node::{Outbox, Time};
use reshuffle_wire::voucher::{Claim, VoucherKey};

use super::{
    pool::{LabelCheckTask, Task, TaskPool},
    transport::{FetchId, Transport},
    watchdog::ReadWatchdog,
};

/// So many claims take 64 MiB.
const MAX_WAITING_CLAIMS: usize = 2 << 20;

pub struct LabelChecker {
    key: VoucherKey,
    /// All that have been accepted and not answered.
    open: BTreeSet<FetchId>,
    waiting: VecDeque<LabelCheckTask>,
    waiting_claims: usize,
    under_way: usize,
    finished: u64,
    watchdog: ReadWatchdog,
}

impl LabelChecker {
    pub fn new() -> Self {
        let (key, open, waiting, waiting_claims, under_way, finished) = Default::default();
        Self {
            key,
            open,
            waiting,
            waiting_claims,
            under_way,
            finished,
            watchdog: ReadWatchdog::new("manifest"),
        }
    }

    pub fn set_key(&mut self, key: VoucherKey) {
        self.key = key;
    }

    pub fn accept(
        &mut self,
        id: FetchId,
        claims: Vec<Claim>,
        transport: &mut dyn Transport,
        out: &mut Outbox,
    ) {
        if self.waiting_claims < MAX_WAITING_CLAIMS {
            self.waiting_claims += claims.len();
            self.open.insert(id);
            self.waiting.push_back(LabelCheckTask { id, key: self.key.clone(), claims, verdict: None });
        } else {
            transport.send_verdict(id, None, out);
        }
    }

    pub fn submit(&mut self, pool: &mut dyn TaskPool) {
        while self.under_way < pool.width()
            && let Some(task) = self.waiting.pop_front()
        {
            self.under_way += 1;
            self.waiting_claims -= task.claims.len();
            pool.submit(Task::CheckLabels(Box::new(task)));
        }
    }

    pub fn finish(&mut self, task: LabelCheckTask, transport: &mut dyn Transport, out: &mut Outbox) {
        self.under_way -= 1;
        self.finished += 1;
        if self.open.remove(&task.id) {
            transport.send_verdict(task.id, task.verdict, out);
        }
    }

    /// Answers with none while the manifest hangs, so that workers ask another sender.
    pub fn give_up_if_hung(&mut self, now: Time, transport: &mut dyn Transport, out: &mut Outbox) {
        self.watchdog.watch(now, (self.under_way > 0).then_some(self.finished));
        if self.watchdog.hangs() {
            self.waiting.clear();
            self.waiting_claims = 0;
            for id in mem::take(&mut self.open) {
                transport.send_verdict(id, None, out);
            }
        }
    }

    pub fn problem(&self) -> Option<String> {
        self.watchdog.problem()
    }
}
