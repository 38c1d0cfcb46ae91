//! Answers requests for lost frames, from the blocks sent lately.
//!
//! Most requests come at once, and are answered from the few blocks whose frames are kept. But a worker asks
//! only when it gets to the block, which may be seconds later. So many more blocks are remembered without their
//! frames, and encoded again from the corpus. A request for a still older one is answered with no frames, and
//! its worker fetches the samples instead.

use std::collections::VecDeque;

use reshuffle_node::Outbox;
use reshuffle_wire::{
    control::LinkSettings,
    relay::Receivers,
    repair::{RepairMode, RepairRecipients, RepairRequest},
};
use rustc_hash::FxHashMap;

use super::{
    batch::{Batch, BatchKind, EncodedBlock, Item},
    pool::{Task, TaskPool},
    transport::{Asker, Burst, Transport},
};

/// About half of this has yet to cross the link.
const MAX_FRAME_BYTES: usize = 96 << 20;
const MAX_BLOCKS: usize = 1 << 15;
const MAX_WAITING_REQUESTS: usize = 1024;

/// Blocks go by their numbers.
#[derive(Default)]
pub struct RepairCache {
    mode: RepairMode,
    /// Nothing is kept until the link is known to lose frames, since keeping blocks makes every new one land in
    /// cold memory.
    link_loses: bool,
    blocks: FxHashMap<u32, EncodedBlock>,
    oldest_first: VecDeque<u32>,
    /// The blocks that still have their frames, oldest first, with the bytes of those.
    with_frames: VecDeque<(u32, usize)>,
    frame_bytes: usize,
    /// Requests for blocks that must be encoded again first.
    waiting: Vec<(Asker, RepairRequest)>,
    to_reencode: VecDeque<Batch>,
    reencoding: usize,
}

impl RepairCache {
    pub fn configure(&mut self, link: &LinkSettings) {
        self.link_loses |=
            link.multicast.is_some() || link.loss.rate > 0.0 || !link.loss.by_worker.is_empty();
        self.mode = link.repair;
    }

    pub fn keep(&mut self, encoded: EncodedBlock) {
        if !self.link_loses || !encoded.block.is_repairable() {
            return;
        }
        let (number, bytes) = (encoded.block.id.number, encoded.block.message().len());
        self.blocks.insert(number, encoded);
        self.oldest_first.push_back(number);
        if self.oldest_first.len() > MAX_BLOCKS
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.blocks.remove(&oldest);
        }
        self.count_frames(number, bytes);
    }

    /// Counts a block's frames against the limit, and drops the oldest blocks' frames to keep it.
    fn count_frames(&mut self, number: u32, bytes: usize) {
        self.with_frames.push_back((number, bytes));
        self.frame_bytes += bytes;
        while self.frame_bytes > MAX_FRAME_BYTES
            && let Some((oldest, bytes)) = self.with_frames.pop_front()
        {
            self.frame_bytes -= bytes;
            if let Some(encoded) = self.blocks.get_mut(&oldest) {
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
        let Some(EncodedBlock { block, item, .. }) = self.blocks.get_mut(&request.block.number) else {
            tracing::debug!(block = request.block.number, "cannot repair a block that is no longer kept");
            return transport.end_repair(asker, request.block, out);
        };
        if block.lacks_frames_for(&request, self.mode) && self.waiting.len() < MAX_WAITING_REQUESTS {
            return self.wait_for_frames(asker, request);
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

    fn wait_for_frames(&mut self, asker: Asker, request: RepairRequest) {
        let number = request.block.number;
        if self.waiting.iter().all(|(_, other)| other.block.number != number) {
            tracing::debug!(block = number, "will encode a block again for a repair");
            let EncodedBlock { item, stripe, mtu, .. } = &self.blocks[&number];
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
        for (asker, request) in self.waiting.drain(..) {
            transport.end_repair(asker, request.block, out);
        }
    }

    pub fn submit(&mut self, pool: &mut dyn TaskPool) {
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
        let waiting: Vec<_> = self.waiting.extract_if(.., |(_, it)| it.block.number == number).collect();
        let (Some(kept), Some(fresh)) = (self.blocks.get_mut(&number), batch.encoded.pop()) else {
            for (asker, request) in waiting {
                transport.end_repair(asker, request.block, out);
            }
            return;
        };
        kept.block.restore_frames(fresh.block);
        let bytes = kept.block.message().len();
        self.count_frames(number, bytes);
        for (asker, request) in waiting {
            self.answer(asker, request, transport, out);
        }
    }
}
