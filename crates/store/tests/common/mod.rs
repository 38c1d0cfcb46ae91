//! What the store's test files share.
#![allow(dead_code, reason = "each test file uses its own part")]

use reshuffle_plan::{JobId, SampleId};
use reshuffle_store::{BlockingStore, Label, MemoryDisk};

pub const JOB: JobId = JobId([7; 16]);
pub const OTHER_JOB: JobId = JobId([8; 16]);

/// Bytes that no other sample has, under a key of 40 bytes.
pub fn sample(id: u64, size: usize) -> (Label, Vec<u8>) {
    let mut bytes = vec![0; size];
    blake3::Hasher::new().update(&id.to_le_bytes()).finalize_xof().fill(&mut bytes);
    (Label::of(SampleId(id), format!("{id:040}"), &bytes), bytes)
}

pub fn put(store: &mut BlockingStore, id: u64, size: usize) {
    let (label, bytes) = sample(id, size);
    store.put(&label, &bytes).unwrap();
}

pub fn ids(store: &BlockingStore) -> Vec<u64> {
    store.samples().map(|(id, _)| id.sample().unwrap().0).collect()
}

pub fn open(disk: &MemoryDisk) -> BlockingStore {
    BlockingStore::open(Box::new(disk.clone()), JOB, "w0", 1).unwrap()
}
