//! A repack heals cuts, and costs no sample wherever it stops.

mod common;

use common::{ids, open, put};
use reshuffle_store::{BlockingStore, File, MemoryDisk};

const SAMPLES: u64 = 150;
const BYTES: u64 = 60_000;

/// Each sample has taken the room of others, over and over. A tenth of the file is free.
fn cut_up() -> MemoryDisk {
    let disk = MemoryDisk::new();
    let mut store = open(&disk);
    store.grow_to(BYTES).unwrap();
    for id in 0..10 * SAMPLES {
        let size = 1 + id.pow(2) * 7919 % 701;
        while store.used_bytes() + size > BYTES
            || (id + 1 == 10 * SAMPLES && store.used_bytes() > BYTES * 9 / 10)
        {
            let held = ids(&store);
            store.remove(held[id as usize * 31 % held.len()]);
        }
        put(&mut store, id, size as usize);
    }
    store.sync().unwrap();
    assert!(store.mean_extents() >= 3);
    disk
}

/// Returns whether the pass came to its end.
fn repack(store: &mut BlockingStore) -> bool {
    let mut pass = store.begin_repack(|_| true);
    while let Some(step) = store.next_repack_step(&mut pass) {
        let shrunk = step.run(store.disk());
        if store.finish_shrink(shrunk).is_err() {
            return false;
        }
    }
    true
}

#[test]
fn a_repack_needs_no_longer_file() {
    let disk = cut_up();
    let mut store = open(&disk);
    let held = ids(&store);
    assert!(repack(&mut store) && !store.has_a_cut_in(3));
    assert_eq!((disk.take_peak_len(File::Data), ids(&open(&disk))), (BYTES, held));
}

#[test]
fn a_repack_loses_nothing_to_a_failing_disk_a_kill_or_a_power_cut() {
    let (disk, before) = (MemoryDisk::new(), cut_up().snapshot());
    for operations in (0..).map(|nth| nth * nth) {
        disk.restore(&before);
        let mut store = open(&disk);
        let held = ids(&store);
        disk.die_after(operations);
        let has_ended = repack(&mut store);
        let mut stores = vec![store];
        let mut killed = before.clone();
        (killed.data, killed.index) = (disk.visible(File::Data), disk.visible(File::Index));
        disk.crash(operations);
        for files in [killed, disk.snapshot()] {
            let copy = MemoryDisk::new();
            copy.restore(&files);
            stores.push(open(&copy));
        }
        for (nth, mut store) in stores.into_iter().enumerate() {
            assert!(
                held.iter().all(|&id| store.size_of(id).is_some() && store.verify(id)),
                "{nth}, after {operations}"
            );
        }
        if has_ended {
            return;
        }
    }
}

#[test]
fn a_repack_goes_around_samples_that_may_not_move_and_past_those_that_are_removed() {
    let disk = cut_up();
    let mut store = open(&disk);
    let (staying, mut moving): (Vec<_>, Vec<_>) = ids(&store).into_iter().partition(|id| id % 10 == 0);
    let places = |store: &BlockingStore| Vec::from_iter(staying.iter().map(|&id| store.extents_of(id)));
    let (before, mut pass) = (places(&store), store.begin_repack(|it| it.greatest_sample().0 % 10 != 0));
    while let Some(step) = store.next_repack_step(&mut pass) {
        store.remove(moving.remove(moving.len() / 2));
        let shrunk = step.run(store.disk());
        store.finish_shrink(shrunk).unwrap();
    }
    assert_eq!(places(&store), before);
    assert!(staying.iter().chain(&moving).all(|&id| store.verify(id)));
    let cuts: usize = moving.iter().map(|&id| store.extents_of(id).unwrap().len() - 1).sum();
    assert!(cuts <= before.iter().flatten().map(|it| it.len()).sum(), "{cuts} cuts");
}

/// Each step syncs both files, while trainers wait.
#[test]
fn a_repack_with_little_room_takes_few_steps_though_some_samples_are_large() {
    const SAMPLES: u64 = 4000;
    const BYTES: u64 = 4_000_000;
    let size_of = |id: u64| if id.is_multiple_of(40) { 10_000 } else { 1 + id.pow(2) * 7919 % 1499 };
    let (mut store, mut held) = (open(&MemoryDisk::new()), Vec::new());
    store.grow_to(BYTES).unwrap();
    for id in 0..3 * SAMPLES {
        while store.used_bytes() + size_of(id) > BYTES {
            store.remove(held.swap_remove(id as usize * 31 % held.len()));
        }
        put(&mut store, id, size_of(id) as usize);
        held.push(id);
    }
    while store.used_bytes() + store.least_room_to_repack() > BYTES {
        store.remove(held.pop().unwrap());
    }
    store.sync().unwrap();

    let (mut pass, mut steps) = (store.begin_repack(|_| true), 0);
    while let Some(step) = store.next_repack_step(&mut pass) {
        let shrunk = step.run(store.disk());
        store.finish_shrink(shrunk).unwrap();
        steps += 1;
    }
    assert!(steps <= SAMPLES / 4, "{steps} steps");
    assert!(!store.has_a_cut_in(2 * SAMPLES) && held.iter().all(|&id| store.verify(id)));
}
