//! A sender broadcasts its share of the stream, serves single workers' fetches, and repairs what it sent.
//! It holds nothing that another sender could not work out.

mod backlog;
mod encode;
mod outlet;
mod queue;
mod recent;
mod share;
mod snag;

use bytes::Bytes;
use reshuffle_plan::{JobSpec, SizeProfile};
use reshuffle_wire::{
    control::{Order, Role, SenderReport, ToMaster},
    frame::Incarnation,
    relay::ToRelay,
};

pub use self::encode::{Batch, Encoder, Encoders};
use self::{backlog::Backlog, outlet::Outlet, queue::Queue, recent::RecentBlocks, share::Share, snag::Snag};
use crate::{
    Follower, Identity, LinkId, Machine, Memory, Outbox, Time, Vitals, machine::ms, master_link::MasterLink,
    relay_links::RelayLinks,
};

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
    /// Of the release that the share leads up to.
    serial: u64,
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
            serial: 0,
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
            (Order::Pursue { goal, members, serial }, Some(spec), last) if goal.is_reachable() => {
                if let Err(line) = self.memory.admit(spec.sender_memory_bytes(members.count(), goal.stream)) {
                    return out.fail(format!("this sender {line}"));
                }
                // What is on its way to the same epoch is still of use, under whichever goal it was sent.
                // Segments that the master takes back are sent again in full, so their bursts are not.
                let is_of_no_use = |last: &Share| last.goal.epoch != goal.epoch || last.is_recalled_by(goal);
                let has_turned = last.as_ref().is_some_and(is_of_no_use);
                self.share = Some(Share::new(goal, members, spec, last.take()));
                self.serial = serial;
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
        self.stream.clear();
    }

    fn is_still_wanted(&mut self, errand: Errand) -> bool {
        match errand {
            Errand::Chunk(chunk) => self.share.as_ref().is_some_and(|share| share.has(chunk)),
            Errand::Fetch { relay, .. } => self.relays.confirmed().any(|link| link.id == relay),
            Errand::Trial => false,
            Errand::Remake { .. } => true,
        }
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
            let hello = || ToRelay::hello_sender(spec.id(), self.incarnation);
            self.relays.poll(now, out, hello, |_| true);
        }
        self.requeue_lost();

        while let Some(batch) = self.encoders.finished() {
            self.collect(now, batch, out);
        }
        self.feed_relays(now, out);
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
