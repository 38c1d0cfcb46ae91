//! How much a worker's disk may hold.

use serde::{Deserialize, Serialize};

use crate::JobSpec;

/// What the operator allows one worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum DiskLimit {
    /// The worker's slice plus the job's spare.
    #[default]
    JobSpare,
    /// `--own-spare`: its slice plus so many slices.
    OwnSpare(f64),
    /// `--disk`.
    Bytes(u64),
}

impl DiskLimit {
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
    /// `bytes` or the incoming round, whichever is more, plus the validation part; and never less than `least_bytes`.
    /// What trainers pin must keep to it, and so cannot set it.
    Rounds {
        bytes: u64,
        least_bytes: u64,
    },
}

impl Budget {
    pub fn new(limit: impl Into<DiskLimit>, spec: &JobSpec, workers: u32) -> Self {
        match limit.into() {
            DiskLimit::JobSpare => Self::SlicePlus(spec.spare_bytes(workers)),
            DiskLimit::OwnSpare(spare) => {
                Self::SlicePlus(JobSpec { spare, ..spec.clone() }.spare_bytes(workers))
            }
            DiskLimit::Bytes(bytes) => Self::Fixed(bytes),
        }
    }

    /// For a worker with so many of a job's readers. With rounds, two of them take the place of the slice.
    pub fn of_readers(limit: DiskLimit, spec: &JobSpec, readers: u32) -> Self {
        let spare = match limit {
            DiskLimit::JobSpare => spec.spare,
            DiskLimit::OwnSpare(spare) => spare,
            DiskLimit::Bytes(bytes) => return Self::Fixed(bytes),
        };
        let all_readers = spec.grid.as_ref().map_or(1, |grid| grid.readers);
        let bytes = |slices: f64| {
            (slices * spec.epoch_bytes() as f64 * f64::from(readers) / f64::from(all_readers)) as u64
        };
        match spec.rounds() {
            1 => Self::SlicePlus(bytes(spare)),
            _ => Self::Rounds { bytes: bytes(slices_in_hand(spec) + spare), least_bytes: 0 },
        }
    }

    pub fn holds_whole_corpus(limit: impl Into<DiskLimit>, spec: &JobSpec, workers: u32) -> bool {
        let corpus_slices = spec.grid.as_ref().map_or(workers.into(), |grid| {
            let epochs_a_pass = spec.sizes.bytes().max(1) as f64 / spec.epoch_bytes().max(1) as f64;
            epochs_a_pass * f64::from(grid.readers) / f64::from(grid.readers / workers)
        });
        match limit.into() {
            DiskLimit::JobSpare => slices_in_hand(spec) + spec.spare >= corpus_slices,
            DiskLimit::OwnSpare(spare) => slices_in_hand(spec) + spare >= corpus_slices,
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
            Self::Rounds { bytes, least_bytes: before } => {
                Self::Rounds { bytes, least_bytes: least_bytes.max(before) }
            }
        }
    }

    /// With a slice of this size, and no validation part.
    pub(super) fn bytes(self, slice_bytes: u64) -> u64 {
        self.bytes_with(0, slice_bytes, 0)
    }

    pub(super) fn bytes_with(self, outgoing_bytes: u64, incoming_bytes: u64, validation_bytes: u64) -> u64 {
        let slice_bytes = outgoing_bytes.max(incoming_bytes).saturating_add(validation_bytes);
        match self {
            Self::Rounds { bytes, least_bytes } => {
                bytes.max(incoming_bytes).saturating_add(validation_bytes).max(least_bytes)
            }
            Self::Fixed(bytes) => bytes,
            Self::SlicePlus(spare_bytes) => slice_bytes.saturating_add(spare_bytes),
            Self::SlicePlusAtLeast { spare_bytes, least_bytes } => {
                slice_bytes.saturating_add(spare_bytes).max(least_bytes)
            }
        }
    }
}

/// How much of a slice a budget has room for beside the spare.
fn slices_in_hand(spec: &JobSpec) -> f64 {
    (2.0 / f64::from(spec.rounds())).min(1.0)
}
