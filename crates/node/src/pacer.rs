//! Keeps a series of messages to a rate. Each may go once those before it have had their time.

use std::time::Duration;

use crate::{Time, machine::ms};

/// A node that was kept from its core makes up for so much lost time. Longer idleness is not saved up.
const CATCH_UP: Duration = ms(10);

#[derive(Default)]
pub struct Pacer {
    pub bits_per_second: Option<u64>,
    free_at: Time,
}

impl Pacer {
    /// When the next message may go.
    pub fn free_at(&self) -> Time {
        self.free_at
    }

    /// What is still owed for earlier messages is paid at the new rate.
    pub fn set_rate(&mut self, now: Time, bits_per_second: Option<u64>) {
        let rates = std::mem::replace(&mut self.bits_per_second, bits_per_second).zip(bits_per_second);
        if let Some((old, new)) = rates.filter(|(old, new)| old != new && self.free_at > now) {
            let owed =
                (self.free_at - now).as_nanos().saturating_mul(old.max(1).into()) / u128::from(new.max(1));
            self.free_at = now + Duration::from_nanos(owed.try_into().unwrap_or(u64::MAX));
        }
    }

    pub fn charge(&mut self, now: Time, bytes: u64) {
        if let Some(takes) = self.time_for(bytes) {
            self.free_at = self.free_at.max(now.saturating_sub(CATCH_UP)) + takes;
        }
    }

    /// Puts right a charge that had to be made before the message's length was known.
    pub fn correct(&mut self, now: Time, charged_bytes: u64, bytes: u64) {
        match charged_bytes.checked_sub(bytes) {
            Some(excess) => {
                self.free_at = self.free_at.saturating_sub(self.time_for(excess).unwrap_or_default())
            }
            None => self.charge(now, bytes - charged_bytes),
        }
    }

    fn time_for(&self, bytes: u64) -> Option<Duration> {
        self.bits_per_second.map(|rate| Duration::from_secs_f64(bytes as f64 * 8.0 / rate.max(1) as f64))
    }

    /// How much goes in so long, but no more than `most`.
    pub fn bytes_in(&self, time: Duration, most: u64) -> u64 {
        self.bits_per_second.map_or(most, |rate| most.min((rate as f64 / 8.0 * time.as_secs_f64()) as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_that_was_sent_at_a_small_share_is_paid_off_at_the_next() {
        let mut pacer = Pacer::default();
        pacer.set_rate(ms(0), Some(8000));
        pacer.charge(ms(0), 9000);
        pacer.set_rate(ms(1000), Some(64_000));
        assert_eq!(pacer.free_at(), ms(2000));
    }
}
