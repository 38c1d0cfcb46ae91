//! The constants of a job.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{NarrowId, SizeProfile};

/// All that fixes a job's slices, apart from the epoch and the membership.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSpec {
    pub seed: u64,
    pub scheme: SchemeKind,
    /// Disk beyond the slice that the layout may use, in slices.
    pub spare: f64,
    pub sizes: SizeProfile,
    /// The manifest's digest, which covers every key, size and hash.
    pub corpus: [u8; 32],
    /// For trainers. They follow from the keys, but no worker sees all of those.
    #[serde(default)]
    pub classes: Classes,
}

/// The classes of a tree of files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Classes {
    /// The folders' names, sorted and joined by slashes.
    pub names: String,
    /// How many folders come before the class's in the key of a training sample.
    pub depth: u32,
    /// The same for a validation sample.
    pub validation_depth: u32,
}

/// Tells one job from another. It is derived from the spec, so it survives the loss of the job record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobId(pub [u8; 16]);

impl JobSpec {
    pub const MAX_SPARE: f64 = 1e6;

    /// A job with seed 0 on no corpus in particular, for planning with no payload.
    pub fn of_sizes(scheme: SchemeKind, spare: f64, sizes: SizeProfile) -> Self {
        Self { seed: 0, scheme, spare, sizes, corpus: [0; 32], classes: Default::default() }
    }

    /// One worker's spare. The layouts and the budget that they must fit both go by this.
    pub(crate) fn spare_bytes(&self, workers: u32) -> u64 {
        (self.spare * self.sizes.bytes() as f64 / f64::from(workers)) as u64
    }

    /// Hashes the spec. The number in the hash's context rises whenever a seed comes to mean other slices, so
    /// that no disk or checkpoint from before passes for this job's.
    pub fn id(&self) -> JobId {
        let mut hasher = blake3::Hasher::new_derive_key("reshuffle job id 5");
        hasher.update(&self.corpus).update(&self.seed.to_le_bytes()).update(&self.spare.to_le_bytes());
        hasher.update(self.scheme.name().as_bytes());
        let mut id = [0; 16];
        hasher.finalize_xof().fill(&mut id);
        JobId(id)
    }

    /// Whether a spec that came from a peer or a file is safe to plan with.
    pub fn is_valid(&self) -> bool {
        (0.0..=Self::MAX_SPARE).contains(&self.spare)
            && self.sizes.is_valid()
            && self.sizes.all_samples() <= NarrowId::MAX.into()
    }
}

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SchemeKind {
    Uncoded,
    Structured,
    Lookahead,
    Ring,
}

impl SchemeKind {
    pub const ALL: [Self; 4] = [Self::Uncoded, Self::Structured, Self::Lookahead, Self::Ring];

    pub fn name(self) -> &'static str {
        match self {
            Self::Uncoded => "uncoded",
            Self::Structured => "structured",
            Self::Lookahead => "lookahead",
            Self::Ring => "ring",
        }
    }
}

impl fmt::Display for SchemeKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for SchemeKind {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let known = Self::ALL.into_iter().find(|kind| kind.name() == name);
        known.ok_or("use ring, lookahead, structured or uncoded")
    }
}
