//! The multicast transport: the switch copies the stream, and the sender does the rest of a relay's work itself.
//!
//! Every worker dials every sender, and speaks to it as to a relay. A block of the stream goes out once, as
//! sealed datagrams, and is then *announced* to each of its receivers over their connections. So a worker knows
//! what it has lost and whose hashes to trust, and the answer to a probe still comes behind all that it covers.
//!
//! Parity is multicast too. Fetches, and frames that are sent again, go over the connection. That is also how a
//! worker is served which multicast does not reach: it asks for all of every block.
//!
//! | module | knows |
//! |---|---|
//! | `datagrams` | which group reaches which workers, and which of them a datagram lists |
//! | `departures` | which datagrams the shell's threads have yet to seal and send |
//! | `announcer` | the announcements that wait to share a packet |
//! | `queue` | what goes next, and when |
//! | `one_pass_pace` | when an encoder may send a batch itself, past that queue |
//! | `rate` | how fast: the master's share of the cap, or less if the network loses much |
//! | `position` | which blocks a worker may still ask about, for `rate` |
//! | `descent` | whether a rate that keeps sinking has to |
//! | `receiver_pace` | how fast one worker may be sent to |
//! | `share` | whether that share is used |

mod announcer;
mod datagrams;
mod departures;
mod descent;
mod one_pass_pace;
mod position;
mod queue;
mod rate;
mod receiver_pace;
mod share;

use std::{collections::VecDeque, net::Ipv4Addr, rc::Rc};

use reshuffle_multicast::{
    datagram::UnsealedBurst,
    groups::{EVERYBODY, Groups},
};
use reshuffle_node::{LinkId, Memory, MulticastSocket, Outbox, Time, fan_out::Workers};
use reshuffle_wire::{
    control::{LinkSettings, Order, ToMaster},
    frame::{BlockId, Incarnation},
    message,
    multicast::{
        Announcement, BLOCKS_TAKING_TURNS, MIN_MTU, MulticastSettings, SocketReport, connection_wire_bytes,
        datagram_wire_bytes,
    },
    numbering::Numbering,
    relay::{FromRelay, Purpose, Receivers},
};

use self::{
    announcer::Announcer,
    datagrams::DatagramSender,
    departures::Departures,
    one_pass_pace::OnePassPace,
    queue::{Content, LinkQueue, Transmission, is_only_for},
    rate::RateController,
    receiver_pace::ReceiverPace,
    share::{ShareUsage, WaitsFor},
};
use super::{
    one_pass::{MOST_DATAGRAMS, OnePass},
    route::Route,
    throughput::Throughput,
    transport::{Asker, Burst, ChunkId, Departure, Event, FetchId, Room, Transport},
    worker_links::{Heard, RECHECK_PAUSE_AFTER, WorkerLinks},
};

/// What a worker has yet to read waits in its socket, which drops. So it counts as behind so much sooner than
/// at a relay, where it waits in a queue.
const BEHIND_SOONER: u64 = 4;
/// A worker whose disk stalls keeps the datagrams in its own memory, so all senders together bound them.
const MAX_BYTES_WAITING_AT_A_WORKER: u64 = 256 << 20;

pub struct MulticastTransport {
    incarnation: Incarnation,
    groups: Groups,
    settings: MulticastSettings,
    socket_link: LinkId,
    /// Absent until the sockets are open.
    open: Option<Open>,
    links: WorkerLinks,
    announcer: Announcer,
    queue: LinkQueue,
    departures: Departures<Sequel>,
    one_pass: OnePassPace,
    /// Present if a batch was held back since the last poll.
    one_pass_wait: Option<(Time, WaitsFor)>,
    /// Short messages' bytes on the wire, until `one_pass` is charged for them.
    message_bytes: u64,
    throughput: Throughput,
    receiver_pace: ReceiverPace,
    rate: RateController,
    share: ShareUsage,
    events: VecDeque<Event>,
}

/// What must not overtake the datagrams before it.
enum Sequel {
    Announce { chunk: ChunkId, block: Announcement, route: Rc<Route> },
    EndRepair { link: LinkId, block: BlockId },
    AnswerProbe { link: LinkId, number: u64 },
}

struct Open {
    address: String,
    datagrams: DatagramSender,
}

impl MulticastTransport {
    pub fn new(
        incarnation: Incarnation,
        settings: MulticastSettings,
        memory: Memory,
        out: &mut Outbox,
    ) -> Result<Self, String> {
        let groups = Groups::of(&settings).map_err(|it| it.to_string())?;
        let (port, ttl) = (settings.port, settings.ttl);
        let socket_link =
            out.open_multicast(MulticastSocket::Send { port, ttl, group: groups.address(EVERYBODY) });
        Ok(Self {
            incarnation,
            groups,
            settings,
            socket_link,
            open: None,
            links: WorkerLinks::new(Workers::new(0, memory)),
            announcer: Announcer::default(),
            queue: LinkQueue::default(),
            departures: Departures::new(socket_link),
            one_pass: OnePassPace::default(),
            one_pass_wait: None,
            message_bytes: 0,
            throughput: Throughput::default(),
            receiver_pace: ReceiverPace::default(),
            rate: RateController::default(),
            share: ShareUsage::default(),
            events: VecDeque::new(),
        })
    }

    fn receive_socket_report(&mut self, now: Time, body: &[u8], out: &mut Outbox) {
        let usable = |mtu: u16| mtu.min(self.settings.mtu).max(MIN_MTU);
        match message::decode(body) {
            Ok(SocketReport::Sending { address, mtu, secret }) if self.open.is_none() => {
                let mtu = usable(mtu);
                // If this machine's is raised later, that says nothing of the workers' or the switches'.
                self.settings.mtu = mtu;
                tracing::info!(address, mtu, groups = self.groups.count(), "sending by multicast");
                let datagrams = DatagramSender::new(self.groups, mtu, secret);
                self.open = Some(Open { address, datagrams });
                self.links.expect_workers(now);
            }
            Ok(SocketReport::Sending { address, mtu, .. }) => {
                let mtu = usable(mtu);
                if std::mem::replace(&mut self.datagrams().mtu, mtu) != mtu {
                    self.links.workers.links().into_iter().for_each(|link| self.send_key(link, out));
                }
                tracing::info!(address, mtu, "sending by multicast from a new address or interface");
                self.open = self.open.take().map(|open| Open { address, ..open });
                self.departures.count_all_as_sent();
                self.links.expect_workers(now);
            }
            Ok(SocketReport::Sent { batch }) => self.departures.sent(batch),
            Ok(SocketReport::Failed(cause)) => {
                out.fail(format!(
                    "cannot send multicast: {cause}; give --interface, or use another --transport"
                ));
            }
            _ => {}
        }
    }

    fn greet(&mut self, now: Time, link: LinkId, name: String, out: &mut Outbox) {
        let Some(Open { datagrams, .. }) = &mut self.open else { return self.hang_up(now, link, out) };
        datagrams.add_worker(link, name);
        self.receiver_pace.add(link);
        self.send_key(link, out);
    }

    fn send_key(&mut self, link: LinkId, out: &mut Outbox) {
        let (sender, datagrams) = (self.incarnation, self.datagrams());
        let key = FromRelay::Key { sender, key: datagrams.key(), mtu: datagrams.mtu };
        self.send_to(link, &key, out);
    }

    fn hang_up(&mut self, now: Time, link: LinkId, out: &mut Outbox) {
        out.close(link);
        self.closed(now, link);
    }

    /// Sends a short message, which does not wait its turn.
    fn send_to(&mut self, link: LinkId, message: &FromRelay, out: &mut Outbox) {
        let bytes = out.send(link, message);
        self.count_message(bytes as usize);
    }

    fn count_message(&mut self, bytes: usize) {
        let wire_bytes = connection_wire_bytes(bytes, self.mtu().unwrap_or(MIN_MTU));
        self.links.counters.tally().link_bytes += wire_bytes;
        self.queue.charge(wire_bytes);
        self.message_bytes += wire_bytes;
        self.share.count_sent(wire_bytes);
    }

    /// Whether the stream and the fetches must wait, because workers would miss them or drop them.
    fn is_paused(&mut self, now: Time) -> bool {
        self.links.awaits_workers(now) || self.links.must_pause(now, BEHIND_SOONER)
    }

    fn measure_share(&mut self, now: Time) {
        let (share, rate) =
            (self.links.assignment.and_then(|it| it.bits_per_second), self.rate.bits_per_second());
        let one_pass_wait = self.one_pass_wait.take();
        let waits_for = match self.mtu().and_then(|mtu| self.queue.due_at(rate, mtu)) {
            Some(_) if rate != share || self.is_paused(now) => WaitsFor::SomethingElse,
            Some(at) if at > now => WaitsFor::ItsShare,
            Some(_) => WaitsFor::Nothing,
            None => {
                one_pass_wait.filter(|_| rate == share).map_or(WaitsFor::SomethingElse, |(_, cause)| cause)
            }
        };
        self.share.measure(now, share, waits_for);
    }

    fn send_due(&mut self, now: Time, out: &mut Outbox) {
        let Some(mtu) = self.mtu() else { return };
        while self.departures.has_room(&self.throughput) && now >= self.receiver_pace.due_at() {
            let (paused, rate) = (self.is_paused(now), self.rate.bits_per_second());
            let Some((content, wire_bytes)) = self.queue.pop_due(now, rate, mtu, paused) else { break };
            let sent_bytes = self.send(now, content, wire_bytes, out);
            self.one_pass.charge(now, sent_bytes);
            self.count_sent(now, sent_bytes);
        }
        self.departures.flush_unless_busy(&self.throughput, out);
    }

    fn count_sent(&mut self, now: Time, wire_bytes: u64) {
        self.rate.count_sent(now, wire_bytes);
        self.share.count_sent(wire_bytes);
        self.throughput.count(now, wire_bytes);
    }

    fn datagrams(&mut self) -> &mut DatagramSender {
        &mut self.open.as_mut().expect("nothing is sent before the sockets are open").datagrams
    }

    /// To those of the receivers that have room.
    fn route(&mut self, to: &Receivers) -> Route {
        let (links, overflows) = self.links.workers.with_room(to);
        self.links.counters.tally().overflows += overflows;
        self.datagrams().route(links)
    }

    /// A block counts as queued only once all of it has gone. A worker cannot take in one that a pause has cut short.
    fn count_whole_block(&mut self, now: Time, route: &Route, block: Announcement, payload_bytes: u32) {
        self.links.counters.tally().payload_bytes += u64::from(payload_bytes);
        for &link in &route.links {
            self.links.workers.count_sent(now, link, block.block_bytes.into());
        }
    }

    /// Returns the bytes on the wire.
    fn depart(
        &mut self,
        (group, burst): (Ipv4Addr, UnsealedBurst),
        purpose: Purpose,
        out: &mut Outbox,
    ) -> u64 {
        let wire_bytes = burst.sealed_bytes() as u64 + burst.datagrams() as u64 * datagram_wire_bytes(0);
        self.departures.add(group, burst, &self.throughput, out);
        self.links.counters.count(purpose, 0, wire_bytes);
        wire_bytes
    }

    /// Returns the bytes on the wire, of which there should be about `wire_bytes`.
    fn send(&mut self, now: Time, content: Content, wire_bytes: u64, out: &mut Outbox) -> u64 {
        match content {
            Content::Multicast(transmission) => self.multicast_some(now, transmission, out),
            Content::Unicast { burst, purpose } => {
                self.links.counters.tally().overflows +=
                    self.links.workers.deliver(now, &burst.to, &burst.frames, out);
                self.links.counters.count(purpose, burst.payload_bytes, wire_bytes);
                wire_bytes
            }
            Content::End { link, message: FromRelay::Repaired { block } } => {
                self.departures.add_sequel(Sequel::EndRepair { link, block });
                0
            }
            Content::End { link, message } => {
                self.send_to(link, &message, out);
                0
            }
        }
    }

    /// Sends the next few frames. The rest go back into the queue, or else the block is announced.
    fn multicast_some(&mut self, now: Time, mut transmission: Box<Transmission>, out: &mut Outbox) -> u64 {
        let Transmission { burst, chunk, route, .. } = &mut *transmission;
        let route = route.get_or_insert_with(|| Rc::new(self.route(&burst.to)));
        let (route, chunk) = (route.clone(), *chunk);
        if route.links.is_empty() {
            self.events.extend(chunk.map(Event::Crossed));
            return 0;
        }

        let frames = transmission.take_frames(self.rate.bits_per_second());
        let burst = self.datagrams().address(&route, frames, transmission.frame_bytes);
        let wire_bytes =
            self.depart(burst, if chunk.is_some() { Purpose::Stream } else { Purpose::Repair }, out);
        self.receiver_pace.charge(now, &route.links, wire_bytes);
        if !transmission.is_done() {
            self.queue.resume(transmission, self.links.workers.len(), self.rate.bits_per_second());
        } else if let Some((chunk, block)) = chunk.zip(transmission.burst.announcement) {
            self.count_whole_block(now, &route, block, transmission.burst.payload_bytes);
            self.departures.add_sequel(Sequel::Announce { chunk, block, route });
        }
        wire_bytes
    }

    fn announce_and_answer(&mut self, now: Time, out: &mut Outbox) {
        if self.links.has_probes() && !self.queue.has_stream() {
            for (link, number) in self.links.take_probes() {
                self.departures.add_sequel(Sequel::AnswerProbe { link, number });
            }
        }
        while let Some(sequel) = self.departures.next_sequel() {
            match sequel {
                Sequel::Announce { chunk, block, route } => {
                    self.announce(now, block, &route.links, out);
                    self.events.push_back(Event::Crossed(chunk));
                }
                Sequel::EndRepair { link, .. } if !self.links.has(link) => {}
                Sequel::EndRepair { link, block } => self.send_to(link, &FromRelay::Repaired { block }, out),
                Sequel::AnswerProbe { link, number } => self.answer_probe(link, number, out),
            }
        }
        for (link, blocks) in self.announcer.take_due(now) {
            self.send_to(link, &FromRelay::Announced(blocks), out);
        }
    }

    fn announce(&mut self, now: Time, block: Announcement, receivers: &[LinkId], out: &mut Outbox) {
        let frames = block.sharding().map_or(0, |sharding| sharding.originals);
        for &link in receivers {
            if !self.links.has(link) {
                continue;
            }
            self.rate.count_announced(link, block.number, frames);
            if let Some(blocks) = self.announcer.add(now, link, block) {
                self.send_to(link, &FromRelay::Announced(blocks), out);
            }
        }
    }

    fn answer_probe(&mut self, link: LinkId, number: u64, out: &mut Outbox) {
        if let Some(blocks) = self.announcer.take(link) {
            self.send_to(link, &FromRelay::Announced(blocks), out);
        }
        self.send_to(link, &FromRelay::Probed { number }, out);
    }
}

impl Transport for MulticastTransport {
    fn welcomed(&mut self, now: Time, link: &LinkSettings) {
        self.rate.expect_loss(link.loss.rate);
        // Workers may have hung up while no master listed this sender.
        self.links.expect_workers(now);
        self.links.counters.forget_reports();
    }

    fn follow_numbering(&mut self, now: Time, numbering: &Numbering, out: &mut Outbox) {
        for link in self.links.follow_numbering(numbering) {
            self.hang_up(now, link, out);
        }
    }

    fn obey(&mut self, order: Order, _: &mut Outbox) {
        if let Order::RelayAssignment(assignment) = order {
            self.rate.set_cap(assignment.bits_per_second);
            self.links
                .workers
                .limit_queues(MAX_BYTES_WAITING_AT_A_WORKER / u64::from(assignment.relays.max(1)));
            self.links.assign(assignment);
        }
    }

    fn receive(&mut self, now: Time, link: LinkId, body: &[u8], out: &mut Outbox) {
        if link == self.socket_link {
            return self.receive_socket_report(now, body, out);
        }
        if self.links.has(link) {
            // The kernel acknowledges it.
            self.count_message(0);
        }
        match self.links.receive(now, link, body, self.queue.has_room_for_repair()) {
            Heard::Hello { name, earlier } => {
                if let Some(earlier) = earlier {
                    self.hang_up(now, earlier, out);
                }
                self.greet(now, link, name, out);
            }
            Heard::Malformed | Heard::Request(Event::CheckLabels { .. }) => self.hang_up(now, link, out),
            Heard::Request(event) => {
                if let Event::Repair { request, .. } = &event {
                    self.rate.count_lost(link, request.block.number, request.missing.len());
                    self.one_pass.count_repair_request();
                }
                self.events.push_back(event);
            }
            Heard::Probe(number) => self.answer_probe(link, number, out),
            Heard::Answer(answer) => self.send_to(link, &answer, out),
            Heard::Nothing => {}
        }
    }

    fn closed(&mut self, _: Time, link: LinkId) {
        if let Some(worker) = self.links.workers.address_of(link) {
            self.queue.withdraw_repairs_for(worker);
        }
        self.links.remove(link);
        self.rate.forget(link);
        self.receiver_pace.remove(link);
        self.announcer.take(link);
        if let Some(open) = &mut self.open {
            open.datagrams.remove_worker(link);
        }
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) {
        self.rate.adjust(now);
        let senders = self.links.assignment.map_or(1, |it| it.relays);
        self.announcer.set_link(self.rate.bits_per_second(), self.links.workers.len(), senders);
        self.links.workers.allow_for_batches(self.announcer.extra_batch_bytes());
        self.one_pass.set_link(now, self.rate.bits_per_second(), &self.throughput);
        self.one_pass.charge(now, std::mem::take(&mut self.message_bytes));
        self.send_due(now, out);
        self.announce_and_answer(now, out);
        self.measure_share(now);
    }

    fn due_at(&mut self, now: Time) -> Option<Time> {
        let due_at = self.queue.due_at(self.rate.bits_per_second(), self.mtu()?);
        let due_at = due_at.filter(|_| self.departures.has_room(&self.throughput));
        let due_at = due_at.map(|at| at.max(self.receiver_pace.due_at()));
        let waits = self.is_paused(now) && !self.queue.has_repairs();
        let due_at = due_at.map(|at| if waits { now + RECHECK_PAUSE_AFTER } else { at });
        [due_at, self.one_pass_wait.map(|(until, _)| until), self.announcer.due_at(), self.links.report_at()]
            .into_iter()
            .flatten()
            .min()
    }

    fn take_report(&mut self, now: Time) -> Option<ToMaster> {
        self.links.take_report(now, self.queue.take_fell_idle() | self.one_pass.take_fell_idle())
    }

    fn shut_down(&mut self, out: &mut Outbox) {
        for link in self.links.workers.links().into_iter().chain([self.socket_link]) {
            out.close(link);
        }
    }

    fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    fn is_connected(&self) -> bool {
        self.open.is_some() && self.links.assignment.is_some()
    }

    fn uses_its_rate(&self) -> bool {
        self.share.is_used()
    }

    fn address(&self) -> Option<String> {
        Some(self.open.as_ref()?.address.clone())
    }

    fn mtu(&self) -> Option<u16> {
        Some(self.open.as_ref()?.datagrams.mtu)
    }

    fn has_room_for_stream(&self, _: usize) -> bool {
        self.is_connected() && self.queue.has_room(self.rate.bits_per_second(), &self.throughput)
    }

    fn send_stream(&mut self, now: Time, chunk: ChunkId, burst: Burst, serial: u64, _: &mut Outbox) {
        if burst.announcement.is_none() {
            // It was planned before the MTU was known, which no honest master asks for.
            return self.events.push_back(Event::Crossed(chunk));
        }
        self.links.counters.follow_sender(serial);
        self.queue.push(now, Content::multicast(burst, Some(chunk)));
    }

    /// Many blocks are under way at once in one pass, so no worker may be a receiver of more than a few.
    fn departure_for(&mut self, now: Time, to: &Receivers) -> Departure {
        let is_spread = (1..=self.links.workers.active() / BLOCKS_TAKING_TURNS).contains(&to.listed());
        let Some(free_at) = self.one_pass.free_at().filter(|_| is_spread && self.is_connected()) else {
            return Departure::Queued;
        };
        let paused_until =
            if self.is_paused(now) { now + RECHECK_PAUSE_AFTER } else { self.receiver_pace.due_at() };
        let waits = [(paused_until, WaitsFor::SomethingElse), (free_at, WaitsFor::ItsShare)];
        self.one_pass_wait = waits.into_iter().find(|&(until, _)| until > now);
        if self.one_pass_wait.is_some() { Departure::Later } else { Departure::InOnePass }
    }

    fn begin_one_pass(&mut self, now: Time, blocks: &[(&Receivers, u64)], serial: u64) -> Option<OnePass> {
        self.links.counters.follow_sender(serial);
        let routes = Vec::from_iter(blocks.iter().map(|&(to, bytes)| {
            let route = self.route(to);
            self.receiver_pace.charge(now, &route.links, bytes);
            route
        }));
        let charged_bytes = blocks.iter().map(|(_, bytes)| bytes).sum();
        Some(OnePass {
            sealer: self.datagrams().sealer_for(MOST_DATAGRAMS),
            routes,
            keeps_frames: self.one_pass.begin(now, blocks.len(), charged_bytes),
            charged_bytes,
            datagrams: 0,
            sealed_bytes: 0,
            checked: Vec::with_capacity(blocks.len()),
        })
    }

    fn end_one_pass(&mut self, now: Time, pass: OnePass, out: &mut Outbox) {
        let wire_bytes = pass.sealed_bytes + pass.datagrams * datagram_wire_bytes(0);
        self.one_pass.end(now, pass.charged_bytes, wire_bytes);
        self.links.counters.count(Purpose::Stream, 0, wire_bytes);
        self.count_sent(now, wire_bytes);
        for (route, (block, payload_bytes)) in pass.routes.iter().zip(pass.checked) {
            if !route.links.is_empty() {
                self.count_whole_block(now, route, block, payload_bytes);
                self.announce(now, block, &route.links, out);
            }
        }
    }

    fn withdraw_stream(&mut self, _: &mut Outbox) {
        self.queue.withdraw_stream();
    }

    fn room_for_fetch(&self, fetch: FetchId) -> Room {
        match self.links.workers.address_of(fetch.link) {
            Some(_) if self.has_room_for_stream(0) => Room::Free,
            Some(_) => Room::Full,
            None => Room::Closed,
        }
    }

    fn send_fetched(&mut self, now: Time, _: FetchId, burst: Burst, _: &mut Outbox) {
        self.queue.push(now, Content::Unicast { burst, purpose: Purpose::Fetch });
    }

    fn end_fetch(&mut self, fetch: FetchId, out: &mut Outbox) {
        let (link, message) = (fetch.link, FromRelay::Fetched { number: fetch.ticket });
        self.links.end_request(fetch);
        if self.queue.has_room_for_end() {
            self.queue.push_behind(Content::End { link, message });
        } else {
            self.send_to(link, &message, out);
        }
    }

    fn send_repair(&mut self, asker: Asker, burst: Burst, out: &mut Outbox) {
        let is_for_the_asker = is_only_for(&burst, asker.address);
        if let Some(open) = self.open.as_mut().filter(|_| is_for_the_asker) {
            let short = open.datagrams.short(asker.link);
            let wire_bytes = self.depart(short, Purpose::Repair, out);
            self.queue.charge(wire_bytes);
        }
        self.queue.push_repair(match is_for_the_asker {
            true => Content::Unicast { burst, purpose: Purpose::Repair },
            false => Content::multicast(burst, None),
        });
    }

    fn end_repair(&mut self, asker: Asker, block: BlockId, _: &mut Outbox) {
        self.queue.push_repair(Content::End { link: asker.link, message: FromRelay::Repaired { block } });
    }
}
