//! A block is one stripe of a group's packets, behind a header that says what they are made of.
//!
//! Most groups fit in one block. Huge samples are cut into stripes at the same offsets, and each stripe
//! decodes by itself, so nobody ever holds more than a block in memory. A block names no epoch and no
//! sender's intent: whoever wants one of its samples may take it, whenever it arrives.

use std::ops::Range;

use reshuffle_plan::{Label, MAX_GROUP_SAMPLES, Mask, bits, peel};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::message::{Malformed, decode_head};

pub const MAX_PAYLOAD_BYTES: u64 = 4 << 20;
/// Room for the payload and for the longest keys.
pub const MAX_BLOCK_BYTES: usize = MAX_PAYLOAD_BYTES as usize + (256 << 10);
const MAX_SAMPLE_BYTES: u64 = 1 << 42;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    #[serde(deserialize_with = "crate::message::at_most::<_, _, MAX_GROUP_SAMPLES>")]
    pub labels: Vec<Label>,
    pub packets: SmallVec<[Mask; 4]>,
    pub stripe: u32,
}

impl Header {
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
        (1..=2 * MAX_GROUP_SAMPLES).contains(&self.packets.len())
            && self
                .labels
                .iter()
                .all(|label| label.size <= MAX_SAMPLE_BYTES && label.key.len() <= Label::MAX_KEY_BYTES)
            && self.packets.iter().all(|&packet| packet != 0 && u64::from(packet) >> samples == 0)
            && self.stripe < self.stripes()
    }
}

/// Builds a block at the start of `buffer`. `read(sample, offset, into)` is called once for each sample.
pub fn encode<'a, E>(
    header: &Header,
    buffer: &'a mut Vec<u8>,
    scratch: &mut Vec<u8>,
    mut read: impl FnMut(usize, u64, &mut [u8]) -> Result<(), E>,
) -> Result<&'a [u8], E> {
    let head = postcard::to_stdvec(header).expect("writing to a Vec cannot fail");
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
        parts(sample).for_each(|(_, range)| xor(&mut payload[range.clone()], bytes));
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
        let (header, payload) = decode_head::<Header>(bytes)?;
        if !header.is_valid() || header.payload_bytes() != payload.len() {
            return Err(Malformed("block"));
        }
        let start = bytes.len() - payload.len();
        Ok(Self {
            decoded: smallvec::smallvec![None; header.labels.len()],
            header,
            payload: &mut bytes[start..],
        })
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
        Some(&self.payload[self.decoded[sample].clone()?])
    }
}

fn grown(scratch: &mut Vec<u8>, length: usize) -> &mut [u8] {
    if scratch.len() < length {
        scratch.resize(length, 0);
    }
    &mut scratch[..length]
}

/// Stops at the end of the shorter, which is what padding with zeros comes to.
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
        let packets = (1..sizes.len()).map(|link| 0b11 << (link - 1)).collect();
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

    proptest! {
        #[test]
        fn any_link_of_a_chain_yields_the_rest(sizes in prop::collection::vec(0..40u64, 2..9), held in 0..9usize) {
            check_chain(&sizes, held % sizes.len());
        }
    }
}
