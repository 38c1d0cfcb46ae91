//! Matches the datagrams that arrive with what their sender announces.
//!
//! Any worker can seal a datagram, so a block is used only once its sender has announced it over their connection,
//! with the digest of its header. A forged frame can spoil a block, but never change the hashes that judge it.

use std::collections::{BTreeMap, VecDeque};

use reshuffle_multicast::{
    datagram::{Opener, Rejected},
    framing::{header_digest, shard_limit},
};
use reshuffle_node::Time;
use reshuffle_wire::{
    block::Header,
    frame::{BlockId, Frame, Incarnation, frames},
    message::Malformed,
    multicast::{Announcement, SHORT_DATAGRAM},
    repair::{Assembler, NO_PARITY, RepairRequest},
};

use super::{
    reach::{Heard, Reach},
    reordering::Reordering,
    unannounced::Unannounced,
};
use crate::cache::SampleCache;

/// A block that was mostly lost was either dropped by a full queue, and then one lot of parity serves all its
/// receivers, or multicast does not bring it here. After parity has failed so often in a row, the latter is assumed.
const MAX_UNMENDED_LOSSES: u32 = 4;
/// Parity is then still tried for one block in so many.
const TRY_PARITY_EVERY: u32 = 32;

/// The blocks of one sender. They go by their numbers.
pub struct DatagramStream {
    sender: Incarnation,
    mtu: u16,
    opener: Opener,
    assembler: Assembler,
    unannounced: Unannounced,
    /// Announced, and not yet whole.
    awaited: BTreeMap<u32, Awaited>,
    reordering: Reordering,
    /// When the sender said that it had sent all of a block, earliest first.
    answers: VecDeque<(Time, u32)>,
    /// Blocks that were mostly lost, since most of the first parity last came for such a one.
    unmended_losses: u32,
    /// How the latest blocks came, until it is passed on.
    heard: Vec<Heard>,
}

struct Awaited {
    announcement: Announcement,
    announced_at: Time,
    loss: BlockLoss,
    /// Absent until it is asked for. If it was mostly lost, so many more frames would be most of its first parity.
    parity_to_trust: Option<usize>,
}

/// What its requests have shown so far.
#[derive(Clone, Copy, PartialEq)]
enum BlockLoss {
    Partial,
    /// No datagram has come, and the frames are asked for over the connection.
    Unreached,
}

impl DatagramStream {
    pub fn new(sender: Incarnation, mtu: u16, opener: Opener) -> Self {
        let (assembler, unannounced, awaited, reordering, answers, heard) = Default::default();
        Self {
            sender,
            mtu,
            opener,
            assembler,
            unannounced,
            awaited,
            reordering,
            answers,
            unmended_losses: 0,
            heard,
        }
    }

    pub fn follow_mtu(&mut self, mtu: u16) {
        self.mtu = mtu;
        self.heard.push(Heard::NewMtu);
    }

    /// Opens a datagram into `buffer`, and returns its frame if it has one. Fails if it is another sender's.
    pub fn open<'a>(
        &mut self,
        datagram: &[u8],
        buffer: &'a mut Vec<u8>,
    ) -> Result<Option<Frame<'a>>, Rejected> {
        match self.opener.open(datagram, buffer) {
            Ok(opened) if opened.plaintext == SHORT_DATAGRAM => {
                self.heard.push(Heard::ShortDatagram);
                Ok(None)
            }
            Ok(opened) => Ok(frames(opened.plaintext).next().and_then(Result::ok)),
            Err(Rejected::OtherKey) => Err(Rejected::OtherKey),
            Err(_) => Ok(None),
        }
    }

    /// Takes the frame of a datagram.
    pub fn accept_multicast(&mut self, now: Time, frame: Frame<'_>, cache: &mut SampleCache) {
        // Parity is sent only once it is asked for, so its delay says nothing of the network.
        if frame.shard < frame.sharding.originals {
            self.reordering.arrived(now, frame.block.number);
        } else if let Some(Awaited { parity_to_trust: Some(frames @ 1..), .. }) =
            self.awaited.get_mut(&frame.block.number)
        {
            *frames -= 1;
            if *frames == 0 {
                self.unmended_losses = 0;
            }
        }
        self.accept(now, frame, cache);
    }

    /// Takes a frame, whichever way it came.
    pub fn accept(&mut self, now: Time, frame: Frame<'_>, cache: &mut SampleCache) {
        if !frame.sharding.is_for_datagrams() {
            return;
        }
        let (frame, number) = (frame.sent_by(self.sender), frame.block.number);
        if !self.awaited.contains_key(&number) && frame.shard < frame.sharding.originals {
            self.unannounced.begin(number, frame.sharding.block_bytes);
        }
        let Some(block) = self.assembler.accept(now, frame, cache.pipeline.buffers()) else { return };
        match self.awaited.remove(&number) {
            Some(Awaited { announcement, loss, .. }) => {
                self.heard.extend(
                    (loss != BlockLoss::Unreached).then_some(Heard::Block(frame.sharding.shard_bytes)),
                );
                deliver(block, announcement, cache);
            }
            None => self.unannounced.complete(number, block),
        }
    }

    pub fn announced(
        &mut self,
        now: Time,
        announcement: Announcement,
        cache: &mut SampleCache,
    ) -> Result<(), Malformed> {
        let (number, sharding) =
            (announcement.number, announcement.sharding().ok_or(Malformed("announcement"))?);
        if let Some(block) = self.unannounced.announced(number, sharding.block_bytes) {
            self.heard.push(Heard::Block(sharding.shard_bytes));
            deliver(block, announcement, cache);
        } else {
            self.assembler.expect(now, self.id(number), sharding, cache.pipeline.buffers());
            if self.unmended_losses >= MAX_UNMENDED_LOSSES && number % TRY_PARITY_EVERY != 0 {
                self.assembler.doubt_datagrams(self.id(number));
            }
            self.awaited.insert(
                number,
                Awaited { announcement, announced_at: now, loss: BlockLoss::Partial, parity_to_trust: None },
            );
            self.reordering.overtaken(now, number);
            self.answered(now, number);
        }
        Ok(())
    }

    /// The sender has sent all that it will of this block, unless it is asked again.
    pub fn answered(&mut self, now: Time, number: u32) {
        if self.awaited.contains_key(&number) {
            self.answers.push_back((now, number));
        }
    }

    /// The sender has answered a probe, so what is still awaited holds up this worker's report.
    pub fn probed(&mut self) {
        self.reordering.end_stream();
    }

    /// Returns the requests that are due.
    pub fn poll(&mut self, now: Time, reach: &mut Reach) -> Vec<RepairRequest> {
        while let Some(number) = self.unannounced.give_up_next() {
            self.assembler.give_up(self.id(number));
        }
        self.reordering.forget_old(now);
        let (allowance, mut is_any_due) = (self.reordering.allowance(), false);
        while let Some((_, number)) = self.answers.pop_front_if(|(at, _)| *at + allowance <= now) {
            let block = self.id(number);
            self.assembler.answered(block..=block);
            is_any_due = true;
        }
        let requests = if is_any_due { self.assembler.requests() } else { Vec::new() };
        for request in &requests {
            self.note_request(request);
        }
        let sender = self.sender;
        self.awaited.retain(|&number, _| self.assembler.is_open(BlockId { sender, number }));
        for heard in self.heard.drain(..) {
            reach.record(heard, self.mtu);
        }
        requests
    }

    fn note_request(&mut self, request: &RepairRequest) {
        let Some(Awaited { announcement, loss, parity_to_trust, .. }) =
            self.awaited.get_mut(&request.block.number)
        else {
            return;
        };
        let Some(sharding) = announcement.sharding() else { return };
        let (missing, all) = (request.missing.len(), usize::from(sharding.originals));
        let is_mostly_lost = parity_to_trust.is_none() && missing > all / 2;
        *parity_to_trust = Some(if is_mostly_lost { missing.div_ceil(2) } else { 0 });
        self.unmended_losses = self.unmended_losses.saturating_add(is_mostly_lost.into());
        if *loss == BlockLoss::Partial && missing == all && request.parity_from == NO_PARITY {
            // One that was planned for a larger MTU never left the sender.
            let fits = announcement.shard_limit <= shard_limit(self.mtu, 0);
            self.heard.extend(fits.then_some(Heard::NothingOfBlock(sharding.shard_bytes)));
            *loss = BlockLoss::Unreached;
        }
    }

    pub fn due_at(&self) -> Option<Time> {
        self.answers
            .front()
            .map(|(at, _)| *at + self.reordering.allowance())
            .filter(|_| !self.awaited.is_empty())
    }

    /// Whether a block that was announced at or before `time` may still be completed.
    pub fn is_repairing_since(&self, time: Time) -> bool {
        self.awaited.values().any(|awaited| awaited.announced_at <= time)
    }

    fn id(&self, number: u32) -> BlockId {
        BlockId { sender: self.sender, number }
    }
}

/// Gives the cache a block if its header is the one that was announced. If not, its samples are fetched later.
fn deliver(block: Vec<u8>, announcement: Announcement, cache: &mut SampleCache) {
    let is_genuine = block.len() == announcement.block_bytes as usize
        && Header::parse(&block)
            .is_ok_and(|(_, end)| header_digest(&block[..end]) == announcement.header_digest);
    if !is_genuine || cache.accept(cache.pipeline.buffers().lend(block), 0).is_err() {
        tracing::debug!(block = announcement.number, "dropped a block with a forged frame");
        cache.policy.spoilt_blocks += 1;
    }
}
