//! The job that a forecast is asked about.

use reshuffle_plan::{JobSpec, Membership, RecordId, SampleId, SchemeKind};
use reshuffle_wire::key;

use crate::network::{Rates, Transport};

/// A job without faults, whose trainers take no time.
#[derive(Clone)]
pub struct Job<'a> {
    /// Must be [valid](JobSpec::is_valid).
    pub spec: JobSpec,
    pub members: Membership,
    /// The exact size of each sample.
    pub sizes: &'a (dyn Fn(SampleId) -> u64 + Sync),
    pub key_bytes: KeyBytes,
    /// Each worker's budget, if it is not the slice plus the spare.
    pub disk: Option<u64>,
    pub rates: Rates,
    /// The fraction of frames that each receiver loses, from 0 to under 1.
    pub loss: f64,
    pub transport: Transport,
}

impl Job<'_> {
    /// This job under another scheme and spare.
    pub fn with(&self, scheme: SchemeKind, spare: f64) -> Self {
        Self { spec: JobSpec { scheme, spare, ..self.spec.clone() }, ..self.clone() }
    }

    /// The time to send the corpus once.
    pub fn pass_s(&self) -> f64 {
        self.spec.sizes.bytes() as f64 * 8.0 / self.rates.link as f64
    }

    /// A slice as a unit of disk.
    pub fn slice_bytes(&self) -> f64 {
        self.spec.epoch_bytes() as f64 / f64::from(self.members.count())
    }

    /// The sample's exact size. The profile is asked first, since `sizes` may have to read the manifest.
    pub(crate) fn size(&self, record: impl Into<RecordId>) -> u64 {
        let sample = record.into().greatest_sample();
        match self.spec.sizes.bounds(sample) {
            (least, most) if least == most => least,
            _ => (self.sizes)(sample),
        }
    }
}

/// What a sample's key adds to a block, on average.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct KeyBytes {
    /// The block's first key.
    pub first: f64,
    /// Each of the others, which can draw on the one before.
    pub later: f64,
}

impl KeyBytes {
    /// Measures some keys of a corpus.
    pub fn of(keys: &[Vec<u8>]) -> Self {
        let added = |key: &[u8], before: &[u8]| {
            let mut bytes = Vec::new();
            key::write(key, before, &mut bytes);
            // Even an empty key takes one.
            (bytes.len() - 1) as f64 / keys.len() as f64
        };
        let pairs = keys.iter().zip(keys.iter().cycle().skip(1));
        Self {
            first: keys.iter().map(|key| added(key, &[])).sum(),
            later: pairs.map(|(before, key)| added(key, before)).sum(),
        }
    }
}
