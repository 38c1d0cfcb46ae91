//! One suite, run on the real disk and on the simulated one.

mod common;

use std::fs;

use bytes::Bytes;
use common::{JOB, OTHER_JOB, ids, put, sample};
use reshuffle_plan::{Cohort, Departure, SampleId};
use reshuffle_store::{
    BlockingStore, Disk, File, FolderDisk, Header, Label, MemoryDisk, OpenError, Origin, Recovery, Rejected,
    Round, Store, Verdict, Verified, tasks::Source,
};

trait Rig: Default {
    fn disk(&self) -> Box<dyn Disk>;
    /// The data file as another process sees it.
    fn data(&self) -> Vec<u8>;
    fn bookkeeping_bytes(&self) -> u64;

    fn open(&self) -> BlockingStore {
        BlockingStore::open(self.disk(), JOB, "w0", 1).unwrap()
    }

    fn read_as_trainer(&self, store: &mut BlockingStore, id: u64) -> Vec<u8> {
        let (location, data) = (store.locate(id).unwrap(), self.data());
        location.extents.iter().flat_map(|&(at, len)| &data[at as usize..][..len as usize]).copied().collect()
    }
}

impl Rig for MemoryDisk {
    fn disk(&self) -> Box<dyn Disk> {
        Box::new(self.clone())
    }

    fn data(&self) -> Vec<u8> {
        self.read_extents(&[(0, self.file_len(File::Data))]).unwrap()
    }

    fn bookkeeping_bytes(&self) -> u64 {
        self.bookkeeping_bytes()
    }
}

struct Folder(tempfile::TempDir);

impl Default for Folder {
    fn default() -> Self {
        Self(tempfile::tempdir().unwrap())
    }
}

impl Rig for Folder {
    fn disk(&self) -> Box<dyn Disk> {
        Box::new(FolderDisk::open(self.0.path()).unwrap())
    }

    fn data(&self) -> Vec<u8> {
        fs::read(self.0.path().join("reshuffle.data")).unwrap()
    }

    fn bookkeeping_bytes(&self) -> u64 {
        let files = fs::read_dir(&self.0).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len());
        files.sum::<u64>() - self.data().len() as u64
    }
}

macro_rules! on_both_disks {
    ($($test:ident),* $(,)?) => {
        mod memory { $(#[test] fn $test() { super::$test(super::MemoryDisk::default()) })* }
        mod folder { $(#[test] fn $test() { super::$test(super::Folder::default()) })* }
    };
}

on_both_disks!(
    odd_samples_come_back_and_removed_ones_do_not,
    bad_input_stores_nothing,
    holes_are_filled_before_the_file_grows,
    spare_room_keeps_a_sample_whole,
    a_sample_is_in_the_file_once_it_is_written,
    a_reopened_store_has_verified_nothing,
    a_sync_covers_only_what_was_written_before_it_began,
    what_is_read_of_a_removed_copy_counts_for_nothing,
    cohorts_that_arrive_mixed_lie_apart,
    parts_come_in_any_order,
    a_draft_is_judged_by_what_is_on_disk,
    another_job_is_refused_and_another_worker_adopted,
    shrinking_a_full_store_keeps_every_sample,
    tiny_samples_stay_within_the_bookkeeping_allowance,
);

fn odd_samples_come_back_and_removed_ones_do_not(rig: impl Rig) {
    let samples = [
        (Label::of(SampleId(0), "", b""), &b""[..]),
        (Label::of(SampleId(1), [0; 4096], b"twin"), b"twin"),
        (Label::of(SampleId(16_000_000_000), b"\xff/../\n", b"twin"), b"twin"),
    ];
    let mut store = rig.open();
    assert_eq!(store.recovery(), Recovery { origin: Origin::Empty, kept: 0, dropped: 0 });
    put(&mut store, 2, 10);
    samples.iter().for_each(|(label, bytes)| store.put(label, bytes).unwrap());
    store.sync().unwrap();
    store.remove(2);
    store.sync().unwrap();
    drop(store);

    let mut store = rig.open();
    assert_eq!(store.recovery(), Recovery { origin: Origin::Own, kept: 3, dropped: 0 });
    assert_eq!((store.used_bytes(), store.size_of(2), store.locate(2)), (8, None, None));
    for (label, bytes) in samples {
        let location = store.locate(label.sample).unwrap();
        assert_eq!((location.key, location.hash), (label.key, label.hash));
        assert_eq!(rig.read_as_trainer(&mut store, label.sample.0), bytes);
    }
}

fn bad_input_stores_nothing(rig: impl Rig) {
    let mut store = rig.open();
    let (label, bytes) = sample(0, 100);
    let check =
        |label: &Label, bytes: &[u8]| Verified::check(label.clone(), Bytes::copy_from_slice(bytes)).ok();
    assert!(check(&label, &sample(1, 100).1).is_none());
    assert!(check(&Label { size: 99, ..label.clone() }, &bytes).is_none());
    let verified = check(&label, &bytes).unwrap();
    assert_eq!(Store::put(&mut store, verified, Cohort::OF_ONE, Round::MIN), Err(Rejected::NoRoom));
    assert!(store.put(&Label { key: vec![0; 4097], ..label.clone() }, &bytes).is_err());
    assert_eq!(store.begin_draft(&Label { size: u64::MAX, ..label.clone() }.into()), Err(Rejected::NoRoom));
    assert_eq!(store.put_part(&label.clone().into(), 0, bytes.clone().into()), Err(Rejected::ForeignPart));
    store.begin_draft(&label.clone().into()).unwrap();
    for offset in [1, u64::MAX] {
        assert_eq!(
            store.put_part(&label.clone().into(), offset, bytes.clone().into()),
            Err(Rejected::ForeignPart)
        );
    }
    store.remove(0);
    store.sync().unwrap();
    assert_eq!((ids(&store), store.used_bytes(), rig.data()), (vec![], 0, vec![0; 100]));
}

/// Ten samples of 100 bytes, of which the even ones have left holes.
fn with_holes(rig: &impl Rig) -> BlockingStore {
    let mut store = rig.open();
    (0..10).for_each(|id| put(&mut store, id, 100));
    (0..10).step_by(2).for_each(|id| store.remove(id));
    store
}

fn holes_are_filled_before_the_file_grows(rig: impl Rig) {
    let mut store = with_holes(&rig);
    put(&mut store, 10, 450);
    assert_eq!(rig.data().len(), 1000);
    put(&mut store, 11, 51);
    assert_eq!(rig.data().len(), 1001);
    assert_eq!(rig.read_as_trainer(&mut store, 10), sample(10, 450).1);
    let mut middle = [0; 300];
    let read = store.begin_read(10.into(), 450).unwrap();
    read.run(store.disk(), 70, &mut middle).unwrap();
    assert_eq!(middle, sample(10, 450).1[70..370]);
    assert!(read.run(store.disk(), 151, &mut middle).is_err());
}

fn spare_room_keeps_a_sample_whole(rig: impl Rig) {
    let mut store = with_holes(&rig);
    store.grow_to(1300).unwrap();
    put(&mut store, 10, 200);
    put(&mut store, 11, 200);
    let extents = [10, 11].map(|id| store.locate(id).unwrap().extents.len());
    assert_eq!((extents, rig.data().len()), ([1, 2], 1300));
}

fn a_sample_is_in_the_file_once_it_is_written(rig: impl Rig) {
    let mut store = rig.open();
    store.grow_to(1 << 20).unwrap();
    for id in 0..20 {
        put(&mut store, id, 100);
        assert_eq!(rig.read_as_trainer(&mut store, id), sample(id, 100).1);
    }
}

fn a_reopened_store_has_verified_nothing(rig: impl Rig) {
    let mut store = rig.open();
    put(&mut store, 0, 100);
    drop(store);
    let disk = rig.disk();
    let mut store = Store::open(&*disk, JOB, "w0", 1).unwrap();
    assert_eq!((store.is_durable(0), store.verified_in(0)), (true, None));
    let checked = store.begin_check(&[0.into()], Source::Device, Round::MAX).run(&*disk);
    assert_eq!(store.finish_check(checked), [(0.into(), Verdict::Intact(()))]);
    assert_eq!(store.verified_in(0), Some(Round::MAX));
}

fn a_sync_covers_only_what_was_written_before_it_began(rig: impl Rig) {
    let mut store = rig.open();
    put(&mut store, 0, 100);
    let sync = store.begin_sync();
    put(&mut store, 1, 100);
    let synced = sync.run(store.disk());
    store.finish_sync(synced).unwrap();
    assert_eq!([0, 1].map(|id| store.is_durable(id)), [true, false]);
}

fn what_is_read_of_a_removed_copy_counts_for_nothing(rig: impl Rig) {
    let mut store = rig.open();
    put(&mut store, 0, 100);
    let check = store.begin_check(&[0.into()], Source::Device, Round::MAX);
    store.remove(0);
    put(&mut store, 1, 100);
    put(&mut store, 0, 100);
    let checked = check.run(store.disk());
    assert_eq!(store.finish_check(checked), [(0.into(), Verdict::Outdated)]);
    assert_eq!((ids(&store), store.verified_in(0)), (vec![0, 1], Some(Round::MIN)));
}

fn cohorts_that_arrive_mixed_lie_apart(rig: impl Rig) {
    let mut store = rig.open();
    store.grow_to(1 << 20).unwrap();
    for id in 0..30 {
        let departure = Departure { epochs: id as u16 % 3, part: 0, tile: 0 };
        let (cohort, (label, bytes)) =
            (Cohort { departure, bytes_to_come: (9 - id / 3) * 100, ..Cohort::OF_ONE }, sample(id, 100));
        store.put_among(cohort, &label, &bytes).unwrap();
        assert_eq!(store.used_bytes(), (id + 1) * 100);
    }
    store.sync().unwrap();
    let by_cohort = (0..3).flat_map(|first| (first..30).step_by(3));
    assert_eq!(rig.data()[..3000], by_cohort.flat_map(|id| sample(id, 100).1).collect::<Vec<_>>());
}

fn parts_come_in_any_order(rig: impl Rig) {
    const PART: usize = 300_000;
    let mut store = with_holes(&rig);
    for (id, order) in [(20, &[0, 1, 2, 3][..]), (21, &[3, 1, 0, 2]), (22, &[0, 1, 0, 3, 3, 2])] {
        let (label, bytes) = sample(id, 3 * PART + 17);
        let used_before = store.used_bytes();
        store.grow_to(used_before + label.size).unwrap();
        store.begin_draft(&label.clone().into()).unwrap();
        assert_eq!((store.used_bytes(), store.size_of(id)), (used_before + label.size, None));
        for &part in order {
            let bytes = Bytes::copy_from_slice(bytes.chunks(PART).nth(part).unwrap());
            store.put_part(&label.clone().into(), (part * PART) as u64, bytes).unwrap();
            store.write().unwrap();
        }
        assert_eq!(store.verified_in(id), None);
        assert!(store.verify(id));
        assert_eq!(rig.read_as_trainer(&mut store, id), bytes);
    }
}

fn a_draft_is_judged_by_what_is_on_disk(rig: impl Rig) {
    let mut store = rig.open();
    let (label, bytes) = sample(0, 100);
    store.grow_to(100).unwrap();
    store.begin_draft(&label.clone().into()).unwrap();
    for (offset, part) in [(0, &bytes[..99]), (50, b"overwritten"), (99, &bytes[99..])] {
        store.put_part(&label.clone().into(), offset, Bytes::copy_from_slice(part)).unwrap();
    }
    store.write().unwrap();
    assert!(!store.verify(0));
    assert_eq!(store.used_bytes(), 0);
}

fn another_job_is_refused_and_another_worker_adopted(rig: impl Rig) {
    assert_eq!(Header::read(&*rig.disk()).unwrap(), None);
    let mut store = rig.open();
    put(&mut store, 0, 100);
    let header = Header { worker_record: b"released 3".into(), ..store.header().clone() };
    header.write(store.disk()).unwrap();
    store.sync().unwrap();
    drop(store);

    assert!(matches!(BlockingStore::open(rig.disk(), OTHER_JOB, "w0", 2), Err(OpenError::OtherJob)));
    assert_eq!(Header::read(&*rig.disk()).unwrap(), Some(header));
    for (worker, fresh, identity, origin) in [
        ("w0", 3, 1, Origin::Own),
        ("w1", 4, 4, Origin::OtherWorker),
        ("w1", 5, 4, Origin::Own),
        ("w0", 6, 6, Origin::OtherWorker),
    ] {
        let store = BlockingStore::open(rig.disk(), JOB, worker, fresh).unwrap();
        assert_eq!((store.header().identity, store.recovery().origin), (identity, origin));
        assert_eq!((&store.header().worker_record[..], ids(&store)), (&b"released 3"[..], vec![0]));
    }
}

fn shrinking_a_full_store_keeps_every_sample(rig: impl Rig) {
    let mut store = with_holes(&rig);
    put(&mut store, 10, 700_000);
    put(&mut store, 11, 600_000);
    store.remove(10);
    store.shrink_to(600_500).unwrap();
    assert_eq!(rig.data().len(), 600_500);
    store.sync().unwrap();
    drop(store);
    assert_eq!(rig.open().recovery(), Recovery { origin: Origin::Own, kept: 6, dropped: 0 });
}

fn tiny_samples_stay_within_the_bookkeeping_allowance(rig: impl Rig) {
    const SLICE: u64 = 10_000;
    let allowance = |samples: u64| 128 * samples + (256 << 10);
    let mut store = rig.open();
    for id in 0..5 * SLICE {
        if let Some(old) = id.checked_sub(3 * SLICE) {
            store.remove(old - old % SLICE + old * 7919 % SLICE);
        }
        put(&mut store, id, 64);
        if id % 2500 == 0 {
            store.sync().unwrap();
            assert!(rig.bookkeeping_bytes() <= allowance(id.min(3 * SLICE)));
        }
    }
    assert_eq!(rig.data().len(), 3 * SLICE as usize * 64);

    ids(&store).into_iter().filter(|id| id % 6 != 0).for_each(|id| store.remove(id));
    let kept = ids(&store);
    let used_bytes = store.used_bytes();
    store.shrink_to(used_bytes).unwrap();
    assert!(rig.bookkeeping_bytes() <= allowance(kept.len() as u64));
    store.sync().unwrap();
    drop(store);
    assert_eq!(ids(&rig.open()), kept);
}

#[test]
fn a_cohort_leaves_few_holes_in_a_large_index() {
    const SAMPLES: u64 = 40_000;
    let disk = MemoryDisk::new();
    let mut store = disk.open();
    for id in 0..SAMPLES {
        let (departure, (label, bytes)) =
            (Departure { epochs: 1, part: id as u8 % 4, tile: 0 }, sample(id, 8));
        store.put_among(Cohort { departure, bytes_to_come: 8, ..Cohort::OF_ONE }, &label, &bytes).unwrap();
    }
    store.remove_all(&Vec::from_iter((0..SAMPLES).step_by(4).map(Into::into)));
    store.sync().unwrap();
    let index = disk.snapshot().index;
    let holes = index.split(|&byte| byte != 0).filter(|zeros| zeros.len() > 32).count();
    assert!(holes < SAMPLES as usize / 20, "{holes} holes");
}
