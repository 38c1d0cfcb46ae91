//! Turns batches into framed blocks: reads, checks against the manifest, XORs. This is most of a sender's work.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering},
};

use reshuffle_multicast::framing::{header_digest, shard_limit};
use reshuffle_plan::{Label, bits, hash::hash_each};
use reshuffle_samples::{Corpus, RangeReads, ReadError, Reads, SampleReader};
use reshuffle_wire::{
    block::{Header, MAX_PAYLOAD_BYTES},
    frame::{BlockId, Incarnation, Sharding},
    framed_block::{FramedBlock, PieceBuffer},
    multicast::Announcement,
    pool::Pool,
    repair::SentBlock,
};
use smallvec::SmallVec;

use super::{
    batch::{AHEAD_BYTES, Batch, BatchKind, EncodedBlock, Item, PartialItem},
    one_pass::{BurstWriter, MOST_DATAGRAMS, Outlet},
    watchdog::Progress,
};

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
    progress: Arc<Progress>,
    /// Each thread that is inside a call to the corpus holds a weak reference to this.
    in_a_call: Arc<()>,
    buffers: Pool,
    pieces: PieceBuffer,
    outlet: Option<Arc<dyn Outlet>>,
    burst: Vec<u8>,
}

/// A block whose samples have been looked up, and not yet read.
struct OpenBlock<'a> {
    layout: FramedBlock,
    readers: Readers<'a>,
}

type Readers<'a> = SmallVec<[Box<dyn SampleReader + 'a>; 4]>;

/// Where a block's frames go.
struct Destination<'a, 'w> {
    /// Empty if they are only sent.
    message: &'a mut [u8],
    bursts: Option<&'a mut BurstWriter<'w>>,
}

impl OpenBlock<'_> {
    fn announcement(&self, id: BlockId) -> Announcement {
        Announcement {
            number: id.number,
            block_bytes: self.layout.sharding.block_bytes as u32,
            shard_limit: self.layout.sharding.shard_limit,
            header_digest: header_digest(self.layout.written_header()),
        }
    }

    fn payload_bytes(&self) -> u32 {
        (self.layout.sharding.block_bytes - self.layout.written_header().len()) as u32
    }

    /// `read` is as for [`FramedBlock::encode`].
    fn frame(
        &self,
        id: BlockId,
        Destination { message, bursts }: Destination,
        pieces: &mut PieceBuffer,
        read: impl FnMut(usize, u64, &mut [u8]) -> Result<(), ReadError>,
    ) -> Result<(), ReadError> {
        let Some(bursts) = bursts else { return self.layout.encode(id, message, pieces, read) };
        let (sharding, message) = (self.layout.sharding, bursts.keeps_frames().then_some(message));
        self.layout.stream(id, message, pieces, read, |frames| bursts.write(frames, sharding))?;
        bursts.end_block(sharding, self.announcement(id), self.payload_bytes());
        Ok(())
    }
}

impl Encoder {
    pub fn new(corpus: Arc<dyn Corpus>, sender: Incarnation) -> Self {
        let (blocks_made, progress, in_a_call) = Default::default();
        let pieces =
            PieceBuffer::of_at_most(if corpus.is_on_disk() { PIECE_BUFFER_BYTES } else { REMOTE_ITEM_BYTES });
        Self {
            corpus,
            sender,
            blocks_made,
            progress,
            in_a_call,
            buffers: Pool::keeping(BUFFER_POOL_BYTES),
            pieces,
            outlet: None,
            burst: Vec::new(),
        }
    }

    /// Lets it multicast what it encodes, in one pass.
    pub fn sending_through(self, outlet: Arc<dyn Outlet>) -> Self {
        Self { outlet: Some(outlet), ..self }
    }

    /// A remote corpus answers so late that batches would not leave at the pace at which they were handed out.
    pub fn can_send(&self) -> bool {
        self.outlet.is_some() && self.corpus.is_on_disk() && !self.reads_ahead()
    }

    /// A number that has changed since the last call if any clone has ended a read. Absent while only a remote corpus's requests are awaited, which time out by themselves.
    /// A call to such a corpus can still hang, on this machine's copies or its manifest.
    pub fn reads_made(&self) -> Option<u64> {
        (!self.reads_ahead() || Arc::weak_count(&self.in_a_call) > 0).then(|| self.progress.look())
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
        let _in_a_call = Arc::downgrade(&self.in_a_call);
        if let Some(range) = &batch.range {
            let (line_up, piece, bytes) = (range.line_up.clone(), range.piece, range.bytes);
            let samples = Vec::from_iter(batch.items.iter().map(|item| item.samples[0]));
            let done = move |reads: RangeReads| then(Batch { ahead: reads.into(), ..batch });
            line_up.recent_reads.read(&*line_up.corpus, piece, bytes, samples, Box::new(done));
            self.progress.note();
            return None;
        }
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
            batch.ahead = reads.into_iter().map(|read| read.map(Into::into)).collect();
            then(batch);
        };
        corpus.read_ahead(&samples, Box::new(done));
        self.progress.note();
        None
    }

    /// Encodes a few megabytes at most. After an error the batch can be tried again from where it stopped.
    pub fn advance(&mut self, batch: &mut Batch) {
        let _in_a_call = Arc::downgrade(&self.in_a_call);
        let (corpus, outlet) = (self.corpus.clone(), self.outlet.clone());
        let (mut pass, mut burst) = (batch.one_pass.take(), std::mem::take(&mut self.burst));
        let bursts = pass.as_mut().map(|pass| {
            BurstWriter::new(pass, outlet.as_deref().expect("the pool has said that it can send"), &mut burst)
        });
        let outcome =
            open_next_blocks(&*corpus, batch).and_then(|blocks| self.encode(&blocks, batch, bursts));
        (batch.one_pass, self.burst) = (pass, burst);
        if let Err(error) = outcome {
            batch.has_failed_midway = batch.partial.as_ref().is_some_and(|it| it.next_stripe > 0);
            // Begin the item again, since the stripes hashed so far may be the ones that changed.
            if !error.is_transient() {
                batch.partial = None;
            }
            batch.drop_reads();
            batch.error = Some(error);
        }
    }

    /// Adds the blocks to the batch, up to the first that fails. They share one buffer, and have consecutive numbers.
    fn encode(
        &mut self,
        blocks: &[OpenBlock],
        batch: &mut Batch,
        mut bursts: Option<BurstWriter>,
    ) -> Result<(), ReadError> {
        // The disk then has all of the turn's reads in its queue at once.
        for OpenBlock { layout, readers } in blocks {
            for sample in bits(layout.summed) {
                readers[sample].prefetch(layout.header.span(sample));
            }
            self.progress.note();
        }
        let keeps_frames = bursts.as_ref().is_none_or(BurstWriter::keeps_frames);
        let kept_bytes = |block: &OpenBlock| if keeps_frames { block.layout.message_bytes() } else { 0 };
        let mut buffer = self.buffers.take(blocks.iter().map(kept_bytes).sum());
        let (mut rest, mut made) = (&mut buffer[..], Vec::with_capacity(blocks.len()));
        let first = match batch.kind {
            BatchKind::Reencode { number, .. } => number,
            _ => self.blocks_made.fetch_add(blocks.len() as u32, Ordering::Relaxed),
        };
        let outcome = blocks.chunks(BLOCKS_HASHED_TOGETHER).try_for_each(|blocks| {
            let checked = if batch.has_read_ahead() { None } else { self.read_small_samples(blocks) };
            let mut checked = checked.as_deref();
            for block in blocks {
                let message = rest.split_off_mut(..kept_bytes(block)).expect("the buffer has room for all");
                let to = Destination { message, bursts: bursts.as_mut() };
                let id = BlockId { sender: self.sender, number: first.wrapping_add(made.len() as u32) };
                match &mut checked {
                    Some(checked) => block.frame(id, to, &mut self.pieces, |_, offset, into| {
                        assert_eq!(offset, 0, "a small sample is one piece");
                        into.copy_from_slice(checked.split_off(..into.len()).expect("all were read"));
                        Ok(())
                    })?,
                    None => self.fill(to, id, block, batch)?,
                }
                made.push((id, pass_stripe(batch, &block.layout.header)));
            }
            Ok(())
        });
        let mut messages = self.buffers.share(buffer);
        batch.encoded.reserve_exact(made.len());
        for (block, (id, item)) in blocks.iter().zip(made) {
            let to = item.to.for_block(block.layout.sharding, block.payload_bytes() as usize);
            batch.encoded.push(EncodedBlock {
                block: SentBlock::framed(id, block.layout.sharding, messages.split_to(kept_bytes(block))),
                item: Item { to, ..item },
                stripe: block.layout.header.stripe,
                mtu: batch.mtu,
                payload_bytes: block.payload_bytes(),
                announcement: batch.mtu.filter(|_| bursts.is_none()).map(|_| block.announcement(id)),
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
            self.progress.note();
            each.push(&*into);
        }
        hash_each(&each).into_iter().eq(samples().map(|(label, _)| label.hash)).then_some(bytes)
    }

    /// Reads, checks and frames the next block of the batch's first item.
    fn fill(
        &mut self,
        to: Destination,
        id: BlockId,
        block: &OpenBlock,
        batch: &mut Batch,
    ) -> Result<(), ReadError> {
        let header = &block.layout.header;
        let ahead = batch.ahead.drain(..(block.layout.summed.count_ones() as usize).min(batch.ahead.len()));
        let ahead = ahead.collect::<Result<Vec<_>, _>>()?;
        // The batch gets the hashers back only with a whole stripe, so what is read again is hashed again.
        let mut hashers = batch.partial.as_ref().map(|it| it.hashers.clone()).unwrap_or_default();
        block.frame(id, to, &mut self.pieces, |sample, offset, into| {
            match bits(block.layout.summed).zip(&ahead).find(|(it, _)| *it == sample) {
                Some((_, bytes)) => into.copy_from_slice(&bytes[offset as usize..][..into.len()]),
                None => block.readers[sample].read_at(offset, into)?,
            }
            self.progress.note();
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
    let (mut blocks, mut bytes, mut samples, mut frames) = (Vec::new(), 0, 0, 0);
    let mut stripe = match batch.kind {
        BatchKind::Reencode { stripe, .. } => stripe,
        _ => batch.partial.as_ref().map_or(0, |it| it.next_stripe),
    };
    for item in &batch.items {
        let block = match open_block(corpus, item, std::mem::take(&mut stripe), batch) {
            Err(_) if !blocks.is_empty() => break,
            outcome => outcome?,
        };
        frames += u64::from(block.layout.sharding.originals);
        if frames > MOST_DATAGRAMS {
            break;
        }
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
    let (labels, readers): (_, Readers) =
        item.samples.iter().map(|&sample| corpus.open(sample)).collect::<Result<_, _>>()?;
    let mut header = Header::new(labels, item.packets.clone(), stripe);
    for ((size, &sample), reader) in header.original_sizes.iter_mut().zip(&item.samples).zip(&readers) {
        *size = reader.original_size().map_or_else(|| corpus.original_size(sample), Ok)?;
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
