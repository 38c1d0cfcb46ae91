//! Pools what the callers of one owner have found out about its speed, under `--transport peers`.
//!
//! Each caller needs a second to tell that an owner is slow. Meanwhile it fills the owner's port, which also holds up the
//! acknowledgements for the owner's own slice. So once several have complained, the owner tells later ones at once.

use std::{collections::VecDeque, time::Duration};

use reshuffle_node::Time;

const COMPLAINTS: usize = 3;
const COMPLAINTS_WITHIN: Duration = Duration::from_secs(10);
/// Callers then judge afresh. The time doubles whenever they soon come to the same verdict.
const SHORTEST_SLOW_FOR: Duration = Duration::from_secs(10);
const LONGEST_SLOW_FOR: Duration = Duration::from_secs(80);

#[derive(Default)]
pub struct Reputation {
    complaints: VecDeque<Time>,
    slow_for: Duration,
    slow_until: Time,
}

impl Reputation {
    pub fn is_slow(&self, now: Time) -> bool {
        now < self.slow_until
    }

    pub fn hear_complaint(&mut self, now: Time) {
        if self.is_slow(now) {
            return;
        }
        self.complaints.retain(|&at| now < at + COMPLAINTS_WITHIN);
        self.complaints.push_back(now);
        if self.complaints.len() == COMPLAINTS {
            let longer =
                if now < self.slow_until + COMPLAINTS_WITHIN { 2 * self.slow_for } else { Duration::ZERO };
            self.slow_for = longer.clamp(SHORTEST_SLOW_FOR, LONGEST_SLOW_FOR);
            self.slow_until = now + self.slow_for;
            self.complaints.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns for how many seconds the owner is slow after the last of these complaints.
    fn slow_for(reputation: &mut Reputation, seconds: [u64; 3]) -> usize {
        seconds.into_iter().for_each(|second| reputation.hear_complaint(Time::from_secs(second)));
        (seconds[2]..).take_while(|&second| reputation.is_slow(Time::from_secs(second))).count()
    }

    #[test]
    fn several_complaints_make_an_owner_slow_for_a_while_and_for_longer_if_they_return() {
        let reputation = &mut Reputation::default();
        let complaints = [[100, 106, 112], [200; 3], [211; 3], [232; 3], [1000; 3]];
        assert_eq!(complaints.map(|seconds| slow_for(reputation, seconds)), [0, 10, 20, 40, 10]);
    }
}
