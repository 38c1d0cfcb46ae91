use reshuffle_plan::{Arrival, Holding, JobId, Label, Stream};
use reshuffle_store::{File, MemoryDisk};
use reshuffle_wire::block::{Header, encode};

use super::*;

fn sample(id: SampleId, size: usize) -> (Label, Vec<u8>) {
    let bytes = vec![(id as u8).wrapping_add(1); size];
    (Label::of(id, "key", &bytes), bytes)
}

pub fn store_on(disk: &MemoryDisk) -> Store {
    Store::open(Box::new(disk.clone()), JobId([0; 16]), "w0", 1).unwrap()
}

/// It holds sample 1 as side information, and its budget has room for both.
pub fn shelf_wanting_sample_0(disk: &MemoryDisk, size: usize) -> Shelf {
    let mut store = store_on(disk);
    let (label, bytes) = sample(1, size);
    store.put(&label, &bytes).unwrap();
    let mut shelf = Shelf::new(store, SizeProfile::of(2, |_| size as u64));
    let holdings = [0, 1].map(|sample| Holding { sample, due: Some(sample) }).into();
    let (share, budget) = (Share { holdings, ..Share::NONE }, Budget::Fixed(3 * size as u64));
    shelf.aim(Time::ZERO, Bearing::first(share, budget));
    shelf
}

pub fn shelf_wanting_a_slice(store: Store, samples: SampleId, size: usize, budget_bytes: u64) -> Shelf {
    let mut shelf = Shelf::new(store, SizeProfile::of(samples, |_| size as u64));
    let holdings = (0..samples).map(|sample| Holding { sample, due: Some(0) }).collect();
    let (share, budget) = (Share { holdings, ..Share::NONE }, Budget::Fixed(budget_bytes));
    shelf.aim(Time::ZERO, Bearing::first(share, budget));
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
fn on_a_disk_too_small_for_the_coming_slice_that_makes_way_for_what_trainers_read() {
    const SIZE: usize = 1 << 20;
    let disk = MemoryDisk::new();
    let mut shelf = Shelf::new(store_on(&disk), SizeProfile::of(3, |_| SIZE as u64));
    let holdings = [0, 1].map(|sample| Holding { sample, due: Some(0) }).into();
    shelf.aim(Time::ZERO, Bearing::first(Share { holdings, ..Share::NONE }, Budget::Fixed(u64::MAX)));
    disk.set_capacity(Some(3 << 19));
    deliver(&mut shelf, 0, SIZE, 0);
    shelf.intake.pin(2);
    deliver(&mut shelf, 2, SIZE, 0);
    assert_eq!(shelf.intake.held(), [2]);
}

#[test]
fn a_leftover_of_an_abandoned_step_does_not_end_the_wait_for_a_jumps_samples() {
    let mut shelf = Shelf::new(store_on(&MemoryDisk::new()), SizeProfile::of(2, |_| 100));
    let holdings = vec![Holding { sample: 0, due: Some(1) }];
    let share = Share { stream: Stream::Fill, holdings, ..Share::NONE };
    shelf.aim(Time::ZERO, Bearing::first(share, Budget::Fixed(1000)));
    let labels = [0, 1].map(|id| sample(id, 100).0).into();
    let (x_xor_y, mut buffer) =
        (Header { labels, packets: [0b11].into_iter().collect(), stripe: 0 }, Vec::new());
    let block = encode::<()>(&x_xor_y, &mut buffer, &mut Vec::new(), |_, _, _| Ok(()));
    shelf.receive(Time::ZERO, &mut block.unwrap().to_vec()).unwrap();
    deliver(&mut shelf, 0, 100, 0);
    assert_eq!(shelf.intake.held(), [0]);
}

#[test]
fn a_sample_at_the_end_of_a_hollow_data_file_does_not_starve_the_index() {
    const SAMPLES: SampleId = 1000;
    const SIZE: usize = 500;
    let disk = MemoryDisk::new();
    let mut store = store_on(&disk);
    for (label, bytes) in [sample(SAMPLES, 1 << 20), sample(0, SIZE)] {
        store.put(&label, &bytes).unwrap();
    }
    store.remove(SAMPLES);
    let mut shelf = shelf_wanting_a_slice(store, SAMPLES, SIZE, 2 << 20);
    disk.set_capacity(Some(disk.file_len(File::Data) + disk.bookkeeping_bytes()));

    for round in 1..10 {
        (0..SAMPLES).for_each(|id| deliver(&mut shelf, id, SIZE, 0));
        shelf.poll(Time::ZERO + RETRY_DISK_AFTER * round);
    }
    assert_eq!(shelf.intake.held().len(), SAMPLES as usize);
    assert!((0..SAMPLES).all(|id| shelf.store.verify(id)));
}

const HOLLOW_SLICE: SampleId = 1000;

/// Its slice has been offered to a full disk. Trainers read sample 0, which ends a hollow data file.
fn shelf_whose_index_has_starved(key_bytes: usize) -> Shelf {
    let disk = MemoryDisk::new();
    let mut store = store_on(&disk);
    store.put(&sample(HOLLOW_SLICE, 1 << 20).0, &sample(HOLLOW_SLICE, 1 << 20).1).unwrap();
    store.put(&Label::of(0, "k".repeat(key_bytes), &[1; 500]), &[1; 500]).unwrap();
    store.remove(HOLLOW_SLICE);
    let mut shelf = shelf_wanting_a_slice(store, HOLLOW_SLICE, 500, 2 << 20);
    shelf.intake.pin(0);
    disk.set_capacity(Some(disk.file_len(File::Data) + disk.bookkeeping_bytes()));
    offer_all_but_sample_0(&mut shelf);
    shelf
}

fn offer_all_but_sample_0(shelf: &mut Shelf) {
    for round in 1..4 {
        shelf.poll(RETRY_DISK_AFTER * round);
        (1..HOLLOW_SLICE).for_each(|id| deliver(shelf, id, 500, 0));
    }
}

#[test]
fn a_sample_in_the_way_of_a_starved_index_is_moved_and_not_dropped() {
    let mut shelf = shelf_whose_index_has_starved(3);
    assert!((0..HOLLOW_SLICE).all(|id| shelf.store.verify(id)));
}

#[test]
fn one_that_cannot_move_is_dropped_only_once_trainers_have_let_it_go() {
    let mut shelf = shelf_whose_index_has_starved(Label::MAX_KEY_BYTES);
    assert!(shelf.store.verify(0) && !shelf.intake.holds(HOLLOW_SLICE - 1));
    shelf.intake.unpin(0);
    offer_all_but_sample_0(&mut shelf);
    assert_eq!(shelf.intake.to_fetch(), [0]);
}

#[test]
fn side_information_that_has_come_in_part_is_still_lacking() {
    const SIZE: usize = 5 << 20;
    let store = store_on(&MemoryDisk::new());
    let mut shelf = Shelf::new(store, SizeProfile::of(2, |_| SIZE as u64));
    let arrivals = vec![Arrival { uses: [1].into_iter().collect(), ..Arrival::plain(0, 0) }];
    let share = Share { holdings: vec![Holding { sample: 0, due: Some(0) }], arrivals, ..Share::NONE };
    shelf.aim(Time::ZERO, Bearing::first(share, Budget::Fixed(u64::MAX)));
    shelf.intake.pin(1);
    deliver(&mut shelf, 1, SIZE, 0);
    assert_eq!((shelf.intake.held(), shelf.intake.needs().lacks), (vec![1], vec![1]));
    deliver(&mut shelf, 1, SIZE, 1);
    assert!(shelf.intake.needs().lacks.is_empty());
}

/// Workers on one file system, each with a layout of three slices that it takes whole at every epoch.
struct Neighbours {
    workers: Vec<(MemoryDisk, Shelf)>,
    capacity_bytes: u64,
    now: Time,
}

impl Neighbours {
    const SIZE: usize = 100_000;
    const SLICE: SampleId = 40;
    const BUDGET_BYTES: u64 = 3 * Self::SLICE as u64 * Self::SIZE as u64;

    fn new(count: usize, capacity_bytes: u64) -> Self {
        let worker = |_| {
            let disk = MemoryDisk::new();
            let store = store_on(&disk);
            (disk, Shelf::new(store, SizeProfile::of(8 * Self::SLICE, |_| Self::SIZE as u64)))
        };
        Self { workers: (0..count).map(worker).collect(), capacity_bytes, now: Time::ZERO }
    }

    fn act(&mut self, worker: usize, action: impl FnOnce(&mut Shelf)) {
        let taken = |(disk, _): &(MemoryDisk, Shelf)| disk.file_len(File::Data) + disk.bookkeeping_bytes();
        let by_others = self.workers.iter().map(taken).sum::<u64>() - taken(&self.workers[worker]);
        let (disk, shelf) = &mut self.workers[worker];
        disk.set_capacity(Some(self.capacity_bytes.saturating_sub(by_others)));
        action(shelf);
    }

    /// Returns the least and the most that each data file measured. The first worker always gets there first.
    fn epoch(&mut self) -> Vec<(u64, u64)> {
        let mut lengths = vec![(u64::MAX, 0); self.workers.len()];
        for round in 0..30 {
            self.now += RETRY_DISK_AFTER;
            for (worker, (least, most)) in lengths.iter_mut().enumerate() {
                let now = self.now;
                self.act(worker, |shelf| {
                    if round == 0 {
                        let holding = |sample| Holding { sample, due: Some(sample / Self::SLICE) };
                        let holdings = (0..3 * Self::SLICE).map(holding).collect();
                        let share = Share { holdings, stream: Stream::Fill, ..Share::NONE };
                        let budget = Budget::Fixed(Self::BUDGET_BYTES);
                        shelf.aim(now, Bearing { members: 8, ..Bearing::first(share, budget) });
                    }
                    shelf.fit_to_disk(now);
                    shelf.poll(now);
                    *least = shelf.store.data_file_bytes().min(*least);
                    for sample in 0..3 * Self::SLICE {
                        if shelf.intake.wants(sample) {
                            deliver(shelf, sample, Self::SIZE, 0);
                        }
                    }
                    *most = shelf.store.data_file_bytes().max(*most);
                });
            }
        }
        assert!(self.workers.iter().all(|(_, shelf)| shelf.is_ready()));
        lengths
    }

    fn hold_their_layouts(&self) -> bool {
        self.workers.iter().all(|(_, shelf)| shelf.intake.used_bytes() == Self::BUDGET_BYTES)
    }
}

#[test]
fn workers_that_share_too_little_room_get_their_slices_settle_and_grow_again_with_more() {
    for tenths_of_budgets in [4, 6, 9] {
        let mut neighbours = Neighbours::new(4, 4 * Neighbours::BUDGET_BYTES * tenths_of_budgets / 10);
        neighbours.epoch();
        neighbours.epoch();
        let settled = neighbours.epoch();
        assert!(settled.iter().all(|(least, most)| least == most), "{settled:?}");
        assert_eq!(neighbours.epoch(), settled);

        neighbours.capacity_bytes = 4 * Neighbours::BUDGET_BYTES + (4 << 20);
        neighbours.epoch();
        assert!(neighbours.hold_their_layouts());
    }
}

#[test]
fn a_worker_alone_keeps_its_layout_on_a_disk_that_only_just_holds_it() {
    let mut alone = Neighbours::new(1, Neighbours::BUDGET_BYTES + 1_200_000);
    for _ in 0..3 {
        alone.epoch();
        assert!(alone.hold_their_layouts());
    }
}

#[test]
fn a_hollow_data_file_is_cut_back_with_no_room_for_the_index_to_grow() {
    const SIZE: usize = 500;
    for index_holes in [0, 10] {
        let disk = MemoryDisk::new();
        let mut store = store_on(&disk);
        let put = |store: &mut Store, (label, bytes): (Label, Vec<u8>)| store.put(&label, &bytes).is_ok();
        put(&mut store, sample(5000, 1 << 20));
        assert!((0..1000).all(|id| put(&mut store, sample(id, SIZE))));
        store.remove(5000);
        disk.set_capacity(Some(0));
        let end = (1000..).find(|&id| !put(&mut store, sample(id, SIZE))).unwrap() - index_holes;
        store.remove_all(&Vec::from_iter(end..end + index_holes));

        let mut shelf = Shelf::new(store, SizeProfile::of(end, |_| SIZE as u64));
        let holdings = (0..end).map(|sample| Holding { sample, due: Some(0) }).collect();
        let (share, budget) = (Share { holdings, ..Share::NONE }, Budget::Fixed(2 << 20));
        shelf.aim(Time::ZERO, Bearing::first(share, budget));
        shelf.fit_to_disk(Time::ZERO);
        assert!(disk.file_len(File::Data) <= u64::from(end) * SIZE as u64, "with {index_holes} holes");
        assert!((0..end).all(|id| shelf.store.verify(id)), "with {index_holes} holes");
    }
}

#[test]
fn a_sample_whose_record_fits_no_hole_holds_a_cut_up_only_until_more_is_given_back() {
    const SAMPLES: SampleId = 1000;
    const SIZE: usize = 10_000;
    let disk = MemoryDisk::new();
    let mut store = store_on(&disk);
    // Side information goes by rising id, which leaves scattered holes in the index.
    for (label, bytes) in (2..SAMPLES).map(|number| sample(2 + number * 379 % (SAMPLES - 2), SIZE)) {
        store.put(&label, &bytes).unwrap();
    }
    for (id, key) in [(0, "k".repeat(1000)), (1, "k".into())] {
        store.put(&Label::of(id, key, &[7; SIZE]), &[7; SIZE]).unwrap();
    }
    disk.set_capacity(Some(0));
    let end = (SAMPLES..).find(|&id| store.put(&sample(id, 0).0, &[]).is_err()).unwrap();
    let mut shelf = Shelf::new(store, SizeProfile::of(end, |_| SIZE as u64));
    let due = |sample| Some(u32::from((2..SAMPLES).contains(&sample)));
    let holdings = (0..end).map(|sample| Holding { sample, due: due(sample) }).collect();
    let (share, budget) = (Share { holdings, ..Share::NONE }, Budget::Fixed(u64::MAX));
    shelf.aim(Time::ZERO, Bearing::first(share, budget));

    shelf.fit_to_disk(Time::ZERO);
    assert_eq!(disk.file_len(File::Data), u64::from(SAMPLES - 1) * SIZE as u64);
    (1..20).for_each(|look| shelf.fit_to_disk(RETRY_DISK_AFTER * look));
    assert_eq!(disk.file_len(File::Data), 2 * SIZE as u64);
    assert!(shelf.store.verify(0) && shelf.store.verify(1));
}

#[test]
fn the_room_of_a_slice_is_given_back_once_trainers_have_let_it_go() {
    const SIZE: usize = 1 << 20;
    let disk = MemoryDisk::new();
    let store = store_on(&disk);
    let mut shelf = shelf_wanting_a_slice(store, 4, SIZE, u64::MAX);
    (0..4).for_each(|id| deliver(&mut shelf, id, SIZE, 0));
    let share = Share { holdings: vec![Holding { sample: 0, due: Some(0) }], ..Share::NONE };
    let (budget, pinned) = (Budget::Fixed(u64::MAX), &[0, 1, 2, 3]);
    shelf.aim(Time::ZERO, Bearing { share, budget, pinned, outgoing_bytes: 4 * SIZE as u64, members: 1 });
    disk.set_capacity(Some(0));
    shelf.fit_to_disk(Time::ZERO);
    assert!(pinned.iter().all(|&id| shelf.store.verify(id)));

    pinned.iter().for_each(|&id| shelf.intake.unpin(id));
    (1..4).for_each(|look| shelf.fit_to_disk(RETRY_DISK_AFTER * look));
    assert_eq!(disk.file_len(File::Data), SIZE as u64);
}

#[test]
fn a_sample_whose_record_a_shrink_finds_damaged_is_counted_and_fetched_again() {
    let disk = MemoryDisk::new();
    let mut shelf = shelf_wanting_a_slice(store_on(&disk), 2, 100, 200);
    [1, 0].into_iter().for_each(|id| deliver(&mut shelf, id, 100, 0));
    shelf.sync(Time::ZERO);
    let last_key = disk.snapshot().index.windows(3).rposition(|bytes| bytes == b"key").unwrap();
    disk.flip_byte(File::Index, last_key as u64);
    let share = Share { holdings: vec![Holding { sample: 0, due: Some(0) }], ..Share::NONE };
    shelf.aim(Time::ZERO, Bearing::first(share, Budget::Fixed(100)));
    assert_eq!((shelf.damaged_samples, shelf.intake.to_fetch()), (1, vec![0]));
}

#[test]
fn a_backlog_on_a_disk_with_no_room_to_spare_takes_one_sync_a_turn() {
    const SAMPLES: SampleId = 50;
    const SIZE: usize = 100;
    let disk = MemoryDisk::new();
    let mut shelf = shelf_wanting_a_slice(store_on(&disk), 2 * SAMPLES, SIZE, u64::MAX);
    (0..SAMPLES).for_each(|id| deliver(&mut shelf, id, SIZE, 0));
    // Each sample to come fits only in the place of the one that it is decoded with.
    let coming = SAMPLES..2 * SAMPLES;
    let arrival = |id| Arrival { uses: [id - SAMPLES].into_iter().collect(), ..Arrival::plain(0, id) };
    let holdings = coming.clone().map(|sample| Holding { sample, due: Some(0) }).collect();
    let share = Share { holdings, arrivals: coming.clone().map(arrival).collect(), ..Share::NONE };
    shelf.aim(Time::ZERO, Bearing::first(share, Budget::Fixed(u64::from(SAMPLES) * SIZE as u64)));
    shelf.poll(ms(1));
    disk.take_has_synced();

    let syncs = coming.clone().filter(|&id| {
        deliver(&mut shelf, id, SIZE, 0);
        disk.take_has_synced()
    });
    assert_eq!(syncs.count(), 1);
    assert_eq!(shelf.intake.held(), Vec::from_iter(coming));
    assert!(!shelf.is_ready());
}
