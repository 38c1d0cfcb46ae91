//! Finds out whether a rate that keeps sinking has to.
//!
//! Loss that rises and falls by itself looks cured by every cut that it happens to fall after. So after several cuts that each
//! reached a new low, the rate is doubled again and again. A full network then delivers no more, and the rate goes back to where
//! it was. Otherwise it ends where the descent began.

use std::time::Duration;

use reshuffle_node::{Time, machine::ms};

/// A cut to this share of the lowest rate so far is a new low.
const NEW_LOW: f64 = 0.85;
/// Congestion takes fewer, unless it is extreme. After a climb in vain, twice as many must come.
const LOWS_BEFORE_A_CLIMB: i32 = 4;
/// At twice the rate a full network lets half as many of the frames through. A climb ends below this share.
const LEAST_SURVIVAL: f64 = 0.65;
/// Where fewer get through, halving that would be lost in the noise.
const MEASURABLE_SURVIVAL: f64 = 0.2;
/// Requests may take so long to show a rate's loss.
const STEP: Duration = ms(700);

/// Rates are in bits a second.
pub struct Descent {
    top: f64,
    low: f64,
    new_lows: i32,
    climb: Option<Climb>,
}

struct Climb {
    rate: f64,
    survival_before: f64,
    step_at: Time,
}

pub enum Verdict {
    Try(f64),
    /// The network is full, and this is the rate to go back to.
    Congested(f64),
    /// The loss does not depend on the rate.
    Needless,
}

impl Descent {
    pub fn from(rate: f64) -> Self {
        Self { top: rate, low: rate, new_lows: 0, climb: None }
    }

    /// Returns the rate to go on with: `limit`, unless a climb begins. `is_floor` says that no cut can go lower.
    pub fn cut(&mut self, now: Time, limit: f64, is_floor: bool, loss: f64) -> f64 {
        if limit < NEW_LOW * self.low || is_floor {
            (self.low, self.new_lows) = (limit, self.new_lows + 1);
            if self.new_lows >= LOWS_BEFORE_A_CLIMB && 1.0 - loss >= MEASURABLE_SURVIVAL {
                let climb = Climb {
                    rate: 2.0 * limit / (1.0 - loss),
                    survival_before: 1.0 - loss,
                    step_at: now + STEP,
                };
                return self.climb.insert(climb).rate;
            }
        }
        limit
    }

    pub fn is_over_at(&self, rate: f64) -> bool {
        rate > 2.0 * self.low
    }

    /// Takes the latest loss. Nothing unless a climb is under way.
    pub fn judge(&mut self, now: Time, loss: f64) -> Option<Verdict> {
        let climb = self.climb.as_mut()?;
        if 1.0 - loss < LEAST_SURVIVAL * climb.survival_before {
            (self.climb, self.new_lows) = (None, -LOWS_BEFORE_A_CLIMB);
            return Some(Verdict::Congested(self.low));
        }
        if now >= climb.step_at {
            if climb.rate >= self.top {
                return Some(Verdict::Needless);
            }
            (climb.rate, climb.step_at) = (2.0 * climb.rate, now + STEP);
        }
        Some(Verdict::Try(climb.rate))
    }
}
