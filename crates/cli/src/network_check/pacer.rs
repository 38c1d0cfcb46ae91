//! Keeps a sender to a rate.

use std::time::{Duration, Instant};

/// How much a sender that was off its core may send at once to catch up. More would overflow the very queues
/// that the test is judging.
const MAX_CATCH_UP_BYTES: u64 = 1 << 20;

pub struct Pacer {
    bits_per_second: u64,
    /// When all that was sent so far will have crossed.
    free_at: Instant,
}

impl Pacer {
    pub fn new(bits_per_second: u64, now: Instant) -> Self {
        Self { bits_per_second, free_at: now }
    }

    /// Takes note of bytes that were sent, and returns how long to wait before sending more.
    pub fn delay_after(&mut self, bytes: u64, now: Instant) -> Duration {
        let behind = now.saturating_duration_since(self.free_at);
        self.free_at += behind.saturating_sub(self.time_for(MAX_CATCH_UP_BYTES)) + self.time_for(bytes);
        self.free_at.saturating_duration_since(now)
    }

    fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 * 8.0 / self.bits_per_second as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_to_the_rate_and_catches_up_only_so_far() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut pacer = Pacer::new(8_000_000, start);
        assert_eq!([(); 2].map(|()| pacer.delay_after(250_000, start)), [ms(250), ms(500)]);

        let much_later = start + ms(60_000);
        let at_once = (0..).take_while(|_| pacer.delay_after(100_000, much_later).is_zero()).count();
        assert_eq!(at_once as u64, MAX_CATCH_UP_BYTES / 100_000);
    }
}
