//! Has the allocator keep the memory of one batch of samples for the next.
//!
//! glibc hands freed memory back to the kernel once that is twice the largest block that it has ever unmapped. A batch of
//! large samples is far more, so every batch would be faulted in anew, which costs more than reading and hashing it.
//! Freeing one untouched block raises the limit, as freeing a tensor would. Unlike `mallopt`, it leaves the program's own
//! settings in force, and the limit can still rise.

use std::{
    hint::black_box,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

/// A batch of smaller samples has few pages.
const LEAST_SAMPLE_BYTES: usize = 8 << 10;
/// The memory of twice as many is then kept.
const SAMPLES_A_BLOCK: usize = 128;
/// glibc ignores blocks of 32 MiB and more.
const MOST_BLOCK_BYTES: usize = 31 << 20;

pub fn keep_for_samples_of(sample_bytes: usize) {
    static FREED_BYTES: AtomicUsize = AtomicUsize::new(0);
    if cfg!(target_env = "gnu") && sample_bytes >= LEAST_SAMPLE_BYTES {
        let bytes = sample_bytes.saturating_mul(SAMPLES_A_BLOCK).min(MOST_BLOCK_BYTES);
        if FREED_BYTES.fetch_max(bytes, Relaxed) < bytes {
            let mut block = Vec::<u8>::new();
            _ = block.try_reserve_exact(bytes);
            drop(black_box(block));
        }
    }
}
