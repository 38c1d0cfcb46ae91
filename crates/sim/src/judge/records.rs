//! Every record that a master has proposed, and which descends from which.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
};

use reshuffle_wire::{control::BallotNumber, record::JobRecord};

use super::{forgetting::Loss, quorum::Basis};

pub struct Entry {
    pub record: JobRecord,
    /// Absent if it founded a run.
    pub base: Option<BallotNumber>,
    pub basis: Basis,
    /// The losses of the holders that had answered when it was proposed.
    pub losses: Vec<Loss>,
    pub is_committed: bool,
}

#[derive(Default)]
pub struct Records(BTreeMap<BallotNumber, Entry>);

impl Records {
    pub fn get(&self, number: BallotNumber) -> Option<&Entry> {
        self.0.get(&number)
    }

    pub fn add(&mut self, record: JobRecord, base: Option<BallotNumber>, basis: Basis, losses: Vec<Loss>) {
        self.0
            .insert(record.number, Entry { is_committed: record.is_committed, record, base, basis, losses });
    }

    pub fn commit(&mut self, number: BallotNumber, basis: Basis) {
        self.0.entry(number).and_modify(|entry| (entry.is_committed, entry.basis) = (true, basis));
    }

    /// Adds each committed record in another form, as a successor of itself that decides nothing. Returns the old number of
    /// each new one.
    pub fn convert(
        &mut self,
        convert: impl Fn(&JobRecord) -> Option<JobRecord>,
    ) -> BTreeMap<BallotNumber, BallotNumber> {
        let committed = self.0.values().filter(|entry| entry.is_committed).map(|entry| &entry.record);
        let mut originals = BTreeMap::new();
        for (old, new) in Vec::from_iter(committed.filter_map(|old| Some((old.number, convert(old)?)))) {
            originals.insert(new.number, old);
            self.add(new, Some(old), Basis::Quorum, Vec::new());
        }
        originals
    }

    /// The record and then its ancestors, the latest first.
    pub fn line(&self, number: BallotNumber) -> impl Iterator<Item = &Entry> {
        successors(self.get(number), |entry| self.get(entry.base?))
    }

    /// Whether the first outranks a committed record that it does not descend from, with no launch or force between them.
    pub fn passes_over(&self, one: BallotNumber, other: BallotNumber) -> bool {
        let are_rivals =
            |(one, other): (&Entry, &Entry)| other.is_committed && one.record.run == other.record.run;
        other < one
            && other.era() == one.era()
            && self.get(one).zip(self.get(other)).is_some_and(are_rivals)
            && self.line(one).all(|it| it.record.number != other)
    }

    /// The records in the line of one that the line of the other lacks.
    pub fn only_in(&self, one: BallotNumber, other: BallotNumber) -> impl Iterator<Item = &Entry> {
        let others = BTreeSet::from_iter(self.line(other).map(|it| it.record.number));
        self.line(one).take_while(move |it| !others.contains(&it.record.number))
    }
}
