//! Whether a sender uses its share of the cap. While it does not, the master gives most of that to those that do.

use std::time::Duration;

use reshuffle_node::{Time, machine::ms};

const MEASURE_FOR: Duration = ms(100);
/// A sender that keeps up misses its share by a burst or two.
const USED_FROM: f64 = 0.95;

/// Why a sender is not sending at this moment.
#[derive(Clone, Copy, PartialEq)]
pub enum WaitsFor {
    ItsShare,
    /// Something to send, room at the workers, or a rate that it has lowered itself.
    SomethingElse,
    /// The sender is behind.
    Nothing,
}

#[derive(Default)]
pub struct ShareUsage {
    began_at: Time,
    sent_bytes: u64,
    has_waited_for_its_share: bool,
    has_waited_otherwise: bool,
    is_used: bool,
}

impl ShareUsage {
    pub fn count_sent(&mut self, wire_bytes: u64) {
        self.sent_bytes += wire_bytes;
    }

    /// A sender that only its share holds back uses it, even if it is often kept from its core and so sends less.
    /// With a smaller share it would send less again, and the stream would wait for its segments.
    pub fn measure(&mut self, now: Time, share_bits_per_second: Option<u64>, waits_for: WaitsFor) {
        self.has_waited_for_its_share |= waits_for == WaitsFor::ItsShare;
        self.has_waited_otherwise |= waits_for == WaitsFor::SomethingElse;
        let elapsed = now.saturating_sub(self.began_at);
        if elapsed >= MEASURE_FOR {
            let rate = 8.0 * self.sent_bytes as f64 / elapsed.as_secs_f64();
            let is_used = share_bits_per_second.is_some_and(|share| rate >= USED_FROM * share as f64)
                || (self.has_waited_for_its_share && !self.has_waited_otherwise);
            *self = Self { began_at: now, is_used, ..Self::default() };
        }
    }

    pub fn is_used(&self) -> bool {
        self.is_used
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Over one measurement, with a share of 100,000 bytes.
    fn is_used(sent_bytes: u64, waits: [WaitsFor; 2]) -> bool {
        let mut usage = ShareUsage::default();
        usage.count_sent(sent_bytes);
        for (now, waits_for) in [ms(50), ms(100)].into_iter().zip(waits) {
            usage.measure(now, Some(8_000_000), waits_for);
        }
        usage.is_used()
    }

    #[test]
    fn a_share_is_given_up_only_by_a_sender_that_something_else_holds_back() {
        use WaitsFor::*;
        assert!(is_used(99_000, [SomethingElse, ItsShare]));
        assert!(is_used(20_000, [Nothing, ItsShare]), "it was kept from its core");
        assert!(!is_used(20_000, [SomethingElse, ItsShare]), "its corpus is slow");
        assert!(!is_used(20_000, [Nothing, Nothing]), "its own link is slow");
    }
}
