//! Samples from a peer. They need no decoding, and stay in the message that brought them.
//!
//! Short ones go through the cache some dozens together, as one block. Each queue and thread on their way would otherwise
//! cost more than their bytes do.

use std::ops::Range;

use bytes::Bytes;
use reshuffle_plan::{RecordLabel, SampleId};
use reshuffle_wire::block::Header;
use smallvec::SmallVec;

use super::decode::{DecodedBlock, Output, Piece, Yield};

/// Room in the data file and in the index is found a block at a time, so a block takes no more samples once it has so much.
const FULL_PAYLOAD_BYTES: usize = 32 << 10;
const FULL_HEADER_BYTES: usize = 2 << 10;

pub struct PlainSamples {
    message: Bytes,
    /// Each with the place of its bytes in the message.
    samples: Vec<(RecordLabel, Range<usize>)>,
    /// Present if it is one stripe of one sample.
    stripe_offset: Option<u64>,
    header_bytes: usize,
    payload_bytes: usize,
}

impl PlainSamples {
    /// Adds a block of one sample, which has this place in `message`, to the last of `all` or to a new one.
    pub fn add_to(all: &mut Vec<Self>, message: &Bytes, block: Range<usize>, parsed: (Header, usize)) {
        let (mut header, header_bytes) = parsed;
        let payload = block.start + header_bytes..block.end;
        let stripe_offset = (payload.len() as u64 != header.labels[0].size).then(|| header.span(0).start);
        if stripe_offset.is_some() || all.last().is_none_or(Self::is_full) {
            let likely = (FULL_HEADER_BYTES / header_bytes).min(FULL_PAYLOAD_BYTES / payload.len().max(1));
            let (message, samples) = (message.clone(), Vec::with_capacity(likely + 1));
            all.push(Self { message, samples, stripe_offset, header_bytes: 0, payload_bytes: 0 });
        }
        let last = all.last_mut().expect("there is one by now");
        last.header_bytes += header_bytes;
        last.payload_bytes += payload.len();
        last.samples.push((header.labels.swap_remove(0).into(), payload));
    }

    fn is_full(&self) -> bool {
        self.stripe_offset.is_some()
            || self.payload_bytes >= FULL_PAYLOAD_BYTES
            || self.header_bytes >= FULL_HEADER_BYTES
    }

    /// Asks `keeps` once for each sample, in order. Returns the whole samples that it has dropped.
    pub fn retain(&mut self, mut keeps: impl FnMut() -> bool) -> Vec<SampleId> {
        let dropped =
            self.samples.extract_if(.., |_| !keeps()).filter_map(|(label, _)| label.record.sample());
        dropped.filter(|_| self.stripe_offset.is_none()).collect()
    }

    /// What it takes beside its part of the message, now or once it is decoded.
    pub fn overhead_bytes(&self) -> u64 {
        (size_of::<DecodedBlock>() + self.samples.capacity() * size_of::<Piece>()) as u64
    }

    pub fn memory_bytes(&self) -> u64 {
        (self.header_bytes + self.payload_bytes) as u64 + self.overhead_bytes()
    }

    pub(super) fn split(self, to_hash: &mut Vec<Bytes>) -> Yield {
        let (memory_bytes, Self { message, samples, stripe_offset, .. }) = (self.memory_bytes(), self);
        let output = |(label, place)| Output::new(label, stripe_offset, message.slice(place), to_hash);
        let (outputs, is_stripe) = (samples.into_iter().map(output).collect(), stripe_offset.is_some());
        Yield { outputs, is_stripe, used: SmallVec::new(), has_read_error: false, memory_bytes }
    }
}
