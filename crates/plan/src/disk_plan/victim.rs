//! The order in which samples are given up when room is short.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
};

use super::entry::{Entry, Place, Rank};
use crate::{RecordId, grid::Weight};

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

/// The held samples, in the order for one claim. A sample is listed again whenever its class changes, so a place in
/// this order may have gone stale.
pub(super) struct Victims {
    weights: Weights,
    /// Among equals the lowest id, which as a rule is the smallest sample, so that no more is given up than must be.
    by_class: BTreeMap<WeightedClass, BinaryHeap<Reverse<RecordId>>>,
}

type WeightedClass = (Class, Reverse<Option<Weight>>);

/// For each source, the number after its last id, and how often it is read.
pub(super) type Weights = Vec<(u64, Weight)>;

impl Victims {
    pub fn new(weights: Weights) -> Self {
        Self { weights, by_class: BTreeMap::new() }
    }

    /// Of what is kept for peers, the source that is read least goes first.
    pub fn push(&mut self, class: Class, record: RecordId) {
        let mut weights = self.weights.iter().filter(|_| class.worth == Place::Kept);
        let weight = weights.find(|&&(end, _)| record.greatest_sample().0 < end).map(|&(_, weight)| weight);
        self.by_class.entry((class, Reverse(weight))).or_default().push(Reverse(record));
    }

    pub fn pop(&mut self) -> Option<(Class, RecordId)> {
        let mut classes = self.by_class.iter_mut().rev();
        classes.find_map(|(&(class, _), records)| Some((class, records.pop()?.0)))
    }
}

/// The greatest goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Class {
    is_cheap: bool,
    worth: Place,
    /// So the search for a victim ends at the first that trainers may read, and need not pass over them all.
    rank: Rank,
}

impl Class {
    pub(super) fn of(entry: &Entry, claim: Claim) -> Self {
        let worth = entry.worth();
        let can_come_again = claim == Claim::Trainer && entry.offered && worth > Place::Decoding;
        Self { is_cheap: worth >= Place::Keepsake || can_come_again, worth, rank: entry.rank() }
    }
}
