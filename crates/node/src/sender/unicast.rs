//! The sender's part under `--transport peers`. Each sample has one receiver, so a relay would have nothing to copy.
//!
//! Every worker dials every sender, and speaks to it as to a relay. The sender paces itself to its share of the cap.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use bytes::Bytes;
use reshuffle_plan::{Fingerprint, JobId, JobSpec};
use reshuffle_wire::{
    control::{LinkSettings, Order, RelayAssignment, ToMaster},
    frame::{BlockId, Incarnation},
    message::{self, DecodeError, Malformed},
    relay::{Address, Caller, FromRelay, Purpose, ToRelay},
};

use super::transport::{Asker, Burst, ChunkId, Event, FetchId, Room, Transport};
use crate::{
    LinkId, Memory, Outbox, Time,
    listener::Listener,
    machine::ms,
    pacer::Pacer,
    relay::{Counters, Workers},
};

/// The stream waits for workers that have yet to dial this sender, until none has for this long.
const WAIT_FOR_WORKERS: Duration = ms(1000);
const RECHECK_PAUSE_AFTER: Duration = ms(2);
const REPORT_COUNTS_EVERY: Duration = ms(20);
const USES_ITS_RATE_FOR: Duration = ms(200);
/// So much waits for the link, which keeps it busy while the encoders are not.
const WINDOW: Duration = ms(50);
const MAX_WINDOW_BYTES: u64 = 16 << 20;
/// What may wait besides, in answers that need no room. Beyond it, workers' requests are turned away.
const MAX_WAITING_BYTES: u64 = 128 << 20;
const MAX_REQUESTS_A_WORKER: usize = 16;
const MAX_WORKERS: usize = u16::MAX as usize;

pub struct UnicastTransport {
    job: JobId,
    listener: Listener,
    assignment: Option<RelayAssignment>,
    workers: Workers,
    await_workers_until: Time,
    /// Each worker's latest probe, until no block of the stream is left waiting.
    probes: BTreeMap<LinkId, u64>,
    /// How many fetches and requests for fingerprints each worker has that are yet to be answered.
    open_requests: BTreeMap<LinkId, usize>,
    /// Repairs go first.
    repairs: VecDeque<Waiting>,
    others: VecDeque<Waiting>,
    waiting_bytes: u64,
    pacer: Pacer,
    /// When the cap last held anything back, if that was lately.
    held_back_at: Option<Time>,
    counters: Counters,
    report_counts_at: Time,
    events: VecDeque<Event>,
}

enum Waiting {
    Stream(ChunkId, Burst),
    Answer(Purpose, Burst),
    Message(LinkId, Bytes),
}

impl Waiting {
    fn memory_bytes(&self) -> u64 {
        let (Self::Stream(_, Burst { frames: bytes, .. })
        | Self::Answer(_, Burst { frames: bytes, .. })
        | Self::Message(_, bytes)) = self;
        (size_of::<Self>() + bytes.len()) as u64
    }
}

impl UnicastTransport {
    pub fn new(job: JobId, incarnation: Incarnation, memory: Memory, out: &mut Outbox) -> Self {
        Self {
            job,
            listener: Listener::open(out),
            assignment: None,
            workers: Workers::new(incarnation.into(), memory),
            await_workers_until: Time::ZERO,
            probes: BTreeMap::new(),
            open_requests: BTreeMap::new(),
            repairs: VecDeque::new(),
            others: VecDeque::new(),
            waiting_bytes: 0,
            pacer: Pacer::default(),
            held_back_at: None,
            counters: Counters::default(),
            report_counts_at: Time::ZERO,
            events: VecDeque::new(),
        }
    }

    fn greet(&mut self, now: Time, link: LinkId, hello: ToRelay, out: &mut Outbox) -> Result<(), Malformed> {
        let name = match hello {
            ToRelay::Hello { job, caller: Caller::Worker { name }, .. }
                if job == self.job && self.workers.len() < MAX_WORKERS =>
            {
                name
            }
            _ => return Err(Malformed("hello")),
        };
        match self.workers.link_of(&name) {
            Some(old) => self.hang_up(now, old, out),
            None if now < self.await_workers_until => self.await_workers_until = now + WAIT_FOR_WORKERS,
            None => {}
        }
        self.workers.add(now, link, name);
        self.tell(link, &FromRelay::Probed { number: 0 }, out);
        Ok(())
    }

    fn take_request(
        &mut self,
        now: Time,
        link: LinkId,
        from: Address,
        request: ToRelay,
        out: &mut Outbox,
    ) -> Result<(), Malformed> {
        let is_full = self.waiting_bytes >= MAX_WAITING_BYTES;
        let open = self.open_requests.entry(link).or_default();
        let is_refused = is_full || *open >= MAX_REQUESTS_A_WORKER;
        match request {
            ToRelay::Fetch { number, .. } if is_refused => {
                self.tell(link, &FromRelay::Fetched { number }, out)
            }
            ToRelay::Fetch { number, wanted } => {
                *open += 1;
                self.events.push_back(Event::Fetch { id: FetchId { link, ticket: number }, from, wanted });
            }
            ToRelay::AskFingerprints { number, .. } if is_refused => {
                self.tell(link, &FromRelay::Fingerprints { number, fingerprints: Vec::new() }, out);
            }
            ToRelay::AskFingerprints { number, samples } => {
                *open += 1;
                self.events
                    .push_back(Event::AskFingerprints { id: FetchId { link, ticket: number }, samples });
            }
            ToRelay::Repair(request) if is_full => {
                self.tell(link, &FromRelay::Repaired { block: request.block }, out);
            }
            ToRelay::Repair(request) => {
                self.events.push_back(Event::Repair { asker: Asker { link, address: from }, request });
            }
            ToRelay::Probe { number, awaits_stream: true } => _ = self.probes.insert(link, number),
            ToRelay::Probe { number, .. } => self.tell(link, &FromRelay::Probed { number }, out),
            ToRelay::Ping => self.tell(link, &FromRelay::Probed { number: 0 }, out),
            ToRelay::Consumed { bytes } => self.workers.consumed(now, link, bytes),
            ToRelay::DiskIsBusy => self.workers.note_busy_disk(now, link),
            _ => return Err(Malformed("message from a worker")),
        }
        Ok(())
    }

    fn hang_up(&mut self, now: Time, link: LinkId, out: &mut Outbox) {
        out.close(link);
        self.closed(now, link);
    }

    /// Sends a short message, which does not wait its turn.
    fn tell(&mut self, link: LinkId, message: &FromRelay, out: &mut Outbox) {
        self.counters.tally().link_bytes += out.send(link, message);
    }

    fn push(&mut self, waiting: Waiting) {
        self.waiting_bytes += waiting.memory_bytes();
        self.others.push_back(waiting);
    }

    fn push_repair(&mut self, waiting: Waiting) {
        self.waiting_bytes += waiting.memory_bytes();
        self.repairs.push_back(waiting);
    }

    /// Queues the last answer to one of a worker's open requests.
    fn end_request(&mut self, link: LinkId, answer: &FromRelay) {
        if let Some(open) = self.open_requests.get_mut(&link) {
            *open -= 1;
            self.push(Waiting::Message(link, message::encode(answer)));
        }
    }

    /// Whether all but repairs must wait, because workers would miss the stream or drop it.
    fn is_paused(&mut self, now: Time) -> bool {
        let Some(RelayAssignment { workers, relays: senders, .. }) = self.assignment else { return true };
        let awaits_workers = now < self.await_workers_until && self.workers.len() < workers as usize;
        (awaits_workers && self.has_stream_waiting()) || self.workers.is_congested(now, senders.max(1).into())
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
        let (purpose, burst) = match waiting {
            Waiting::Stream(chunk, burst) => {
                self.events.push_back(Event::Crossed(chunk));
                (Purpose::Stream, burst)
            }
            Waiting::Answer(purpose, burst) => (purpose, burst),
            Waiting::Message(link, message) => {
                let bytes = message.len() as u64;
                self.counters.tally().link_bytes += bytes;
                out.send_parts(link, message, []);
                return bytes;
            }
        };
        self.counters.tally().overflows += self.workers.deliver(now, &burst.to, &burst.frames, out);
        self.counters.count(purpose, burst.payload_bytes, burst.frames.len() as u64);
        burst.frames.len() as u64
    }
}

impl Transport for UnicastTransport {
    fn welcomed(&mut self, now: Time, link: &LinkSettings) {
        self.workers.set_loss(link.loss.clone());
        self.await_workers_until = now + WAIT_FOR_WORKERS;
        self.counters.forget_reports();
    }

    fn obey(&mut self, order: Order, _: &mut Outbox) {
        if let Order::RelayAssignment(assignment) = order {
            self.pacer.bits_per_second = assignment.bits_per_second;
            self.counters.follow_master(assignment.serial, assignment.epoch);
            self.assignment = Some(assignment);
        }
    }

    fn receive(&mut self, now: Time, link: LinkId, body: &[u8], out: &mut Outbox) {
        if self.listener.is(link) {
            return self.listener.receive(body, out);
        }
        let heard: Result<(), DecodeError> = message::decode(body).and_then(|message| {
            Ok(match self.workers.address_of(link) {
                Some(address) => self.take_request(now, link, address, message, out),
                None => self.greet(now, link, message, out),
            }?)
        });
        if let Err(error) = heard {
            tracing::debug!(%error, "hung up on a caller");
            self.hang_up(now, link, out);
        }
    }

    fn closed(&mut self, _: Time, link: LinkId) {
        self.workers.remove(link);
        self.probes.remove(&link);
        self.open_requests.remove(&link);
    }

    fn poll(&mut self, now: Time, _: &JobSpec, out: &mut Outbox) {
        while let Some(waiting) = self.pop_due(now) {
            let bytes = self.send(now, waiting, out);
            self.pacer.charge(now, bytes);
        }
        if !self.is_idle() && now < self.pacer.free_at() {
            self.held_back_at = Some(now);
        }
        self.held_back_at.take_if(|at| now > *at + USES_ITS_RATE_FOR);
        if !self.probes.is_empty() && !self.has_stream_waiting() {
            for (link, number) in mem::take(&mut self.probes) {
                self.tell(link, &FromRelay::Probed { number }, out);
            }
        }
    }

    fn due_at(&mut self, now: Time) -> Option<Time> {
        let waits = self.repairs.is_empty() && self.is_paused(now);
        let send_at = if waits { now + RECHECK_PAUSE_AFTER } else { self.pacer.free_at() };
        let report_at = self.counters.has_unreported().then_some(self.report_counts_at);
        Some(send_at).filter(|_| !self.is_idle()).into_iter().chain(report_at).min()
    }

    /// An idle link is reported at once, so that an epoch's figures are whole by its release.
    fn take_report(&mut self, now: Time) -> Option<ToMaster> {
        (self.counters.has_unreported() && (self.is_idle() || now >= self.report_counts_at)).then(|| {
            self.report_counts_at = now + REPORT_COUNTS_EVERY;
            ToMaster::SenderTallies(self.counters.report())
        })
    }

    fn shut_down(&mut self, out: &mut Outbox) {
        for link in self.workers.links() {
            out.close(link);
        }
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
        self.listener.address().is_some() && self.assignment.is_some()
    }

    fn has_room_for_stream(&self) -> bool {
        self.is_connected() && self.waiting_bytes <= self.pacer.bytes_in(WINDOW, MAX_WINDOW_BYTES)
    }

    fn send_stream(&mut self, _: Time, chunk: ChunkId, burst: Burst, serial: u64, _: &mut Outbox) {
        self.counters.follow_sender(serial);
        self.push(Waiting::Stream(chunk, burst));
    }

    fn withdraw_stream(&mut self, _: &mut Outbox) {
        self.others.retain(|waiting| !matches!(waiting, Waiting::Stream(..)));
        self.waiting_bytes = self.repairs.iter().chain(&self.others).map(Waiting::memory_bytes).sum();
    }

    fn room_for_fetch(&self, fetch: FetchId) -> Room {
        match (self.open_requests.contains_key(&fetch.link), self.has_room_for_stream()) {
            (false, _) => Room::Closed,
            (true, false) => Room::Full,
            (true, true) => Room::Free,
        }
    }

    fn send_fetched(&mut self, _: Time, _: FetchId, burst: Burst, _: &mut Outbox) {
        self.push(Waiting::Answer(Purpose::Fetch, burst));
    }

    fn end_fetch(&mut self, fetch: FetchId, _: &mut Outbox) {
        self.end_request(fetch.link, &FromRelay::Fetched { number: fetch.ticket });
    }

    fn send_fingerprints(&mut self, asked: FetchId, fingerprints: Vec<Fingerprint>, _: &mut Outbox) {
        self.end_request(asked.link, &FromRelay::Fingerprints { number: asked.ticket, fingerprints });
    }

    fn send_repair(&mut self, _: Asker, burst: Burst, _: &mut Outbox) {
        self.push_repair(Waiting::Answer(Purpose::Repair, burst));
    }

    fn end_repair(&mut self, asker: Asker, block: BlockId, _: &mut Outbox) {
        self.push_repair(Waiting::Message(asker.link, message::encode(&FromRelay::Repaired { block })));
    }
}
