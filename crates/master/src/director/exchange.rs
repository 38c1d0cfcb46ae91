//! The master's small part where workers pass samples on: it tells them each other's addresses, and notices when
//! they all wait for each other's room.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_node::{Outbox, Time, machine::ms};
use reshuffle_plan::Stream;
use reshuffle_wire::{
    control::{FromMaster, Goal, GoalProgress, Order},
    message,
};

use super::{Director, callers::WorkerSlot, delivery::Delivery};

/// Time for a receipt to arrive, and for a heartbeat to tell of it.
const STUCK_AFTER: Duration = ms(700);
/// An exchange with next to no room trickles if, for this long, it brings each worker less than an owner must give:
/// so much, or that share of the cap.
const TRICKLES_AFTER: Duration = ms(2000);
const LEAST_BITS_PER_SECOND: u64 = 4 << 20;
const LEAST_PARTS_OF_THE_CAP: u64 = 64;
/// Even the addresses of the most workers that a job can have then fit in one message.
const MAX_ADDRESS_BYTES: usize = 100;

/// Workers' addresses. Each change is numbered, so that a link carries it only once.
#[derive(Default)]
pub struct Directory {
    changes: BTreeMap<u64, (String, String)>,
    /// Each name's latest change, which is the only one that is kept.
    latest: BTreeMap<String, u64>,
}

impl Directory {
    pub fn has(&self, name: &str, address: &str) -> bool {
        self.latest.get(name).is_some_and(|number| self.changes[number].1 == address)
    }

    pub fn set(&mut self, name: &str, address: &str) {
        if address.len() > MAX_ADDRESS_BYTES || self.has(name, address) {
            return;
        }
        let number = self.next_number();
        if let Some(earlier) = self.latest.insert(name.into(), number) {
            self.changes.remove(&earlier);
        }
        self.changes.insert(number, (name.into(), address.into()));
    }

    fn next_number(&self) -> u64 {
        self.changes.last_key_value().map_or(0, |(number, _)| number + 1)
    }
}

impl Director {
    /// Sends workers the addresses that are new to them. Until an exchange needs those they go with the
    /// heartbeats, since a thousand workers that start one by one would otherwise take a million messages.
    pub(super) fn announce_addresses(&mut self, is_heartbeat_due: bool, out: &mut Outbox) {
        if !is_heartbeat_due && self.goal().is_none_or(|goal| goal.stream != Stream::Exchange) {
            return;
        }
        // Most lack the same ones, and share one message.
        let (next, mut messages, mut bytes) = (self.directory.next_number(), BTreeMap::new(), 0);
        for slot in self.workers.values_mut().filter(|slot| slot.told.welcome && slot.told.addresses < next) {
            let news = self.directory.changes.range(slot.told.addresses..).map(|(_, change)| change.clone());
            let encode =
                || message::encode(&FromMaster { term: self.term, order: Order::Peers(news.collect()) });
            if let Some(link) = slot.link {
                let message = messages.entry(slot.told.addresses).or_insert_with(encode);
                bytes += message.len() as u64;
                out.send_parts(link, message.clone(), []);
            }
            slot.told.addresses = next;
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
