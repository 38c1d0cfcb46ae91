//! A corpus of terabytes that is neither stored nor indexed: a sample is hashed when it is first needed.

use reshuffle_plan::{Label, SampleId};
use reshuffle_samples::{Corpus, ReadError, Recovery};

/// A sample may start at any of this many places in the random bytes.
const OFFSETS: usize = 1 << 24;
/// Odd, so that 2^24 consecutive samples all start at different places.
const STRIDE: usize = 0x9e_3779;

/// Each sample is a different window into one buffer of random bytes, so reading it costs one copy.
pub struct LazyCorpus {
    random: Vec<u8>,
    sample_bytes: usize,
}

impl LazyCorpus {
    pub fn new(sample_bytes: usize) -> Self {
        let mut random = vec![0; OFFSETS + sample_bytes];
        blake3::Hasher::new().finalize_xof().fill(&mut random);
        Self { random, sample_bytes }
    }

    pub fn bytes(&self, sample: SampleId) -> &[u8] {
        &self.random[sample.0 as usize * STRIDE % OFFSETS..][..self.sample_bytes]
    }
}

impl Corpus for LazyCorpus {
    fn digest(&self) -> [u8; 32] {
        blake3::hash(self.bytes(SampleId(0))).into()
    }

    fn label(&self, sample: SampleId) -> Result<Label, ReadError> {
        Ok(Label::of(sample, sample.to_string(), self.bytes(sample)))
    }

    fn original_size(&self, sample: SampleId) -> Result<u64, ReadError> {
        Ok(self.label(sample)?.size)
    }

    fn read_at(&self, label: &Label, offset: u64, into: &mut [u8]) -> Result<(), ReadError> {
        into.copy_from_slice(&self.bytes(label.sample)[offset as usize..][..into.len()]);
        Ok(())
    }

    fn changed(&self, label: &Label) -> ReadError {
        ReadError::new(Recovery::Operator, format!("sample {} has changed; put it back", label.sample))
    }

    fn useful_concurrency(&self) -> usize {
        4
    }
}
