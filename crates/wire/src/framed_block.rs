//! Encodes a [block](crate::block) straight into its [frames](crate::frame).
//!
//! Samples are read in pieces that stay in the core's cache while they are hashed and XORed. So each byte comes from main
//! memory once, and each packet goes there once.

use std::ops::Range;

use reshuffle_plan::{Mask, bits};
use smallvec::SmallVec;

use crate::{
    block::Header,
    frame::{BlockId, Frame, Sharding},
    relay::frames_head,
    xor::UncachedWriter,
};

/// The layout of the message that carries all of a block's original frames.
pub struct FramedBlock {
    pub header: Header,
    pub sharding: Sharding,
    /// The samples that are in some packet. Of the others it has only the labels.
    pub summed: Mask,
    written_header: Vec<u8>,
    message_head: Vec<u8>,
}

/// Room for one piece of each of a block's samples.
#[derive(Clone)]
pub struct PieceBuffer {
    bytes: Vec<u8>,
    max_bytes: usize,
}

impl PieceBuffer {
    pub fn of_at_most(max_bytes: usize) -> Self {
        Self { bytes: Vec::new(), max_bytes }
    }
}

impl FramedBlock {
    /// `sharding` takes the block's length.
    pub fn new(header: Header, sharding: impl FnOnce(usize) -> Sharding) -> Self {
        let mut written_header = Vec::with_capacity(256);
        header.write(&mut written_header);
        let sharding = sharding(written_header.len() + header.payload_bytes());
        let summed = header.packets.iter().fold(0, |all, packet| all | packet);
        Self { header, sharding, summed, written_header, message_head: frames_head(sharding.framed_bytes()) }
    }

    pub fn written_header(&self) -> &[u8] {
        &self.written_header
    }

    pub fn message_bytes(&self) -> usize {
        self.message_head.len() + self.sharding.framed_bytes()
    }

    /// Fills `message`, which has [`Self::message_bytes`]. `read(sample, offset, into)` is called for each summed sample's
    /// pieces in order, and once for a sample that has none.
    pub fn encode<E>(
        &self,
        id: BlockId,
        message: &mut [u8],
        buffer: &mut PieceBuffer,
        mut read: impl FnMut(usize, u64, &mut [u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let (head, bytes) = message.split_at_mut(self.message_head.len());
        head.copy_from_slice(&self.message_head);
        let mut frames = Frames {
            bytes,
            id,
            sharding: self.sharding,
            is_staged: self.sharding.is_for_datagrams() && reshuffle_plan::trying(b'w'),
        };
        let payload_at = self.written_header.len();
        frames.set(0..payload_at, &[&self.written_header]);

        let (header, packets) = (&self.header, self.header.packet_ranges());
        let spans: SmallVec<[_; 8]> = bits(self.summed).map(|sample| (sample, header.span(sample))).collect();
        let longest = spans.iter().map(|(_, span)| (span.end - span.start) as usize).max().unwrap_or(0);
        if let ([(sample, span)], 1, 1) = (&spans[..], packets.len(), self.sharding.originals) {
            read(*sample, span.start, &mut frames.bytes[self.sharding.header_bytes() + payload_at..])?;
        } else {
            // BLAKE3 is fastest on powers of two.
            let piece_bytes = longest.clamp(1, 1 << (buffer.max_bytes / spans.len().max(1)).ilog2());
            buffer.bytes.resize(buffer.bytes.len().max(spans.len() * piece_bytes), 0);
            for from in (0..longest.max(1)).step_by(piece_bytes) {
                let piece_of = |bytes: usize| bytes.saturating_sub(from).min(piece_bytes);
                let mut pieces = SmallVec::<[&[u8]; 8]>::from_elem(&[], header.labels.len());
                for (&(sample, ref span), room) in spans.iter().zip(buffer.bytes.chunks_mut(piece_bytes)) {
                    let piece = &mut room[..piece_of((span.end - span.start) as usize)];
                    if from == 0 || !piece.is_empty() {
                        read(sample, span.start + from as u64, piece)?;
                    }
                    pieces[sample] = piece;
                }
                for (&packet, range) in header.packets.iter().zip(&packets) {
                    let terms: SmallVec<[_; 8]> = bits(packet).map(|sample| pieces[sample]).collect();
                    let start = payload_at + range.start + from;
                    frames.set(start..start + piece_of(range.len()), &terms);
                }
            }
        }
        frames.finish(id);
        Ok(())
    }
}

/// A block's frames, end to end.
struct Frames<'a> {
    bytes: &'a mut [u8],
    id: BlockId,
    is_staged: bool,
    sharding: Sharding,
}

impl Frames<'_> {
    /// Sets these bytes of the block to the XOR of `terms`, each padded with zeros.
    fn set(&mut self, range: Range<usize>, terms: &[&[u8]]) {
        if range.is_empty() {
            return;
        }
        let (shard_bytes, mut at) = (self.sharding.shard_bytes, range.start);
        let header_bytes = self.sharding.header_bytes();
        let mut writer = UncachedWriter::new(self.bytes);
        writer.skip(at + at.div_ceil(shard_bytes) * header_bytes);
        let mut terms = SmallVec::<[&[u8]; 8]>::from_slice(terms);
        if self.is_staged {
            thread_local!(static STAGE: std::cell::RefCell<Vec<u8>> = std::cell::RefCell::new(vec![0; 48 << 10]));
            return STAGE.with_borrow_mut(|stage| {
                let mut filled = 0;
                while at < range.end {
                    let length = (range.end - at).min(shard_bytes - at % shard_bytes);
                    if at % shard_bytes == 0 {
                        Frame::finish(
                            &mut stage[filled..],
                            self.id,
                            self.sharding,
                            (at / shard_bytes) as u16,
                        );
                        filled += header_bytes;
                    }
                    crate::xor::xor_of_all(&mut stage[filled..][..length], &terms);
                    terms.iter_mut().for_each(|term| *term = term.get(length..).unwrap_or_default());
                    (at, filled) = (at + length, filled + length);
                    if filled >= 24 << 10 || at == range.end {
                        writer.write_xor(std::mem::take(&mut filled), &[stage]);
                    }
                }
            });
        }
        while at < range.end {
            let length = (range.end - at).min(shard_bytes - at % shard_bytes);
            writer.skip(if at % shard_bytes == 0 { header_bytes } else { 0 });
            writer.write_xor(length, &terms);
            terms.iter_mut().for_each(|term| *term = term.get(length..).unwrap_or_default());
            at += length;
        }
    }

    fn finish(self, id: BlockId) {
        if self.is_staged {
            return;
        }
        let frame_bytes = self.sharding.header_bytes() + self.sharding.shard_bytes;
        for (shard, frame) in (0..).zip(self.bytes.chunks_mut(frame_bytes)) {
            Frame::finish(frame, id, self.sharding, shard);
        }
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::SampleId;

    use std::convert::Infallible;

    use proptest::{prelude::*, test_runner::RngSeed};
    use reshuffle_plan::Label;

    use super::*;
    use crate::{block, pool::Pool, repair::SentBlock};

    fn content(sample: usize, offset: u64, into: &mut [u8]) -> Result<(), Infallible> {
        into.iter_mut().zip(offset..).for_each(|(byte, at)| *byte = (at * (sample as u64 + 3) % 251) as u8);
        Ok(())
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]
        #[test]
        fn it_makes_the_frames_of_the_plainly_encoded_block_whatever_the_message_held(
            sizes in prop::collection::vec(prop_oneof![0..3u64, 0..1500u64, 0..20_000u64], 1..7),
            packets in prop::collection::vec(any::<Mask>(), 1..5),
            shard_limit in 0..40u8,
            buffer_bytes in 100..50_000usize,
        ) {
            let labels = (0..).zip(&sizes).map(|(sample, &size)| Label { size, ..Label::of(SampleId(sample), "", &[]) });
            let packets = packets.iter().map(|packet| 1 + packet % ((1 << sizes.len()) - 1));
            let header = Header::new(labels.collect(), packets.collect(), 0);
            let sharding = |bytes| Sharding::for_datagrams(bytes, shard_limit).unwrap_or(Sharding::of(bytes));
            let (framed, id) = (FramedBlock::new(header.clone(), sharding), BlockId::default());
            let mut message = vec![0xaa; framed.message_bytes()];
            framed.encode(id, &mut message, &mut PieceBuffer::of_at_most(buffer_bytes), content).unwrap();

            let plain = block::encode(&header, &mut vec![], &mut vec![], content).unwrap().to_vec();
            prop_assert!(message == SentBlock::sharded(id, &plain, framed.sharding, &Pool::default()).message()[..]);
        }
    }
}
