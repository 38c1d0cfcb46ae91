//! The blocks sent lately, so that lost frames can be made good.
//!
//! Most requests come at once, and are answered from the few blocks that are kept whole. But a worker asks
//! only when it gets to the block, which may be seconds later. So of many more the recipe is kept, and they
//! are made again from the corpus. A request for a still older one is answered with no frames, and its receiver
//! fetches the samples instead.

use std::collections::VecDeque;

use reshuffle_wire::{
    control::LinkSettings,
    relay::{Address, Envelope, Purpose, Receivers, ToRelay, burst_head},
    repair::{Audience, RepairMode, RepairRequest},
};
use rustc_hash::FxHashMap;

use super::{
    Errand,
    encode::{Batch, Encoded, Encoders, Item},
};
use crate::{LinkId, Outbox};

/// About half of this has yet to cross the link.
const WHOLE_BYTES: usize = 96 << 20;
const RECIPES: usize = 1 << 15;
const MAX_WAITING_ASKS: usize = 1024;

pub struct Ask {
    pub relay: LinkId,
    pub from: Address,
    pub request: RepairRequest,
}

impl Ask {
    /// Every request ends here, since its receiver waits for that however long it takes.
    fn close(self, out: &mut Outbox) {
        out.send(self.relay, &ToRelay::Repaired { asker: self.from, block: self.request.block });
    }
}

#[derive(Default)]
pub struct RecentBlocks {
    mode: RepairMode,
    /// Keeping blocks makes every new one land in cold memory, so a link that never loses is spared it.
    link_loses: bool,
    /// By number, as are the lists below.
    blocks: FxHashMap<u32, Encoded>,
    oldest_first: VecDeque<u32>,
    /// With their bytes.
    whole: VecDeque<(u32, usize)>,
    whole_bytes: usize,
    /// For blocks that are being made again, or are about to be.
    waiting: Vec<Ask>,
    to_remake: VecDeque<Batch>,
    remaking: usize,
}

impl RecentBlocks {
    pub fn suit(&mut self, link: &LinkSettings) {
        self.link_loses |= link.loss.rate > 0.0 || !link.loss.by_worker.is_empty();
        self.mode = link.repair;
    }

    pub fn keep(&mut self, encoded: Encoded) {
        if !self.link_loses || !encoded.block.is_repairable() {
            return;
        }
        let (number, bytes) = (encoded.block.id.number, encoded.block.message().len());
        self.blocks.insert(number, encoded);
        self.oldest_first.push_back(number);
        if self.oldest_first.len() > RECIPES {
            self.oldest_first.pop_front().and_then(|oldest| self.blocks.remove(&oldest));
        }
        self.count_whole(number, bytes);
    }

    fn count_whole(&mut self, number: u32, bytes: usize) {
        self.whole.push_back((number, bytes));
        self.whole_bytes += bytes;
        while let Some((oldest, bytes)) = self.whole.pop_front_if(|_| self.whole_bytes > WHOLE_BYTES) {
            self.whole_bytes -= bytes;
            self.blocks.entry(oldest).and_modify(|encoded| encoded.block.shed());
        }
    }

    pub fn answer(&mut self, ask: Ask, out: &mut Outbox) {
        self.link_loses = true;
        if let Some(Encoded { block, item, .. }) = self.blocks.get_mut(&ask.request.block.number) {
            if block.lacks_frames_for(&ask.request, self.mode) && self.waiting.len() < MAX_WAITING_ASKS {
                return self.put_off(ask);
            }
            if let Some((audience, message)) = block.repair(&ask.request, self.mode) {
                let to = match audience {
                    Audience::Asker => Receivers::These([ask.from][..].into()),
                    Audience::AllReceivers => item.to.clone(),
                };
                let envelope = Envelope { to, purpose: Purpose::Repair, payload_bytes: 0 };
                out.send_parts(ask.relay, burst_head(envelope, &message), [message]);
            }
        }
        ask.close(out);
    }

    fn put_off(&mut self, ask: Ask) {
        let number = ask.request.block.number;
        let is_first = self.waiting.iter().all(|other| other.request.block.number != number);
        self.waiting.push(ask);
        if is_first {
            let Encoded { item, stripe, .. } = &self.blocks[&number];
            let (errand, item) =
                (Errand::Remake { number, stripe: *stripe }, Item { span: None, ..item.clone() });
            self.to_remake.push_back(Batch::new(errand, [item].into()));
        }
    }

    pub fn feed(&mut self, encoders: &mut dyn Encoders) {
        while let Some(batch) = self.to_remake.pop_front_if(|_| self.remaking < encoders.width()) {
            self.remaking += 1;
            encoders.submit(batch);
        }
    }

    /// If the corpus could not be read there is no block, and the receivers will ask again or fetch.
    pub fn remade(&mut self, number: u32, remade: Option<Encoded>, out: &mut Outbox) {
        self.remaking -= 1;
        let asks: Vec<_> = self.waiting.extract_if(.., |ask| ask.request.block.number == number).collect();
        if let Some((Encoded { block, .. }, remade)) = self.blocks.get_mut(&number).zip(remade) {
            block.refill(remade.block);
            let bytes = block.message().len();
            self.count_whole(number, bytes);
            asks.into_iter().for_each(|ask| self.answer(ask, out));
        } else {
            asks.into_iter().for_each(|ask| ask.close(out));
        }
    }
}
