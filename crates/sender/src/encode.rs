//! Turns batches into framed blocks: reads, checks against the manifest, XORs. This is most of a sender's work.

use std::sync::{
    Arc,
    atomic::{AtomicU32, AtomicU64, Ordering},
};

use reshuffle_multicast::framing::{header_digest, shard_limit};
use reshuffle_plan::{Label, bits, hash::hash_each};
use reshuffle_samples::{Corpus, ReadError, Reads, SampleReader};
use reshuffle_wire::{
    block::{Header, MAX_PAYLOAD_BYTES},
    frame::{BlockId, Incarnation, Sharding},
    framed_block::{FramedBlock, PieceBuffer},
    multicast::Announcement,
    pool::Pool,
    repair::SentBlock,
};
use smallvec::SmallVec;

use super::batch::{AHEAD_BYTES, Batch, BatchKind, EncodedBlock, Item, PartialItem};

/// A batch goes back to the event loop once it has made so much, so that a huge sample never sits in memory whole.
const TURN_BYTES: usize = MAX_PAYLOAD_BYTES as usize / 2;
/// About half of a core's own cache.
const PIECE_BUFFER_BYTES: usize = 768 << 10;
/// So much of one item is read from an object store in one request for each sample.
const REMOTE_ITEM_BYTES: usize = 16 << 20;
/// One such sample cannot fill the lanes of a vector, so those of several blocks are hashed side by side.
const SMALL_SAMPLE_BYTES: u64 = 4 << 10;
const BLOCKS_HASHED_TOGETHER: usize = 16;
/// Holds the buffers of all the blocks that are being made, ready or crossing at 100 Gbit/s. They all come back whenever
/// the stream pauses, and any that were freed would have their pages faulted in anew.
const BUFFER_POOL_BYTES: usize = 384 << 20;

/// Encodes batches. Each thread has a clone, and the clones number their blocks from one counter.
#[derive(Clone)]
pub struct Encoder {
    corpus: Arc<dyn Corpus>,
    sender: Incarnation,
    blocks_made: Arc<AtomicU32>,
    reads_made: Arc<AtomicU64>,
    buffers: Pool,
    pieces: PieceBuffer,
}

/// A block whose samples have been looked up, and not yet read.
struct OpenBlock<'a> {
    layout: FramedBlock,
    readers: SmallVec<[Box<dyn SampleReader + 'a>; 4]>,
}

impl Encoder {
    pub fn new(corpus: Arc<dyn Corpus>, sender: Incarnation) -> Self {
        let (blocks_made, reads_made) = Default::default();
        let pieces = PieceBuffer::of_at_most(if corpus.is_on_disk() {
            PIECE_BUFFER_BYTES >> (2 * u32::from(reshuffle_plan::trying(b's')))
        } else {
            REMOTE_ITEM_BYTES
        });
        Self { corpus, sender, blocks_made, reads_made, buffers: Pool::keeping(BUFFER_POOL_BYTES), pieces }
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
            let Ok(OpenBlock { layout, .. }) = open_block(&*self.corpus, item, 0, &batch) else { break };
            let labels = || bits(layout.summed).map(|sample| &layout.header.labels[sample]);
            bytes += labels().map(|label| label.size).sum::<u64>();
            if layout.header.stripes() > 1
                || bytes > if samples.is_empty() { REMOTE_ITEM_BYTES as u64 } else { AHEAD_BYTES }
            {
                break;
            }
            samples.extend(bits(layout.summed).map(|sample| item.samples[sample]));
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

    /// Encodes a few megabytes at most. After an error the batch can be tried again from where it stopped.
    pub fn advance(&mut self, batch: &mut Batch) {
        let corpus = self.corpus.clone();
        if let Err(error) = open_next_blocks(&*corpus, batch).and_then(|blocks| self.encode(&blocks, batch)) {
            batch.has_failed_midway = batch.partial.as_ref().is_some_and(|it| it.next_stripe > 0);
            // Begin the item again, since the stripes hashed so far may be the ones that changed.
            if !error.is_transient() {
                batch.partial = None;
            }
            batch.ahead.clear();
            batch.error = Some(error);
        }
    }

    /// Adds the blocks to the batch, up to the first that fails. They share one buffer.
    fn encode(&mut self, blocks: &[OpenBlock], batch: &mut Batch) -> Result<(), ReadError> {
        // The disk then has all of the turn's reads in its queue at once.
        for OpenBlock { layout, readers } in blocks {
            for sample in bits(layout.summed) {
                readers[sample].prefetch(layout.header.span(sample));
            }
            self.reads_made.fetch_add(1, Ordering::Relaxed);
        }
        let mut buffer = self.buffers.take(blocks.iter().map(|it| it.layout.message_bytes()).sum());
        let (mut rest, mut made) = (&mut buffer[..], Vec::with_capacity(blocks.len()));
        let outcome = blocks.chunks(BLOCKS_HASHED_TOGETHER).try_for_each(|blocks| {
            let checked = if batch.has_read_ahead() { None } else { self.read_small_samples(blocks) };
            let mut checked = checked.as_deref();
            for block in blocks {
                let message =
                    rest.split_off_mut(..block.layout.message_bytes()).expect("the buffer has room for all");
                let number = match batch.kind {
                    BatchKind::Reencode { number, .. } => number,
                    _ => self.blocks_made.fetch_add(1, Ordering::Relaxed),
                };
                let id = BlockId { sender: self.sender, number };
                match &mut checked {
                    Some(checked) => {
                        block.layout.encode(id, message, &mut self.pieces, |_, offset, into| {
                            assert_eq!(offset, 0, "a small sample is one piece");
                            into.copy_from_slice(checked.split_off(..into.len()).expect("all were read"));
                            Ok(())
                        })?
                    }
                    None => self.fill(message, id, block, batch)?,
                }
                made.push((id, pass_stripe(batch, &block.layout.header)));
            }
            Ok(())
        });
        let mut messages = self.buffers.share(buffer);
        for (OpenBlock { layout, .. }, (id, item)) in blocks.iter().zip(made) {
            let FramedBlock { header, sharding, .. } = layout;
            batch.encoded.push(EncodedBlock {
                block: SentBlock::framed(id, *sharding, messages.split_to(layout.message_bytes())),
                item,
                stripe: header.stripe,
                mtu: batch.mtu,
                payload_bytes: (sharding.block_bytes - layout.written_header().len()) as u32,
                announcement: batch.mtu.map(|_| Announcement {
                    number: id.number,
                    block_bytes: sharding.block_bytes as u32,
                    shard_limit: sharding.shard_limit,
                    header_digest: header_digest(layout.written_header()),
                }),
            });
        }
        outcome
    }

    /// The blocks' samples end to end, if all are small and intact. Otherwise [`Self::fill`] takes them one by one.
    fn read_small_samples(&self, blocks: &[OpenBlock]) -> Option<Vec<u8>> {
        let samples = || {
            blocks.iter().flat_map(|it| {
                bits(it.layout.summed).map(|at| (&it.layout.header.labels[at], &it.readers[at]))
            })
        };
        // A long sample makes stripes even of a block that has only its label.
        if blocks.iter().flat_map(|it| &it.layout.header.labels).any(|label| label.size > SMALL_SAMPLE_BYTES)
        {
            return None;
        }
        let mut bytes = vec![0; samples().map(|(label, _)| label.size as usize).sum()];
        let (mut rest, mut each) = (&mut bytes[..], Vec::new());
        for (label, reader) in samples() {
            let into = rest.split_off_mut(..label.size as usize)?;
            reader.read_at(0, into).ok()?;
            self.reads_made.fetch_add(1, Ordering::Relaxed);
            each.push(&*into);
        }
        hash_each(&each).into_iter().eq(samples().map(|(label, _)| label.hash)).then_some(bytes)
    }

    /// Reads, checks and frames the next block of the batch's first item.
    fn fill(
        &mut self,
        message: &mut [u8],
        id: BlockId,
        block: &OpenBlock,
        batch: &mut Batch,
    ) -> Result<(), ReadError> {
        let header = &block.layout.header;
        let ahead = batch.ahead.drain(..(block.layout.summed.count_ones() as usize).min(batch.ahead.len()));
        let ahead = ahead.collect::<Result<Vec<_>, _>>()?;
        // The batch gets the hashers back only with a whole stripe, so what is read again is hashed again.
        let mut hashers = batch.partial.as_ref().map(|it| it.hashers.clone()).unwrap_or_default();
        block.layout.encode(id, message, &mut self.pieces, |sample, offset, into| {
            match bits(block.layout.summed).zip(&ahead).find(|(it, _)| *it == sample) {
                Some((_, bytes)) => into.copy_from_slice(&bytes[offset as usize..][..into.len()]),
                None => block.readers[sample].read_at(offset, into)?,
            }
            self.reads_made.fetch_add(1, Ordering::Relaxed);
            let label = &header.labels[sample];
            let may_be_intact = if into.len() as u64 == label.size {
                label.matches(into)
            } else {
                hashers.resize_with(header.labels.len(), blake3::Hasher::new);
                hash_piece(&mut hashers[sample], label, offset, into)
            };
            if may_be_intact { Ok(()) } else { Err(self.corpus.changed(label)) }
        })?;
        batch.partial = Some(PartialItem { next_stripe: header.stripe + 1, hashers });
        Ok(())
    }
}

/// The blocks of a batch's next turn: whole items, and at most one stripe of a longer one. An item that cannot be looked up
/// fails only once it is the first.
fn open_next_blocks<'a>(corpus: &'a dyn Corpus, batch: &Batch) -> Result<Vec<OpenBlock<'a>>, ReadError> {
    let (mut blocks, mut bytes, mut samples) = (Vec::new(), 0, 0);
    let mut stripe = match batch.kind {
        BatchKind::Reencode { stripe, .. } => stripe,
        _ => batch.partial.as_ref().map_or(0, |it| it.next_stripe),
    };
    for item in &batch.items {
        let block = match open_block(corpus, item, std::mem::take(&mut stripe), batch) {
            Err(_) if !blocks.is_empty() => break,
            outcome => outcome?,
        };
        bytes += block.layout.message_bytes();
        samples += block.layout.summed.count_ones() as usize;
        let is_full = if batch.has_read_ahead() { samples >= batch.ahead.len() } else { bytes >= TURN_BYTES };
        let is_last = is_full || block.layout.header.stripes() > 1;
        blocks.push(block);
        if is_last {
            break;
        }
    }
    Ok(blocks)
}

/// Opens the item's first block from this stripe on that is wanted.
fn open_block<'a>(
    corpus: &'a dyn Corpus,
    item: &Item,
    stripe: u32,
    batch: &Batch,
) -> Result<OpenBlock<'a>, ReadError> {
    let (labels, readers) =
        item.samples.iter().map(|&sample| corpus.open(sample)).collect::<Result<_, _>>()?;
    let mut header = Header::new(labels, item.packets.clone(), stripe);
    for (size, &sample) in header.original_sizes.iter_mut().zip(&item.samples) {
        *size = corpus.original_size(sample)?;
    }
    let start = item.span.as_ref().map_or(0, |span| span.start);
    while start > 0 && header.span(0).end <= start && header.stripe + 1 < header.stripes() {
        header.stripe += 1;
    }
    let payload_bytes = header.payload_bytes();
    let sharding = |bytes| match batch.mtu {
        Some(mtu) => {
            Sharding::for_datagrams(bytes, shard_limit(mtu, item.to.listed())).expect("a block fits any MTU")
        }
        None if batch.is_lossless => Sharding::for_lossless_link(bytes, bytes - payload_bytes),
        None => Sharding::of(bytes),
    };
    Ok(OpenBlock { layout: FramedBlock::new(header, sharding), readers })
}

/// Returns the batch's first item, and removes it if this was the last of its stripes that is wanted.
fn pass_stripe(batch: &mut Batch, header: &Header) -> Item {
    let item = &batch.items[0];
    let is_past_span = item.span.as_ref().is_some_and(|span| header.span(0).end >= span.end);
    if header.stripe + 1 < header.stripes()
        && !is_past_span
        && !matches!(batch.kind, BatchKind::Reencode { .. })
    {
        return item.clone();
    }
    batch.partial = None;
    batch.items.pop_front().expect("it was just looked at")
}

/// Returns false if that was the sample's last piece, and its hash is not the label's. A sample that was not read from its
/// start is left to its receiver to check.
fn hash_piece(hasher: &mut blake3::Hasher, label: &Label, offset: u64, piece: &[u8]) -> bool {
    if hasher.count() == offset {
        hasher.update(piece);
    }
    hasher.count() < label.size || hasher.finalize() == label.hash
}
