//! What a store finds if it is opened on a copy of a disk. Each record is hashed once, when it is first asked about.

use std::collections::BTreeSet;

use reshuffle_plan::{JobId, RecordId};
use reshuffle_store::{MemoryDisk, Round, Snapshot, Store, Verdict, tasks::Source};

pub struct Recovery {
    contents: Snapshot,
    copy: MemoryDisk,
    store: Store,
    unchecked: BTreeSet<RecordId>,
    intact: BTreeSet<RecordId>,
}

impl Recovery {
    pub fn of(contents: Snapshot, job: JobId, worker: &str) -> Self {
        let copy = MemoryDisk::new();
        copy.restore(&contents);
        let store = Store::open(&copy, job, worker, 1).expect("a healthy disk opens");
        let unchecked = store.samples().map(|(record, _)| record).collect();
        Self { contents, copy, store, unchecked, intact: BTreeSet::new() }
    }

    pub fn contents(&self) -> &Snapshot {
        &self.contents
    }

    /// All that the index has, whatever its bytes.
    pub fn into_recorded(self) -> BTreeSet<RecordId> {
        self.unchecked
    }

    pub fn intact(&mut self) -> &BTreeSet<RecordId> {
        self.check(self.unchecked.clone());
        &self.intact
    }

    /// The subset of the records that are missing or damaged.
    pub fn not_intact(&mut self, records: &BTreeSet<RecordId>) -> BTreeSet<RecordId> {
        self.check(records.iter().copied());
        records - &self.intact
    }

    fn check(&mut self, records: impl IntoIterator<Item = RecordId>) {
        let records = Vec::from_iter(records.into_iter().filter(|record| self.unchecked.remove(record)));
        let checked = self.store.begin_check(&records, Source::Device, Round::MIN).run(&self.copy);
        let verdicts = self.store.finish_check(checked).into_iter();
        self.intact.extend(verdicts.filter(|(_, verdict)| *verdict == Verdict::Intact(())).map(|(it, _)| it));
    }
}
