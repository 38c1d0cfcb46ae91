//! How fast each last owner has been in one exchange, to tell those that senders should help.
//!
//! All measures are relative, so a job that is evenly slow, or capped, has no slow owner. They also err towards the
//! owner: the usual speed counts the waits for our own cap and disk, and the suspect's does not.
//!
//! Healthy owners differ severalfold, by how many callers each has just then. So while other owners keep our port busy,
//! only one that is *far* slower than the median gets help. One that is less slow gets it in the *tail*, when our port
//! stands mostly idle for want of other owners. Among hundreds of workers, callers pile up at any owner that is a little
//! slower than most. So a crowd counts in an owner's favour, and so does the time that the rest of the exchange will take.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_marks::mark;
use reshuffle_node::{Time, machine::ms};
use reshuffle_wire::peer::MAX_CALLERS;

const FAR_SLOWER_BY: f64 = 8.0;
/// An owner with more callers than this may be slower to each in proportion. It is twice what owners have on average.
const CROWD: f64 = 8.0;
const SLOWER_IN_THE_TAIL_BY: f64 = 1.5;
/// In the tail, half of the owners are done, and the rest give together less than this part of what we took in before.
const TAIL_INTAKE: f64 = 0.4;
const TAIL_AFTER: Duration = ms(400);
/// An owner that is paused or restarting says nothing, and is waited for. One is *trickling* if its bytes have come in so
/// many ticks in a row, and can be judged at once.
const JUDGED_AFTER: Duration = ms(8000);
const TRICKLES_AFTER_TICKS: u32 = 3;
const TICK: Duration = ms(200);
const LONGEST_TICK: Duration = ms(1200);
/// The median of fewer owners is too unsteady to judge one at once.
const LEAST_OWNERS: usize = 5;
/// Help is not worth the link's bytes for an owner that will be done within this time, or this part of the exchange so far.
const MAY_BE_LATE_BY: Duration = ms(500);
const MAY_BE_LATE_BY_PART: f64 = 0.05;
/// Nor for one that will be done within this part of the time that the owners yet to be visited will take.
const MAY_TAKE_PART_OF_THE_REST: f64 = 0.25;
/// An owner that holds less than this part of what we do would end last, and serving slows its own copying down. It is
/// spared only in an exchange that has run so long, among so many owners that one's slice is a small part of the corpus.
const FAR_BEHIND: f64 = 0.6;
const SPARED_AFTER: Duration = ms(4000);
const SPARED_AMONG_OWNERS: usize = 64;
/// The time constant of an owner's recent rate.
const RECENT: Duration = ms(500);

#[derive(Default)]
pub struct Speeds {
    owners: BTreeMap<String, Speed>,
    /// From all owners, and the time for which any was awaited.
    bytes: u64,
    awaited: Duration,
    /// The last stretch of that in which our intake was as low as in the tail.
    starved: Duration,
    pub owners_to_come: usize,
}

#[derive(Default)]
pub struct Speed {
    bytes: u64,
    /// The bytes of the answer that is on its way in. They are among `bytes`.
    arriving_bytes: u64,
    /// The time for which it was its turn to speak.
    awaited: Duration,
    awaited_until: Time,
    /// That, and the time for which it was ours to ask for more, and we had room.
    pub visited: Duration,
    /// Exponentially weighted sums, over the time for which it was awaited.
    recent_bytes: f64,
    recent_s: f64,
    ticks: u32,
    /// As `awaited` was at the last of those.
    ticked_at: Duration,
    /// As `awaited` and `bytes` were when the owner was last at the job's cap.
    judged_from: (Duration, u64),
    was_slow: bool,
    /// As its last welcome said.
    pub callers: u8,
}

impl Speed {
    /// The time up to `now` counts once, however many connections lead to the owner.
    pub fn wait(&mut self, now: Time, waited: Duration) {
        if std::mem::replace(&mut self.awaited_until, now) == now {
            return;
        }
        let kept = (-waited.div_duration_f64(RECENT)).exp();
        self.awaited += waited;
        (self.recent_bytes, self.recent_s) =
            (self.recent_bytes * kept, self.recent_s * kept + waited.as_secs_f64());
    }

    /// An owner at its cap divides that among its callers, so a healthy one with many would look slow to each.
    pub fn judge_afresh(&mut self) {
        mark!("an owner says that its cap holds it back");
        (self.judged_from, self.ticks) = ((self.awaited, self.bytes), 0);
    }

    pub fn trickles(&self) -> bool {
        self.ticks >= TRICKLES_AFTER_TICKS
    }

    fn count_arrived(&mut self, answer_bytes: u64) {
        let earlier = std::mem::replace(&mut self.arriving_bytes, answer_bytes);
        self.bytes = self.bytes - earlier + answer_bytes;
        self.recent_bytes += answer_bytes.saturating_sub(earlier) as f64;
        if answer_bytes > earlier && self.awaited >= self.ticked_at + TICK {
            let ticks_before = if self.awaited > self.ticked_at + LONGEST_TICK { 0 } else { self.ticks };
            (self.ticks, self.ticked_at) = (ticks_before + 1, self.awaited);
        }
    }

    fn recent_bytes_a_second(&self) -> f64 {
        self.recent_bytes / self.recent_s.max(f64::EPSILON)
    }
}

impl Speeds {
    pub fn of(&mut self, owner: &str) -> &mut Speed {
        if !self.owners.contains_key(owner) {
            self.owners.insert(owner.to_owned(), Speed::default());
        }
        self.owners.get_mut(owner).expect("it is there now")
    }

    /// So much has come of the owner's next answer.
    pub fn count_part(&mut self, owner: &str, bytes: u64) {
        self.of(owner).count_arrived(bytes);
    }

    pub fn count_answer(&mut self, owner: &str, bytes: u64) {
        self.bytes += bytes;
        let speed = self.of(owner);
        speed.count_arrived(bytes);
        speed.arriving_bytes = 0;
    }

    pub fn recent_bytes_a_second(&self, owner: &str) -> f64 {
        self.owners.get(owner).map_or(0.0, Speed::recent_bytes_a_second)
    }

    /// Counts time for which we waited for these owners. They `are_the_last` if no other could be asked.
    pub fn wait_for_all<'a>(
        &mut self,
        waited: Duration,
        owners: impl Iterator<Item = &'a str>,
        are_the_last: bool,
    ) {
        let rates = owners.map(|owner| (1, self.recent_bytes_a_second(owner)));
        let Some((count, intake)) = rates.reduce(|a, b| (a.0 + b.0, a.1 + b.1)) else { return };
        self.awaited += waited;
        let is_starved = are_the_last
            && 2 * count <= self.owners.len()
            && intake * self.awaited.as_secs_f64() < TAIL_INTAKE * self.bytes as f64;
        self.starved = if is_starved { self.starved + waited } else { Duration::ZERO };
    }

    /// Whether senders should help with the `owed_bytes` that this owner has yet to give.
    pub fn is_slow(&mut self, owner: &str, owed_bytes: u64) -> bool {
        let Some(speed) = self.owners.get(owner) else { return false };
        let rest = self.owners_to_come as f64 / self.owners.len() as f64;
        let slack = MAY_BE_LATE_BY
            .max(self.awaited.mul_f64(MAY_BE_LATE_BY_PART.max(MAY_TAKE_PART_OF_THE_REST * rest)));
        let left_bytes = owed_bytes.saturating_sub(speed.arriving_bytes) as f64;
        let is_judged_at_once = speed.trickles() && self.owners.len() >= LEAST_OWNERS;
        let factor = if self.starved >= TAIL_AFTER && is_judged_at_once {
            SLOWER_IN_THE_TAIL_BY
        } else {
            FAR_SLOWER_BY * f64::from(speed.callers).clamp(CROWD, MAX_CALLERS as f64) / CROWD
        };
        let (awaited, bytes) =
            (speed.awaited - speed.judged_from.0, speed.bytes.saturating_sub(speed.judged_from.1));
        let is_behind = |usual_s: f64| awaited.as_secs_f64() > factor * usual_s * bytes as f64;
        let is_slow = (is_judged_at_once || awaited > JUDGED_AFTER)
            && left_bytes > speed.recent_bytes_a_second() * slack.as_secs_f64()
            && self.median_seconds_a_byte().is_some_and(is_behind);
        if is_slow && !std::mem::replace(&mut self.of(owner).was_slow, true) {
            tracing::warn!(
                "worker {owner} is far slower than the others; senders will help with its samples"
            );
        }
        is_slow
    }

    /// Whether an owner should be spared our requests, by the hundredths of their coming slices that it and we hold.
    pub fn is_far_behind(&self, theirs: u8, ours: u8) -> bool {
        self.awaited >= SPARED_AFTER
            && self.owners.len() + self.owners_to_come >= SPARED_AMONG_OWNERS
            && f64::from(theirs) + 1.0 < FAR_BEHIND * f64::from(ours)
    }

    /// Of two in the middle, the quicker.
    fn median_seconds_a_byte(&self) -> Option<f64> {
        let heard = self.owners.values().filter(|speed| speed.bytes > 0);
        let mut all = Vec::from_iter(heard.map(|speed| speed.visited.as_secs_f64() / speed.bytes as f64));
        let middle = all.len().checked_sub(1)? / 2;
        Some(*all.select_nth_unstable_by(middle, f64::total_cmp).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Twenty owners have given 25 MB each at 25 MB/s, four at a time. The next has trickled for a second.
    fn is_slow(bytes_a_second: u64, callers: u8, owners_to_come: usize) -> bool {
        let mut speeds = Speeds { awaited: ms(5000), owners_to_come, ..Speeds::default() };
        for owner in (0..20).map(|it| it.to_string()) {
            speeds.count_answer(&owner, 25_000_000);
            speeds.of(&owner).visited = ms(1000);
        }
        speeds.of("next").callers = callers;
        for tick in 1..=4 {
            speeds.of("next").wait(ms(250 * tick), ms(250));
            speeds.count_answer("next", bytes_a_second / 4);
        }
        speeds.is_slow("next", 25_000_000)
    }

    #[test]
    fn an_owner_that_is_slow_only_for_its_crowd_of_callers_gets_no_help() {
        assert!(is_slow(2_500_000, 4, 0));
        assert!(!is_slow(2_500_000, 32, 0));
        assert!(is_slow(500_000, u8::MAX, 0));
    }

    #[test]
    fn an_owner_far_behind_with_its_own_slice_is_spared_in_a_long_exchange_among_many() {
        let speeds =
            |millis, owners_to_come| Speeds { awaited: ms(millis), owners_to_come, ..Speeds::default() };
        assert!(speeds(5000, 200).is_far_behind(20, 50));
        assert!(!speeds(5000, 200).is_far_behind(35, 50));
        assert!(!speeds(1000, 200).is_far_behind(20, 50));
        assert!(!speeds(5000, 20).is_far_behind(20, 50));
    }

    #[test]
    fn a_slow_owner_that_will_be_done_long_before_the_others_gets_no_help() {
        assert!(!is_slow(2_500_000, 4, 220));
        assert!(is_slow(500_000, 4, 220));
    }
}
