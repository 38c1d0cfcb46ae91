use reshuffle_plan::{Holding, JobId, Label};
use reshuffle_store::MemoryDisk;
use reshuffle_wire::block::{Header, encode};

use super::*;

fn sample(id: SampleId, size: usize) -> (Label, Vec<u8>) {
    let bytes = vec![id as u8 + 1; size];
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
