//! The sender's side: frames a block, and answers requests to repair it.

use std::{mem, ops::Range};

use bytes::Bytes;

use super::{
    RepairMode, RepairRequest,
    parity::{self, LONGEST_RUN, Parity},
};
use crate::{
    frame::{BlockId, Frame, Sharding},
    pool::Pool,
    relay::frames_head,
};

/// A receiver whose parity is lost twice asks for the frames themselves, and a full queue loses a datagram for all
/// receivers at once. So where many have asked, parity after the first comes with a spare shard for every so many.
const REQUESTS_PER_SPARE_SHARD: u16 = 8;
const MAX_SPARE_SHARDS: u16 = 16;

/// Who should hear a repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairRecipients {
    AllReceivers,
    Asker,
}

enum RepairKind {
    Resend,
    ParityUpTo(u16),
}

/// A block that was sent, kept so that it can be repaired.
#[derive(Clone)]
pub struct SentBlock {
    pub id: BlockId,
    sharding: Sharding,
    /// The message that carries all original frames to a worker. Empty while they are dropped.
    message: Bytes,
    /// How many parity shards have been sent.
    parity_sent: u16,
    /// How many have asked for its first parity.
    requests: u16,
    /// What a [`ParityTask`] has made, until it is sent.
    unsent_parity: Parity,
}

/// Makes parity for a block, on any thread.
pub struct ParityTask {
    block: SentBlock,
    shards: Range<u16>,
}

impl ParityTask {
    pub fn run(&mut self) {
        self.block.make_parity(self.shards.clone());
    }

    /// For [`SentBlock::restore_frames`].
    pub fn into_block(self) -> SentBlock {
        self.block
    }
}

impl SentBlock {
    pub fn new(id: BlockId, block: &[u8], pool: &Pool) -> Self {
        Self::sharded(id, block, Sharding::of(block.len()), pool)
    }

    pub fn sharded(id: BlockId, block: &[u8], sharding: Sharding, pool: &Pool) -> Self {
        assert_eq!(block.len(), sharding.block_bytes);
        let head = frames_head(sharding.framed_bytes());
        let mut message = pool.take(head.len() + sharding.framed_bytes());
        message.clear();
        message.extend(head);
        for (shard, content) in (0..).zip(block.chunks(sharding.shard_bytes)) {
            Frame::write(&mut message, id, sharding, shard, content);
        }
        Self::framed(id, sharding, pool.share(message))
    }

    /// From the message that carries all its original frames.
    pub fn framed(id: BlockId, sharding: Sharding, message: Bytes) -> Self {
        Self { id, sharding, message, parity_sent: 0, requests: 0, unsent_parity: Parity::new() }
    }

    pub fn message(&self) -> &Bytes {
        &self.message
    }

    /// Whether its frames name it. Otherwise it is either received or never heard of, so nobody will ask.
    pub fn is_repairable(&self) -> bool {
        !self.sharding.is_anonymous()
    }

    /// Lets go of the frames, but remembers which parity has been sent.
    pub fn drop_frames(&mut self) {
        (self.message, self.unsent_parity) = Default::default();
    }

    /// Takes the frames of the same block, made anew, and any parity that was made of them.
    pub fn restore_frames(&mut self, remade: Self) {
        if (remade.id, remade.sharding) == (self.id, self.sharding) {
            (self.message, self.unsent_parity) = (remade.message, remade.unsent_parity);
        }
    }

    /// Whether the request calls for frames, and they must be restored first.
    pub fn lacks_frames_for(&self, request: &RepairRequest, mode: RepairMode) -> bool {
        self.message.is_empty() && self.repair_kind(request, mode).is_some()
    }

    /// The task to run first if [`Self::repair`] is not to make the request's parity itself. It makes some more than was
    /// asked for, which costs little and serves the receivers that have lost more.
    pub fn parity_task(&self, request: &RepairRequest, mode: RepairMode) -> Option<ParityTask> {
        let RepairKind::ParityUpTo(end) = self.repair_kind(request, mode)? else { return None };
        let is_made = (self.parity_sent..end).all(|number| self.unsent_parity.contains_key(&number));
        let ample = (end + end / 2).next_power_of_two().min(end.next_multiple_of(LONGEST_RUN));
        let shards = self.parity_sent..ample.min(self.sharding.parities());
        (!is_made && !self.message.is_empty()).then(|| ParityTask { block: self.clone(), shards })
    }

    /// A message of frames, or nothing if what was asked for is already on its way.
    pub fn repair(&mut self, request: &RepairRequest, mode: RepairMode) -> Option<(RepairRecipients, Bytes)> {
        self.requests = self.requests.saturating_add(u16::from(request.parity_from == 0));
        match self.repair_kind(request, mode).filter(|_| !self.message.is_empty())? {
            RepairKind::Resend => {
                let shards = request.missing.iter().map(|&shard| (shard, self.original(shard)));
                Some((RepairRecipients::Asker, self.frame(shards)))
            }
            RepairKind::ParityUpTo(end) => {
                let numbers = mem::replace(&mut self.parity_sent, end)..end;
                self.make_parity(numbers.clone());
                let frames = self
                    .frame(numbers.map(|it| (self.sharding.originals + it, &self.unsent_parity[&it][..])));
                self.unsent_parity.retain(|&number, _| number >= end);
                Some((RepairRecipients::AllReceivers, frames))
            }
        }
    }

    /// How to answer the request. Nothing if it is impossible, or if its parity has been sent already.
    fn repair_kind(
        &self,
        RepairRequest { missing, parity_from, .. }: &RepairRequest,
        mode: RepairMode,
    ) -> Option<RepairKind> {
        let originals = self.sharding.originals;
        if !(1..=originals.into()).contains(&missing.len()) || missing.iter().any(|&shard| shard >= originals)
        {
            return None;
        }
        let end = parity_from.saturating_add(missing.len() as u16);
        if mode == RepairMode::Resend || end > self.sharding.parities() {
            return Some(RepairKind::Resend);
        }
        let is_last_try = *parity_from > 0 && self.sharding.is_for_datagrams();
        let spare = if is_last_try { self.requests / REQUESTS_PER_SPARE_SHARD } else { 0 };
        let with_spare = (end + spare.min(MAX_SPARE_SHARDS)).min(self.sharding.parities());
        (end > self.parity_sent).then_some(RepairKind::ParityUpTo(with_spare))
    }

    fn original(&self, shard: u16) -> &[u8] {
        let frames = &self.message[self.message.len() - self.sharding.framed_bytes()..];
        let header_bytes = self.sharding.header_bytes();
        let start = usize::from(shard) * (header_bytes + self.sharding.shard_bytes) + header_bytes;
        &frames[start..][..self.sharding.bytes_of(shard)]
    }

    fn make_parity(&mut self, numbers: Range<u16>) {
        let wanted = Vec::from_iter(numbers.filter(|number| !self.unsent_parity.contains_key(number)));
        let made = parity::encode(self.sharding, |shard| self.original(shard), &wanted);
        self.unsent_parity.extend(made);
    }

    /// A message with a frame for each of these shards.
    fn frame<'a>(&self, shards: impl Iterator<Item = (u16, &'a [u8])> + Clone) -> Bytes {
        let bytes = shards.clone().map(|(_, content)| self.sharding.header_bytes() + content.len()).sum();
        let mut message = frames_head(bytes);
        message.reserve_exact(bytes);
        for (shard, content) in shards {
            Frame::write(&mut message, self.id, self.sharding, shard, content);
        }
        message.into()
    }
}
