//! How the two files grow.

mod common;

use std::{
    io,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use common::open;
use reshuffle_plan::{Cohort, Departure, SampleId};
use reshuffle_store::{Disk, File, Label, MemoryDisk};

/// The disk seems to have room, but refuses to lengthen a file for so many calls.
struct BrieflyFull {
    refusals: u64,
    calls: AtomicU64,
    len: AtomicU64,
}

impl Disk for BrieflyFull {
    fn len(&self, _: File) -> io::Result<u64> {
        Ok(self.len.load(Relaxed))
    }

    fn set_len(&self, _: File, len: u64) -> io::Result<()> {
        if self.calls.fetch_add(1, Relaxed) < self.refusals {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.len.store(len, Relaxed);
        Ok(())
    }

    fn free_bytes(&self) -> Option<u64> {
        None
    }

    fn read_at(&self, _: File, _: u64, _: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn read_from_device(&self, _: u64, _: &mut [u8]) -> io::Result<usize> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn write_at(&self, _: File, _: u64, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync(&self, _: File) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn read_header(&self, _: usize) -> io::Result<Vec<u8>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn replace_header(&self, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// No write can begin until the task ends.
#[test]
fn growing_takes_few_calls_whenever_room_comes_back() {
    const BYTES: u64 = 1 << 20;
    for refusals in 0..=21 {
        let disk = BrieflyFull { refusals, calls: 0.into(), len: 0.into() };
        let mut store = open(&MemoryDisk::new());
        for _ in 0..2 {
            let grown = store.begin_grow(BYTES, BYTES, 0).run(&disk);
            store.finish_grow(&grown);
        }
        assert_eq!(store.capacity_bytes(), BYTES);
        let calls = disk.calls.into_inner();
        assert!(calls <= 23, "{calls} calls after {refusals} refusals");
    }
}

#[test]
fn long_records_of_unequal_length_leave_no_scraps_in_the_index() {
    let index_bytes = |cohort: fn(u64) -> Cohort| {
        let mut store = open(&MemoryDisk::new());
        for id in 0..5000 {
            let key = "k".repeat(3800 + id as usize * 7919 % 200);
            store.put_among(cohort(id), &Label::of(SampleId(id), key, b"data"), b"data").unwrap();
        }
        store.index_bytes()
    };
    let one_of_three = |id| Cohort {
        departure: Departure { epochs: 1 + id as u16 % 3, part: 0, tile: 0 },
        bytes_to_come: 1000,
        ..Cohort::OF_ONE
    };
    assert_eq!(index_bytes(one_of_three), index_bytes(|_| Cohort::OF_ONE));
}

#[test]
fn a_run_is_padded_to_the_end_of_its_page_and_no_further() {
    let (disk, mut found) = (MemoryDisk::new(), vec![0; 8192]);
    let mut store = open(&disk);
    store.grow_to(1 << 20).unwrap();
    disk.write_at(File::Data, 0, &[9; 8192]).unwrap();
    let mut put = |id, bytes_to_come| {
        let cohort =
            Cohort { departure: Departure { epochs: id, part: 0, tile: 0 }, bytes_to_come, ..Cohort::OF_ONE };
        store.put_among(cohort, &Label::of(SampleId(id.into()), "k", &[7; 1000]), &[7; 1000]).unwrap();
        disk.read_at(File::Data, 0, &mut found).unwrap();
        Vec::from_iter(found.chunk_by(PartialEq::eq).map(|same| (same[0], same.len())))
    };
    // The first run ends within its page, so the rest of that is not its own.
    assert_eq!(put(1, 1000), [(7, 1000), (9, 7192)]);
    assert_eq!(put(2, 10_000), [(7, 1000), (9, 1000), (7, 1000), (0, 1096), (9, 4096)]);
}
