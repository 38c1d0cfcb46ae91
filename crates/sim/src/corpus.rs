//! A corpus in memory, and a sender that encodes it on the simulation's own thread.

use std::{
    cell::RefCell,
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use reshuffle_corpus::{Change, Corpus, CorpusError};
use reshuffle_node::{
    LinkId, Machine, Outbox, Time,
    sender::{Batch, Encoder, Encoders, Sender, SenderConfig},
};
use reshuffle_plan::{Label, SampleId, SizeProfile};

use crate::dice::Dice;

pub struct MemoryCorpus {
    labels: Vec<Label>,
    contents: Vec<Vec<u8>>,
    /// Every read whose number is a multiple of this fails for now; none does while it is 0.
    fail_every: AtomicU64,
    reads: AtomicU64,
}

impl MemoryCorpus {
    pub const DIGEST: [u8; 32] = [7; 32];

    /// With few `variants`, samples of one size are often identical.
    pub fn new(mut sizes: Vec<u64>, variants: u32) -> Self {
        sizes.sort_unstable();
        let content = |(sample, size): (SampleId, u64)| {
            let mut bytes = vec![0; size as usize];
            blake3::Hasher::new().update(&(sample % variants).to_le_bytes()).finalize_xof().fill(&mut bytes);
            bytes
        };
        let contents: Vec<_> = (0..).zip(sizes).map(content).collect();
        let labels = (0..).zip(&contents).map(|(id, bytes)| Label::of(id, format!("s{id}"), bytes)).collect();
        Self { labels, contents, fail_every: 0.into(), reads: 0.into() }
    }

    pub fn sizes(&self) -> SizeProfile {
        SizeProfile::of(self.labels.len() as u32, |sample| self.label_of(sample).size)
    }

    pub fn label_of(&self, sample: SampleId) -> &Label {
        &self.labels[sample as usize]
    }

    pub fn content(&self, sample: SampleId) -> &[u8] {
        &self.contents[sample as usize]
    }

    pub fn bytes_of<'a>(&self, samples: impl IntoIterator<Item = &'a SampleId>) -> u64 {
        samples.into_iter().map(|&sample| self.label_of(sample).size).sum()
    }

    pub fn fail_every(&self, reads: u64) {
        self.fail_every.store(reads, Relaxed);
    }

    fn attempt(&self) -> Result<(), CorpusError> {
        match self.reads.fetch_add(1, Relaxed).checked_rem(self.fail_every.load(Relaxed)) {
            Some(0) => Err(CorpusError::Unavailable { name: "the corpus".into(), cause: "an outage".into() }),
            _ => Ok(()),
        }
    }
}

impl Corpus for MemoryCorpus {
    fn digest(&self) -> [u8; 32] {
        Self::DIGEST
    }

    fn label(&self, sample: SampleId) -> Result<Label, CorpusError> {
        self.attempt()?;
        let unknown = || CorpusError::OutOfRange { sample, part: "label".into() };
        self.labels.get(sample as usize).cloned().ok_or_else(unknown)
    }

    fn read_at(&self, label: &Label, offset: u64, into: &mut [u8]) -> Result<(), CorpusError> {
        self.attempt()?;
        into.copy_from_slice(&self.content(label.sample)[offset as usize..][..into.len()]);
        Ok(())
    }

    fn changed(&self, label: &Label) -> CorpusError {
        let name = format!("s{}", label.sample);
        CorpusError::Changed { name, change: Change::Modified, corpus: "in memory".into() }
    }

    fn useful_concurrency(&self) -> usize {
        1
    }
}

/// Encodes at once, and hands batches back in any order, as threads would.
struct InlineEncoders {
    encoder: Encoder,
    width: usize,
    finished: Rc<RefCell<Vec<Batch>>>,
    dice: Dice,
}

impl Encoders for InlineEncoders {
    fn width(&self) -> usize {
        self.width
    }

    fn submit(&mut self, mut batch: Batch) {
        self.encoder.advance(&mut batch);
        self.finished.borrow_mut().push(batch);
    }

    fn finished(&mut self) -> Option<Batch> {
        let mut finished = self.finished.borrow_mut();
        let any = (!finished.is_empty()).then(|| self.dice.below(finished.len()))?;
        Some(finished.swap_remove(any))
    }
}

/// The real sender, woken when its encoders have something for it.
pub struct InlineSender {
    sender: Sender,
    finished: Rc<RefCell<Vec<Batch>>>,
}

impl InlineSender {
    const ENCODING_TAKES: Duration = Duration::from_micros(200);

    pub fn new(config: SenderConfig, corpus: Arc<MemoryCorpus>, mut dice: Dice) -> Self {
        let (encoder, finished) = (Encoder::new(corpus, config.identity.incarnation), Rc::default());
        let encoders =
            InlineEncoders { encoder, width: dice.pick(&[1, 4, 16]), finished: Rc::clone(&finished), dice };
        Self { sender: Sender::new(config, Box::new(encoders)), finished }
    }
}

impl Machine for InlineSender {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        self.sender.receive(now, link, body, out);
    }

    fn closed(&mut self, now: Time, link: LinkId, out: &mut Outbox) {
        self.sender.closed(now, link, out);
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        let wake = self.sender.poll(now, out);
        if self.finished.borrow().is_empty() { wake } else { wake.min(now + Self::ENCODING_TAKES) }
    }
}
