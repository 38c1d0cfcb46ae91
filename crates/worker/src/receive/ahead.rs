//! Fetching what trainers wait for while a stream in file order runs. Such a stream brings a slice in no useful order.

use reshuffle_marks::mark;
use reshuffle_plan::SampleId;

use crate::cache::SampleCache;

/// A read that waits is fetched with the positions that follow it. One at a time, a store would allow 33 reads a second.
const MOST_POSITIONS: usize = 256;
/// The stream brings those samples again, so they are at most this part of the slice, and this many bytes.
const WINDOWS_A_SLICE: usize = 64;
const MOST_BYTES: u64 = 16 << 20;

#[derive(Default)]
pub struct FetchAhead {
    /// The positions that reads waited for at the last turn.
    waited_at: Vec<usize>,
    /// How many plans the cache had had by then. A new plan awaits all from the stream again.
    plans: u64,
}

impl FetchAhead {
    /// Stops waiting for the stream to bring these positions of the slice and the next ones, so that they are fetched.
    pub fn follow(&mut self, waits_at: &[usize], slice: &[SampleId], cache: &mut SampleCache) {
        if std::mem::replace(&mut self.plans, cache.policy.plans) != cache.policy.plans {
            self.waited_at.clear();
        }
        let mean_bytes = cache.sizes().bytes() / cache.sizes().samples().max(1);
        let most = MOST_POSITIONS.min((MOST_BYTES / mean_bytes.max(1)) as usize);
        let positions = (slice.len() / WINDOWS_A_SLICE).min(most).max(1);
        for &first in waits_at.iter().filter(|at| !self.waited_at.contains(at)) {
            for &sample in slice.iter().skip(first).take(positions) {
                mark!("a read does not wait for a stream in file order", cache.plan().awaits(sample));
                cache.policy.stop_awaiting(sample);
            }
        }
        self.waited_at = waits_at.to_vec();
    }
}
