//! A sender's or a worker's links to every relay that the master lists.

use std::time::Duration;

use reshuffle_wire::{control::RelayAddress, relay::ToRelay};

use crate::{LinkId, Outbox, Time, machine::ms};

const REDIAL_AFTER: Duration = ms(100);
const PING_AFTER: Duration = ms(500);
const GIVE_UP_AFTER: Duration = ms(4000);
const MAX_RELAYS: usize = 256;

/// `S` is what the owner keeps for each link. It starts afresh with every connection, and is handed back
/// by [`Self::take_lost`] when that ends, however it ends.
pub(crate) struct RelayLinks<S> {
    relays: Vec<Relay<S>>,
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

impl<S: Default> RelayLinks<S> {
    pub fn new() -> Self {
        Self { relays: Vec::new(), lost: Vec::new() }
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

    /// Dials, and checks on each quiet link that `matters`. Idle links are left in peace, because
    /// answers to workers cross the shared link.
    pub fn poll(
        &mut self,
        now: Time,
        out: &mut Outbox,
        hello: impl Fn() -> ToRelay,
        matters: impl Fn(&S) -> bool,
    ) {
        for relay in &mut self.relays {
            match &mut relay.link {
                None if now >= relay.dial_at => {
                    let id = out.dial(&relay.listed.address);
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
        let link =
            self.relays.iter_mut().filter_map(|relay| relay.link.as_mut()).find(|link| link.id == id)?;
        (link.confirmed, link.heard_at, link.pinged_at) = (true, now, None);
        Some(&mut link.state)
    }

    /// Whether the link was one of ours.
    pub fn closed(&mut self, now: Time, id: LinkId) -> bool {
        let relay =
            self.relays.iter_mut().find(|relay| relay.link.as_ref().is_some_and(|link| link.id == id));
        let Some(relay) = relay else { return false };
        relay.dial_at = now + REDIAL_AFTER;
        self.lost.extend(relay.link.take().map(|link| link.state));
        true
    }

    pub fn take_lost(&mut self) -> Vec<S> {
        std::mem::take(&mut self.lost)
    }

    pub fn confirmed(&mut self) -> impl Iterator<Item = &mut RelayLink<S>> {
        self.relays.iter_mut().filter_map(|relay| relay.link.as_mut()).filter(|link| link.confirmed)
    }

    pub fn all_confirmed(&self) -> bool {
        self.relays.iter().all(|relay| relay.link.as_ref().is_some_and(|link| link.confirmed))
    }
}
