//! Bounds how long, and how many, callers may stay connected without showing their credentials.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_node::{LinkId, Time};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Beyond this the oldest is dropped, so idle callers cannot keep a node out.
const MAX_HANDSHAKES: usize = 1024;

/// Covers accepted links only, since machines time their own dials.
#[derive(Default)]
pub struct HandshakeBound {
    /// Ids rise with time, so the first is the oldest.
    deadlines: BTreeMap<LinkId, Time>,
}

impl HandshakeBound {
    pub fn start(&mut self, link: LinkId, now: Time) {
        self.deadlines.insert(link, now + HANDSHAKE_TIMEOUT);
    }

    pub fn end(&mut self, link: LinkId) {
        self.deadlines.remove(&link);
    }

    pub fn next_deadline(&self) -> Time {
        self.deadlines.values().next().copied().unwrap_or(Time::MAX)
    }

    /// Takes the oldest if its time is up, or if there are too many.
    pub fn pop_overdue(&mut self, now: Time) -> Option<LinkId> {
        let is_due = self.deadlines.len() > MAX_HANDSHAKES || now >= self.next_deadline();
        if is_due { self.pop_oldest() } else { None }
    }

    pub fn pop_oldest(&mut self) -> Option<LinkId> {
        self.deadlines.pop_first().map(|(link, _)| link)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn too_many_handshakes_lose_the_oldest_and_never_one_that_has_ended() {
        let mut handshakes = HandshakeBound::default();
        for link in 0..MAX_HANDSHAKES as u64 + 3 {
            handshakes.start(LinkId(link), Time::ZERO);
        }
        handshakes.end(LinkId(0));
        let mut overdue = |now| std::iter::from_fn(|| handshakes.pop_overdue(now)).collect::<Vec<_>>();
        assert_eq!(overdue(Time::ZERO), [LinkId(1), LinkId(2)]);
        assert_eq!(overdue(HANDSHAKE_TIMEOUT).len(), MAX_HANDSHAKES);
    }
}
