//! How much a worker's disk may hold.

use serde::{Deserialize, Serialize};

use crate::{JobSpec, SchemeKind};

/// Sizes have a heavy tail if a byte lies, on average, in a sample of over so many times the mean size.
const MOST_UNEVENNESS: f64 = 6.0;
/// Even then an epoch seldom costs over half until a slice's weight deviates by this much of its mean.
const MOST_DEVIATION: f64 = 0.5;

/// What the operator allows one worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum DiskLimit {
    /// Its slice plus the job's spare, and at least [`Budget::for_uneven_sizes`].
    #[default]
    JobSpare,
    /// `--own-spare`: its slice plus so many slices.
    OwnSpare(f64),
    /// `--disk`.
    Bytes(u64),
}

impl DiskLimit {
    /// The limit where workers pass samples on. Nothing is coded there, so no default is larger than the spare.
    pub fn between_peers(self, spec: &JobSpec) -> Self {
        if self == Self::JobSpare { Self::OwnSpare(spec.spare) } else { self }
    }

    /// The limit, if it does not follow the slice.
    pub fn fixed_bytes(self) -> Option<u64> {
        if let Self::Bytes(bytes) = self { Some(bytes) } else { None }
    }
}

impl From<Option<u64>> for DiskLimit {
    fn from(disk_flag: Option<u64>) -> Self {
        disk_flag.map_or(Self::JobSpare, Self::Bytes)
    }
}

/// The most sample bytes that a worker may hold at any instant, under one membership.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Budget {
    Fixed(u64),
    /// The larger of the outgoing and the incoming slice, and the validation part, plus this much.
    SlicePlus(u64),
    /// As `SlicePlus`, but never less than `least_bytes`.
    SlicePlusAtLeast {
        spare_bytes: u64,
        least_bytes: u64,
    },
}

impl Budget {
    pub fn new(limit: impl Into<DiskLimit>, spec: &JobSpec, workers: u32) -> Self {
        match limit.into() {
            DiskLimit::JobSpare => {
                let usual = Self::SlicePlus(spec.spare_bytes(workers));
                Self::for_uneven_sizes(spec, workers).map_or(usual, |bytes| usual.at_least(bytes))
            }
            DiskLimit::OwnSpare(spare) => {
                Self::SlicePlus(JobSpec { spare, ..spec.clone() }.spare_bytes(workers))
            }
            DiskLimit::Bytes(bytes) => Self::Fixed(bytes),
        }
    }

    /// The least default budget, where sizes have so heavy a tail that a spare of mean slices would not halve `ring`'s
    /// bytes: a heavy sample would find no room as side information, and be sent again and again. A slice then counts
    /// as the mean one and the largest sample together.
    pub fn for_uneven_sizes(spec: &JobSpec, workers: u32) -> Option<u64> {
        let sizes = &spec.sizes;
        let is_uneven =
            sizes.unevenness() > MOST_UNEVENNESS && sizes.slice_deviation(workers) > MOST_DEVIATION;
        let slice_bytes = sizes.bytes() as f64 / f64::from(workers) + sizes.largest() as f64;
        let bytes = (((1.0 + spec.spare) * slice_bytes) as u64).min(sizes.bytes());
        (spec.scheme == SchemeKind::Ring && spec.spare >= 2.0 && is_uneven)
            .then(|| bytes.saturating_add(sizes.ample_validation_part(workers)))
    }

    pub fn holds_whole_corpus(limit: impl Into<DiskLimit>, spec: &JobSpec, workers: u32) -> bool {
        match limit.into() {
            DiskLimit::JobSpare => {
                1.0 + spec.spare >= f64::from(workers)
                    || Self::for_uneven_sizes(spec, workers)
                        .is_some_and(|bytes| Self::holds_whole_corpus(DiskLimit::Bytes(bytes), spec, workers))
            }
            DiskLimit::OwnSpare(spare) => 1.0 + spare >= f64::from(workers),
            DiskLimit::Bytes(bytes) => {
                bytes >= spec.sizes.bytes().saturating_add(spec.sizes.ample_validation_part(workers))
            }
        }
    }

    /// This budget, but never less than `least_bytes`. It still grows as the true sizes of samples are learnt.
    pub fn at_least(self, least_bytes: u64) -> Self {
        match self {
            Self::Fixed(bytes) => Self::Fixed(bytes.max(least_bytes)),
            Self::SlicePlus(spare_bytes) => Self::SlicePlusAtLeast { spare_bytes, least_bytes },
            Self::SlicePlusAtLeast { spare_bytes, least_bytes: before } => {
                Self::SlicePlusAtLeast { spare_bytes, least_bytes: least_bytes.max(before) }
            }
        }
    }

    pub(super) fn without_least(self) -> Self {
        if let Self::SlicePlusAtLeast { spare_bytes, .. } = self {
            Self::SlicePlus(spare_bytes)
        } else {
            self
        }
    }

    pub(super) fn bytes(self, slice_bytes: u64) -> u64 {
        match self {
            Self::Fixed(bytes) => bytes,
            Self::SlicePlus(spare_bytes) => slice_bytes.saturating_add(spare_bytes),
            Self::SlicePlusAtLeast { spare_bytes, least_bytes } => {
                slice_bytes.saturating_add(spare_bytes).max(least_bytes)
            }
        }
    }
}
