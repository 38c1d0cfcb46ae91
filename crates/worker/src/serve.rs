//! Serving samples to the workers that own them next, under `--transport peers`.
//!
//! A caller gets whatever it names that is on the disk. Nothing here waits for room or for another worker, so an
//! exchange cannot deadlock over its servers.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use reshuffle_node::{LinkId, Outbox, Time, listener::Listener, machine::ms, pacer::Pacer};
use reshuffle_plan::SampleId;
use reshuffle_store::tasks::LabelTask;
use reshuffle_wire::{
    block::MAX_PAYLOAD_BYTES,
    message::{self, DecodeError, Malformed},
    numbering::NumberingId,
    peer::{ExchangeId, FromPeer, MAX_CALLERS, MAX_OPEN_REQUESTS, MAX_REQUEST_BYTES, PeerSettings, ToPeer},
    pool::Pool,
};

use super::{
    cache::SampleCache,
    receive::Vouchers,
    reputation::Reputation,
    tasks::{DiskPool, MOST_SERVES, ServeTask, Served, Task},
};

/// A caller that has no use for its place for this long loses it. If it lives, it dials again.
pub(super) const IDLE_CALLER_STAYS: Duration = ms(10_000);
/// An owner is at its cap once its pacer has had no longer gap than the first for as long as the second.
const LONGEST_GAP: Duration = ms(20);
const AT_ITS_CAP_AFTER: Duration = ms(200);
/// One large block can take the cap for longer than a caller waits for a silent owner. So those that wait for it are told so often.
const SAY_AT_ITS_CAP_EVERY: Duration = ms(500);
/// Only a caller on a fast link keeps so many requests open. One task answers them all, so that its thread need not wait for
/// the loop in between. Other callers take turns by the request.
const ANSWERED_TOGETHER_FROM: usize = 3;
const IDLE_BUFFER_BYTES: usize = 24 << 20;

pub struct PeerServer {
    /// Absent until a master has named this transport.
    listener: Option<Listener>,
    callers: BTreeMap<LinkId, Caller>,
    /// The exchange that the cache is planned for.
    exchange: Option<ExchangeId>,
    reads: usize,
    /// A step of a move has run since the last reads began.
    has_turn: bool,
    pacer: Pacer,
    pacer_busy_since: Time,
    buffers: Pool,
    reputation: Reputation,
}

struct Caller {
    /// Absent if the caller refills its disk, and so is owed nothing.
    exchange: Option<ExchangeId>,
    is_welcomed: bool,
    /// Samples, and their stripe. One task reads for a caller at a time, so that the answers are in order.
    requests: VecDeque<(Vec<SampleId>, u32)>,
    /// What the pacer was charged for the read under way, if there is one.
    reading_bytes: Option<u64>,
    /// When it last began a request, or was answered. Whoever has waited longest is served first.
    active_at: Time,
    /// When it was last told that its request waits for the cap.
    reassured_at: Time,
}

impl Caller {
    fn awaits_its_turn(&self) -> bool {
        self.reading_bytes.is_none() && !self.requests.is_empty()
    }
}

impl PeerServer {
    pub fn new() -> Self {
        let (callers, pacer, buffers) = (BTreeMap::new(), Pacer::default(), Pool::keeping(IDLE_BUFFER_BYTES));
        Self {
            listener: None,
            callers,
            exchange: None,
            reads: 0,
            has_turn: false,
            pacer,
            pacer_busy_since: Time::ZERO,
            buffers,
            reputation: Reputation::default(),
        }
    }

    /// Takes a master's word on how samples travel.
    pub fn configure(&mut self, settings: PeerSettings, out: &mut Outbox) {
        self.listener.get_or_insert_with(|| Listener::open(out));
        self.pacer.bits_per_second = settings.bits_per_second;
    }

    pub fn address(&self) -> Option<String> {
        self.listener.as_ref()?.address().cloned()
    }

    /// The listener, if this is its link.
    pub fn listener_on(&mut self, link: LinkId) -> Option<&mut Listener> {
        self.listener.as_mut().filter(|listener| listener.is(link))
    }

    /// Takes a message from a caller, which must belong to this `run`.
    pub fn receive(
        &mut self,
        now: Time,
        link: LinkId,
        body: &[u8],
        run: Option<NumberingId>,
        cache: Option<&mut SampleCache>,
        out: &mut Outbox,
    ) {
        let heard = message::decode(body).and_then(|message| match message {
            ToPeer::Hello { run: theirs, exchange }
                if Some(theirs) == run && !self.callers.contains_key(&link) =>
            {
                self.admit(now, link, exchange, out);
                Ok(())
            }
            request => self.take_request(now, link, request, cache).map_err(DecodeError::from),
        });
        if let Err(error) = heard {
            tracing::debug!(%error, "hung up on a peer");
            out.close(link);
            self.closed(link);
        }
    }

    fn admit(&mut self, now: Time, link: LinkId, exchange: Option<ExchangeId>, out: &mut Outbox) {
        if self.callers.len() >= MAX_CALLERS {
            out.send(link, &FromPeer::Busy);
            return out.close(link);
        }
        let (requests, active_at, reassured_at) = (VecDeque::new(), now, now);
        self.callers.insert(
            link,
            Caller { exchange, is_welcomed: false, requests, reading_bytes: None, active_at, reassured_at },
        );
    }

    fn take_request(
        &mut self,
        now: Time,
        link: LinkId,
        request: ToPeer,
        cache: Option<&mut SampleCache>,
    ) -> Result<(), Malformed> {
        let caller =
            self.callers.get_mut(&link).filter(|caller| caller.is_welcomed).ok_or(Malformed("hello"))?;
        match request {
            ToPeer::Send { samples, stripe } if caller.requests.len() < MAX_OPEN_REQUESTS => {
                if caller.requests.is_empty() {
                    caller.active_at = now;
                }
                caller.requests.push_back((samples, stripe));
            }
            ToPeer::Receipt(samples) | ToPeer::Waiver(samples) => {
                // Under another plan they may be owed to somebody else.
                let is_owed = caller.exchange.is_some() && caller.exchange == self.exchange;
                if let Some(cache) = cache.filter(|_| is_owed) {
                    cache.plan().prefetch_samples(samples.iter().copied());
                    for sample in samples {
                        cache.policy.plan.hand_over(sample);
                    }
                }
            }
            ToPeer::TooSlow => self.reputation.hear_complaint(now),
            _ => return Err(Malformed("message from a peer")),
        }
        Ok(())
    }

    pub fn closed(&mut self, link: LinkId) {
        self.callers.remove(&link);
    }

    pub fn finish(&mut self, now: Time, served: Served, out: &mut Outbox) {
        self.reads -= 1;
        if let Some(caller) = self.callers.get_mut(&served.caller) {
            self.pacer.correct(now, caller.reading_bytes.take().unwrap_or(0), served.message_bytes);
            caller.active_at = now;
            for [head, blocks] in served.unsent {
                out.send_parts(served.caller, head, [blocks]);
            }
            if now < self.pacer.free_at() + LONGEST_GAP && now >= self.pacer_busy_since + AT_ITS_CAP_AFTER {
                out.send(served.caller, &FromPeer::AtItsCap);
            }
        }
    }

    /// Welcomes the callers of this `exchange` and of none, and begins their reads. Returns when to be polled again, if
    /// nothing happens before.
    pub fn poll(
        &mut self,
        now: Time,
        exchange: Option<ExchangeId>,
        cache: &SampleCache,
        vouchers: &mut Vouchers,
        pool: &mut dyn DiskPool,
        out: &mut Outbox,
    ) -> Option<Time> {
        self.exchange = exchange;
        let callers = self.callers.len() as u8;
        self.callers.retain(|&link, caller| {
            if !caller.is_welcomed && (caller.exchange.is_none() || caller.exchange == exchange) {
                (caller.is_welcomed, caller.active_at) = (true, now);
                let needs_receipts = caller.exchange.is_some() && cache.plan().needs_receipts();
                let is_slow = self.reputation.is_slow(now);
                out.send(
                    link,
                    &FromPeer::Welcome {
                        needs_receipts,
                        is_slow,
                        callers,
                        percent_held: cache.percent_held(),
                    },
                );
            }
            let stays = caller.reading_bytes.is_some()
                || !caller.requests.is_empty()
                || now < caller.active_at + IDLE_CALLER_STAYS;
            if !stays {
                out.close(link);
            }
            stays
        });
        let read_at = self.may_read(cache).then(|| self.begin_reads(now, cache, vouchers, pool)).flatten();
        if now < self.pacer.free_at() {
            self.reassure_callers(now, out);
        }
        read_at
    }

    fn reassure_callers(&mut self, now: Time, out: &mut Outbox) {
        for (&link, caller) in self.callers.iter_mut().filter(|(_, it)| it.awaits_its_turn()) {
            if now >= caller.active_at.max(caller.reassured_at) + SAY_AT_ITS_CAP_EVERY {
                caller.reassured_at = now;
                out.send(link, &FromPeer::AtItsCap);
            }
        }
    }

    pub fn is_reading(&self) -> bool {
        self.reads > 0
    }

    /// Reads take turns with the steps of a move, which would pull samples from under them. A long move would
    /// otherwise send every caller to the senders.
    fn may_read(&mut self, cache: &SampleCache) -> bool {
        if cache.reservation.is_moving() && cache.store().is_writing() {
            self.has_turn = true;
            return false;
        }
        mem::take(&mut self.has_turn) || !cache.reservation.is_moving()
    }

    fn begin_reads(
        &mut self,
        now: Time,
        cache: &SampleCache,
        vouchers: &mut Vouchers,
        pool: &mut dyn DiskPool,
    ) -> Option<Time> {
        while self.reads < MOST_SERVES {
            let waiting = self.callers.iter_mut().filter(|(_, it)| it.awaits_its_turn());
            let (&link, caller) = waiting.min_by_key(|(_, caller)| caller.active_at)?;
            if now < self.pacer.free_at() {
                return Some(self.pacer.free_at());
            }
            let is_fast =
                caller.requests.len() >= ANSWERED_TOGETHER_FROM && self.pacer.bits_per_second.is_none();
            let (count, mut bytes) = (if is_fast { caller.requests.len() } else { 1 }, 0);
            let tasks = Vec::from_iter(caller.requests.drain(..count).map(|(samples, stripe)| {
                let mut labels = cache.store().begin_labelling(&samples);
                bytes += keep_within_a_request(&mut labels);
                let (vouchers, buffers) = (vouchers.of(labels.samples()), self.buffers.clone());
                ServeTask { caller: link, labels, vouchers, stripe, buffers }
            }));
            (caller.reading_bytes, self.reads) = (Some(bytes), self.reads + 1);
            if now >= self.pacer.free_at() + LONGEST_GAP {
                self.pacer_busy_since = now;
            }
            self.pacer.charge(now, bytes);
            pool.submit(Task::Serve(tasks));
        }
        None
    }
}

/// Drops the samples that go beyond what a caller may ask for at once. Returns the most that the rest weigh, without labels.
fn keep_within_a_request(labels: &mut LabelTask) -> u64 {
    let mut bytes = 0;
    labels.retain(|size| {
        let with_it = bytes + size.min(MAX_PAYLOAD_BYTES);
        let fits = bytes == 0 || with_it <= MAX_REQUEST_BYTES;
        bytes = if fits { with_it } else { bytes };
        fits
    });
    bytes
}
