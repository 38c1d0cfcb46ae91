//! Blocks in memory, between the network and the disk: waiting, being decoded, decoded, or being written.
//!
//! Several batches are decoded at once, but blocks leave in the order in which they came. So one count says
//! how far the disk has got. The backlog is bounded: while it is full, the worker does not read from its relays.

use std::{collections::VecDeque, time::Duration};

use reshuffle_node::{Memory, Time, machine::ms};
use reshuffle_plan::RecordId;
use reshuffle_store::PREFETCHED;
use reshuffle_wire::pool::Pool;

use crate::{
    cache::Policy,
    tasks::{Arrived, DecodeTask, Decoded, DecodedBlock},
};

const MOST_BYTES: u64 = 32 << 20;
const MOST_SHARE_OF_MEMORY: u64 = 16;
/// Enough to be worth a task, and little enough that a burst is spread over threads.
const BATCH_BYTES: u64 = 2 << 20;
/// What the plan and the store know of so many stays in the cache of the loop's core.
const BATCH_SAMPLES: usize = 2048;
/// A batch costs four thread switches, so tiny blocks wait this long for others, unless so many bytes have come.
const GATHER_FOR: Duration = ms(4);
const GATHER_BYTES: u64 = 128 << 10;
const IDLE_BUFFER_BYTES: usize = 48 << 20;

pub struct Backlog {
    waiting: VecDeque<Arrived>,
    waiting_bytes: u64,
    /// When the waiting blocks are decoded, however few they are.
    pub decode_at: Option<Time>,
    /// Batches in order, from number `first_batch` on. Each is absent until its task has ended.
    decoding: VecDeque<Option<Vec<DecodedBlock>>>,
    first_batch: u64,
    decoded: VecDeque<DecodedBlock>,
    pub decoded_pieces: usize,
    /// For so many decoded blocks, the plan has learnt the sizes.
    announced: usize,
    /// The size of the blocks that have yet to leave.
    bytes: u64,
    /// The size of those that have left for the write that is under way.
    writing_bytes: u64,
    most_bytes: u64,
    pub buffers: Pool,
    /// How many blocks have ever come in, and left.
    pub accepted: u64,
    pub taken: u64,
}

impl Backlog {
    pub fn new(memory: Memory) -> Self {
        Self {
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            decode_at: None,
            decoding: VecDeque::new(),
            first_batch: 0,
            decoded: VecDeque::new(),
            decoded_pieces: 0,
            announced: 0,
            bytes: 0,
            writing_bytes: 0,
            most_bytes: (memory.bytes / MOST_SHARE_OF_MEMORY).clamp(1, MOST_BYTES),
            buffers: Pool::keeping(IDLE_BUFFER_BYTES),
            accepted: 0,
            taken: 0,
        }
    }

    /// Unrepaired blocks alone never fill it, since their repairs have to be read.
    pub fn is_full_with(&self, unrepaired_bytes: u64) -> bool {
        let bytes_for_the_disk = self.bytes + self.writing_bytes;
        bytes_for_the_disk > 0 && bytes_for_the_disk + unrepaired_bytes >= self.most_bytes
    }

    /// No write holds a block any longer.
    pub fn note_all_written(&mut self) {
        self.writing_bytes = 0;
    }

    pub fn is_half_full_with(&self, unrepaired_bytes: u64) -> bool {
        self.bytes + unrepaired_bytes >= self.most_bytes / 2
    }

    pub fn is_decoding(&self) -> bool {
        !self.decoding.is_empty()
    }

    pub fn accept(&mut self, block: Arrived) {
        self.bytes += block.memory_bytes();
        self.waiting_bytes += block.memory_bytes();
        self.accepted += 1;
        self.waiting.push_back(block);
    }

    /// Lets the first blocks through as far as they need no decoding. They still leave behind those before them.
    pub fn pass_on_decoded(&mut self) {
        let mut blocks = Vec::new();
        while let Some(Arrived::FromPeer(block)) =
            self.waiting.pop_front_if(|block| matches!(block, Arrived::FromPeer(_)))
        {
            self.waiting_bytes -= block.memory_bytes;
            blocks.push(*block);
        }
        if !blocks.is_empty() {
            self.decode_at.take_if(|_| self.waiting.is_empty());
            self.decoding.push_back(Some(blocks));
            self.collect_batches();
        }
    }

    /// Absent if too little waits, or enough is being decoded.
    pub fn begin_decode(&mut self, now: Time, at_once: usize, policy: &Policy) -> Option<DecodeTask> {
        let is_busy = self.decoding.iter().filter(|batch| batch.is_none()).count() >= at_once;
        if is_busy || !matches!(self.waiting.front(), Some(Arrived::FromSender(_))) {
            return None;
        }
        if now < *self.decode_at.get_or_insert(now + GATHER_FOR) && self.waiting_bytes < GATHER_BYTES {
            return None;
        }
        let (mut count, mut bytes, mut records) = (0, 0, Vec::new());
        while bytes < BATCH_BYTES
            && records.len() < BATCH_SAMPLES
            && let Some(Arrived::FromSender(block)) = self.waiting.get(count)
        {
            (count, bytes) = (count + 1, bytes + block.memory_bytes());
            records.extend(block.header.labels.iter().map(|label| RecordId::from(label.sample)));
        }
        policy.prefetch(&records);
        let to_decode = |block| match block {
            Arrived::FromSender(block) => policy.to_decode(block),
            Arrived::FromPeer(_) => unreachable!("the batch ends before a peer's block"),
        };
        let blocks = self.waiting.drain(..count).map(to_decode).collect();
        self.waiting_bytes -= bytes;
        self.decode_at.take_if(|_| self.waiting.is_empty());
        let batch = self.first_batch + self.decoding.len() as u64;
        self.decoding.push_back(None);
        Some(DecodeTask { batch, blocks, buffers: self.buffers.clone() })
    }

    pub fn finish_decode(&mut self, decoded: Decoded) {
        self.bytes += decoded.blocks.iter().map(|block| block.memory_bytes).sum::<u64>();
        self.bytes -= decoded.arrived_bytes;
        let earlier = self.decoding[(decoded.batch - self.first_batch) as usize].replace(decoded.blocks);
        assert!(earlier.is_none(), "a batch was decoded twice");
        self.collect_batches();
    }

    fn collect_batches(&mut self) {
        while let Some(Some(blocks)) = self.decoding.pop_front_if(|batch| batch.is_some()) {
            self.first_batch += 1;
            self.decoded_pieces += blocks.iter().map(|block| block.pieces.len()).sum::<usize>();
            self.decoded.extend(blocks);
        }
    }

    /// Drops the blocks that wait to be decoded. There must be no others.
    pub fn clear(&mut self) {
        assert!(self.decoding.is_empty() && self.decoded.is_empty(), "blocks leave in order");
        self.waiting.clear();
        (self.bytes, self.waiting_bytes, self.decode_at, self.taken) = (0, 0, None, self.accepted);
    }

    pub fn has_decoded(&self) -> bool {
        !self.decoded.is_empty()
    }

    /// The next block to place. The plan learns sizes only a little ahead of that, so that one prefetch serves for both.
    pub fn next_decoded(&mut self, policy: &mut Policy) -> Option<&DecodedBlock> {
        if self.announced == 0 {
            let mut records = Vec::new();
            while records.len() < PREFETCHED
                && let Some(block) = self.decoded.get(self.announced)
            {
                records.extend(block.pieces.iter().map(|piece| piece.label().record));
                self.announced += 1;
            }
            policy.prefetch(&records);
            for piece in self.decoded.range(..self.announced).flat_map(|block| &block.pieces) {
                policy.plan.learn_size(piece.label().record, piece.label().size);
            }
        }
        self.decoded.front()
    }

    /// The block that [`Self::next_decoded`] has shown.
    pub fn take_decoded(&mut self) -> Option<DecodedBlock> {
        let block = self.decoded.pop_front()?;
        self.announced -= 1;
        self.decoded_pieces -= block.pieces.len();
        self.bytes -= block.memory_bytes;
        self.writing_bytes += block.memory_bytes;
        self.taken += 1;
        Some(block)
    }
}
