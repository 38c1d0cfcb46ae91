//! Counts what this process reads from object stores and web servers.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static BYTES: AtomicU64 = AtomicU64::new(0);
static REQUESTS: AtomicU64 = AtomicU64::new(0);

/// The bytes of objects that have come so far.
pub fn store_bytes() -> u64 {
    BYTES.load(Relaxed)
}

/// The requests for them, with those that were made again for being late or throttled.
pub fn store_requests() -> u64 {
    REQUESTS.load(Relaxed)
}

pub(super) fn count_bytes(bytes: usize) {
    BYTES.fetch_add(bytes as u64, Relaxed);
}

pub(super) fn count_request() {
    REQUESTS.fetch_add(1, Relaxed);
}
