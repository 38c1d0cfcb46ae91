//! How much to have under way, so that a long round trip does not leave a link idle.

use std::{collections::VecDeque, time::Duration};

use crate::{Time, machine::ms};

/// Anything slower is a queue or a stall, and not distance.
const LONGEST_ROUND_TRIP: Duration = ms(1000);

/// What a path holds is what it confirms in one round trip. Only the shortest trip seen counts, since
/// longer ones include the queue that we made ourselves.
#[derive(Default)]
pub(crate) struct Pipe {
    round_trip: Option<Duration>,
    confirmed: VecDeque<(Time, u64)>,
    bytes: u64,
}

impl Pipe {
    pub fn time(&mut self, round_trip: Duration) {
        self.round_trip = Some(round_trip.min(self.round_trip.unwrap_or(LONGEST_ROUND_TRIP)));
    }

    pub fn confirm(&mut self, now: Time, bytes: u64) {
        let Some(round_trip) = self.round_trip.filter(|_| bytes > 0) else { return };
        self.confirmed.push_back((now, bytes));
        self.bytes += bytes;
        while let Some((_, bytes)) = self.confirmed.pop_front_if(|(at, _)| *at + round_trip <= now) {
            self.bytes -= bytes;
        }
    }

    /// Twice what the path holds: a window that is the limit then doubles with every round trip.
    pub fn window_bytes(&self) -> u64 {
        2 * self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One byte a millisecond, each confirmed after `took`.
    fn window_after(pipe: &mut Pipe, milliseconds: std::ops::Range<u64>, took: u64) -> u64 {
        for now in milliseconds {
            pipe.time(ms(took));
            pipe.confirm(ms(now), 1);
        }
        pipe.window_bytes()
    }

    #[test]
    fn the_window_follows_distance_and_not_queues() {
        let pipe = &mut Pipe::default();
        assert_eq!(window_after(pipe, 0..5000, 3000), 2000);
        assert_eq!(window_after(pipe, 5000..6000, 150), 300);
        assert_eq!(window_after(pipe, 6000..9000, 900), 300);
        assert_eq!(window_after(pipe, 20_000..20_001, 900), 2);
    }
}
