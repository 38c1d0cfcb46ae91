//! Which sender to give a fetch, and which fetches to repeat elsewhere. A relay decides that for its workers, and a
//! worker that is connected to the senders decides for itself.
//!
//! A backlog is measured in time. If only fetches were counted, a slow sender would hold as many as a fast one, and
//! each of those would wait many times as long. See `journal/fetches-by-backlog.md`.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_marks::mark;

use crate::{Time, machine::ms};

/// Waits that are shorter than this, or within this factor of the shortest, count as equal.
const NO_WAIT: Duration = ms(100);
const EQUAL_WITHIN: f64 = 2.0;
/// A fetch is late once it is this old, and another sender is this many times quicker.
const LATE_AFTER: Duration = ms(500);
const LATE_BY: f64 = 4.0;
/// Or once its sender has sent nothing for so long, while another has nothing to do.
const SILENT_AFTER: Duration = ms(3000);
/// The part of the earlier answers' weight that remains with each new one.
const KEPT_WEIGHT: f64 = 0.75;
/// A sender that has had nothing to do for so long is tried as if it were new, since it may have recovered.
const FORGOTTEN_AFTER: Duration = ms(10_000);

/// The fetches that one sender has yet to answer, and how fast it has answered others.
#[derive(Default)]
pub struct Backlog {
    /// By their numbers, which rise.
    open: BTreeMap<u64, OpenFetch>,
    open_bytes: u64,
    /// When the sender last answered, or got a fetch while it had none.
    busy_since: Time,
    /// Weighted sums over its answers.
    answered_bytes: f64,
    answered_s: f64,
    /// When an answer last brought anything.
    delivered_at: Time,
    /// When the sender last sent any samples, or part of one.
    pub sent_at: Time,
}

struct OpenFetch {
    bytes: u64,
    asked_at: Time,
    /// For how much of the time since then its sender was waiting for the link.
    held_up_for: Duration,
    is_late: bool,
}

impl Backlog {
    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn add(&mut self, now: Time, number: u64, bytes: u64) {
        if self.is_forgotten(now) {
            (self.answered_bytes, self.answered_s) = (0.0, 0.0);
        }
        if self.open.is_empty() {
            self.busy_since = now;
        }
        let bytes = bytes.max(1);
        self.open_bytes = self.open_bytes.saturating_add(bytes);
        self.open
            .insert(number, OpenFetch { bytes, asked_at: now, held_up_for: Duration::ZERO, is_late: false });
    }

    /// The sender has waited for the link all this time, which makes none of its fetches late. To repeat them would only add to that wait.
    pub fn excuse(&mut self, since: Time, now: Time) {
        for fetch in self.open.values_mut() {
            fetch.held_up_for += now.saturating_sub(since.max(fetch.asked_at));
        }
    }

    /// The fetch's asker has gone. Returns its bytes.
    pub fn forget(&mut self, number: u64) -> Option<u64> {
        let OpenFetch { bytes, .. } = self.open.remove(&number)?;
        self.open_bytes = self.open_bytes.saturating_sub(bytes);
        Some(bytes)
    }

    /// The sender has ended the fetch. Unless it `has_delivered`, that says nothing of the sender's speed:
    /// one that cannot read the corpus ends every fetch at once.
    pub fn remove(&mut self, now: Time, number: u64, has_delivered: bool) {
        let Some(bytes) = self.forget(number) else { return };
        let took = now.saturating_sub(std::mem::replace(&mut self.busy_since, now));
        if has_delivered {
            self.answered_bytes = KEPT_WEIGHT * self.answered_bytes + bytes as f64;
            self.answered_s = KEPT_WEIGHT * self.answered_s + took.as_secs_f64();
            self.delivered_at = now;
        }
    }

    fn is_forgotten(&self, now: Time) -> bool {
        self.open.is_empty() && now >= self.busy_since + FORGOTTEN_AFTER
    }

    /// Zero if nothing is known. The answer under way counts as soon as it has taken longer than the earlier ones.
    fn seconds_a_byte(&self, now: Time) -> f64 {
        if self.is_forgotten(now) {
            return 0.0;
        }
        let so_far = self.answered_s / self.answered_bytes.max(1.0);
        let Some((_, next)) = self.open.first_key_value() else { return so_far };
        let waited_s = now.saturating_sub(self.busy_since).as_secs_f64();
        so_far.max((self.answered_s + waited_s) / (self.answered_bytes + next.bytes as f64))
    }

    /// How long a further fetch of so many bytes would take.
    fn wait_s(&self, now: Time, bytes: u64) -> f64 {
        self.seconds_a_byte(now) * self.open_bytes.saturating_add(bytes) as f64
    }
}

/// Chooses the sender for a fetch of so many `bytes`: of those whose wait is about the shortest, the first with the
/// fewest fetches. Each of the `senders` comes with its [rank](crate::fruitless::Fruitless::rank), which counts first.
pub fn choose(now: Time, bytes: u64, senders: &[(Option<u64>, &Backlog)]) -> Option<usize> {
    let best_rank = senders.iter().map(|(rank, _)| *rank).min()?;
    let ranked = senders.iter().enumerate().filter(|(_, (rank, _))| *rank == best_rank);
    let waits = ranked.map(|(nth, (_, backlog))| (nth, backlog.wait_s(now, bytes), backlog.len()));
    let shortest_s = waits.clone().map(|(_, wait_s, _)| wait_s).fold(f64::INFINITY, f64::min);
    let longest_s = (EQUAL_WITHIN * shortest_s).max(NO_WAIT.as_secs_f64());
    Some(waits.filter(|&(_, wait_s, _)| wait_s <= longest_s).min_by_key(|&(_, _, fetches)| fetches)?.0)
}

/// Returns the fetches that have become late, each once. The caller ends them for their askers, who then ask again.
/// They stay in their senders' backlogs until those answer.
///
/// It takes another sender that has delivered since the fetch was asked, and is far quicker. So nothing is sent twice
/// where the link is the limit, or all senders are equally slow. A lone fetch is overtaken by none, so one at a time is
/// also repeated if its sender is silent.
pub fn take_late<'a>(now: Time, backlogs: impl Iterator<Item = &'a mut Backlog>) -> Vec<u64> {
    let mut backlogs = Vec::from_iter(backlogs);
    let speeds =
        Vec::from_iter(backlogs.iter().map(|it| (it.delivered_at, it.seconds_a_byte(now), it.open_bytes)));
    let mut late = Vec::new();
    for (backlog, &(_, own_s, _)) in backlogs.iter_mut().zip(&speeds) {
        let quicker = Vec::from_iter(speeds.iter().filter(|&&(_, each_s, _)| LATE_BY * each_s < own_s));
        for (&number, fetch) in backlog.open.iter_mut().filter(|(_, it)| !it.is_late && !quicker.is_empty()) {
            let age = now.saturating_sub(fetch.asked_at + fetch.held_up_for);
            let has_overtaken = |&&(delivered_at, each_s, open_bytes): &&(Time, f64, u64)| {
                let wait_s = each_s * open_bytes.saturating_add(fetch.bytes) as f64;
                delivered_at > fetch.asked_at && EQUAL_WITHIN * wait_s < age.as_secs_f64()
            };
            if age >= LATE_AFTER && quicker.iter().any(has_overtaken) {
                mark!("a late fetch is repeated elsewhere");
                fetch.is_late = true;
                late.push(number);
            }
        }
    }
    let may_try = backlogs.iter().any(|it| it.is_empty())
        && backlogs.iter().flat_map(|it| it.open.values()).all(|fetch| !fetch.is_late);
    let mut silent =
        backlogs.into_iter().filter(|it| may_try && now >= it.busy_since.max(it.sent_at) + SILENT_AFTER);
    if let Some((&number, fetch)) = silent.find_map(|it| it.open.iter_mut().next()) {
        mark!("a silent sender's fetch is repeated elsewhere");
        fetch.is_late = true;
        late.push(number);
    }
    late
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeSet, VecDeque};

    use super::*;

    /// One asker keeps four fetches open at senders that take so many milliseconds for each. Returns the time until 200
    /// are answered, and how many were repeated.
    fn refill(takes_ms: &[u64]) -> (Duration, usize) {
        let mut senders = Vec::from_iter(takes_ms.iter().map(|_| (Backlog::default(), VecDeque::new())));
        let (mut now, mut number, mut open, mut answered, mut repeated) =
            (Time::ZERO, 0, BTreeSet::new(), 0, 0);
        while answered < 200 {
            while open.len() < 4.min(200 - answered) {
                let listed = Vec::from_iter(senders.iter().map(|(backlog, _)| (None, backlog)));
                let nth = choose(now, 1000, &listed).unwrap();
                let (backlog, queue) = &mut senders[nth];
                number += 1;
                backlog.add(now, number, 1000);
                queue.push_back((number, queue.back().map_or(now, |&(_, at)| at) + ms(takes_ms[nth])));
                open.insert(number);
            }
            now += ms(1);
            for (backlog, queue) in &mut senders {
                if let Some((number, _)) = queue.pop_front_if(|(_, at)| now >= *at) {
                    backlog.remove(now, number, true);
                    answered += usize::from(open.remove(&number));
                }
            }
            for late in take_late(now, senders.iter_mut().map(|(backlog, _)| backlog)) {
                repeated += usize::from(open.remove(&late));
            }
        }
        (now, repeated)
    }

    #[test]
    fn a_slow_or_stuck_sender_delays_a_refill_by_under_a_second() {
        for slow_ms in [1000, 20_000, 10_000_000] {
            let (took, repeated) = refill(&[slow_ms, 50]);
            assert!(took < ms(200 * 50 + 1000) && repeated <= 4, "{slow_ms}: {took:?}, {repeated}");
        }
    }

    #[test]
    fn a_lone_fetch_is_repeated_once_if_its_sender_is_silent() {
        let mut senders: [Backlog; 3] = Default::default();
        senders[0].add(Time::ZERO, 1, 1000);
        senders[0].sent_at = ms(2000);
        assert_eq!([4000, 5000].map(|at| take_late(ms(at), senders.iter_mut())), [vec![], vec![1]]);
        senders[1].add(ms(5000), 2, 1000);
        assert!(take_late(ms(60_000), senders.iter_mut()).is_empty());
    }

    #[test]
    fn senders_of_like_speed_share_the_work_and_nothing_is_repeated() {
        for takes_ms in [[10, 10], [2000, 2000], [900, 2700]] {
            let (took, repeated) = refill(&takes_ms);
            let least_ms = 200 * takes_ms[0] * takes_ms[1] / (takes_ms[0] + takes_ms[1]);
            assert!(
                took < ms(least_ms + least_ms / 10) && repeated == 0,
                "{takes_ms:?}: {took:?}, {repeated}"
            );
        }
    }
}
