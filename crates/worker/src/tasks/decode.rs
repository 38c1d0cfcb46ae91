//! From blocks to verified samples: reading the side information, XOR, and the hash. It writes nothing.

use std::{io, ops::Range};

use bytes::Bytes;
use reshuffle_plan::{Mask, RecordId, RecordLabel, bits};
use reshuffle_store::{Disk, PartHash, Verified, tasks::ReadTask};
use reshuffle_wire::{
    block::{Block, Header},
    pool::{Buffer, Pool},
};
use smallvec::SmallVec;

use super::braid::BraidToDecode;

/// Decodes a batch of blocks.
pub struct DecodeTask {
    pub batch: u64,
    pub blocks: Vec<BlockToDecode>,
    pub buffers: Pool,
}

pub struct ArrivedBlock {
    pub header: Header,
    pub bytes: BlockBytes,
    pub payload_start: usize,
}

pub enum BlockBytes {
    /// Any block. It is decoded in place.
    Own(Buffer),
    /// A block of one sample, which needs no decoding, and so can stay in the message that brought it.
    Plain(Bytes),
}

impl BlockBytes {
    pub fn as_slice(&self) -> &[u8] {
        match self {
            Self::Own(bytes) => bytes,
            Self::Plain(bytes) => bytes,
        }
    }
}

pub enum BlockToDecode {
    Group(GroupToDecode),
    Braid(BraidToDecode),
}

/// A block that yields only samples, and needs only samples.
pub struct GroupToDecode {
    pub block: ArrivedBlock,
    /// Which of the header's samples to decode.
    pub wants: Mask,
    /// For each of the header's samples, how to read it, if the disk has it.
    pub side_information: SmallVec<[Option<ReadTask>; 3]>,
}

pub struct Decoded {
    pub batch: u64,
    pub blocks: Vec<DecodedBlock>,
}

pub struct DecodedBlock {
    /// One for each sample that was wanted.
    pub pieces: SmallVec<[Piece; 2]>,
    /// Whether other blocks carry the rest of these samples.
    pub is_stripe: bool,
    /// Side information that could not be read, or that gave bytes with the wrong hash.
    pub suspects: Vec<RecordId>,
    pub memory_bytes: u64,
}

impl DecodedBlock {
    /// Whether a hash is wrong though no side information can be to blame.
    pub fn is_spoilt(&self) -> bool {
        self.suspects.is_empty() && self.pieces.iter().any(|piece| matches!(piece, Piece::WrongHash(_)))
    }
}

pub enum Piece {
    Whole(Verified),
    /// It cannot be judged until all stripes of its sample have come.
    Stripe {
        label: RecordLabel,
        offset: u64,
        bytes: Bytes,
        hash: PartHash,
    },
    /// The side information for it is not there.
    Undecodable(RecordLabel),
    WrongHash(RecordLabel),
}

impl Piece {
    /// From what a block has yielded of one of its samples.
    pub(super) fn of(header: &Header, index: usize, bytes: Bytes) -> Self {
        let label = header.labels[index].clone();
        if header.stripes() > 1 {
            return Self::Stripe {
                hash: PartHash::of(label.size, header.span(index).start, &bytes),
                label: label.into(),
                offset: header.span(index).start,
                bytes,
            };
        }
        Verified::check(label, bytes)
            .map_or_else(|| Self::WrongHash(header.labels[index].clone().into()), Self::Whole)
    }

    pub fn label(&self) -> &RecordLabel {
        match self {
            Self::Whole(sample) => sample.label(),
            Self::Stripe { label, .. } | Self::Undecodable(label) | Self::WrongHash(label) => label,
        }
    }
}

impl ArrivedBlock {
    /// What it counts for in the bound on the backlog.
    pub fn memory_bytes(&self) -> u64 {
        let bytes = match &self.bytes {
            BlockBytes::Own(bytes) => bytes.capacity(),
            BlockBytes::Plain(bytes) => bytes.len(),
        };
        (bytes + size_of::<DecodedBlock>()) as u64
    }
}

impl DecodeTask {
    pub fn run(self, disk: &dyn Disk) -> Decoded {
        let longest = self.blocks.iter().map(|it| it.arrived().bytes.as_slice().len()).max().unwrap_or(0);
        let mut scratch = self.buffers.take(longest);
        let blocks =
            self.blocks.into_iter().map(|block| block.decode(disk, &mut scratch, &self.buffers)).collect();
        drop(self.buffers.share(scratch));
        Decoded { batch: self.batch, blocks }
    }
}

impl BlockToDecode {
    fn arrived(&self) -> &ArrivedBlock {
        match self {
            Self::Group(GroupToDecode { block, .. }) | Self::Braid(BraidToDecode { block, .. }) => block,
        }
    }

    fn decode(self, disk: &dyn Disk, scratch: &mut Vec<u8>, buffers: &Pool) -> DecodedBlock {
        match self {
            Self::Group(group) => group.decode(disk, scratch),
            Self::Braid(braid) => braid.decode(disk, scratch, buffers),
        }
    }
}

impl GroupToDecode {
    fn decode(self, disk: &dyn Disk, scratch: &mut Vec<u8>) -> DecodedBlock {
        let memory_bytes = self.block.memory_bytes();
        let Self { block: ArrivedBlock { header, bytes, payload_start }, wants, side_information } = self;
        let is_stripe = header.stripes() > 1;
        let mut bytes = match bytes {
            BlockBytes::Own(bytes) => bytes,
            BlockBytes::Plain(bytes) => {
                let piece = |index| Piece::of(&header, index, bytes.slice(payload_start..));
                let pieces = bits(wants).map(piece).collect();
                return DecodedBlock { pieces, is_stripe, suspects: Vec::new(), memory_bytes };
            }
        };
        let samples: SmallVec<[_; 3]> = header.labels.iter().map(|label| label.sample).collect();
        let holds = side_information.iter().rev().fold(0, |mask, it| mask << 1 | Mask::from(it.is_some()));

        let (mut block, mut used) =
            (Block::new(header, &mut bytes[payload_start..]), SmallVec::<[_; 2]>::new());
        let reading = block.decode(holds, wants, scratch, |label, offset, into| {
            used.push(label.sample.into());
            let mut held =
                samples.iter().zip(&side_information).filter(|(sample, _)| **sample == label.sample);
            let read = held.find_map(|(_, read)| read.as_ref()).ok_or(io::ErrorKind::NotFound)?;
            read.run(disk, offset, into)
        });
        let ranges: SmallVec<[(usize, Option<Range<usize>>); 2]> =
            bits(wants).map(|index| (index, block.decoded_range(index))).collect();
        let Block { header, .. } = block;

        let payload = bytes.share().slice(payload_start..);
        let piece = |(index, range): (usize, Option<Range<usize>>)| match range {
            Some(range) => Piece::of(&header, index, payload.slice(range)),
            None => Piece::Undecodable(header.labels[index].clone().into()),
        };
        let pieces: SmallVec<_> = ranges.into_iter().map(piece).collect();
        let has_failed = reading.is_err() || pieces.iter().any(|piece| matches!(piece, Piece::WrongHash(_)));
        let suspects = if has_failed { used.to_vec() } else { Vec::new() };
        DecodedBlock { pieces, is_stripe, suspects, memory_bytes }
    }
}
