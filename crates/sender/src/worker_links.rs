//! Where no relay runs, every worker dials every sender and speaks to it as to a relay. This is the part of that
//! which does not depend on how the stream travels: greetings, the bounds on requests, probes and the counts.

use std::{collections::BTreeMap, mem, time::Duration};

use reshuffle_node::{
    LinkId, Time,
    fan_out::{Counters, Workers},
    machine::ms,
};
use reshuffle_wire::{
    control::{RelayAssignment, ToMaster},
    message,
    numbering::Numbering,
    relay::{Address, Caller, FromRelay, ToRelay},
};

use super::transport::{Asker, Event, FetchId};

/// How soon to look whether a paused link can go on.
pub const RECHECK_PAUSE_AFTER: Duration = ms(2);
/// The stream waits for workers that have yet to dial this sender, until none has for this long.
const WAIT_FOR_WORKERS: Duration = ms(1000);
const REPORT_COUNTS_EVERY: Duration = ms(20);
const MAX_REQUESTS_A_WORKER: usize = 8;
const MAX_WORKERS: usize = u16::MAX as usize;

pub struct WorkerLinks {
    numbering: Numbering,
    pub workers: Workers,
    pub counters: Counters,
    /// Absent until the master has given this sender its share of the cap.
    pub assignment: Option<RelayAssignment>,
    await_workers_until: Time,
    /// Each worker's latest probe, until no block of the stream is left waiting.
    probes: BTreeMap<LinkId, u64>,
    /// How many fetches and checks of labels each worker has that the sender has yet to end.
    open_requests: BTreeMap<LinkId, usize>,
    report_counts_at: Time,
}

/// What a message leaves for the transport to do.
pub enum Heard {
    /// A worker has been added, and awaits an answer. Its earlier link is to be closed.
    Hello {
        name: String,
        earlier: Option<LinkId>,
    },
    /// For the sender.
    Request(Event),
    /// To be answered now, behind all that has been sent.
    Probe(u64),
    /// To be sent at once.
    Answer(FromRelay),
    Nothing,
    /// The link is to be closed.
    Malformed,
}

impl WorkerLinks {
    pub fn new(workers: Workers) -> Self {
        Self {
            numbering: Numbering::default(),
            workers,
            counters: Counters::default(),
            assignment: None,
            await_workers_until: Time::ZERO,
            probes: BTreeMap::new(),
            open_requests: BTreeMap::new(),
            report_counts_at: Time::ZERO,
        }
    }

    /// Returns the links to hang up on.
    pub fn follow_numbering(&mut self, numbering: &Numbering) -> Vec<LinkId> {
        let last = mem::replace(&mut self.numbering, numbering.clone());
        if numbering.includes(last.id()) { Vec::new() } else { self.workers.links() }
    }

    /// Workers are about to dial: the sender has begun to listen, or a new master lists it.
    pub fn expect_workers(&mut self, now: Time) {
        self.await_workers_until = now + WAIT_FOR_WORKERS;
    }

    pub fn assign(&mut self, assignment: RelayAssignment) {
        self.counters.follow_master(assignment.serial, assignment.epoch);
        self.assignment = Some(assignment);
    }

    /// A request for repair is turned away unless there is room for it.
    pub fn receive(&mut self, now: Time, link: LinkId, body: &[u8], has_room_for_repair: bool) -> Heard {
        match (message::decode(body), self.workers.address_of(link)) {
            (Ok(ToRelay::Hello { numbering, caller: Caller::Worker { name, listed_by }, .. }), None)
                if self.numbering.admit(&numbering)
                    && self.workers.len() < MAX_WORKERS
                    && !self.workers.is_replaced(now, &name, listed_by) =>
            {
                let earlier = self.workers.link_of(&name);
                match earlier {
                    Some(earlier) => self.remove(earlier),
                    None if now < self.await_workers_until => self.expect_workers(now),
                    None => {}
                }
                self.workers.add(now, link, name.clone(), listed_by);
                Heard::Hello { name, earlier }
            }
            (Ok(ToRelay::Repair(request)), Some(_)) if !has_room_for_repair => {
                Heard::Answer(FromRelay::Repaired { block: request.block })
            }
            (Ok(message), Some(from)) => self.take(now, link, from, message),
            _ => Heard::Malformed,
        }
    }

    fn take(&mut self, now: Time, link: LinkId, from: Address, message: ToRelay) -> Heard {
        match message {
            ToRelay::Fetch { number, wanted } => {
                return match self.open_request(link, number) {
                    Some(id) => Heard::Request(Event::Fetch { id, from, wanted }),
                    None => Heard::Answer(FromRelay::Fetched { number }),
                };
            }
            ToRelay::Hurry { number } => {
                return Heard::Request(Event::Hurry(FetchId { link, ticket: number }));
            }
            ToRelay::Holds { number, samples } => {
                return Heard::Request(Event::Holds(FetchId { link, ticket: number }, samples));
            }
            ToRelay::CheckLabels { number, claims } => {
                return match self.open_request(link, number) {
                    Some(id) => Heard::Request(Event::CheckLabels { id, claims }),
                    None => Heard::Answer(FromRelay::LabelsChecked { number, verdict: None }),
                };
            }
            ToRelay::Repair(request) => {
                return Heard::Request(Event::Repair { asker: Asker { link, address: from }, request });
            }
            ToRelay::Ping => return Heard::Answer(FromRelay::Probed { number: 0 }),
            ToRelay::Probe { number, awaits_stream: true } => _ = self.probes.insert(link, number),
            ToRelay::Probe { number, .. } => return Heard::Probe(number),
            ToRelay::Consumed { bytes } => self.workers.consumed(now, link, bytes),
            ToRelay::DiskIsBusy => self.workers.note_busy_disk(now, link),
            _ => return Heard::Malformed,
        }
        Heard::Nothing
    }

    fn open_request(&mut self, link: LinkId, ticket: u64) -> Option<FetchId> {
        let open =
            Some(self.open_requests.entry(link).or_default()).filter(|it| **it < MAX_REQUESTS_A_WORKER)?;
        *open += 1;
        Some(FetchId { link, ticket })
    }

    pub fn end_request(&mut self, request: FetchId) {
        self.open_requests.entry(request.link).and_modify(|open| *open -= 1);
    }

    pub fn has(&self, link: LinkId) -> bool {
        self.workers.address_of(link).is_some()
    }

    pub fn remove(&mut self, link: LinkId) {
        self.workers.remove(link);
        self.probes.remove(&link);
        self.open_requests.remove(&link);
    }

    /// Whether workers that are likely to dial soon would miss the stream.
    pub fn awaits_workers(&self, now: Time) -> bool {
        let is_short = |assignment: RelayAssignment| self.workers.len() < assignment.workers as usize;
        now < self.await_workers_until && self.assignment.is_some_and(is_short)
    }

    /// Whether there is no share of the cap yet, or workers at large are behind. They count as that so many times
    /// `sooner` than at a relay.
    pub fn must_pause(&mut self, now: Time, sooner: u64) -> bool {
        self.assignment.is_none_or(|it| self.workers.is_congested(now, sooner * u64::from(it.relays.max(1))))
    }

    pub fn has_probes(&self) -> bool {
        !self.probes.is_empty()
    }

    /// The probes to answer, once no block of the stream is left waiting.
    pub fn take_probes(&mut self) -> BTreeMap<LinkId, u64> {
        mem::take(&mut self.probes)
    }

    pub fn report_at(&self) -> Option<Time> {
        self.counters.has_unreported().then_some(self.report_counts_at)
    }

    /// An idle link is reported at once, so that an epoch's figures are whole by its release.
    pub fn take_report(&mut self, now: Time, is_idle: bool) -> Option<ToMaster> {
        self.report_at().filter(|&at| is_idle || now >= at)?;
        self.report_counts_at = now + REPORT_COUNTS_EVERY;
        Some(ToMaster::SenderTallies(self.counters.report()))
    }
}
