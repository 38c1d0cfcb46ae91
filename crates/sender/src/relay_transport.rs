//! The relay transport: a link to every relay, with a window on each.
//!
//! Every worker hears every relay, so a burst of the stream goes through whichever has least waiting.

use std::collections::VecDeque;

use reshuffle_marks::mark;
use reshuffle_node::{
    LinkId, Outbox, Time,
    relay_links::{RELAYS_FIND_A_MASTER_WITHIN, RelayLinks},
    window_estimator::WindowEstimator,
};
use reshuffle_wire::{
    control::{LinkSettings, Order, RelayAddress},
    frame::{BlockId, Incarnation},
    message,
    numbering::Numbering,
    relay::{Envelope, FromRelay, MAX_UNCONFIRMED_BYTES, Purpose, ToRelay, burst_head},
};

use super::transport::{Asker, Burst, ChunkId, Event, FetchId, Room, Transport};

pub struct RelayTransport {
    incarnation: Incarnation,
    relays: RelayLinks<Window>,
    /// A new master lists relays one by one, as they find it, and to hang up on the others would have all that they hold
    /// sent twice. This is when its list counts as whole, and that list so far.
    growing_list: Option<(Time, Option<Vec<RelayAddress>>)>,
    events: VecDeque<Event>,
    stream_bursts: u64,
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
    is_behind: bool,
}

impl Window {
    fn room_bytes(&self) -> u64 {
        let window_bytes =
            self.advertised_bytes.max(self.estimator.window_bytes().min(MAX_UNCONFIRMED_BYTES));
        window_bytes.saturating_sub(self.sent_bytes - self.forwarded_bytes)
    }

    /// Of the relays with room, the first by this gets the next burst: one that is not behind, with the shortest
    /// queue, and among equals the one that has waited longest. Were it the most room, all senders would crowd
    /// the same idle relay.
    fn turn(&self) -> (bool, u64, u64) {
        (self.is_behind, self.sent_bytes - self.forwarded_bytes, self.last_burst)
    }

    /// Counts a burst against the window, which it may overshoot.
    fn count_sent(&mut self, now: Time, burst: &Burst) {
        assert!(self.room_bytes() > 0, "a burst was sent into a full window");
        self.sent_bytes += burst.frames.len() as u64;
        self.timed.get_or_insert((self.sent_bytes, now));
    }

    /// Takes the relay's word that `bytes` have crossed in all, as far as that can be true.
    fn count_forwarded(&mut self, now: Time, bytes: u64) {
        let bytes = bytes.clamp(self.forwarded_bytes, self.sent_bytes);
        if let Some((_, sent_at)) = self.timed.take_if(|(end, _)| *end <= bytes) {
            self.estimator.record_round_trip(now - sent_at);
        }
        self.estimator.record_confirmed(now, bytes - self.forwarded_bytes);
        self.forwarded_bytes = bytes;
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
        }
        match message::decode(body) {
            Ok(FromRelay::Forwarded { bytes, window_bytes }) => {
                window.count_forwarded(now, bytes);
                window.advertised_bytes = window_bytes;
                while let Some((_, chunk, _)) = window.unconfirmed.pop_front_if(|(end, ..)| *end <= bytes) {
                    self.events.push_back(Event::Crossed(chunk));
                }
            }
            Ok(FromRelay::IsBehind(is_behind)) => window.is_behind = is_behind,
            Ok(FromRelay::Repair { from, request }) => {
                self.events.push_back(Event::Repair { asker: Asker { link, address: from }, request });
            }
            Ok(FromRelay::Hurry { ticket }) => self.events.push_back(Event::Hurry(FetchId { link, ticket })),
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

    fn has_room_for_stream(&self) -> bool {
        self.relays.any_confirmed(|link| link.state.room_bytes() > 0)
    }

    fn send_stream(&mut self, now: Time, chunk: ChunkId, burst: Burst, serial: u64, out: &mut Outbox) {
        mark!(
            "a sender passes over a relay that is behind",
            [true, false].iter().all(|&is_behind| {
                self.relays.any_confirmed(|it| it.state.is_behind == is_behind && it.state.room_bytes() > 0)
            })
        );
        let open = self.relays.confirmed().filter(|link| link.state.room_bytes() > 0);
        let link = open.min_by_key(|link| link.state.turn()).expect("the sender has checked for room");
        self.stream_bursts += 1;
        link.state.last_burst = self.stream_bursts;
        if link.state.serial != serial {
            link.state.serial = serial;
            out.send(link.id, &ToRelay::CountTowards { serial });
        }
        link.state.count_sent(now, &burst);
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
            Some(window) if window.room_bytes() > 0 => Room::Free,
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
    fn a_relay_that_says_it_is_behind_gets_a_burst_only_when_no_other_has_room() {
        let (transport, out) = (&mut RelayTransport::new(Incarnation(1)), &mut Outbox::default());
        let relay = |number| RelayAddress { address: format!("r{number}"), incarnation: Incarnation(number) };
        transport.obey(Order::Relays(vec![relay(0), relay(1)]), out);
        transport.poll(Time::ZERO, out);
        let (behind, other) = (LinkId(1), LinkId(2));
        [behind, other].into_iter().for_each(|link| confirm(transport, link, 0));
        transport.receive(
            Time::ZERO,
            behind,
            &message::encode(&FromRelay::IsBehind(true))[LENGTH_BYTES..],
            out,
        );
        while transport.relays.state_of(other).unwrap().room_bytes() > 0 {
            assert_eq!(send_one(transport), other);
        }
        assert_eq!(send_one(transport), behind);
    }
}
