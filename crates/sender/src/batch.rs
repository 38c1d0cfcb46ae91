//! The unit of a sender's work: some groups, which any thread can turn into framed blocks.

use std::{collections::VecDeque, mem, ops::Range, sync::Arc};

use bytes::Bytes;
use reshuffle_plan::{Mask, SampleId, SizeProfile};
use reshuffle_samples::ReadError;
use reshuffle_wire::{
    block::MAX_PAYLOAD_BYTES, multicast::Announcement, relay::Receivers, repair::SentBlock,
};
use smallvec::SmallVec;

use super::{
    file_order::LineUp,
    one_pass::OnePass,
    transport::{Burst, ChunkId, FetchId},
};

/// The most that is read ahead for one batch at a time, unless its first item is more.
pub(super) const AHEAD_BYTES: u64 = MAX_PAYLOAD_BYTES;
/// What a read under way counts for at least, however small its sample.
const LEAST_READ_BYTES: u64 = 32 << 10;
const BATCH_ITEMS: usize = 512;

/// What a batch is encoded for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum BatchKind {
    Stream(ChunkId),
    Fetch(FetchId),
    /// A repair needs the frames of this block, which were not kept.
    Reencode {
        number: u32,
        stripe: u32,
    },
    /// To see whether a sample that could not be read now can. Nothing is sent.
    Recheck,
}

/// One group's packets. It becomes one block, or one for each stripe if its samples are large.
#[derive(Clone)]
pub(super) struct Item {
    pub samples: SmallVec<[SampleId; 4]>,
    pub packets: SmallVec<[Mask; 4]>,
    pub to: Receivers,
    /// Only the stripes that overlap these bytes of the first sample. Its receiver alone can check them.
    pub span: Option<Range<u64>>,
}

impl Item {
    /// At most, in its next block.
    pub fn payload_bytes(&self, sizes: &SizeProfile) -> u64 {
        let longest = self.samples.iter().map(|&sample| sizes.bounds(sample).1).max().unwrap_or(0);
        longest.saturating_mul(self.packets.len() as u64).min(MAX_PAYLOAD_BYTES)
    }
}

/// Items that go to and fro between the event loop and the encoders, a few megabytes a turn, until all are done.
pub struct Batch {
    pub(super) kind: BatchKind,
    /// What each frame must fit, if it travels as a datagram.
    pub(super) mtu: Option<u16>,
    /// Otherwise, whether the job imitates no loss, so that a block needs only one frame.
    pub(super) is_lossless: bool,
    /// The items that are not yet done.
    pub(super) items: VecDeque<Item>,
    /// What the last turn has made, and the error that ended it.
    pub(super) encoded: Vec<EncodedBlock>,
    pub(super) error: Option<ReadError>,
    /// Whether that error came after its item's first stripe.
    pub(super) has_failed_midway: bool,
    /// As last worked out by [`Self::weigh`].
    pub(super) weight_bytes: u64,
    /// The first item, if only some of its stripes are done.
    pub(super) partial: Option<PartialItem>,
    /// The samples of the first few items, one after another, if they have been read ahead.
    pub(super) ahead: VecDeque<Result<Bytes, ReadError>>,
    /// Present if its samples lie side by side in an object store, and are read ahead all at once.
    pub(super) range: Option<ShardRange>,
    /// Present during a turn in which the encoder also sends the frames.
    pub(super) one_pass: Option<OnePass>,
}

pub(super) struct ShardRange {
    pub line_up: Arc<LineUp>,
    /// The first position of the piece that has the samples.
    pub piece: u64,
    /// From the start of the first sample to the end of the last.
    pub bytes: u64,
    /// After an error: what had been read for the items behind the one that failed.
    pub later_reads: VecDeque<Result<Bytes, ReadError>>,
}

pub(super) struct EncodedBlock {
    pub block: SentBlock,
    /// With `stripe` and `mtu`, all that it takes to make the block again.
    pub item: Item,
    pub stripe: u32,
    pub mtu: Option<u16>,
    pub payload_bytes: u32,
    pub announcement: Option<Announcement>,
}

impl EncodedBlock {
    pub fn burst(&self) -> Burst {
        Burst {
            to: self.item.to.clone(),
            frames: self.block.message().clone(),
            payload_bytes: self.payload_bytes,
            announcement: self.announcement,
        }
    }
}

pub(super) struct PartialItem {
    pub next_stripe: u32,
    /// One for each sample, which can be checked only at its end.
    pub hashers: Vec<blake3::Hasher>,
}

impl Batch {
    pub(super) fn new(kind: BatchKind, items: VecDeque<Item>) -> Self {
        Self {
            kind,
            mtu: None,
            is_lossless: false,
            items,
            encoded: Vec::new(),
            error: None,
            has_failed_midway: false,
            partial: None,
            ahead: VecDeque::new(),
            range: None,
            weight_bytes: 0,
            one_pass: None,
        }
    }

    pub(super) fn is_done(&self) -> bool {
        self.items.is_empty()
    }

    /// Leaves out the item that has failed.
    pub(super) fn skip_item(&mut self) {
        self.partial = None;
        self.items.pop_front();
        if let Some(range) = &mut self.range {
            self.ahead = mem::take(&mut range.later_reads);
        }
    }

    /// Drops what was read ahead, as its first item has failed. If that item is skipped, the rest of a range is used after all.
    pub(super) fn drop_reads(&mut self) {
        let mut reads = mem::take(&mut self.ahead);
        if let Some(range) = &mut self.range {
            range.line_up.recent_reads.forget(range.piece);
            // A range's reads go on to its last item, unless one of them has failed.
            let failed = reads.len().checked_sub(self.items.len().saturating_sub(1));
            match failed.filter(|_| reads.iter().all(Result::is_ok)) {
                Some(failed) => drop(reads.drain(..failed)),
                None => reads.clear(),
            }
            range.later_reads = reads;
        }
    }

    /// Estimates the memory that the batch will hold in its next turn with an encoder.
    pub(super) fn weigh(&mut self, sizes: &SizeProfile) {
        if let Some(range) = &self.range {
            self.weight_bytes = range.bytes.max(LEAST_READ_BYTES);
            return;
        }
        // Its frames leave as they are made, and nothing is read ahead for it.
        if self.one_pass.as_ref().is_some_and(|pass| !pass.keeps_frames) {
            self.weight_bytes = LEAST_READ_BYTES;
            return;
        }
        let mut samples = self.items.iter().flat_map(|item| &item.samples);
        self.weight_bytes = 0;
        while self.weight_bytes < AHEAD_BYTES
            && let Some(&sample) = samples.next()
        {
            self.weight_bytes += sizes.bounds(sample).1.max(LEAST_READ_BYTES);
        }
        self.weight_bytes = self.weight_bytes.clamp(LEAST_READ_BYTES, AHEAD_BYTES);
    }

    /// Whether to [`Encoder::advance`] it next, and not read ahead again.
    pub fn has_read_ahead(&self) -> bool {
        !self.ahead.is_empty()
    }

    /// Whether it should be read ahead even if the corpus as a whole is not remote.
    pub fn is_a_range(&self) -> bool {
        self.range.is_some()
    }
}

/// Gathers a stream's items into batches.
pub(super) struct BatchMaker<'a> {
    kind: BatchKind,
    sizes: &'a SizeProfile,
    batch_bytes: u64,
    batches: Vec<Batch>,
    items: VecDeque<Item>,
    items_bytes: u64,
}

impl<'a> BatchMaker<'a> {
    pub fn new(kind: BatchKind, sizes: &'a SizeProfile, batch_bytes: u64) -> Self {
        Self { kind, sizes, batch_bytes, batches: Vec::new(), items: VecDeque::new(), items_bytes: 0 }
    }

    pub fn add(&mut self, item: Item) {
        self.items_bytes += item.samples.iter().map(|&sample| self.sizes.bounds(sample).1).sum::<u64>();
        self.items.push_back(item);
        if self.items_bytes >= self.batch_bytes || self.items.len() >= BATCH_ITEMS {
            self.end_batch();
        }
    }

    /// Adds a batch of its own for items that lie in one range.
    pub fn add_range(&mut self, items: VecDeque<Item>, range: ShardRange) {
        self.batches.push(Batch { range: Some(range), ..Batch::new(self.kind, items) });
    }

    pub fn finish(mut self) -> Vec<Batch> {
        if !self.items.is_empty() {
            self.end_batch();
        }
        self.batches
    }

    fn end_batch(&mut self) {
        self.batches.push(Batch::new(self.kind, mem::take(&mut self.items)));
        self.items_bytes = 0;
    }
}
