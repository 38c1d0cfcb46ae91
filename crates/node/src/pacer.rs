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
