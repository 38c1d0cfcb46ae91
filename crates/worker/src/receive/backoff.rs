//! How long to pause after fetches in a row that brought nothing.
//!
//! A deaf worker or a broken disk must not fill the link, so the pause between two doubles. But a run of lost
//! frames looks the same, and may take dozens of small fetches to outlast. So it doubles with the bytes wasted.

use std::time::Duration;

use reshuffle_node::machine::ms;

const FIRST_PAUSE: Duration = ms(10);
const MOST_DOUBLINGS: u64 = 7;
const BYTES_A_DOUBLING: u64 = 128 << 10;
/// Even a fetch that is turned away is work for a relay.
const LEAST_BYTES_A_FETCH: u64 = 4 << 10;

#[derive(Default)]
pub struct FetchBackoff {
    fetches: u64,
    wasted_bytes: u64,
}

impl FetchBackoff {
    /// One more fetch, for so many bytes, has brought nothing. Returns the pause before the next.
    pub fn prolong(&mut self, bytes: u64) -> Duration {
        self.fetches += 1;
        self.wasted_bytes += bytes.clamp(LEAST_BYTES_A_FETCH, BYTES_A_DOUBLING);
        FIRST_PAUSE * (1 << (self.wasted_bytes / BYTES_A_DOUBLING).min(MOST_DOUBLINGS))
    }

    /// Then only one sample is asked for at a time.
    pub fn is_long(&self) -> bool {
        self.fetches > 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pauses(bytes: u64) -> impl Iterator<Item = Duration> {
        let mut backoff = FetchBackoff::default();
        std::iter::repeat_with(move || backoff.prolong(bytes))
    }

    #[test]
    fn a_run_of_forty_lost_frames_is_outlasted_within_a_second() {
        for (bytes, frames) in [(0, 1), (4000, 1), (16_000, 2), (125_000, 14)] {
            assert!(pauses(bytes).take(40_usize.div_ceil(frames)).sum::<Duration>() < ms(1000), "{bytes}");
        }
    }

    #[test]
    fn a_deaf_worker_soon_asks_less_than_once_a_second() {
        for (bytes, most_fetches) in [(0, 224), (16_000, 58), (1 << 20, 7)] {
            assert!(
                pauses(bytes).skip(most_fetches - 1).take(1000).all(|pause| pause == ms(1280)),
                "{bytes}"
            );
        }
    }
}
