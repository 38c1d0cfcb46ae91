//! A node's link to whichever master leads, and the fence against those that no longer do.

use std::time::Duration;

use reshuffle_wire::{
    control::{FromMaster, Order, Role, Term, ToMaster},
    message::{self, DecodeError},
    version::OtherVersion,
};

use crate::{Follower, Identity, LinkId, Outbox, Time, machine::ms};

/// How often a node reports even when nothing has changed.
pub const HEARTBEAT: Duration = ms(200);
const REDIAL_AFTER: Duration = ms(100);
/// Longer than an election takes, so that the next master tried is likely to be the leader.
const GIVE_UP_AFTER: Duration = ms(4000);
/// If the election is not over after all, going back to the silent master would cost that long again.
const AVOID_SILENT_FOR: Duration = ms(1500);

pub(crate) struct MasterLink {
    identity: Identity,
    addresses: Vec<String>,
    dials: usize,
    link: Option<LinkId>,
    welcomed: bool,
    term: Term,
    /// When to dial if there is no link, or to give the link up if there is.
    deadline: Time,
    heartbeat_at: Time,
    /// The address last given up for its silence, and until when others are preferred.
    avoided: Option<(usize, Time)>,
    /// The last that was logged.
    other_version: Option<OtherVersion>,
}

impl MasterLink {
    pub fn new(identity: Identity, addresses: Vec<String>, term: Term) -> Self {
        assert!(!addresses.is_empty(), "a node needs a master's address");
        let (deadline, heartbeat_at) = (Time::ZERO, Time::ZERO);
        Self {
            identity,
            addresses,
            dials: 0,
            link: None,
            welcomed: false,
            term,
            deadline,
            heartbeat_at,
            avoided: None,
            other_version: None,
        }
    }

    pub fn is(&self, link: LinkId) -> bool {
        self.link == Some(link)
    }

    pub fn is_welcomed(&self) -> bool {
        self.welcomed
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn vitals(&self) -> Follower {
        Follower { has_master: self.welcomed, term: self.term, problem: None, worker: None }
    }

    pub fn addresses(&self) -> String {
        self.addresses.join(", ")
    }

    pub fn will_dial(&self, now: Time) -> bool {
        now >= self.deadline
    }

    /// Keeps the link up, and returns when to be polled again.
    pub fn poll(&mut self, now: Time, out: &mut Outbox, role: impl FnOnce() -> Role) -> Time {
        if self.will_dial(now) {
            let next = self.next_address(now);
            self.drop_link(now, out);
            let link = out.dial_master(&self.addresses[next]);
            let Identity { name, incarnation } = self.identity.clone();
            let (term_seen, role) = (self.term, Box::new(role()));
            out.send(link, &ToMaster::Hello { term_seen, name, incarnation, role });
            (self.link, self.deadline, self.heartbeat_at) = (Some(link), now + GIVE_UP_AFTER, now);
        }
        if self.link.is_some() {
            self.deadline.min(self.heartbeat_at.max(now + ms(1)))
        } else {
            self.deadline
        }
    }

    fn next_address(&mut self, now: Time) -> usize {
        let count = self.addresses.len();
        if self.link.is_some() {
            self.avoided = Some(((self.dials - 1) % count, now + AVOID_SILENT_FOR));
        }
        let is_avoided =
            self.avoided.is_some_and(|(silent, until)| silent == self.dials % count && now < until);
        self.dials += 1 + usize::from(is_avoided);
        (self.dials - 1) % count
    }

    /// Returns the order if it is one to act on.
    pub fn receive(&mut self, now: Time, body: &[u8], out: &mut Outbox) -> Option<Order> {
        let FromMaster { term, order } = match message::decode(body) {
            Ok(message) => message,
            Err(error) => {
                if let DecodeError::OtherVersion(other) = error
                    && self.other_version.replace(other) != Some(other)
                {
                    tracing::warn!("waiting for a master of this version: {other}");
                }
                self.drop_link(now, out);
                return None;
            }
        };
        let acceptable = match &order {
            // Terms of different jobs say nothing about each other, and a refusal orders nothing.
            Order::Refused(line) => {
                out.fail(line);
                return None;
            }
            Order::Alive => true,
            Order::RollCall { number } => {
                self.send(&ToMaster::Present { number: *number }, out);
                true
            }
            _ if term < self.term => false,
            Order::Welcome { spec, .. } => spec.is_valid(),
            _ => self.welcomed,
        };
        if !acceptable {
            tracing::warn!(term, newest = self.term, "refused an order");
            self.drop_link(now, out);
            return None;
        }
        self.deadline = now + GIVE_UP_AFTER;
        if let Order::Welcome { .. } = order {
            (self.term, self.welcomed) = (term, true);
        }
        Some(order)
    }

    pub fn closed(&mut self, now: Time) {
        (self.link, self.welcomed, self.deadline) = (None, false, now + REDIAL_AFTER);
    }

    fn drop_link(&mut self, now: Time, out: &mut Outbox) {
        if let Some(link) = self.link {
            out.close(link);
        }
        self.closed(now);
    }

    pub fn heartbeat_is_due(&self, now: Time) -> bool {
        self.link.is_some() && now >= self.heartbeat_at
    }

    /// Sends the node's state, which doubles as its heartbeat.
    pub fn report(&mut self, now: Time, report: &ToMaster, out: &mut Outbox) {
        self.heartbeat_at = now + HEARTBEAT;
        self.send(report, out);
    }

    pub fn send(&self, message: &ToMaster, out: &mut Outbox) {
        if let Some(link) = self.link {
            out.send(link, message);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Action;

    #[test]
    fn a_silent_master_is_passed_over_while_a_standby_is_being_elected() {
        let identity = Identity { name: "r0".into(), incarnation: 1 };
        let mut link = MasterLink::new(identity, vec!["paused".into(), "standby".into()], 0);
        let dialled = [0, 4000, 4200, 5400, 5600].map(|now| {
            let mut out = Outbox::default();
            link.poll(ms(now), &mut out, || Role::Relay { address: String::new() });
            if now > 0 {
                link.closed(ms(now));
            }
            out.actions.into_iter().find_map(|action| match action {
                Action::Dial { address, .. } => Some(address),
                _ => None,
            })
        });
        assert_eq!(dialled.map(Option::unwrap), ["paused", "standby", "standby", "standby", "paused"]);
    }
}
