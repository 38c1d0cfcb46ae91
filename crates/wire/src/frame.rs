//! Frames: what the link carries and may lose. Each stands alone, as a datagram would.
//!
//! ```text
//! version u8 | checksum u32 | shard u16 | sender u32 | block number u32 | block bytes u32 | the shard's bytes
//! version u8 | checksum u32 | 0x8000 + block bytes, u16 | the block
//! version u8 | checksum u32 | 0xffff | block bytes u32 | the block
//! two bits set | block bytes, 23 bits | shard, 15 bits | shard limit u8 | block number u32 | the shard's bytes
//! ```
//!
//! The second form is for a block of one frame. Nobody assembles or asks about that, so it needs no id.
//!
//! The third is the same for a long block, on a link that loses nothing. Nobody need copy it, and its checksum covers only its
//! start, with the block's header: the hashes in that guard the rest.
//!
//! The fourth is for a block that travels in datagrams, whose shards must fit the MTU. Its *shard limit* is in units of 64 bytes,
//! and its fields are big-endian. The seal or the connection that brings it stands in for a version and a checksum, and says who sent it.

use std::ops::{Range, RangeInclusive};

use bytes::{Buf, BufMut};
use reshuffle_agreement::newtype;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{
    block::MAX_BLOCK_BYTES,
    message::{DecodeError, Malformed},
    version,
};

pub const MAX_FRAME_BYTES: usize = 9000;
pub const HEADER_BYTES: usize = 19;
/// At MTU 1500, this leaves room for 22 units and 12 receivers.
pub const DATAGRAM_HEADER_BYTES: usize = 10;
const SINGLE_HEADER_BYTES: usize = 7;
const LONG_HEADER_BYTES: usize = 11;
/// Mark the second form, and the third.
const SINGLE_FRAME: u16 = 0x8000;
const LONG_FRAME: u16 = 0xffff;
/// Where the checksum lies. It covers what follows it, up to [`MAX_FRAME_BYTES`].
const CHECKSUM: Range<usize> = 1..5;
/// Parity is worked out in pieces of this size.
pub const SHARD_UNIT_BYTES: usize = 64;
const MAX_SHARD_BYTES: usize = (MAX_FRAME_BYTES - HEADER_BYTES) / SHARD_UNIT_BYTES * SHARD_UNIT_BYTES;
/// Keeps the numbers of the longest block's shards below [`SINGLE_FRAME`].
const MIN_SHARD_LIMIT: u8 = 6;
pub const MAX_ORIGINALS: usize = MAX_BLOCK_BYTES.div_ceil(MIN_SHARD_LIMIT as usize * SHARD_UNIT_BYTES);
/// Begins the fourth form. It has two bits, so that no flipped bit makes a version pass for it.
const DATAGRAM_MARK: u8 = 0b1100_0000;
/// The fourth form's mark, block bytes and shard share so many bytes.
const PACKED_BYTES: usize = 5;
const BLOCK_BYTES_BITS: u32 = 23;
const SHARD_BITS: u32 = 15;
const _: () =
    assert!(version::FRAMES.version & DATAGRAM_MARK == 0 && MAX_BLOCK_BYTES < 1 << BLOCK_BYTES_BITS);

newtype! {
    /// Names one process of a node. Drawn at random when it starts, so that a restarted node never passes
    /// for its old self.
    Incarnation(u32)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId {
    pub sender: Incarnation,
    /// Wraps within days at 100 Gbit/s, so it tells recent blocks apart and never says which came first.
    pub number: u32,
}

impl BlockId {
    /// Every id that this sender could use.
    pub fn all_from(sender: Incarnation) -> RangeInclusive<Self> {
        Self { sender, number: 0 }..=Self { sender, number: u32::MAX }
    }
}

/// How a block of some length is cut up. The first `originals` shards are the block itself, in equal
/// parts but for a shorter last one; those after are parity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sharding {
    pub block_bytes: usize,
    pub originals: u16,
    pub shard_bytes: usize,
    /// Zero unless the block travels in datagrams.
    pub shard_limit: u8,
}

impl Sharding {
    pub fn of(block_bytes: usize) -> Self {
        Self::within(block_bytes, MAX_SHARD_BYTES, 0)
    }

    /// One frame, unless the block's header is too long for its checksum.
    pub fn for_lossless_link(block_bytes: usize, block_header_bytes: usize) -> Self {
        if block_header_bytes <= MAX_SHARD_BYTES { Self::whole(block_bytes) } else { Self::of(block_bytes) }
    }

    fn whole(block_bytes: usize) -> Self {
        Self::within(block_bytes, MAX_BLOCK_BYTES, 0)
    }

    /// Nothing if no block could be so.
    pub fn for_datagrams(block_bytes: usize, shard_limit: u8) -> Option<Self> {
        ((1..=MAX_BLOCK_BYTES).contains(&block_bytes) && shard_limit >= MIN_SHARD_LIMIT)
            .then(|| Self::within(block_bytes, usize::from(shard_limit) * SHARD_UNIT_BYTES, shard_limit))
    }

    fn within(block_bytes: usize, max_shard_bytes: usize, shard_limit: u8) -> Self {
        let originals = block_bytes.div_ceil(max_shard_bytes).max(1);
        let shard_bytes = block_bytes.div_ceil(originals).next_multiple_of(SHARD_UNIT_BYTES);
        Self { block_bytes, originals: originals as u16, shard_bytes, shard_limit }
    }

    pub fn is_for_datagrams(&self) -> bool {
        self.shard_limit > 0
    }

    /// Whether its one frame takes the form that has no id.
    pub fn is_anonymous(&self) -> bool {
        self.originals == 1 && !self.is_for_datagrams()
    }

    /// How many parity shards the block can have: enough for a tenth of the frames lost at every receiver.
    /// Beyond that, repair falls back to resending.
    ///
    /// A full queue in a switch drops a burst of datagrams for all its receivers, and that may be all of a short block.
    /// Parity makes it good once, where resending would do so for each.
    pub fn parities(&self) -> u16 {
        (self.originals / 4).max(if self.is_for_datagrams() { 128 } else { 4 }).next_power_of_two()
    }

    pub fn bytes_of(&self, shard: u16) -> usize {
        let is_last = shard + 1 == self.originals;
        if is_last { self.block_bytes - usize::from(shard) * self.shard_bytes } else { self.shard_bytes }
    }

    /// The bytes of the block's original frames, headers included.
    pub fn framed_bytes(&self) -> usize {
        self.block_bytes + usize::from(self.originals) * self.header_bytes()
    }

    pub fn header_bytes(&self) -> usize {
        match (self.is_anonymous(), self.is_long()) {
            _ if self.is_for_datagrams() => DATAGRAM_HEADER_BYTES,
            (false, _) => HEADER_BYTES,
            (true, false) => SINGLE_HEADER_BYTES,
            (true, true) => LONG_HEADER_BYTES,
        }
    }

    fn is_long(&self) -> bool {
        self.shard_bytes > MAX_SHARD_BYTES && self.is_anonymous()
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Frame<'a> {
    /// A frame for datagrams names no sender, until it is [`Self::sent_by`] one.
    pub block: BlockId,
    pub sharding: Sharding,
    pub shard: u16,
    /// The whole frame, header included.
    pub bytes: &'a [u8],
}

impl<'a> Frame<'a> {
    pub fn sent_by(self, sender: Incarnation) -> Self {
        Self { block: BlockId { sender, ..self.block }, ..self }
    }

    /// Appends the frame that carries this shard.
    pub fn write(out: &mut Vec<u8>, block: BlockId, sharding: Sharding, shard: u16, content: &[u8]) {
        assert_eq!(
            content.len(),
            sharding.bytes_of(shard),
            "a reader takes a shard's length from its number"
        );
        let start = out.len();
        out.resize(start + sharding.header_bytes(), 0);
        out.extend_from_slice(content);
        Self::finish(&mut out[start..], block, sharding, shard);
    }

    /// Writes the header of a frame whose content is in place.
    pub(crate) fn finish(frame: &mut [u8], block: BlockId, sharding: Sharding, shard: u16) {
        if sharding.is_for_datagrams() {
            let mut fields = &mut frame[..];
            fields.put_uint((sharding.block_bytes as u64) << SHARD_BITS | u64::from(shard), PACKED_BYTES);
            fields.put_u8(sharding.shard_limit);
            fields.put_u32(block.number);
            frame[0] |= DATAGRAM_MARK;
            return;
        }
        frame[0] = version::FRAMES.version;
        let mut fields = &mut frame[CHECKSUM.end..];
        if sharding.is_long() {
            fields.put_u16_le(LONG_FRAME);
            fields.put_u32_le(sharding.block_bytes as u32);
        } else if sharding.is_anonymous() {
            fields.put_u16_le(SINGLE_FRAME + sharding.block_bytes as u16);
        } else {
            fields.put_u16_le(shard);
            fields.put_u32_le(block.sender.0);
            fields.put_u32_le(block.number);
            fields.put_u32_le(sharding.block_bytes as u32);
        }
        let checksum = checksum_of(frame);
        frame[CHECKSUM].copy_from_slice(&checksum);
    }

    fn read(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let frame = match *bytes.first().ok_or(Malformed("frame"))? {
            DATAGRAM_MARK.. => Self::read_datagram_fields(bytes),
            version => version::FRAMES.check(version).map(|()| Self::read_fields(bytes))?,
        };
        Ok(frame.ok_or(Malformed("frame"))?)
    }

    fn read_datagram_fields(bytes: &'a [u8]) -> Option<Self> {
        let mut fields = bytes;
        let (packed, shard_limit) = (fields.try_get_uint(PACKED_BYTES).ok()?, fields.try_get_u8().ok()?);
        let block = BlockId { number: fields.try_get_u32().ok()?, ..BlockId::default() };
        let (block_bytes, shard) =
            ((packed >> SHARD_BITS) % (1 << BLOCK_BYTES_BITS), (packed % (1 << SHARD_BITS)) as u16);
        let sharding = Sharding::for_datagrams(block_bytes as usize, shard_limit)?;
        Self::starting(bytes, block, sharding, shard)
    }

    fn read_fields(bytes: &'a [u8]) -> Option<Self> {
        let mut fields = bytes.get(CHECKSUM.end..)?;
        let lead = fields.try_get_u16_le().ok()?;
        let mut word = || fields.try_get_u32_le().ok();
        let (block, length, shard) = match lead.checked_sub(SINGLE_FRAME) {
            Some(_) if lead == LONG_FRAME => (BlockId::default(), word()? as usize, 0),
            Some(block_bytes) => (BlockId::default(), block_bytes.into(), 0),
            None => (BlockId { sender: Incarnation(word()?), number: word()? }, word()? as usize, lead),
        };
        if !(1..=MAX_BLOCK_BYTES).contains(&length) {
            return None;
        }
        let sharding = if lead == LONG_FRAME { Sharding::whole(length) } else { Sharding::of(length) };
        if sharding.is_anonymous() != (lead >= SINGLE_FRAME) || sharding.is_long() != (lead == LONG_FRAME) {
            return None;
        }
        Self::starting(bytes, block, sharding, shard)
    }

    fn starting(bytes: &'a [u8], block: BlockId, sharding: Sharding, shard: u16) -> Option<Self> {
        if shard >= sharding.originals + sharding.parities() {
            return None;
        }
        let bytes = bytes.get(..sharding.header_bytes() + sharding.bytes_of(shard))?;
        Some(Self { block, sharding, shard, bytes })
    }

    pub fn content(&self) -> &'a [u8] {
        &self.bytes[self.sharding.header_bytes()..]
    }

    /// Whether the checksum holds.
    pub fn is_intact(&self) -> bool {
        self.sharding.is_for_datagrams() || self.bytes[CHECKSUM] == checksum_of(self.bytes)
    }
}

fn checksum_of(frame: &[u8]) -> [u8; 4] {
    (XxHash3_64::oneshot(&frame[CHECKSUM.end..frame.len().min(MAX_FRAME_BYTES)]) as u32).to_le_bytes()
}

/// Splits frames that lie end to end, and stops after the first error. It does not check their checksums.
pub fn frames(mut bytes: &[u8]) -> impl Iterator<Item = Result<Frame<'_>, DecodeError>> {
    std::iter::from_fn(move || {
        if bytes.is_empty() {
            return None;
        }
        let frame = Frame::read(bytes);
        bytes = frame.map_or(&[], |frame| &bytes[frame.bytes.len()..]);
        Some(frame)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_for_datagrams_reads_back_at_the_limits_of_its_fields() {
        let block = BlockId { sender: Incarnation(1), number: u32::MAX - 1 };
        for (block_bytes, limit) in [(1, u8::MAX), (125_000, 22), (MAX_BLOCK_BYTES, MIN_SHARD_LIMIT)] {
            let sharding = Sharding::for_datagrams(block_bytes, limit).unwrap();
            for shard in [0, sharding.originals - 1, sharding.originals + sharding.parities() - 1] {
                let (mut bytes, content) = (Vec::new(), vec![9; sharding.bytes_of(shard)]);
                Frame::write(&mut bytes, block, sharding, shard, &content);
                let frame = Frame::read(&bytes).unwrap().sent_by(block.sender);
                assert_eq!((frame.block, frame.sharding, frame.shard), (block, sharding, shard));
                assert!(frame.content() == content && bytes.len() == 10 + content.len());
                assert!((0..bytes.len()).all(|length| Frame::read(&bytes[..length]).is_err()));
            }
        }
    }

    #[test]
    fn a_frame_of_any_form_reads_back_and_shows_any_flipped_bit() {
        let [short, full, cut] = [1, MAX_SHARD_BYTES, MAX_SHARD_BYTES + 1].map(Sharding::of);
        let [long, of_long_keys] =
            [100, MAX_SHARD_BYTES + 1].map(|it| Sharding::for_lossless_link(100_000, it));
        for (sharding, header_bytes) in [(short, 7), (full, 7), (cut, 19), (long, 11), (of_long_keys, 19)] {
            let mut bytes = Vec::new();
            let content = vec![9; sharding.bytes_of(0)];
            Frame::write(&mut bytes, BlockId { sender: Incarnation(1), number: 2 }, sharding, 0, &content);
            let frame = Frame::read(&bytes).unwrap();
            assert!(frame.is_intact() && frame.sharding == sharding && frame.content() == content);
            assert_eq!(bytes.len(), header_bytes + content.len());
            for bit in 0..(header_bytes + 1) * 8 {
                let mut damaged = bytes.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                assert!(!Frame::read(&damaged).is_ok_and(|frame| frame.is_intact()));
            }
        }
    }
}
