//! Samples that other threads write into lent room.

mod common;

use std::thread;

use common::{ids, open, put, sample};
use reshuffle_plan::{Cohort, Departure, SampleId};
use reshuffle_store::{BlockingStore, Disk, File, FolderDisk, Landed, Landing, MemoryDisk, Round, Verified};

const COHORT: Cohort = Cohort {
    departure: Departure { epochs: 1, ..Cohort::OF_ONE.departure },
    bytes_to_come: 1,
    ..Cohort::OF_ONE
};

/// A store of 10,000 bytes, and what has landed of samples 0, 1 and so on. Each was expected to have up to 2,000.
fn landed<const N: usize>(disk: &MemoryDisk, sizes: [usize; N]) -> (BlockingStore, [Option<Landed>; N]) {
    let mut store = open(disk);
    store.grow_to(10_000).unwrap();
    store.landing().expect((0..N as u64).map(|id| (SampleId(id).into(), COHORT, 2000)));
    store.lend_room(Round::MIN);
    let verified = |(id, size)| {
        let (label, bytes) = sample(id, size);
        Verified::check(label, bytes::Bytes::from(bytes)).unwrap()
    };
    let samples = Vec::from_iter((0..).zip(sizes).map(verified));
    let landed = store.landing().write(disk, &Vec::from_iter(&samples));
    (store, landed.try_into().unwrap())
}

#[test]
fn samples_land_end_to_end_and_are_held_only_once_they_are_put() {
    let disk = MemoryDisk::new();
    let (mut store, [first, too_long, second, dropped]) = landed(&disk, [1500, 2001, 1700, 900]);
    assert!(too_long.is_none() && dropped.is_some() && store.used_bytes() == 0);
    for sample in [first, second] {
        store.put_landed(sample.unwrap(), COHORT).unwrap();
    }
    assert_eq!(store.extents_of(SampleId(2)).unwrap()[..], [(1500, 1700)]);
    drop(dropped);
    store.recall_unused_room();
    assert_eq!(store.free_bytes(), 10_000 - 3200);
    store.sync().unwrap();
    assert_eq!(ids(&open(&disk)), [0, 2]);
}

#[test]
fn a_hash_dates_from_the_landing_however_late_its_sample_is_put() {
    let (mut store, [sample]) = landed(&MemoryDisk::new(), [1500]);
    store.lend_room(Round::MAX);
    store.put_landed(sample.unwrap(), COHORT).unwrap();
    assert_eq!(store.verified_in(SampleId(0)), Some(Round::MIN));
}

#[test]
fn a_sample_whose_room_was_recalled_cannot_be_put() {
    let (mut store, [lost]) = landed(&MemoryDisk::new(), [1500]);
    put(&mut store, 7, 10_000);
    assert!(store.put_landed(lost.unwrap(), COHORT).is_err());
    assert!(store.verify(SampleId(7)) && store.free_bytes() == 0);
}

#[test]
fn a_failed_sync_costs_what_had_landed() {
    let disk = MemoryDisk::new();
    let (mut store, [doubtful]) = landed(&disk, [1500]);
    disk.fail_syncs(true);
    assert!(store.sync().is_err());
    assert!(store.put_landed(doubtful.unwrap(), COHORT).is_err());
    assert!(store.recall_all_room() && store.free_bytes() == 10_000);
}

#[test]
fn the_last_page_is_filled_with_zeros_and_the_next_sample_still_begins_in_it() {
    let disk = MemoryDisk::new();
    disk.write_at(File::Data, 0, &[9; 10_000]).unwrap();
    let mut store = open(&disk);
    store.grow_to(10_000).unwrap();
    store.landing().expect((0..3).map(|id| (SampleId(id).into(), COHORT, 2000)));
    store.lend_room(Round::MIN);
    // The third sample's page reaches beyond the lent room.
    for (id, zeros) in [(0, 1500..4096), (1, 3000..4096), (2, 4500..4500)] {
        let (label, bytes) = sample(id, 1500);
        let verified = Verified::check(label, bytes::Bytes::from(bytes)).unwrap();
        let landed = store.landing().write(&disk, &[&verified]).pop().flatten().unwrap();
        store.put_landed(landed, COHORT).unwrap();
        assert_eq!(store.extents_of(SampleId(id)).unwrap()[..], [(id * 1500, 1500)]);
        let mut file = [0; 10_000];
        disk.read_at(File::Data, 0, &mut file).unwrap();
        assert!(file[zeros.clone()].iter().all(|&it| it == 0) && file[zeros.end..].iter().all(|&it| it == 9));
    }
    assert!(store.recall_all_room() && store.free_bytes() == 10_000 - 4500);
    store.sync().unwrap();
    assert!((0..3).all(|id| store.verify(SampleId(id))));
}

#[test]
fn lanes_that_write_side_by_side_keep_the_pages_that_they_share() {
    const SAMPLES: u64 = 200;
    let size_of = |id: u64| 3000 + (id * id * 7919 % 200_000) as usize;
    for direct_from in [0, u64::MAX] {
        let dir = tempfile::tempdir().unwrap();
        let disk = FolderDisk::open(dir.path()).unwrap().writing_directly_from(direct_from);
        // The store only lends and records the room, so its own disk can be another.
        let mut store = BlockingStore::open(Box::new(MemoryDisk::new()), common::JOB, "w0", 1).unwrap();
        store.grow_to(SAMPLES * 203_000).unwrap();
        disk.set_len(File::Data, SAMPLES * 203_000).unwrap();
        store.landing().expect((0..SAMPLES).map(|id| (SampleId(id).into(), COHORT, 203_000)));
        store.lend_room(Round::MIN);
        let (landing, land) = (store.landing().clone(), |landing: &Landing, id| {
            let (label, bytes) = sample(id, size_of(id));
            let verified = Verified::check(label, bytes::Bytes::from(bytes)).unwrap();
            landing.write(&disk, &[&verified]).pop().flatten().unwrap()
        });
        let landed = thread::scope(|scope| {
            let (landing, land) = (&landing, &land);
            let lane = |first| {
                scope.spawn(move || Vec::from_iter((first..SAMPLES).step_by(4).map(|id| land(landing, id))))
            };
            [0, 1, 2, 3].map(lane).map(|it| it.join().unwrap())
        });
        landed.into_iter().flatten().for_each(|it| store.put_landed(it, COHORT).unwrap());
        for _ in ["as cached", "as the device has it"] {
            for id in 0..SAMPLES {
                let (extents, mut found) = (store.extents_of(SampleId(id)).unwrap(), vec![0; size_of(id)]);
                disk.read_at(File::Data, extents[0].0, &mut found).unwrap();
                assert!(extents.len() == 1 && found == sample(id, size_of(id)).1, "sample {id}");
            }
            disk.sync(File::Data).unwrap();
            disk.drop_cached(File::Data);
        }
    }
}
