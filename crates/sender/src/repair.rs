//! Answers requests for lost frames, from the blocks sent lately.
//!
//! Most requests come at once, and are answered from the few blocks whose frames are kept. But a worker asks
//! only when it gets to the block, which may be seconds later. So many more blocks are remembered without their
//! frames, and encoded again from the corpus. A request for a still older one is answered with no frames, and
//! its worker fetches the samples instead.

use std::collections::VecDeque;

use reshuffle_node::{Memory, Outbox, Time};
use reshuffle_wire::{
    control::LinkSettings,
    relay::Receivers,
    repair::{ParityTask, RepairMode, RepairRecipients, RepairRequest, SentBlock},
};

use super::{
    batch::{Batch, BatchKind, EncodedBlock, Item},
    kept_frames::KeptFrames,
    pool::{Task, TaskPool},
    recent::Recent,
    transport::{Asker, Burst, Transport},
};

const MAX_BLOCKS: usize = 1 << 15;
const MAX_WAITING_REQUESTS: usize = 1024;
/// The parity of a shorter block is made sooner than a thread would wake.
const PARITY_TASK_FROM_BYTES: usize = 64 << 10;

/// Blocks go by their numbers.
pub struct RepairCache {
    mode: RepairMode,
    /// Nothing is kept until the link is known to lose frames, since keeping blocks makes every new one land in
    /// cold memory.
    link_loses: bool,
    /// Each with when it was made.
    blocks: Recent<EncodedBlock, Time>,
    frames: KeptFrames,
    /// As of the last poll.
    now: Time,
    /// Requests for blocks that must be encoded again first, or whose parity is being made.
    waiting: Vec<(Asker, RepairRequest)>,
    to_reencode: VecDeque<Batch>,
    reencoding: usize,
    parity_tasks: Vec<ParityTask>,
}

impl RepairCache {
    pub fn new(memory: Memory) -> Self {
        Self {
            mode: RepairMode::default(),
            link_loses: false,
            blocks: Recent::new(MAX_BLOCKS),
            frames: KeptFrames::new(memory),
            now: Time::ZERO,
            waiting: Vec::new(),
            to_reencode: VecDeque::new(),
            reencoding: 0,
            parity_tasks: Vec::new(),
        }
    }

    pub fn configure(&mut self, link: &LinkSettings) {
        self.link_loses |=
            link.multicast.is_some() || link.loss.rate > 0.0 || !link.loss.by_worker.is_empty();
        self.mode = link.repair;
    }

    /// Takes the blocks of a batch's turn, whose numbers are consecutive.
    pub fn keep(&mut self, mut turn: Vec<EncodedBlock>) {
        if !self.link_loses || !turn.iter().any(|it| it.block.is_repairable()) {
            return;
        }
        for EncodedBlock { block, .. } in &mut turn {
            if !block.is_repairable() {
                block.drop_frames();
            } else if !block.message().is_empty() {
                self.frames.add(self.now, block.id.number, block.message().len());
            }
        }
        self.blocks.insert(turn[0].block.id.number, turn, self.now);
        self.age(self.now);
    }

    /// Counts a block's frames against the limit, and drops the oldest blocks' frames to keep it.
    fn count_frames(&mut self, number: u32, bytes: usize) {
        self.frames.add(self.now, number, bytes);
        self.age(self.now);
    }

    pub fn age(&mut self, now: Time) {
        self.now = now;
        while let Some(number) = self.frames.pop_excess(now) {
            if let Some((encoded, _)) = self.blocks.get_mut(number) {
                encoded.block.drop_frames();
            }
        }
    }

    /// Sends the frames that a request calls for, now or once they have been encoded again, and then its end.
    /// Every request gets an end, since its worker waits for that however long it takes.
    pub fn answer(
        &mut self,
        asker: Asker,
        request: RepairRequest,
        transport: &mut dyn Transport,
        out: &mut Outbox,
    ) {
        self.link_loses = true;
        let kept = self.blocks.get_mut(request.block.number).filter(|(it, _)| it.block.is_repairable());
        let Some((EncodedBlock { block, item, .. }, _)) = kept else {
            tracing::debug!(block = request.block.number, "cannot repair a block that is no longer kept");
            return transport.end_repair(asker, request.block, out);
        };
        if block.lacks_frames_for(&request, self.mode) && self.waiting.len() < MAX_WAITING_REQUESTS {
            return self.wait_for_frames(asker, request);
        }
        if block.message().len() >= PARITY_TASK_FROM_BYTES
            && self.waiting.len() < MAX_WAITING_REQUESTS
            && let Some(task) = block.parity_task(&request, self.mode)
        {
            if !self.is_awaited(request.block.number) {
                self.parity_tasks.push(task);
            }
            return self.waiting.push((asker, request));
        }
        if let Some((recipients, frames)) = block.repair(&request, self.mode) {
            let to = match recipients {
                RepairRecipients::Asker => Receivers::These([asker.address][..].into()),
                RepairRecipients::AllReceivers => item.to.clone(),
            };
            transport.send_repair(asker, Burst { to, frames, payload_bytes: 0, announcement: None }, out);
        }
        transport.end_repair(asker, request.block, out);
    }

    fn is_awaited(&self, number: u32) -> bool {
        self.waiting.iter().any(|(_, request)| request.block.number == number)
    }

    fn wait_for_frames(&mut self, asker: Asker, request: RepairRequest) {
        let number = request.block.number;
        if !self.is_awaited(number) {
            tracing::debug!(block = number, "will encode a block again for a repair");
            let (EncodedBlock { item, stripe, mtu, payload_bytes, .. }, made_at) =
                self.blocks.get_mut(number).expect("it is kept");
            self.frames.count_miss(self.now - made_at, *payload_bytes as usize);
            let kind = BatchKind::Reencode { number, stripe: *stripe };
            let mut batch = Batch::new(kind, [Item { span: None, ..item.clone() }].into());
            batch.mtu = *mtu;
            self.to_reencode.push_back(batch);
        }
        self.waiting.push((asker, request));
    }

    pub fn is_reencoding(&self) -> bool {
        self.reencoding > 0
    }

    /// Answers with no frames all requests that wait for the corpus.
    pub fn end_waiting(&mut self, transport: &mut dyn Transport, out: &mut Outbox) {
        self.to_reencode.clear();
        let lacks_frames = |(_, request): &mut (Asker, RepairRequest)| {
            self.blocks.get_mut(request.block.number).is_none_or(|(it, _)| it.block.message().is_empty())
        };
        for (asker, request) in self.waiting.extract_if(.., lacks_frames) {
            transport.end_repair(asker, request.block, out);
        }
    }

    pub fn submit(&mut self, pool: &mut dyn TaskPool) {
        self.parity_tasks.drain(..).for_each(|task| pool.submit(Task::Parity(Box::new(task))));
        while self.reencoding < pool.width()
            && let Some(batch) = self.to_reencode.pop_front()
        {
            self.reencoding += 1;
            pool.submit(Task::Encode(Box::new(batch)));
        }
    }

    /// Answers the requests that waited for a block. If the corpus could not be read they get no frames, and
    /// their workers ask again or fetch.
    pub fn reencoded(
        &mut self,
        number: u32,
        mut batch: Batch,
        transport: &mut dyn Transport,
        out: &mut Outbox,
    ) {
        assert!(self.reencoding > 0, "a block came back that had not been submitted");
        self.reencoding -= 1;
        self.answer_waiting(number, batch.encoded.pop().map(|it| it.block), transport, out);
    }

    pub fn made_parity(&mut self, task: ParityTask, transport: &mut dyn Transport, out: &mut Outbox) {
        let block = task.into_block();
        self.answer_waiting(block.id.number, Some(block), transport, out);
    }

    fn answer_waiting(
        &mut self,
        number: u32,
        fresh: Option<SentBlock>,
        transport: &mut dyn Transport,
        out: &mut Outbox,
    ) {
        let waiting: Vec<_> = self.waiting.extract_if(.., |(_, it)| it.block.number == number).collect();
        let (Some((kept, _)), Some(fresh)) = (self.blocks.get_mut(number), fresh) else {
            for (asker, request) in waiting {
                transport.end_repair(asker, request.block, out);
            }
            return;
        };
        let (had_frames, bytes) = (!kept.block.message().is_empty(), fresh.message().len());
        kept.block.restore_frames(fresh);
        if !had_frames {
            self.count_frames(number, bytes);
        }
        for (asker, request) in waiting {
            self.answer(asker, request, transport, out);
        }
    }
}
