//! The sender's side: framing a block, and answering requests for it.

use bytes::Bytes;

use super::{RepairMode, RepairRequest};
use crate::{
    frame::{BlockId, Cut, Frame, HEADER_BYTES},
    pool::Pool,
    relay::frames_head,
};

/// Who should hear a repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    AllReceivers,
    Asker,
}

pub struct SentBlock {
    pub id: BlockId,
    cut: Cut,
    /// The message that carries all original frames to a worker.
    message: Bytes,
    /// Worked out at the first request.
    parity: Vec<Vec<u8>>,
    parity_sent: u16,
}

impl SentBlock {
    pub fn new(id: BlockId, block: &[u8], pool: &Pool) -> Self {
        let cut = Cut::of(block.len());
        let head = frames_head(cut.framed_bytes());
        let mut message = pool.take(head.len() + cut.framed_bytes());
        message.clear();
        message.extend(head);
        for (shard, content) in (0..).zip(block.chunks(cut.shard_bytes)) {
            Frame::write(&mut message, id, cut, shard, content);
        }
        Self { id, cut, message: pool.share(message), parity: Vec::new(), parity_sent: 0 }
    }

    pub fn message(&self) -> &Bytes {
        &self.message
    }

    /// A block of one frame is either received or never heard of, so nobody will ask about it.
    pub fn is_repairable(&self) -> bool {
        self.cut.originals > 1
    }

    /// A message of frames, or nothing if what was asked for is already on its way.
    pub fn repair(&mut self, request: &RepairRequest, mode: RepairMode) -> Option<(Audience, Bytes)> {
        let originals = self.cut.originals;
        if request.missing.len() > originals.into() || request.missing.iter().any(|&shard| shard >= originals)
        {
            return None;
        }
        let parity_to = request.parity_from.saturating_add(request.missing.len() as u16);
        if mode == RepairMode::Resend || parity_to > self.cut.parities() {
            let shards = request.missing.iter().map(|&shard| (shard, self.original(shard)));
            return Some((Audience::Asker, self.frame(shards)?));
        }
        if self.parity.is_empty() {
            self.parity = self.make_parity().ok()?;
        }
        let fresh = self.parity_sent..parity_to;
        self.parity_sent = self.parity_sent.max(parity_to);
        let shards = fresh.map(|index| (originals + index, &self.parity[usize::from(index)][..]));
        Some((Audience::AllReceivers, self.frame(shards)?))
    }

    fn original(&self, shard: u16) -> &[u8] {
        let frames = &self.message[self.message.len() - self.cut.framed_bytes()..];
        let start = usize::from(shard) * (HEADER_BYTES + self.cut.shard_bytes) + HEADER_BYTES;
        &frames[start..][..self.cut.bytes_of(shard)]
    }

    fn make_parity(&self) -> Result<Vec<Vec<u8>>, reed_solomon_simd::Error> {
        let mut last = self.original(self.cut.originals - 1).to_vec();
        last.resize(self.cut.shard_bytes, 0);
        let shards = (0..self.cut.originals - 1).map(|shard| self.original(shard)).chain([&last[..]]);
        reed_solomon_simd::encode(self.cut.originals.into(), self.cut.parities().into(), shards)
    }

    fn frame<'a>(&self, shards: impl Iterator<Item = (u16, &'a [u8])> + Clone) -> Option<Bytes> {
        let bytes = shards.clone().map(|(_, content)| HEADER_BYTES + content.len()).sum();
        let mut message = frames_head(bytes);
        message.reserve_exact(bytes);
        shards.for_each(|(shard, content)| Frame::write(&mut message, self.id, self.cut, shard, content));
        (bytes > 0).then(|| message.into())
    }
}
