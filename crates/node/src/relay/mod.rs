//! The relay stands for the shared link and the broadcast fabric behind it. It paces bursts to the cap,
//! charges each once, and copies it to its receivers. It keeps nothing that matters if it dies.

mod audience;
mod loss;
#[cfg(test)]
mod tests;
mod wire;

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use reshuffle_plan::JobId;
use reshuffle_wire::{
    control::{Charge, Order, Role, ToMaster},
    frame::{BlockId, Incarnation},
    message::{self, DecodeError, Malformed},
    relay::{Address, Caller, Envelope, FromRelay, MAX_UNCONFIRMED_BYTES, Purpose, ToRelay, Wanted},
    version::OtherVersion,
};

use self::{
    audience::Audience,
    wire::{Cargo, Parcel, Wire},
};
use crate::{Identity, LinkId, Machine, Memory, Outbox, Time, Vitals, machine::ms, master_link::MasterLink};

/// Senders ping twice a second, so one this quiet is paused or cut off.
const SENDER_GONE_AFTER: Duration = ms(3000);
const MAX_FETCHES_A_WORKER: usize = 8;
/// How long a relay that has just appeared holds the stream for workers that have yet to find it.
const GATHER_FOR: Duration = ms(1000);
const TALLY_EVERY: Duration = ms(20);
const COMPLAIN_EVERY: Duration = ms(50);

pub struct RelayConfig {
    pub identity: Identity,
    pub masters: Vec<String>,
    /// Where senders and workers can reach this relay.
    pub address: String,
    pub memory: Memory,
}

pub struct Relay {
    master: MasterLink,
    address: String,
    job: Option<JobId>,
    senders: BTreeMap<LinkId, Feeder>,
    audience: Audience,
    wire: Wire,
    /// By ticket.
    fetches: BTreeMap<u64, Fetch>,
    tickets: u64,
    /// Each worker's latest probe, until no burst of the stream is left waiting.
    probes: BTreeMap<LinkId, u64>,
    expected_workers: usize,
    /// Counts from the first sender's hello.
    gather_until: Option<Time>,
    tally_at: Time,
    complain_at: Time,
    /// The last that was logged, since such a caller keeps calling.
    other_version: Option<OtherVersion>,
}

struct Feeder {
    incarnation: Incarnation,
    heard_at: Time,
    received_bytes: u64,
    forwarded_bytes: u64,
    ack_is_due: bool,
}

struct Fetch {
    worker: LinkId,
    number: u64,
    sender: LinkId,
}

impl Feeder {
    fn new(incarnation: Incarnation, now: Time) -> Self {
        Self { incarnation, heard_at: now, received_bytes: 0, forwarded_bytes: 0, ack_is_due: true }
    }
}

impl Relay {
    pub fn new(config: RelayConfig) -> Self {
        Self {
            audience: Audience::new(config.identity.incarnation.into(), config.memory),
            master: MasterLink::new(config.identity, config.masters, 0),
            address: config.address,
            job: None,
            senders: BTreeMap::new(),
            wire: Wire::default(),
            fetches: BTreeMap::new(),
            tickets: 0,
            probes: BTreeMap::new(),
            expected_workers: 0,
            gather_until: None,
            tally_at: Time::ZERO,
            complain_at: Time::ZERO,
            other_version: None,
        }
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Welcome { spec, link } => {
                self.job = Some(spec.id());
                self.audience.set_loss(link.loss);
            }
            Order::Charge(Charge { bits_per_second, serial, epoch, workers, relays }) => {
                // Later windows go with the next answer. A sender that is told something all the time never
                // pings, and if it is idle it would be taken for dead.
                if !self.wire.knows_its_cap() {
                    self.senders.values_mut().for_each(|feeder| feeder.ack_is_due = true);
                }
                self.wire.charge(bits_per_second, serial);
                epoch.into_iter().for_each(|epoch| self.wire.work_towards(serial, epoch));
                self.expected_workers = workers as usize;
                self.audience.share_with(relays);
            }
            _ => {}
        }
    }

    fn hear_stranger(
        &mut self,
        now: Time,
        link: LinkId,
        hello: ToRelay,
        out: &mut Outbox,
    ) -> Result<(), Malformed> {
        match hello {
            ToRelay::Hello { job, caller: Caller::Sender { incarnation }, .. } if Some(job) == self.job => {
                self.gather_until.get_or_insert(now + GATHER_FOR);
                self.senders.insert(link, Feeder::new(incarnation, now));
            }
            ToRelay::Hello { job, caller: Caller::Worker { name }, .. } if Some(job) == self.job => {
                if let Some(old) = self.audience.link_of(&name) {
                    self.hang_up(old, out);
                }
                self.audience.attach(now, link, name);
                self.tell_worker(link, &FromRelay::Probed { number: 0 }, out);
            }
            _ => return Err(Malformed("hello")),
        }
        Ok(())
    }

    fn hear_sender(
        &mut self,
        now: Time,
        link: LinkId,
        message: ToRelay,
        tail: Bytes,
        out: &mut Outbox,
    ) -> Result<(), Malformed> {
        let Some(feeder) = self.senders.get_mut(&link) else { return Ok(()) };
        feeder.heard_at = now;
        let cargo = match message {
            ToRelay::Ping => {
                feeder.ack_is_due = true;
                return Ok(());
            }
            ToRelay::Withdraw => {
                // This may overtake the sender's fetches, but never confirms a burst that comes after it.
                feeder.forwarded_bytes += self.wire.withdraw_stream(link);
                feeder.ack_is_due = true;
                return Ok(());
            }
            ToRelay::Towards { serial } => {
                self.wire.foresee(serial);
                return Ok(());
            }
            ToRelay::Fetched { ticket } => Cargo::Fetched { ticket },
            ToRelay::Repaired { asker, block } => Cargo::Repaired { asker, block },
            ToRelay::Burst(envelope) => {
                if envelope.purpose != Purpose::Repair {
                    if feeder.received_bytes - feeder.forwarded_bytes > MAX_UNCONFIRMED_BYTES {
                        return Err(Malformed("burst beyond the window"));
                    }
                    feeder.received_bytes += tail.len() as u64;
                }
                Cargo::burst(envelope, tail)?
            }
            _ => return Err(Malformed("message from a sender")),
        };
        // An answer that is early costs some parity, where one that never came would stall its worker.
        if let Some(Cargo::Repaired { asker, block }) =
            self.wire.load(Parcel { sender: link, arrived: now, cargo })
        {
            self.tell_repaired(asker, block, out);
        }
        Ok(())
    }

    fn hear_worker(
        &mut self,
        now: Time,
        link: LinkId,
        from: Address,
        message: ToRelay,
        out: &mut Outbox,
    ) -> Result<(), Malformed> {
        match message {
            ToRelay::Consumed { bytes } => self.audience.consumed(now, link, bytes),
            ToRelay::Ping => self.tell_worker(link, &FromRelay::Probed { number: 0 }, out),
            ToRelay::Probe { number } => _ = self.probes.insert(link, number),
            ToRelay::Repair(request) => {
                let origin =
                    self.senders.iter().find(|(_, feeder)| feeder.incarnation == request.block.sender);
                match origin {
                    Some((&sender, _)) => _ = out.send(sender, &FromRelay::Repair { from, request }),
                    None => self.tell_worker(link, &FromRelay::Repaired { block: request.block }, out),
                }
            }
            ToRelay::Fetch { number, wanted } => self.pass_on_fetch(link, from, number, wanted, out),
            _ => return Err(Malformed("message from a worker")),
        }
        Ok(())
    }

    fn pass_on_fetch(
        &mut self,
        worker: LinkId,
        from: Address,
        number: u64,
        wanted: Wanted,
        out: &mut Outbox,
    ) {
        self.tickets += 1;
        let open = self.fetches.values().filter(|fetch| fetch.worker == worker).count();
        match self.senders.keys().nth(self.tickets as usize % self.senders.len().max(1)) {
            Some(&sender) if open < MAX_FETCHES_A_WORKER => {
                self.fetches.insert(self.tickets, Fetch { worker, number, sender });
                out.send(sender, &FromRelay::Fetch { from, ticket: self.tickets, wanted });
            }
            _ => self.tell_worker(worker, &FromRelay::Fetched { number }, out),
        }
    }

    fn tell_worker(&mut self, link: LinkId, message: &FromRelay, out: &mut Outbox) {
        self.wire.tally().link_bytes += out.send(link, message);
    }

    fn tell_repaired(&mut self, asker: Address, block: BlockId, out: &mut Outbox) {
        for link in self.audience.links_at(asker) {
            self.tell_worker(link, &FromRelay::Repaired { block }, out);
        }
    }

    fn hang_up(&mut self, link: LinkId, out: &mut Outbox) {
        out.close(link);
        self.forget(link, out);
    }

    fn forget(&mut self, link: LinkId, out: &mut Outbox) {
        self.audience.detach(link);
        self.probes.remove(&link);
        if let Some(feeder) = self.senders.remove(&link) {
            self.wire.unload(link);
            for worker in self.audience.links() {
                self.tell_worker(worker, &FromRelay::SenderGone { sender: feeder.incarnation }, out);
            }
        }
        let ended = self.fetches.extract_if(.., |_, fetch| fetch.sender == link || fetch.worker == link);
        for (_, fetch) in ended.filter(|(_, fetch)| fetch.sender == link).collect::<Vec<_>>() {
            self.tell_worker(fetch.worker, &FromRelay::Fetched { number: fetch.number }, out);
        }
    }

    /// Delivers what has crossed the link by now, and returns when the next parcel will have.
    fn forward(&mut self, now: Time, out: &mut Outbox) -> Option<Time> {
        let gathering =
            self.gather_until.is_some_and(|until| now < until) && self.audience.len() < self.expected_workers;
        let mut held = gathering || self.audience.is_swamped(now);
        while let Some(Parcel { sender, cargo, .. }) = self.wire.take_crossed(now, held) {
            match cargo {
                Cargo::Burst { envelope: Envelope { to, purpose, .. }, message, .. } => {
                    if let Some(feeder) = self.senders.get_mut(&sender).filter(|_| purpose != Purpose::Repair)
                    {
                        feeder.forwarded_bytes += message.len() as u64;
                        feeder.ack_is_due = true;
                    }
                    self.wire.tally().overflows += self.audience.deliver(now, &to, &message, out);
                    held = held || self.audience.is_swamped(now);
                }
                Cargo::Repaired { asker, block } => self.tell_repaired(asker, block, out),
                Cargo::Fetched { ticket } => {
                    if let Some(Fetch { worker, number, .. }) = self.fetches.remove(&ticket) {
                        self.tell_worker(worker, &FromRelay::Fetched { number }, out);
                    }
                }
            }
        }
        if !self.probes.is_empty() && !self.wire.has_stream_waiting() {
            for (link, number) in std::mem::take(&mut self.probes) {
                self.tell_worker(link, &FromRelay::Probed { number }, out);
            }
        }
        self.wire.next_crossing().map(|at| if held { now + ms(2) } else { at })
    }
}

impl Machine for Relay {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        if self.master.is(link) {
            if let Some(order) = self.master.receive(now, link, &body, out) {
                self.obey(order);
            }
            return;
        }
        let heard = message::decode_head(&body).and_then(|(message, tail)| {
            let heard = if self.senders.contains_key(&link) {
                self.hear_sender(now, link, message, body.slice_ref(tail), out)
            } else if let Some(address) = self.audience.address_of(link) {
                self.hear_worker(now, link, address, message, out)
            } else {
                self.hear_stranger(now, link, message, out)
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

    fn closed(&mut self, now: Time, link: LinkId, out: &mut Outbox) {
        if self.master.is(link) { self.master.closed(now, link) } else { self.forget(link, out) }
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        let gone = self.senders.iter().filter(|(_, feeder)| now >= feeder.heard_at + SENDER_GONE_AFTER);
        for link in gone.map(|(&link, _)| link).collect::<Vec<_>>() {
            self.hang_up(link, out);
        }
        let next_crossing = self.forward(now, out);
        let window_bytes = self.wire.window_bytes(self.senders.len() as u64, self.audience.relays());
        for (&link, feeder) in &mut self.senders {
            if std::mem::take(&mut feeder.ack_is_due) {
                out.send(link, &FromRelay::Forwarded { bytes: feeder.forwarded_bytes, window_bytes });
            }
        }

        let mut wake = self.master.poll(now, out, || Role::Relay { address: self.address.clone() });
        if self.senders.is_empty() || (next_crossing.is_some() && self.audience.is_swamped(now)) {
            if now >= self.complain_at {
                self.master.send(&ToMaster::Hindered, out);
                self.complain_at = now + COMPLAIN_EVERY;
            }
            wake = wake.min(self.complain_at);
        }
        // An idle link is tallied at once, so that an epoch's figures are whole by its release.
        let tally_is_due = self.wire.has_news() && (now >= self.tally_at || next_crossing.is_none());
        if tally_is_due || self.master.heartbeat_is_due(now) {
            self.master.report(now, &ToMaster::Tallies(self.wire.take_tallies()), out);
            self.tally_at = now + TALLY_EVERY;
        }
        if self.wire.has_news() {
            wake = wake.min(self.tally_at);
        }
        next_crossing.map_or(wake, |at| at.min(wake))
    }

    fn vitals(&self, _: Time) -> Option<Vitals> {
        Some(Vitals::Follower(self.master.vitals()))
    }
}
