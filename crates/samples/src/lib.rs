//! The interface between a sender and its corpus. It keeps the sender free of file formats and object stores.

mod shards;

use std::{ops::Range, sync::Arc};

use reshuffle_plan::{Label, SampleId};

pub use self::shards::{RangeReads, Shard, ShardedCorpus};

/// What a sender needs of a corpus.
pub trait Corpus: Send + Sync {
    /// Covers every key, size and hash.
    fn digest(&self) -> [u8; 32];

    fn label(&self, sample: SampleId) -> Result<Label, ReadError>;

    /// The sample's length as trainers get it. Its label has the stored one, which compression may have made less.
    fn original_size(&self, sample: SampleId) -> Result<u64, ReadError>;

    /// Fills all of `into` from `offset` in the sample. The bytes are unverified: the caller hashes them.
    fn read_at(&self, label: &Label, offset: u64, into: &mut [u8]) -> Result<(), ReadError>;

    /// A sample's label and a reader of its bytes, for which a corpus may need only one look-up.
    fn open(&self, sample: SampleId) -> Result<(Label, Box<dyn SampleReader + '_>), ReadError> {
        open_by_label(self, sample)
    }

    /// Reports that a sample failed its hash. Returns the error, which names the file or object.
    fn changed(&self, label: &Label) -> ReadError;

    /// From now on, zeros in this machine's copy of the sample are no damage, and a new copy gets them too.
    fn note_dropped(&self, _sample: SampleId) {}

    /// Says how it will be read from now on, which decides whether copies of a store's files are made.
    fn expect_reads(&self, _demand: Demand) {}

    /// How many threads are worth keeping in [`read_at`](Self::read_at).
    fn useful_concurrency(&self) -> usize;

    /// Whether a sample costs no more to read in several pieces than in one.
    fn is_on_disk(&self) -> bool {
        self.remote().is_none()
    }

    /// `Some` if a read is mostly waiting, so that it pays to have hundreds under way.
    fn remote(&self) -> Option<&dyn RemoteCorpus> {
        None
    }

    /// `Some` if it saves requests, or a hop between senders, to read the corpus in file order. It does no I/O.
    fn in_shards(self: Arc<Self>) -> Option<Arc<dyn ShardedCorpus>> {
        None
    }
}

/// How much of the corpus the senders are about to read one sample at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Demand {
    /// Too little to be worth copying whole files for.
    Few,
    /// As little, but trainers are about to wait for it.
    FewAtOnce,
    /// Enough that a read should wait until its whole file has been copied.
    Most,
    /// As much, but trainers are reading already. The store serves a few single samples while files are copied.
    MostAtOnce,
    /// [`Self::Most`] of the sources that were added to the job, and few of the rest.
    MostOfAdditions,
    /// All of it, once trainers have said for which epoch. Files are copied until then.
    AllSoon,
}

/// Reads one sample.
pub trait SampleReader {
    /// As [`Corpus::read_at`].
    fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<(), ReadError>;

    /// Starts to bring these bytes from the disk, and does not wait for them.
    fn prefetch(&self, _bytes: Range<u64>) {}

    /// As [`Corpus::original_size`], if that came with the label.
    fn original_size(&self) -> Option<u64> {
        None
    }
}

/// [`Corpus::open`] for a corpus that has no quicker way.
pub fn open_by_label<C: Corpus + ?Sized>(
    corpus: &C,
    sample: SampleId,
) -> Result<(Label, Box<dyn SampleReader + '_>), ReadError> {
    let label = corpus.label(sample)?;
    Ok((label.clone(), Box::new(ByLabel { corpus, label })))
}

struct ByLabel<'a, C: ?Sized> {
    corpus: &'a C,
    label: Label,
}

impl<C: Corpus + ?Sized> SampleReader for ByLabel<'_, C> {
    fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<(), ReadError> {
        self.corpus.read_at(&self.label, offset, into)
    }
}

/// A corpus whose reads are mostly waiting.
pub trait RemoteCorpus {
    /// Starts to read these samples whole, side by side. `done` is called on any thread, and must not block.
    fn read_ahead(&self, samples: &[SampleId], done: Box<dyn FnOnce(Reads) + Send>);
}

/// The bytes of each sample that was asked for, in order.
pub type Reads = Vec<Result<Vec<u8>, ReadError>>;

/// Why a sample could not be read.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct ReadError {
    pub recovery: Recovery,
    /// One line for the user: the cause, then the remedy.
    pub message: String,
}

/// What it takes for a failed read to succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recovery {
    /// The same read may succeed after a pause.
    Retry,
    /// Somebody must put a file back, make it readable, or make room.
    Operator,
    /// The manifest is damaged, and must be made again.
    NewManifest,
    Impossible,
}

impl ReadError {
    pub fn new(recovery: Recovery, message: impl Into<String>) -> Self {
        Self { recovery, message: message.into() }
    }

    pub fn is_transient(&self) -> bool {
        self.recovery == Recovery::Retry
    }

    pub fn can_be_undone(&self) -> bool {
        self.recovery == Recovery::Operator
    }
}
