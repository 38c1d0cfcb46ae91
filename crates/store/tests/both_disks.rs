//! One suite, run on the real disk and on the simulated one.

mod common;

use std::{fs, io::ErrorKind};

use common::{JOB, OTHER_JOB, ids, put, sample};
use reshuffle_plan::{Cohort, Departure};
use reshuffle_store::{
    Disk, File, FolderDisk, Label, MemoryDisk, OpenError, Origin, PutError, Recovery, Store,
};

trait Rig: Default {
    fn disk(&self) -> Box<dyn Disk>;
    /// The data file as another process sees it.
    fn data(&self) -> Vec<u8>;
    fn bookkeeping_bytes(&self) -> u64;

    fn open(&self) -> Store {
        Store::open(self.disk(), JOB, "w0", 1).unwrap()
    }

    fn read_as_trainer(&self, store: &mut Store, id: u32) -> Vec<u8> {
        let (location, data) = (store.locate(id).unwrap().unwrap(), self.data());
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
    allowed_growth_keeps_a_sample_whole,
    tiny_samples_grow_the_file_in_few_steps,
    a_sample_is_in_the_file_once_it_is_located,
    cohorts_that_arrive_mixed_lie_apart,
    parts_come_in_any_order,
    a_draft_is_judged_by_what_is_on_disk,
    another_job_is_refused_and_another_worker_adopted,
    shrinking_a_full_store_keeps_every_sample,
    tiny_samples_stay_within_the_bookkeeping_allowance,
);

fn odd_samples_come_back_and_removed_ones_do_not(rig: impl Rig) {
    let samples = [
        (Label::of(0, "", b""), &b""[..]),
        (Label::of(1, [0; 4096], b"twin"), b"twin"),
        (Label::of(u32::MAX, b"\xff/../\n", b"twin"), b"twin"),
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
    assert_eq!((store.used_bytes(), store.size_of(2), store.locate(2).unwrap()), (8, None, None));
    for (label, bytes) in samples {
        let location = store.locate(label.sample).unwrap().unwrap();
        assert_eq!((location.key, location.hash), (label.key, label.hash));
        assert_eq!(rig.read_as_trainer(&mut store, label.sample), bytes);
    }
}

fn bad_input_stores_nothing(rig: impl Rig) {
    let mut store = rig.open();
    let (label, bytes) = sample(0, 100);
    assert!(matches!(store.put(&label, &sample(1, 100).1), Err(PutError::WrongHash)));
    assert!(matches!(store.put(&Label { size: 99, ..label.clone() }, &bytes), Err(PutError::WrongHash)));
    assert!(store.put(&Label { key: vec![0; 4097], ..label.clone() }, &bytes).is_err());
    assert!(store.begin(&Label { size: u64::MAX, ..label.clone() }).is_err());
    assert_eq!(store.write_part(0, 0, &bytes).unwrap_err().kind(), ErrorKind::NotFound);
    store.begin(&label).unwrap();
    assert_eq!(store.write_part(0, 1, &bytes).unwrap_err().kind(), ErrorKind::InvalidInput);
    assert_eq!(store.write_part(0, u64::MAX, &bytes).unwrap_err().kind(), ErrorKind::InvalidInput);
    assert!(matches!(store.finish(0), Err(PutError::WrongHash)));
    assert_eq!((ids(&store), store.used_bytes(), rig.data()), (vec![], 0, vec![]));
}

/// Ten samples of 100 bytes, of which the even ones have left holes.
fn with_holes(rig: &impl Rig) -> Store {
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
    store.read_at(10, 70, &mut middle).unwrap();
    assert_eq!(middle, sample(10, 450).1[70..370]);
    assert!(store.read_at(10, 151, &mut middle).is_err());
}

fn allowed_growth_keeps_a_sample_whole(rig: impl Rig) {
    let mut store = with_holes(&rig);
    store.allow_growth_to(1300);
    put(&mut store, 10, 200);
    put(&mut store, 11, 200);
    let extents = [10, 11].map(|id| store.locate(id).unwrap().unwrap().extents.len());
    assert_eq!((extents, rig.data().len()), ([1, 2], 1200));
}

fn tiny_samples_grow_the_file_in_few_steps(rig: impl Rig) {
    let mut store = rig.open();
    store.allow_growth_to(64_000);
    let mut lens = Vec::new();
    for id in 0..1000 {
        put(&mut store, id, 64);
        lens.push(rig.data().len());
    }
    lens.dedup();
    assert!(lens.len() < 100 && lens.last() == Some(&64_000), "{lens:?}");
}

fn a_sample_is_in_the_file_once_it_is_located(rig: impl Rig) {
    let mut store = rig.open();
    store.allow_growth_to(1 << 20);
    for id in (0..20).step_by(2) {
        put(&mut store, id, 100);
        assert_eq!(rig.read_as_trainer(&mut store, id), sample(id, 100).1);
        put(&mut store, id + 1, 100);
        let (offset, _) = store.locate_all(&[id + 1]).remove(0).unwrap().extents[0];
        assert_eq!(rig.data()[offset as usize..][..100], sample(id + 1, 100).1);
    }
}

fn cohorts_that_arrive_mixed_lie_apart(rig: impl Rig) {
    let mut store = rig.open();
    store.allow_growth_to(1 << 20);
    for id in 0..30 {
        let departure = Departure { epochs: id as u16 % 3, part: 0 };
        let (cohort, (label, bytes)) =
            (Cohort { departure, bytes_to_come: u64::from(9 - id / 3) * 100 }, sample(id, 100));
        store.put_among(cohort, &label, &bytes).unwrap();
        assert_eq!(store.used_bytes(), u64::from(id + 1) * 100);
    }
    store.sync().unwrap();
    let by_cohort = (0..3).flat_map(|first| (first..30).step_by(3));
    assert_eq!(rig.data(), by_cohort.flat_map(|id| sample(id, 100).1).collect::<Vec<_>>());
}

fn parts_come_in_any_order(rig: impl Rig) {
    const PART: usize = 300_000;
    let mut store = with_holes(&rig);
    for (id, order) in [(20, &[0, 1, 2, 3][..]), (21, &[3, 1, 0, 2]), (22, &[0, 1, 0, 2, 3, 3])] {
        let (label, bytes) = sample(id, 3 * PART + 17);
        let used_before = store.used_bytes();
        store.begin(&label).unwrap();
        assert_eq!((store.used_bytes(), store.size_of(id)), (used_before + label.size, None));
        for &part in order {
            store.write_part(id, (part * PART) as u64, bytes.chunks(PART).nth(part).unwrap()).unwrap();
        }
        store.finish(id).unwrap();
        assert!(store.verify(id));
        assert_eq!(rig.read_as_trainer(&mut store, id), bytes);
    }
}

fn a_draft_is_judged_by_what_is_on_disk(rig: impl Rig) {
    let mut store = rig.open();
    let (label, bytes) = sample(0, 100);
    store.begin(&label).unwrap();
    store.write_part(0, 0, &bytes).unwrap();
    store.write_part(0, 50, b"overwritten").unwrap();
    assert!(matches!(store.finish(0), Err(PutError::WrongHash)));
    assert_eq!(store.used_bytes(), 0);
}

fn another_job_is_refused_and_another_worker_adopted(rig: impl Rig) {
    assert_eq!(Store::peek_note(&mut *rig.disk()).unwrap(), None);
    let mut store = rig.open();
    put(&mut store, 0, 100);
    store.set_note(b"released 3").unwrap();
    store.sync().unwrap();
    drop(store);

    assert!(matches!(Store::open(rig.disk(), OTHER_JOB, "w0", 2), Err(OpenError::OtherJob)));
    assert_eq!(Store::peek_note(&mut *rig.disk()).unwrap(), Some((JOB, b"released 3".to_vec())));
    for (worker, fresh, identity, origin) in [
        ("w0", 3, 1, Origin::Own),
        ("w1", 4, 4, Origin::OtherWorker),
        ("w1", 5, 4, Origin::Own),
        ("w0", 6, 6, Origin::OtherWorker),
    ] {
        let store = Store::open(rig.disk(), JOB, worker, fresh).unwrap();
        assert_eq!((store.identity(), store.recovery().origin), (identity, origin));
        assert_eq!((store.note(), ids(&store)), (&b"released 3"[..], vec![0]));
    }
}

fn shrinking_a_full_store_keeps_every_sample(rig: impl Rig) {
    let mut store = with_holes(&rig);
    put(&mut store, 10, 700_000);
    put(&mut store, 11, 600_000);
    store.remove(10);
    assert_eq!(store.shrink_to(600_499).unwrap_err().kind(), ErrorKind::InvalidInput);
    store.shrink_to(600_500).unwrap();
    assert_eq!(rig.data().len(), 600_500);
    store.sync().unwrap();
    drop(store);
    assert_eq!(rig.open().recovery(), Recovery { origin: Origin::Own, kept: 6, dropped: 0 });
}

fn tiny_samples_stay_within_the_bookkeeping_allowance(rig: impl Rig) {
    const SLICE: u32 = 10_000;
    let allowance = |samples: u32| 128 * u64::from(samples) + (256 << 10);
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
    store.shrink_to(store.used_bytes()).unwrap();
    assert!(rig.bookkeeping_bytes() <= allowance(kept.len() as u32));
    store.sync().unwrap();
    drop(store);
    assert_eq!(ids(&rig.open()), kept);
}

#[test]
fn a_cohort_leaves_few_holes_in_a_large_index() {
    const SAMPLES: u32 = 40_000;
    let disk = MemoryDisk::new();
    let mut store = disk.open();
    for id in 0..SAMPLES {
        let (departure, (label, bytes)) = (Departure { epochs: 1, part: id as u8 % 4 }, sample(id, 8));
        store.put_among(Cohort { departure, bytes_to_come: 8 }, &label, &bytes).unwrap();
    }
    store.remove_all(&Vec::from_iter((0..SAMPLES).step_by(4)));
    store.sync().unwrap();
    let index = disk.snapshot().index;
    let holes = index.split(|&byte| byte != 0).filter(|zeros| zeros.len() > 32).count();
    assert!(holes < SAMPLES as usize / 20, "{holes} holes");
}
