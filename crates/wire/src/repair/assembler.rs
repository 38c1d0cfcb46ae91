//! The receiver's side: puts blocks together from frames, and asks for what is missing.
//!
//! A request is repeated only once it has been answered, never because time has passed. A receiver that was
//! held up cannot tell a lost repair from one that waits in its queue, and each repeat costs fresh parity.
//!
//! Datagrams come in any order, so a block of those is not asked about until [`Assembler::answered`] says that
//! all of it was sent.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::RangeBounds,
    time::Duration,
};

use super::{
    NO_PARITY, RepairRequest,
    parity::{self, Parity},
};
use crate::{
    frame::{BlockId, Frame, Sharding},
    pool::Pool,
};

/// Past these limits the oldest unfinished block is given up; its samples are fetched later.
const MAX_PARTIAL_BYTES: usize = 64 << 20;
const MAX_PARTIAL_BLOCKS: usize = 1024;
/// A block is also given up after this many requests in a row have brought nothing new.
const MAX_FRUITLESS_REQUESTS: u32 = 6;
/// Parity comes as datagrams too. After this many requests have mostly been in vain, frames are asked for over the connection.
const MAX_FRUITLESS_PARITY_REQUESTS: u32 = 2;
const REMEMBERED_BLOCKS: usize = 1024;

#[derive(Default)]
pub struct Assembler {
    partial: BTreeMap<BlockId, Partial>,
    partial_bytes: usize,
    /// Recent blocks that were finished or given up, so that repairs meant for others do not reopen them.
    closed: BTreeSet<BlockId>,
    closed_order: VecDeque<BlockId>,
}

/// A block that still lacks shards.
struct Partial {
    sharding: Sharding,
    /// Padded to whole shards.
    bytes: Vec<u8>,
    /// Which original shards have come.
    present: Vec<bool>,
    parity: Parity,
    shards_needed: u16,
    /// One past the last parity shard that has come.
    parity_from: u16,
    opened_at: Duration,
    awaits_answer: bool,
    /// Requests since the last useful frame.
    fruitless_requests: u32,
    /// If most of its datagrams are lost, most parity would be too.
    doubts_datagrams: bool,
    /// As of the last request, or else of the start.
    shards_asked: u16,
    /// How often in a row most of the parity was lost.
    heavy_losses: u32,
    /// One past the last parity shard that was asked for.
    parity_asked_to: u16,
}

impl Assembler {
    /// Takes in a frame, and returns the block if that completes it. A damaged frame counts as lost.
    ///
    /// Memory comes from the pool only as a block begins, since a worker has an assembler for every relay.
    pub fn accept(&mut self, now: Duration, frame: Frame<'_>, pool: &Pool) -> Option<Vec<u8>> {
        let sharding = frame.sharding;
        if !frame.is_intact() {
            return None;
        }
        if sharding.is_anonymous() {
            let mut block = pool.take(frame.content().len());
            block.copy_from_slice(frame.content());
            return Some(block);
        }
        if !self.partial.contains_key(&frame.block) {
            if frame.shard >= sharding.originals || self.closed.contains(&frame.block) {
                return None;
            }
            self.open(now, frame.block, sharding, pool);
        }
        let partial = self.partial.get_mut(&frame.block).filter(|partial| partial.sharding == sharding)?;
        partial.add(frame);
        if partial.shards_needed > 0 { None } else { self.close(frame.block).map(Partial::into_block) }
    }

    /// Takes the sender's word on a block, which overrules whatever frames have said of it.
    pub fn expect(&mut self, now: Duration, block: BlockId, sharding: Sharding, pool: &Pool) {
        if self.partial.get(&block).is_none_or(|partial| partial.sharding != sharding) {
            self.close(block);
            self.open(now, block, sharding, pool);
        }
    }

    /// If most of this block's datagrams are lost, its frames are asked for over the connection at once.
    pub fn doubt_datagrams(&mut self, block: BlockId) {
        if let Some(partial) = self.partial.get_mut(&block) {
            partial.doubts_datagrams = true;
        }
    }

    pub fn give_up(&mut self, block: BlockId) {
        self.close(block);
    }

    /// The bytes of all the blocks that still lack shards.
    pub fn partial_bytes(&self) -> usize {
        self.partial_bytes
    }

    pub fn is_open(&self, block: BlockId) -> bool {
        self.partial.contains_key(&block)
    }

    /// Requests that are due. Call it whenever the frames that came together have all been accepted.
    pub fn requests(&mut self) -> Vec<RepairRequest> {
        let due: Vec<_> =
            self.partial.iter().filter(|(_, p)| !p.awaits_answer).map(|(&block, _)| block).collect();
        let mut requests = Vec::new();
        for block in due {
            match self
                .partial
                .get_mut(&block)
                .filter(|partial| partial.fruitless_requests < MAX_FRUITLESS_REQUESTS)
            {
                Some(partial) => requests.push(partial.ask(block)),
                None => {
                    tracing::debug!(?block, "gave up a block whose repairs never come");
                    self.close(block);
                }
            }
        }
        requests
    }

    /// Notes that the requests for these blocks have been answered. What they still lack is asked for again.
    pub fn answered(&mut self, blocks: impl RangeBounds<BlockId>) {
        for (_, partial) in self.partial.range_mut(blocks) {
            partial.awaits_answer = false;
        }
    }

    /// Whether a block begun at or before `time` may still be completed.
    pub fn is_repairing_since(&self, time: Duration) -> bool {
        self.partial.values().any(|partial| partial.opened_at <= time)
    }

    fn open(&mut self, now: Duration, block: BlockId, sharding: Sharding, pool: &Pool) {
        while self.partial_bytes + sharding.block_bytes > MAX_PARTIAL_BYTES
            || self.partial.len() >= MAX_PARTIAL_BLOCKS
        {
            let Some((&oldest, _)) = self.partial.iter().min_by_key(|(_, partial)| partial.opened_at) else {
                break;
            };
            tracing::debug!(block = ?oldest, "gave up the oldest unfinished block, to make room");
            self.close(oldest);
        }
        let mut bytes = pool.take(usize::from(sharding.originals) * sharding.shard_bytes);
        bytes[sharding.block_bytes..].fill(0);
        self.partial_bytes += sharding.block_bytes;
        let partial = Partial {
            sharding,
            bytes,
            present: vec![false; sharding.originals.into()],
            parity: BTreeMap::new(),
            shards_needed: sharding.originals,
            parity_from: 0,
            opened_at: now,
            awaits_answer: sharding.is_for_datagrams(),
            fruitless_requests: 0,
            doubts_datagrams: false,
            shards_asked: sharding.originals,
            heavy_losses: 0,
            parity_asked_to: 0,
        };
        self.partial.insert(block, partial);
    }

    fn close(&mut self, block: BlockId) -> Option<Partial> {
        let partial = self.partial.remove(&block)?;
        self.partial_bytes -= partial.sharding.block_bytes;
        self.closed.insert(block);
        self.closed_order.push_back(block);
        if self.closed_order.len() > REMEMBERED_BLOCKS {
            self.closed.remove(&self.closed_order.pop_front()?);
        }
        Some(partial)
    }
}

impl Partial {
    fn add(&mut self, frame: Frame<'_>) {
        let content = frame.content();
        let is_new = match frame.shard.checked_sub(self.sharding.originals) {
            Some(index) => {
                self.parity_from = self.parity_from.max(index + 1);
                self.parity.insert(index, content.to_vec()).is_none()
            }
            None => {
                let shard = usize::from(frame.shard);
                self.bytes[shard * self.sharding.shard_bytes..][..content.len()].copy_from_slice(content);
                !std::mem::replace(&mut self.present[shard], true)
            }
        };
        if is_new {
            self.shards_needed -= 1;
            self.fruitless_requests = 0;
        }
    }

    fn ask(&mut self, block: BlockId) -> RepairRequest {
        let is_heavy = self.shards_needed > std::mem::replace(&mut self.shards_asked, self.shards_needed) / 2;
        self.heavy_losses = if is_heavy && self.parity_asked_to > 0 { self.heavy_losses + 1 } else { 0 };
        let hears_no_datagrams = self.sharding.is_for_datagrams()
            && ((self.doubts_datagrams && is_heavy) || self.heavy_losses >= MAX_FRUITLESS_PARITY_REQUESTS);
        let parity_from =
            if hears_no_datagrams { NO_PARITY } else { self.parity_from.max(self.parity_asked_to) };
        self.parity_asked_to = parity_from.saturating_add(self.shards_needed);
        self.awaits_answer = true;
        self.fruitless_requests += 1;
        let missing = (0..self.sharding.originals).filter(|&shard| !self.present[usize::from(shard)]);
        RepairRequest { block, missing: missing.take(self.shards_needed.into()).collect(), parity_from }
    }

    /// Works out the lost shards from parity, and returns the whole block.
    fn into_block(mut self) -> Vec<u8> {
        assert_eq!(self.shards_needed, 0, "a block needs as many shards as it has originals");
        if !self.parity.is_empty() {
            parity::decode(self.sharding, &mut self.bytes, &self.present, &self.parity);
        }
        self.bytes.truncate(self.sharding.block_bytes);
        self.bytes
    }
}
