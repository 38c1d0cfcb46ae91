//! Links whose peers have yet to show their credentials, and the bounds on what strangers can hold.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_node::{LinkId, Time};

const PROVE_WITHIN: Duration = Duration::from_secs(5);
/// Beyond this the oldest makes way, so idle strangers cannot keep a node out.
const MAX_STRANGERS: usize = 1024;
const WARN_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Handshakes {
    /// With their deadlines, which rise with the ids. Machines time their own dials.
    accepted: BTreeMap<LinkId, Time>,
    warn_at: Time,
}

impl Handshakes {
    pub fn accept(&mut self, link: LinkId, now: Time) {
        self.accepted.insert(link, now + PROVE_WITHIN);
    }

    pub fn forget(&mut self, link: LinkId) {
        self.accepted.remove(&link);
    }

    pub fn next_deadline(&self) -> Time {
        self.accepted.values().next().copied().unwrap_or(Time::MAX)
    }

    pub fn pop_overdue(&mut self, now: Time) -> Option<LinkId> {
        let is_due = self.accepted.len() > MAX_STRANGERS || now >= self.next_deadline();
        if is_due { self.pop_oldest() } else { None }
    }

    pub fn pop_oldest(&mut self) -> Option<LinkId> {
        self.accepted.pop_first().map(|(link, _)| link)
    }

    /// Strangers must not fill the log either.
    pub fn may_warn(&mut self, now: Time) -> bool {
        let may = now >= self.warn_at;
        if may {
            self.warn_at = now + WARN_EVERY;
        }
        may
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_of_strangers_loses_its_oldest_and_never_a_peer_that_is_known() {
        let mut handshakes = Handshakes::default();
        (0..MAX_STRANGERS as u64 + 3).for_each(|link| handshakes.accept(LinkId(link), Time::ZERO));
        handshakes.forget(LinkId(0));
        let mut overdue = |now| std::iter::from_fn(|| handshakes.pop_overdue(now)).collect::<Vec<_>>();
        assert_eq!(overdue(Time::ZERO), [LinkId(1), LinkId(2)]);
        assert_eq!(overdue(PROVE_WITHIN).len(), MAX_STRANGERS);
    }
}
