//! Whether a sender uses its share of the cap. While it does not, the master gives most of that to those that do.

use std::time::Duration;

use crate::{Time, machine::ms};

const MEASURE_FOR: Duration = ms(100);
/// A sender that keeps up misses its share by a burst or two.
const USED_FROM: f64 = 0.95;

#[derive(Default)]
pub struct ShareUsage {
    began_at: Time,
    sent_bytes: u64,
    is_used: bool,
}

impl ShareUsage {
    pub fn count_sent(&mut self, wire_bytes: u64) {
        self.sent_bytes += wire_bytes;
    }

    /// `next_bytes` is the datagram that waits for its turn, if one does. It counts as sent: on a slow link it
    /// would else decide, and the shares would drift apart by chance.
    pub fn measure(&mut self, now: Time, share_bits_per_second: Option<u64>, next_bytes: u64) {
        let elapsed = now.saturating_sub(self.began_at);
        if elapsed >= MEASURE_FOR {
            let rate = 8.0 * (self.sent_bytes + next_bytes) as f64 / elapsed.as_secs_f64();
            let is_used = share_bits_per_second.is_some_and(|share| rate >= USED_FROM * share as f64);
            *self = Self { began_at: now, sent_bytes: 0, is_used };
        }
    }

    pub fn is_used(&self) -> bool {
        self.is_used
    }
}
