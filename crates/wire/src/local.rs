//! Between a trainer and its machine's worker, over a Unix socket, one request at a time.
//!
//! Sample bytes do not pass through the socket. The worker says where they lie in its data file, and
//! the trainer reads and hashes them itself, so a stale or damaged location is noticed, never believed.
//! It says so in the slice's list, which all trainers map. Its descriptor comes with `Slice`, `Listed` and `Located`.
//! A trainer that gets no descriptor asks for each entry, which is slower and still right.
//!
//! Any change to these messages, the list or the lease file needs a new [version](crate::version::TRAINERS).

use std::{path::PathBuf, sync::Arc, time::Duration};

use reshuffle_agreement::newtype;
use reshuffle_plan::{
    Checkpoint, Classes, Epoch, JobId, Membership, Portion,
    grid::{ChangeSummary, DroppedCells, Schedule, StepTable},
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    control::Release,
    message::{DecodeError, Message, read_compact, write_compact},
    version,
};

newtype! {
    /// Names one readable slice. The lease file holds the current one as eight little-endian bytes, or
    /// [`NO_LEASE`], so a reader learns without a round trip that its slice has been given up. A lease
    /// keeps its value when the worker restarts.
    Lease(u64)
}

pub const NO_LEASE: Lease = Lease(0);

/// What the lease file says.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LeaseNote {
    pub lease: Lease,
    /// As [`ChangeSummary::stamp`], but up to date. A checkpoint names it, and must not wait for the worker.
    pub stamp: Arc<str>,
}

impl LeaseNote {
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.lease.0.to_le_bytes(), self.stamp.as_bytes(), b"\n"].concat()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Answered by `Waiting` about once a second, then by `Slice` or `Refused`. The ask stands even if
    /// the trainer hangs up, until the same local rank asks for something else or the worker restarts.
    /// `made_at` is the machine's Unix time, which shows how long a paused worker has kept the trainer waiting.
    /// With a `checkpoint` it asks for the rest of the epoch, divided among the members.
    /// `early_start` asks not to wait for the whole slice, and names the position that will be read first.
    Epoch {
        epoch: Epoch,
        checkpoint: Option<Checkpoint>,
        members: Option<Membership>,
        rank: LocalRank,
        made_at: Duration,
        early_start: Option<u32>,
        /// The slice that this process was last handed as this rank, unless it has asked for another since.
        in_hand: Lease,
    },
    /// The leased slice again, asking for nothing: for a loader process that was handed only the lease.
    /// Answered by `Slice` or `Refused`.
    Reopen { lease: Lease },
    /// The sample at this position of the slice failed its hash or could not be read. Answered by
    /// `Located` once the worker has a good copy, or by `Refused`; by `Waiting` meanwhile.
    Locate { lease: Lease, position: u32 },
    /// No local trainer expects to read these positions again in this epoch. Not answered.
    Discard { lease: Lease, positions: Vec<u32> },
    /// Answered by `Identity`.
    Identify,
    /// This position is not in the list yet. Answered by `Listed` once its sample has arrived, or by `Refused`; by
    /// `Waiting` meanwhile.
    Await { lease: Lease, position: u32 },
    /// As `Await`, for a trainer that wants only the key, hash or size. With rounds it does not wait for the sample.
    Name { lease: Lease, position: u32 },
    /// This has no bearing on the barrier or on the released slice.
    Validation(ValidationRequest),
    /// Said to a worker that has restarted, unasked and before any other request. Not answered.
    Holding(Holding),
    /// Trainers fill holes with the positions from this one on. They read those from the end backwards, and long before
    /// their round. Not answered.
    Fillers { lease: Lease, first: u32 },
    /// Not answered. A worker of 0.4.0 refuses it, which costs only the figures.
    Reads(Reads),
}

/// What one process has read since it last said so.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reads {
    pub lease: Lease,
    pub samples: u32,
    pub over: Duration,
    /// The position after the last of them.
    pub position: u32,
    pub slice_samples: u32,
}

/// The last slice that a trainer's process was handed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holding {
    pub rank: LocalRank,
    pub lease: Lease,
    pub release: Release,
    /// The trainer has asked for another since.
    pub has_left: bool,
}

/// For the worker's part of the validation split. Answered by `Refused`, or as follows; by `Waiting` meanwhile.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValidationRequest {
    /// The members who divide the split: the last release's members, or the job's. By default the first, if there
    /// is one.
    pub members: Option<Membership>,
    /// With a position this is as `Locate`. Without, it is answered by `Slice` once the whole part is there.
    pub position: Option<u32>,
}

/// Which of the machine's trainers is asking, and how many there are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalRank {
    pub index: u16,
    pub of: u16,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a response is sent as soon as it is made")]
pub enum Response {
    Waiting(Progress),
    /// The slice's list lacks the samples that have yet to arrive, since a key comes only with its bytes.
    Slice(SliceHeader),
    Listed(Entry),
    Located(Entry),
    Refused(Refusal),
    /// `job` is absent until the worker has heard from a master.
    Identity {
        name: String,
        job: Option<JobSummary>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSummary {
    pub id: JobId,
    pub corpus_samples: u64,
    /// The membership of epochs not yet released.
    pub members: Membership,
    /// The last epoch released.
    pub epoch: Option<Epoch>,
    /// Whether this worker has a slice in it. One that joined since starts at the next.
    pub has_slice: bool,
    /// As in the job's spec.
    pub classes: Classes,
    /// If the job has readers: how many, and the most steps that an epoch has.
    pub readers: Option<(u32, u64)>,
    pub rounds: u32,
    /// The step at which the last release begins.
    pub first_step: u32,
    pub schedule: Option<Schedule>,
}

/// In a [`Progress`], if trainers ask for one epoch from different checkpoints. They may act on these words.
pub const TO_ASK_ALIKE: &str = "all trainers to resume from one checkpoint";

/// Ends a [`Progress`] if no waiting read is of the worker's slice, and only a trainer that has yet to speak could
/// bring another back. A reader that knows of no such trainer may give up.
pub const TO_CLAIM_A_SLICE: &str = "to say which slice they have";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub held_samples: u32,
    pub slice_samples: u32,
    /// One line that names the workers, ranks or nodes being waited for.
    pub waiting_for: String,
}

/// A validation part has [`NO_LEASE`] and epoch 0, and its `corpus_samples` are those of the split.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SliceHeader {
    pub lease: Lease,
    pub job: JobId,
    /// The serial of its release.
    pub serial: u64,
    pub epoch: Epoch,
    /// Nodes count so many more.
    pub epoch_offset: Epoch,
    pub members: Membership,
    pub worker: String,
    pub count: u32,
    /// The slices of a whole epoch hold `corpus_samples / members` samples, rounded either way.
    pub corpus_samples: u64,
    /// How many samples have been added to the job or dropped from it.
    pub changed_samples: u64,
    pub changes: Box<ChangeSummary>,
    /// The mixes of the present launch. Trainers hold them against those of their checkpoint.
    pub schedule: Option<Schedule>,
    pub rest: Option<RestHeader>,
    /// Present for the training slice of a job with readers.
    pub steps: Option<StepTable>,
    /// The count, the steps and the list are those of the release. Trainers leave out what has been dropped since.
    pub dropped: DroppedCells,
    #[serde(with = "path_bytes")]
    pub data_file: PathBuf,
    #[serde(with = "path_bytes")]
    pub lease_file: PathBuf,
}

/// A path need not be UTF-8.
mod path_bytes {
    use std::{
        ffi::OsString,
        os::unix::ffi::{OsStrExt, OsStringExt},
        path::{Path, PathBuf},
    };

    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(path: &Path, serializer: S) -> Result<S::Ok, S::Error> {
        path.as_os_str().as_bytes().serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<PathBuf, D::Error> {
        Vec::deserialize(deserializer).map(|bytes| OsString::from_vec(bytes).into())
    }
}

impl SliceHeader {
    pub fn is_validation(&self) -> bool {
        self.lease == NO_LEASE
    }

    pub fn release(&self) -> Release {
        let Portion { epoch, checkpoint } = self.portion();
        let epoch = epoch.wrapping_add(self.epoch_offset);
        Release { serial: self.serial, epoch, checkpoint, members: self.members.clone() }
    }

    pub fn portion(&self) -> Portion {
        Portion { epoch: self.epoch, checkpoint: self.rest.as_ref().map(|rest| rest.checkpoint.clone()) }
    }
}

/// What is known of a slice that is part of the rest of an epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestHeader {
    pub checkpoint: Checkpoint,
    /// How many are left, over all members. They are divided as evenly as a whole epoch's. Holes count too.
    pub samples: u32,
    /// Too few were left to go round, so the slice is one sample that another member has too.
    pub is_padding: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// The sample's path inside the corpus. Bytes, because file names need not be UTF-8.
    pub key: Vec<u8>,
    pub hash: [u8; 32],
    /// As it is stored.
    pub size: u64,
    /// After decompression, if the worker knows it.
    pub original_size: Option<u64>,
    /// (offset, length) in the data file; the sample is their concatenation. Absent while the worker
    /// has no copy, in which case `Locate` fetches one.
    pub extents: Option<SmallVec<[(u64, u64); 1]>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("this slice was given up when another epoch was requested; read from the new one")]
    Expired,
    #[error("worker {0} has left the job; bring it back with `reshuffle members RUN add {0}`")]
    Removed(String),
    #[error("{0}")]
    Invalid(String),
    #[error(
        "the validation split is divided among the members of this epoch or the next, which are {0}; \
         start trainers on exactly those, or ask for the split again if they have changed"
    )]
    OtherMembers(String),
    #[error("this sample has been dropped from the corpus, and no sender can read it any more; pass over it")]
    Dropped,
}

impl Message for Request {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(version::TRAINERS.header());
        write_compact(self, out);
    }

    fn read(body: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        read_compact(version::TRAINERS.strip_header(body)?)
    }
}

impl Message for Response {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(version::TRAINERS.header());
        write_compact(self, out);
    }

    fn read(body: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        read_compact(version::TRAINERS.strip_header(body)?)
    }
}
