//! The relay stands for the shared link and the broadcast fabric behind it. It paces bursts to the cap,
//! counts each once, and copies it to its receivers. It keeps nothing that matters if it dies.
//!
//! ```text
//! senders -> shared_link -> workers
//!    ^                         |
//!    +--- fetches, repairs ----+
//! ```

mod credits;
mod load;
mod senders;
mod shared_link;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, mem, time::Duration};

use bytes::Bytes;
use reshuffle_node::{
    Identity, LinkId, Machine, Memory, Outbox, Time, Vitals,
    fan_out::{Counters, Workers},
    machine::ms,
    master_link::MasterLink,
};
use reshuffle_plan::SizeProfile;
use reshuffle_wire::{
    control::{Intake, Order, RelayAssignment, RoleInfo, ToMaster},
    frame::BlockId,
    message::{self, DecodeError, Malformed},
    numbering::Numbering,
    record::JobName,
    relay::{Address, Caller, FromRelay, Purpose, Terms, ToRelay},
    version::OtherVersion,
};

use self::{
    credits::Credits,
    load::LoadReporter,
    senders::Senders,
    shared_link::{Cap, Content, SharedLink, Waiting},
};

/// How long a new relay pauses the link for workers that have yet to find it.
const WAIT_FOR_WORKERS: Duration = ms(1000);
/// How soon to look whether a paused link can go on.
const RECHECK_PAUSE_AFTER: Duration = ms(2);
const REPORT_COUNTS_EVERY: Duration = ms(20);
/// How soon to look whether an offer can be granted.
const RECHECK_OFFERS_AFTER: Duration = ms(20);
/// Under a cap, long queues pause the link only once they have lasted so long. A burst or two of large samples make them
/// for a moment, a pause is never made up for, and the cap bounds what gathers meanwhile. See `journal/at-the-full-rate.md`.
const PATIENCE_UNDER_A_CAP: Duration = ms(250);

pub struct RelayConfig {
    pub identity: Identity,
    pub job: Option<JobName>,
    pub masters: Vec<String>,
    /// Where senders and workers can reach this relay.
    pub address: String,
    pub memory: Memory,
}

pub struct Relay {
    master: MasterLink,
    address: String,
    /// Until a master has welcomed this relay, all callers are turned away.
    numbering: Numbering,
    /// The sizes of the job's samples, to tell how long a fetch takes.
    sizes: Option<SizeProfile>,
    senders: Senders,
    credits: Credits,
    intake: Intake,
    link: SharedLink,
    workers: Workers,
    counters: Counters,
    /// Each worker's latest probe, until no burst of the stream is left waiting.
    probes: BTreeMap<LinkId, u64>,
    /// How many workers and relays the job has, by the master's word.
    job_workers: usize,
    job_relays: u64,
    /// The wait for workers counts from here.
    first_sender_at: Option<Time>,
    report_counts_at: Time,
    load: LoadReporter,
    /// The last that was logged, since such a caller keeps calling.
    other_version: Option<OtherVersion>,
}

impl Relay {
    pub fn new(config: RelayConfig) -> Self {
        Self {
            workers: Workers::new(config.identity.incarnation.0.into(), config.memory),
            credits: Credits::new(config.identity.incarnation.0.into()),
            intake: Intake::Free,
            master: MasterLink::new(config.identity, config.job, config.masters, Default::default()),
            address: config.address,
            numbering: Numbering::default(),
            sizes: None,
            senders: Senders::default(),
            link: SharedLink::default(),
            counters: Counters::default(),
            probes: BTreeMap::new(),
            job_workers: 0,
            job_relays: 1,
            first_sender_at: None,
            report_counts_at: Time::ZERO,
            load: LoadReporter::default(),
            other_version: None,
        }
    }

    fn obey(&mut self, order: Order, out: &mut Outbox) {
        match order {
            Order::Welcome { run, spec, link, .. } => {
                let last = mem::replace(&mut self.numbering, Numbering::of(run, &spec));
                if !self.numbering.includes(last.id()) {
                    for link in self.workers.links().into_iter().chain(self.senders.links()) {
                        self.hang_up(link, out);
                    }
                    self.link.drop_repairs();
                }
                self.sizes = Some(spec.sizes);
                self.load.forget_report();
                self.workers.set_loss(link.loss);
            }
            Order::RelayAssignment(RelayAssignment {
                bits_per_second,
                serial,
                epoch,
                workers,
                relays,
                intake,
            }) => {
                // Announce the first window at once, and later ones with the next acknowledgement. A sender that
                // is told something all the time never pings, and if it is idle it would be taken for dead.
                if self.link.cap() == Cap::Unknown {
                    self.senders.make_all_acks_due();
                }
                self.link.set_cap(bits_per_second);
                self.workers.set_patience(bits_per_second.map(|_| PATIENCE_UNDER_A_CAP));
                self.intake = intake;
                self.counters.follow_master(serial, epoch);
                (self.job_workers, self.job_relays) = (workers as usize, relays.max(1).into());
            }
            _ => {}
        }
    }

    fn receive_hello(
        &mut self,
        now: Time,
        link: LinkId,
        hello: ToRelay,
        out: &mut Outbox,
    ) -> Result<(), Malformed> {
        let caller = match hello {
            ToRelay::Hello { numbering, caller, .. } if self.numbering.admit(&numbering) => caller,
            _ => return Err(Malformed("hello")),
        };
        match caller {
            Caller::Sender { incarnation } => {
                tracing::debug!(?link, "a sender has connected");
                self.first_sender_at.get_or_insert(now);
                self.senders.add(now, link, incarnation);
            }
            Caller::Worker { name, listed_by } => {
                if self.workers.is_replaced(now, &name, listed_by) {
                    out.close(link);
                    return Ok(());
                }
                if let Some(old) = self.workers.link_of(&name) {
                    tracing::debug!(worker = name, "replaced a worker's old link");
                    self.hang_up(old, out);
                }
                self.workers.add(now, link, name, listed_by);
                self.tell_worker(link, &FromRelay::Probed { number: 0 }, out);
            }
        }
        Ok(())
    }

    fn receive_from_sender(
        &mut self,
        now: Time,
        link: LinkId,
        message: ToRelay,
        frames: Bytes,
        out: &mut Outbox,
    ) -> Result<(), Malformed> {
        let sender = self.senders.get(link).expect("the link is a sender's");
        sender.heard_at = now;
        match message {
            ToRelay::Ping => sender.ack_is_due = true,
            ToRelay::Withdraw => {
                // Confirm the bursts at once. That may overtake the sender's fetches, but never a later burst.
                let bytes = self.link.withdraw_stream(link);
                tracing::debug!(?link, bytes, "a sender has withdrawn its stream");
                sender.count_forwarded(bytes);
            }
            ToRelay::Offer(offer) => self.credits.set_offer(link, offer),
            ToRelay::CountTowards { serial } => self.counters.follow_sender(serial),
            ToRelay::Burst(envelope) => {
                if envelope.purpose != Purpose::Repair {
                    sender.count_received(frames.len() as u64)?;
                    sender.backlog.sent_at = now;
                }
                self.enqueue(now, link, Content::burst(envelope, frames)?, out);
            }
            ToRelay::Fetched { ticket } => self.enqueue(now, link, Content::EndOfFetch { ticket }, out),
            ToRelay::Repaired { asker, block } => {
                self.enqueue(now, link, Content::EndOfRepair { asker, block }, out)
            }
            _ => return Err(Malformed("message from a sender")),
        }
        Ok(())
    }

    /// Queues a message for the link. With no room, the end of a repair is passed on at once: an early end costs
    /// some parity, where one that never came would stall its worker.
    fn enqueue(&mut self, now: Time, sender: LinkId, content: Content, out: &mut Outbox) {
        let has_credit = content.purpose() == Purpose::Stream && self.credits.redeem(sender);
        let serial = self.counters.coming_serial();
        let Some(refused) = self.link.push(Waiting { sender, arrived: now, serial, content, has_credit })
        else {
            return;
        };
        tracing::debug!(?sender, "the link's queue is full");
        if let Content::EndOfRepair { asker, block } = refused {
            self.end_repair(asker, block, out);
        }
    }

    fn receive_from_worker(
        &mut self,
        now: Time,
        link: LinkId,
        from: Address,
        message: ToRelay,
        out: &mut Outbox,
    ) -> Result<(), Malformed> {
        match message {
            ToRelay::DiskIsBusy => self.workers.note_busy_disk(now, link),
            ToRelay::AwaitsItsTurn => self.workers.note_wait_for_its_turn(now, link),
            ToRelay::Consumed { bytes } => {
                self.workers.consumed(now, link, bytes);
                self.workers.recheck_if_cheap();
            }
            ToRelay::Ping => self.tell_worker(link, &FromRelay::Probed { number: 0 }, out),
            ToRelay::Probe { number, awaits_stream: true } => _ = self.probes.insert(link, number),
            ToRelay::Probe { number, .. } => self.tell_worker(link, &FromRelay::Probed { number }, out),
            ToRelay::Repair(request) => match self.senders.link_of(request.block.sender) {
                Some(sender) => _ = out.send(sender, &FromRelay::Repair { from, request }),
                None => self.tell_worker(link, &FromRelay::Repaired { block: request.block }, out),
            },
            ToRelay::Fetch { number, wanted } => {
                let bytes = self.sizes.as_ref().map_or(0, |sizes| wanted.estimate_bytes(sizes));
                match self.senders.open_fetch(now, link, number, bytes) {
                    Some((sender, ticket)) => {
                        _ = out.send(sender, &FromRelay::Fetch { from, ticket, wanted })
                    }
                    None => {
                        tracing::debug!(?link, senders = self.senders.len(), "turned a fetch away");
                        self.tell_worker(link, &FromRelay::Fetched { number }, out);
                    }
                }
            }
            ToRelay::Hurry { number } => {
                if let Some((sender, ticket)) = self.senders.find_fetch(link, number) {
                    out.send(sender, &FromRelay::Hurry { ticket });
                }
            }
            ToRelay::Holds { number, samples } => {
                if let Some((sender, ticket)) = self.senders.find_fetch(link, number) {
                    out.send(sender, &FromRelay::Holds { ticket, samples });
                }
            }
            _ => return Err(Malformed("message from a worker")),
        }
        Ok(())
    }

    /// Sends a worker a message of the relay's own, which counts as link bytes too.
    fn tell_worker(&mut self, link: LinkId, message: &FromRelay, out: &mut Outbox) {
        self.counters.tally().link_bytes += out.send(link, message);
    }

    fn end_repair(&mut self, asker: Address, block: BlockId, out: &mut Outbox) {
        for link in self.workers.links_at(asker) {
            self.tell_worker(link, &FromRelay::Repaired { block }, out);
        }
    }

    fn hang_up(&mut self, link: LinkId, out: &mut Outbox) {
        out.close(link);
        self.forget(link, out);
    }

    /// Forgets whoever was on a link. If that was a sender, ends all that workers were waiting for from it.
    fn forget(&mut self, link: LinkId, out: &mut Outbox) {
        let Some((incarnation, unanswered)) = self.senders.remove(link) else {
            self.workers.remove(link);
            self.probes.remove(&link);
            self.senders.forget_fetches_of(link);
            return;
        };
        tracing::debug!(?link, open_fetches = unanswered.len(), "a sender has gone");
        self.link.drop_sender(link);
        self.credits.set_offer(link, None);
        for worker in self.workers.links() {
            self.tell_worker(worker, &FromRelay::SenderGone { sender: incarnation }, out);
        }
        for fetch in unanswered {
            self.tell_worker(fetch.worker, &FromRelay::Fetched { number: fetch.number }, out);
        }
    }

    /// The master's verdict lapses with the master.
    fn intake(&self) -> Intake {
        if self.master.is_welcomed() { self.intake } else { Intake::Free }
    }

    /// Whether the stream and the fetches must wait, because workers would miss them or drop them. A slow relay also
    /// holds them until it has delivered the last, since only what has not crossed can be taken back.
    fn is_paused(&mut self, now: Time) -> bool {
        self.workers.serves_fetches = self.senders.has_open_fetches();
        let is_new = self.first_sender_at.is_some_and(|at| now < at + WAIT_FOR_WORKERS);
        (is_new && self.workers.len() < self.job_workers)
            || self.workers.is_congested(now, self.job_relays)
            || (self.intake() != Intake::Free && self.workers.is_delivering(now))
    }

    /// Delivers what has crossed the link by now, and returns when to look again, unless the link is idle.
    fn forward(&mut self, now: Time, out: &mut Outbox) -> Option<Time> {
        let mut paused = self.is_paused(now);
        while let Some(crossed) = self.link.pop_crossed(now, paused) {
            self.deliver(now, crossed, out);
            paused = paused || self.is_paused(now);
        }
        if !self.probes.is_empty() && !self.link.has_stream_waiting() {
            for (link, number) in mem::take(&mut self.probes) {
                self.tell_worker(link, &FromRelay::Probed { number }, out);
            }
        }
        self.link.next_crossing().map(|at| if paused { now + RECHECK_PAUSE_AFTER } else { at })
    }

    fn deliver(&mut self, now: Time, crossed: Waiting, out: &mut Outbox) {
        match crossed.content {
            Content::Burst { envelope, frames, link_bytes } => {
                if envelope.purpose != Purpose::Repair {
                    let sender = self.senders.get(crossed.sender).expect("only repairs outlast their sender");
                    sender.count_forwarded(frames.len() as u64);
                    sender.backlog.sent_at = now;
                }
                self.counters.count_burst(&envelope, link_bytes, crossed.serial);
                self.counters.tally().overflows += self.workers.deliver(now, &envelope.to, &frames, out);
            }
            Content::EndOfRepair { asker, block } => self.end_repair(asker, block, out),
            Content::EndOfFetch { ticket } => {
                if let Some(fetch) = self.senders.close_fetch(now, ticket) {
                    self.tell_worker(fetch.worker, &FromRelay::Fetched { number: fetch.number }, out);
                }
            }
        }
    }

    /// Calls for as much of the stream as this relay will soon pass on. Returns when to look again.
    fn grant_credits(&mut self, now: Time, out: &mut Outbox) -> Option<Time> {
        let intake = self.intake();
        let terms = match intake {
            // What waits at a lone relay has no other way to go.
            Intake::Free if self.job_relays == 1 => Terms::Window,
            Intake::Free => Terms::CreditIfLarge,
            Intake::OneByOne => Terms::Credit,
            Intake::Closed => Terms::Closed,
        };
        self.senders.tell_terms(terms, out);
        if !self.credits.has_offers() {
            return None;
        }
        let room_bytes = match intake {
            Intake::Free => self.link.room_for_credits(now),
            Intake::OneByOne => {
                u64::from(!self.link.has_stream_waiting() && !self.workers.is_delivering(now))
            }
            Intake::Closed => 0,
        };
        self.credits.grant(now, room_bytes, out);
        Some(now + RECHECK_OFFERS_AFTER)
    }

    /// Tells the master of a change in this relay's load, if there is another relay to take some. Returns when to look again.
    fn report_load(&mut self, now: Time, is_idle: bool, out: &mut Outbox) -> Option<Time> {
        if self.job_relays == 1 || !self.master.is_welcomed() {
            return None;
        }
        let uses_its_share = !is_idle && self.link.cap() != Cap::Unlimited && !self.is_paused(now);
        let lag = || self.workers.lag(now).filter(|_| !self.senders.is_empty());
        if let Some(load) = self.load.update(now, uses_its_share, lag) {
            self.master.send(&ToMaster::RelayLoad(load), out);
        }
        self.load.due_at()
    }

    /// Sends the master the counts, which are also the heartbeat, and returns when the rest is due. An idle link
    /// is reported at once, so that an epoch's figures are whole by its release.
    fn report_counts(&mut self, now: Time, is_idle: bool, out: &mut Outbox) -> Option<Time> {
        // The master at that address may be another job's by now.
        if !self.master.is_welcomed() {
            self.counters.forget_reports();
            if self.master.heartbeat_is_due(now) {
                self.master.report(now, &ToMaster::Tallies(Default::default()), out);
            }
            return None;
        }
        let is_due = self.counters.has_unreported() && (is_idle || now >= self.report_counts_at);
        if is_due || self.master.heartbeat_is_due(now) {
            self.master.report(now, &ToMaster::Tallies(self.counters.report()), out);
            self.report_counts_at = now + REPORT_COUNTS_EVERY;
        }
        self.counters.has_unreported().then_some(self.report_counts_at)
    }
}

impl Machine for Relay {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        if self.master.is(link) {
            if let Some(order) = self.master.receive(now, link, &body, out) {
                self.forward(now, out);
                self.link.settle(now);
                self.obey(order, out);
            }
            return;
        }
        let heard = message::decode_head(&body).and_then(|(message, tail)| {
            let heard = if self.senders.get(link).is_some() {
                self.receive_from_sender(now, link, message, body.slice_ref(tail), out)
            } else if let Some(address) = self.workers.address_of(link) {
                self.receive_from_worker(now, link, address, message, out)
            } else {
                self.receive_hello(now, link, message, out)
            };
            Ok(heard?)
        });
        if let Err(error) = heard {
            match error {
                DecodeError::OtherVersion(other) if self.other_version.replace(other) != Some(other) => {
                    tracing::warn!("hung up on a caller: {other}");
                }
                _ => tracing::debug!(%error, "hung up on a peer"),
            }
            self.hang_up(link, out);
        }
    }

    /// A sender's ping waits behind its bursts, so it is answered before it has come.
    fn receive_part(&mut self, now: Time, link: LinkId, _: usize, _: &mut Outbox) {
        self.master.receive_part(now, link);
        if let Some(sender) = self.senders.get(link) {
            (sender.heard_at, sender.backlog.sent_at, sender.ack_is_due) = (now, now, true);
        }
    }

    fn closed(&mut self, now: Time, link: LinkId, out: &mut Outbox) {
        if self.master.is(link) { self.master.closed(now, link) } else { self.forget(link, out) }
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        for link in self.senders.silent(now) {
            tracing::debug!(?link, "hung up on a silent sender");
            self.hang_up(link, out);
        }
        let forward_at = self.forward(now, out);
        for (worker, number) in self.senders.take_late_fetches(now) {
            tracing::debug!(?worker, number, "ended a late fetch, so that it is repeated at another sender");
            self.tell_worker(worker, &FromRelay::Fetched { number }, out);
        }
        let window_bytes = self.link.window_bytes(self.senders.len() as u64, self.job_relays);
        let grant_at = self.grant_credits(now, out);
        self.senders.send_due_acks(window_bytes, out);

        let wake = self.master.poll(now, out, || RoleInfo::Relay { address: self.address.clone() });
        let is_idle = forward_at.is_none();
        let load_at = self.report_load(now, is_idle, out);
        let counts_at = self.report_counts(now, is_idle, out);
        [forward_at, grant_at, load_at, counts_at].into_iter().flatten().fold(wake, Time::min)
    }

    fn vitals(&self, _: Time) -> Option<Vitals> {
        Some(Vitals::Follower(self.master.vitals()))
    }
}
