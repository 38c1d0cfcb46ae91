//! A corpus in memory, and a sender that encodes it on the simulation's own thread.

use std::{
    cell::RefCell,
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

use bytes::Bytes;
use reshuffle_node::{LinkId, Machine, Outbox, Time};
use reshuffle_plan::{Label, SampleId, SizeProfile, VALIDATION_IDS_WITH_READERS};
use reshuffle_samples::{Corpus, ReadError, Recovery};
use reshuffle_sender::{Encoder, Sender, SenderConfig, Task, TaskPool};

use crate::random::Random;

pub struct MemoryCorpus {
    labels: Vec<Label>,
    contents: Vec<Vec<u8>>,
    /// The others are the validation split.
    training_samples: u32,
    /// How many of the training samples each source has.
    sources: Vec<u64>,
    /// Every read whose number is a multiple of this fails for now; none does while it is 0.
    fail_every: AtomicU64,
    reads: AtomicU64,
}

impl MemoryCorpus {
    pub const DIGEST: [u8; 32] = [7; 32];

    /// With few `variants`, samples of one size are often identical.
    pub fn new(mut sizes: Vec<u64>, variants: u32) -> Self {
        sizes.sort_unstable();
        Self::of(sizes.len() as u32, sizes, variants)
    }

    /// A corpus with training samples of the same sizes, and a validation split.
    pub fn with_validation(&self, mut split: Vec<u64>) -> Self {
        split.sort_unstable();
        Self::of(
            self.training_samples,
            self.labels.iter().map(|label| label.size).chain(split).collect(),
            u32::MAX,
        )
    }

    /// A corpus with so many training samples of each size for one.
    pub fn enlarged(&self, factor: usize) -> Self {
        let copies = |label: &Label| if label.sample < self.training_samples.into() { factor } else { 1 };
        let sizes = self.labels.iter().flat_map(|label| vec![label.size; copies(label)]);
        Self::of(self.training_samples * factor as u32, sizes.collect(), u32::MAX)
    }

    /// The same sizes, dealt to so many sources in turn.
    pub fn in_sources(&self, count: u64) -> Self {
        let (training, split) = self.labels.split_at(self.training_samples as usize);
        let source = |first: u64| training[first as usize..].iter().step_by(count as usize);
        let sizes = (0..count).flat_map(source).chain(split).map(|label| label.size).collect();
        let sources = (0..count).map(|first| source(first).len() as u64).collect();
        Self { sources, ..Self::of(self.training_samples, sizes, u32::MAX) }
    }

    pub fn sources(&self) -> &[u64] {
        &self.sources
    }

    fn of(training_samples: u32, sizes: Vec<u64>, variants: u32) -> Self {
        let content = |(sample, size): (SampleId, u64)| {
            let mut bytes = vec![0; size as usize];
            blake3::Hasher::new()
                .update(&(sample.0 as u32 % variants).to_le_bytes())
                .finalize_xof()
                .fill(&mut bytes);
            bytes
        };
        let contents: Vec<_> = (0..).map(SampleId).zip(sizes).map(content).collect();
        let labels = (0..)
            .zip(&contents)
            .map(|(id, bytes)| Label::of(SampleId(id), format!("s{id}"), bytes))
            .collect();
        let sources = vec![training_samples.into()];
        Self { labels, contents, training_samples, sources, fail_every: 0.into(), reads: 0.into() }
    }

    pub fn sizes(&self) -> SizeProfile {
        let training = match &Vec::from_iter((0..self.sources.len()).map(|source| self.sizes_of(source)))[..]
        {
            [only] => only.clone(),
            several => SizeProfile::joined(several),
        };
        training.with_validation(self.sizes_of_the_split())
    }

    pub fn sizes_of_the_split(&self) -> SizeProfile {
        profile(&self.labels[self.training_samples as usize..])
    }

    pub fn sizes_of(&self, source: usize) -> SizeProfile {
        let first: u64 = self.sources[..source].iter().sum();
        profile(&self.labels[first as usize..][..self.sources[source] as usize])
    }

    pub fn label_of(&self, sample: SampleId) -> &Label {
        &self.labels[self.index_of(sample)]
    }

    pub fn content(&self, sample: SampleId) -> &[u8] {
        &self.contents[self.index_of(sample)]
    }

    fn index_of(&self, sample: SampleId) -> usize {
        let in_split = sample.0.checked_sub(VALIDATION_IDS_WITH_READERS);
        in_split.map_or(sample, |number| SampleId(u64::from(self.training_samples) + number)).0 as usize
    }

    pub fn bytes_of<'a>(&self, samples: impl IntoIterator<Item = &'a SampleId>) -> u64 {
        samples.into_iter().map(|&sample| self.label_of(sample).size).sum()
    }

    pub fn fail_every(&self, reads: u64) {
        self.fail_every.store(reads, Relaxed);
    }

    fn attempt(&self) -> Result<(), ReadError> {
        match self.reads.fetch_add(1, Relaxed).checked_rem(self.fail_every.load(Relaxed)) {
            Some(0) => Err(ReadError::new(Recovery::Retry, "cannot read the corpus for now: an outage")),
            _ => Ok(()),
        }
    }
}

fn profile(labels: &[Label]) -> SizeProfile {
    SizeProfile::of(labels.len() as u64, |it| labels[it as usize].size)
}

impl Corpus for MemoryCorpus {
    fn digest(&self) -> [u8; 32] {
        Self::DIGEST
    }

    fn label(&self, sample: SampleId) -> Result<Label, ReadError> {
        self.attempt()?;
        let unknown = || ReadError::new(Recovery::Impossible, format!("sample {sample} has no label"));
        self.labels.get(self.index_of(sample)).map(|it| Label { sample, ..it.clone() }).ok_or_else(unknown)
    }

    fn original_size(&self, sample: SampleId) -> Result<u64, ReadError> {
        Ok(self.label(sample)?.size)
    }

    fn read_at(&self, label: &Label, offset: u64, into: &mut [u8]) -> Result<(), ReadError> {
        self.attempt()?;
        into.copy_from_slice(&self.content(label.sample)[offset as usize..][..into.len()]);
        Ok(())
    }

    fn changed(&self, label: &Label) -> ReadError {
        ReadError::new(Recovery::Operator, format!("sample {} has changed; put it back", label.sample))
    }

    fn useful_concurrency(&self) -> usize {
        1
    }
}

/// How long a slow sender takes to read the samples of a fetch.
pub const SLOW_FETCH_TAKES: Duration = Duration::from_secs(60);
const TASK_TAKES: Duration = Duration::from_micros(200);

/// Tasks that have been run, each with when the sender may have it back.
#[derive(Default)]
struct Finished {
    now: Time,
    tasks: Vec<(Time, Task)>,
}

/// Runs tasks at once, and hands them back in any order, as threads would. Now and then a plan takes long.
struct InlinePool {
    encoder: Encoder,
    width: usize,
    finished: Rc<RefCell<Finished>>,
    random: Random,
    is_slow_to_fetch: bool,
}

impl TaskPool for InlinePool {
    fn width(&self) -> usize {
        self.width
    }

    fn submit(&mut self, mut task: Task) {
        task = match task {
            Task::Encode(batch) if batch.is_a_range() && !batch.has_read_ahead() => {
                let (read, batches) = mpsc::channel();
                let unread = self.encoder.read_ahead(*batch, move |batch| _ = read.send(batch));
                Task::Encode(Box::new(unread.or(batches.try_recv().ok()).expect("ranges come at once")))
            }
            other => other,
        };
        task.run(&mut self.encoder);
        let is_slow = matches!(task, Task::Plan(_)) && self.random.one_in(30);
        let mut finished = self.finished.borrow_mut();
        let due = finished.now + if is_slow { self.random.millis(1..4000) } else { Duration::ZERO };
        let is_held_up = self.is_slow_to_fetch && matches!(&task, Task::Encode(batch) if batch.is_fetch());
        finished.tasks.push((if is_held_up { due + SLOW_FETCH_TAKES } else { due }, task));
    }

    fn finished(&mut self) -> Option<Task> {
        let Finished { now, tasks } = &mut *self.finished.borrow_mut();
        let due: Vec<_> = (0..tasks.len()).filter(|&at| tasks[at].0 <= *now).collect();
        (!due.is_empty()).then(|| tasks.swap_remove(self.random.pick(&due)).1)
    }
}

/// The real sender, woken when its pool has something for it.
pub struct InlineSender {
    sender: Sender,
    finished: Rc<RefCell<Finished>>,
}

impl InlineSender {
    pub fn new(
        config: SenderConfig,
        corpus: Arc<dyn Corpus>,
        is_slow_to_fetch: bool,
        mut random: Random,
    ) -> Self {
        let (encoder, finished) = (Encoder::new(corpus.clone(), config.identity.incarnation), Rc::default());
        let pool = InlinePool {
            encoder,
            width: random.pick(&[1, 4, 16]),
            finished: Rc::clone(&finished),
            random,
            is_slow_to_fetch,
        };
        Self { sender: Sender::new(config, Box::new(pool)).surveying(corpus), finished }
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
        self.finished.borrow_mut().now = now;
        let wake = self.sender.poll(now, out);
        let finished = self.finished.borrow();
        finished.tasks.iter().map(|(due, _)| *due.max(&(now + TASK_TAKES))).fold(wake, Time::min)
    }
}
