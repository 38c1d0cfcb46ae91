//! Turns broadcasts into framed blocks: reads, checks against the manifest, XORs. This is nearly all of a
//! sender's work, so it comes in self-contained batches that any thread can take.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, Ordering},
    },
};

use reshuffle_multicast::framing::{header_digest, shard_limit};
use reshuffle_plan::{Mask, SampleId, SizeProfile};
use reshuffle_samples::{Corpus, ReadError, Reads};
use reshuffle_wire::{
    block::{self, Header, MAX_PAYLOAD_BYTES},
    frame::{BlockId, Incarnation, Sharding},
    multicast::Announcement,
    pool::Pool,
    relay::Receivers,
    repair::SentBlock,
};
use smallvec::SmallVec;

use super::transport::{Burst, ChunkId, FetchId};

/// The most that is read ahead for one batch at a time.
const AHEAD_BYTES: u64 = MAX_PAYLOAD_BYTES;
/// What a read under way counts for at least, however small its sample.
const LEAST_READ_BYTES: u64 = 32 << 10;
/// Holds the buffers of all the blocks that are being made, ready or crossing. They all come back whenever the
/// stream pauses, and any that were freed would have their pages faulted in anew.
const BUFFER_POOL_BYTES: usize = 64 << 20;

/// What a batch is encoded for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum BatchKind {
    Stream(ChunkId),
    Fetch {
        id: FetchId,
        is_urgent: bool,
    },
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

/// Items that go to and fro between the event loop and the encoders, a few megabytes a turn, until all are done.
pub struct Batch {
    pub(super) kind: BatchKind,
    /// What each frame must fit, if it travels as a datagram.
    pub(super) mtu: Option<u16>,
    /// Those that are not yet done.
    pub(super) items: VecDeque<Item>,
    /// What the last turn has made, and the error that ended it.
    pub(super) encoded: Vec<EncodedBlock>,
    pub(super) error: Option<ReadError>,
    /// Whether that error came after its item's first stripe.
    pub(super) has_failed_midway: bool,
    /// As last worked out by [`Self::weigh`].
    pub(super) weight_bytes: u64,
    /// The first item, if only some of its stripes are done.
    partial: Option<PartialItem>,
    /// The samples of the first few items, one after another, if they have been read ahead.
    ahead: VecDeque<Result<Vec<u8>, ReadError>>,
}

pub(super) struct EncodedBlock {
    pub block: SentBlock,
    /// With `stripe` and `mtu`, all that it takes to make the block again.
    pub item: Item,
    pub stripe: u32,
    pub mtu: Option<u16>,
    pub payload_bytes: u32,
    announcement: Option<Announcement>,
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

struct PartialItem {
    /// Of the next stripe.
    header: Header,
    /// One for each sample, if there are several stripes. Such a sample can be checked only at its end.
    hashers: Vec<blake3::Hasher>,
}

impl PartialItem {
    /// Stands at the first stripe that is wanted.
    fn begin(corpus: &dyn Corpus, item: &Item, kind: BatchKind) -> Result<Self, ReadError> {
        let mut header = header_of(corpus, item)?;
        if let BatchKind::Reencode { stripe, .. } = kind {
            header.stripe = stripe;
        }
        let start = item.span.as_ref().map_or(0, |span| span.start);
        while start > 0 && header.span(0).end <= start && header.stripe + 1 < header.stripes() {
            header.stripe += 1;
        }
        let hashers = if header.stripes() > 1 { item.samples.len() } else { 0 };
        Ok(Self { header, hashers: vec![blake3::Hasher::new(); hashers] })
    }
}

impl Batch {
    pub(super) fn new(kind: BatchKind, items: VecDeque<Item>) -> Self {
        Self {
            kind,
            mtu: None,
            items,
            encoded: Vec::new(),
            error: None,
            has_failed_midway: false,
            partial: None,
            ahead: VecDeque::new(),
            weight_bytes: 0,
        }
    }

    pub(super) fn is_done(&self) -> bool {
        self.items.is_empty()
    }

    /// Leaves out the item that has failed.
    pub(super) fn skip_item(&mut self) {
        self.partial = None;
        self.items.pop_front();
    }

    /// Estimates the memory that the batch will hold in its next turn with an encoder.
    pub(super) fn weigh(&mut self, sizes: &SizeProfile) {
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
}

/// Encodes batches. Each thread has a clone, and the clones number their blocks from one counter.
#[derive(Clone)]
pub struct Encoder {
    corpus: Arc<dyn Corpus>,
    sender: Incarnation,
    blocks_made: Arc<AtomicU32>,
    reads_made: Arc<AtomicU64>,
    buffers: Pool,
    block: Vec<u8>,
    scratch: Vec<u8>,
}

impl Encoder {
    pub fn new(corpus: Arc<dyn Corpus>, sender: Incarnation) -> Self {
        let (blocks_made, reads_made, block, scratch) = Default::default();
        let buffers = Pool::keeping(BUFFER_POOL_BYTES);
        Self { corpus, sender, blocks_made, reads_made, buffers, block, scratch }
    }

    /// By all clones together. Absent for a remote corpus, whose reads time out by themselves.
    pub fn reads_made(&self) -> Option<u64> {
        (!self.reads_ahead()).then(|| self.reads_made.load(Ordering::Relaxed))
    }

    pub(super) fn corpus(&self) -> &dyn Corpus {
        &*self.corpus
    }

    pub fn reads_ahead(&self) -> bool {
        self.corpus.remote().is_some()
    }

    /// Starts all the reads of the batch's next advance at once, and hands it to `then` when they are over.
    /// Gives it back if there is nothing to gain: the corpus is near, or the next block is a stripe of many.
    pub fn read_ahead(&self, mut batch: Batch, then: impl FnOnce(Batch) + Send + 'static) -> Option<Batch> {
        let Some(corpus) = self.corpus.remote() else { return Some(batch) };
        let (mut samples, mut bytes) = (Vec::new(), 0);
        for item in &batch.items {
            // An error here is met again, and reported, in its item's turn.
            let Ok(header) = header_of(&*self.corpus, item) else { break };
            bytes += header.labels.iter().map(|label| label.size).sum::<u64>();
            if header.stripes() > 1 || bytes > AHEAD_BYTES {
                break;
            }
            samples.extend(&item.samples);
        }
        if samples.is_empty() {
            return Some(batch);
        }
        let done = move |reads: Reads| {
            batch.ahead = reads.into();
            then(batch);
        };
        corpus.read_ahead(&samples, Box::new(done));
        None
    }

    /// Encodes a few megabytes at most, so that a huge sample never sits in memory whole. After an
    /// error the batch can be tried again from where it stopped.
    pub fn advance(&mut self, batch: &mut Batch) {
        let (mut bytes, is_ahead) = (0, batch.has_read_ahead());
        while !batch.items.is_empty()
            && if is_ahead { batch.has_read_ahead() } else { bytes < MAX_PAYLOAD_BYTES / 2 }
        {
            match self.next_block(batch) {
                Ok(encoded) => {
                    bytes += encoded.block.message().len() as u64;
                    batch.encoded.push(encoded);
                }
                Err(error) => {
                    batch.has_failed_midway = batch.partial.as_ref().is_some_and(|it| it.header.stripe > 0);
                    // Begin the item again, since the stripes hashed so far may be the ones that changed.
                    if !error.is_transient() {
                        batch.partial = None;
                    }
                    batch.ahead.clear();
                    batch.error = Some(error);
                    return;
                }
            }
        }
    }

    /// Encodes the next stripe of the first item, and removes the item after its last.
    fn next_block(&mut self, batch: &mut Batch) -> Result<EncodedBlock, ReadError> {
        let (corpus, item) = (&*self.corpus, &batch.items[0]);
        let partial = match &mut batch.partial {
            Some(partial) => partial,
            empty => empty.insert(PartialItem::begin(corpus, item, batch.kind)?),
        };

        let PartialItem { header, hashers } = partial;
        let ahead = batch.ahead.drain(..item.samples.len().min(batch.ahead.len()));
        let ahead = ahead.collect::<Result<Vec<_>, _>>()?;
        let block = block::encode(header, &mut self.block, &mut self.scratch, |sample, offset, into| {
            let label = &header.labels[sample];
            match ahead.get(sample) {
                Some(bytes) => into.copy_from_slice(bytes),
                None => corpus.read_at(label, offset, into)?,
            }
            self.reads_made.fetch_add(1, Ordering::Relaxed);
            let intact = match hashers.get_mut(sample) {
                None => label.matches(into),
                Some(hasher) => {
                    // A stripe that is read again after an error must not be hashed again.
                    if hasher.count() == offset {
                        hasher.update(into);
                    }
                    hasher.count() < label.size || hasher.finalize() == label.hash
                }
            };
            if intact { Ok(()) } else { Err(corpus.changed(label)) }
        })?;

        let (number, is_reencoded) = match batch.kind {
            BatchKind::Reencode { number, .. } => (number, true),
            _ => (self.blocks_made.fetch_add(1, Ordering::Relaxed), false),
        };
        let id = BlockId { sender: self.sender, number };
        let announcement = batch.mtu.map(|mtu| Announcement {
            number,
            block_bytes: block.len() as u32,
            shard_limit: shard_limit(mtu, item.to.listed()),
            header_digest: header_digest(&block[..block.len() - header.payload_bytes()]),
        });
        let sharding = announcement.map_or(Some(Sharding::of(block.len())), |it| it.sharding());
        let encoded = EncodedBlock {
            block: SentBlock::sharded(id, block, sharding.expect("a block fits any MTU"), &self.buffers),
            item: item.clone(),
            stripe: header.stripe,
            mtu: batch.mtu,
            payload_bytes: header.payload_bytes() as u32,
            announcement,
        };
        header.stripe += 1;
        let is_past_span = item.span.as_ref().is_some_and(|span| header.span(0).start >= span.end);
        if header.stripe == header.stripes() || is_past_span || is_reencoded {
            batch.partial = None;
            batch.items.pop_front();
        }
        Ok(encoded)
    }
}

fn header_of(corpus: &dyn Corpus, item: &Item) -> Result<Header, ReadError> {
    let labels = item.samples.iter().map(|&sample| corpus.label(sample)).collect::<Result<_, _>>()?;
    Ok(Header::new(labels, item.packets.clone(), 0))
}
