//! Who owns, holds and is sent which sample. Everything here is a pure function of the job, the
//! membership and the epoch, so every process reaches the same answer without being told.

mod bundle;
mod disk_plan;
pub mod grid;
mod grid_layout;
pub mod hash;
mod ids;
mod independent;
mod job;
mod label;
mod layout;
mod leg;
mod lookahead;
mod membership;
mod memory;
mod needs;
mod pace;
mod permutation;
mod reading_order;
mod rest;
mod ring;
mod scheme;
mod search;
mod seats;
mod segments;
mod short_samples;
mod sizes;
mod structured;
mod threads;
mod uncoded;
mod validation;
mod xor;

pub use bundle::Bundle;
pub use disk_plan::{Budget, Cohort, Departure, Discard, DiskLimit, DiskPlan, SLACK_DIVISOR, Share};
use ids::NarrowId;
pub use ids::{Place, RecordId, SAMPLE_ID_LIMIT, SampleId};
pub use job::{Classes, JobId, JobSpec, SchemeKind};
pub use label::{Fingerprint, Label, RecordKey, RecordLabel};
pub use layout::{Layout, Route, SendingOrder, layout};
pub use leg::{Itinerary, Leg};
pub use membership::{Membership, MembershipError};
pub use needs::{Broadcast, Needs, StorageMap, Wanted, bits, peel};
pub use pace::Pace;
pub use permutation::{Permutation, RandomKey};
pub use reading_order::{InterleavedSlice, ReadingOrder};
pub use rest::{Checkpoint, CheckpointError, CheckpointId, Portion, PortionId, Rest};
pub use ring::{Excess, Restart, is_unbalanced_by_compression};
pub use scheme::{
    Arrival, Group, Holding, LastUse, MAX_GROUP_SAMPLES, MAX_PAYLOAD_BYTES, Mask, Receiver, SEGMENTS, Scheme,
    Stream, chain,
};
pub use short_samples::{LEAST_TILED_BYTES, MOST_CACHED_SAMPLES, SHORT_SAMPLE_BYTES};
pub use sizes::{SizeProfile, SizeProfileBuilder};
pub use threads::{beside, sort_long_by_key};
pub use validation::{VALIDATION_IDS_WITH_READERS, validation_part};
pub use xor::{Cast, MAX_BRAID_SAMPLES, solve};

/// A worker's position in a [`Membership`].
pub type WorkerIx = u32;

pub type Epoch = u64;

/// The scheme of a job without readers, under one membership. `spec` must be [valid](JobSpec::is_valid).
pub fn scheme(spec: &JobSpec, members: &Membership) -> Box<dyn Scheme> {
    match spec.scheme {
        SchemeKind::Structured => Box::new(structured::Structured::new(spec, members)),
        SchemeKind::Uncoded => Box::new(uncoded::Uncoded::new(spec, members)),
        SchemeKind::Lookahead => Box::new(lookahead::Lookahead::new(spec, members)),
        SchemeKind::Ring => Box::new(ring::RingScheme::new(spec, members)),
        SchemeKind::Grid => unreachable!("a job with readers has only a layout"),
    }
}

/// For each of `ring`'s lanes, the epoch that ends its first era, and whose step sends it plain.
pub fn first_restarts(spec: &JobSpec) -> Vec<Epoch> {
    if spec.scheme == SchemeKind::Ring { ring::RingScheme::first_restarts(spec) } else { Vec::new() }
}

/// In so many epochs the scheme sends every sample once.
pub fn cycle_epochs(spec: &JobSpec, members: &Membership) -> u32 {
    match spec.scheme {
        SchemeKind::Structured | SchemeKind::Uncoded | SchemeKind::Grid => 1,
        SchemeKind::Lookahead => lookahead::Lookahead::new(spec, members).longest_window(),
        SchemeKind::Ring => ring::RingScheme::longest_rotation(spec),
    }
}

/// The most that one step sends plain because eras end.
pub fn heaviest_restart(spec: &JobSpec) -> Restart {
    if spec.scheme == SchemeKind::Ring {
        ring::RingScheme::heaviest_restart(spec)
    } else {
        Restart::default()
    }
}

/// How far the shuffle is from an independent one.
pub fn excess(spec: &JobSpec, members: &Membership) -> Excess {
    if spec.scheme == SchemeKind::Ring { ring::excess(spec, members) } else { Excess::default() }
}

/// The worker's slice in training order. The order is drawn afresh for each epoch and worker, so
/// nothing in how a scheme moves samples can shape a batch.
pub fn slice(
    scheme: &mut dyn Scheme,
    spec: &JobSpec,
    members: &Membership,
    epoch: Epoch,
    worker: WorkerIx,
) -> Vec<SampleId> {
    in_training_order(scheme.slice(epoch, worker), spec, epoch, &members.names()[worker as usize])
}

/// The items must sort as their samples' ids do.
fn in_training_order<T: Ord + Copy + Send>(
    mut slice: Vec<T>,
    spec: &JobSpec,
    epoch: Epoch,
    worker: &str,
) -> Vec<T> {
    sort_long_by_key(&mut slice, |&it| it);
    RandomKey::new(spec.seed, "order").named(worker).with(epoch).shuffle(&mut slice);
    slice
}

/// Whether the variable `TRY` has this letter.
pub fn trying(letter: char) -> bool {
    static LETTERS: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| std::env::var("TRY").unwrap_or_default());
    LETTERS.contains(letter)
}
