//! Measures a rate, so that windows can be sized in time: short on a narrow link, and long enough at 100 Gbit/s.

use std::time::Duration;

use reshuffle_node::{Time, machine::ms};

const INTERVAL: Duration = ms(50);
const HALF_LIFE: Duration = ms(2000);
/// What a thread is given at once: little enough to keep many busy, and enough to make a wake-up worth while.
const BATCH: Duration = Duration::from_micros(500);
const MIN_BATCH_BYTES: u64 = 512 << 10;
const MAX_BATCH_BYTES: u64 = 2 << 20;

/// The highest rate that has lately lasted for two intervals. One alone may only have filled a queue.
#[derive(Default)]
pub struct Throughput {
    began_at: Time,
    bytes: u64,
    last_bytes_per_s: f64,
    peak_bytes_per_s: f64,
}

impl Throughput {
    pub fn count(&mut self, now: Time, bytes: u64) {
        let elapsed = now.saturating_sub(self.began_at);
        if elapsed >= INTERVAL {
            let rate = self.bytes as f64 / elapsed.as_secs_f64();
            let faded = self.peak_bytes_per_s / (1.0 + elapsed.div_duration_f64(HALF_LIFE));
            let peak_bytes_per_s = faded.max(rate.min(self.last_bytes_per_s));
            *self = Self { began_at: now, bytes: 0, last_bytes_per_s: rate, peak_bytes_per_s };
        }
        self.bytes += bytes;
    }

    pub fn batch_bytes(&self) -> u64 {
        let n = if reshuffle_plan::trying(b'b') { 3 } else { 1 };
        self.bytes_in(n * BATCH).clamp(MIN_BATCH_BYTES, u64::from(n) * MAX_BATCH_BYTES)
    }

    pub fn bytes_in(&self, time: Duration) -> u64 {
        (self.peak_bytes_per_s * time.as_secs_f64()) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_a_rate_that_lasts_and_not_one_burst() {
        let mut throughput = Throughput::default();
        let mut after = |intervals: std::ops::Range<u32>, bytes| {
            intervals.for_each(|number| throughput.count(INTERVAL * number, bytes));
            throughput.bytes_in(INTERVAL)
        };
        after(1..2, 1 << 30);
        assert_eq!(after(2..9, 1000), 1000);
        assert_eq!(after(9..12, 1 << 20), 1 << 20);
        assert_eq!(after(12..900, 1000), 1000);
    }
}
