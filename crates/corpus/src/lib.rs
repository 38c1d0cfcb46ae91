//! The samples of a job: where they are, what they hash to, and how to read them.
//!
//! [`index()`] reads a [`Location`] once and leaves a [`Manifest`] of keys, sizes and hashes. [`open`] joins
//! the two into a [`Corpus`] for a sender. Calls block, and nothing here writes into a corpus.
//!
//! # Samples in tar shards
//!
//! A file named `*.tar` is a WebDataset shard, in which consecutive entries with one stem make one sample.
//! Its key is `path/of/shard.tar/stem`, and its bytes are those entries as they lie in the shard, headers
//! and padding included, so that one ranged read fetches it and any tar reader splits it into fields.
//! A client knows such a sample by two signs together: the key contains `.tar/`, and the bytes begin with a
//! tar header whose checksum is right.

mod error;
mod format;
mod index;
mod key;
mod location;
mod manifest;
mod reader;
mod selection;
mod shard;
mod source;
mod synthetic;

pub use error::{Change, CorpusError};
pub use format::Format;
pub use index::{IndexOptions, IndexProgress, IndexStage, index};
pub use location::{Location, S3Prefix, default_manifest_path};
pub use manifest::Manifest;
pub use reader::{DistantCorpus, open};
use reshuffle_plan::{Label, SampleId};
pub use selection::Selection;
pub use synthetic::Synthetic;

/// What a sender needs of a corpus.
pub trait Corpus: Send + Sync {
    /// Covers every key, size and hash.
    fn digest(&self) -> [u8; 32];

    fn label(&self, sample: SampleId) -> Result<Label, CorpusError>;

    /// Fills all of `into` from `offset` in the sample. The bytes are unverified: the caller hashes them.
    fn read_at(&self, label: &Label, offset: u64, into: &mut [u8]) -> Result<(), CorpusError>;

    /// The error for a sample that failed its hash, naming the file or object.
    fn changed(&self, label: &Label) -> CorpusError;

    /// How many threads are worth keeping in [`read_at`](Self::read_at).
    fn useful_concurrency(&self) -> usize;

    /// `Some` if a read is mostly waiting, so that it pays to have hundreds under way.
    fn distant(&self) -> Option<DistantCorpus<'_>> {
        None
    }
}

/// Unverified bytes, in the order in which they were asked for. They end at the first error.
pub type Reads = Vec<Result<Vec<u8>, CorpusError>>;
