//! The one form that every scheme reduces to.
//!
//! A scheme fixes a *layout*: which workers hold which samples when an epoch is released. It also
//! fixes the *step* from one epoch's layout to the next, as a stream of groups. Senders see that
//! stream whole; a worker sees only its own part. Faults and disk sizes are no concern of a scheme.

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::{Epoch, RecordId, SampleId, WorkerIx};

/// What the senders broadcast to bring the workers to an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stream {
    /// The scheme's step from the epoch before.
    Step,
    /// Each sample once, plain, to all its holders: for the first epoch and for jumps.
    Fill,
    /// Each sample once, plain, to everybody: for disks that can hold the whole corpus.
    Everything,
    /// Nothing: for the [rest](crate::Rest) of an epoch. No two workers want the same sample, so each fetches its own.
    Rest,
    /// Each sample once, plain, to its owner alone: for the first epoch of workers that pass samples on.
    Owners,
    /// Nothing. Each worker copies its slice from those who owned the samples in the last release.
    Exchange,
}

/// A stream is cut into this many segments of about equal bytes. They are the unit in which work is
/// shared among senders, and in which a worker says how far ahead it has room.
pub const SEGMENTS: u32 = 1024;

/// A subset of a group's samples: bit `i` stands for `samples[i]`.
pub type Mask = u32;

pub const MAX_GROUP_SAMPLES: usize = Mask::BITS as usize;

/// The most of a group's packets that travels as one block. Longer ones are cut into stripes.
pub const MAX_PAYLOAD_BYTES: u64 = 4 << 20;

/// Methods take `&mut self` only to keep caches; answers never depend on earlier calls.
/// No step leads to epoch 0: it has no arrivals and no groups.
pub trait Scheme: Send {
    /// What `worker` trains on in `epoch`, in no particular order: its holdings that are due now.
    fn slice(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<SampleId> {
        let owned = self.holdings(epoch, worker).into_iter().filter(|holding| holding.due == Some(0));
        owned.filter_map(|holding| holding.record.sample()).collect()
    }

    /// The length of each worker's slice, which is the same in every epoch.
    fn slice_lengths(&self) -> Vec<u32>;

    /// The slices of several workers, one after the other.
    fn slices(&mut self, epoch: Epoch, workers: &[WorkerIx]) -> Vec<SampleId> {
        workers.iter().flat_map(|&worker| self.slice(epoch, worker)).collect()
    }

    /// Whose slice has each of `samples` in `epoch`.
    fn owners(&mut self, epoch: Epoch, samples: &[SampleId]) -> Vec<WorkerIx>;

    /// What `worker` holds when `epoch` is released, each sample once, in no particular order.
    fn holdings(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<Holding>;

    /// The part that `worker` has in the step from `epoch - 1` to `epoch`, in no particular order.
    /// Together the arrivals want exactly the holdings of `epoch` that were not holdings of `epoch - 1`.
    fn arrivals(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<Arrival>;

    /// One segment of the step from `epoch - 1` to `epoch`.
    fn groups(&mut self, epoch: Epoch, segment: u32, emit: &mut dyn FnMut(&Group));

    /// One segment of the layout at `epoch`, for filling empty disks. Over all segments each sample
    /// comes once, with its distinct holders, the owner first.
    fn holders(&mut self, epoch: Epoch, segment: u32, emit: &mut dyn FnMut(SampleId, &[WorkerIx]));

    /// Whether workers should keep heavy samples that the layout is done with.
    fn has_keepsakes(&self) -> bool {
        false
    }

    /// Of what `stream` brings for `epoch`, the samples that a later step will decode with and then free.
    /// Only the speed of the worker's disk depends on it.
    fn last_uses(&mut self, _stream: Stream, _epoch: Epoch, _worker: WorkerIx) -> Vec<LastUse> {
        Vec::new()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LastUse {
    pub record: RecordId,
    /// In the step to the epoch that is this much later.
    pub epochs: u32,
    pub segment: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holding {
    pub record: RecordId,
    /// Epochs until the worker next needs it, to train on or to decode with; 0 means that it is in the
    /// slice. `None` is a copy kept indefinitely, which no later step would replace if it were lost.
    pub due: Option<u32>,
}

impl Holding {
    pub fn of(sample: impl Into<SampleId>, due: Option<u32>) -> Self {
        Self { record: sample.into().into(), due }
    }
}

/// Keeps each record once, with its earliest need.
pub(crate) fn merge_holdings(mut holdings: Vec<Holding>) -> Vec<Holding> {
    crate::sort_long_by_key(&mut holdings, |holding| (holding.record, holding.due.unwrap_or(u32::MAX)));
    holdings.dedup_by_key(|holding| holding.record);
    holdings.shrink_to_fit();
    holdings
}

/// Each worker once, in order of first appearance.
pub(crate) fn distinct(workers: impl IntoIterator<Item = WorkerIx>) -> SmallVec<[WorkerIx; 8]> {
    let mut seen = SmallVec::new();
    for worker in workers {
        if !seen.contains(&worker) {
            seen.push(worker);
        }
    }
    seen
}

/// Packets from which any one of a group's samples yields all the others.
pub fn chain(samples: usize) -> impl Iterator<Item = Mask> {
    (1..samples).map(|link| 0b11 << (link - 1))
}

/// One group as one of its receivers sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Arrival {
    pub segment: u32,
    pub wants: SmallVec<[RecordId; 2]>,
    /// The side information that decodes them.
    pub uses: SmallVec<[RecordId; 2]>,
}

impl Arrival {
    /// One sample, sent uncoded.
    pub fn plain(segment: u32, sample: SampleId) -> Self {
        Self { segment, wants: smallvec![sample.into()], uses: smallvec![] }
    }
}

/// A few samples, the packets made of them, and the workers that hear those.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Group {
    pub samples: SmallVec<[SampleId; 4]>,
    /// Each packet is the XOR of these samples, padded with zeros to the longest.
    pub packets: SmallVec<[Mask; 4]>,
    /// Each worker appears at most once, and wants something.
    pub receivers: SmallVec<[Receiver; 8]>,
}

impl Group {
    /// One sample, sent uncoded to distinct workers.
    pub fn plain(sample: SampleId, workers: impl IntoIterator<Item = WorkerIx>) -> Self {
        let receivers = workers.into_iter().map(|worker| Receiver { worker, holds: 0, wants: 1 }).collect();
        Self { samples: smallvec![sample], packets: smallvec![1], receivers }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receiver {
    pub worker: WorkerIx,
    /// From these it reaches all it wants by peeling: a packet with one unknown sample yields it.
    pub holds: Mask,
    pub wants: Mask,
}
