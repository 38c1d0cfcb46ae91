//! Where the samples of tiles and their records lie, and how they are read together.

mod common;

use std::collections::BTreeMap;

use common::{open, sample};
use reshuffle_plan::{Cohort, Departure, SampleId};
use reshuffle_store::{BlockingStore, Disk, File, MemoryDisk, tasks::Neighbours};

const SAMPLES: u64 = 1200;
const COLUMNS: u64 = 3;
const TILES: u64 = 4 * COLUMNS;

fn size_of(id: u64) -> usize {
    500 + id as usize * 7 % 19
}

/// The samples come mixed, and their sizes are estimated a little too low.
fn tiled(disk: &MemoryDisk) -> BlockingStore {
    let mut store = open(disk);
    store.grow_to(4 << 20).unwrap();
    store.set_roomy(true);
    for id in 0..SAMPLES {
        let tile = Departure::tile_at((id % COLUMNS) as usize, (id % TILES / COLUMNS) as usize);
        let cohort = Cohort {
            departure: Departure { epochs: 1, part: 0, tile },
            bytes_to_come: (SAMPLES - 1 - id) / TILES * 505,
            column_to_come: ((SAMPLES - 1 - id) / COLUMNS) as u32,
        };
        let (label, bytes) = sample(id, size_of(id));
        store.put_among(cohort, &label, &bytes).unwrap();
    }
    store
}

#[test]
fn each_tile_is_one_run_and_shares_no_page() {
    let (store, mut ends) = (tiled(&MemoryDisk::new()), BTreeMap::new());
    for id in 0..SAMPLES {
        let [(offset, len)] = store.extents_of(id).unwrap()[..] else { panic!("sample {id} is cut") };
        match ends.insert(id % TILES, offset + len) {
            Some(last_end) => assert_eq!(offset, last_end),
            None => assert_eq!(offset % 4096, 0),
        }
    }
}

#[test]
fn the_records_of_a_column_lie_together() {
    let disk = MemoryDisk::new();
    let mut index = vec![0; tiled(&disk).index_bytes() as usize];
    disk.read_at(File::Index, 0, &mut index).unwrap();
    let id_by_hash = BTreeMap::from_iter((0..SAMPLES).map(|id| (sample(id, size_of(id)).0.hash, id)));
    let ids = Vec::from_iter(index.windows(32).filter_map(|hash| id_by_hash.get(hash)));
    assert_eq!(ids.len() as u64, SAMPLES);
    // Records get longer as their numbers do, so a column's room may have to be added to.
    assert!(ids.chunk_by(|one, next| *one % COLUMNS == *next % COLUMNS).count() as u64 <= 3 * COLUMNS);
}

#[test]
fn neighbours_are_read_together_across_short_gaps() {
    let disk = MemoryDisk::new();
    let (store, mut reads) = (tiled(&disk), Vec::new());
    let ids = Vec::from_iter((0..SAMPLES).filter(|id| id % 5 < 3).map(SampleId));
    store.begin_labelling(&ids).run(&disk, |nth, label, read| reads.push((ids[nth], label, read)));
    reads.sort_by_key(|(.., read)| read.offset());
    assert_eq!(reads.len(), ids.len());
    let mut near = Neighbours::default();
    for (nth, (SampleId(id), label, read)) in reads.iter().enumerate() {
        let (expected, mut found) = (sample(*id, size_of(*id)), vec![0; size_of(*id)]);
        assert!(near.read(&disk, read, reads[nth + 1..].iter().map(|it| &it.2), &mut found), "sample {id}");
        assert_eq!((label, found), (&expected.0.into(), expected.1));
    }
}
