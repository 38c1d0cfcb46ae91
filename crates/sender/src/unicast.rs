//! The sender's part under `--transport peers`. Each sample has one receiver, so a relay would have nothing to copy.
//! The sender paces itself to its share of the cap.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use reshuffle_node::{
    Action, LinkId, Memory, Outbox, Time, fan_out::Workers, listener::Listener, machine::ms, pacer::Pacer,
};
use reshuffle_wire::{
    control::{LinkSettings, Order, ToMaster},
    frame::{BlockId, Incarnation},
    message,
    numbering::Numbering,
    relay::{FromRelay, Purpose},
    voucher::{Verdict, VoucherKey},
};

use super::{
    transport::{Asker, Burst, ChunkId, Event, FetchId, Room, Transport},
    vouching::Vouching,
    worker_links::{Heard, RECHECK_PAUSE_AFTER, WorkerLinks},
};

const USES_ITS_RATE_FOR: Duration = ms(200);
/// So much waits for the link, which keeps it busy while the encoders are not.
const WINDOW: Duration = ms(50);
const MAX_WINDOW_BYTES: u64 = 16 << 20;
/// What may wait besides, in answers that need no room. Beyond it, requests for those are turned away.
const MAX_WAITING_BYTES: u64 = 128 << 20;

pub struct UnicastTransport {
    listener: Listener,
    links: WorkerLinks,
    vouching: Vouching,
    /// Repairs go first.
    repairs: VecDeque<Waiting>,
    others: VecDeque<Waiting>,
    waiting_bytes: u64,
    pacer: Pacer,
    /// When the cap last held anything back, if that was lately.
    held_back_at: Option<Time>,
    events: VecDeque<Event>,
    /// For each open fetch, the share of it that is no repair.
    planned_shares: BTreeMap<FetchId, f64>,
}

enum Waiting {
    Stream(ChunkId, Burst),
    Fetched { planned_share: f64, burst: Burst },
    Repair(Burst),
    Message(LinkId, Bytes),
}

impl Waiting {
    fn memory_bytes(&self) -> u64 {
        let (Self::Stream(_, Burst { frames: bytes, .. })
        | Self::Fetched { burst: Burst { frames: bytes, .. }, .. }
        | Self::Repair(Burst { frames: bytes, .. })
        | Self::Message(_, bytes)) = self;
        (size_of::<Self>() + bytes.len()) as u64
    }
}

impl UnicastTransport {
    pub fn new(incarnation: Incarnation, memory: Memory, out: &mut Outbox) -> Self {
        Self {
            listener: Listener::open(out),
            links: WorkerLinks::new(Workers::new(incarnation.0.into(), memory)),
            vouching: Vouching::default(),
            repairs: VecDeque::new(),
            others: VecDeque::new(),
            waiting_bytes: 0,
            pacer: Pacer::default(),
            held_back_at: None,
            events: VecDeque::new(),
            planned_shares: BTreeMap::new(),
        }
    }

    /// Sends a short message, which does not wait its turn.
    fn tell(&mut self, link: LinkId, message: &FromRelay, out: &mut Outbox) {
        self.links.counters.tally().link_bytes += out.send(link, message);
    }

    fn push(&mut self, waiting: Waiting) {
        self.waiting_bytes += waiting.memory_bytes();
        self.others.push_back(waiting);
    }

    fn push_repair(&mut self, waiting: Waiting) {
        self.waiting_bytes += waiting.memory_bytes();
        self.repairs.push_back(waiting);
    }

    /// Whether all but repairs must wait, because workers would miss the stream or drop it.
    fn is_paused(&mut self, now: Time) -> bool {
        (self.links.awaits_workers(now) && self.has_stream_waiting()) || self.links.must_pause(now, 1)
    }

    fn has_stream_waiting(&self) -> bool {
        self.others.iter().any(|waiting| matches!(waiting, Waiting::Stream(..)))
    }

    fn is_idle(&self) -> bool {
        self.repairs.is_empty() && self.others.is_empty()
    }

    fn pop_due(&mut self, now: Time) -> Option<Waiting> {
        if now < self.pacer.free_at() || (self.repairs.is_empty() && self.is_paused(now)) {
            return None;
        }
        let waiting = self.repairs.pop_front().or_else(|| self.others.pop_front())?;
        self.waiting_bytes -= waiting.memory_bytes();
        Some(waiting)
    }

    /// Returns the bytes that crossed the link.
    fn send(&mut self, now: Time, waiting: Waiting, out: &mut Outbox) -> u64 {
        let (purpose, planned_share, burst) = match waiting {
            Waiting::Stream(chunk, burst) => {
                self.events.push_back(Event::Crossed(chunk));
                (Purpose::Stream, 1.0, burst)
            }
            Waiting::Fetched { planned_share, burst } => (Purpose::Fetch, planned_share, burst),
            Waiting::Repair(burst) => (Purpose::Repair, 0.0, burst),
            Waiting::Message(link, message) => {
                let bytes = message.len() as u64;
                self.links.counters.tally().link_bytes += bytes;
                out.send_parts(link, message, []);
                return bytes;
            }
        };
        if purpose != Purpose::Repair {
            self.vouching.note_sent(now, &burst);
        }
        self.links.counters.tally().overflows +=
            self.links.workers.deliver(now, &burst.to, &burst.frames, out);
        // A source that is repeated has samples with several receivers, and each copy crosses the link.
        let copies = burst.to.listed().max(1);
        let (payload_bytes, link_bytes) = (burst.payload_bytes, burst.frames.len() as u64);
        let planned_payload = (f64::from(payload_bytes) * planned_share) as u32;
        let planned_bytes = (link_bytes as f64 * planned_share) as u64;
        for _ in 0..copies {
            self.links.counters.count(Purpose::Stream, planned_payload, planned_bytes);
            self.links.counters.count(purpose, payload_bytes - planned_payload, link_bytes - planned_bytes);
        }
        (copies * burst.frames.len()) as u64
    }
}

impl Transport for UnicastTransport {
    fn welcomed(&mut self, now: Time, link: &LinkSettings) {
        self.links.workers.set_loss(link.loss.clone());
        self.links.expect_workers(now);
        self.links.counters.forget_reports();
    }

    fn follow_numbering(&mut self, now: Time, numbering: &Numbering, out: &mut Outbox) {
        for link in self.links.follow_numbering(numbering) {
            out.close(link);
            self.closed(now, link);
        }
    }

    fn obey(&mut self, order: Order, _: &mut Outbox) {
        if let Order::RelayAssignment(assignment) = order {
            self.links.assign(assignment);
        }
    }

    fn receive(&mut self, now: Time, link: LinkId, body: &[u8], out: &mut Outbox) {
        if self.listener.is(link) {
            return self.listener.receive(body, out);
        }
        match self.links.receive(now, link, body, self.waiting_bytes < MAX_WAITING_BYTES) {
            Heard::Hello { earlier, .. } => {
                out.actions.extend(earlier.map(Action::Close));
                self.planned_shares.retain(|fetch, _| Some(fetch.link) != earlier);
                self.tell(link, &FromRelay::Probed { number: 0 }, out);
            }
            // Workers that ask without waiting for the answers could otherwise fill the queue.
            Heard::Request(Event::CheckLabels { id, .. }) if self.waiting_bytes >= MAX_WAITING_BYTES => {
                self.links.end_request(id);
                self.tell(link, &FromRelay::LabelsChecked { number: id.ticket, verdict: None }, out);
            }
            Heard::Request(event) => {
                if let Event::Fetch { id, wanted, .. } = &event {
                    self.planned_shares.insert(*id, wanted.planned_share());
                }
                self.events.push_back(event);
            }
            Heard::Probe(number) => self.tell(link, &FromRelay::Probed { number }, out),
            Heard::Answer(answer) => self.tell(link, &answer, out),
            Heard::Nothing => {}
            Heard::Malformed => {
                out.close(link);
                self.closed(now, link);
            }
        }
    }

    fn closed(&mut self, _: Time, link: LinkId) {
        self.links.remove(link);
        self.planned_shares.retain(|fetch, _| fetch.link != link);
    }

    fn vouch_with(&mut self, key: &VoucherKey) {
        self.vouching.set_key(key.clone());
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) {
        self.pacer.set_rate(now, self.links.assignment.and_then(|it| it.bits_per_second));
        for (receiver, vouchers) in self.vouching.take_due(now) {
            for link in self.links.workers.links_at(receiver) {
                self.push(Waiting::Message(link, message::encode(&vouchers)));
            }
        }
        while let Some(waiting) = self.pop_due(now) {
            let bytes = self.send(now, waiting, out);
            self.pacer.charge(now, bytes);
        }
        // To wait for workers to dial says nothing of its speed, and must not cost it its share.
        if !self.is_idle() && (now < self.pacer.free_at() || self.links.awaits_workers(now)) {
            self.held_back_at = Some(now);
        }
        self.held_back_at.take_if(|at| now > *at + USES_ITS_RATE_FOR);
        if self.links.has_probes() && !self.has_stream_waiting() {
            for (link, number) in self.links.take_probes() {
                self.tell(link, &FromRelay::Probed { number }, out);
            }
        }
    }

    fn due_at(&mut self, now: Time) -> Option<Time> {
        let waits = self.repairs.is_empty() && self.is_paused(now);
        let send_at = if waits { now + RECHECK_PAUSE_AFTER } else { self.pacer.free_at() };
        Some(send_at)
            .filter(|_| !self.is_idle())
            .into_iter()
            .chain(self.links.report_at())
            .chain(self.vouching.due_at())
            .min()
    }

    fn take_report(&mut self, now: Time) -> Option<ToMaster> {
        self.links.take_report(now, self.is_idle())
    }

    fn shut_down(&mut self, out: &mut Outbox) {
        self.listener.close(out);
        for link in self.links.workers.links() {
            out.close(link);
        }
    }

    fn delivered_bytes(&self) -> u64 {
        self.links.workers.delivered_bytes
    }

    fn uses_its_rate(&self) -> bool {
        self.held_back_at.is_some()
    }

    fn address(&self) -> Option<String> {
        self.listener.address().cloned()
    }

    fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    fn is_connected(&self) -> bool {
        self.listener.address().is_some() && self.links.assignment.is_some()
    }

    fn has_room_for_stream(&self, _: usize) -> bool {
        self.is_connected() && self.waiting_bytes <= self.pacer.bytes_in(WINDOW, MAX_WINDOW_BYTES)
    }

    fn send_stream(&mut self, _: Time, chunk: ChunkId, burst: Burst, serial: u64, _: &mut Outbox) {
        self.links.counters.follow_sender(serial);
        self.push(Waiting::Stream(chunk, burst));
    }

    fn withdraw_stream(&mut self, _: &mut Outbox) {
        self.others.retain(|waiting| !matches!(waiting, Waiting::Stream(..)));
        self.waiting_bytes = self.repairs.iter().chain(&self.others).map(Waiting::memory_bytes).sum();
    }

    fn room_for_fetch(&self, fetch: FetchId) -> Room {
        match (self.links.has(fetch.link), self.has_room_for_stream(0)) {
            (false, _) => Room::Closed,
            (true, false) => Room::Full,
            (true, true) => Room::Free,
        }
    }

    fn send_fetched(&mut self, _: Time, fetch: FetchId, burst: Burst, _: &mut Outbox) {
        let planned_share = self.planned_shares.get(&fetch).copied().unwrap_or(0.0);
        self.push(Waiting::Fetched { planned_share, burst });
    }

    fn end_fetch(&mut self, fetch: FetchId, _: &mut Outbox) {
        self.links.end_request(fetch);
        self.planned_shares.remove(&fetch);
        self.push(Waiting::Message(
            fetch.link,
            message::encode(&FromRelay::Fetched { number: fetch.ticket }),
        ));
    }

    /// A verdict goes first, as a repair does, since blocks wait for it in the worker's memory.
    fn send_verdict(&mut self, asked: FetchId, verdict: Option<Verdict>, _: &mut Outbox) {
        self.links.end_request(asked);
        let answer = FromRelay::LabelsChecked { number: asked.ticket, verdict };
        self.push_repair(Waiting::Message(asked.link, message::encode(&answer)));
    }

    fn send_repair(&mut self, _: Asker, burst: Burst, _: &mut Outbox) {
        self.push_repair(Waiting::Repair(burst));
    }

    fn end_repair(&mut self, asker: Asker, block: BlockId, _: &mut Outbox) {
        self.push_repair(Waiting::Message(asker.link, message::encode(&FromRelay::Repaired { block })));
    }
}
