//! A block is one stripe of a group's packets, behind a header that says what they are made of.
//!
//! Most groups fit in one block. Huge samples are cut into stripes at the same offsets, and each stripe
//! decodes by itself, so nobody ever holds more than a block in memory. A block names no epoch and no
//! sender's intent: whoever wants one of its samples may take it, whenever it arrives.
//!
//! ```text
//! form + samples - 1, u8 | for each sample: id, size, hash, key | if listed: count, packets, stripe | payload
//! ```
//!
//! Numbers are varints, and keys are [packed](crate::key). The form names the usual packets of a first stripe.

use std::ops::Range;

use reshuffle_plan::{Label, MAX_GROUP_SAMPLES, Mask, bits, chain, peel};
use smallvec::SmallVec;

use crate::{
    key,
    message::{Malformed, put_varint, take_varint},
};

pub const MAX_PAYLOAD_BYTES: u64 = 4 << 20;
/// Room for the payload and for the longest keys.
pub const MAX_BLOCK_BYTES: usize = MAX_PAYLOAD_BYTES as usize + (256 << 10);
const MAX_SAMPLE_BYTES: u64 = 1 << 42;
const MAX_PACKETS: usize = 2 * MAX_GROUP_SAMPLES;

/// One whole sample. Its size is left out, being that of the payload.
const PLAIN: u8 = 0;
/// Each sample with the next.
const CHAIN: u8 = MAX_GROUP_SAMPLES as u8;
/// All samples in one packet.
const SUM: u8 = 2 * CHAIN;
const LISTED: u8 = 3 * CHAIN;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    pub labels: Vec<Label>,
    /// Each packet is the XOR of the samples whose bits are set.
    pub packets: SmallVec<[Mask; 4]>,
    pub stripe: u32,
}

impl Header {
    /// Appends the header. There must be 1 to [`MAX_GROUP_SAMPLES`] labels.
    pub fn write(&self, out: &mut Vec<u8>) {
        assert!(
            (1..=MAX_GROUP_SAMPLES).contains(&self.labels.len()),
            "the count shares a byte with the form"
        );
        let (form, mut before) = (self.form(), &[][..]);
        out.push(form + (self.labels.len() - 1) as u8);
        for label in &self.labels {
            put_varint(label.sample.into(), out);
            if form != PLAIN {
                put_varint(label.size, out);
            }
            out.extend_from_slice(&label.hash);
            key::write(&label.key, before, out);
            before = &label.key;
        }
        if form == LISTED {
            put_varint(self.packets.len() as u64, out);
            for &packet in &self.packets {
                put_varint(packet.into(), out);
            }
            put_varint(self.stripe.into(), out);
        }
    }

    /// The header of a whole block, and where its payload begins.
    pub fn parse(block: &[u8]) -> Result<(Self, usize), Malformed> {
        let mut payload = block;
        let header = Self::read(&mut payload).filter(|header| header.payload_bytes() == payload.len());
        Ok((header.ok_or(Malformed("block"))?, block.len() - payload.len()))
    }

    /// Leaves the payload in `bytes`.
    fn read(bytes: &mut &[u8]) -> Option<Self> {
        let take_u32 = |bytes: &mut &[u8]| u32::try_from(take_varint(bytes)?).ok();
        let lead = *bytes.split_off_first()?;
        let (form, samples) = (lead - lead % CHAIN, usize::from(lead % CHAIN) + 1);
        let mut labels = Vec::<Label>::with_capacity(samples);
        for _ in 0..samples {
            let sample = take_u32(bytes)?;
            let size = if form == PLAIN { None } else { Some(take_varint(bytes)?) };
            let hash = bytes.split_off(..32)?.try_into().ok()?;
            let key = key::read(bytes, labels.last().map_or(&[], |before| &before.key))?;
            labels.push(Label { sample, size: size.unwrap_or(bytes.len() as u64), hash, key });
        }
        let (packets, stripe) = match form {
            PLAIN if samples == 1 => (sum(1).collect(), 0),
            CHAIN => (chain(samples).collect(), 0),
            SUM => (sum(samples).collect(), 0),
            LISTED => {
                let count = take_u32(bytes).filter(|&count| count as usize <= MAX_PACKETS)?;
                ((0..count).map(|_| take_u32(bytes)).collect::<Option<_>>()?, take_u32(bytes)?)
            }
            _ => return None,
        };
        Some(Self { labels, packets, stripe }).filter(Self::is_valid)
    }

    fn form(&self) -> u8 {
        let (samples, packets) = (self.labels.len(), self.packets.iter().copied());
        if self.stripe > 0 {
            LISTED
        } else if packets.clone().eq(sum(samples)) {
            if samples == 1 && self.labels[0].size <= MAX_PAYLOAD_BYTES { PLAIN } else { SUM }
        } else if packets.eq(chain(samples)) {
            CHAIN
        } else {
            LISTED
        }
    }

    /// How many blocks the group takes.
    pub fn stripes(&self) -> u32 {
        self.longest(Mask::MAX).div_ceil(MAX_PAYLOAD_BYTES / self.packets.len() as u64).max(1) as u32
    }

    /// The bytes of a sample that this stripe covers; empty past the sample's end.
    pub fn span(&self, sample: usize) -> Range<u64> {
        self.span_of(self.labels[sample].size)
    }

    pub fn payload_bytes(&self) -> usize {
        self.packet_ranges().last().map_or(0, |last| last.end)
    }

    fn span_of(&self, size: u64) -> Range<u64> {
        let stripe_bytes = self.longest(Mask::MAX).div_ceil(self.stripes().into());
        let start = u64::from(self.stripe) * stripe_bytes;
        start.min(size)..(start + stripe_bytes).min(size)
    }

    fn span_bytes(&self, size: u64) -> usize {
        let span = self.span_of(size);
        (span.end - span.start) as usize
    }

    fn longest(&self, among: Mask) -> u64 {
        bits(among).map_while(|sample| self.labels.get(sample)).map(|label| label.size).max().unwrap_or(0)
    }

    /// Where each packet lies in the payload. A packet is as long as its longest sample.
    fn packet_ranges(&self) -> SmallVec<[Range<usize>; 4]> {
        let mut end = 0;
        let lengths = self.packets.iter().map(|&packet| self.span_bytes(self.longest(packet)));
        let next = |length| {
            end += length;
            end - length..end
        };
        lengths.map(next).collect()
    }

    fn is_valid(&self) -> bool {
        let samples = self.labels.len();
        (1..=MAX_PACKETS).contains(&self.packets.len())
            && self.labels.iter().all(|label| label.size <= MAX_SAMPLE_BYTES)
            && self.packets.iter().all(|&packet| packet != 0 && u64::from(packet) >> samples == 0)
            && self.stripe < self.stripes()
    }
}

fn sum(samples: usize) -> impl Iterator<Item = Mask> {
    std::iter::once(Mask::MAX >> (MAX_GROUP_SAMPLES - samples))
}

/// Builds a block at the start of `buffer`. `read(sample, offset, into)` is called once for each sample.
pub fn encode<'a, E>(
    header: &Header,
    buffer: &'a mut Vec<u8>,
    scratch: &mut Vec<u8>,
    mut read: impl FnMut(usize, u64, &mut [u8]) -> Result<(), E>,
) -> Result<&'a [u8], E> {
    let mut head = Vec::with_capacity(256);
    header.write(&mut head);
    let block = grown(buffer, head.len() + header.payload_bytes());
    block[..head.len()].copy_from_slice(&head);
    let (payload, ranges) = (&mut block[head.len()..], header.packet_ranges());
    let length = |sample: usize| header.span_bytes(header.labels[sample].size);
    let parts = |sample: usize| {
        header.packets.iter().zip(&ranges).filter(move |(packet, _)| *packet >> sample & 1 == 1)
    };

    // A packet starts as a sample that is in no other, read straight into place.
    let mut placed: Mask = 0;
    for (&packet, range) in header.packets.iter().zip(&ranges) {
        let mut padding = range.clone();
        if let Some(sample) = bits(packet).find(|&sample| parts(sample).count() == 1) {
            padding.start += length(sample);
            read(sample, header.span(sample).start, &mut payload[range.start..padding.start])?;
            placed |= 1 << sample;
        }
        payload[padding].fill(0);
    }
    for sample in (0..header.labels.len()).filter(|sample| placed >> sample & 1 == 0) {
        let bytes = grown(scratch, length(sample));
        read(sample, header.span(sample).start, bytes)?;
        for (_, range) in parts(sample) {
            xor(&mut payload[range.clone()], bytes);
        }
    }
    Ok(block)
}

/// A received block. Decoding works in place: a packet turns into the sample that it yields.
pub struct Block<'a> {
    pub header: Header,
    payload: &'a mut [u8],
    decoded: SmallVec<[Option<Range<usize>>; 4]>,
}

impl<'a> Block<'a> {
    pub fn parse(bytes: &'a mut [u8]) -> Result<Self, Malformed> {
        let (header, start) = Header::parse(bytes)?;
        Ok(Self::new(header, &mut bytes[start..]))
    }

    /// From what [`Header::parse`] found.
    pub fn new(header: Header, payload: &'a mut [u8]) -> Self {
        Self { decoded: smallvec::smallvec![None; header.labels.len()], header, payload }
    }

    /// Decodes what it can of `wants`, once. `read(sample, offset, into)` supplies those of `holds` that
    /// it needs. Nothing is verified: wrong side information gives wrong bytes.
    pub fn decode<E>(
        &mut self,
        holds: Mask,
        wants: Mask,
        scratch: &mut Vec<u8>,
        mut read: impl FnMut(&Label, u64, &mut [u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let header = &self.header;
        let mut steps = SmallVec::<[(usize, usize); 4]>::new();
        peel(holds, &header.packets, |packet, sample| steps.push((packet, sample)));
        let mut needed = wants;
        for &(packet, sample) in steps.iter().rev() {
            if needed >> sample & 1 == 1 {
                needed |= header.packets[packet];
            }
        }

        let (ranges, mut in_scratch) = (header.packet_ranges(), None);
        for (packet, sample) in steps.into_iter().filter(|(_, sample)| needed >> sample & 1 == 1) {
            let start = ranges[packet].start;
            let target = start..start + header.span_bytes(header.labels[sample].size);
            for other in bits(header.packets[packet] ^ 1 << sample) {
                if let Some(source) = self.decoded[other].clone() {
                    // Empty ranges may touch in any way, but they have nothing to add either.
                    if let Ok([target, source]) = self.payload.get_disjoint_mut([target.clone(), source]) {
                        xor(target, source);
                    }
                    continue;
                }
                let label = &header.labels[other];
                let bytes = grown(scratch, header.span_bytes(label.size));
                if in_scratch.replace(other) != Some(other) {
                    read(label, header.span(other).start, bytes)?;
                }
                xor(&mut self.payload[target.clone()], bytes);
            }
            self.decoded[sample] = Some(target);
        }
        Ok(())
    }

    /// This stripe of a sample, if it was decoded.
    pub fn decoded(&self, sample: usize) -> Option<&[u8]> {
        Some(&self.payload[self.decoded_range(sample)?])
    }

    /// Where in the payload [`Self::decoded`] lies.
    pub fn decoded_range(&self, sample: usize) -> Option<Range<usize>> {
        self.decoded[sample].clone()
    }
}

/// The first `length` bytes of the buffer, which is grown if need be.
fn grown(scratch: &mut Vec<u8>, length: usize) -> &mut [u8] {
    if scratch.len() < length {
        scratch.resize(length, 0);
    }
    &mut scratch[..length]
}

/// XORs `source` into `target`. It stops at the end of the shorter, which is the same as padding with zeros.
pub(crate) fn xor(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use proptest::prelude::*;

    use super::*;

    fn content(sample: u32, offset: u64, into: &mut [u8]) -> Result<(), Infallible> {
        into.iter_mut()
            .zip(offset..)
            .for_each(|(byte, at)| *byte = ((at + 7) * (u64::from(sample) + 3) % 251) as u8);
        Ok(())
    }

    /// Sends a chain stripe by stripe to a receiver that holds only `held`.
    fn check_chain(sizes: &[u64], held: usize) {
        let label = |(sample, &size)| Label { sample, size, hash: [0; 32], key: vec![] };
        let packets = chain(sizes.len()).collect();
        let mut header = Header { labels: (0..).zip(sizes).map(label).collect(), packets, stripe: 0 };
        let (mut buffer, mut scratch, mut received) = (vec![0xaa; 500], vec![], vec![vec![]; sizes.len()]);
        for stripe in 0..header.stripes() {
            header.stripe = stripe;
            let read = |sample, at, into: &mut [u8]| content(sample as u32, at, into);
            let mut bytes = encode(&header, &mut buffer, &mut scratch, read).unwrap().to_vec();
            assert!(bytes.len() <= MAX_BLOCK_BYTES);
            let mut block = Block::parse(&mut bytes).unwrap();
            let read = |label: &Label, at, into: &mut [u8]| {
                assert_eq!(label.sample as usize, held);
                content(label.sample, at, into)
            };
            block.decode(1 << held, !(1 << held), &mut scratch, read).unwrap();
            for (sample, received) in received.iter_mut().enumerate() {
                received.extend_from_slice(block.decoded(sample).unwrap_or(&[]));
            }
        }
        for sample in (0..sizes.len()).filter(|&sample| sample != held) {
            let mut expected = vec![0; sizes[sample] as usize];
            content(sample as u32, 0, &mut expected).unwrap();
            assert!(received[sample] == expected, "sample {sample} of {sizes:?}");
        }
    }

    #[test]
    fn huge_samples_decode_stripe_by_stripe() {
        (0..3).for_each(|held| check_chain(&[0, 3_000_001, 9_000_000], held));
    }

    #[test]
    fn every_form_reads_back_and_the_usual_ones_spend_one_byte_on_their_packets() {
        let (small, huge) = (100, MAX_PAYLOAD_BYTES + 1);
        // Beside an id, a hash and an empty key for each sample.
        let cases: [(usize, u64, &[Mask], u32, usize); 7] = [
            (1, small, &[1], 0, 1),
            (1, huge, &[1], 0, 1 + 4),
            (1, huge, &[1], 1, 1 + 4 + 3),
            (3, small, &[0b011, 0b110], 0, 1 + 3),
            (3, small, &[0b111], 0, 1 + 3),
            (3, small, &[0b011, 0b100], 0, 1 + 3 + 4),
            (MAX_GROUP_SAMPLES, small, &[Mask::MAX], 0, 1 + 32),
        ];
        for (samples, size, packets, stripe, other_bytes) in cases {
            let label = |sample| Label { sample, size, hash: [sample as u8; 32], key: vec![] };
            let header =
                Header { labels: (0..samples as u32).map(label).collect(), packets: packets.into(), stripe };
            let mut bytes =
                encode(&header, &mut vec![], &mut vec![], |_, _, _| Ok::<_, ()>(())).unwrap().to_vec();
            assert_eq!(bytes.len(), 34 * samples + other_bytes + header.payload_bytes());
            assert_eq!(Block::parse(&mut bytes).unwrap().header, header);
        }
    }

    proptest! {
        #[test]
        fn any_link_of_a_chain_yields_the_rest(sizes in prop::collection::vec(0..40u64, 2..9), held in 0..9usize) {
            check_chain(&sizes, held % sizes.len());
        }
    }
}
