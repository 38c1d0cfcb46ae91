//! Turning broadcasts into framed blocks: read, check against the manifest, XOR. This is nearly all of a
//! sender's work, so it comes in self-contained batches that any thread can take.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
};

use reshuffle_corpus::{Corpus, CorpusError};
use reshuffle_plan::{Mask, SampleId};
use reshuffle_wire::{
    block::{self, Header, MAX_PAYLOAD_BYTES},
    frame::{BlockId, Incarnation},
    pool::Pool,
    relay::Receivers,
    repair::SentBlock,
};
use smallvec::SmallVec;

use super::Errand;

/// Runs [`Encoder::advance`] on batches, somewhere and in any order.
pub trait Encoders {
    /// How many batches are worth having under way.
    fn width(&self) -> usize;
    fn submit(&mut self, batch: Batch);
    fn finished(&mut self) -> Option<Batch>;
}

#[derive(Clone)]
pub(super) struct Item {
    pub samples: SmallVec<[SampleId; 4]>,
    pub packets: SmallVec<[Mask; 4]>,
    pub to: Receivers,
    /// Only the stripes that overlap these bytes of the first sample. Its receiver alone can check them.
    pub span: Option<Range<u64>>,
}

pub struct Batch {
    pub(super) errand: Errand,
    pub(super) items: VecDeque<Item>,
    pub(super) encoded: Vec<Encoded>,
    pub(super) error: Option<CorpusError>,
    /// The first item, if only some of its stripes are done.
    partway: Option<Partway>,
}

pub(super) struct Encoded {
    pub block: SentBlock,
    /// With `stripe`, all that it takes to make the block again.
    pub item: Item,
    pub stripe: u32,
    pub payload_bytes: u32,
}

struct Partway {
    header: Header,
    hashers: Vec<blake3::Hasher>,
}

impl Batch {
    pub(super) fn new(errand: Errand, items: VecDeque<Item>) -> Self {
        Self { errand, items, encoded: Vec::new(), error: None, partway: None }
    }
}

/// Clone it for each thread.
#[derive(Clone)]
pub struct Encoder {
    corpus: Arc<dyn Corpus>,
    sender: Incarnation,
    blocks_made: Arc<AtomicU32>,
    pool: Pool,
    block: Vec<u8>,
    scratch: Vec<u8>,
}

impl Encoder {
    pub fn new(corpus: Arc<dyn Corpus>, sender: Incarnation) -> Self {
        let (blocks_made, pool, block, scratch) = Default::default();
        Self { corpus, sender, blocks_made, pool, block, scratch }
    }

    /// Encodes a few megabytes at most, so that a huge sample never sits in memory whole. After an
    /// error the batch can be tried again from where it stopped.
    pub fn advance(&mut self, batch: &mut Batch) {
        let mut bytes = 0;
        while bytes < MAX_PAYLOAD_BYTES / 2 && !batch.items.is_empty() {
            match self.next_block(batch) {
                Ok(encoded) => {
                    bytes += encoded.block.message().len() as u64;
                    batch.encoded.push(encoded);
                }
                Err(error) => {
                    // The stripes that were hashed so far may be the ones that changed.
                    batch.partway.take_if(|_| !error.is_transient());
                    batch.error = Some(error);
                    return;
                }
            }
        }
    }

    fn next_block(&mut self, batch: &mut Batch) -> Result<Encoded, CorpusError> {
        let (corpus, item) = (&*self.corpus, &batch.items[0]);
        let partway = match &mut batch.partway {
            Some(partway) => partway,
            empty => {
                let labels =
                    item.samples.iter().map(|&sample| corpus.label(sample)).collect::<Result<_, _>>()?;
                let mut header = Header { labels, packets: item.packets.clone(), stripe: 0 };
                if let Errand::Remake { stripe, .. } = batch.errand {
                    header.stripe = stripe;
                }
                let start = item.span.as_ref().map_or(0, |span| span.start);
                while start > 0 && header.span(0).end <= start && header.stripe + 1 < header.stripes() {
                    header.stripe += 1;
                }
                let hashers = if header.stripes() > 1 { item.samples.len() } else { 0 };
                empty.insert(Partway { header, hashers: vec![blake3::Hasher::new(); hashers] })
            }
        };

        let Partway { header, hashers } = partway;
        let block = block::encode(header, &mut self.block, &mut self.scratch, |sample, offset, into| {
            let label = &header.labels[sample];
            corpus.read_at(label, offset, into)?;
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

        let (number, is_remake) = match batch.errand {
            Errand::Remake { number, .. } => (number, true),
            _ => (self.blocks_made.fetch_add(1, Ordering::Relaxed), false),
        };
        let id = BlockId { sender: self.sender, number };
        let (block, payload_bytes) = (SentBlock::new(id, block, &self.pool), header.payload_bytes() as u32);
        let encoded = Encoded { block, item: item.clone(), stripe: header.stripe, payload_bytes };
        header.stripe += 1;
        let is_past_span = item.span.as_ref().is_some_and(|span| header.span(0).start >= span.end);
        if header.stripe == header.stripes() || is_past_span || is_remake {
            batch.partway = None;
            batch.items.pop_front();
        }
        Ok(encoded)
    }
}
