//! Times how long one worker's copies take to arrive, by its acknowledgements.

use std::{collections::VecDeque, time::Duration};

use reshuffle_wire::relay::{ACK_AT_ONCE_BYTES, ACK_BYTES};

use crate::Time;

#[derive(Default)]
pub struct LagMeter {
    /// For some of the copies: what the worker will have acknowledged once it has the copy, and when that was queued.
    timed: VecDeque<(u64, Time)>,
    last_took: Duration,
}

impl LagMeter {
    /// Notes a message of so many `bytes`, with which the worker's queue is `queue`.
    pub fn sent(&mut self, now: Time, bytes: u64, queue: std::ops::Range<u64>) {
        // Short messages are acknowledged only once they add up.
        let due_bytes =
            if bytes >= ACK_AT_ONCE_BYTES { queue.end } else { queue.end.saturating_sub(ACK_BYTES) };
        match self.timed.back() {
            None if due_bytes <= queue.start => self.last_took = Duration::ZERO,
            Some(&(last, _)) if due_bytes < last + ACK_AT_ONCE_BYTES => {}
            _ => self.timed.push_back((due_bytes, now)),
        }
    }

    pub fn acknowledged(&mut self, now: Time, bytes: u64) {
        while let Some((_, sent_at)) = self.timed.pop_front_if(|(due_bytes, _)| *due_bytes <= bytes) {
            self.last_took = now - sent_at;
        }
    }

    pub fn is_waiting(&self) -> bool {
        !self.timed.is_empty()
    }

    /// How long the last copy took, or the next has taken so far if that is longer.
    pub fn lag(&self, now: Time) -> Duration {
        self.timed.front().map_or(Duration::ZERO, |&(_, sent_at)| now - sent_at).max(self.last_took)
    }
}
