//! Estimates how many bytes to have under way, so that a long round trip does not leave a link idle.

use std::{collections::VecDeque, time::Duration};

use crate::{Time, machine::ms};

/// Longer round trips count as this long. They are a queue or a stall, and not distance.
const LONGEST_ROUND_TRIP: Duration = ms(1000);

/// Measures a path's bandwidth-delay product: the bytes that it confirms in one round trip.
#[derive(Default)]
pub struct WindowEstimator {
    /// The shortest seen, since longer ones include the queue that we made ourselves.
    round_trip: Option<Duration>,
    /// The confirmations of the last round trip, and their sum.
    confirmed: VecDeque<(Time, u64)>,
    confirmed_bytes: u64,
    /// When the confirmation before those came.
    earlier_at: Option<Time>,
}

impl WindowEstimator {
    pub fn record_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = Some(round_trip.min(self.round_trip.unwrap_or(LONGEST_ROUND_TRIP)));
    }

    /// Nothing has crossed before `now`, so the first confirmation is for the time since.
    pub fn begin(&mut self, now: Time) {
        self.earlier_at = Some(now);
    }

    pub fn record_confirmed(&mut self, now: Time, bytes: u64) {
        let Some(round_trip) = self.round_trip.filter(|_| bytes > 0) else { return };
        self.confirmed.push_back((now, bytes));
        self.confirmed_bytes += bytes;
        while let Some((at, bytes)) = self.confirmed.pop_front_if(|(at, _)| *at + round_trip <= now) {
            self.confirmed_bytes -= bytes;
            self.earlier_at = Some(at);
        }
    }

    /// Twice the product, so that a window which limits the rate doubles with every round trip.
    pub fn window_bytes(&self) -> u64 {
        2 * (self.confirmed_bytes - self.bytes_that_crossed_earlier().unwrap_or(0))
    }

    /// The oldest confirmation is for all that has crossed since the one before it. On a slow link one large block
    /// takes many round trips, and to count it whole would open the window to a queue of such blocks.
    fn bytes_that_crossed_earlier(&self) -> Option<u64> {
        let (&(first_at, bytes), &(last_at, _)) = self.confirmed.front().zip(self.confirmed.back())?;
        let (earlier_at, round_trip_began_at) = (self.earlier_at?, last_at.saturating_sub(self.round_trip?));
        let share = round_trip_began_at.saturating_sub(earlier_at).div_duration_f64(first_at - earlier_at);
        Some((bytes as f64 * share.min(1.0)) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One byte a millisecond, each confirmed after `took`.
    fn window_after(estimator: &mut WindowEstimator, milliseconds: std::ops::Range<u64>, took: u64) -> u64 {
        for now in milliseconds {
            estimator.record_round_trip(ms(took));
            estimator.record_confirmed(ms(now), 1);
        }
        estimator.window_bytes()
    }

    #[test]
    fn the_window_follows_distance_and_not_queues() {
        let estimator = &mut WindowEstimator::default();
        assert_eq!(window_after(estimator, 0..5000, 3000), 2000);
        assert_eq!(window_after(estimator, 5000..6000, 150), 300);
        assert_eq!(window_after(estimator, 6000..9000, 900), 300);
        assert_eq!(window_after(estimator, 20_000..20_001, 900), 2);
    }

    #[test]
    fn a_block_that_takes_many_round_trips_is_not_taken_for_distance() {
        let mut estimator = WindowEstimator::default();
        estimator.record_round_trip(ms(2));
        for second in 1..=3 {
            estimator.record_confirmed(ms(1000 * second), 1_000_000);
        }
        assert_eq!(estimator.window_bytes(), 4000);
    }
}
