//! A block is one stripe of a group's packets, behind a header that says what they are made of.
//!
//! Most groups fit in one block. Huge samples are cut into stripes at the same offsets, and each stripe
//! decodes by itself, so nobody ever holds more than a block in memory. A block names no epoch and no
//! sender's intent: whoever wants one of its samples may take it, whenever it arrives. A braid's block also names
//! samples that are in none of its packets, for receivers that make them with stored XORs. A block may even be labels alone:
//! in place of a payload, it then has each sample's length before compression.
//!
//! ```text
//! form + samples - 1, u8 | for each sample: id, size, hash, key | if listed: count, packets, stripe | payload
//! ```
//!
//! Numbers are varints, and keys are [packed](crate::key). The form names the usual packets of a first stripe.
//!
//! Tiny samples would be outweighed by their hashes. If whoever can decode one of them can decode all, the block has one
//! *joint hash* behind the labels instead: the BLAKE3 of all their hashes. A receiver works those out from the bytes.
//! Several rings of tiny samples may share a block, and each then has a joint hash of its own.

use std::ops::Range;

pub use reshuffle_plan::MAX_PAYLOAD_BYTES;
use reshuffle_plan::{Bundle, Label, MAX_GROUP_SAMPLES, Mask, RecordLabel, SampleId, bits, chain, peel};
use smallvec::SmallVec;

use crate::{
    key,
    message::{Malformed, put_varint, take_varint},
    xor::xor,
};

/// Room for the payload and for the longest keys.
pub const MAX_BLOCK_BYTES: usize = MAX_PAYLOAD_BYTES as usize + (256 << 10);
/// The most side information that a decode has in memory. So much stays in a core's cache.
pub const SCRATCH_BYTES: usize = 256 << 10;
const MAX_SAMPLE_BYTES: u64 = 1 << 42;
/// Stripes are whole chunks of the hash, so that each stripe of a new XOR can be hashed by itself.
const STRIPE_UNIT_BYTES: u64 = blake3::CHUNK_LEN as u64;
const MAX_PACKETS: usize = 2 * MAX_GROUP_SAMPLES;

/// One whole sample. Its size is left out, being that of the payload.
const PLAIN: u8 = 0;
/// Each sample with the next.
const CHAIN: u8 = MAX_GROUP_SAMPLES as u8;
/// All samples in one packet.
const SUM: u8 = 2 * CHAIN;
const LISTED: u8 = 3 * CHAIN;
/// As `CHAIN`, with a joint hash.
const JOINT_CHAIN: u8 = 4 * CHAIN;
/// Each sample by itself, with a joint hash.
const JOINT_PLAIN: u8 = 5 * CHAIN;
/// Several rings, each as `JOINT_CHAIN`.
const JOINT_RINGS: u8 = 6 * CHAIN;
/// As `LISTED`, for a [half](crate::half).
const HALF: u8 = 7 * CHAIN;
const RING_SAMPLES: usize = Bundle::RING_SAMPLES;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    pub labels: Vec<Label>,
    /// Each packet is the XOR of the samples whose bits are set.
    pub packets: SmallVec<[Mask; 4]>,
    pub stripe: u32,
    /// If there are no packets, each sample's length before compression. Otherwise empty, since its bytes tell.
    pub original_sizes: Vec<u64>,
    /// If there are any, the labels' own hashes do not travel. They are zeros until [`Block::decode`] has checked theirs.
    joint_hashes: SmallVec<[[u8; 32]; 1]>,
    /// Its one packet is one of two, and its stripes are those of the block that has both.
    is_half: bool,
}

/// The header of a block that has one sample by itself, or a stripe of that.
#[derive(Debug, PartialEq)]
pub struct Single {
    pub label: RecordLabel,
    pub header_bytes: usize,
    pub stripe: u32,
    pub stripes: u32,
    /// Where in the sample the payload begins.
    pub offset: u64,
}

impl Header {
    pub fn new(labels: Vec<Label>, packets: SmallVec<[Mask; 4]>, stripe: u32) -> Self {
        let original_sizes = labels.iter().take_while(|_| packets.is_empty()).map(|it| it.size).collect();
        let mut header =
            Self { labels, packets, stripe, original_sizes, joint_hashes: SmallVec::new(), is_half: false };
        if let Some(form) = header.joint_form() {
            let parts = header.labels.chunks(joint_samples(form, header.labels.len()));
            header.joint_hashes = parts.map(|part| joint_hash(part.iter().map(|label| label.hash))).collect();
        }
        header
    }

    /// The form with joint hashes that the block may take.
    fn joint_form(&self) -> Option<u8> {
        let (samples, packets) = (self.labels.len(), self.packets.iter().copied());
        if samples < 2 || self.labels.iter().any(|label| label.size > Label::TINY_SAMPLE_BYTES) {
            None
        } else if packets.clone().eq(chain(samples)) {
            Some(JOINT_CHAIN)
        } else if packets.clone().eq(each_alone(samples)) {
            Some(JOINT_PLAIN)
        } else {
            (samples.is_multiple_of(RING_SAMPLES) && packets.eq(rings(samples))).then_some(JOINT_RINGS)
        }
    }

    /// Appends the header. There must be 1 to [`MAX_GROUP_SAMPLES`] labels.
    pub fn write(&self, out: &mut Vec<u8>) {
        assert!(
            (1..=MAX_GROUP_SAMPLES).contains(&self.labels.len()),
            "the count shares a byte with the form"
        );
        let (form, mut before) = (self.form(), &[][..]);
        out.push(form + (self.labels.len() - 1) as u8);
        for label in &self.labels {
            put_varint(label.sample.0, out);
            if form != PLAIN {
                put_varint(label.size, out);
            }
            if self.joint_hashes.is_empty() {
                out.extend_from_slice(&label.hash);
            }
            key::write(&label.key, before, out);
            before = &label.key;
        }
        out.extend(self.joint_hashes.iter().flatten());
        if matches!(form, LISTED | HALF) {
            put_varint(self.packets.len() as u64, out);
            for &packet in &self.packets {
                put_varint(packet.into(), out);
            }
            put_varint(self.stripe.into(), out);
        }
        for &size in &self.original_sizes {
            put_varint(size, out);
        }
    }

    /// The written headers of the block's [halves](crate::half), if it has any.
    pub fn write_halves(mut self) -> Option<[Vec<u8>; 2]> {
        let packets = <[Mask; 2]>::try_from(&self.packets[..]).ok()?;
        self.is_half = true;
        (self.has_hashes() && self.labels.len() > 1).then(|| {
            packets.map(|packet| {
                let mut written = Vec::with_capacity(512);
                self.packets = smallvec::smallvec![packet];
                self.write(&mut written);
                written
            })
        })
    }

    /// As [`Self::write`], for this stripe of one sample by itself. Returns which of its bytes the block has. Absent,
    /// with nothing written, if it has no such stripe.
    pub fn write_single(label: &RecordLabel, stripe: u32, out: &mut Vec<u8>) -> Option<Range<u64>> {
        let (sample, &RecordLabel { size, hash, ref key, .. }) = (label.record.sample()?, label);
        if stripe > 0 || size > MAX_PAYLOAD_BYTES {
            let header =
                Self::new(vec![Label { sample, size, hash, key: key.to_vec() }], sum(1).collect(), stripe);
            return (stripe < header.stripes()).then(|| header.write(out)).map(|()| header.span(0));
        }
        out.push(PLAIN);
        put_varint(sample.0, out);
        out.extend_from_slice(&hash);
        key::write(key, &[], out);
        Some(0..size)
    }

    /// As [`Self::parse`], for a block of one sample by itself. `scratch` is working memory.
    pub fn parse_single(block: &[u8], scratch: &mut Vec<u8>) -> Option<Single> {
        let Some((&PLAIN, mut rest)) = block.split_first() else {
            let (mut header, header_bytes) = Self::parse(block).ok()?;
            let ([_], [1]) = (&header.labels[..], &header.packets[..]) else { return None };
            let (stripe, stripes, offset) = (header.stripe, header.stripes(), header.span(0).start);
            return Some(Single {
                label: header.labels.swap_remove(0).into(),
                header_bytes,
                stripe,
                stripes,
                offset,
            });
        };
        let (sample, hash) = (SampleId(take_varint(&mut rest)?), rest.split_off(..32)?.try_into().ok()?);
        key::read_into(&mut rest, &[], scratch)?;
        let (size, header_bytes) = (rest.len() as u64, block.len() - rest.len());
        let label = RecordLabel { record: sample.into(), size, hash, key: scratch[..].into() };
        (size <= MAX_PAYLOAD_BYTES).then_some(Single {
            label,
            header_bytes,
            stripe: 0,
            stripes: 1,
            offset: 0,
        })
    }

    /// The header of a whole block, and where its payload begins.
    pub fn parse(block: &[u8]) -> Result<(Self, usize), Malformed> {
        let mut payload = block;
        let header = Self::read(&mut payload, 0).filter(|header| header.payload_bytes() == payload.len());
        Ok((header.ok_or(Malformed("block"))?, block.len() - payload.len()))
    }

    /// The labels of a first stripe of `block_bytes`, which its own sender reads back from its `start`. Absent if that is
    /// too short to tell their hashes.
    pub fn labels_at_start(mut start: &[u8], block_bytes: usize) -> Option<Vec<Label>> {
        let further_bytes = block_bytes - start.len();
        let mut header = Self::read(&mut start, further_bytes).filter(|header| header.stripe == 0)?;
        if header.form() == JOINT_PLAIN {
            for label in &mut header.labels {
                label.hash = blake3::hash(start.split_off(..label.size as usize)?).into();
            }
        } else if !header.joint_hashes.is_empty() {
            return None;
        }
        Some(header.labels)
    }

    /// Leaves the payload in `bytes`, but for the block's `further_bytes`.
    fn read(bytes: &mut &[u8], further_bytes: usize) -> Option<Self> {
        let take_u32 = |bytes: &mut &[u8]| u32::try_from(take_varint(bytes)?).ok();
        let lead = *bytes.split_off_first()?;
        let (form, samples) = (lead - lead % CHAIN, usize::from(lead % CHAIN) + 1);
        let take_hash = |bytes: &mut &[u8]| <[u8; 32]>::try_from(bytes.split_off(..32)?).ok();
        let is_joint = matches!(form, JOINT_CHAIN | JOINT_PLAIN | JOINT_RINGS);
        let mut labels = Vec::<Label>::with_capacity(samples);
        for _ in 0..samples {
            let sample = take_varint(bytes)?;
            let size = if form == PLAIN { None } else { Some(take_varint(bytes)?) };
            let hash = if is_joint { [0; 32] } else { take_hash(bytes)? };
            let key = key::read(bytes, labels.last().map_or(&[], |before| &before.key))?;
            labels.push(Label {
                sample: SampleId(sample),
                size: size.unwrap_or((bytes.len() + further_bytes) as u64),
                hash,
                key,
            });
        }
        let parts = if is_joint { samples / joint_samples(form, samples) } else { 0 };
        let joint_hashes = (0..parts).map(|_| take_hash(bytes)).collect::<Option<_>>()?;
        let (packets, stripe): (SmallVec<_>, _) = match form {
            PLAIN if samples == 1 => (sum(1).collect(), 0),
            CHAIN | JOINT_CHAIN => (chain(samples).collect(), 0),
            JOINT_PLAIN => (each_alone(samples).collect(), 0),
            JOINT_RINGS => (rings(samples).collect(), 0),
            SUM => (sum(samples).collect(), 0),
            LISTED | HALF => {
                let count = take_u32(bytes).filter(|&count| count as usize <= MAX_PACKETS)?;
                ((0..count).map(|_| take_u32(bytes)).collect::<Option<_>>()?, take_u32(bytes)?)
            }
            _ => return None,
        };
        let sizes = if packets.is_empty() { samples } else { 0 };
        let original_sizes = (0..sizes).map(|_| take_varint(bytes)).collect::<Option<_>>()?;
        let header = Self { labels, packets, stripe, original_sizes, joint_hashes, is_half: form == HALF };
        (header.is_valid() && (!is_joint || header.joint_form() == Some(form))).then_some(header)
    }

    fn form(&self) -> u8 {
        let (samples, packets) = (self.labels.len(), self.packets.iter().copied());
        if let Some(form) = self.joint_form().filter(|_| !self.joint_hashes.is_empty()) {
            form
        } else if self.is_half {
            HALF
        } else if self.stripe > 0 {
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
        let packets = self.packets.len().max(1) as u64 + u64::from(self.is_half);
        let most_bytes = MAX_PAYLOAD_BYTES / packets / STRIPE_UNIT_BYTES * STRIPE_UNIT_BYTES;
        self.longest(Mask::MAX).div_ceil(most_bytes).max(1) as u32
    }

    /// The bytes of a sample that this stripe covers; empty past the sample's end.
    pub fn span(&self, sample: usize) -> Range<u64> {
        self.span_of(self.labels[sample].size)
    }

    /// As [`Self::span`], for the XOR of some samples.
    pub fn span_of_xor(&self, samples: Mask) -> Range<u64> {
        self.span_of(self.longest(samples))
    }

    /// Whether each label has its own hash.
    pub fn has_hashes(&self) -> bool {
        self.joint_hashes.is_empty()
    }

    pub fn payload_bytes(&self) -> usize {
        self.packet_ranges().last().map_or(0, |last| last.end)
    }

    fn span_of(&self, size: u64) -> Range<u64> {
        let stripe_bytes =
            self.longest(Mask::MAX).div_ceil(self.stripes().into()).next_multiple_of(STRIPE_UNIT_BYTES);
        let start = u64::from(self.stripe) * stripe_bytes;
        start.min(size)..(start + stripe_bytes).min(size)
    }

    fn span_bytes(&self, size: u64) -> usize {
        let span = self.span_of(size);
        (span.end - span.start) as usize
    }

    /// The size of the XOR of some samples.
    pub fn longest(&self, among: Mask) -> u64 {
        bits(among).map_while(|sample| self.labels.get(sample)).map(|label| label.size).max().unwrap_or(0)
    }

    /// Where each packet lies in the payload. A packet is as long as its longest sample.
    pub fn packet_ranges(&self) -> SmallVec<[Range<usize>; 4]> {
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
        self.packets.len() <= MAX_PACKETS
            && self.labels.iter().all(|label| label.size <= MAX_SAMPLE_BYTES)
            && self.packets.iter().all(|&packet| packet != 0 && u64::from(packet) >> samples == 0)
            && self.stripe < self.stripes()
            && (!self.is_half || self.packets.len() == 1 && samples > 1)
    }
}

fn sum(samples: usize) -> impl Iterator<Item = Mask> {
    std::iter::once(Mask::MAX >> (MAX_GROUP_SAMPLES - samples))
}

fn each_alone(samples: usize) -> impl Iterator<Item = Mask> {
    (0..samples).map(|sample| 1 << sample)
}

fn rings(samples: usize) -> impl Iterator<Item = Mask> {
    (0..samples / RING_SAMPLES)
        .flat_map(|ring| chain(RING_SAMPLES).map(move |it| it << (ring * RING_SAMPLES)))
}

/// How many of a block's samples share each joint hash.
fn joint_samples(form: u8, samples: usize) -> usize {
    if form == JOINT_RINGS { RING_SAMPLES } else { samples }
}

fn joint_hash(hashes: impl Iterator<Item = [u8; 32]>) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    for hash in hashes {
        hasher.update(&hash);
    }
    hasher.finalize().into()
}

/// Builds a block at the start of `buffer`. `read(sample, offset, into)` is called once for each sample.
/// Senders make the same bytes faster, as a [`FramedBlock`](crate::framed_block::FramedBlock).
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
    for sample in (0..header.labels.len()).filter(|&it| placed >> it & 1 == 0 && parts(it).count() > 0) {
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
    /// it needs. Wrong side information gives wrong bytes, which then fail the hashes in the header's labels.
    pub fn decode<E>(
        &mut self,
        holds: Mask,
        wants: Mask,
        scratch: &mut Vec<u8>,
        mut read: impl FnMut(&Label, u64, &mut [u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.header.joint_hashes.is_empty() {
            return self.decode_packets(holds, wants, scratch, read);
        }
        let is_chain = self.header.packets.len() < self.header.labels.len();
        let samples = self.header.labels.len() / self.header.joint_hashes.len();
        for (number, expected) in self.header.joint_hashes.clone().into_iter().enumerate() {
            let part = Mask::MAX >> (MAX_GROUP_SAMPLES - samples) << (number * samples);
            if wants & part == 0 {
                continue;
            }
            // A chain needs one sample from the disk, and the joint hash needs all the others.
            let side =
                bits(holds & !wants & part).next().filter(|_| is_chain).map_or(0, |sample| 1 << sample);
            let mut side_hash = None;
            self.decode_packets(side, part & !side, scratch, |label, offset, into| {
                read(label, offset, into).inspect(|()| side_hash = Some(blake3::hash(into)))
            })?;
            let hash = |sample| self.decoded(sample).map(blake3::hash).or(side_hash).map(<[u8; 32]>::from);
            let hashes: Option<SmallVec<[_; 8]>> = bits(part).map(hash).collect();
            if let Some(hashes) = hashes.filter(|hashes| joint_hash(hashes.iter().copied()) == expected) {
                for (sample, hash) in bits(part).zip(hashes) {
                    self.header.labels[sample].hash = hash;
                }
            }
        }
        Ok(())
    }

    fn decode_packets<E>(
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

        steps.retain(|&mut (_, sample)| needed >> sample & 1 == 1);
        let ranges = header.packet_ranges();
        let target_of = |&(packet, sample): &(usize, usize)| {
            ranges[packet].start..ranges[packet].start + header.span_bytes(header.labels[sample].size)
        };
        let mut unread = holds;
        for (number, step @ &(packet, sample)) in steps.iter().enumerate() {
            let others = header.packets[packet] ^ 1 << sample;
            // Side information is read once, and taken out of this packet and all later ones.
            for held in bits(others & unread) {
                let takers =
                    steps[number..].iter().filter(|(packet, _)| header.packets[*packet] >> held & 1 == 1);
                let read = |offset, into: &mut [u8]| read(&header.labels[held], offset, into);
                read_in_pieces(header.span(held), scratch, read, |at, piece| {
                    for taker in takers.clone() {
                        xor(self.payload[target_of(taker)].get_mut(at..).unwrap_or_default(), piece);
                    }
                })?;
            }
            unread &= !others;
            for source in bits(others & !holds).filter_map(|other| self.decoded[other].clone()) {
                // Empty ranges may touch in any way, but they have nothing to add either.
                if let Ok([target, source]) = self.payload.get_disjoint_mut([target_of(step), source]) {
                    xor(target, source);
                }
            }
            self.decoded[sample] = Some(target_of(step));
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

/// Reads a span of side information through `scratch`, and gives each piece to `take` with its offset in the span.
/// An empty span is one empty piece.
pub fn read_in_pieces<E>(
    span: Range<u64>,
    scratch: &mut Vec<u8>,
    mut read: impl FnMut(u64, &mut [u8]) -> Result<(), E>,
    mut take: impl FnMut(usize, &[u8]),
) -> Result<(), E> {
    let bytes = (span.end - span.start) as usize;
    for at in (0..bytes.max(1)).step_by(SCRATCH_BYTES) {
        let piece = grown(scratch, (bytes - at).min(SCRATCH_BYTES));
        read(span.start + at as u64, piece)?;
        take(at, piece);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use proptest::prelude::*;

    use super::*;

    fn content(sample: u64, offset: u64, into: &mut [u8]) -> Result<(), Infallible> {
        into.iter_mut().zip(offset..).for_each(|(byte, at)| *byte = ((at + 7) * (sample + 3) % 251) as u8);
        Ok(())
    }

    /// Sends a chain stripe by stripe to a receiver that holds only `held`.
    fn check_chain(sizes: &[u64], held: usize) {
        let label = |(sample, &size)| Label { sample, size, hash: [0; 32], key: vec![] };
        let packets = chain(sizes.len()).collect();
        let mut header = Header::new((0..).map(SampleId).zip(sizes).map(label).collect(), packets, 0);
        let (mut buffer, mut scratch, mut received) = (vec![0xaa; 500], vec![], vec![vec![]; sizes.len()]);
        for stripe in 0..header.stripes() {
            header.stripe = stripe;
            let read = |sample, at, into: &mut [u8]| content(sample as u64, at, into);
            let mut bytes = encode(&header, &mut buffer, &mut scratch, read).unwrap().to_vec();
            assert!(bytes.len() <= MAX_BLOCK_BYTES);
            let mut block = Block::parse(&mut bytes).unwrap();
            let read = |label: &Label, at, into: &mut [u8]| {
                assert_eq!(label.sample.0 as usize, held);
                content(label.sample.0, at, into)
            };
            block.decode(1 << held, !(1 << held), &mut scratch, read).unwrap();
            for (sample, received) in received.iter_mut().enumerate() {
                received.extend_from_slice(block.decoded(sample).unwrap_or(&[]));
            }
        }
        for sample in (0..sizes.len()).filter(|&sample| sample != held) {
            let mut expected = vec![0; sizes[sample] as usize];
            content(sample as u64, 0, &mut expected).unwrap();
            assert!(received[sample] == expected, "sample {sample} of {sizes:?}");
        }
    }

    #[test]
    fn huge_samples_decode_stripe_by_stripe() {
        (0..3).for_each(|held| check_chain(&[0, 3_000_001, 9_000_000], held));
    }

    #[test]
    fn every_form_reads_back_and_the_usual_ones_spend_one_byte_on_their_packets() {
        let (small, huge) = (200, MAX_PAYLOAD_BYTES + 1);
        // Beside an id, a hash and an empty key for each sample.
        let cases: [(usize, u64, &[Mask], u32, usize); 7] = [
            (1, small, &[1], 0, 1),
            (1, huge, &[1], 0, 1 + 4),
            (1, huge, &[1], 1, 1 + 4 + 3),
            (3, small, &[0b011, 0b110], 0, 1 + 6),
            (3, small, &[0b111], 0, 1 + 6),
            (3, small, &[0b011, 0b100], 0, 1 + 6 + 4),
            (MAX_GROUP_SAMPLES, small, &[Mask::MAX], 0, 1 + 64),
        ];
        for (samples, size, packets, stripe, other_bytes) in cases {
            let label = |sample: SampleId| Label { sample, size, hash: [sample.0 as u8; 32], key: vec![] };
            let header =
                Header::new((0..samples as u64).map(SampleId).map(label).collect(), packets.into(), stripe);
            let mut bytes =
                encode(&header, &mut vec![], &mut vec![], |_, _, _| Ok::<_, ()>(())).unwrap().to_vec();
            assert_eq!(bytes.len(), 34 * samples + other_bytes + header.payload_bytes());
            assert_eq!(Block::parse(&mut bytes).unwrap().header, header);
        }
    }

    #[test]
    fn tiny_samples_share_one_hash_that_no_wrong_byte_passes() {
        let samples: [&[u8]; 3] = [b"one", b"two", b"three"];
        let labels = Vec::from_iter((0..).zip(samples).map(|(id, bytes)| Label::of(SampleId(id), "", bytes)));
        for (packets, holds) in [(&[0b011, 0b110][..], 0b001), (&[0b011, 0b110], 0b011), (&[1, 2, 4], 0)] {
            let header = Header::new(labels.clone(), packets.into(), 0);
            let copy = |sample: usize, _, into: &mut [u8]| {
                Ok::<_, ()>(samples[sample]).map(|it| into.copy_from_slice(it))
            };
            let sent = encode(&header, &mut vec![], &mut vec![], copy).unwrap().to_vec();
            let hash_at = 1 + 3 * 3;
            assert_eq!(sent.len(), hash_at + 32 + header.payload_bytes());

            let passes = |mut bytes: Vec<u8>, side: &[u8]| {
                let mut block = Block::parse(&mut bytes).unwrap();
                let read =
                    |_: &Label, _, into: &mut [u8]| Ok::<_, ()>(side).map(|it| into.copy_from_slice(it));
                block.decode(holds, 0b100, &mut vec![], read).unwrap();
                block.header.labels[2].matches(block.decoded(2).unwrap())
            };
            assert!(passes(sent.clone(), b"one"));
            assert_eq!(passes(sent.clone(), b"owe"), holds == 0);
            for at in hash_at..sent.len() {
                let mut spoilt = sent.clone();
                spoilt[at] ^= 1;
                assert!(!passes(spoilt, b"one"), "byte {at} of {packets:?}");
            }
        }
    }

    #[test]
    fn each_ring_of_a_block_is_decoded_and_checked_by_itself() {
        let samples: [&[u8]; 9] = [b"a", b"bb", b"ccc", b"d", b"ee", b"fff", b"gg", b"hh", b"ii"];
        let labels = Vec::from_iter((0..).zip(samples).map(|(id, bytes)| Label::of(SampleId(id), "", bytes)));
        let header = Header::new(labels, rings(9).collect(), 0);
        let copy = |sample: usize, _, into: &mut [u8]| {
            Ok::<_, ()>(samples[sample]).map(|it| into.copy_from_slice(it))
        };
        let sent = encode(&header, &mut vec![], &mut vec![], copy).unwrap().to_vec();
        let hashes_at = 1 + 9 * 3;
        assert_eq!(sent.len(), hashes_at + 3 * 32 + header.payload_bytes());

        // The receiver holds a sample of the first ring and one of the last, and wants all others.
        let passed = |mut bytes: Vec<u8>| {
            let (mut block, holds) = (Block::parse(&mut bytes).unwrap(), 0b010_000_001);
            let read = |label: &Label, at, into: &mut [u8]| copy(label.sample.0 as usize, at, into);
            block.decode(holds, 0b111_111_111 ^ holds, &mut vec![], read).unwrap();
            let passes =
                |&at: &usize| block.decoded(at).is_some_and(|it| block.header.labels[at].matches(it));
            Vec::from_iter((0..9).filter(passes))
        };
        assert_eq!(passed(sent.clone()), [1, 2, 6, 8]);
        for at in (hashes_at + 64..hashes_at + 96).chain(sent.len() - 4..sent.len()) {
            let mut spoilt = sent.clone();
            spoilt[at] ^= 1;
            assert_eq!(passed(spoilt), [1, 2], "byte {at}");
        }
    }

    #[test]
    fn a_single_sample_has_the_same_header_either_way() {
        for (size, stripe) in [(0, 0), (9, 0), (9, 1), (MAX_PAYLOAD_BYTES, 0), (MAX_PAYLOAD_BYTES + 1, 1)] {
            let label =
                Label { sample: SampleId(300), size, hash: [7; 32], key: b"a/2024/a/2024.jpg".into() };
            let (header, mut block) =
                (Header::new(vec![label.clone()], sum(1).collect(), stripe), Vec::new());
            let (label, stripes) = (RecordLabel::from(label), header.stripes());
            let span = Header::write_single(&label, stripe, &mut block);
            assert_eq!(span, (stripe < stripes).then(|| header.span(0)));
            let (Some(span), header_bytes) = (span, block.len()) else { continue };
            block.resize(header_bytes + header.payload_bytes(), 0);
            assert_eq!(Header::parse(&block), Ok((header, header_bytes)));
            let expected = Single { label, header_bytes, stripe, stripes, offset: span.start };
            assert_eq!(Header::parse_single(&block, &mut vec![1]), Some(expected));
        }
    }

    proptest! {
        #[test]
        fn a_mangled_block_of_rings_yields_no_wrong_bytes(
            edits in prop::collection::vec((0..250usize, any::<u8>()), 1..4),
            holds: Mask,
            wants: Mask,
        ) {
            let samples = Vec::from_iter((0..12u8).map(|id| vec![id; usize::from(id % 5)]));
            let labels = (0..).zip(&samples).map(|(id, bytes)| Label::of(SampleId(id), "", bytes)).collect();
            let copy = |sample: usize, _, into: &mut [u8]| {
                samples.get(sample).filter(|it| it.len() == into.len()).map(|it| into.copy_from_slice(it)).ok_or(())
            };
            let header = Header::new(labels, rings(12).collect(), 0);
            let mut bytes = encode(&header, &mut vec![], &mut vec![], copy).unwrap().to_vec();
            for (at, byte) in edits {
                let at = at % bytes.len();
                bytes[at] = byte;
            }
            let Ok(mut block) = Block::parse(&mut bytes) else { return Ok(()) };
            let all = Mask::MAX >> (MAX_GROUP_SAMPLES - block.header.labels.len());
            let read = |label: &Label, at, into: &mut [u8]| copy(label.sample.0 as usize, at, into);
            _ = block.decode(holds & all, wants & all, &mut vec![], read);
            for at in bits(all) {
                let passed = block.decoded(at).filter(|it| block.header.labels[at].matches(it));
                prop_assert!(passed.is_none_or(|it| it == samples[at]));
            }
        }

        #[test]
        fn any_link_of_a_chain_yields_the_rest(sizes in prop::collection::vec(0..40u64, 2..9), held in 0..9usize) {
            check_chain(&sizes, held % sizes.len());
        }
    }
}
