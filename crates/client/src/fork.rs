//! Keeps reads out of the way of a fork. A child would inherit the files that another thread is reading, but not
//! the thread that closes them, and so keep a deleted data file's room for as long as it lives.
//!
//! This takes no lock, which the child could inherit held.

use std::{
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
    thread,
    time::{Duration, Instant},
};

/// A disk that hangs must not hang the fork too.
const WAIT_AT_MOST: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_micros(100);

static READS: AtomicUsize = AtomicUsize::new(0);
static PAUSES: AtomicUsize = AtomicUsize::new(0);

/// Runs `read`, which may use the worker's files, once no fork is under way.
pub(crate) fn between_forks<T>(read: impl FnOnce() -> T) -> T {
    loop {
        READS.fetch_add(1, SeqCst);
        if PAUSES.load(SeqCst) == 0 {
            break;
        }
        READS.fetch_sub(1, SeqCst);
        thread::sleep(LOOK_EVERY);
    }
    let outcome = read();
    READS.fetch_sub(1, SeqCst);
    outcome
}

/// Before a fork: waits for the reads that are under way, and holds up new ones.
pub fn pause_reads() {
    PAUSES.fetch_add(1, SeqCst);
    let began = Instant::now();
    while READS.load(SeqCst) > 0 && began.elapsed() < WAIT_AT_MOST {
        thread::sleep(LOOK_EVERY);
    }
}

/// After a fork, in both processes.
pub fn resume_reads(is_child: bool) {
    if is_child {
        READS.store(0, SeqCst);
        PAUSES.store(0, SeqCst);
    } else {
        // The pause was missed if this library was loaded in the middle of the fork.
        _ = PAUSES.fetch_update(SeqCst, SeqCst, |pauses| pauses.checked_sub(1));
    }
}
