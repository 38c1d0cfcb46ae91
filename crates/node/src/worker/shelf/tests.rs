use reshuffle_plan::{Arrival, Holding, JobId, Label};
use reshuffle_store::{File, MemoryDisk};
use reshuffle_wire::block::{Header, encode};

use super::*;

fn sample(id: SampleId, size: usize) -> (Label, Vec<u8>) {
    let bytes = vec![(id as u8).wrapping_add(1); size];
    (Label::of(id, "key", &bytes), bytes)
}

/// It holds sample 1 as side information, and its budget has room for both.
pub fn shelf_wanting_sample_0(disk: &MemoryDisk, size: usize) -> Shelf {
    let mut store = Store::open(Box::new(disk.clone()), JobId([0; 16]), "w0", 1).unwrap();
    let (label, bytes) = sample(1, size);
    store.put(&label, &bytes).unwrap();
    let mut shelf = Shelf::new(store, SizeProfile::of(2, |_| size as u64));
    let holdings = [0, 1].map(|sample| Holding { sample, due: Some(sample) }).into();
    let (share, budget) = (Share { holdings, ..Share::NONE }, Budget::Fixed(3 * size as u64));
    shelf.aim(Time::ZERO, Bearing { share, budget, pinned: &[], outgoing_bytes: 0 });
    shelf
}

pub fn deliver(shelf: &mut Shelf, id: SampleId, size: usize, stripe: u32) {
    let ((label, bytes), mut buffer) = (sample(id, size), Vec::new());
    let header = Header { labels: vec![label], packets: [1].into_iter().collect(), stripe };
    let block = encode::<()>(&header, &mut buffer, &mut Vec::new(), |_, offset, into| {
        into.copy_from_slice(&bytes[offset as usize..][..into.len()]);
        Ok(())
    });
    shelf.receive(Time::ZERO, &mut block.unwrap().to_vec()).unwrap();
}

#[test]
fn side_information_makes_way_for_the_very_sample_that_finds_the_disk_full() {
    let disk = MemoryDisk::new();
    let mut shelf = shelf_wanting_sample_0(&disk, 1 << 20);
    disk.set_capacity(Some(3 << 19));
    deliver(&mut shelf, 0, 1 << 20, 0);
    assert_eq!(shelf.intake.held(), [0]);
}

#[test]
fn a_sample_at_the_end_of_a_hollow_data_file_does_not_starve_the_index() {
    const SAMPLES: SampleId = 1000;
    const SIZE: usize = 500;
    let disk = MemoryDisk::new();
    let mut store = Store::open(Box::new(disk.clone()), JobId([0; 16]), "w0", 1).unwrap();
    for (label, bytes) in [sample(SAMPLES, 1 << 20), sample(0, SIZE)] {
        store.put(&label, &bytes).unwrap();
    }
    store.remove(SAMPLES);
    let mut shelf = Shelf::new(store, SizeProfile::of(SAMPLES, |_| SIZE as u64));
    let holdings = (0..SAMPLES).map(|sample| Holding { sample, due: Some(0) }).collect();
    let (share, budget) = (Share { holdings, ..Share::NONE }, Budget::Fixed(2 << 20));
    shelf.aim(Time::ZERO, Bearing { share, budget, pinned: &[], outgoing_bytes: 0 });
    disk.set_capacity(Some(disk.file_len(File::Data) + disk.bookkeeping_bytes()));

    for round in 1..10 {
        (0..SAMPLES).for_each(|id| deliver(&mut shelf, id, SIZE, 0));
        shelf.poll(Time::ZERO + RETRY_DISK_AFTER * round);
    }
    assert_eq!(shelf.intake.held().len(), SAMPLES as usize);
    assert!((0..SAMPLES).all(|id| shelf.store.verify(id)));
}

#[test]
fn side_information_that_has_come_in_part_is_still_lacking() {
    const SIZE: usize = 5 << 20;
    let store = Store::open(Box::new(MemoryDisk::new()), JobId([0; 16]), "w0", 1).unwrap();
    let mut shelf = Shelf::new(store, SizeProfile::of(2, |_| SIZE as u64));
    let arrivals = vec![Arrival { uses: [1].into_iter().collect(), ..Arrival::plain(0, 0) }];
    let share = Share { holdings: vec![Holding { sample: 0, due: Some(0) }], arrivals, ..Share::NONE };
    shelf.aim(Time::ZERO, Bearing { share, budget: Budget::Fixed(u64::MAX), pinned: &[], outgoing_bytes: 0 });
    shelf.intake.pin(1);
    deliver(&mut shelf, 1, SIZE, 0);
    assert_eq!((shelf.intake.held(), shelf.intake.needs().lacks), (vec![1], vec![1]));
    deliver(&mut shelf, 1, SIZE, 1);
    assert!(shelf.intake.needs().lacks.is_empty());
}
