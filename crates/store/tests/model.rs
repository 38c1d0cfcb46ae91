//! Random operations, faults and crashes, checked against a model that is a few sets.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use proptest::prelude::*;
use reshuffle_plan::{Cohort, Departure, JobId, SampleId};
use reshuffle_store::{
    BlockingStore, DiskError, File, IndexGrowth, Label, MemoryDisk, Origin, tasks::Synced,
};

const JOB: JobId = JobId([7; 16]);
const SAMPLES: u64 = 24;
const PARTS: usize = 3;

/// Many samples are identical or empty, so that a stale record often points at bytes that still pass.
fn sample(id: u64) -> (Label, Vec<u8>) {
    let size = [0, 1, 40, 40, 40, 97, 300, 1000][id as usize % 8];
    let bytes: Vec<u8> = (0..size).map(|i| ((i * 7 + id / 16) % 251) as u8).collect();
    (Label::of(SampleId(id), vec![id as u8; id as usize * 5], &bytes), bytes)
}

#[derive(Clone, Debug)]
enum Step {
    Put(u64, Cohort),
    Begin(u64),
    /// Picks one of the open drafts.
    WritePart(usize, usize),
    Remove(u64),
    Sync,
    /// Other steps come between a sync and the news of how it ended.
    BeginSync,
    Grow(u64),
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
    let tile = prop_oneof![Just((0, 0)), (1..40u16, 0..3000u32)];
    (0..4u16, prop_oneof![Just(0), 0..3000u64, Just(u64::MAX)], tile).prop_map(
        |(epochs, bytes_to_come, (tile, column_to_come))| Cohort {
            departure: Departure { epochs, part: 0, tile },
            bytes_to_come,
            column_to_come,
        },
    )
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        30 => (0..SAMPLES, prop_oneof![Just(Cohort::OF_ONE), cohort()]).prop_map(|(id, cohort)| Step::Put(id, cohort)),
        3 => (0..SAMPLES).prop_map(Step::Begin),
        10 => (0..8usize, 0..PARTS).prop_map(|(draft, part)| Step::WritePart(draft, part)),
        4 => Just(Step::BeginSync),
        20 => (0..SAMPLES).prop_map(Step::Remove),
        10 => Just(Step::Sync),
        1 => (0..6000u64).prop_map(Step::Grow),
        1 => (0..60_000u64).prop_map(Step::Grow),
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
    store: BlockingStore,
    held: BTreeSet<u64>,
    durable: BTreeSet<u64>,
    /// The bytes that each draft has been given.
    drafts: BTreeMap<u64, BTreeSet<usize>>,
    /// A sync that has run, with the samples that it covers and whether it may have failed.
    syncing: Option<(Synced, BTreeSet<u64>, bool)>,
    /// The most bytes that were wanted at once, or allowed, since the last shrink.
    length_allowed: u64,
    faulty: bool,
}

impl World {
    fn new() -> Self {
        let disk = MemoryDisk::new();
        let store = BlockingStore::open(Box::new(disk.clone()), JOB, "w0", 1).unwrap();
        let (held, durable, drafts) = Default::default();
        Self { disk, store, held, durable, drafts, syncing: None, length_allowed: 0, faulty: false }
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Put(id, cohort) => {
                let (label, bytes) = sample(id);
                self.forget(id);
                self.length_allowed = self.length_allowed.max(self.used_with(id));
                self.store.set_roomy(cohort.column_to_come % 4 > 0);
                match self
                    .store
                    .put_among(cohort, &label, &bytes)
                    .map_err(|error| error.downcast::<DiskError>())
                {
                    Ok(()) => _ = self.held.insert(id),
                    Err(Ok(error)) => self.failed(&error, BTreeSet::from([id])),
                    Err(Err(error)) => assert!(self.faulty, "failed on a healthy disk: {error}"),
                }
            }
            Step::Begin(id) => {
                self.forget(id);
                self.grow(self.used_with(id));
                match self.store.begin_draft(&sample(id).0.into()) {
                    Ok(()) => _ = self.drafts.insert(id, BTreeSet::new()),
                    Err(error) => assert!(self.faulty, "failed on a healthy disk: {error}"),
                }
            }
            Step::WritePart(draft, part) => {
                if let Some(id) = self.drafts.keys().copied().cycle().nth(draft) {
                    self.write_part(id, part);
                }
            }
            Step::Remove(id) => {
                self.store.remove(id);
                self.forget(id);
            }
            Step::Sync => {
                self.begin_sync();
                self.finish_sync();
            }
            Step::BeginSync => self.begin_sync(),
            Step::Grow(bytes) => self.grow(bytes),
            Step::Shrink { slack_bytes } => self.shrink(slack_bytes),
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
        assert_eq!(
            Vec::from_iter(self.store.samples().map(|(id, size)| (id.sample().unwrap().0, size))),
            held
        );
        let used: u64 = self.held.iter().chain(self.drafts.keys()).map(|&id| sample(id).0.size).sum();
        assert_eq!(self.store.used_bytes(), used);
        assert!((0..SAMPLES).all(|id| self.store.is_durable(id) == self.durable.contains(&id)));
        // A failed sync may have harmed the samples that it will list as lost.
        let may_be_harmed = self.syncing.as_ref().is_some_and(|(.., may_have_failed)| *may_have_failed);
        for &id in if may_be_harmed { &self.durable } else { &self.held } {
            let (label, bytes) = sample(id);
            let location = self.store.locate(id).unwrap();
            assert_eq!((location.key, location.hash), (label.key, label.hash));
            assert_eq!(self.disk.read_extents(&location.extents), Some(bytes));
        }
    }

    /// A failure must cost exactly these samples, and the drafts.
    fn failed(&mut self, error: &DiskError, mut lost: BTreeSet<u64>) {
        assert!(self.faulty, "failed on a healthy disk: {error}");
        lost.extend(self.drafts.keys());
        assert_eq!(error.lost, Vec::from_iter(lost));
        error.lost.iter().for_each(|&id| self.forget(id.sample().unwrap().0));
    }

    fn used_with(&self, id: u64) -> u64 {
        let others = self.held.iter().chain(self.drafts.keys()).filter(|&&other| other != id);
        others.chain([&id]).map(|&id| sample(id).0.size).sum()
    }

    fn forget(&mut self, id: u64) {
        self.held.remove(&id);
        self.durable.remove(&id);
        self.drafts.remove(&id);
        if let Some((_, covered, _)) = &mut self.syncing {
            covered.remove(&id);
        }
    }

    fn grow(&mut self, bytes: u64) {
        self.length_allowed = self.length_allowed.max(bytes);
        assert!(self.store.grow_to(bytes).is_ok() || self.faulty);
    }

    fn write_part(&mut self, id: u64, part: usize) {
        let (label, bytes) = sample(id);
        let range = bytes.len() * part / PARTS..bytes.len() * (part + 1) / PARTS;
        self.store
            .put_part(
                &label.clone().into(),
                range.start as u64,
                Bytes::copy_from_slice(&bytes[range.clone()]),
            )
            .unwrap();
        let given = self.drafts.entry(id).or_default();
        given.extend(range);
        if given.len() == bytes.len() {
            self.drafts.remove(&id);
            self.held.insert(id);
        }
        if let Err(error) = self.store.write() {
            self.failed(&error, BTreeSet::from([id]));
        }
    }

    fn begin_sync(&mut self) {
        self.finish_sync();
        self.syncing = Some((self.store.begin_sync().run(&self.disk), self.held.clone(), self.faulty));
    }

    fn finish_sync(&mut self) {
        let Some((synced, covered, may_have_failed)) = self.syncing.take() else { return };
        let is_faulty_now = std::mem::replace(&mut self.faulty, may_have_failed);
        match self.store.finish_sync(synced) {
            Ok(()) => self.durable.extend(covered),
            Err(error) => self.failed(&error, &self.held - &self.durable),
        }
        self.faulty = is_faulty_now;
    }

    fn shrink(&mut self, slack_bytes: u64) {
        self.finish_sync();
        for id in Vec::from_iter(self.drafts.keys().copied()) {
            self.take(Step::Remove(id));
        }
        // A failed sync may have undone a cut, which a store finds out by looking.
        self.grow(0);
        let limit = self.store.used_bytes() + slack_bytes;
        while let Some(step) = self.store.begin_shrink(limit, IndexGrowth::Allowed) {
            match self.store.finish_shrink(step.run(&self.disk)) {
                Ok(damaged) => assert!(damaged.is_empty()),
                Err(error) => return self.failed(&error, &self.held - &self.durable),
            }
            self.durable = self.held.clone();
        }
        assert!(self.disk.take_peak_len(File::Data) <= self.length_allowed);
        // Growth that was never synced cannot come back, but an earlier cut that failed to be can be undone.
        if self.disk.snapshot().data.len() as u64 <= limit {
            self.length_allowed = self.length_allowed.min(limit);
        }
        assert!(self.disk.file_len(File::Data) <= limit);
    }

    fn crash(&mut self, seed: Option<u64>) {
        seed.into_iter().for_each(|seed| self.disk.crash(seed));
        self.heal();
        self.store = BlockingStore::open(Box::new(self.disk.clone()), JOB, "w0", 2).unwrap();
        assert_eq!((self.store.header().identity, self.store.recovery().origin), (1, Origin::Own));
        self.held = self.store.samples().map(|(id, _)| id.sample().unwrap().0).collect();
        assert!(self.held.is_superset(&self.durable), "lost {:?}", &self.durable - &self.held);
        self.durable = self.held.clone();
        self.drafts.clear();
        self.syncing = None;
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
