//! A sender broadcasts its share of the stream, serves single workers' fetches, and repairs what it sent.
//! It holds nothing that another sender could not work out.

mod backlog;
mod encode;
mod recent;
mod share;
mod snag;

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use reshuffle_plan::{JobSpec, SampleId, SizeProfile, Stream};
use reshuffle_wire::{
    control::{Order, Role, SenderReport, ToMaster},
    frame::Incarnation,
    message,
    relay::{Envelope, FromRelay, Purpose, ToRelay, burst_head},
};

pub use self::encode::{Batch, Encoder, Encoders};
use self::{
    backlog::{Backlog, Fetch},
    encode::Item,
    recent::{Ask, RecentBlocks},
    share::Share,
    snag::Snag,
};
use crate::{
    Follower, Identity, LinkId, Machine, Memory, Outbox, Time, Vitals, machine::ms, master_link::MasterLink,
    relay_links::RelayLinks,
};

/// Encoding pauses while this much is waiting for the link, in each queue.
const READY_BYTES: usize = 16 << 20;
const RETRY_CORPUS_AFTER: Duration = ms(1000);
/// While both want the link, fetches get one byte for this many of the stream's. So a worker that is
/// catching up hardly delays the rest, and a trainer's repair does not wait for the stream to end.
const STREAM_BYTES_PER_FETCH_BYTE: i64 = 16;

pub struct SenderConfig {
    pub identity: Identity,
    pub masters: Vec<String>,
    /// The digest of the manifest that the encoders read by, and its sizes.
    pub corpus: [u8; 32],
    pub sizes: SizeProfile,
    pub memory: Memory,
}

pub struct Sender {
    master: MasterLink,
    incarnation: Incarnation,
    corpus: [u8; 32],
    sizes: SizeProfile,
    memory: Memory,
    spec: Option<JobSpec>,
    relays: RelayLinks<Outlet>,
    encoders: Box<dyn Encoders>,
    share: Option<Share>,
    chunks_taken: u64,
    stream: Queue,
    backlog: Backlog,
    fetches: Queue,
    /// Fetches go next while this is positive.
    fetch_credit: i64,
    recent: RecentBlocks,
    read_again_at: Time,
    report: SenderReport,
    problem: Option<String>,
    snag: Option<Snag>,
}

/// Why a batch is being sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Errand {
    Chunk(u64),
    /// The answer goes back through the relay that asked, so that "done" cannot overtake the samples.
    Fetch {
        relay: LinkId,
        ticket: u64,
    },
    /// Read only to see whether a [`Snag`] is over.
    Trial,
    /// A block that was sent and shed is needed for a repair.
    Remake {
        number: u32,
        stripe: u32,
    },
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Batch>,
    encoding: usize,
    ready: VecDeque<Outgoing>,
    ready_bytes: usize,
}

struct Outgoing {
    errand: Errand,
    head: Bytes,
    tail: Bytes,
}

/// What has been given to one relay.
#[derive(Default)]
struct Outlet {
    sent_bytes: u64,
    forwarded_bytes: u64,
    window_bytes: u64,
    /// Stream bursts that have yet to cross, each with `sent_bytes` as it stood after it.
    unconfirmed: VecDeque<(u64, Outgoing)>,
}

impl Outgoing {
    /// Even one with no payload takes room.
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.head.len() + self.tail.len()
    }
}

impl Outlet {
    fn room(&self) -> u64 {
        self.window_bytes.saturating_sub(self.sent_bytes - self.forwarded_bytes)
    }
}

impl Queue {
    fn push(&mut self, outgoing: Outgoing) {
        self.ready_bytes += outgoing.bytes();
        self.ready.push_back(outgoing);
    }

    fn pop(&mut self) -> Option<Outgoing> {
        self.ready.pop_front().inspect(|outgoing| self.ready_bytes -= outgoing.bytes())
    }

    fn has_room(&self, encoders: &dyn Encoders) -> bool {
        self.ready_bytes < READY_BYTES && self.encoding < encoders.width()
    }
}

impl Sender {
    pub fn new(config: SenderConfig, encoders: Box<dyn Encoders>) -> Self {
        Self {
            incarnation: config.identity.incarnation,
            master: MasterLink::new(config.identity, config.masters, 0),
            corpus: config.corpus,
            sizes: config.sizes,
            memory: config.memory,
            spec: None,
            relays: RelayLinks::new(),
            encoders,
            share: None,
            chunks_taken: 0,
            stream: Queue::default(),
            backlog: Backlog::default(),
            fetches: Queue::default(),
            fetch_credit: 0,
            recent: RecentBlocks::default(),
            read_again_at: Time::ZERO,
            report: SenderReport::default(),
            problem: None,
            snag: None,
        }
    }

    fn obey(&mut self, order: Order, out: &mut Outbox) {
        match (order, &self.spec, &mut self.share) {
            (Order::Welcome { spec, link }, known, _) => {
                let is_our_corpus = spec.corpus == self.corpus && spec.sizes == self.sizes;
                if !is_our_corpus || known.as_ref().is_some_and(|known| *known != *spec) {
                    return out.fail("the master now runs another job; restart this sender");
                }
                self.recent.suit(&link);
                self.spec = Some(*spec);
                self.abandon_stream();
            }
            (Order::Relays(listed), ..) => self.relays.list(listed, out),
            (Order::Pursue { goal, members }, Some(spec), last)
                if goal.epoch > 0 || goal.stream != Stream::Step =>
            {
                if let Err(line) = self.memory.admit(spec.sender_memory_bytes(members.count(), goal.stream)) {
                    return out.fail(format!("this sender {line}"));
                }
                // What is on its way to the same epoch is still of use, under whichever goal it was sent.
                let has_turned = last.as_ref().is_some_and(|last| last.goal.epoch != goal.epoch);
                self.share = Some(Share::new(goal, members, spec, last.take()));
                self.abandon_stream();
                if has_turned {
                    self.withdraw_stream(out);
                }
            }
            (Order::Map { worker, needs }, _, Some(share)) => share.map(worker, needs, self.memory.bytes / 2),
            (Order::Send { segments }, _, Some(share)) => {
                self.chunks_taken += 1;
                share.assign(self.chunks_taken, segments);
            }
            _ => {}
        }
    }

    fn abandon_stream(&mut self) {
        self.share.iter_mut().for_each(Share::abandon);
        self.stream = Queue { encoding: self.stream.encoding, ..Queue::default() };
    }

    fn withdraw_stream(&mut self, out: &mut Outbox) {
        for link in self.relays.confirmed().filter(|link| !link.state.unconfirmed.is_empty()) {
            link.state.unconfirmed.clear();
            out.send(link.id, &ToRelay::Withdraw);
        }
    }

    fn hear_relay(&mut self, now: Time, link: LinkId, body: &[u8], out: &mut Outbox) {
        let Some(outlet) = self.relays.heard(now, link) else { return };
        match message::decode(body) {
            Ok(FromRelay::Forwarded { bytes, window_bytes }) => {
                (outlet.forwarded_bytes, outlet.window_bytes) = (bytes.min(outlet.sent_bytes), window_bytes);
                while let Some((_, outgoing)) = outlet.unconfirmed.pop_front_if(|(end, _)| *end <= bytes) {
                    if let (Errand::Chunk(chunk), Some(share)) = (outgoing.errand, &mut self.share) {
                        share.settle(chunk);
                    }
                }
            }
            Ok(FromRelay::Repair { from, request }) => {
                self.recent.answer(Ask { relay: link, from, request }, out)
            }
            Ok(FromRelay::Fetch { from, ticket, wanted }) => {
                if !self.backlog.push(Fetch { errand: Errand::Fetch { relay: link, ticket }, from, wanted }) {
                    out.send(link, &ToRelay::Fetched { ticket });
                }
            }
            _ => {
                out.close(link);
                self.relays.closed(now, link);
            }
        }
    }

    fn is_still_wanted(&mut self, errand: Errand) -> bool {
        match errand {
            Errand::Chunk(chunk) => self.share.as_ref().is_some_and(|share| share.has(chunk)),
            Errand::Fetch { relay, .. } => self.relays.confirmed().any(|link| link.id == relay),
            Errand::Trial => false,
            Errand::Remake { .. } => true,
        }
    }

    fn collect(&mut self, now: Time, mut batch: Batch, out: &mut Outbox) {
        let (errand, wanted) = (batch.errand, self.is_still_wanted(batch.errand));
        let (queue, purpose) = match errand {
            Errand::Chunk(_) => (&mut self.stream, Purpose::Stream),
            Errand::Fetch { .. } => (&mut self.fetches, Purpose::Fetch),
            Errand::Trial => return self.snag = self.snag.take().and_then(|snag| snag.after(now, batch)),
            Errand::Remake { number, .. } => return self.recent.remade(number, batch.encoded.pop(), out),
        };
        queue.encoding -= 1;
        match batch.error.take() {
            Some(error) if error.can_be_undone() => {
                let item = Item { span: None, ..batch.items[0].clone() };
                self.snag.get_or_insert_with(|| Snag::new(now, error.to_string(), item));
                // The worker will ask again, and other fetches must not wait behind this one.
                batch.items.pop_front_if(|_| purpose == Purpose::Fetch);
            }
            Some(error) if !error.is_transient() => return out.fail(error),
            Some(error) => {
                tracing::warn!(%error, "will read again");
                (self.problem, self.read_again_at) = (Some(error.to_string()), now + RETRY_CORPUS_AFTER);
            }
            None if now >= self.read_again_at => self.problem = None,
            None => {}
        }
        if !wanted {
            return;
        }
        let bursts = batch.encoded.len();
        for encoded in batch.encoded.drain(..) {
            let (to, payload_bytes) = (encoded.item.to.clone(), encoded.payload_bytes);
            let tail = encoded.block.message().clone();
            self.recent.keep(encoded);
            queue.push(Outgoing {
                errand,
                head: burst_head(Envelope { to, purpose, payload_bytes }, &tail),
                tail,
            });
        }
        match (errand, &mut self.share) {
            (Errand::Chunk(chunk), Some(share)) => {
                share.owe(chunk, bursts);
                if batch.items.is_empty() {
                    share.settle(chunk);
                }
            }
            (Errand::Fetch { ticket, .. }, _) if batch.items.is_empty() => {
                queue.push(Outgoing {
                    errand,
                    head: message::encode(&ToRelay::Fetched { ticket }),
                    tail: Bytes::new(),
                });
            }
            _ => {}
        }
        if !batch.items.is_empty() {
            queue.waiting.push_front(batch);
        }
    }

    fn feed_encoders(&mut self) {
        while self.snag.is_none() && self.stream.waiting.is_empty() && self.stream.has_room(&*self.encoders) {
            let Some(batches) = self.share.as_mut().and_then(Share::plan) else { break };
            self.stream.waiting.extend(batches);
            self.submit_waiting();
        }
        self.submit_waiting();
        while self.fetches.has_room(&*self.encoders) {
            // A large sample shows that it has changed only at its end, when most of it has crossed the link.
            let is_snagged = |sample| self.snag.as_ref().is_some_and(|snag| snag.samples[..] == [sample]);
            let can_send = |&sample: &SampleId| sample < self.sizes.samples() && !is_snagged(sample);
            let Some(batch) = self.backlog.pop(can_send) else { break };
            self.fetches.waiting.push_back(batch);
            self.submit_waiting();
        }
    }

    fn submit_waiting(&mut self) {
        let stream = self.snag.is_none().then_some(&mut self.stream);
        for queue in [&mut self.fetches].into_iter().chain(stream) {
            while queue.has_room(&*self.encoders) {
                let Some(batch) = queue.waiting.pop_front() else { break };
                queue.encoding += 1;
                self.encoders.submit(batch);
            }
        }
    }

    fn feed_relays(&mut self, out: &mut Outbox) {
        loop {
            let fetch_first = self.fetch_credit >= 0 || self.stream.ready.is_empty();
            if !(fetch_first && self.send_fetched(out) || self.send_stream(out)) {
                return;
            }
        }
    }

    fn send_fetched(&mut self, out: &mut Outbox) -> bool {
        let Some(Errand::Fetch { relay, .. }) = self.fetches.ready.front().map(|first| first.errand) else {
            return false;
        };
        let link = self.relays.confirmed().find(|link| link.id == relay);
        if link.as_ref().is_some_and(|link| link.state.room() == 0) {
            return false;
        }
        if let (Some(Outgoing { head, tail, .. }), Some(link)) = (self.fetches.pop(), link) {
            link.state.sent_bytes += tail.len() as u64;
            self.fetch_credit = self.fetch_credit.max(0) - tail.len() as i64 * STREAM_BYTES_PER_FETCH_BYTE;
            out.send_parts(relay, head, [tail]);
        }
        true
    }

    fn send_stream(&mut self, out: &mut Outbox) -> bool {
        let roomiest = self.relays.confirmed().max_by_key(|link| link.state.room());
        let Some(link) = roomiest.filter(|link| link.state.room() > 0) else { return false };
        let Some(outgoing) = self.stream.pop() else { return false };
        link.state.sent_bytes += outgoing.tail.len() as u64;
        self.fetch_credit = (self.fetch_credit + outgoing.tail.len() as i64).min(0);
        out.send_parts(link.id, outgoing.head.clone(), [outgoing.tail.clone()]);
        link.state.unconfirmed.push_back((link.state.sent_bytes, outgoing));
        true
    }
}

impl Machine for Sender {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        if !self.master.is(link) {
            self.hear_relay(now, link, &body, out);
        } else if let Some(order) = self.master.receive(now, &body, out) {
            self.obey(order, out);
        }
    }

    fn closed(&mut self, now: Time, link: LinkId, _: &mut Outbox) {
        if self.master.is(link) {
            self.master.closed(now);
        } else {
            self.relays.closed(now, link);
        }
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        let wake = self.master.poll(now, out, || Role::Sender { corpus: self.corpus });
        if let Some(spec) = &self.spec {
            let hello = || ToRelay::HelloSender { job: spec.id(), incarnation: self.incarnation };
            self.relays.poll(now, out, hello, |_| true);
        }
        for (_, outgoing) in self.relays.take_lost().into_iter().flat_map(|outlet| outlet.unconfirmed) {
            if self.is_still_wanted(outgoing.errand) {
                self.stream.push(outgoing);
            }
        }

        while let Some(batch) = self.encoders.finished() {
            self.collect(now, batch, out);
        }
        self.feed_relays(out);
        self.snag.iter_mut().for_each(|snag| snag.poll(now, &mut *self.encoders));
        self.recent.feed(&mut *self.encoders);
        if now >= self.read_again_at {
            self.feed_encoders();
            // A sender with a problem is given no work, so with nothing left to retry it must drop the claim.
            self.problem.take_if(|_| self.stream.encoding + self.fetches.encoding == 0);
        }

        if let Some(share) = &mut self.share {
            for segments in share.take_sent() {
                self.master.send(&ToMaster::Sent { goal: share.goal.id, segments }, out);
            }
        }
        let report = SenderReport {
            reaches_a_relay: self.relays.confirmed().next().is_some(),
            problem: self.snag.as_ref().map(|snag| snag.line.clone()).or_else(|| self.problem.clone()),
            is_blocked: self.snag.is_some(),
        };
        if report != self.report || self.master.heartbeat_is_due(now) {
            self.master.report(now, &ToMaster::Sender(report.clone()), out);
            self.report = report;
        }
        wake.min(now + ms(50))
    }

    fn vitals(&self, _: Time) -> Option<Vitals> {
        Some(Vitals::Follower(Follower { problem: self.report.problem.clone(), ..self.master.vitals() }))
    }
}
