//! Keeping the link busy: how far the stream may go, and who sends it.

use std::time::Duration;

use reshuffle_plan::{Epoch, Needs, SEGMENTS};
use reshuffle_wire::control::{Charge, GoalId, Order, RelayAddress};

use super::{
    Master,
    peers::{NodeKind, Told, WorkerSlot},
};
use crate::{LinkId, Outbox, Time, machine::ms};

/// Whoever is left out of the stream must later be sent its slice plain. For a few workers that is cheaper
/// than keeping the rest waiting; for many it is not, so they are given longer.
const WAIT_FOR_A_FEW: Duration = ms(1000);
const WAIT_FOR_MANY: Duration = ms(10_000);
/// Machines start at their own pace, and the first epoch fills the whole layout.
const WAIT_AT_THE_START: Duration = ms(30_000);

impl Master {
    pub(super) fn brief_nodes(&mut self, out: &mut Outbox) {
        let listed = self.nodes.values().filter_map(|node| match &node.kind {
            NodeKind::Relay { address } => {
                Some(RelayAddress { address: address.clone(), incarnation: node.incarnation })
            }
            NodeKind::Sender(_) => None,
        });
        self.relays = listed.collect();
        let (goal, state, mut orders) = (self.goal(), &self.record.state, Vec::new());
        let (serial, epoch) = (state.serial() + 1, goal.map(|goal| goal.epoch));
        let (workers, relays) = (state.roster.members.count(), self.relays.len() as u32);
        for (&link, node) in self.nodes.iter_mut().filter(|(_, node)| node.told.welcome) {
            let (told, is_sender) = (&mut node.told, matches!(node.kind, NodeKind::Sender(_)));
            if is_sender {
                orders.extend(news_of_relays(told, &self.relays).map(|order| (link, order)));
            }
            let bits_per_second = self.record.link.bits_per_second.map(|cap| self.shares.of(link, cap));
            let charge = Charge { bits_per_second, serial, epoch, workers, relays };
            if !is_sender && told.charge.replace(charge) != Some(charge) {
                orders.push((link, Order::Charge(charge)));
            }
            if let Some(goal) = goal.filter(|goal| is_sender && !told.pursues(goal.id)) {
                told.directive = Some((state.roster.version, state.serial(), Some(goal.id)));
                orders.push((link, Order::Pursue { goal, members: state.roster.members.clone(), serial }));
                let map = self.workers.values().filter_map(|slot| slot.index.zip(slot.needs.clone()));
                orders.extend(map.map(|(worker, needs)| (link, Order::Map { worker, needs })));
            }
        }
        // Relays first, so that none of a jump's bytes counts as abandoned.
        orders.sort_by_key(|(link, _)| matches!(self.nodes[link].kind, NodeKind::Sender(_)));
        orders.into_iter().for_each(|(link, order)| _ = self.order(link, order, out));
    }

    pub(super) fn drive_stream(&mut self, now: Time, out: &mut Outbox) {
        let Some(goal) = self.goal() else { return };
        if self.is_in_doubt(goal.epoch) {
            // Handing out no more is not enough to rest the link, as senders have seconds of work in hand.
            return self.take_work_back(|_| true);
        }
        let horizon = self.horizon(now, goal.id);
        let nothing_is_wanted = self.members().all(|(_, slot)| slot.needs == Some(Needs::NOTHING));
        let Some(pursuit) = self.pursuit.as_mut().filter(|pursuit| pursuit.over_at.is_none()) else { return };
        if nothing_is_wanted || pursuit.sweep.is_over() {
            pursuit.over_at = Some(now);
            return;
        }

        let mut able = Vec::new();
        for (&link, node) in self.nodes.iter().filter(|(_, node)| node.told.pursues(goal.id)) {
            match &node.kind {
                NodeKind::Sender(report) if report.reaches_a_relay && report.problem.is_none() => {
                    able.push(link)
                }
                _ => {}
            }
        }
        // Only where another can do better is a struggling sender's work taken away.
        self.take_work_back(|link| !able.is_empty() && !able.contains(link));
        let Some(pursuit) = &mut self.pursuit else { return };
        for (link, segments) in pursuit.sweep.hand_out(&able, horizon) {
            self.order(link, Order::Send { segments }, out);
        }
    }

    /// Takes back the unsent segments of the chosen senders, which drop them on being told the goal again.
    fn take_work_back(&mut self, is_chosen: impl Fn(&LinkId) -> bool) {
        let Some(pursuit) = &mut self.pursuit else { return };
        for link in pursuit.sweep.senders().filter(is_chosen).collect::<Vec<_>>() {
            pursuit.sweep.take_back(link);
            self.nodes.entry(link).and_modify(|node| node.told.directive = None);
            self.has_news = true;
        }
    }

    /// Trainers have begun to ask for a jump. Until there are enough of them to turn the link, it rests.
    fn is_in_doubt(&self, epoch: Epoch) -> bool {
        let current = self.record.state.release.as_ref().map(|release| release.epoch);
        let asks = self.members().filter_map(|(_, slot)| self.ask_of(slot));
        let agreeing = asks.clone().filter(|&ask| ask == epoch).count();
        // A worker that has just joined may well ask for the current epoch by mistake.
        asks.filter(|&ask| ask != epoch && Some(ask) != current).count() > agreeing
    }

    /// The first segment that somebody worth waiting for has no room for.
    fn horizon(&mut self, now: Time, goal: GoalId) -> u32 {
        let workers = self.record.state.roster.members.count() as usize;
        let holding_back = self
            .members()
            .filter(|(_, slot)| !slot.cannot_open_its_store())
            .map(|(_, slot)| (slot, slot.horizon(goal)))
            .filter(|(_, horizon)| *horizon < SEGMENTS);
        let (live, quiet): (Vec<_>, Vec<_>) = holding_back.partition(|(slot, _)| slot.is_live(now));

        // A long stream has long steps too: a worker with 200,000 samples is silent while it plans.
        let last_wait_s = self.record.epochs.last().map_or(0.0, |last| last.wait_s);
        let wait_for_a_few = Duration::try_from_secs_f64(last_wait_s / 16.0)
            .unwrap_or_default()
            .clamp(WAIT_FOR_A_FEW, WAIT_FOR_MANY);
        let patience = |slot: &WorkerSlot| match slot.incarnation {
            None if self.record.state.release.is_none() => WAIT_AT_THE_START,
            _ if quiet.len() <= (workers / 20).max(2) => wait_for_a_few,
            _ => WAIT_FOR_MANY,
        };
        let quiet_horizon = quiet
            .iter()
            .filter(|(slot, _)| now < slot.heard_at.max(self.desertion.until) + patience(slot))
            .map(|(_, horizon)| *horizon)
            .min();
        let live_horizon = live.iter().map(|(_, horizon)| *horizon).min();

        // A plain slice each for one worker in 32 adds a fifth to the bytes at most, and saves the others
        // a whole period. With few workers a single slice costs more than that, so all are waited for.
        let few_lag = (1..=(workers + 16) / 32).contains(&live.len());
        let Some(pursuit) = &mut self.pursuit else { return 0 };
        pursuit.lagging_since = few_lag.then(|| pursuit.lagging_since.unwrap_or(now));
        let waited_enough = pursuit.lagging_since.is_some_and(|since| now >= since + wait_for_a_few);
        quiet_horizon.into_iter().chain(live_horizon.filter(|_| !waited_enough)).min().unwrap_or(SEGMENTS)
    }
}

impl WorkerSlot {
    /// It is live, but may have room for nothing until somebody mends its disk.
    fn cannot_open_its_store(&self) -> bool {
        self.report.as_ref().is_some_and(|report| report.store_identity == 0 && report.problem.is_some())
    }

    pub(super) fn horizon(&self, goal: GoalId) -> u32 {
        let horizon = self.progress(goal).map_or(0, |progress| progress.horizon);
        if self.needs.is_some() { horizon } else { 0 }
    }
}

/// A new master's list is empty until the relays find it, and nodes would hang up on those that they still hear.
pub(super) fn news_of_relays(told: &mut Told, relays: &[RelayAddress]) -> Option<Order> {
    (told.relays != relays).then(|| {
        told.relays = relays.to_vec();
        Order::Relays(relays.to_vec())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_hear_that_there_is_no_relay_only_from_a_master_that_had_listed_one() {
        let (mut told, one) = (Told::default(), [RelayAddress { address: "r0".into(), incarnation: 1 }]);
        let news = [&[][..], &one, &one, &[]].map(|relays| news_of_relays(&mut told, relays));
        assert_eq!(news, [None, Some(Order::Relays(one.to_vec())), None, Some(Order::Relays(Vec::new()))]);
    }
}
