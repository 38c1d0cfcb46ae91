//! The master's small part where workers pass samples on: it tells them each other's addresses and who is silent, and
//! notices when they all wait for each other's room.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_node::{Outbox, Time, machine::ms};
use reshuffle_plan::Stream;
use reshuffle_wire::{
    control::{FromMaster, Goal, GoalProgress, Order},
    message,
};

use super::{
    Director,
    callers::{NODE_GONE_AFTER, WorkerSlot},
    delivery::Delivery,
};

/// Time for a receipt to arrive, and for a heartbeat to tell of it.
const STUCK_AFTER: Duration = ms(700);
/// An exchange with next to no room trickles if, for this long, it brings each worker less than an owner must give:
/// so much, or that share of the cap.
const TRICKLES_AFTER: Duration = ms(2000);
const LEAST_BITS_PER_SECOND: u64 = 4 << 20;
const LEAST_PARTS_OF_THE_CAP: u64 = 64;
/// Even the addresses of the most workers that a job can have then fit in one message.
const MAX_ADDRESS_BYTES: usize = 100;

/// Where each worker is found. Each change is numbered, so that a link carries it only once.
#[derive(Default)]
pub struct Directory {
    changes: BTreeMap<u64, (String, Entry)>,
    /// Each name's latest change, which is the only one that is kept.
    latest: BTreeMap<String, u64>,
}

enum Entry {
    Address(String),
    /// The worker's next report brings its address back.
    SilentSince(Time),
}

impl Directory {
    fn entry(&self, name: &str) -> Option<&Entry> {
        Some(&self.changes[self.latest.get(name)?].1)
    }

    pub fn has(&self, name: &str, address: &str) -> bool {
        matches!(self.entry(name), Some(Entry::Address(known)) if known == address)
    }

    pub fn set(&mut self, name: &str, address: &str) {
        if address.len() <= MAX_ADDRESS_BYTES && !self.has(name, address) {
            self.change(name.into(), Entry::Address(address.into()));
        }
    }

    fn change(&mut self, name: String, entry: Entry) {
        let number = self.next_number();
        if let Some(earlier) = self.latest.insert(name.clone(), number) {
            self.changes.remove(&earlier);
        }
        self.changes.insert(number, (name, entry));
    }

    /// The changes from this number on.
    fn news(&self, now: Time, first: u64) -> impl Iterator<Item = Order> {
        let (mut addresses, mut silences) = (Vec::new(), Vec::new());
        for (name, entry) in self.changes.range(first..).map(|(_, change)| change) {
            match entry {
                Entry::Address(address) => addresses.push((name.clone(), address.clone())),
                Entry::SilentSince(since) => silences.push((name.clone(), now.saturating_sub(*since))),
            }
        }
        let addresses = (!addresses.is_empty()).then_some(Order::Peers(addresses));
        addresses.into_iter().chain((!silences.is_empty()).then_some(Order::SilentPeers(silences)))
    }

    fn next_number(&self) -> u64 {
        self.changes.last_key_value().map_or(0, |(number, _)| number + 1)
    }
}

impl Director {
    /// Lists the members and the last owners that are silent. Each worker would otherwise find them one after the other.
    fn list_the_silent(&mut self, now: Time) {
        let last_owners = self.state.release.iter().flat_map(|release| release.members.names());
        let former =
            last_owners.chain(self.directory.latest.keys()).filter(|it| !self.workers.contains_key(*it));
        let is_owner = |name, slot: &WorkerSlot| slot.index.is_some() || self.directory.entry(name).is_some();
        let gone = self.workers.iter().filter(|(name, slot)| slot.is_gone(now) && is_owner(name, slot));
        let mut silent = Vec::from_iter(
            gone.map(|(name, slot)| (name, Some(slot.heard_at))).chain(former.map(|name| (name, None))),
        );
        silent.retain(|(name, _)| !matches!(self.directory.entry(name), Some(Entry::SilentSince(_))));
        let Some(reached_since) = silent.first().and_then(|_| self.reached_since(now)) else { return };
        let since = |heard_at: Option<Time>| match heard_at {
            Some(at) => Some(at.max(reached_since)).filter(|&since| now >= since + NODE_GONE_AFTER),
            None => Some(now),
        };
        let silent = silent.into_iter().filter_map(|(name, heard_at)| Some((name.clone(), since(heard_at)?)));
        for (name, since) in BTreeMap::from_iter(silent) {
            self.directory.change(name, Entry::SilentSince(since));
        }
    }

    /// Since when most of the workers that are heard have been with this master. Until then the others may have been elsewhere too.
    fn reached_since(&self, now: Time) -> Option<Time> {
        let heard = self.workers.values().filter(|slot| slot.is_live(now));
        let mut hellos = Vec::from_iter(heard.map(|slot| slot.told.hello_at));
        let middle = hellos.len().checked_sub(1)? / 2;
        Some(*hellos.select_nth_unstable(middle).1)
    }

    /// Sends workers the changes that are new to them. Until an exchange needs those they go with the
    /// heartbeats, since a thousand workers that start one by one would otherwise take a million messages.
    pub(super) fn announce_addresses(&mut self, now: Time, is_heartbeat_due: bool, out: &mut Outbox) {
        if is_heartbeat_due && self.log.link.peers.is_some() {
            self.list_the_silent(now);
        }
        if !is_heartbeat_due && self.goal().is_none_or(|goal| goal.stream != Stream::Exchange) {
            return;
        }
        // Most lack the same ones, and share the messages.
        let (next, mut messages, mut bytes) = (self.directory.next_number(), BTreeMap::new(), 0);
        for slot in self.workers.values_mut().filter(|slot| slot.told.welcome && slot.told.addresses < next) {
            let first = std::mem::replace(&mut slot.told.addresses, next);
            let Some(link) = slot.link else { continue };
            let encode = |order| message::encode(&FromMaster { term: self.term, order });
            let news = || Vec::from_iter(self.directory.news(now, first).map(encode));
            for message in messages.entry(first).or_insert_with(news).iter() {
                bytes += message.len() as u64;
                out.send_parts(link, message.clone(), []);
            }
        }
        self.count_control_bytes(bytes);
    }

    /// Lets workers give up what they keep for each other, once nothing else can bring them room, or only a trickle. That takes a
    /// spare too small for the samples, or receipts that were lost in a fault.
    pub(super) fn watch_exchange(&mut self, now: Time, goal: Goal, out: &mut Outbox) {
        if !(self.has_stalled(now, goal) | self.trickles(now, goal)) {
            return;
        }
        let stuck = self.members().filter(|(_, slot)| !slot.is_ready(goal.id));
        for link in stuck.filter_map(|(_, slot)| slot.link).collect::<Vec<_>>() {
            tracing::debug!(goal = goal.id.0, ?link, "the exchange has stalled for want of room");
            self.order(link, Order::StopOwing { goal: goal.id }, out);
        }
    }

    /// How many samples workers hold, if every one has its slice or else waits as `test` says.
    fn held_if_all_wait(&self, goal: Goal, test: impl Fn(GoalProgress) -> bool) -> Option<u64> {
        let waits = |slot: &WorkerSlot| {
            (self.state.is_filling || self.asks_for_the_goal(slot))
                && slot.progress(goal.id).is_some_and(&test)
        };
        let all_wait = self.members().all(|(_, slot)| slot.is_ready(goal.id) || waits(slot));
        all_wait.then(|| self.exchange_progress(goal).0)
    }

    fn has_stalled(&mut self, now: Time, goal: Goal) -> bool {
        let held = self.held_if_all_wait(goal, |progress| progress.awaits_room);
        let Some(Delivery { stalled_since, .. }) = &mut self.delivery else { return false };
        let since = stalled_since.filter(|&(_, held_then)| Some(held_then) == held);
        *stalled_since = since.or(held.map(|held| (now, held)));
        stalled_since.take_if(|(since, _)| now >= *since + STUCK_AFTER).is_some()
    }

    fn trickles(&mut self, now: Time, goal: Goal) -> bool {
        let held = self.held_if_all_wait(goal, |progress| progress.is_cramped);
        let Some(Delivery { cramped_since, .. }) = &mut self.delivery else { return false };
        *cramped_since = held.map(|held| cramped_since.unwrap_or((now, held)));
        let span = cramped_since.take_if(|(since, _)| now >= *since + TRICKLES_AFTER);
        let Some(((since, held_then), held)) = span.zip(held) else { return false };

        let sizes = &self.spec().sizes;
        let bits =
            8.0 * held.saturating_sub(held_then) as f64 * sizes.bytes() as f64 / sizes.samples() as f64;
        let workers = self.members().filter(|(_, slot)| !slot.is_ready(goal.id)).count();
        let cap = self.log.link.peers.and_then(|peers| peers.bits_per_second);
        let least = cap.map_or(u64::MAX, |cap| cap / LEAST_PARTS_OF_THE_CAP).min(LEAST_BITS_PER_SECOND);
        bits < least as f64 * workers as f64 * (now - since).as_secs_f64()
    }

    /// (held, all) samples of the members' coming slices, as far as they have reported.
    pub(super) fn exchange_progress(&self, goal: Goal) -> (u64, u64) {
        let reports = self.members().filter_map(|(_, slot)| slot.progress(goal.id));
        reports.fold((0, 0), |(held, all), it| {
            (held + u64::from(it.held_samples), all + u64::from(it.slice_samples))
        })
    }
}
