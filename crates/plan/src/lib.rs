//! Who owns, holds and is sent which sample. Everything here is a pure function of the job, the
//! membership and the epoch, so every process reaches the same answer without being told.

mod job;
mod label;
mod membership;
mod scheme;
mod sizes;

pub use job::{JobId, JobSpec, SchemeKind};
pub use label::Label;
pub use membership::{Membership, MembershipError};
pub use scheme::{Arrival, Group, Holding, MAX_GROUP_SAMPLES, Mask, Receiver, SEGMENTS, Scheme};
pub use sizes::SizeProfile;

/// A sample's rank when the corpus is sorted by size, with ties broken by a hash of the key.
/// Nearby ids have like sizes, which lets a scheme match sizes without a table of the corpus.
pub type SampleId = u32;

/// A worker's position in a [`Membership`].
pub type WorkerIx = u32;

pub type Epoch = u64;
