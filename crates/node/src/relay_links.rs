//! A sender's or a worker's links to every relay that the master lists: dials them, greets them, pings the quiet
//! ones and gives up the dead. Under multicast, a worker's "relays" are the senders.

use std::{mem, time::Duration};

use reshuffle_wire::{
    access::Role, control::RelayAddress, numbering::Numbering, relay::ToRelay, status::OUT_OF_REACH,
};

use crate::{Action, LinkId, Outbox, Time, machine::ms};

pub const RELAYS_FIND_A_MASTER_WITHIN: Duration = ms(500);
const REDIAL_AFTER: Duration = ms(100);
const PING_AFTER: Duration = ms(500);
/// Once one ping has had no answer for so long, all quiet links are pinged.
const PING_ALL_AFTER: Duration = ms(1000);
/// A relay that has not answered a hello by then is not waited for, though it still may answer.
const GREETING_TAKES: Duration = ms(500);
/// A link is closed when a hello or a ping has had no answer for this long.
const GIVE_UP_AFTER: Duration = ms(4000);
/// How long an answer may take for a ping, where time matters more than what a hang-up may lose.
const GIVE_UP_IN_A_HURRY_AFTER: Duration = ms(2500);
/// Within a block that has begun to arrive. Many links on one narrow way starve each other for so long, and to hang up
/// would waste the block and all behind it. The master takes a dead relay off its list sooner.
const GIVE_UP_A_BLOCK_AFTER: Duration = ms(19_000);
/// More than a jumbo packet, so large ones get through.
const BLOCK_HAS_BEGUN_AT_BYTES: usize = 16 << 10;
/// A relay that hangs up on a ping of this age has not heard it. It gives up sooner than its sender does.
const PING_IS_STUCK_AFTER: Duration = ms(2000);
/// How long an unlisted relay is still heard. It is time enough for the relay to give up on two silent masters,
/// and find the one that leads.
const OVERHEAR_FOR: Duration = ms(10_000);
/// A relay that is given up twice within this time, and is still listed, is neither dead nor paused. It may be
/// that a switch drops large packets and tells nobody.
const STALLS_AGAIN_WITHIN: Duration = ms(30_000);
/// So many stalls in a row say the same, whichever relays they were with. A node with many turns to another after each.
const STALLS_IN_A_ROW: u32 = 3;
/// Far longer than the master takes to leave a dead relay off its list.
const OUT_OF_REACH_AFTER: Duration = ms(20_000);
const MAX_RELAYS: usize = 256;

/// `S` is what the owner keeps for each link. It starts afresh with every connection, and is handed back
/// by [`Self::take_lost`] when that ends, however it ends.
pub struct RelayLinks<S> {
    relays: Vec<Relay<S>>,
    /// Relays that are no longer listed, with when to hang up. They are heard, but never waited for or dialled.
    overheard: Vec<(Time, Relay<S>)>,
    lost: Vec<S>,
    /// The role that those listed must prove.
    peer: Role,
    is_in_a_hurry: bool,
    /// The one that all links were greeted with.
    numbering: Numbering,
    stalls: StallsInARow,
}

/// Counts the stalls of links that still answered after the one before. Relays that are lost together make one.
#[derive(Default)]
struct StallsInARow {
    count: u32,
    last_at: Time,
}

impl StallsInARow {
    /// Returns whether this stall makes enough of them.
    fn add(&mut self, now: Time, phase: Phase) -> bool {
        if !matches!(phase, Phase::Pinged { at } if at >= self.last_at) {
            return false;
        }
        self.count = if now < self.last_at + STALLS_AGAIN_WITHIN { self.count + 1 } else { 1 };
        self.last_at = now;
        self.count %= STALLS_IN_A_ROW;
        self.count == 0
    }
}

struct Relay<S> {
    listed: RelayAddress,
    connection: Connection<S>,
    /// When a link to it was last given up, at either end.
    stalled_at: Option<Time>,
    /// That was soon after another, and the shell has yet to be told.
    keeps_stalling: bool,
    /// The first dial since it was last heard.
    unanswered_since: Option<Time>,
}

enum Connection<S> {
    Down { dial_at: Time },
    Up(RelayLink<S>),
}

pub struct RelayLink<S> {
    pub id: LinkId,
    pub state: S,
    phase: Phase,
    /// How long an answer may take.
    patience: Duration,
}

/// A link is *confirmed* once the relay has answered its hello, and so knows who we are.
#[derive(Clone, Copy)]
enum Phase {
    Greeting { dialled_at: Time },
    Heard { at: Time },
    Pinged { at: Time },
}

impl<S> RelayLink<S> {
    fn is_confirmed(&self) -> bool {
        !matches!(self.phase, Phase::Greeting { .. })
    }
}

impl<S> Relay<S> {
    fn is_out_of_reach(&self, now: Time) -> bool {
        self.unanswered_since.is_some_and(|at| now >= at + OUT_OF_REACH_AFTER)
    }

    fn link(&self) -> Option<&RelayLink<S>> {
        match &self.connection {
            Connection::Up(link) => Some(link),
            Connection::Down { .. } => None,
        }
    }

    fn link_mut(&mut self) -> Option<&mut RelayLink<S>> {
        match &mut self.connection {
            Connection::Up(link) => Some(link),
            Connection::Down { .. } => None,
        }
    }

    fn is_confirmed(&self) -> bool {
        self.link().is_some_and(RelayLink::is_confirmed)
    }

    fn note_stall(&mut self, now: Time, ends_a_row: bool) {
        let is_again = self.stalled_at.replace(now).is_some_and(|at| now < at + STALLS_AGAIN_WITHIN);
        self.keeps_stalling = is_again || ends_a_row;
    }

    /// Marks the relay as down, and returns the link that it had.
    fn take_link(&mut self, dial_at: Time) -> Option<RelayLink<S>> {
        match mem::replace(&mut self.connection, Connection::Down { dial_at }) {
            Connection::Up(link) => Some(link),
            Connection::Down { .. } => None,
        }
    }

    /// Closes the link, if there is one, and returns its state. The relay may be dialled again at once.
    fn hang_up(&mut self, out: &mut Outbox) -> Option<S> {
        let link = self.take_link(Time::ZERO)?;
        out.close(link.id);
        Some(link.state)
    }
}

impl<S> Default for RelayLinks<S> {
    fn default() -> Self {
        Self {
            relays: Vec::new(),
            overheard: Vec::new(),
            lost: Vec::new(),
            peer: Role::Relay,
            is_in_a_hurry: false,
            numbering: Numbering::default(),
            stalls: StallsInARow::default(),
        }
    }
}

impl<S: Default> RelayLinks<S> {
    /// Hangs up on all, and expects this role of those that are listed from now on.
    pub fn start_over(&mut self, peer: Role, out: &mut Outbox) {
        self.relays.extend(self.overheard.drain(..).map(|(_, relay)| relay));
        self.list(Vec::new(), out);
        self.peer = peer;
    }

    /// Hangs up on all if this node's numbering has changed, so that they are greeted again.
    pub fn follow_numbering(&mut self, numbering: &Numbering, out: &mut Outbox) {
        if self.numbering != *numbering {
            self.numbering.clone_from(numbering);
            self.lost.extend(self.overheard.drain(..).filter_map(|(_, mut relay)| relay.hang_up(out)));
            self.lost.extend(self.relays.iter_mut().filter_map(|relay| relay.hang_up(out)));
        }
    }

    /// While set, a link whose ping has no answer is given up sooner.
    pub fn set_is_in_a_hurry(&mut self, is_in_a_hurry: bool) {
        self.is_in_a_hurry = is_in_a_hurry;
    }

    /// Takes the master's list of relays, and hangs up on those that it leaves out.
    pub fn list(&mut self, mut listed: Vec<RelayAddress>, out: &mut Outbox) {
        listed.truncate(MAX_RELAYS);
        for mut relay in self.relays.extract_if(.., |relay| !listed.contains(&relay.listed)) {
            tracing::debug!(relay = relay.listed.address, "hung up on a relay that is no longer listed");
            self.lost.extend(relay.hang_up(out));
        }
        for listed in listed {
            if self.relays.iter().all(|relay| relay.listed != listed) {
                let connection = Connection::Down { dial_at: Time::ZERO };
                self.relays.push(Relay {
                    listed,
                    connection,
                    stalled_at: None,
                    keeps_stalling: false,
                    unanswered_since: None,
                });
            }
        }
    }

    /// As [`Self::list`], but keeps the working links to other addresses.
    pub fn list_in_part(&mut self, mut listed: Vec<RelayAddress>, out: &mut Outbox) {
        for relay in self.relays.iter().filter(|relay| relay.is_confirmed()) {
            if listed.iter().all(|it| it.address != relay.listed.address) {
                listed.push(relay.listed.clone());
            }
        }
        self.list(listed, out);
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

    /// Dials, gives up dead links, and pings each quiet link for which `is_awaited` holds. The others are not
    /// pinged, because answers to workers cross the shared link.
    pub fn poll(
        &mut self,
        now: Time,
        out: &mut Outbox,
        hello: impl Fn(Numbering) -> ToRelay,
        is_awaited: impl Fn(&S) -> bool,
    ) {
        for (_, mut relay) in self.overheard.extract_if(.., |(until, _)| now >= *until) {
            tracing::debug!(relay = relay.listed.address, "stopped listening to an unlisted relay");
            self.lost.extend(relay.hang_up(out));
        }
        // Others may have been lost with it. To find that out as each is needed would cost a wait for each.
        let is_one_silent =
            self.links().any(|it| matches!(it.phase, Phase::Pinged { at } if now >= at + PING_ALL_AFTER));
        for relay in &mut self.relays {
            if mem::take(&mut relay.keeps_stalling) {
                let (address, peer) = (relay.listed.address.clone(), self.peer);
                out.actions.push(Action::TrySmallPackets(crate::Suspect { address, peer }));
            }
            match &mut relay.connection {
                Connection::Down { dial_at } if now >= *dial_at => {
                    let id = out.dial(self.peer, &relay.listed.address);
                    out.send(id, &hello(self.numbering.clone()));
                    relay.unanswered_since.get_or_insert(now);
                    let phase = Phase::Greeting { dialled_at: now };
                    relay.connection =
                        Connection::Up(RelayLink { id, state: S::default(), phase, patience: GIVE_UP_AFTER });
                }
                Connection::Down { .. } => {}
                Connection::Up(link) => match link.phase {
                    Phase::Greeting { dialled_at: at } | Phase::Pinged { at }
                        if now >= at + link.patience =>
                    {
                        tracing::warn!(address = relay.listed.address, "no answer from a {}", self.peer);
                        let ends_a_row = self.stalls.add(now, link.phase);
                        relay.note_stall(now, ends_a_row);
                        self.lost.extend(relay.hang_up(out));
                    }
                    Phase::Heard { at }
                        if now >= at + PING_AFTER && (is_one_silent || is_awaited(&link.state)) =>
                    {
                        out.send(link.id, &ToRelay::Ping);
                        link.phase = Phase::Pinged { at: now };
                        if self.is_in_a_hurry && link.patience == GIVE_UP_AFTER {
                            link.patience = GIVE_UP_IN_A_HURRY_AFTER;
                        }
                    }
                    _ => {}
                },
            }
        }
    }

    /// When the link was dialled, if it has yet to be answered.
    pub fn awaiting_since(&self, id: LinkId) -> Option<Time> {
        match self.links().find(|link| link.id == id)?.phase {
            Phase::Greeting { dialled_at } => Some(dialled_at),
            Phase::Heard { .. } | Phase::Pinged { .. } => None,
        }
    }

    /// Records that a message has come, and returns the link's state if it is one of ours.
    pub fn heard(&mut self, now: Time, id: LinkId) -> Option<&mut S> {
        self.hear(now, id, GIVE_UP_AFTER)
    }

    fn hear(&mut self, now: Time, id: LinkId, patience: Duration) -> Option<&mut S> {
        let relay = self.relay_on(id)?;
        relay.unanswered_since = None;
        let link = relay.link_mut()?;
        (link.phase, link.patience) = (Phase::Heard { at: now }, patience);
        Some(&mut link.state)
    }

    /// As [`Self::heard`], for so many bytes of a message. That cannot answer a hello.
    pub fn heard_part(&mut self, now: Time, id: LinkId, bytes: usize) -> Option<&mut S> {
        self.relay_on(id).filter(|relay| relay.is_confirmed())?;
        self.hear(
            now,
            id,
            if bytes < BLOCK_HAS_BEGUN_AT_BYTES { GIVE_UP_AFTER } else { GIVE_UP_A_BLOCK_AFTER },
        )
    }

    /// Whether the link is one of ours.
    pub fn has(&self, id: LinkId) -> bool {
        let mut relays = self.relays.iter().chain(self.overheard.iter().map(|(_, relay)| relay));
        relays.any(|relay| relay.link().is_some_and(|link| link.id == id))
    }

    /// Records that a link has broken, and returns whether it was one of ours.
    pub fn closed(&mut self, now: Time, id: LinkId) -> bool {
        let Some(phase) = self.relay_on(id).and_then(|it| it.link()).map(|it| it.phase) else { return false };
        let has_stalled = matches!(phase, Phase::Pinged { at } if now >= at + PING_IS_STUCK_AFTER);
        let ends_a_row = has_stalled && self.stalls.add(now, phase);
        let relay = self.relay_on(id).expect("it was just found");
        let link = relay.take_link(now + REDIAL_AFTER).expect("it was found by its link");
        if has_stalled {
            relay.note_stall(now, ends_a_row);
        }
        self.lost.push(link.state);
        true
    }

    /// The relay at the other end of a link, listed or overheard.
    fn relay_on(&mut self, id: LinkId) -> Option<&mut Relay<S>> {
        let mut relays = self.relays.iter_mut().chain(self.overheard.iter_mut().map(|(_, relay)| relay));
        relays.find(|relay| relay.link().is_some_and(|link| link.id == id))
    }

    /// The links to listed relays.
    fn links(&self) -> impl Iterator<Item = &RelayLink<S>> {
        self.relays.iter().filter_map(Relay::link)
    }

    /// The states of the links that have ended since the last call.
    pub fn take_lost(&mut self) -> Vec<S> {
        mem::take(&mut self.lost)
    }

    pub fn confirmed(&mut self) -> impl Iterator<Item = &mut RelayLink<S>> {
        self.relays.iter_mut().filter_map(Relay::link_mut).filter(|link| link.is_confirmed())
    }

    /// Whether some link is confirmed and passes the `test`.
    pub fn any_confirmed(&self, test: impl Fn(&RelayLink<S>) -> bool) -> bool {
        self.links().any(|link| link.is_confirmed() && test(link))
    }

    pub fn state_of(&self, id: LinkId) -> Option<&S> {
        Some(&self.links().find(|link| link.id == id)?.state)
    }

    /// The states of all links, listed or overheard.
    pub fn states(&mut self) -> impl Iterator<Item = &mut S> {
        let relays = self.relays.iter_mut().chain(self.overheard.iter_mut().map(|(_, relay)| relay));
        relays.filter_map(|relay| Some(&mut relay.link_mut()?.state))
    }

    pub fn overheard(&mut self) -> impl Iterator<Item = &mut S> {
        self.overheard.iter_mut().filter_map(|(_, relay)| Some(&mut relay.link_mut()?.state))
    }

    /// Whether some relay is likely to answer a hello soon.
    pub fn is_greeting(&self, now: Time) -> bool {
        self.links()
            .any(|it| matches!(it.phase, Phase::Greeting { dialled_at } if now < dialled_at + GREETING_TAKES))
    }

    /// Names one that the master hears, and that has long not answered this node.
    pub fn problem(&self, now: Time) -> Option<String> {
        let (address, role) =
            (&self.relays.iter().find(|it| it.is_out_of_reach(now))?.listed.address, self.peer);
        Some(format!("{OUT_OF_REACH} the {role} at {address}; check the firewall, and that address"))
    }

    /// Whether the master lists some, and all have long not answered this node.
    pub fn are_all_out_of_reach(&self, now: Time) -> bool {
        !self.relays.is_empty() && self.relays.iter().all(|it| it.is_out_of_reach(now))
    }

    pub fn all_confirmed(&self) -> bool {
        self.relays.iter().all(Relay::is_confirmed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use reshuffle_wire::frame::Incarnation;

    /// If the relay twice hangs up so long after a ping.
    fn tries_small_packets(unanswered_for: Duration) -> bool {
        let (mut links, out, mut now) = (RelayLinks::<()>::default(), &mut Outbox::default(), Time::ZERO);
        links.list(vec![RelayAddress { address: "r0".into(), incarnation: Incarnation(1) }], out);
        for link in [1, 2].map(LinkId) {
            links.poll(now, out, |_| ToRelay::Ping, |_| true);
            links.heard(now, link).unwrap();
            now += PING_AFTER;
            links.poll(now, out, |_| ToRelay::Ping, |_| true);
            now += unanswered_for;
            assert!(links.closed(now, link));
            now += REDIAL_AFTER;
        }
        links.poll(now, out, |_| ToRelay::Ping, |_| true);
        out.actions.iter().any(|it| matches!(it, Action::TrySmallPackets(_)))
    }

    #[test]
    fn a_link_that_answers_no_ping_is_given_up_sooner_in_a_hurry() {
        for is_in_a_hurry in [false, true] {
            let (mut links, out) = (RelayLinks::<()>::default(), &mut Outbox::default());
            links.list(vec![RelayAddress { address: "r0".into(), incarnation: Incarnation(1) }], out);
            links.set_is_in_a_hurry(is_in_a_hurry);
            links.poll(Time::ZERO, out, |_| ToRelay::Ping, |_| true);
            links.heard(Time::ZERO, LinkId(1)).unwrap();
            for now in [PING_AFTER, PING_AFTER + GIVE_UP_IN_A_HURRY_AFTER] {
                links.poll(now, out, |_| ToRelay::Ping, |_| true);
            }
            assert_eq!(links.has(LinkId(1)), !is_in_a_hurry);
        }
    }

    #[test]
    fn one_ping_with_no_answer_has_the_other_silent_links_given_up_too() {
        let (mut links, out) = (RelayLinks::<bool>::default(), &mut Outbox::default());
        let relay = |number| RelayAddress { address: format!("r{number}"), incarnation: Incarnation(number) };
        links.list((0..8).map(relay).collect(), out);
        links.poll(Time::ZERO, out, |_| ToRelay::Ping, |_| false);
        (1..=8).for_each(|link| *links.heard(Time::ZERO, LinkId(link)).unwrap() = link == 1);
        (1..=60).for_each(|tenths| {
            links.poll(ms(100 * tenths), out, |_| ToRelay::Ping, |&is_awaited| is_awaited)
        });
        assert_eq!(links.confirmed().count(), 0);
    }

    /// If the first three of eight relays each stop answering for good at these times, and are unlisted as they are given up.
    fn suspects_a_port(silent_from_s: [u64; 3]) -> bool {
        let (mut links, out) = (RelayLinks::<()>::default(), &mut Outbox::default());
        let relay =
            |number| RelayAddress { address: format!("r{number}"), incarnation: Incarnation(number as u32) };
        let mut listed = Vec::from_iter(1..=8_u64);
        for now in (0..1500).map(|tenths| ms(100 * tenths)) {
            links.list(listed.iter().copied().map(relay).collect(), out);
            links.poll(now, out, |_| ToRelay::Ping, |_| true);
            let answers = |it: u64| silent_from_s.get(it as usize - 1).is_none_or(|&s| now < ms(1000 * s));
            (1..=8).filter(|&it| answers(it)).for_each(|it| _ = links.heard(now, LinkId(it)));
            if listed.iter().any(|&it| !links.has(LinkId(it))) {
                links.poll(now, out, |_| ToRelay::Ping, |_| true);
                listed.retain(|&it| links.has(LinkId(it)));
            }
        }
        assert_eq!(listed.len(), 5);
        out.actions.iter().any(|it| matches!(it, Action::TrySmallPackets(_)))
    }

    #[test]
    fn stalls_with_different_relays_add_up_only_if_one_soon_follows_the_other() {
        assert_eq!([[1, 6, 11], [1, 2, 3], [1, 41, 81]].map(suspects_a_port), [true, false, false]);
    }

    #[test]
    fn a_link_has_stalled_also_if_the_relay_is_the_first_to_give_it_up() {
        assert_eq!([ms(10), ms(2500)].map(tries_small_packets), [false, true]);
    }
}
