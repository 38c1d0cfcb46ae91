//! A master's state machine, joined to what runs beside it: the indexing, the forecast, the keeping of
//! changes, the looks for takedowns and etcd's lease.

use std::time::{Duration, Instant};

use bytes::Bytes;
use reshuffle_master::Master;
use reshuffle_node::{Action, Exit, LinkId, Machine, Outbox, Time, Vitals};
use reshuffle_program::advice::Advice;
use reshuffle_shell::ledger::etcd::{LeaderLease, Renewal};
use reshuffle_wire::{
    cadence::Cadence,
    control::{FromMaster, Order, Term, ToMaster},
    message,
};

use super::{change_keeper::ChangeKeeper, founding::Indexer, takedown_looks::TakedownLooks};

const ADVISE_EVERY: Duration = Duration::from_millis(200);
const LOOK_AT_THREADS_EVERY: Duration = Duration::from_millis(10);

pub struct Running<'a> {
    master: Master,
    indexer: &'a mut Indexer,
    advice: &'a mut Advice,
    keeper: ChangeKeeper,
    looks: TakedownLooks,
    lease: Option<&'a LeaderLease>,
    /// From then on a corpus that cannot be indexed is an error, unless a record has been found.
    needs_corpus_at: Option<Instant>,
    advise_at: Time,
}

impl<'a> Running<'a> {
    pub fn new(
        master: Master,
        indexer: &'a mut Indexer,
        advice: &'a mut Advice,
        keeper: ChangeKeeper,
        looks: TakedownLooks,
        lease: Option<&'a LeaderLease>,
        needs_corpus_at: Option<Instant>,
    ) -> Self {
        Self { master, indexer, advice, keeper, looks, lease, needs_corpus_at, advise_at: Time::ZERO }
    }

    /// Returns whether the master may go on. A claim that it relays is then no older than the lease's last renewal.
    fn check_the_lease(&mut self, out: &mut Outbox) -> bool {
        let Some(lease) = self.lease else { return true };
        match lease.check() {
            Ok(Some(Renewal { claim })) => self.master.relay_claim(claim),
            Ok(None) => {}
            Err(cause) => {
                out.actions.push(Action::Exit(Exit::Deposed(cause)));
                return false;
            }
        }
        true
    }

    fn lacks_settings(&self) -> bool {
        self.master.spec().is_none() || self.master.needs_settings()
    }

    fn supply_settings(&mut self, out: &mut Outbox) {
        let now = Instant::now();
        if self.master.needs_settings() {
            self.needs_corpus_at = Some(self.needs_corpus_at.map_or(now, |at| at.min(now)));
        }
        let needed_since = self.needs_corpus_at.filter(|&at| at <= now);
        match self.indexer.poll(needed_since) {
            Ok(Some((spec, None))) => self.master.offer_settings(spec),
            Ok(Some((spec, Some(objection)))) => {
                self.master.recognize_by(spec.corpus);
                if needed_since.is_some() && self.lacks_settings() {
                    out.fail(objection);
                }
            }
            Ok(None) => {}
            Err(line) => out.fail(line),
        }
    }
}

impl Machine for Running<'_> {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        if !self.check_the_lease(out) {
            return;
        }
        match self.indexer.failure() {
            Some(line)
                if self.master.spec().is_none() && matches!(message::decode(&body), Ok(ToMaster::Init)) =>
            {
                let order = Order::Refused(format!("the master cannot found the job: {line}"));
                out.send(link, &FromMaster { term: Term(0), order });
            }
            _ => self.master.receive(now, link, body, out),
        }
    }

    fn closed(&mut self, now: Time, link: LinkId, out: &mut Outbox) {
        self.master.closed(now, link, out);
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        if !self.check_the_lease(out) {
            return now;
        }
        let mut poll_at = Time::MAX;
        if self.lacks_settings() {
            self.supply_settings(out);
            poll_at = now + LOOK_AT_THREADS_EVERY;
        }
        self.looks.deliver(now, &mut self.master);
        self.keeper.epochs.deliver(&mut self.master);
        poll_at = poll_at.min(self.master.poll(now, out));
        self.looks.begin_if_due(now, &mut self.master);
        if self.keeper.follow(now, &mut self.master, out) {
            poll_at = poll_at.min(now + LOOK_AT_THREADS_EVERY);
        }
        if let Some(lease) = self.lease {
            lease.renew_soon(self.master.should_yield(now));
        }
        if now >= self.advise_at {
            self.advise_at = now + ADVISE_EVERY;
            if let Some((spec, (members, disks))) = self.master.spec().zip(self.master.member_disks()) {
                // To collect the disks takes a pass over all workers.
                self.advise_at = now + Cadence::from(members.count()).repeat_every();
                self.advice.update(spec, members, disks, self.master.senders_mtu());
            }
        }
        poll_at.min(self.advise_at)
    }

    fn vitals(&self, now: Time) -> Option<Vitals> {
        self.master.vitals(now)
    }
}
