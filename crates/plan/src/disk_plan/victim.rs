//! The order in which samples are given up when room is short.

use std::cmp::Reverse;

use super::entry::{Entry, Place, Rank};
use crate::RecordId;

/// What room is wanted for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Claim {
    Layout,
    /// Trainers may all go back at once. Then what this stream brought goes first, because the stream can be
    /// sent again for all of them together, where older copies would each come back plain.
    Trainer,
}

impl Claim {
    pub(super) const ALL: [Self; 2] = [Self::Layout, Self::Trainer];
}

/// The greatest goes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Victim {
    is_cheap: bool,
    worth: Place,
    /// So the search for a victim ends at the first that trainers may read, and need not pass over them all.
    rank: Rank,
    /// Among equals the lowest id, which as a rule is the smallest sample, so that no more is given up than must be.
    pub record: Reverse<RecordId>,
}

impl Victim {
    pub(super) fn new(record: RecordId, entry: &Entry, claim: Claim) -> Self {
        let worth = entry.worth();
        let can_come_again = claim == Claim::Trainer && entry.offered && worth > Place::Decoding;
        Self {
            is_cheap: worth >= Place::Keepsake || can_come_again,
            worth,
            rank: entry.rank(),
            record: Reverse(record),
        }
    }
}
