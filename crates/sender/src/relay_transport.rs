//! The relay transport: a link to every relay, with a window on each.
//!
//! Every worker hears every relay, so a burst of the stream goes through whichever has least waiting. One that is too
//! large for the windows is offered to all, and goes to the first that grants a credit.

use std::{collections::VecDeque, time::Duration};

use reshuffle_marks::mark;
use reshuffle_node::{
    LinkId, Outbox, Time,
    machine::ms,
    relay_links::{RELAYS_FIND_A_MASTER_WITHIN, RelayLinks},
    window_estimator::WindowEstimator,
};
use reshuffle_wire::{
    control::{LinkSettings, Order, RelayAddress},
    frame::{BlockId, Incarnation},
    message,
    numbering::Numbering,
    relay::{Envelope, FromRelay, MAX_UNCONFIRMED_BYTES, Offer, Purpose, Terms, ToRelay, burst_head},
};

use super::transport::{Asker, Burst, ChunkId, Event, FetchId, Room, Transport};

/// A credit that has found no burst in this time is given up, and so are all offers once no burst has been ready for as long.
const KEEP_UNUSED_FOR: Duration = ms(20);

/// A relay hangs up on a sender that is silent for 3 s, and one that keeps talking is not pinged for its own silence.
const SPEAK_AFTER: Duration = ms(1500);

pub struct RelayTransport {
    incarnation: Incarnation,
    relays: RelayLinks<Window>,
    /// A new master lists relays one by one, as they find it, and to hang up on the others would have all that they hold
    /// sent twice. This is when its list counts as whole, and that list so far.
    growing_list: Option<(Time, Option<Vec<RelayAddress>>)>,
    events: VecDeque<Event>,
    stream_bursts: u64,
    offers: u64,
    /// Since when no burst has been ready.
    idle_since: Option<Time>,
    /// When an offer or a credit is next to be given up.
    give_up_at: Option<Time>,
}

/// What has been given to one relay. A burst's *end* is `sent_bytes` as it stood after that burst.
#[derive(Default)]
struct Window {
    sent_bytes: u64,
    forwarded_bytes: u64,
    /// What the relay asks to have waiting.
    advertised_bytes: u64,
    /// What the distance to the relay calls for.
    estimator: WindowEstimator,
    /// The end of the one burst whose round trip is being timed, and when it left.
    timed: Option<(u64, Time)>,
    /// The stream's bursts that have yet to cross, with their ends.
    unconfirmed: VecDeque<(u64, ChunkId, Burst)>,
    /// The release that the relay was last told to count bytes towards.
    serial: u64,
    /// The number of the stream's last burst that went this way.
    last_burst: u64,
    terms: Terms,
    credit: Credit,
    /// When a burst last went this way, or a ping in answer to news.
    spoke_at: Time,
    /// The ends and lengths of the bursts that went against credits, and have yet to cross. They take none of the window.
    credited: VecDeque<(u64, u64)>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Credit {
    #[default]
    None,
    AskedFor {
        number: u64,
    },
    Granted {
        at: Time,
    },
}

impl Window {
    fn window_bytes(&self) -> u64 {
        self.advertised_bytes.max(self.estimator.window_bytes())
    }

    fn may_send_more(&self) -> bool {
        self.sent_bytes - self.forwarded_bytes < MAX_UNCONFIRMED_BYTES.max(self.advertised_bytes)
    }

    fn has_room(&self) -> bool {
        let credited_bytes: u64 = self.credited.iter().map(|(_, bytes)| bytes).sum();
        let used_bytes = (self.sent_bytes - self.forwarded_bytes).saturating_sub(credited_bytes);
        used_bytes < self.window_bytes() && self.may_send_more()
    }

    fn has_credit(&self) -> bool {
        matches!(self.credit, Credit::Granted { .. })
    }

    fn needs_credit(&self, bytes: usize) -> bool {
        match self.terms {
            Terms::Window => false,
            Terms::CreditIfLarge => bytes as u64 > self.window_bytes(),
            Terms::Credit | Terms::Closed => true,
        }
    }

    /// Whether a burst of the stream may go this way.
    fn takes(&self, bytes: usize) -> bool {
        if self.terms == Terms::Closed {
            false
        } else if self.has_credit() {
            self.may_send_more()
        } else {
            !self.needs_credit(bytes) && self.has_room()
        }
    }

    /// Of the relays that take it, the first by this gets the next burst: one that has granted a credit, with the shortest
    /// queue, and among equals the one that has waited longest. Were it the most room, all senders would crowd
    /// the same idle relay.
    fn turn(&self) -> (bool, u64, u64) {
        (!self.has_credit(), self.sent_bytes - self.forwarded_bytes, self.last_burst)
    }

    /// Counts a burst against the window, which it may overshoot.
    fn count_sent(&mut self, now: Time, burst: &Burst) {
        assert!(self.may_send_more(), "a burst was sent into a full window");
        self.sent_bytes += burst.frames.len() as u64;
        self.timed.get_or_insert((self.sent_bytes, now));
        self.spoke_at = now;
    }

    /// Takes the relay's word that `bytes` have crossed in all, as far as that can be true.
    fn count_forwarded(&mut self, now: Time, bytes: u64) {
        let bytes = bytes.clamp(self.forwarded_bytes, self.sent_bytes);
        if let Some((_, sent_at)) = self.timed.take_if(|(end, _)| *end <= bytes) {
            self.estimator.record_round_trip(now - sent_at);
        }
        self.estimator.record_confirmed(now, bytes - self.forwarded_bytes);
        self.forwarded_bytes = bytes;
        while self.credited.pop_front_if(|(end, _)| *end <= bytes).is_some() {}
    }
}

impl RelayTransport {
    pub fn new(incarnation: Incarnation) -> Self {
        Self {
            incarnation,
            relays: RelayLinks::default(),
            growing_list: None,
            events: VecDeque::new(),
            stream_bursts: 0,
            offers: 0,
            idle_since: None,
            give_up_at: None,
        }
    }

    /// Withdraws what waits at closed relays, so that it can go through another. A burst that crosses meanwhile comes twice.
    fn take_bursts_back(&mut self, out: &mut Outbox) {
        if !self.relays.any_confirmed(|link| matches!(link.state.terms, Terms::Window | Terms::CreditIfLarge))
        {
            return;
        }
        for link in self.relays.confirmed() {
            if link.state.terms == Terms::Closed && !link.state.unconfirmed.is_empty() {
                mark!("a sender takes its bursts back from a slow relay");
                out.send(link.id, &ToRelay::Withdraw);
                let taken = link.state.unconfirmed.drain(..);
                self.events.extend(taken.map(|(_, chunk, burst)| Event::Returned(chunk, burst)));
            }
        }
    }

    /// Hands back what had yet to cross a relay that is gone, so that it can go through another.
    fn return_lost_bursts(&mut self) {
        for window in self.relays.take_lost() {
            tracing::debug!(unconfirmed_bursts = window.unconfirmed.len(), "lost the link to a relay");
            for (_, chunk, burst) in window.unconfirmed {
                self.events.push_back(Event::Returned(chunk, burst));
            }
        }
    }
}

fn send_burst(link: LinkId, burst: &Burst, purpose: Purpose, out: &mut Outbox) {
    let envelope = Envelope { to: burst.to.clone(), purpose, payload_bytes: burst.payload_bytes };
    out.send_parts(link, burst_head(envelope, &burst.frames), [burst.frames.clone()]);
}

impl Transport for RelayTransport {
    fn welcomed(&mut self, now: Time, _: &LinkSettings) {
        let listed = self.growing_list.take().and_then(|(_, listed)| listed);
        self.growing_list = Some((now + RELAYS_FIND_A_MASTER_WITHIN, listed));
    }

    fn follow_numbering(&mut self, _: Time, numbering: &Numbering, out: &mut Outbox) {
        self.relays.follow_numbering(numbering, out);
        self.return_lost_bursts();
    }

    fn obey(&mut self, order: Order, out: &mut Outbox) {
        if let Order::Relays(listed) = order {
            match &mut self.growing_list {
                Some((_, so_far)) => self.relays.list_in_part(so_far.insert(listed).clone(), out),
                None => self.relays.list(listed, out),
            }
            self.return_lost_bursts();
        }
    }

    fn receive(&mut self, now: Time, link: LinkId, body: &[u8], out: &mut Outbox) {
        let dialled_at = self.relays.awaiting_since(link);
        let Some(window) = self.relays.heard(now, link) else { return };
        // Time the hello too. Every burst of a stream may wait in a queue, which would be taken for distance.
        if let Some(dialled_at) = dialled_at {
            window.estimator.record_round_trip(now - dialled_at);
            window.estimator.begin(now);
            window.spoke_at = now;
        }
        let message = message::decode(body);
        let is_news = match message {
            Ok(FromRelay::Forwarded { bytes, .. }) => window.forwarded_bytes < bytes.min(window.sent_bytes),
            Ok(FromRelay::Terms(_)) => true,
            _ => false,
        };
        if is_news && now >= window.spoke_at + SPEAK_AFTER {
            window.spoke_at = now;
            out.send(link, &ToRelay::Ping);
        }
        match message {
            Ok(FromRelay::Forwarded { bytes, window_bytes }) => {
                window.count_forwarded(now, bytes);
                window.advertised_bytes = window_bytes;
                while let Some((_, chunk, _)) = window.unconfirmed.pop_front_if(|(end, ..)| *end <= bytes) {
                    self.events.push_back(Event::Crossed(chunk));
                }
            }
            Ok(FromRelay::Terms(terms)) => window.terms = terms,
            Ok(FromRelay::Credit { number }) => {
                // The relay has since heard that an earlier offer is off, and has called on another sender.
                if window.credit == (Credit::AskedFor { number }) {
                    window.credit = Credit::Granted { at: now };
                }
            }
            Ok(FromRelay::Repair { from, request }) => {
                self.events.push_back(Event::Repair { asker: Asker { link, address: from }, request });
            }
            Ok(FromRelay::Hurry { ticket }) => self.events.push_back(Event::Hurry(FetchId { link, ticket })),
            Ok(FromRelay::Holds { ticket, samples }) => {
                self.events.push_back(Event::Holds(FetchId { link, ticket }, samples));
            }
            Ok(FromRelay::Fetch { from, ticket, wanted }) => {
                self.events.push_back(Event::Fetch { id: FetchId { link, ticket }, from, wanted });
            }
            _ => {
                tracing::debug!(?link, "hung up on a relay that sent what no relay sends to a sender");
                out.close(link);
                self.closed(now, link);
            }
        }
    }

    fn closed(&mut self, now: Time, link: LinkId) {
        self.relays.closed(now, link);
        self.return_lost_bursts();
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) {
        if let Some((_, Some(listed))) = self.growing_list.take_if(|(whole_at, _)| now >= *whole_at) {
            self.relays.list(listed, out);
        }
        let hello = |numbering| ToRelay::hello_sender(numbering, self.incarnation);
        self.relays.poll(now, out, hello, |_| true);
        self.return_lost_bursts();
        self.take_bursts_back(out);
    }

    fn due_at(&mut self, _: Time) -> Option<Time> {
        self.give_up_at
    }

    fn shut_down(&mut self, out: &mut Outbox) {
        self.relays.list(Vec::new(), out);
    }

    fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    fn is_connected(&self) -> bool {
        self.relays.any_confirmed(|_| true)
    }

    fn has_room_for_stream(&self, bytes: usize) -> bool {
        self.relays.any_confirmed(|link| link.state.takes(bytes))
    }

    fn ask_for_room(&mut self, now: Time, bytes: Option<usize>, out: &mut Outbox) {
        self.idle_since = bytes.is_none().then(|| self.idle_since.unwrap_or(now));
        self.give_up_at = None;
        for link in self.relays.confirmed() {
            let window = &mut link.state;
            let unused_since = match window.credit {
                Credit::None => None,
                Credit::AskedFor { .. } => self.idle_since,
                Credit::Granted { at } => Some(self.idle_since.map_or(at, |since| since.min(at))),
            };
            if let Some(give_up_at) = unused_since.map(|since| since + KEEP_UNUSED_FOR) {
                if now < give_up_at {
                    self.give_up_at = Some(self.give_up_at.map_or(give_up_at, |at| at.min(give_up_at)));
                    continue;
                }
                mark!("a sender gives up a credit", window.has_credit());
                window.credit = Credit::None;
                out.send(link.id, &ToRelay::Offer(None));
            }
            if let Some(bytes) =
                bytes.filter(|&bytes| window.credit == Credit::None && window.needs_credit(bytes))
            {
                self.offers += 1;
                window.credit = Credit::AskedFor { number: self.offers };
                out.send(link.id, &ToRelay::Offer(Some(Offer { number: self.offers, bytes: bytes as u32 })));
            }
        }
    }

    fn send_stream(&mut self, now: Time, chunk: ChunkId, burst: Burst, serial: u64, out: &mut Outbox) {
        let bytes = burst.frames.len();
        let open = self.relays.confirmed().filter(|link| link.state.takes(bytes));
        let link = open.min_by_key(|link| link.state.turn()).expect("the sender has checked for room");
        self.stream_bursts += 1;
        link.state.last_burst = self.stream_bursts;
        if link.state.serial != serial {
            link.state.serial = serial;
            out.send(link.id, &ToRelay::CountTowards { serial });
        }
        link.state.count_sent(now, &burst);
        if link.state.has_credit() {
            mark!("a burst goes against a credit");
            mark!("a slow relay takes a burst by itself", link.state.terms == Terms::Credit);
            link.state.credit = Credit::None;
            link.state.credited.push_back((link.state.sent_bytes, bytes as u64));
        }
        self.idle_since = None;
        send_burst(link.id, &burst, Purpose::Stream, out);
        link.state.unconfirmed.push_back((link.state.sent_bytes, chunk, burst));
    }

    fn withdraw_stream(&mut self, out: &mut Outbox) {
        for link in self.relays.confirmed().filter(|link| !link.state.unconfirmed.is_empty()) {
            link.state.unconfirmed.clear();
            out.send(link.id, &ToRelay::Withdraw);
        }
    }

    fn room_for_fetch(&self, fetch: FetchId) -> Room {
        match self.relays.state_of(fetch.link) {
            Some(window) if window.has_room() => Room::Free,
            Some(_) => Room::Full,
            None => Room::Closed,
        }
    }

    fn send_fetched(&mut self, now: Time, fetch: FetchId, burst: Burst, out: &mut Outbox) {
        let link = self.relays.confirmed().find(|link| link.id == fetch.link);
        link.expect("the sender has checked for room").state.count_sent(now, &burst);
        send_burst(fetch.link, &burst, Purpose::Fetch, out);
    }

    fn end_fetch(&mut self, fetch: FetchId, out: &mut Outbox) {
        out.send(fetch.link, &ToRelay::Fetched { ticket: fetch.ticket });
    }

    fn send_repair(&mut self, asker: Asker, burst: Burst, out: &mut Outbox) {
        send_burst(asker.link, &burst, Purpose::Repair, out);
    }

    fn end_repair(&mut self, asker: Asker, block: BlockId, out: &mut Outbox) {
        out.send(asker.link, &ToRelay::Repaired { asker: asker.address, block });
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use reshuffle_wire::{message::LENGTH_BYTES, relay::Receivers};

    use super::*;
    use reshuffle_node::Action;

    const BURST_BYTES: u64 = 1000;

    fn confirm(transport: &mut RelayTransport, link: LinkId, bytes: u64) {
        // Unlike windows, as when relays have not all heard from as many senders.
        let forwarded = FromRelay::Forwarded { bytes, window_bytes: (100 + link.0) * BURST_BYTES };
        let body = message::encode(&forwarded).slice(LENGTH_BYTES..);
        transport.receive(Time::ZERO, link, &body, &mut Outbox::default());
    }

    /// Returns the link that it took.
    fn send_one(transport: &mut RelayTransport) -> LinkId {
        let (frames, out) = (Bytes::from(vec![0; BURST_BYTES as usize]), &mut Outbox::default());
        let burst = Burst { to: Receivers::Everybody, frames, payload_bytes: 0, announcement: None };
        transport.send_stream(Time::ZERO, ChunkId(0), burst, 0, out);
        let Some(Action::Send { link, .. }) = out.actions.pop() else { panic!("nothing was sent") };
        link
    }

    #[test]
    fn a_relay_has_time_to_find_a_new_master_before_its_bursts_are_sent_again() {
        let relay = |number| RelayAddress { address: format!("r{number}"), incarnation: Incarnation(number) };
        for finds_it in [true, false] {
            let (transport, out) = (&mut RelayTransport::new(Incarnation(1)), &mut Outbox::default());
            transport.obey(Order::Relays(vec![relay(0), relay(1)]), out);
            transport.poll(Time::ZERO, out);
            confirm(transport, LinkId(1), 0);
            send_one(transport);
            transport.welcomed(Time::ZERO, &LinkSettings::default());
            transport.obey(Order::Relays(vec![relay(1)]), out);
            if finds_it {
                transport.obey(Order::Relays(vec![relay(1), relay(0)]), out);
            }
            transport.poll(RELAYS_FIND_A_MASTER_WITHIN, out);
            assert_eq!(matches!(transport.next_event(), Some(Event::Returned(..))), !finds_it);
        }
    }

    #[test]
    fn idle_relays_take_turns_and_one_with_a_queue_is_passed_over() {
        let (transport, out) = (&mut RelayTransport::new(Incarnation(1)), &mut Outbox::default());
        let relays = (0..3)
            .map(|number| RelayAddress { address: format!("r{number}"), incarnation: Incarnation(number) });
        transport.obey(Order::Relays(relays.collect()), out);
        transport.poll(Time::ZERO, out);
        let (stalled, mut bursts) = (LinkId(1), [1, 2, 3].map(|link| (LinkId(link), 0)));
        bursts.iter().for_each(|&(link, _)| confirm(transport, link, 0));
        for _ in 0..21 {
            let taken = send_one(transport);
            let (_, count) = bursts.iter_mut().find(|(link, _)| *link == taken).unwrap();
            *count += 1;
            if taken != stalled {
                confirm(transport, taken, *count * BURST_BYTES);
            }
        }
        assert_eq!(bursts.map(|(_, count)| count), [1, 10, 10]);
    }

    #[test]
    fn a_sender_whose_bursts_take_long_to_cross_does_not_fall_silent() {
        let (transport, out) = (&mut with_two_relays([Terms::Window, Terms::Credit]), &mut Outbox::default());
        (0..10).for_each(|_| _ = send_one(transport));
        let pings_after = |&crossed: &u64| {
            let said = FromRelay::Forwarded { bytes: crossed * BURST_BYTES, window_bytes: 1 };
            transport.receive(ms(400 * crossed), LinkId(1), &message::encode(&said)[LENGTH_BYTES..], out);
            out.actions.pop().is_some()
        };
        assert_eq!(Vec::from_iter((1..=10).filter(pings_after)), [4, 8]);
    }

    const LARGE: usize = 1 << 20;

    fn tell(transport: &mut RelayTransport, now: Time, link: u64, said: FromRelay) {
        transport.receive(now, LinkId(link), &message::encode(&said)[LENGTH_BYTES..], &mut Outbox::default());
    }

    fn with_two_relays(terms: [Terms; 2]) -> RelayTransport {
        let (mut transport, out) = (RelayTransport::new(Incarnation(1)), &mut Outbox::default());
        let relay = |number| RelayAddress { address: format!("r{number}"), incarnation: Incarnation(number) };
        transport.obey(Order::Relays(vec![relay(0), relay(1)]), out);
        transport.poll(Time::ZERO, out);
        for (link, terms) in (1..).zip(terms) {
            confirm(&mut transport, LinkId(link), 0);
            tell(&mut transport, Time::ZERO, link, FromRelay::Terms(terms));
        }
        transport
    }

    /// The numbers of the offers that it makes, and `None` for each that it takes back.
    fn offers(transport: &mut RelayTransport, now: Time, bytes: Option<usize>) -> Vec<Option<u64>> {
        let mut out = Outbox::default();
        transport.ask_for_room(now, bytes, &mut out);
        let number = |action| match action {
            Action::Send { head, .. } => match message::decode(&head[LENGTH_BYTES..]) {
                Ok(ToRelay::Offer(offer)) => offer.map(|it| it.number),
                other => panic!("{other:?}"),
            },
            _ => panic!("it only sends"),
        };
        out.actions.into_iter().map(number).collect()
    }

    #[test]
    fn a_slow_relay_gets_no_burst_that_it_has_not_called_for() {
        let transport = &mut with_two_relays([Terms::Credit, Terms::CreditIfLarge]);
        while transport.has_room_for_stream(BURST_BYTES as usize) {
            assert_eq!(send_one(transport), LinkId(2));
        }
        assert_eq!(offers(transport, ms(0), Some(BURST_BYTES as usize)), [Some(1)]);
        tell(transport, ms(0), 1, FromRelay::Credit { number: 1 });
        assert_eq!(send_one(transport), LinkId(1));
        assert!(!transport.has_room_for_stream(BURST_BYTES as usize));
    }

    #[test]
    fn bursts_are_taken_back_from_a_closed_relay_only_if_another_takes_them() {
        for (other, is_taken_back) in [(Terms::CreditIfLarge, true), (Terms::Credit, false)] {
            let transport = &mut with_two_relays([Terms::CreditIfLarge, other]);
            assert_eq!(send_one(transport), LinkId(1));
            tell(transport, ms(0), 1, FromRelay::Terms(Terms::Closed));
            transport.poll(ms(0), &mut Outbox::default());
            confirm(transport, LinkId(1), BURST_BYTES);
            assert_eq!(matches!(transport.next_event().unwrap(), Event::Returned(..)), is_taken_back);
            assert!(transport.next_event().is_none());
        }
    }

    #[test]
    fn an_idle_sender_gives_up_its_offers_and_credits_and_ignores_a_late_one() {
        let transport = &mut with_two_relays([Terms::CreditIfLarge; 2]);
        assert!(!transport.has_room_for_stream(LARGE));
        assert_eq!(offers(transport, ms(0), Some(LARGE)), [Some(1), Some(2)]);
        assert_eq!(offers(transport, ms(500), Some(LARGE)), []);
        tell(transport, ms(500), 1, FromRelay::Credit { number: 1 });
        assert_eq!(offers(transport, ms(500), None), []);
        assert_eq!(transport.due_at(ms(500)), Some(ms(520)));
        assert_eq!(offers(transport, ms(520), None), [None, None]);
        assert_eq!(offers(transport, ms(521), Some(LARGE)), [Some(3), Some(4)]);
        tell(transport, ms(522), 2, FromRelay::Credit { number: 2 });
        assert!(!transport.has_room_for_stream(LARGE));
    }

    #[test]
    fn a_burst_against_a_credit_leaves_the_window_to_fetches() {
        let transport = &mut with_two_relays([Terms::CreditIfLarge; 2]);
        offers(transport, ms(0), Some(LARGE));
        tell(transport, ms(0), 1, FromRelay::Credit { number: 1 });
        let frames = Bytes::from(vec![0; LARGE]);
        let burst = Burst { to: Receivers::Everybody, frames, payload_bytes: 0, announcement: None };
        transport.send_stream(ms(0), ChunkId(0), burst, 0, &mut Outbox::default());
        assert_eq!(transport.room_for_fetch(FetchId { link: LinkId(1), ticket: 1 }), Room::Free);
    }
}
