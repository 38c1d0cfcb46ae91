//! Copying the coming slice from its last owners, under `--transport peers`. Whatever they do not give is left to
//! `fetch`, which hands it back for a refill before it turns to a sender. So each peer is asked for a sample only once.
//!
//! | module | knows |
//! |---|---|
//! | `directory` | where the other workers are, and which are silent or were given up |
//! | `owner` | what each last owner has yet to give, and how long to wait for it |
//! | `refill` | which other peers to ask for a sample that the exchange will not bring |
//! | `speeds` | which owners are so much slower than most that senders should help |
//! | `visit` | one connection |
//! | `opened` | how to parse and hash an owner's message, on any thread |
//! | `quarantine` | what has come, until a sender has checked its labels |
//! | this one | whom to visit next, and how much to ask for at once |

mod directory;
mod opened;
mod owner;
mod quarantine;
mod refill;
mod speeds;
#[cfg(test)]
mod tests;
mod visit;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use reshuffle_marks::mark;
use reshuffle_node::{Action, LinkId, Outbox, Suspect, Time, machine::ms, pacer::Pacer};
use reshuffle_plan::{SampleId, SizeProfile};
use reshuffle_wire::{
    access::Role,
    control::LinkSettings,
    numbering::NumberingId,
    peer::{MAX_CALLERS, MAX_OPEN_REQUESTS, MAX_REQUEST_BYTES, ToPeer},
};
use rustc_hash::FxHashSet;

pub use self::opened::Opened;
use self::{
    directory::Directory,
    owner::{Owner, Part},
    quarantine::{Answer, Gathering, Quarantine},
    refill::Refill,
    speeds::Speeds,
    visit::{Heard, Visit},
};
use super::{Transport, upstream::Upstream};
use crate::{
    cache::{Mark, SampleCache},
    tasks::{ExchangePlan, HoldersTask, Source},
};

/// So many owners are copied from at once.
const OWNERS_AT_ONCE: usize = 4;
/// With those that only wait for a receipt, or that lag.
const MOST_VISITS: usize = MAX_CALLERS / 2;
/// So many of the owners that the master does not hear are tried, in case only the master is cut off from them.
const SILENT_OWNERS_AT_ONCE: usize = 4;
/// To follow the master's word on them takes a pass over all owners.
const FOLLOW_SILENCES_EVERY: Duration = ms(100);
/// What may be on its way from the owners that keep up.
const WINDOW_BYTES: u64 = 16 << 20;
/// Two requests at once keep an owner busy, unless it is so fast that its reads and ours take as long as the network.
const USUAL_DEPTH: usize = 2;
const FAST_BYTES_PER_SECOND: f64 = 1e8;
/// Under a cap, a request is no longer than this, so that the cap holds over short spans too.
const REQUEST_TAKES: Duration = ms(20);
/// An owner keeps up if each answer takes no longer than this, plus its bytes at that rate.
const ANSWER_MAY_TAKE: Duration = ms(200);
const LEAST_BYTES_PER_SECOND: u64 = 512 << 10;
/// A worker with room for less than one such part of a slice is cramped. With a spare of 0.1, some worker never is.
const CRAMPED_SLICE_PARTS: u64 = 32;
/// About what a sample's label adds to it.
const LABEL_BYTES: u64 = 128;
/// A longer gap between two polls was our own pause, and not an owner's.
const LONGEST_TURN: Duration = ms(500);

#[derive(Default)]
pub struct PeerTransport {
    directory: Directory,
    pacer: Pacer,
    exchange: Option<Exchange>,
    /// The workers whose address has changed since the last poll.
    moved: Vec<String>,
    is_finding_holders: bool,
    /// The samples whose refill is over, whatever it has brought, until the fetcher takes them back.
    pub returned: Vec<SampleId>,
    /// The messages of blocks that peers have sent since this was last reset.
    pub received_bytes: u64,
    /// The serial of the release that they counted towards before, and what they came to.
    pub last_received_bytes: Option<(u64, u64)>,
}

struct Exchange {
    run: NumberingId,
    plan: Arc<ExchangePlan>,
    /// The owners that are not being visited, in their order.
    waiting: VecDeque<Owner>,
    /// The round that goes first.
    first_round: usize,
    visits: BTreeMap<LinkId, Visit>,
    speeds: Speeds,
    quarantine: Quarantine,
    refill: Option<Refill>,
    /// What its owners have had no room to keep.
    lacked: FxHashSet<SampleId>,
    /// The owners that were given up for their lag since the last poll.
    given_up: Vec<String>,
    /// An owner's silence counts from then at the earliest.
    planned_at: Time,
    follow_silences_at: Time,
    /// Blocks before this came under an earlier plan, and take room that nobody has counted.
    begun_at: Mark,
    /// As of the last poll.
    lacks_room: bool,
    polled_at: Time,
}

impl PeerTransport {
    pub fn learn_addresses(&mut self, addresses: Vec<(String, String)>) {
        for (name, address) in addresses {
            if self.directory.set_address(&name, address) {
                self.moved.extend(self.exchange.is_some().then_some(name));
            }
        }
    }

    pub fn learn_silences(&mut self, now: Time, silences: Vec<(String, Duration)>) {
        for (name, lasts) in silences {
            self.directory.note_silent(name, now.saturating_sub(lasts));
        }
    }

    /// Turns to the exchange that the cache is planned for, if that has changed.
    pub fn follow(
        &mut self,
        now: Time,
        run: NumberingId,
        plan: Option<&Arc<ExchangePlan>>,
        cache: &mut SampleCache,
        out: &mut Outbox,
    ) {
        let is_outdated =
            |exchange: &mut Exchange| plan.is_none_or(|plan| !Arc::ptr_eq(plan, &exchange.plan));
        if let Some(old) = self.exchange.take_if(is_outdated) {
            old.visits.into_keys().for_each(|link| out.close(link));
            self.returned.extend(old.refill.into_iter().flat_map(Refill::into_open_samples));
        }
        if let (None, Some(plan)) = (&self.exchange, plan) {
            let exchange = self.exchange.insert(Exchange::new(now, run, plan.clone(), cache));
            for owner in exchange.waiting.iter_mut().filter(|_| cache.plan().has_rounds()) {
                if let Some(ago) = self.directory.given_up_ago(now, &owner.name) {
                    owner.recall_giving_up(ago);
                }
            }
        }
    }

    /// Trainers wait for a sample of this round.
    pub fn go_on_from(&mut self, round: usize) {
        if let Some(exchange) = &mut self.exchange {
            exchange.first_round = round;
        }
    }

    /// Whether it must come from a sender though no peer has failed.
    pub fn is_unkept(&self, sample: SampleId) -> bool {
        self.exchange
            .as_ref()
            .is_some_and(|it| it.lacked.contains(&sample) || it.plan.unkept.binary_search(&sample).is_ok())
    }

    /// Whether other peers have yet to be asked for this sample, and may hold it.
    pub fn would_refill(&self, sample: SampleId) -> bool {
        self.refill().is_some_and(|refill| refill.would_take(sample))
    }

    /// Whether few enough samples wait for their holders to be found.
    pub fn can_begin_refill(&self) -> bool {
        self.refill().is_none_or(Refill::can_take_more)
    }

    /// Takes a sample that it [would refill](Self::would_refill), and later lists it as [`Self::returned`].
    pub fn begin_refill(&mut self, sample: SampleId, room_bytes: u64) {
        if let Some(refill) = self.refill_mut() {
            refill.take(sample, room_bytes);
        }
    }

    /// The room that is promised to refills.
    pub fn refilling_bytes(&self) -> u64 {
        self.refill().map_or(0, |refill| refill.room_bytes)
    }

    pub fn next_task(&mut self) -> Option<HoldersTask> {
        let task = if self.is_finding_holders { None } else { self.refill_mut()?.next_task() }?;
        self.is_finding_holders = true;
        Some(task)
    }

    pub fn finish_task(&mut self, task: HoldersTask) {
        self.is_finding_holders = false;
        if let Some(refill) = self.refill_mut() {
            refill.finish_task(task);
        }
    }

    fn refill(&self) -> Option<&Refill> {
        self.exchange.as_ref()?.refill.as_ref()
    }

    fn refill_mut(&mut self) -> Option<&mut Refill> {
        self.exchange.as_mut()?.refill.as_mut()
    }

    pub fn is_exchanging(&self) -> bool {
        self.exchange.is_some()
    }

    /// Leaves to the senders the last samples of a slow owner, about so many `bytes`. The owner goes on from the first,
    /// so each side gives what it can, and senders that are slower still get little to do.
    pub fn take_from_a_slow_owner(
        &mut self,
        bytes: u64,
        cache: &mut SampleCache,
        out: &mut Outbox,
    ) -> Vec<SampleId> {
        let Some(Exchange { visits, speeds, waiting, .. }) = &mut self.exchange else { return Vec::new() };
        let mut is_slow = |visit: &Visit| {
            visit.is_known_slow() || speeds.is_slow(&visit.owner.name, visit.owed_bytes(cache))
        };
        let mut owners = visits.values_mut().filter(|it| !it.owner.is_holder);
        if let Some(visit) = owners.find(|it| it.owner.has_unbegun_samples() && is_slow(it)) {
            visit.complain(out);
            return visit.owner.give_up_last(bytes, cache);
        }
        // Its last answers can take seconds too. It gets their waivers in another visit.
        let is_late = |_: &_, it: &mut Visit| {
            !it.owner.is_holder
                && it.awaits_its_last_samples()
                && speeds.of(&it.owner.name).trickles()
                && speeds.is_slow(&it.owner.name, it.owed_bytes(cache))
        };
        let last = visits.extract_if(.., is_late).next();
        let Some((link, mut visit)) = last else { return Vec::new() };
        visit.complain(out);
        out.close(link);
        let (mut owner, mut samples) = (visit.end(), Vec::new());
        while owner.has_unbegun_samples() {
            samples.extend(owner.give_up_last(u64::MAX, cache));
        }
        waiting.push_front(owner);
        samples
    }

    /// The room that is promised to what has been asked for and is not yet written.
    pub fn reserved_bytes(&self) -> u64 {
        self.exchange.as_ref().map_or(0, Exchange::reserved_bytes)
    }

    /// Whether nothing is under way here that could bring the slice or another worker any further.
    pub fn is_idle(&self) -> bool {
        self.exchange.as_ref().is_none_or(|exchange| {
            let is_idle = |visit: &Visit| !visit.awaits_owner() && !visit.owner.is_owed_word();
            exchange.refill.as_ref().is_none_or(Refill::is_idle)
                && exchange.quarantine.is_empty()
                && exchange.visits.values().all(is_idle)
        })
    }

    /// The one peer that has samples left to give, if all the others have given theirs.
    pub fn last_awaited_owner(&self) -> Option<&String> {
        let exchange = self.exchange.as_ref()?;
        let visited =
            exchange.visits.values().filter(|it| it.awaits_owner() || it.owner.has_unbegun_samples());
        let waiting = exchange.waiting.iter().filter(|owner| owner.has_unbegun_samples());
        let mut names = visited.map(|visit| &visit.owner).chain(waiting).map(|owner| &owner.name);
        names.next().filter(|first| names.all(|name| name == *first))
    }

    pub fn lacks_room(&self) -> bool {
        self.exchange.as_ref().is_some_and(|exchange| exchange.lacks_room)
    }

    /// Whether the free room, with what fetches and copies take and what receipts will free elsewhere, is next to none.
    pub fn is_cramped(&self, fetching_bytes: u64, cache: &SampleCache) -> bool {
        let Some(exchange) = &self.exchange else { return false };
        let owners = exchange.visits.values().map(|visit| &visit.owner).chain(&exchange.waiting);
        let receipts = owners.flat_map(|owner| &owner.receipts).map(|receipt| receipt.bytes);
        let moving_bytes =
            receipts.chain([exchange.reserved_bytes()]).fold(fetching_bytes, u64::saturating_add);
        let least_bytes = exchange.plan.in_slices(cache.sizes().bytes())
            / exchange.plan.workers.max(1) as u64
            / CRAMPED_SLICE_PARTS;
        moving_bytes < least_bytes && !cache.plan().has_room_to_spare(least_bytes)
    }

    /// `fetching_bytes` is the room that fetches have been promised. Returns when to be polled again, if nothing
    /// happens before.
    pub fn poll(
        &mut self,
        now: Time,
        fetching_bytes: u64,
        cache: &mut SampleCache,
        senders: &mut Upstream,
        out: &mut Outbox,
    ) -> Option<Time> {
        let exchange = self.exchange.as_mut()?;
        exchange.quarantine.release(now, cache, senders);
        exchange.redial(&mem::take(&mut self.moved), out);
        if now >= exchange.follow_silences_at {
            exchange.follow_silences(now, &self.directory, cache, out);
        }
        exchange.end_visits(now, &self.pacer, cache, out);
        exchange.line_up_holders(now, &self.directory, cache, &mut self.returned);
        exchange.clear_the_holders_lines(fetching_bytes, cache);
        exchange.lacks_room = false;
        if cache.pipeline.has_written(exchange.begun_at) {
            exchange.ask(now, fetching_bytes, &mut self.pacer, cache, out);
        }
        exchange.begin_visits(now, fetching_bytes, &self.directory, cache, out);
        for name in exchange.given_up.drain(..) {
            // Its port may drop only the large packets that it sends, which it cannot notice.
            let address =
                self.directory.address(&name).filter(|_| self.directory.silent_since(&name).is_none());
            let suspect = address.map(|address| Suspect { address: address.clone(), peer: Role::Worker });
            out.actions.extend(suspect.map(Action::UseSmallPacketsWith));
            self.directory.note_given_up(now, name);
        }
        if exchange.owners_wait_for_a_sync(fetching_bytes, cache) {
            cache.pipeline.sync_soon();
        }
        let ask_at = exchange.quarantine.ask(now, exchange.gathering(), senders, out);
        // A holder that was given up without a visit has left samples for the next.
        let has_more = exchange.refill.as_ref().is_some_and(Refill::has_samples_to_pass_on);
        let visits_at = exchange.waiting.iter().map(|owner| owner.visit_at);
        let due_at = visits_at.chain([self.pacer.free_at()]).chain(ask_at).filter(|&at| at > now).min();
        has_more.then_some(now).or(due_at)
    }
}

impl Transport for PeerTransport {
    fn welcomed(&mut self, _: Time, settings: &LinkSettings, _: &str, _: &mut Outbox) {
        self.directory.forget_silences();
        if let Some(settings) = settings.peers {
            self.pacer.bits_per_second = settings.bits_per_second;
        }
    }

    fn has(&self, link: LinkId) -> bool {
        self.exchange.as_ref().is_some_and(|exchange| exchange.visits.contains_key(&link))
    }

    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, cache: &mut SampleCache, out: &mut Outbox) {
        self.receive_opened(now, link, Opened::new(&body), cache, out);
    }

    fn receive_part(&mut self, _: Time, link: LinkId, bytes: usize, _: &mut Outbox) {
        let Some(Exchange { visits, speeds, plan, .. }) = &mut self.exchange else { return };
        let Some(visit) = visits.get_mut(&link) else { return };
        speeds.count_part(&visit.owner.name, bytes as u64);
        let new_bytes = visit.count_part(bytes as u64);
        if new_bytes > 0 {
            visit.owner.lag = visit.owner.lag.saturating_sub(time_for(new_bytes, plan, &self.pacer));
            self.directory.note_heard(&visit.owner.name);
        }
    }

    fn closed(&mut self, now: Time, link: LinkId) {
        let Some(exchange) = &mut self.exchange else { return };
        let Some(mut visit) = exchange.visits.remove(&link) else { return };
        if !visit.has_idled(now) {
            visit.owner.put_off(now);
        }
        exchange.waiting.push_back(visit.end());
    }
}

impl PeerTransport {
    /// As [`Transport::receive`].
    pub fn receive_opened(
        &mut self,
        now: Time,
        link: LinkId,
        opened: Opened,
        cache: &mut SampleCache,
        out: &mut Outbox,
    ) {
        let Some(exchange) = &mut self.exchange else { return };
        let Some(visit) = exchange.visits.get_mut(&link) else { return };
        self.directory.note_heard(&visit.owner.name);
        match visit.receive(now, opened, exchange.quarantine.next_number(), cache) {
            Ok(Heard::Welcome { callers, percent_held }) => {
                exchange.speeds.of(&visit.owner.name).callers = callers;
                let is_behind = |theirs| exchange.speeds.is_far_behind(theirs, cache.percent_held());
                if !visit.owner.is_holder
                    && self.pacer.bits_per_second.is_none()
                    && percent_held.is_some_and(is_behind)
                {
                    visit.spare_the_owner();
                }
            }
            Ok(Heard::AtItsCap) => {
                exchange.speeds.of(&visit.owner.name).judge_afresh();
                if self.pacer.bits_per_second.is_some() {
                    visit.owner.wait_our_turn(time_for_a_slice(cache.sizes(), &exchange.plan, &self.pacer));
                }
            }
            Ok(Heard::Busy) => {
                out.close(link);
                let mut owner = exchange.visits.remove(&link).expect("it has just spoken").end();
                owner.put_off(now);
                owner.wait_our_turn(time_for_a_slice(cache.sizes(), &exchange.plan, &self.pacer));
                exchange.waiting.push_back(owner);
            }
            Ok(Heard::Answer(mut answer)) => {
                self.received_bytes += answer.message_bytes;
                self.pacer.correct(now, answer.asked_bytes, answer.message_bytes);
                let new_bytes = visit.count_answer(answer.block_bytes);
                let due = ANSWER_MAY_TAKE + time_for(new_bytes, &exchange.plan, &self.pacer);
                visit.owner.lag = visit.owner.lag.saturating_sub(due);
                exchange.speeds.count_answer(&visit.owner.name, answer.block_bytes);
                let is_holder = visit.owner.is_holder;
                if let Some(refill) = exchange.refill.as_mut().filter(|_| is_holder) {
                    let samples = visit.owner.receipts.drain(..).flat_map(|it| it.samples).collect();
                    refill.note_answer(exchange.quarantine.next_number(), samples, &answer.lacked);
                } else if exchange.plan.owners_may_lack {
                    exchange.lacked.extend(&answer.lacked);
                }
                if self.directory.note_answer(&visit.owner.name) {
                    let name = visit.owner.name.clone();
                    let owners = exchange.visits.values_mut().map(|it| &mut it.owner);
                    for owner in owners.chain(&mut exchange.waiting).filter(|it| it.name == name) {
                        owner.lag = Duration::ZERO;
                    }
                }
                if !is_holder {
                    exchange.turn_to_second_holders(link, &mut answer, cache);
                }
                exchange.quarantine.push(answer);
            }
            Err(_) => {
                tracing::debug!(owner = visit.owner.name, "a peer broke the protocol");
                out.close(link);
                self.closed(now, link);
            }
        }
    }
}

impl Exchange {
    fn new(now: Time, run: NumberingId, plan: Arc<ExchangePlan>, cache: &mut SampleCache) -> Self {
        let mut waiting = VecDeque::from_iter(plan.sources.iter().map(|source| Owner::new(source, cache)));
        // One thread at each end bounds a connection, so where owners are few, each is visited on several.
        while waiting.len() < OWNERS_AT_ONCE
            && let Some(half) =
                waiting.iter_mut().max_by_key(|it| it.parts.len()).and_then(|it| it.split_off_half(cache))
        {
            waiting.push_back(half);
        }
        let (visits, speeds, quarantine, lacked, given_up) = Default::default();
        Self {
            run,
            refill: plan.refill.clone().map(Refill::new),
            plan,
            waiting,
            first_round: 0,
            visits,
            speeds,
            quarantine,
            lacked,
            given_up,
            planned_at: now,
            follow_silences_at: now,
            begun_at: cache.pipeline.mark(),
            lacks_room: false,
            polled_at: now,
        }
    }

    fn reserved_bytes(&self) -> u64 {
        let asked = self.visits.values().flat_map(Visit::requests).map(|request| request.room_bytes);
        let refilling = self.refill.as_ref().map(|refill| refill.room_bytes);
        asked.chain(refilling).fold(self.quarantine.room_bytes(), u64::saturating_add)
    }

    fn gathering(&self) -> Gathering {
        // Trainers may be waiting for a refill, and other workers for the receipts that bring them room.
        let has_time = !self.lacks_room && self.refill.as_ref().is_none_or(Refill::is_idle);
        match self.visits.values().any(Visit::awaits_owner) {
            false => Gathering::NONE,
            true if self.plan.has_many_tiles && has_time => Gathering::FOR_TILES,
            true => Gathering::BRIEF,
        }
    }

    /// Ends the visits to the former addresses of these workers. A machine that is gone would never hang up.
    fn redial(&mut self, moved: &[String], out: &mut Outbox) {
        for (link, visit) in self.visits.extract_if(.., |_, visit| moved.contains(&visit.owner.name)) {
            out.close(link);
            self.waiting.push_front(visit.end());
        }
    }

    /// Keeps the silent owners from taking all connections, and gives up those that were set aside and whose time is up.
    fn follow_silences(
        &mut self,
        now: Time,
        directory: &Directory,
        cache: &mut SampleCache,
        out: &mut Outbox,
    ) {
        self.follow_silences_at = now + FOLLOW_SILENCES_EVERY;
        let set_aside = self.waiting.iter_mut().filter(|it| it.gone_at.is_some());
        for owner in self.visits.values_mut().map(|it| &mut it.owner).chain(set_aside) {
            owner.follow_silence(now, directory, self.planned_at);
        }
        let silent = self.visits.iter().filter(|(_, it)| it.owner.gone_at.is_some() && !it.keeps_up());
        for link in Vec::from_iter(silent.map(|(&link, _)| link).skip(SILENT_OWNERS_AT_ONCE)) {
            out.close(link);
            self.waiting.extend(self.visits.remove(&link).map(Visit::end));
        }
        while let Some(place) = self.waiting.iter().position(|it| it.gone_at.is_some_and(|at| now >= at)) {
            mark!("a silent owner is given up without a visit");
            let owner = self.waiting.remove(place).expect("the place is in the line");
            self.give_up(now, owner, cache);
        }
    }

    /// A sample that trainers have ceased to want may lack room, and reads must not wait behind it. Its owner brings it anyway.
    fn clear_the_holders_lines(&mut self, fetching_bytes: u64, cache: &SampleCache) {
        if self.refill.as_ref().is_none_or(Refill::is_idle) {
            return;
        }
        let reserved_bytes = fetching_bytes.saturating_add(self.reserved_bytes());
        let owners = self.visits.values_mut().map(|it| &mut it.owner).chain(&mut self.waiting);
        for holder in owners.filter(|it| it.is_holder) {
            while let Some(part) = holder.parts.pop_front_if(|it| it.lacks_room(cache, reserved_bytes)) {
                reshuffle_marks::mark!("a refill passes over a sample that lacks room");
                self.refill.iter_mut().for_each(|refill| refill.pass_on([part.sample].into_iter()));
            }
        }
    }

    /// Puts the refill's samples in line, each for its next holder.
    fn line_up_holders(
        &mut self,
        now: Time,
        directory: &Directory,
        cache: &SampleCache,
        returned: &mut Vec<SampleId>,
    ) {
        let Some(refill) = &mut self.refill else { return };
        let mut by_holder = BTreeMap::<_, Vec<_>>::new();
        for (name, round, sample) in refill.poll(&self.quarantine, cache, returned) {
            // Each worker begins with the next one in the membership, as in an exchange.
            let key = (round, name < self.plan.refill.as_ref().map_or("", |it| &it.worker), name);
            by_holder.entry(key).or_default().push(Part { sample, stripe: 0, is_last: true });
        }
        for ((round, _, name), parts) in by_holder {
            let mut owners = self.visits.values_mut().map(|it| &mut it.owner).chain(&mut self.waiting);
            if let Some(owner) = owners.find(|it| it.is_holder && it.round == round && it.name == name) {
                owner.parts.extend(parts);
                continue;
            }
            let mut owner = Owner::holder(name, round);
            owner.parts.extend(parts);
            if let Some(ago) = directory.given_up_ago(now, name) {
                owner.recall_giving_up(ago);
            }
            self.waiting.push_back(owner);
        }
    }

    /// Lines up what an owner lacks for another who may have it, so that it is not left to the senders.
    fn turn_to_second_holders(&mut self, link: LinkId, answer: &mut Answer, cache: &mut SampleCache) {
        let (first, plan) = (&self.visits[&link].owner, &self.plan);
        answer.lacked.retain(|&sample| {
            let Some(name) = plan.second_holder(sample).filter(|&it| it != first.name) else { return false };
            let place = self
                .waiting
                .iter()
                .rposition(|it| !it.is_holder && it.round == first.round && it.name == name);
            match place {
                Some(place) => self.waiting[place].parts.push_back(Part { sample, stripe: 0, is_last: true }),
                None => {
                    let is_member = plan.sources.iter().all(|it| it.is_member || it.name != name);
                    let (name, round, samples) = (name.into(), first.round, vec![sample]);
                    let source = Source { name, round, is_member, samples, doubles: Vec::new() };
                    self.waiting.push_back(Owner::new(&source, cache));
                }
            }
            true
        });
        answer.ended.retain(|sample| answer.lacked.binary_search(sample).is_err());
    }

    /// Counts the owners' lag, sends receipts, and ends the visits that are over or lag too far.
    fn end_visits(&mut self, now: Time, pacer: &Pacer, cache: &mut SampleCache, out: &mut Outbox) {
        let waited = now.saturating_sub(mem::replace(&mut self.polled_at, now)).min(LONGEST_TURN);
        // While the cache is full, or a lane waits for the disk, it is we who do not read.
        let is_reading = !cache.pipeline.is_full() && cache.store().landing().oldest_write().is_none();
        for visit in self.visits.values_mut() {
            let speed = self.speeds.of(&visit.owner.name);
            if visit.awaits_owner() && is_reading {
                visit.count_wait(waited);
                speed.wait(now, waited);
            }
            if visit.awaits_owner() || (visit.can_ask() && !self.lacks_room) {
                speed.visited += waited;
            }
            let is_fast = self.speeds.recent_bytes_a_second(&visit.owner.name) > FAST_BYTES_PER_SECOND;
            visit.depth =
                if is_fast && pacer.bits_per_second.is_none() { MAX_OPEN_REQUESTS } else { USUAL_DEPTH };
            visit.send_receipts(&self.quarantine, cache, out);
        }
        if is_reading {
            let awaited = self.visits.values().filter(|visit| visit.awaits_owner());
            let are_the_last = self.waiting.iter().all(|owner| owner.parts.is_empty());
            // In reading order, trainers wait for the owners that are being visited, however many follow.
            let is_in_reading_order = self.plan.sources.last().is_some_and(|source| source.round > 0);
            self.speeds.owners_to_come =
                if are_the_last || is_in_reading_order { 0 } else { self.waiting.len() };
            self.speeds.wait_for_all(waited, awaited.map(|visit| &*visit.owner.name), are_the_last);
        }
        let ends = |_: &_, visit: &mut Visit| {
            let mut is_slow =
                || visit.is_known_slow() || self.speeds.is_slow(&visit.owner.name, visit.owed_bytes(cache));
            visit.is_over()
                || visit.owner.is_holder && is_slow()
                || visit.owner.lags_too_far(now, ANSWER_MAY_TAKE * visit.requests().count() as u32)
        };
        for (link, visit) in self.visits.extract_if(.., ends).collect::<Vec<_>>() {
            out.close(link);
            self.give_up(now, visit.end(), cache);
        }
    }

    fn ask(
        &mut self,
        now: Time,
        fetching_bytes: u64,
        pacer: &mut Pacer,
        cache: &SampleCache,
        out: &mut Outbox,
    ) {
        let mut reserved_bytes = fetching_bytes.saturating_add(self.reserved_bytes());
        let keeping_up = self.visits.values().filter(|visit| visit.keeps_up());
        let mut open_bytes: u64 = keeping_up.flat_map(Visit::requests).map(|request| request.bytes).sum();
        let most_bytes = pacer.bytes_in(REQUEST_TAKES, MAX_REQUEST_BYTES);
        // Owners take turns, or under a cap some would wait for so long that they hung up.
        let mut visits: Vec<_> = self.visits.values_mut().collect();
        visits.sort_by_key(|visit| (!visit.owner.is_holder, visit.asked_at));
        for _ in 0..MAX_OPEN_REQUESTS {
            for visit in visits.iter_mut().filter(|visit| visit.can_ask() && !visit.is_left_to_senders(now)) {
                let is_full = cache.pipeline.is_full() || self.quarantine.is_full();
                if open_bytes >= WINDOW_BYTES || now < pacer.free_at() || is_full {
                    return;
                }
                if let Some(request) = visit.ask(now, most_bytes, reserved_bytes, cache, out) {
                    pacer.charge(now, request.bytes);
                    open_bytes += request.bytes;
                    reserved_bytes = reserved_bytes.saturating_add(request.room_bytes);
                    visit.asked_at = now;
                } else {
                    self.lacks_room |= lacks_room(&visit.owner, cache, reserved_bytes);
                }
            }
        }
    }

    fn begin_visits(
        &mut self,
        now: Time,
        fetching_bytes: u64,
        directory: &Directory,
        cache: &mut SampleCache,
        out: &mut Outbox,
    ) {
        let reserved_bytes = fetching_bytes.saturating_add(self.reserved_bytes());
        // Holders have turns of their own, since owners may wait for room that trainers free only once they have read on.
        for are_holders in [true, false] {
            let has_turn = |visit: &&Visit| {
                let Owner { is_holder, parts, gone_at, .. } = &visit.owner;
                *is_holder == are_holders && !parts.is_empty() && gone_at.is_none() && visit.keeps_up()
            };
            while self.visits.len() < MOST_VISITS
                && self.visits.values().filter(has_turn).count() < OWNERS_AT_ONCE
                && let Some(next) = self.next_in_line(now, are_holders)
            {
                if lacks_room(&self.waiting[next], cache, reserved_bytes) {
                    self.lacks_room = true;
                    break;
                }
                self.visit(now, next, directory, cache, out);
            }
        }
        while self.visits.len() < MOST_VISITS
            && self.visits.values().filter(|it| it.owner.gone_at.is_some()).count() < SILENT_OWNERS_AT_ONCE
            && let Some(next) = self.waiting.iter().position(|it| it.gone_at.is_some() && now >= it.visit_at)
        {
            self.visit(now, next, directory, cache, out);
        }
        // Receipts do not wait their turn while room is short, since their owners may be as short of it.
        while self.lacks_room
            && self.visits.len() < MOST_VISITS
            && let Some(next) = self.waiting.iter().position(|it| it.is_due(now) && it.is_owed_word())
        {
            self.visit(now, next, directory, cache, out);
        }
    }

    fn next_in_line(&self, now: Time, are_holders: bool) -> Option<usize> {
        let due =
            self.waiting.iter().enumerate().filter(|(_, it)| it.is_holder == are_holders && it.is_due(now));
        Some(due.min_by_key(|(_, owner)| (owner.round < self.first_round, owner.round))?.0)
    }

    /// Dials the owner at this place in the line, unless it cannot be. One that is silent is first set aside.
    fn visit(
        &mut self,
        now: Time,
        place: usize,
        directory: &Directory,
        cache: &mut SampleCache,
        out: &mut Outbox,
    ) {
        let mut owner = self.waiting.remove(place).expect("the place is in the line");
        let was_set_aside = owner.gone_at.is_some();
        owner.follow_silence(now, directory, self.planned_at);
        match directory.address(&owner.name) {
            _ if owner.is_settled() || owner.lags_too_far(now, Duration::ZERO) => {
                self.give_up(now, owner, cache);
            }
            _ if owner.gone_at.is_some() && !was_set_aside => self.waiting.push_back(owner),
            Some(address) => {
                let link = out.dial(Role::Worker, address);
                let exchange = (!owner.is_holder).then_some(self.plan.id);
                out.send(link, &ToPeer::Hello { run: self.run, exchange });
                self.visits.insert(link, Visit::new(now, owner, link));
            }
            None => {
                owner.put_off(now);
                self.waiting.push_back(owner);
            }
        }
    }

    /// Whatever the owner has yet to give will come from another peer or a sender. That includes its later rounds, or reads would wait for
    /// it anew in each.
    fn give_up(&mut self, now: Time, owner: Owner, cache: &mut SampleCache) {
        if owner.parts.is_empty() {
            return;
        }
        let has_lagged = owner.lags_too_far(now, Duration::ZERO);
        let Owner { name, is_holder, parts, .. } = owner;
        tracing::warn!("worker {name} is gone, slow or out of reach; its samples will come from elsewhere");
        let (later, others): (VecDeque<_>, _) = mem::take(&mut self.waiting)
            .into_iter()
            .partition(|it| it.name == name && it.is_holder == is_holder);
        self.waiting = others;
        self.given_up.extend(has_lagged.then_some(name));
        let samples = parts.into_iter().chain(later.into_iter().flat_map(|it| it.parts)).map(|it| it.sample);
        match &mut self.refill {
            Some(refill) if is_holder => refill.pass_on(samples),
            _ => samples.for_each(|sample| cache.policy.stop_awaiting(sample)),
        }
    }

    /// A receipt waits for a sync. That is hastened once receipts stand for about half of the free room, by our
    /// own disk, so that the other half keeps the copying going meanwhile. Or once they take up all connections.
    fn owners_wait_for_a_sync(&self, fetching_bytes: u64, cache: &SampleCache) -> bool {
        let mut receipts = self.visits.values().flat_map(|visit| &visit.owner.receipts).peekable();
        if receipts.peek().is_none() {
            return false;
        }
        let bytes = receipts.map(|receipt| receipt.bytes).fold(fetching_bytes, u64::saturating_add);
        self.lacks_room
            || self.visits.len() + OWNERS_AT_ONCE > MOST_VISITS
            || !cache.plan().has_room_to_spare(bytes.saturating_add(self.reserved_bytes()))
    }
}

fn lacks_room(owner: &Owner, cache: &SampleCache, reserved_bytes: u64) -> bool {
    owner.parts.front().is_some_and(|part| part.lacks_room(cache, reserved_bytes))
}

/// How long so many bytes may take. Under a cap, an owner divides that among all its callers.
fn time_for(bytes: u64, plan: &ExchangePlan, pacer: &Pacer) -> Duration {
    let callers = 2 * (OWNERS_AT_ONCE * plan.workers.saturating_sub(1)).clamp(1, MAX_CALLERS) as u64;
    let bytes_per_second = pacer.bytes_in(Duration::from_secs(1), callers * LEAST_BYTES_PER_SECOND) / callers;
    Duration::from_secs_f64(bytes as f64 / bytes_per_second.max(1) as f64)
}

/// How long an owner that serves others first may need to pass its whole slice on, at half of its cap.
fn time_for_a_slice(sizes: &SizeProfile, plan: &ExchangePlan, pacer: &Pacer) -> Duration {
    let all_bytes = plan.in_slices(sizes.bytes().saturating_add(LABEL_BYTES * sizes.samples()));
    let bytes_per_second =
        pacer.bytes_in(Duration::from_secs(1), 2 * MAX_CALLERS as u64 * LEAST_BYTES_PER_SECOND) / 2;
    let slice_bytes = (all_bytes / plan.owners.max(1) as u64).max(sizes.largest());
    Duration::from_secs(slice_bytes / bytes_per_second.max(1))
}
