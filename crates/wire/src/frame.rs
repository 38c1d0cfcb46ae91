//! Frames: what the link carries and may lose. Each stands alone, as a datagram would.
//!
//! ```text
//! checksum u32 | sender u32 | block number u32 | block bytes u32 | shard u16 | the shard's bytes
//! ```

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{block::MAX_BLOCK_BYTES, message::Malformed};

pub const MAX_FRAME_BYTES: usize = 9000;
pub const HEADER_BYTES: usize = 18;
const CHECKSUM_BYTES: usize = 4;
/// Parity is worked out in pieces of this size.
pub(crate) const SHARD_UNIT_BYTES: usize = 64;
const MAX_SHARD_BYTES: usize = (MAX_FRAME_BYTES - HEADER_BYTES) / SHARD_UNIT_BYTES * SHARD_UNIT_BYTES;

/// Drawn at random when a process starts, so that a restarted node never passes for its old self.
pub type Incarnation = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId {
    pub sender: Incarnation,
    pub number: u32,
}

/// How a block of some length is cut up. The first `originals` shards are the block itself, in equal
/// parts but for a shorter last one; those after are parity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cut {
    pub block_bytes: usize,
    pub originals: u16,
    pub shard_bytes: usize,
}

impl Cut {
    pub fn of(block_bytes: usize) -> Self {
        let originals = block_bytes.div_ceil(MAX_SHARD_BYTES).max(1);
        let shard_bytes = block_bytes.div_ceil(originals).next_multiple_of(SHARD_UNIT_BYTES);
        Self { block_bytes, originals: originals as u16, shard_bytes }
    }

    /// Enough for a tenth of the frames lost at every receiver; beyond that, repair falls back to resending.
    pub fn parities(&self) -> u16 {
        (self.originals / 4).max(4).next_power_of_two()
    }

    pub fn bytes_of(&self, shard: u16) -> usize {
        let is_last = shard + 1 == self.originals;
        if is_last { self.block_bytes - usize::from(shard) * self.shard_bytes } else { self.shard_bytes }
    }

    /// What the block's original frames weigh on the link.
    pub fn framed_bytes(&self) -> usize {
        self.block_bytes + usize::from(self.originals) * HEADER_BYTES
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Frame<'a> {
    pub block: BlockId,
    pub cut: Cut,
    pub shard: u16,
    /// The whole frame, header included.
    pub bytes: &'a [u8],
}

impl<'a> Frame<'a> {
    pub fn write(out: &mut Vec<u8>, block: BlockId, cut: Cut, shard: u16, content: &[u8]) {
        let start = out.len();
        out.extend([0; CHECKSUM_BYTES]);
        out.extend([block.sender, block.number, cut.block_bytes as u32].map(u32::to_le_bytes).as_flattened());
        out.extend(shard.to_le_bytes());
        out.extend_from_slice(content);
        let (checksum, rest) = out[start..].split_at_mut(CHECKSUM_BYTES);
        checksum.copy_from_slice(&(XxHash3_64::oneshot(rest) as u32).to_le_bytes());
    }

    fn read(bytes: &'a [u8]) -> Option<Self> {
        let header = bytes.first_chunk::<HEADER_BYTES>()?;
        let word =
            |at: usize| u32::from_le_bytes([header[at], header[at + 1], header[at + 2], header[at + 3]]);
        let (block_bytes, shard) = (word(12) as usize, u16::from_le_bytes([header[16], header[17]]));
        let cut = (1..=MAX_BLOCK_BYTES).contains(&block_bytes).then(|| Cut::of(block_bytes))?;
        let length = (shard < cut.originals + cut.parities()).then(|| HEADER_BYTES + cut.bytes_of(shard))?;
        Some(Self {
            block: BlockId { sender: word(4), number: word(8) },
            cut,
            shard,
            bytes: bytes.get(..length)?,
        })
    }

    pub fn content(&self) -> &'a [u8] {
        &self.bytes[HEADER_BYTES..]
    }

    pub fn is_intact(&self) -> bool {
        let (checksum, rest) = self.bytes.split_at(CHECKSUM_BYTES);
        checksum == (XxHash3_64::oneshot(rest) as u32).to_le_bytes()
    }
}

/// Splits frames that lie end to end. Checksums are the receiver's business.
pub fn frames(mut bytes: &[u8]) -> impl Iterator<Item = Result<Frame<'_>, Malformed>> {
    std::iter::from_fn(move || {
        if bytes.is_empty() {
            return None;
        }
        let frame = Frame::read(bytes);
        bytes = frame.map_or(&[], |frame| &bytes[frame.bytes.len()..]);
        Some(frame.ok_or(Malformed("frame")))
    })
}
