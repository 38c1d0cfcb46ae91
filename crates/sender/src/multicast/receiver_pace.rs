//! A token bucket for each receiver. A sender can make datagrams several times as fast as one worker's thread takes them
//! from its socket, which matters where a few workers hear most of the stream.

use std::time::Duration;

use reshuffle_node::{LinkId, Time};
use rustc_hash::FxHashMap;

/// 40 Gbit/s, which is more than a worker can store.
const BYTES_PER_NANOSECOND: u64 = 5;
/// 5 MB at that rate. Timers are no finer.
const BURST: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct ReceiverPace {
    /// When each will have taken all that it was sent.
    free_at: FxHashMap<LinkId, Time>,
    latest: Time,
}

impl ReceiverPace {
    pub fn charge(&mut self, now: Time, receivers: &[LinkId], bytes: u64) {
        let takes = Duration::from_nanos(bytes / BYTES_PER_NANOSECOND);
        for &receiver in receivers {
            // One that has gone is not taken in again.
            if let Some(free_at) = self.free_at.get_mut(&receiver) {
                *free_at = now.max(*free_at) + takes;
                self.latest = self.latest.max(*free_at);
            }
        }
    }

    /// When more may be sent, to anybody.
    pub fn due_at(&self) -> Time {
        self.latest.saturating_sub(BURST)
    }

    pub fn add(&mut self, receiver: LinkId) {
        self.free_at.insert(receiver, Time::ZERO);
    }

    pub fn remove(&mut self, receiver: LinkId) {
        self.free_at.remove(&receiver);
    }
}
