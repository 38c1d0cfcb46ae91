//! The master's small part where workers pass samples on: it tells them each other's addresses, and notices when
//! they all wait for each other's room.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_plan::Stream;
use reshuffle_wire::control::{Goal, Order};

use super::{Master, callers::WorkerSlot};
use crate::{Outbox, Time, machine::ms};

/// Time for a receipt to arrive, and for a heartbeat to tell of it.
const STUCK_AFTER: Duration = ms(700);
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
    pub fn set(&mut self, name: &str, address: &str) {
        let latest = self.latest.get(name);
        if address.len() > MAX_ADDRESS_BYTES || latest.is_some_and(|number| self.changes[number].1 == address)
        {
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

impl Master {
    /// Sends workers the addresses that are new to them. Until an exchange needs those they go with the
    /// heartbeats, since a thousand workers that start one by one would otherwise take a million messages.
    pub(super) fn announce_addresses(&mut self, now: Time, out: &mut Outbox) {
        if now < self.heartbeat_at && self.goal().is_none_or(|goal| goal.stream != Stream::Exchange) {
            return;
        }
        let (next, mut orders) = (self.directory.next_number(), Vec::new());
        for slot in self.workers.values_mut().filter(|slot| slot.told.welcome && slot.told.addresses < next) {
            let news = self.directory.changes.range(slot.told.addresses..).map(|(_, change)| change.clone());
            orders.extend(slot.link.map(|link| (link, Order::Peers(news.collect()))));
            slot.told.addresses = next;
        }
        self.send_orders(orders, out);
    }

    /// Lets workers give up what they keep for each other, once nothing else can bring them room. That takes a
    /// spare too small for the samples, or receipts that were lost in a fault.
    pub(super) fn watch_exchange(&mut self, now: Time, goal: Goal, out: &mut Outbox) {
        let is_stuck = |slot: &WorkerSlot| {
            (self.record.state.is_filling || self.asks_for_the_goal(slot))
                && slot.progress(goal.id).is_some_and(|progress| progress.awaits_room)
        };
        let is_stalled = self.members().all(|(_, slot)| slot.is_ready(goal.id) || is_stuck(slot));
        let held = is_stalled.then(|| self.exchange_progress(goal).0);
        let Some(delivery) = &mut self.delivery else { return };
        let since = delivery.stalled_since.filter(|&(_, held_then)| Some(held_then) == held);
        delivery.stalled_since = since.or(held.map(|held| (now, held)));
        if since.is_none_or(|(since, _)| now < since + STUCK_AFTER) {
            return;
        }
        delivery.stalled_since = None;
        let stuck = self.members().filter(|(_, slot)| !slot.is_ready(goal.id));
        for link in stuck.filter_map(|(_, slot)| slot.link).collect::<Vec<_>>() {
            tracing::debug!(goal = goal.id, ?link, "the exchange has stalled for want of room");
            self.order(link, Order::StopOwing { goal: goal.id }, out);
        }
    }

    /// (held, all) samples of the members' coming slices, as far as they have reported.
    pub(super) fn exchange_progress(&self, goal: Goal) -> (u64, u64) {
        let reports = self.members().filter_map(|(_, slot)| slot.progress(goal.id));
        reports.fold((0, 0), |(held, all), it| {
            (held + u64::from(it.held_samples), all + u64::from(it.slice_samples))
        })
    }
}
