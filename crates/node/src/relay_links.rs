//! A sender's or a worker's links to every relay that the master lists.

use std::time::Duration;

use reshuffle_wire::{control::RelayAddress, relay::ToRelay};

use crate::{LinkId, Outbox, Time, machine::ms};

const REDIAL_AFTER: Duration = ms(100);
const PING_AFTER: Duration = ms(500);
/// A relay that has not answered a hello by then is not waited for, though it still may.
const GREETING_TAKES: Duration = ms(500);
const GIVE_UP_AFTER: Duration = ms(4000);
/// Time enough for a relay to give up on two silent masters, and find the one that leads.
const OVERHEAR_FOR: Duration = ms(10_000);
const MAX_RELAYS: usize = 256;

/// `S` is what the owner keeps for each link. It starts afresh with every connection, and is handed back
/// by [`Self::take_lost`] when that ends, however it ends.
pub(crate) struct RelayLinks<S> {
    relays: Vec<Relay<S>>,
    /// Relays that are no longer listed, with when to hang up. They are heard, but never waited for or dialled.
    overheard: Vec<(Time, Relay<S>)>,
    lost: Vec<S>,
}

struct Relay<S> {
    listed: RelayAddress,
    dial_at: Time,
    link: Option<RelayLink<S>>,
}

pub(crate) struct RelayLink<S> {
    pub id: LinkId,
    pub state: S,
    /// The relay has answered, so it knows who we are.
    confirmed: bool,
    heard_at: Time,
    pinged_at: Option<Time>,
}

impl<S> Relay<S> {
    fn is_confirmed(&self) -> bool {
        self.link.as_ref().is_some_and(|link| link.confirmed)
    }
}

impl<S: Default> RelayLinks<S> {
    pub fn new() -> Self {
        Self { relays: Vec::new(), overheard: Vec::new(), lost: Vec::new() }
    }

    pub fn list(&mut self, mut listed: Vec<RelayAddress>, out: &mut Outbox) {
        listed.truncate(MAX_RELAYS);
        let unlisted = self.relays.extract_if(.., |relay| !listed.contains(&relay.listed));
        for link in unlisted.filter_map(|relay| relay.link) {
            out.close(link.id);
            self.lost.push(link.state);
        }
        for listed in listed {
            if self.relays.iter().all(|relay| relay.listed != listed) {
                self.relays.push(Relay { listed, dial_at: Time::ZERO, link: None });
            }
        }
    }

    /// As [`Self::list`], but goes on listening for a while to those that are left out. Such a relay may only
    /// have yet to find the master. Once it has, senders use it at once, and whoever must dial first misses that.
    pub fn list_and_overhear(&mut self, now: Time, listed: Vec<RelayAddress>, out: &mut Outbox) {
        let is_left_out = |relay: &mut Relay<S>| {
            relay.is_confirmed() && listed.iter().all(|it| it.address != relay.listed.address)
        };
        let left_out = self.relays.extract_if(.., is_left_out).map(|relay| (now + OVERHEAR_FOR, relay));
        self.overheard.extend(left_out);
        let back = self.overheard.extract_if(.., |(_, relay)| listed.contains(&relay.listed));
        self.relays.extend(back.map(|(_, relay)| relay));
        self.list(listed, out);
    }

    /// Dials, and checks on each quiet link that `matters`. Idle links are left in peace, because
    /// answers to workers cross the shared link.
    pub fn poll(
        &mut self,
        now: Time,
        out: &mut Outbox,
        hello: impl Fn() -> ToRelay,
        matters: impl Fn(&S) -> bool,
    ) {
        let given_up = self.overheard.extract_if(.., |(until, _)| now >= *until);
        for link in given_up.filter_map(|(_, relay)| relay.link) {
            out.close(link.id);
            self.lost.push(link.state);
        }
        for relay in &mut self.relays {
            match &mut relay.link {
                None if now >= relay.dial_at => {
                    let id = out.dial_relay(&relay.listed.address);
                    out.send(id, &hello());
                    let state = S::default();
                    relay.link =
                        Some(RelayLink { id, state, confirmed: false, heard_at: now, pinged_at: Some(now) });
                }
                Some(link) if link.pinged_at.is_some_and(|at| now >= at + GIVE_UP_AFTER) => {
                    tracing::warn!(relay = relay.listed.address, "no answer from a relay");
                    out.close(link.id);
                    self.lost.extend(relay.link.take().map(|link| link.state));
                }
                Some(link)
                    if link.pinged_at.is_none()
                        && matters(&link.state)
                        && now >= link.heard_at + PING_AFTER =>
                {
                    out.send(link.id, &ToRelay::Ping);
                    link.pinged_at = Some(now);
                }
                _ => {}
            }
        }
    }

    /// When the link was dialled, if it has yet to be answered.
    pub fn awaiting_since(&self, id: LinkId) -> Option<Time> {
        let mut links = self.relays.iter().filter_map(|relay| relay.link.as_ref());
        links.find(|link| link.id == id && !link.confirmed)?.pinged_at
    }

    /// The link's state, if it is one of ours.
    pub fn heard(&mut self, now: Time, id: LinkId) -> Option<&mut S> {
        let link = self.behind(id)?.link.as_mut()?;
        (link.confirmed, link.heard_at, link.pinged_at) = (true, now, None);
        Some(&mut link.state)
    }

    /// Whether the link was one of ours.
    pub fn closed(&mut self, now: Time, id: LinkId) -> bool {
        let Some(relay) = self.behind(id) else { return false };
        relay.dial_at = now + REDIAL_AFTER;
        let link = relay.link.take();
        self.lost.extend(link.map(|link| link.state));
        true
    }

    fn behind(&mut self, id: LinkId) -> Option<&mut Relay<S>> {
        let mut relays = self.relays.iter_mut().chain(self.overheard.iter_mut().map(|(_, relay)| relay));
        relays.find(|relay| relay.link.as_ref().is_some_and(|link| link.id == id))
    }

    pub fn take_lost(&mut self) -> Vec<S> {
        std::mem::take(&mut self.lost)
    }

    pub fn confirmed(&mut self) -> impl Iterator<Item = &mut RelayLink<S>> {
        self.relays.iter_mut().filter_map(|relay| relay.link.as_mut()).filter(|link| link.confirmed)
    }

    /// Whether some link is confirmed and passes the `test`.
    pub fn any_confirmed(&self, test: impl Fn(&RelayLink<S>) -> bool) -> bool {
        self.relays.iter().filter_map(|relay| relay.link.as_ref()).any(|link| link.confirmed && test(link))
    }

    pub fn state_of(&self, id: LinkId) -> Option<&S> {
        let mut links = self.relays.iter().filter_map(|relay| relay.link.as_ref());
        Some(&links.find(|link| link.id == id)?.state)
    }

    pub fn overheard(&mut self) -> impl Iterator<Item = &mut S> {
        self.overheard.iter_mut().filter_map(|(_, relay)| Some(&mut relay.link.as_mut()?.state))
    }

    /// Whether some relay is likely to answer a hello soon.
    pub fn is_greeting(&self, now: Time) -> bool {
        let mut links = self.relays.iter().filter_map(|relay| relay.link.as_ref());
        links.any(|link| !link.confirmed && now < link.heard_at + GREETING_TAKES)
    }

    pub fn all_confirmed(&self) -> bool {
        self.relays.iter().all(Relay::is_confirmed)
    }
}
