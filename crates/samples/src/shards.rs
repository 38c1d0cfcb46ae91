//! A corpus as the files that hold it, for a sender that reads it in file order.

use bytes::Bytes;
use reshuffle_plan::SampleId;

use crate::ReadError;

/// A file with many samples.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shard {
    /// No sample's offset is greater.
    pub bytes: u64,
    /// The number of the sender that it is dealt to, if senders share the corpus.
    pub holder: Option<u32>,
    /// This sender can read it from a disk of its own.
    pub has_copy: bool,
    /// This sender is making a copy, for which its ranges will wait.
    pub is_being_copied: bool,
}

/// The unverified bytes of each sample that was asked for, in order, up to the first error.
pub type RangeReads = Vec<Result<Bytes, ReadError>>;

pub trait ShardedCorpus: Send + Sync {
    /// How many training samples the shards hold.
    fn samples(&self) -> u64;

    /// This sender's own number, and how many senders share the corpus, if they do.
    fn place_among_holders(&self) -> Option<(u32, u32)>;

    /// The length of [`Self::shards`].
    fn shard_count(&self) -> usize;

    /// Lists the shards, in the same order on every sender. It looks at the disk for each.
    fn shards(&self) -> Vec<Shard>;

    /// Reads the whole manifest, and reports each training sample, in the order of ids, with its shard's index and its offset.
    fn scan(&self, found: &mut dyn FnMut(SampleId, usize, u64)) -> Result<(), ReadError>;

    /// Whether this sender would have to read the sample's shard from an object store.
    fn is_only_in_a_store(&self, sample: SampleId) -> bool;

    /// Starts to read samples of one such shard, which come in the order of their offsets. Neighbours share a request.
    /// `done` is called on any thread, and must not block.
    fn read_in_ranges(&self, samples: &[SampleId], done: Box<dyn FnOnce(RangeReads) + Send>);
}
