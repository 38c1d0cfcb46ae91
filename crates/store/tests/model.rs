//! Random operations, faults and crashes, checked against a model that is a few sets.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use reshuffle_plan::{Cohort, Departure, JobId, SampleId};
use reshuffle_store::{File, Label, MemoryDisk, Origin, Store};

const JOB: JobId = JobId([7; 16]);
const SAMPLES: SampleId = 24;
const PARTS: usize = 3;

/// Many samples are identical or empty, so that a stale record often points at bytes that still pass.
fn sample(id: SampleId) -> (Label, Vec<u8>) {
    let size = [0, 1, 40, 40, 40, 97, 300, 1000][id as usize % 8];
    let bytes: Vec<u8> = (0..size).map(|i| ((i * 7 + id / 16) % 251) as u8).collect();
    (Label::of(id, vec![id as u8; id as usize * 5], &bytes), bytes)
}

#[derive(Clone, Debug)]
enum Step {
    Put(SampleId, Cohort),
    Begin(SampleId),
    /// Each of these picks one of the open drafts.
    WritePart(usize, usize),
    Finish(usize),
    Remove(SampleId),
    Sync,
    AllowGrowth(u64),
    Shrink {
        slack_bytes: u64,
    },
    /// With no seed the process is killed but the power stays on.
    Crash(Option<u64>),
    FailWrites,
    FailSyncs,
    Fill {
        room_bytes: u64,
    },
    DieAfter(u64),
    Heal,
}

/// What is said to be coming has nothing to do with what comes.
fn cohort() -> impl Strategy<Value = Cohort> {
    (0..4u16, prop_oneof![Just(0), 0..3000u64, Just(u64::MAX)]).prop_map(|(epochs, bytes_to_come)| Cohort {
        departure: Departure { epochs, part: 0 },
        bytes_to_come,
    })
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        30 => (0..SAMPLES, prop_oneof![Just(Cohort::OF_ONE), cohort()]).prop_map(|(id, cohort)| Step::Put(id, cohort)),
        3 => (0..SAMPLES).prop_map(Step::Begin),
        10 => (0..8usize, 0..PARTS).prop_map(|(draft, part)| Step::WritePart(draft, part)),
        3 => (0..8usize).prop_map(Step::Finish),
        20 => (0..SAMPLES).prop_map(Step::Remove),
        10 => Just(Step::Sync),
        1 => (0..6000u64).prop_map(Step::AllowGrowth),
        1 => (0..60_000u64).prop_map(Step::AllowGrowth),
        8 => prop_oneof![Just(0), 0..200u64].prop_map(|slack_bytes| Step::Shrink { slack_bytes }),
        5 => any::<Option<u64>>().prop_map(Step::Crash),
        1 => Just(Step::FailWrites),
        2 => Just(Step::FailSyncs),
        1 => (0..500u64).prop_map(|room_bytes| Step::Fill { room_bytes }),
        2 => (0..12u64).prop_map(Step::DieAfter),
        8 => Just(Step::Heal),
    ]
}

struct World {
    disk: MemoryDisk,
    store: Store,
    held: BTreeSet<SampleId>,
    durable: BTreeSet<SampleId>,
    /// The parts that each draft has been given.
    drafts: BTreeMap<SampleId, BTreeSet<usize>>,
    /// The most bytes that were wanted at once, or allowed, since the last shrink.
    length_allowed: u64,
    faulty: bool,
    /// A shrink failed, so the next sync may fail even on a healed disk.
    sync_may_fail: bool,
}

impl World {
    fn new() -> Self {
        let disk = MemoryDisk::new();
        let store = Store::open(Box::new(disk.clone()), JOB, "w0", 1).unwrap();
        let (held, durable, drafts) = Default::default();
        Self { disk, store, held, durable, drafts, length_allowed: 0, faulty: false, sync_may_fail: false }
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Put(id, cohort) => {
                let (label, bytes) = sample(id);
                self.drafts.remove(&id);
                self.length_allowed = self.length_allowed.max(self.used_with(id));
                let was_intact = self.store.verify(id);
                if self.passed(|store| store.put_among(cohort, &label, &bytes)) {
                    self.held.insert(id);
                } else if !self.durable.contains(&id) && self.store.size_of(id).is_none() {
                    // The put found a copy that a failed sync had harmed, and could not replace it.
                    assert!(!self.held.remove(&id) || (self.sync_may_fail && !was_intact));
                }
            }
            Step::Begin(id) => {
                self.length_allowed = self.length_allowed.max(self.used_with(id));
                self.store.begin(&sample(id).0).unwrap();
                self.forget(id);
                self.drafts.insert(id, BTreeSet::new());
            }
            Step::WritePart(draft, part) => {
                self.pick_draft(draft).into_iter().for_each(|id| self.write_part(id, part));
            }
            Step::Finish(draft) => self.pick_draft(draft).into_iter().for_each(|id| self.finish(id)),
            Step::Remove(id) => {
                self.store.remove(id);
                self.forget(id);
            }
            Step::Sync => self.sync(),
            Step::AllowGrowth(bytes) => {
                self.store.allow_growth_to(bytes);
                self.length_allowed = self.length_allowed.max(bytes);
            }
            Step::Shrink { slack_bytes } => {
                let limit = self.store.used_bytes() + slack_bytes;
                let passed = self.passed(|store| store.shrink_to(limit));
                assert!(self.disk.take_peak_len(File::Data) <= self.length_allowed);
                if passed {
                    self.length_allowed = self.length_allowed.min(limit);
                }
                self.sync_may_fail |= !passed;
            }
            Step::Crash(seed) => self.crash(seed),
            Step::FailWrites => self.inject(|disk| disk.fail_writes(true)),
            Step::FailSyncs => self.inject(|disk| disk.fail_syncs(true)),
            Step::Fill { room_bytes } => {
                let taken = self.disk.file_len(File::Data) + self.disk.bookkeeping_bytes();
                self.inject(|disk| disk.set_capacity(Some(taken + room_bytes)));
            }
            Step::DieAfter(operations) => self.inject(|disk| disk.die_after(operations)),
            Step::Heal => self.heal(),
        }
        self.check();
    }

    fn check(&mut self) {
        assert!(self.disk.take_peak_len(File::Data) <= self.length_allowed);
        let held: Vec<_> = self.held.iter().map(|&id| (id, sample(id).0.size)).collect();
        assert_eq!(self.store.samples().collect::<Vec<_>>(), held);
        let used: u64 = self.held.iter().chain(self.drafts.keys()).map(|&id| sample(id).0.size).sum();
        assert_eq!(self.store.used_bytes(), used);
        let ids = Vec::from_iter((0..SAMPLES).rev());
        let one_by_one: Vec<_> = ids.iter().map(|&id| self.store.locate(id).ok().flatten()).collect();
        assert_eq!(self.store.locate_all(&ids), one_by_one);
        // A failed sync inside a shrink may have harmed samples that the next sync will list as lost.
        for &id in if self.sync_may_fail { &self.durable } else { &self.held } {
            let (label, bytes) = sample(id);
            let location = self.store.locate(id).unwrap().unwrap();
            assert_eq!((location.key, location.hash), (label.key, label.hash));
            assert_eq!(self.disk.read_extents(&location.extents), Some(bytes));
        }
    }

    fn passed<E: std::fmt::Debug>(&mut self, call: impl FnOnce(&mut Store) -> Result<(), E>) -> bool {
        let outcome = call(&mut self.store);
        assert!(
            outcome.is_ok() || self.faulty || self.sync_may_fail,
            "failed on a healthy disk: {outcome:?}"
        );
        outcome.is_ok()
    }

    fn used_with(&self, id: SampleId) -> u64 {
        let others = self.held.iter().chain(self.drafts.keys()).filter(|&&other| other != id);
        others.chain([&id]).map(|&id| sample(id).0.size).sum()
    }

    fn forget(&mut self, id: SampleId) {
        self.held.remove(&id);
        self.durable.remove(&id);
        self.drafts.remove(&id);
    }

    fn pick_draft(&self, index: usize) -> Option<SampleId> {
        self.drafts.keys().copied().cycle().nth(index)
    }

    fn write_part(&mut self, id: SampleId, part: usize) {
        let (_, bytes) = sample(id);
        let (start, end) = (bytes.len() * part / PARTS, bytes.len() * (part + 1) / PARTS);
        if self.passed(|store| store.write_part(id, start as u64, &bytes[start..end])) {
            self.drafts.entry(id).or_default().insert(part);
        } else {
            self.drafts.remove(&id);
        }
    }

    fn finish(&mut self, id: SampleId) {
        for part in 0..PARTS {
            if self.drafts.get(&id).is_some_and(|parts| !parts.contains(&part)) {
                self.write_part(id, part);
            }
        }
        if self.drafts.remove(&id).is_some() && self.passed(|store| store.finish(id)) {
            self.held.insert(id);
        }
    }

    fn sync(&mut self) {
        if let Err(error) = self.store.sync() {
            assert!(self.faulty || self.sync_may_fail, "failed on a healthy disk: {error}");
            let mut lost = &self.held - &self.durable;
            lost.extend(self.drafts.keys());
            assert_eq!(error.lost, Vec::from_iter(lost));
            error.lost.into_iter().for_each(|id| self.forget(id));
        }
        self.durable = self.held.clone();
        self.sync_may_fail = false;
    }

    fn crash(&mut self, seed: Option<u64>) {
        seed.into_iter().for_each(|seed| self.disk.crash(seed));
        self.heal();
        self.store = Store::open(Box::new(self.disk.clone()), JOB, "w0", 2).unwrap();
        assert_eq!((self.store.identity(), self.store.recovery().origin), (1, Origin::Own));
        self.held = self.store.samples().map(|(id, _)| id).collect();
        assert!(self.held.is_superset(&self.durable), "lost {:?}", &self.durable - &self.held);
        self.durable = self.held.clone();
        self.drafts.clear();
        self.sync_may_fail = false;
    }

    fn inject(&mut self, fault: impl FnOnce(&MemoryDisk)) {
        fault(&self.disk);
        self.faulty = true;
    }

    fn heal(&mut self) {
        self.disk.fail_writes(false);
        self.disk.fail_syncs(false);
        self.disk.set_capacity(None);
        self.disk.die_after(u64::MAX);
        self.faulty = false;
    }
}

proptest! {
    #[test]
    fn the_store_does_what_the_model_does(steps in prop::collection::vec(step(), 0..300), seed: u64) {
        let mut world = World::new();
        steps.into_iter().for_each(|step| world.take(step));
        world.take(Step::Crash(Some(seed)));
    }
}
