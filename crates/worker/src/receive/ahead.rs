//! Fetching what trainers wait for while a stream in file order runs. Such a stream brings a slice in no useful order.
//!
//! The stream brings the fetched samples again, so trainers that read as fast as they can would double the pass. They are
//! held to a budget, which lengthens it by under a tenth.

use reshuffle_marks::mark;
use reshuffle_plan::SampleId;

use crate::cache::SampleCache;

/// One sample in so many of the slice may be fetched from the start.
const SAMPLES_A_FIRST_FETCH: u32 = 16;
/// One more may be fetched for every so many that arrive. So no step waits until the end of the pass, which could outlast
/// the patience of the other ranks.
const ARRIVALS_A_FETCH: u32 = 64;
/// A read that waits is fetched with the positions that follow it. One at a time, a store would allow 33 reads a second.
const MOST_POSITIONS: u32 = 256;
const MOST_WINDOW_BYTES: u64 = 16 << 20;
/// Each loader process reads at a position of its own, so none may take all of the budget at once.
const WINDOWS_A_SLICE: u32 = 64;

#[derive(Default)]
pub struct FetchAhead {
    fetched_samples: u32,
}

impl FetchAhead {
    /// Stops waiting for the stream to bring these positions of the slice and the next ones, so that they are fetched.
    pub fn follow(&mut self, waits_at: &[usize], slice: &[SampleId], cache: &mut SampleCache) {
        let (held, all) = cache.plan().slice_progress();
        let budget = all.div_ceil(SAMPLES_A_FIRST_FETCH) + held / ARRIVALS_A_FETCH;
        let mean_bytes = cache.sizes().bytes() / cache.sizes().samples().max(1);
        let most = MOST_POSITIONS.min((MOST_WINDOW_BYTES / mean_bytes.max(1)) as u32);
        for ahead in 0..(all / WINDOWS_A_SLICE).min(most).max(1) as usize {
            for &sample in waits_at.iter().filter_map(|position| slice.get(position + ahead)) {
                if self.fetched_samples >= budget {
                    mark!("an early read waits for a stream in file order", cache.plan().awaits(sample));
                    return;
                }
                if cache.plan().awaits(sample) {
                    mark!("an early read does not wait for a stream in file order");
                    cache.policy.stop_awaiting(sample);
                    self.fetched_samples += 1;
                }
            }
        }
    }
}
