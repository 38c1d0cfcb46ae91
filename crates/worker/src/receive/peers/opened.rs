//! Parsing and hashing what a peer has sent. That needs nothing of the worker's state, so the thread that has read the
//! message does it, and writes the long samples too. Other samples stay in the message, and need no decoding.
//!
//! Short ones go through the cache some dozens together, as one block. Each queue on their way would otherwise cost more
//! than their bytes do.

use std::ops::Range;

use bytes::Bytes;
use reshuffle_plan::{RecordLabel, SampleId};
use reshuffle_store::{Disk, Hashed, Landing, PartHash, Verified};
use reshuffle_wire::{
    block::{Header, Single},
    message::{self, Malformed},
    peer::FromPeer,
    voucher::{Claim, Voucher},
};
use smallvec::SmallVec;

use crate::tasks::{DecodedBlock, Piece};

/// Room in the data file and in the index is found a block at a time, so a block takes no more samples once it has so much.
const FULL_PAYLOAD_BYTES: usize = 32 << 10;
const FULL_HEADER_BYTES: usize = 2 << 10;

/// A message from an owner.
pub struct Opened {
    pub message_bytes: u64,
    pub content: Result<Content, Malformed>,
}

pub enum Content {
    /// Any message but `Blocks`.
    Word(FromPeer),
    /// The samples match their labels, unless their pieces say otherwise. Nobody has checked those labels yet.
    Samples(Vec<Offer>, Vec<DecodedBlock>),
}

/// What the owner says of one piece of those blocks.
pub struct Offer {
    pub claim: Claim,
    pub size: u64,
    pub stripe: u32,
    pub stripes: u32,
    /// With its header.
    pub block_bytes: u64,
}

/// One well-formed plain block of a message.
struct Parsed {
    label: RecordLabel,
    /// Present if it is one stripe of its sample.
    stripe_offset: Option<u64>,
    header_bytes: usize,
    payload: Range<usize>,
}

impl Opened {
    pub fn new(body: &Bytes) -> Self {
        let content = match message::decode_head(body) {
            Ok((FromPeer::Blocks(listed), tail)) => {
                let listed_bytes: usize = listed.iter().map(|&(length, _)| length as usize).sum();
                (listed_bytes == tail.len()).then(|| open_blocks(&body.slice_ref(tail), &listed))
            }
            Ok((word, [])) => Some(Content::Word(word)),
            _ => None,
        };
        Self { message_bytes: body.len() as u64, content: content.ok_or(Malformed("message from a peer")) }
    }

    /// Blocks. Writes the samples that can land. Once all have, nothing holds on to the message.
    pub fn land(&mut self, landing: &Landing, disk: &dyn Disk) {
        let Ok(Content::Samples(_, blocks)) = &mut self.content else { return };
        let pieces = blocks.iter().flat_map(|block| &block.pieces);
        let whole =
            pieces.filter_map(|piece| if let Piece::Whole(sample) = piece { Some(sample) } else { None });
        let landed = landing.write(disk, &Vec::from_iter(whole));
        let pieces = blocks.iter_mut().flat_map(|block| &mut block.pieces);
        for (piece, landed) in pieces.filter(|piece| matches!(piece, Piece::Whole(_))).zip(landed) {
            if let Some(landed) = landed {
                *piece = Piece::Landed(landed);
            }
        }
    }
}

/// Leaves out the blocks that are malformed, or are not one plain sample.
fn open_blocks(tail: &Bytes, listed: &[(u32, Voucher)]) -> Content {
    let (mut offers, mut all) = (Vec::with_capacity(listed.len()), Vec::with_capacity(listed.len()));
    let (mut end, mut scratch) = (0, Vec::new());
    for &(length, voucher) in listed {
        let start = end;
        end += length as usize;
        let Some(single) = Header::parse_single(&tail[start..end], &mut scratch) else { continue };
        let Single { label, header_bytes, stripe, stripes, offset } = single;
        let claim =
            Claim { sample: label.record.greatest_sample(), fingerprint: Default::default(), voucher };
        offers.push(Offer { claim, size: label.size, stripe, stripes, block_bytes: length.into() });
        let payload = start + header_bytes..end;
        let stripe_offset = (payload.len() as u64 != label.size).then_some(offset);
        all.push(Parsed { label, stripe_offset, header_bytes, payload });
    }
    let fingerprints = RecordLabel::fingerprints(all.iter().map(|it| &it.label));
    offers
        .iter_mut()
        .zip(fingerprints)
        .for_each(|(offer, fingerprint)| offer.claim.fingerprint = fingerprint);
    Content::Samples(offers, hash_and_group(tail, all))
}

fn hash_and_group(tail: &Bytes, all: Vec<Parsed>) -> Vec<DecodedBlock> {
    let whole = all.iter().filter(|it| it.stripe_offset.is_none());
    let mut hashed = Hashed::each(whole.map(|it| tail.slice(it.payload.clone())).collect());
    let (mut blocks, mut rest) = (Vec::new(), all.into_iter());
    while let [first, ..] = rest.as_slice() {
        let (is_stripe, (count, bytes)) = (first.stripe_offset.is_some(), next_block(rest.as_slice()));
        let piece = |Parsed { label, stripe_offset, payload, .. }| match stripe_offset {
            Some(offset) => {
                let bytes = tail.slice(payload);
                Piece::Stripe { hash: PartHash::of(label.size, offset, &bytes), label, offset, bytes }
            }
            None => Verified::check(label, hashed.next().expect("each whole sample was hashed"))
                .map_or_else(Piece::WrongHash, Piece::Whole),
        };
        let mut pieces = SmallVec::with_capacity(count);
        pieces.extend(rest.by_ref().take(count).map(piece));
        let memory_bytes = (bytes + size_of::<DecodedBlock>() + count * size_of::<Piece>()) as u64;
        blocks.push(DecodedBlock { pieces, is_stripe, suspects: Vec::new(), memory_bytes });
    }
    blocks
}

/// How many of the first make a block for the cache, and their bytes in the message. A stripe is one by itself.
fn next_block(all: &[Parsed]) -> (usize, usize) {
    let (mut count, mut header_bytes, mut payload_bytes) = (0, 0, 0);
    for parsed in all {
        let is_full = payload_bytes >= FULL_PAYLOAD_BYTES || header_bytes >= FULL_HEADER_BYTES;
        if count > 0 && (is_full || parsed.stripe_offset.or(all[0].stripe_offset).is_some()) {
            break;
        }
        count += 1;
        header_bytes += parsed.header_bytes;
        payload_bytes += parsed.payload.len();
    }
    (count, header_bytes + payload_bytes)
}

/// Keeps the pieces for which `keeps` has `true`, in order. Returns the whole samples that it has dropped.
pub fn retain(blocks: &mut [DecodedBlock], keeps: &[bool]) -> Vec<SampleId> {
    let (mut dropped, mut keeps) = (Vec::new(), keeps.iter());
    if keeps.clone().all(|&keeps| keeps) {
        return dropped;
    }
    for DecodedBlock { pieces, is_stripe, .. } in blocks {
        pieces.retain(|piece: &mut Piece| {
            let is_kept = keeps.next() == Some(&true);
            dropped.extend(piece.label().record.sample().filter(|_| !is_kept && !*is_stripe));
            is_kept
        });
    }
    dropped
}
