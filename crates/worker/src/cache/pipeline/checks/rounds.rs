//! The age of hashes. Time is counted in *rounds* of a second, so that the store needs four bytes to date a hash.
//!
//! Ages go by a clock that stands still while the coming slice is being read back. That is done oldest hash first, so
//! since any hash was made, the clock has stood still for at most one read of the slice. This is the promise of
//! `--trust-hashes-for`, and it rests on no estimate of the disk's speed.

use std::{collections::VecDeque, time::Duration};

use reshuffle_node::{Time, machine::ms};
use reshuffle_store::Round;

pub const ROUND_LASTS: Duration = ms(1000);
const MOST_ROUNDS: usize = 4096;
/// A longer gap between two turns of the loop was a pause of the process, in which nothing was read.
pub const LONGEST_TURN: Duration = ms(500);

/// Stands for every hash that no longer counts, and for none at all. It is before all real rounds.
pub const EXPIRED: Round = Round::MIN;

pub struct Rounds {
    current: Round,
    next_begins_at: Time,
    /// What `clock` read as each round began. Of very many, early ones are left out.
    begun: VecDeque<(Duration, Round)>,
    clock: Duration,
    clock_set_at: Time,
}

impl Rounds {
    pub fn new() -> Self {
        let current = EXPIRED.saturating_add(1);
        Self {
            current,
            next_begins_at: Time::ZERO,
            begun: [(Duration::ZERO, current)].into(),
            clock: Duration::ZERO,
            clock_set_at: Time::ZERO,
        }
    }

    pub fn current(&self) -> Round {
        self.current
    }

    /// Returns how much of the time since the last call went into reading the slice.
    pub fn advance(&mut self, now: Time, was_reading: bool) -> Duration {
        let passed = now.saturating_sub(self.clock_set_at);
        let reading = if was_reading { passed.min(LONGEST_TURN) } else { Duration::ZERO };
        (self.clock, self.clock_set_at) = (self.clock + passed - reading, now);
        if now >= self.next_begins_at {
            self.begin(now);
        }
        reading
    }

    pub fn begin(&mut self, now: Time) -> Round {
        (self.current, self.next_begins_at) = (self.current.saturating_add(1), now + ROUND_LASTS);
        if self.begun.len() == MOST_ROUNDS {
            // The first stays, so that trust for longer than the epoch has lasted costs no reading.
            self.begun.remove(1);
        }
        self.begun.push_back((self.clock, self.current));
        self.current
    }

    pub fn forget_all_but_the_current(&mut self) {
        self.begun.drain(..self.begun.len() - 1);
    }

    /// No hash of this round or a later one is older.
    pub fn age_of(&self, round: Round) -> Duration {
        let later = self.begun.partition_point(|&(_, begun)| begun <= round);
        later.checked_sub(1).map_or(Duration::MAX, |nth| self.clock - self.begun[nth].0)
    }

    /// The first round whose hashes are all younger than `age`. It may be the one that has yet to begin.
    pub fn first_younger_than(&self, age: Duration) -> Round {
        let old = self.begun.partition_point(|&(at, _)| at.saturating_add(age) <= self.clock);
        self.begun.get(old).map_or(self.current.saturating_add(1), |&(_, round)| round)
    }
}
