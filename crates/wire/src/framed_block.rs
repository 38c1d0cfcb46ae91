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
    frame_runs::FrameRuns,
    relay::frames_head,
    xor::{LINE_BYTES, UncachedWriter},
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
    /// For [`FrameRuns`].
    frames: Vec<u8>,
}

impl PieceBuffer {
    pub fn of_at_most(max_bytes: usize) -> Self {
        Self { bytes: Vec::new(), max_bytes, frames: Vec::new() }
    }

    /// Vectors that straddle two of the cache's lines take twice as long to load.
    fn aligned(&mut self, bytes: usize) -> &mut [u8] {
        self.bytes.resize(self.bytes.len().max(bytes + LINE_BYTES), 0);
        let start = self.bytes.as_ptr().addr().wrapping_neg() % LINE_BYTES;
        &mut self.bytes[start..][..bytes]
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
        let mut frames = Frames { bytes, sharding: self.sharding };
        if (self.summed.count_ones(), self.header.packets.len(), self.sharding.originals) == (1, 1, 1) {
            let (sample, payload_at) = (self.summed.trailing_zeros() as usize, self.written_header.len());
            frames.set(0..payload_at, &[&self.written_header]);
            let payload = &mut frames.bytes[self.sharding.header_bytes() + payload_at..];
            read(sample, self.header.span(sample).start, payload)?;
        } else {
            self.sum_pieces(buffer, read, |range, terms| frames.set(range, terms))?;
        }
        frames.finish(id);
        Ok(())
    }

    /// As [`Self::encode`], but hands each frame to `take` while it is in the core's cache. They come a few at a time, end
    /// to end, and in no fixed order.
    pub fn stream<E>(
        &self,
        id: BlockId,
        message: Option<&mut [u8]>,
        buffer: &mut PieceBuffer,
        read: impl FnMut(usize, u64, &mut [u8]) -> Result<(), E>,
        mut take: impl FnMut(&[u8]),
    ) -> Result<(), E> {
        let mut kept = message.map(|message| {
            let (head, frames) = message.split_at_mut(self.message_head.len());
            head.copy_from_slice(&self.message_head);
            frames
        });
        let mut room = std::mem::take(&mut buffer.frames);
        let mut runs = FrameRuns::new(id, self.sharding, &mut room, |offset, frames: &[u8]| {
            take(frames);
            if let Some(kept) = &mut kept {
                UncachedWriter::new(&mut kept[offset..]).write_xor(frames.len(), &[frames]);
            }
        });
        let outcome = self.sum_pieces(buffer, read, |range, terms| runs.set(range, terms));
        drop(runs);
        buffer.frames = room;
        outcome
    }

    /// Calls `set(range, terms)` so that each byte of the block is in one range. It is the XOR of the terms, padded with zeros.
    fn sum_pieces<E>(
        &self,
        buffer: &mut PieceBuffer,
        mut read: impl FnMut(usize, u64, &mut [u8]) -> Result<(), E>,
        mut set: impl FnMut(Range<usize>, &[&[u8]]),
    ) -> Result<(), E> {
        let payload_at = self.written_header.len();
        set(0..payload_at, &[&self.written_header]);

        let (header, packets) = (&self.header, self.header.packet_ranges());
        let spans: SmallVec<[_; 8]> = bits(self.summed).map(|sample| (sample, header.span(sample))).collect();
        let longest = spans.iter().map(|(_, span)| (span.end - span.start) as usize).max().unwrap_or(0);
        // BLAKE3 is fastest on powers of two.
        let piece_bytes = longest.clamp(1, 1 << (buffer.max_bytes / spans.len().max(1)).ilog2());
        let rooms = buffer.aligned(spans.len() * piece_bytes);
        for from in (0..longest.max(1)).step_by(piece_bytes) {
            let piece_of = |bytes: usize| bytes.saturating_sub(from).min(piece_bytes);
            let mut pieces = SmallVec::<[&[u8]; 8]>::from_elem(&[], header.labels.len());
            for (&(sample, ref span), room) in spans.iter().zip(rooms.chunks_mut(piece_bytes)) {
                let piece = &mut room[..piece_of((span.end - span.start) as usize)];
                if from == 0 || !piece.is_empty() {
                    read(sample, span.start + from as u64, piece)?;
                }
                pieces[sample] = piece;
            }
            for (&packet, range) in header.packets.iter().zip(&packets) {
                let terms: SmallVec<[_; 8]> = bits(packet).map(|sample| pieces[sample]).collect();
                let start = payload_at + range.start + from;
                set(start..start + piece_of(range.len()), &terms);
            }
        }
        Ok(())
    }
}

/// A block's frames, end to end.
struct Frames<'a> {
    bytes: &'a mut [u8],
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
        while at < range.end {
            let length = (range.end - at).min(shard_bytes - at % shard_bytes);
            writer.skip(if at % shard_bytes == 0 { header_bytes } else { 0 });
            writer.write_xor(length, &terms);
            terms.iter_mut().for_each(|term| *term = term.get(length..).unwrap_or_default());
            at += length;
        }
    }

    fn finish(self, id: BlockId) {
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
    use crate::{block, frame::frames, pool::Pool, repair::SentBlock};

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

            let (mut kept, mut streamed) = (vec![0xaa; framed.message_bytes()], Vec::new());
            let take = |run: &[u8]| streamed.extend(frames(run).map(Result::unwrap).map(|it| (it.shard, it.bytes.to_vec())));
            framed.stream(id, Some(&mut kept), &mut PieceBuffer::of_at_most(buffer_bytes), content, take).unwrap();
            streamed.sort();
            prop_assert!(kept == message);
            prop_assert!(streamed.iter().flat_map(|(_, frame)| frame).eq(&message[framed.message_head.len()..]));
        }
    }
}
