//! What a disk plan knows of one sample, and so what that sample is worth.

use super::{arrivals::ArrivalId, cohorts::Departure};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Entry {
    /// Exact once seen; until then a lower bound.
    pub size: u64,
    /// The record takes up room, though perhaps only part of it has come.
    pub held: bool,
    /// The place that the coming layout has for it.
    pub place: Place,
    /// In the slice that trainers are reading now.
    pub pinned: bool,
    /// Still pinned, though trainers have discarded it.
    pub is_kept_discard: bool,
    /// The stream offers it to this worker.
    pub offered: bool,
    /// The stream has yet to bring it, and we will take it.
    pub awaited: bool,
    /// Not in the slice, but worth asking for on our own.
    pub restore: bool,
    /// The stream offers it only because this worker asks.
    pub is_resent: bool,
    /// How many arrivals still need it to decode.
    pub uses: u16,
    /// They will do without it, for want of room.
    pub is_forgone: bool,
    pub arrival: Option<ArrivalId>,
    /// The departure of the cohort that expects it, until it has come.
    pub departure: Option<Departure>,
}

/// Ordered from most to least precious.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    /// In the worker's part of the validation split. It is worth as much as a slice, and a [`Rank`] decides.
    Validation,
    Slice,
    /// The sample is of the last slice, and its next owner has yet to take it.
    Owed,
    /// Side information for the step under way.
    Decoding,
    DueIn(u16),
    Lasting,
    /// Read here last, and another worker will come for it in a later leg. It stays until its room is wanted.
    Kept,
    /// The sample is of the last slice, and its next owner has it. It stays until its room is wanted, in case
    /// trainers go back.
    HandedOver,
    /// The sample stays until its room is wanted: a heavy sample in case it comes back, or an older copy for peers
    /// to refill from.
    Keepsake,
    None,
}

/// Among samples of equal worth, from most to least precious: what trainers may read now comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    Pinned,
    Validation,
    Other,
}

impl Entry {
    pub fn new(size: u64, place: Place) -> Self {
        let (held, pinned, is_kept_discard, offered, awaited, restore, uses, arrival, departure) =
            Default::default();
        Self {
            size,
            held,
            place,
            pinned,
            is_kept_discard,
            offered,
            awaited,
            restore,
            is_resent: false,
            uses,
            is_forgone: false,
            arrival,
            departure,
        }
    }

    #[inline(always)]
    pub fn worth(&self) -> Place {
        match self {
            Self { pinned: true, .. } | Self { place: Place::Validation, .. } => Place::Slice,
            Self { uses: 1.., is_forgone: false, .. } => self.place.min(Place::Decoding),
            _ => self.place,
        }
    }

    pub fn rank(&self) -> Rank {
        match self {
            Self { pinned: true, .. } => Rank::Pinned,
            Self { place: Place::Validation, .. } => Rank::Validation,
            _ => Rank::Other,
        }
    }

    /// The stream will not bring it, so it must be asked for plain.
    #[inline(always)]
    pub fn is_fetched(&self) -> bool {
        !self.held && !self.awaited && (self.place <= Place::Slice || self.restore)
    }

    /// So must what trainers wait for.
    #[inline(always)]
    pub fn is_to_fetch(&self) -> bool {
        self.is_fetched() || (self.pinned && !self.held)
    }

    /// The entry is idle, or spent.
    #[inline(always)]
    pub fn is_dispensable(&self) -> bool {
        self.held && self.worth() >= Place::Kept
    }

    #[inline(always)]
    pub fn is_spent(&self) -> bool {
        self.held && self.worth() == Place::None
    }

    /// Only trainers, or its next owner, keep it on the disk.
    #[inline(always)]
    pub fn is_outgoing(&self) -> bool {
        self.held && (self.place == Place::Owed || (self.pinned && self.place >= Place::Kept))
    }

    /// The entry takes room that it would give up for nothing.
    #[inline(always)]
    pub fn is_idle(&self) -> bool {
        self.held && matches!(self.worth(), Place::Kept | Place::HandedOver | Place::Keepsake)
    }
}
