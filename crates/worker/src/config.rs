//! What a worker is given when it starts.

use std::{io, path::PathBuf, sync::Arc, time::Duration};

use reshuffle_list::List;
use reshuffle_node::{Identity, Memory};
use reshuffle_plan::DiskLimit;
use reshuffle_wire::{
    control::LaunchId,
    local::{LeaseNote, LocalRank},
    record::JobName,
};

pub struct WorkerConfig {
    pub identity: Identity,
    pub job: Option<JobName>,
    pub masters: Vec<String>,
    /// The launch that it was started for, if any. Masters of other launches will not have it.
    pub launch: Option<LaunchId>,
    pub disk: DiskLimit,
    pub memory: Memory,
    /// Random, and not zero. It becomes the store's identity if the disk is not this worker's own.
    pub fresh_store_identity: u64,
    /// When the worker says that it is ready, no hash of the slice is older than this and one read of the slice,
    /// unless it was made after trainers asked.
    pub trust_hashes_for: Duration,
    /// A smaller slice is not laid out in tiles, which would be a few pages each.
    pub least_tiled_bytes: u64,
    pub trainer_files: TrainerFiles,
    /// How long ago a time on the trainers' clock was. That clock may have been set since ours began.
    pub age_of: fn(Duration) -> Duration,
}

/// Where trainers find samples, and the lease that says whether they may still read them.
pub struct TrainerFiles {
    pub data: PathBuf,
    pub lease: PathBuf,
    pub write_lease: WriteLease,
    pub has_had_a_slice: HasHadASlice,
    pub new_list: NewList,
    /// Planning the next epoch takes a microsecond or more a sample, so a slice this long is handed over meanwhile.
    /// If that plan then moves a sample to shrink the data file, a trainer has to ask for its new place.
    pub long_slice_samples: usize,
}

/// [`List::shared`], unless the trainers are simulated.
pub type NewList = fn(usize) -> io::Result<List>;

/// Whether a process lives that was handed a slice as this rank, even a paused one. It may err either way.
pub type HasHadASlice = Arc<dyn Fn(LocalRank) -> bool + Send + Sync>;

/// Writes the lease file, or leaves it with no lease. It may block. Returns false if an earlier lease may be left.
pub type WriteLease = Arc<dyn Fn(LeaseNote) -> bool + Send + Sync>;
