//! From blocks to verified samples: reading the side information, XOR, and the hash. It writes nothing.

use std::{io, mem, ops::Range};

use bytes::Bytes;
use reshuffle_plan::{Mask, RecordId, RecordLabel, bits};
use reshuffle_store::{Disk, Hashed, Landed, PartHash, Verified, tasks::ReadTask};
use reshuffle_wire::{
    block::{Block, Header, SCRATCH_BYTES},
    pool::{Buffer, Pool},
};
use smallvec::SmallVec;

use super::braid::BraidToDecode;

/// So much is still in the core's cache when it is hashed.
const HASHED_TOGETHER_BYTES: u64 = 128 << 10;

/// Decodes a batch of blocks.
pub struct DecodeTask {
    pub batch: u64,
    pub blocks: Vec<BlockToDecode>,
    pub buffers: Pool,
}

/// What the cache counts as one block.
pub enum Arrived {
    FromSender(ArrivedBlock),
    /// A peer's samples are plain, and were hashed as they came.
    FromPeer(Box<DecodedBlock>),
}

/// A block is decoded in place.
pub struct ArrivedBlock {
    pub header: Header,
    pub bytes: Buffer,
    pub payload_start: usize,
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
    /// The memory that the blocks took as they came. A braid may yield more records than it has packets.
    pub arrived_bytes: u64,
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
    /// A whole sample that is in the data file already.
    Landed(Landed),
    /// A stripe cannot be judged until all stripes of its sample have come.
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

/// What a block has yielded, before that is hashed.
pub(super) struct Yield {
    pub outputs: SmallVec<[Output; 2]>,
    pub is_stripe: bool,
    /// The side information that went into it.
    pub used: SmallVec<[RecordId; 3]>,
    pub has_read_error: bool,
    pub memory_bytes: u64,
}

/// The bytes of whole records wait apart, in the same order, so that those of a batch are hashed side by side.
pub(super) enum Output {
    Sample(RecordLabel),
    Xor(RecordId),
    Other(Box<Piece>),
}

impl Output {
    /// From what a block has yielded of one of its samples. It takes the key out of the header.
    pub fn of(header: &mut Header, index: usize, bytes: Bytes, to_hash: &mut Vec<Bytes>) -> Self {
        let stripe_offset = (header.stripes() > 1).then(|| header.span(index).start);
        let label = &mut header.labels[index];
        let key = mem::take(&mut label.key).into();
        let label = RecordLabel { record: label.sample.into(), size: label.size, hash: label.hash, key };
        if let Some(offset) = stripe_offset {
            let hash = PartHash::of(label.size, offset, &bytes);
            return Self::Other(Box::new(Piece::Stripe { hash, label, offset, bytes }));
        }
        to_hash.push(bytes);
        Self::Sample(label)
    }
}

impl Yield {
    /// An XOR is dropped unless all went well, since no label could show that it is wrong.
    fn judge(self, hashed: &mut impl Iterator<Item = Hashed>) -> DecodedBlock {
        let mut next = || hashed.next().expect("each whole record was hashed");
        let piece = |output| match output {
            Output::Sample(label) => {
                Verified::check(label, next()).map_or_else(Piece::WrongHash, Piece::Whole)
            }
            Output::Xor(record) => Piece::Whole(Verified::xor(record, next())),
            Output::Other(piece) => *piece,
        };
        let mut pieces: SmallVec<_> = self.outputs.into_iter().map(piece).collect();
        let has_failed = self.has_read_error || pieces.iter().any(|it| matches!(it, Piece::WrongHash(_)));
        pieces.retain(|piece: &mut Piece| !(has_failed && piece.label().record.is_xor()));
        let suspects = if has_failed { self.used.to_vec() } else { Vec::new() };
        DecodedBlock { pieces, is_stripe: self.is_stripe, suspects, memory_bytes: self.memory_bytes }
    }
}

impl Piece {
    pub fn label(&self) -> &RecordLabel {
        match self {
            Self::Whole(sample) => sample.label(),
            Self::Landed(sample) => sample.label(),
            Self::Stripe { label, .. } | Self::Undecodable(label) | Self::WrongHash(label) => label,
        }
    }
}

impl Arrived {
    /// What it counts for in the bound on the backlog.
    pub fn memory_bytes(&self) -> u64 {
        match self {
            Self::FromSender(block) => block.memory_bytes(),
            Self::FromPeer(block) => block.memory_bytes,
        }
    }
}

impl ArrivedBlock {
    pub fn memory_bytes(&self) -> u64 {
        (self.bytes.capacity() + size_of::<DecodedBlock>()) as u64
    }
}

impl DecodeTask {
    pub fn run(self, disk: &dyn Disk) -> Decoded {
        let arrived = || self.blocks.iter().map(BlockToDecode::arrived);
        let longest = arrived().map(|block| block.bytes.len()).max().unwrap_or(0);
        let arrived_bytes = arrived().map(ArrivedBlock::memory_bytes).sum();
        let mut scratch = self.buffers.take(longest.min(SCRATCH_BYTES));
        let (mut blocks, mut yields, mut to_hash) =
            (Vec::with_capacity(self.blocks.len()), Vec::new(), Vec::new());
        let mut unhashed_bytes = 0;
        let mut to_decode = self.blocks.into_iter().peekable();
        while let Some(block) = to_decode.next() {
            let yielded = block.decode(disk, &mut scratch, &self.buffers, &mut to_hash);
            unhashed_bytes += yielded.memory_bytes;
            yields.push(yielded);
            if unhashed_bytes >= HASHED_TOGETHER_BYTES || to_decode.peek().is_none() {
                let mut hashed = Hashed::each(mem::take(&mut to_hash));
                blocks.extend(yields.drain(..).map(|it| it.judge(&mut hashed)));
                unhashed_bytes = 0;
            }
        }
        drop(self.buffers.share(scratch));
        Decoded { batch: self.batch, blocks, arrived_bytes }
    }
}

impl BlockToDecode {
    fn arrived(&self) -> &ArrivedBlock {
        match self {
            Self::Group(GroupToDecode { block, .. }) | Self::Braid(BraidToDecode { block, .. }) => block,
        }
    }

    fn decode(
        self,
        disk: &dyn Disk,
        scratch: &mut Vec<u8>,
        buffers: &Pool,
        to_hash: &mut Vec<Bytes>,
    ) -> Yield {
        match self {
            Self::Group(group) => group.decode(disk, scratch, to_hash),
            Self::Braid(braid) => braid.decode(disk, scratch, buffers, to_hash),
        }
    }
}

impl GroupToDecode {
    fn decode(self, disk: &dyn Disk, scratch: &mut Vec<u8>, to_hash: &mut Vec<Bytes>) -> Yield {
        let memory_bytes = self.block.memory_bytes();
        let Self { block: ArrivedBlock { header, mut bytes, payload_start }, wants, side_information } = self;
        let is_stripe = header.stripes() > 1;
        let samples: SmallVec<[_; 3]> = header.labels.iter().map(|label| label.sample).collect();
        let holds = side_information.iter().rev().fold(0, |mask, it| mask << 1 | Mask::from(it.is_some()));

        let (mut block, mut used) = (Block::new(header, &mut bytes[payload_start..]), SmallVec::new());
        let reading = block.decode(holds, wants, scratch, |label, offset, into| {
            if used.last() != Some(&RecordId::from(label.sample)) {
                used.push(label.sample.into());
            }
            let mut held =
                samples.iter().zip(&side_information).filter(|(sample, _)| **sample == label.sample);
            let read = held.find_map(|(_, read)| read.as_ref()).ok_or(io::ErrorKind::NotFound)?;
            read.run(disk, offset, into)
        });
        let ranges: SmallVec<[(usize, Option<Range<usize>>); 2]> =
            bits(wants).map(|index| (index, block.decoded_range(index))).collect();
        let Block { mut header, .. } = block;

        let payload = bytes.share().slice(payload_start..);
        let output = |(index, range): (usize, Option<Range<usize>>)| match range {
            Some(range) => Output::of(&mut header, index, payload.slice(range), to_hash),
            None => Output::Other(Box::new(Piece::Undecodable(header.labels[index].clone().into()))),
        };
        let outputs = ranges.into_iter().map(output).collect();
        Yield { outputs, is_stripe, used, has_read_error: reading.is_err(), memory_bytes }
    }
}
