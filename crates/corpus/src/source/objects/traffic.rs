//! Counts and times what this process reads from object stores and web servers, and can give all of that up.

use std::{
    sync::{
        LazyLock, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tokio::sync::watch;

static BYTES: AtomicU64 = AtomicU64::new(0);
static REQUESTS: AtomicU64 = AtomicU64::new(0);
static BUSY: Mutex<Busy> = Mutex::new(Busy { reads: 0, since: None, before: Duration::ZERO });
static ABANDONED: LazyLock<watch::Sender<()>> = LazyLock::new(|| watch::Sender::new(()));

struct Busy {
    /// How many reads are under way, and since when there has been one.
    reads: usize,
    since: Option<Instant>,
    before: Duration,
}

/// How fast stores have served this process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StorePace {
    pub bytes: u64,
    /// The time during which some read was under way.
    pub busy: Duration,
    pub is_reading: bool,
}

pub fn store_pace() -> StorePace {
    let busy = BUSY.lock().unwrap();
    let lately = busy.since.map(|since| since.elapsed());
    StorePace {
        bytes: store_bytes(),
        busy: busy.before + lately.unwrap_or_default(),
        is_reading: lately.is_some(),
    }
}

/// The bytes a second that each read under way would get, if stores went on at their mean pace so far.
pub(super) fn even_share_of_the_pace() -> f64 {
    let StorePace { bytes, busy, .. } = store_pace();
    let reads = BUSY.lock().unwrap().reads;
    bytes as f64 / busy.as_secs_f64().max(f64::MIN_POSITIVE) / reads.max(1) as f64
}

/// Counts as a read that is under way, until it is dropped.
pub(super) struct Reading(());

impl Reading {
    pub fn begin() -> Self {
        let mut busy = BUSY.lock().unwrap();
        busy.reads += 1;
        busy.since.get_or_insert_with(Instant::now);
        Self(())
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        let Busy { reads, since, before } = &mut *BUSY.lock().unwrap();
        *reads -= 1;
        *before += since.take_if(|_| *reads == 0).map_or(Duration::ZERO, |since| since.elapsed());
    }
}

/// Fails all present and future reads of the stores to which this process has connected so far. New connections work.
pub fn abandon_store_reads() {
    ABANDONED.send_replace(());
}

/// The receiver sees a change at the next [`abandon_store_reads`].
pub(super) fn watch_for_abandonment() -> watch::Receiver<()> {
    ABANDONED.subscribe()
}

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
