//! Judges whether the event loop needs threads for its sockets.
//!
//! A thread must be woken for each read or write that it takes over, and finds the bytes in another core's cache. That
//! costs more CPU than the loop would spend, so it pays only where the loop would be the limit.

use std::{mem, time::Duration};

use reshuffle_node::Time;

const WINDOW: Duration = Duration::from_millis(20);
/// A loop that moves less is busy with something other than its sockets.
const LEAST_BYTES_PER_SECOND: f64 = 200e6;
/// The load is high if the loop alone would need this share of a core.
const HIGH_SHARE: f64 = 0.6;
const STAYS_HIGH_FOR: Duration = Duration::from_millis(200);
/// While threads work, the loop's own cost cannot be measured. So the threshold grows by this factor in each window,
/// until the loop has had a window alone again.
const THRESHOLD_GROWTH: f64 = 1.01;

#[derive(Default)]
pub struct LoopLoad {
    window: Window,
    /// The traffic from which the load is high.
    threshold_bytes_per_second: f64,
    high_until: Time,
}

#[derive(Default)]
struct Window {
    began_at: Time,
    cpu_time_before: Duration,
    bytes: usize,
}

impl LoopLoad {
    /// `cpu_time` reads what the loop's thread has used so far.
    pub fn count_traffic(&mut self, now: Time, bytes: usize, cpu_time: impl FnOnce() -> Duration) {
        if now >= self.window.began_at + WINDOW {
            self.end_window(now, cpu_time());
        }
        self.window.bytes += bytes;
    }

    fn end_window(&mut self, now: Time, cpu_time: Duration) {
        let window =
            mem::replace(&mut self.window, Window { began_at: now, cpu_time_before: cpu_time, bytes: 0 });
        let bytes_per = |time: Duration| window.bytes as f64 / time.as_secs_f64();
        let threshold = match self.is_high(window.began_at) {
            true => THRESHOLD_GROWTH * self.threshold_bytes_per_second,
            false => HIGH_SHARE * bytes_per(cpu_time.saturating_sub(window.cpu_time_before)),
        };
        self.threshold_bytes_per_second = threshold.max(LEAST_BYTES_PER_SECOND);
        if bytes_per(now - window.began_at) >= self.threshold_bytes_per_second {
            self.high_until = now + STAYS_HIGH_FOR;
        }
    }

    pub fn is_high(&self, now: Time) -> bool {
        now < self.high_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many milliseconds the load is high, in phases of ten seconds. Each has megabytes a second, and the
    /// percentage of a core that the loop uses while it is alone.
    fn high_ms<const N: usize>(phases: [(usize, u32); N]) -> [usize; N] {
        let (mut load, mut now, mut cpu_time) = (LoopLoad::default(), Time::ZERO, Duration::ZERO);
        phases.map(|(megabytes, percent)| {
            let is_high = |_: &u32| {
                cpu_time += Duration::from_micros(10) * if load.is_high(now) { 5 } else { percent };
                now += Duration::from_millis(1);
                load.count_traffic(now, megabytes * 1000, || cpu_time);
                load.is_high(now)
            };
            (0..10_000).filter(is_high).count()
        })
    }

    #[test]
    fn a_loop_that_keeps_up_or_moves_little_gets_no_threads() {
        assert_eq!(high_ms([(0, 0), (900, 40), (100, 100)]), [0; 3]);
    }

    #[test]
    fn threads_stay_while_they_carry_more_than_the_loop_could() {
        let [fast, slow] = high_ms([(2000, 100), (500, 25)]);
        assert!(fast > 9700 && slow < 250, "{fast} and {slow} ms");
    }

    #[test]
    fn a_costly_start_does_not_keep_threads_for_good() {
        let [_, later] = high_ms([(400, 100), (400, 30)]);
        assert!(later < 1500, "{later} ms");
    }
}
