//! Samples that other threads write into lent room.

mod common;

use common::{ids, open, put, sample};
use reshuffle_plan::{Cohort, Departure, SampleId};
use reshuffle_store::{BlockingStore, Landed, MemoryDisk, Round, Verified};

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
    store.lend_room();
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
        store.put_landed(sample.unwrap(), COHORT, Round::MIN).unwrap();
    }
    assert_eq!(store.extents_of(SampleId(2)).unwrap()[..], [(1500, 1700)]);
    drop(dropped);
    store.recall_unused_room();
    assert_eq!(store.free_bytes(), 10_000 - 3200);
    store.sync().unwrap();
    assert_eq!(ids(&open(&disk)), [0, 2]);
}

#[test]
fn a_sample_whose_room_was_recalled_cannot_be_put() {
    let (mut store, [lost]) = landed(&MemoryDisk::new(), [1500]);
    put(&mut store, 7, 10_000);
    assert!(store.put_landed(lost.unwrap(), COHORT, Round::MIN).is_err());
    assert!(store.verify(SampleId(7)) && store.free_bytes() == 0);
}

#[test]
fn a_failed_sync_costs_what_had_landed() {
    let disk = MemoryDisk::new();
    let (mut store, [doubtful]) = landed(&disk, [1500]);
    disk.fail_syncs(true);
    assert!(store.sync().is_err());
    assert!(store.put_landed(doubtful.unwrap(), COHORT, Round::MIN).is_err());
    assert!(store.recall_all_room() && store.free_bytes() == 10_000);
}
