//! Which hashes still vouch for a sample of the coming slice, and which to renew before they cease to.
//!
//! A release ends the trust in all hashes so far. From the trainers' request until the worker has said that it is
//! ready, earlier hashes also expire by [age](super::rounds). So a pass that is made too soon has to be made again. It is
//! put off until it will end just before the slice is needed: when trainers [ask](super::epoch_end), or the stream
//! [ends](super::stream_end) if that is later. If they are late, hashes are kept young, so that they need not wait.

use std::time::Duration;

use reshuffle_node::Time;
use reshuffle_plan::DiskPlan;
use reshuffle_store::Round;

use super::{
    epoch_end::{EpochEnd, Request},
    rounds::{LONGEST_TURN, ROUND_LASTS, Rounds},
    speed::Speed,
    stream_end::StreamEnd,
};

/// Which samples of the coming slice to read back now.
#[derive(Clone, Copy, PartialEq)]
pub enum Due {
    Nothing,
    /// Those whose hashes do not count.
    Untrusted,
    /// All with a hash from before this round, though some still count.
    Before(Round),
}

pub struct Trust {
    lasts: Duration,
    rounds: Rounds,
    trusted_from: Round,
    /// The round that began as trainers asked for the coming slice.
    asked_in: Option<Round>,
    pub has_said_ready: bool,
    /// See [`Demands::may_put_off_checks`](crate::cache::Demands::may_put_off_checks).
    pub may_put_off: bool,
    /// See [`Demands::is_ahead`](crate::cache::Demands::is_ahead).
    pub is_ahead: bool,
    pub epoch_end: EpochEnd,
    pub stream_end: StreamEnd,
    pub speed: Speed,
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
            may_put_off: false,
            is_ahead: false,
            epoch_end: EpochEnd::default(),
            stream_end: StreamEnd::default(),
            speed: Speed::new(),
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
        self.speed.note_time(self.rounds.advance(now, was_reading));
        self.epoch_end.keep_time(now);
        if self.asked_in.is_some() && !self.has_said_ready {
            self.trusted_from = self.unexpired_from();
        }
    }

    pub fn note_release(&mut self, now: Time) {
        self.trusted_from = self.rounds.begin(now);
        self.rounds.forget_all_but_the_current();
        self.epoch_end.note_release(now);
        self.speed.note_release();
    }

    pub fn note_request(&mut self, now: Time) {
        (self.asked_in, self.has_said_ready) = (Some(self.rounds.begin(now)), false);
        self.trusted_from = self.unexpired_from();
        self.epoch_end.note_request(now);
    }

    pub fn end_request(&mut self) {
        self.asked_in = None;
    }

    /// The first round whose hashes would count if trainers were waiting now.
    pub fn unexpired_from(&self) -> Round {
        self.first_round_within(self.lasts)
    }

    /// When hashes of this round would expire if trainers were waiting. Those from after their request never do.
    pub fn expiry_of(&self, now: Time, round: Round) -> Option<Time> {
        let ages = self.asked_in.is_none_or(|asked_in| round < asked_in);
        ages.then(|| now.saturating_add(self.lasts.saturating_sub(self.rounds.age_of(round))))
    }

    pub fn due(&self, now: Time, plan: &DiskPlan) -> Due {
        if self.is_ahead {
            return Due::Nothing;
        }
        if self.asked_in.is_some() || !self.may_put_off {
            let is_awaited = self.asked_in.is_some() && !self.has_said_ready;
            return if is_awaited { self.renewal() } else { Due::Untrusted };
        }
        // A pass serves until its hashes expire. Trainers may be early or late, but the stream is seldom early.
        let pass = self.speed.time_to_allow(plan.slice_bytes());
        let meanwhile = if self.speed.is_known(plan.slice_bytes()) { Due::Nothing } else { Due::Untrusted };
        if !self.stream_end.may_be_within(now, pass.saturating_add(self.lasts / 8)) {
            return meanwhile;
        }
        match self.epoch_end.forecast(now, pass.saturating_add(self.lasts / 2), plan.unread_samples()) {
            Request::Far => meanwhile,
            Request::Near => self.renewal(),
            Request::Unknown => Due::Untrusted,
        }
    }

    /// Hashes are renewed a turn of the loop before they would expire.
    fn renewal(&self) -> Due {
        let age = self.lasts.saturating_sub(LONGEST_TURN);
        if age > ROUND_LASTS { Due::Before(self.first_round_within(age)) } else { Due::Untrusted }
    }

    fn first_round_within(&self, age: Duration) -> Round {
        self.rounds.first_younger_than(age).min(self.asked_in.unwrap_or(Round::MAX)).max(self.trusted_from)
    }
}
