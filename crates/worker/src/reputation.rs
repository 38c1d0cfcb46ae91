//! Pools what the callers of one owner have found out about its speed, under `--transport peers`.
//!
//! Each caller needs a second to tell that an owner is slow. Meanwhile it fills the owner's port, which also holds up the
//! acknowledgements for the owner's own slice. So once several have complained, the owner tells later ones at once.
//!
//! One caller is sure only after seconds, as TCP divides even a healthy port very unevenly. But such a port serves
//! somebody well. So an owner is also slow as soon as several callers that suspect it get little even together, and
//! hardly any is *content*.

use std::{collections::VecDeque, time::Duration};

use reshuffle_node::Time;

const COMPLAINTS: usize = 3;
const COMPLAINTS_WITHIN: Duration = Duration::from_secs(10);
/// A caller that has been served for this long, and has voiced no suspicion within it, is content. One that leaves
/// with none clears the owner for as long.
pub const SUSPICION_LASTS: Duration = Duration::from_millis(1500);
/// Each worker copies from four owners or more at once, so the callers of a healthy one get 400% together.
const MOST_PERCENT_TOGETHER: u32 = 130;
/// Callers then judge afresh. The time doubles whenever they soon come to the same verdict.
const SHORTEST_SLOW_FOR: Duration = Duration::from_secs(10);
const LONGEST_SLOW_FOR: Duration = Duration::from_secs(80);

#[derive(Default)]
pub struct Reputation {
    complaints: VecDeque<Time>,
    content_until: Time,
    slow_for: Duration,
    slow_until: Time,
}

/// What one caller makes of the owner.
#[derive(Clone, Copy, Default)]
pub struct Opinion {
    pub served_since: Option<Time>,
    pub suspected_at: Option<Time>,
    /// What it then got, of what it got from the mean owner.
    pub percent: u8,
}

impl Opinion {
    fn suspects(&self, now: Time) -> bool {
        self.suspected_at.is_some_and(|at| now < at + SUSPICION_LASTS)
    }
}

impl Reputation {
    pub fn note_departure(&mut self, now: Time, caller: Opinion) {
        if caller.served_since.is_some() && !caller.suspects(now) {
            self.content_until = now + SUSPICION_LASTS;
        }
    }

    /// Call it with all callers whenever one voices a suspicion.
    pub fn weigh(&mut self, now: Time, callers: impl Iterator<Item = Opinion>) {
        let (suspecting, others): (Vec<_>, _) = callers.partition(|it| it.suspects(now));
        let is_content = |it: &Opinion| it.served_since.is_some_and(|at| now >= at + SUSPICION_LASTS);
        let content = others.iter().filter(|it| is_content(it)).count();
        let percent: u32 = suspecting.iter().map(|it| u32::from(it.percent)).sum();
        if suspecting.len() >= COMPLAINTS * content.max(1)
            && percent <= MOST_PERCENT_TOGETHER
            && now >= self.content_until
            && !self.is_slow(now)
        {
            self.become_slow(now);
        }
    }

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
            self.become_slow(now);
        }
    }

    fn become_slow(&mut self, now: Time) {
        let longer =
            if now < self.slow_until + COMPLAINTS_WITHIN { 2 * self.slow_for } else { Duration::ZERO };
        self.slow_for = longer.clamp(SHORTEST_SLOW_FOR, LONGEST_SLOW_FOR);
        self.slow_until = now + self.slow_for;
        self.complaints.clear();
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
    fn suspicions_make_an_owner_slow_only_if_its_callers_get_little_together() {
        let now = Time::from_secs(100);
        let ago = |seconds| Some(now - Duration::from_secs(seconds));
        let caller = |served_since, suspected_at| Opinion { served_since, suspected_at, percent: 30 };
        let is_slow = |suspecting, staying, leaving| {
            let mut reputation = Reputation::default();
            reputation.note_departure(now, leaving);
            reputation
                .weigh(now, std::iter::repeat_n(caller(ago(1), ago(0)), suspecting).chain([staying; 2]));
            reputation.is_slow(now)
        };
        let (unserved, new) = (Opinion::default(), caller(ago(1), None));
        assert!(is_slow(3, new, unserved) && is_slow(3, unserved, caller(ago(9), ago(1))));
        assert!(!is_slow(2, new, unserved) && !is_slow(3, unserved, new));
        assert!(!is_slow(5, new, unserved), "it only has many callers");
        assert!(!is_slow(3, caller(ago(2), None), unserved) && !is_slow(3, caller(ago(9), ago(2)), unserved));
    }

    #[test]
    fn several_complaints_make_an_owner_slow_for_a_while_and_for_longer_if_they_return() {
        let reputation = &mut Reputation::default();
        let complaints = [[100, 106, 112], [200; 3], [211; 3], [232; 3], [1000; 3]];
        assert_eq!(complaints.map(|seconds| slow_for(reputation, seconds)), [0, 10, 20, 40, 10]);
    }
}
