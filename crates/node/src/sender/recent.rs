//! The blocks sent lately, kept so that lost frames can be made good without reading the corpus again.
//! A request for an older block goes unanswered, and its receiver fetches the samples instead.

use std::collections::VecDeque;

use bytes::Bytes;
use reshuffle_wire::{
    control::LinkSettings,
    relay::{Address, Receivers},
    repair::{Audience, RepairMode, RepairRequest, SentBlock},
};
use rustc_hash::FxHashMap;

/// A worker asks only when it gets to the block, which may be a slow sync after it was sent.
const KEPT_SECONDS: u64 = 4;
const LEAST_KEPT_BYTES: usize = 128 << 20;
const MOST_KEPT_BYTES: u64 = 512 << 20;

#[derive(Default)]
pub struct RecentBlocks {
    blocks: FxHashMap<u32, (SentBlock, Receivers)>,
    order: VecDeque<u32>,
    bytes: usize,
    /// Keeping blocks makes every new one land in cold memory, so a link that never loses is spared it.
    link_loses: bool,
    kept_bytes: usize,
}

impl RecentBlocks {
    pub fn suit(&mut self, link: &LinkSettings) {
        self.link_loses |= link.loss.rate > 0.0 || !link.loss.by_worker.is_empty();
        self.kept_bytes =
            (link.bits_per_second.unwrap_or(0) / 8 * KEPT_SECONDS).min(MOST_KEPT_BYTES) as usize;
    }

    pub fn keep(&mut self, block: SentBlock, to: &Receivers) {
        if !self.link_loses || !block.is_repairable() {
            return;
        }
        self.bytes += block.message().len();
        self.order.push_back(block.id.number);
        self.blocks.insert(block.id.number, (block, to.clone()));
        while self.bytes > self.kept_bytes.max(LEAST_KEPT_BYTES) {
            let Some(oldest) = self.order.pop_front() else { break };
            self.bytes -= self.blocks.remove(&oldest).map_or(0, |(block, _)| block.message().len());
        }
    }

    pub fn repair(
        &mut self,
        asker: Address,
        request: &RepairRequest,
        mode: RepairMode,
    ) -> Option<(Receivers, Bytes)> {
        self.link_loses = true;
        let (block, to) = self.blocks.get_mut(&request.block.number)?;
        let (audience, message) = block.repair(request, mode)?;
        let to = if audience == Audience::Asker { Receivers::These([asker][..].into()) } else { to.clone() };
        Some((to, message))
    }
}
