//! Which hashes still vouch for a sample of the coming slice, and which to renew before they cease to.
//!
//! A release ends the trust in all hashes so far. From the trainers' request until the worker has said that it is
//! ready, earlier hashes also expire by [age](super::rounds). So that trainers need not wait for that, hashes are kept
//! young from shortly before the request is [expected](super::epoch_end).

use std::time::Duration;

use reshuffle_node::{Time, machine::ms};
use reshuffle_plan::DiskPlan;
use reshuffle_store::Round;

use super::{
    epoch_end::EpochEnd,
    rounds::{ROUND_LASTS, Rounds},
};

/// A disk is taken to be slow until it has shown otherwise, so that its first pass begins in good time.
const ASSUMED_SPEED: Speed = Speed { bytes: 2 << 20, time: ms(20) };
/// A pass begins so many times its expected length before the request.
const LEAD_IN_PASSES: f64 = 1.5;

pub struct Trust {
    lasts: Duration,
    rounds: Rounds,
    trusted_from: Round,
    /// The round that began as trainers asked for the coming slice.
    asked_in: Option<Round>,
    pub has_said_ready: bool,
    pub epoch_end: EpochEnd,
    /// The speed of about the last slice's worth of reading.
    speed: Speed,
}

struct Speed {
    bytes: u64,
    time: Duration,
}

impl Trust {
    pub fn new(lasts: Duration) -> Self {
        let rounds = Rounds::new();
        Self {
            lasts,
            trusted_from: rounds.current(),
            rounds,
            asked_in: None,
            has_said_ready: false,
            epoch_end: EpochEnd::default(),
            speed: ASSUMED_SPEED,
        }
    }

    pub fn round(&self) -> Round {
        self.rounds.current()
    }

    /// The first round whose hashes count.
    pub fn trusted_from(&self) -> Round {
        self.trusted_from
    }

    pub fn keep_time(&mut self, now: Time, was_reading: bool) {
        self.speed.time += self.rounds.advance(now, was_reading);
        self.epoch_end.keep_time(now);
        if self.asked_in.is_some() && !self.has_said_ready {
            self.trusted_from = self.unexpired_from();
        }
    }

    pub fn note_release(&mut self, now: Time) {
        self.trusted_from = self.rounds.begin(now);
        self.rounds.forget_all_but_the_current();
        self.epoch_end.note_release(now);
    }

    pub fn note_request(&mut self, now: Time) {
        (self.asked_in, self.has_said_ready) = (Some(self.rounds.begin(now)), false);
        self.trusted_from = self.unexpired_from();
        self.epoch_end.note_request(now);
    }

    pub fn end_request(&mut self) {
        self.asked_in = None;
    }

    pub fn note_read(&mut self, bytes: u64, plan: &DiskPlan) {
        self.speed.bytes += bytes;
        if self.speed.bytes > plan.slice_bytes().max(ASSUMED_SPEED.bytes) {
            self.speed = Speed { bytes: self.speed.bytes / 2, time: self.speed.time / 2 };
        }
    }

    /// The first round whose hashes would count if trainers were waiting now.
    pub fn unexpired_from(&self) -> Round {
        self.first_round_within(self.lasts)
    }

    /// The round before which hashes should be renewed now, if any should be that still count.
    pub fn renew_before(&self, now: Time, plan: &DiskPlan) -> Option<Round> {
        let renewal_age = self.lasts / 4 * 3;
        let is_wanted_soon = if self.asked_in.is_some() {
            !self.has_said_ready
        } else {
            let passes = LEAD_IN_PASSES * plan.slice_bytes() as f64 / self.speed.bytes as f64;
            let lead = Duration::try_from_secs_f64(self.speed.time.as_secs_f64() * passes).ok()?;
            self.epoch_end.is_near(now, lead.saturating_add(self.lasts / 2), plan.unread_samples())
        };
        (is_wanted_soon && renewal_age > ROUND_LASTS).then(|| self.first_round_within(renewal_age))
    }

    fn first_round_within(&self, age: Duration) -> Round {
        self.rounds.first_younger_than(age).min(self.asked_in.unwrap_or(Round::MAX)).max(self.trusted_from)
    }
}
