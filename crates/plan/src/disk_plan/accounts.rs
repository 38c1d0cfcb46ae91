//! What a disk plan knows of each record, and all that is kept in step with that. Every change goes through
//! [`Accounts::update_row`].

use super::{
    entry::{Entry, Place},
    packed::PackedEntry,
    record_map::{RecordMap, Row},
    totals::Totals,
    victim::{Claim, Class, Victims, Weights},
};
use crate::{RecordId, SampleId};

pub(super) struct Accounts {
    entries: RecordMap<PackedEntry>,
    totals: Totals,
    /// No longer of use, but to be freed only once what they yielded is durable.
    spent: Vec<RecordId>,
    /// One for each [`Claim`], built the first time that room is short for it. Entries go stale and
    /// are checked when popped.
    victims: [Option<Victims>; 2],
    weights: Weights,
}

impl Accounts {
    pub fn new(entries: RecordMap<PackedEntry>, weights: Weights) -> Self {
        let totals = Totals::of(entries.values().map(|entry| entry.unpack()));
        Self { totals, entries, spent: Vec::new(), victims: [None, None], weights }
    }

    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub fn get(&self, record: RecordId) -> Option<Entry> {
        self.entries.get(record).map(|entry| entry.unpack())
    }

    #[inline]
    pub fn is(&self, record: RecordId, test: impl FnOnce(&Entry) -> bool) -> bool {
        self.get(record).is_some_and(|entry| test(&entry))
    }

    #[inline]
    pub fn at(&self, row: Row) -> Entry {
        self.entries[row].unpack()
    }

    #[inline]
    pub fn row_of(&self, record: RecordId) -> Option<Row> {
        self.entries.row_of(record)
    }

    /// A record that is new has no place, and `size` as its lower bound.
    pub fn row_or_insert(&mut self, record: RecordId, size: impl FnOnce() -> u64) -> Row {
        self.entries.row_or_insert(record, || Entry::new(size(), Place::None).into())
    }

    pub fn record_in(&self, row: Row) -> RecordId {
        self.entries.record_in(row)
    }

    pub fn prefetch(&self, records: &[RecordId]) {
        self.entries.prefetch(records);
    }

    pub fn prefetch_rows(&self, rows: &[Row]) {
        std::hint::black_box(
            rows.iter().map(|&row| self.at(row).size ^ u64::from(self.record_in(row).is_xor())).max(),
        );
    }

    /// See [`RecordMap::kin_of`].
    pub fn kin_of(&self, record: RecordId) -> impl Iterator<Item = (RecordId, Entry)> {
        self.entries.kin_of(record).map(|(record, entry)| (record, entry.unpack()))
    }

    pub fn iter(&self) -> impl Iterator<Item = (RecordId, Entry)> {
        self.entries.iter().map(|(record, entry)| (record, entry.unpack()))
    }

    /// Each held record and its size, in ascending order.
    pub fn into_held(self) -> Vec<(RecordId, u64)> {
        let rows = self.entries.into_rows().into_iter().map(|(record, entry)| (record, entry.unpack()));
        let mut held = Vec::from_iter(rows.filter_map(|(record, it)| it.held.then_some((record, it.size))));
        held.shrink_to_fit();
        if !held.is_sorted() {
            held.sort();
        }
        held
    }

    pub fn values(&self) -> impl Iterator<Item = Entry> {
        self.iter().map(|(_, entry)| entry)
    }

    pub fn sorted(&self, test: impl Fn(&Entry) -> bool) -> Vec<RecordId> {
        let mut records = Vec::from_iter(self.iter().filter(|(_, entry)| test(entry)).map(|(id, _)| id));
        records.sort();
        records
    }

    /// As [`Self::sorted`], with no pass if the totals say that it would find none.
    pub fn sorted_if_any(&self, at_most: u32, test: impl Fn(&Entry) -> bool) -> Vec<RecordId> {
        if at_most == 0 { Vec::new() } else { self.sorted(test) }
    }

    /// Leaves out XORs.
    pub fn sorted_samples(&self, test: impl Fn(&Entry) -> bool) -> Vec<SampleId> {
        self.sorted(test).into_iter().filter_map(RecordId::sample).collect()
    }

    /// Absent if the record is not tracked.
    #[inline]
    pub fn update<T>(&mut self, record: RecordId, change: impl FnOnce(&mut Entry) -> T) -> Option<T> {
        Some(self.update_row(self.row_of(record)?, change))
    }

    pub fn update_each(&mut self, test: impl Fn(&Entry) -> bool, change: impl Fn(&mut Entry)) {
        for row in self.entries.rows() {
            if test(&self.at(row)) {
                self.update_row(row, &change);
            }
        }
    }

    /// Inlined, so that the compiler leaves out the sums which this `change` cannot touch.
    #[inline(always)]
    pub fn update_row<T>(&mut self, row: Row, change: impl FnOnce(&mut Entry) -> T) -> T {
        let before = self.at(row);
        let mut after = before;
        let outcome = change(&mut after);
        after.size = after.size.min(PackedEntry::MOST_SIZE);
        self.entries[row] = after.into();
        self.totals.replace(&before, &after);
        if after.held && (!before.held || (before.worth(), before.pinned) != (after.worth(), after.pinned)) {
            if after.worth() == Place::None {
                self.spent.push(self.record_in(row));
            }
            if self.victims.iter().any(Option::is_some) {
                self.list_as_victim(row);
            }
        }
        outcome
    }

    fn list_as_victim(&mut self, row: Row) {
        let (record, entry) = (self.record_in(row), self.at(row));
        for (victims, claim) in self.victims.iter_mut().zip(Claim::ALL) {
            if let Some(victims) = victims {
                victims.push(Class::of(&entry, claim), record);
            }
        }
    }

    /// Lists anew all that is held and of no use.
    pub fn find_spent(&mut self) {
        self.spent = self.sorted(Entry::is_spent);
    }

    pub fn take_newly_spent(&mut self) -> Vec<RecordId> {
        std::mem::take(&mut self.spent)
    }

    /// Counts so many bytes of the least precious records as removed; or none, if `may_take` refuses one of those.
    /// That is told how much has been taken so far.
    pub fn evict(
        &mut self,
        bytes: u64,
        claim: Claim,
        may_take: impl Fn(&Entry, u64) -> bool,
    ) -> Option<Vec<RecordId>> {
        if bytes == 0 {
            return Some(Vec::new());
        }
        let mut victims = self.victims[claim as usize].take().unwrap_or_else(|| {
            let mut victims = Victims::new(self.weights.clone());
            for (record, entry) in self.iter().filter(|(_, entry)| entry.held) {
                victims.push(Class::of(&entry, claim), record);
            }
            victims
        });
        let (mut chosen, mut taken) = (Vec::new(), 0);
        while taken < bytes {
            let Some(victim @ (class, record)) = victims.pop() else { break };
            let entry = self.get(record).expect("a victim is tracked");
            if !entry.held || Class::of(&entry, claim) != class || chosen.last() == Some(&victim) {
                continue;
            }
            if !may_take(&entry, taken) {
                victims.push(class, record);
                break;
            }
            taken += entry.size;
            chosen.push(victim);
        }
        if taken < bytes {
            chosen.drain(..).for_each(|(class, record)| victims.push(class, record));
        }
        self.victims[claim as usize] = Some(victims);
        let chosen: Vec<_> = chosen.into_iter().map(|(_, record)| record).collect();
        for &record in &chosen {
            self.update(record, |entry| entry.held = false);
        }
        (taken >= bytes).then_some(chosen)
    }
}
