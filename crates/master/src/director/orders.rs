//! Sending each node what has changed since it was last told. Its [`Told`] records what that was.

use reshuffle_node::{
    LinkId, Outbox, Time,
    needs_pages::{NeedsQueue, Piece},
};
use reshuffle_wire::{
    ballot::Standing,
    control::{Directive, Order, RelayAddress, RelayAssignment},
};

use super::{
    Director,
    callers::{DirectiveKey, NodeKind, Told},
};
use crate::council::Council;

/// The rate in a lull of all senders together. The slowest port that is promised to work takes twice as much.
const LULL_BITS_PER_SECOND: u64 = 50_000;

impl Director {
    /// Every node's link, with what it has carried.
    pub(super) fn links_told(&mut self) -> impl Iterator<Item = (LinkId, &mut Told)> {
        let workers = self.workers.values_mut().filter_map(|slot| Some((slot.link?, &mut slot.told)));
        workers.chain(self.nodes.iter_mut().map(|(&link, node)| (link, &mut node.told)))
    }

    /// Sends the job's settings to nodes that have had no order yet. That binds a blank node to this job.
    pub(super) fn welcome_newcomers(&mut self, council: &Council, out: &mut Outbox) {
        let uses_relays = self.log.link.uses_relays();
        let mut links = Vec::new();
        for slot in self.workers.values_mut().filter(|slot| !slot.told.welcome) {
            slot.told.welcome = slot.link.is_some_and(|link| council.may_tell(link));
            links.extend(slot.link.filter(|_| slot.told.welcome));
        }
        for (&link, node) in self.nodes.iter_mut().filter(|(_, node)| !node.told.welcome) {
            node.told.welcome = true;
            links.push(link);
            match (uses_relays, matches!(node.kind, NodeKind::Sender(_))) {
                (true, false) => self.relay_loads.join(link),
                (false, true) => self.relay_rates.join(link),
                _ => {}
            }
        }
        let mut brief = None;
        for link in links {
            let founded = self.job.as_ref().expect("only a job that has a record is directed");
            // The drops may take megabytes. Workers have them in the record, and relays need none.
            let spec = match self.nodes.get(&link).and_then(|node| node.kind.report()) {
                Some(_) => &*founded.spec,
                None => brief.get_or_insert_with(|| founded.spec.as_of(0).into_owned()),
            };
            let (job, run, spec) = (founded.name.clone(), founded.run, Box::new(spec.clone()));
            self.order(link, Order::Welcome { job, run, spec, link: self.log.link.clone() }, out);
        }
    }

    /// Tells nodes how this master stands, so that they can tell whether another is better.
    pub fn announce_standing(&mut self, standing: Standing, out: &mut Outbox) {
        // Nodes look no further than a quorum, and ask only other masters whether they have settled workers.
        let standing = Standing { has_settled_workers: false, ..standing };
        let is_known = |told: &Standing| {
            told.has_quorum && standing.has_quorum && told.cadence == standing.cadence || *told == standing
        };
        let mut orders = Vec::new();
        for (link, told) in
            self.links_told().filter(|(_, told)| !told.standing.as_deref().is_some_and(is_known))
        {
            (told.standing, told.cadence) = (Some(standing.clone().into()), standing.cadence);
            orders.push((link, Order::Standing(standing.clone())));
        }
        self.send_orders(orders, out);
    }

    /// Moves rate away from those that leave theirs unused. Relays say how they stand as that changes, and senders in their reports.
    pub(super) fn divide_the_cap(&mut self, now: Time) {
        if self.relay_loads.is_due(now) {
            self.relay_loads.update(now, self.sending().map_or(0.0, |it| self.share_sent(it)));
        }
        for (&link, node) in &self.nodes {
            let has_work = self.delivery.as_ref().is_some_and(|it| it.sending().segments.has_work_for(link));
            if has_work {
                self.relay_rates.fed(link);
            }
            if matches!(&node.kind, NodeKind::Sender(report) if !report.uses_its_rate) {
                if has_work {
                    self.relay_rates.hindered(link);
                } else {
                    self.relay_rates.unfed(link);
                }
            }
        }
        self.relay_rates.is_streaming =
            self.sending().is_some_and(|it| it.segments.senders().any(|link| it.segments.has_work_for(link)));
        self.relay_rates.weigh(now);
    }

    /// Sends relays their rates, and senders the goal, the relays and the workers' needs.
    /// Where no relay runs, the senders stand in for them.
    pub(super) fn update_senders_and_relays(&mut self, out: &mut Outbox) {
        let uses_relays = self.log.link.uses_relays();
        let listed = self.nodes.values().filter_map(|node| {
            let address = node.kind.address_for_workers(uses_relays)?.clone();
            Some(RelayAddress { address, incarnation: node.incarnation })
        });
        self.relays = listed.collect();
        let (goal, key) = (self.goal(), self.directive_key());
        let sending = self.sending().map(|delivery| (delivery.goal, delivery.serial));
        let (state, mut orders) = (&self.state, Vec::new());
        let (serial, epoch) = (state.open_serial(), goal.map(|goal| goal.epoch));
        let (workers, relays) = (state.roster.members.count(), self.relays.len() as u32);
        let lull = self.eviction.is_in_a_lull.then(|| LULL_BITS_PER_SECOND.div_ceil(relays.max(1).into()));
        for (&link, node) in self.nodes.iter_mut().filter(|(_, node)| node.told.welcome) {
            let (told, is_sender) = (&mut node.told, matches!(node.kind, NodeKind::Sender(_)));
            if is_sender && uses_relays {
                orders.extend(news_of_relays(told, &self.relays).map(|order| (link, order)));
            }
            let share = self.log.link.bits_per_second.map(|cap| {
                if uses_relays {
                    self.relay_loads.share_of(link, cap)
                } else {
                    self.relay_rates.of(link, cap)
                }
            });
            let intake = self.relay_loads.intake_of(link);
            let bits_per_second = share.into_iter().chain(lull).min();
            let assignment = RelayAssignment { bits_per_second, serial, epoch, workers, relays, intake };
            if is_sender != uses_relays && told.assignment.replace(assignment) != Some(assignment) {
                orders.push((link, Order::RelayAssignment(assignment)));
            }
            if let Some((goal, serial)) = sending.filter(|(goal, _)| is_sender && !told.has_goal(goal.id)) {
                told.directive = Some(DirectiveKey { goal: Some(goal.id), ..key });
                orders.push((link, Order::StartGoal { goal, members: state.roster.members.clone(), serial }));
                told.unsent_needs = NeedsQueue::default();
                for (worker, needs) in
                    self.workers.values().filter_map(|slot| slot.index.zip(slot.needs.clone()))
                {
                    told.unsent_needs.push(worker, needs);
                }
                orders.extend(needs_to_send(link, told));
            }
        }
        // Relays first, so that none of a jump's bytes counts as abandoned.
        orders.sort_by_key(|(link, _)| matches!(self.nodes[link].kind, NodeKind::Sender(_)));
        self.send_orders(orders, out);
    }

    fn directive_key(&self) -> DirectiveKey {
        let record = self.job.as_ref().map(|job| job.number);
        DirectiveKey { record, serial: self.state.serial(), goal: self.goal().map(|goal| goal.id) }
    }

    /// Sends workers the relays, the record, the goal, the end of the stream, and the id of the next.
    pub(super) fn update_workers(&mut self, council: &mut Council, out: &mut Outbox) {
        let (goal, key) = (self.goal(), self.directive_key());
        let over = goal.filter(|_| self.delivery.as_ref().is_some_and(|delivery| delivery.over_at.is_some()));
        let (state, mut orders) = (&self.state, Vec::new());
        let run_on = goal.zip(self.sending()).map(|(goal, sending)| (goal.id, sending.goal.id));
        let confirmed = council.last_confirmed_question();
        for slot in self.workers.values_mut() {
            let Some(link) = slot.link.filter(|_| slot.told.welcome) else { continue };
            orders.extend(news_of_relays(&mut slot.told, &self.relays).map(|order| (link, order)));
            let told = slot.told.directive.replace(key);
            if told != Some(key) {
                // A new goal makes a worker expect the stream anew. So does an early release, which keeps its id.
                if told.is_none_or(|told| (told.goal, told.serial) != (key.goal, key.serial)) {
                    (slot.told.stream_over, slot.told.fetch_the_rest, slot.told.crossed) = Default::default();
                }
                let lacks_record = told.is_none_or(|told| told.record != key.record);
                let record = lacks_record.then(|| council.patch_for(link)).flatten();
                let directive =
                    Directive { record, goal, checkpoint: goal.and_then(|_| state.coming()?.checkpoint) };
                orders.push((link, Order::Direct(Box::new(directive))));
            }
            let checked = confirmed.and_then(|confirmed| council.pass_record_check(link, confirmed));
            orders.extend(checked.map(|number| (link, Order::RecordIsLatest { number })));
            if let Some(goal) =
                over.filter(|goal| !slot.is_ready(goal.id) && slot.told.stream_over != Some(goal.id))
            {
                slot.told.stream_over = Some(goal.id);
                orders.push((link, Order::StreamOver { goal: goal.id }));
            }
            if let Some((goal, next)) = run_on.filter(|(goal, next)| goal != next && slot.index.is_some())
                && slot.told.run_on.replace(next) != Some(next)
            {
                orders.push((link, Order::RunOn { goal, next }));
            }
        }
        self.send_orders(orders, out);
    }
}

/// As much of the workers' needs as a sender's link may carry now.
pub(super) fn needs_to_send(link: LinkId, told: &mut Told) -> impl Iterator<Item = (LinkId, Order)> {
    std::iter::from_fn(|| told.unsent_needs.pop()).map(move |(worker, piece)| match piece {
        Piece::Whole(needs) => (link, Order::WorkerNeeds { worker, needs }),
        Piece::Page(page) => (link, Order::NeedsPage { worker, page }),
    })
}

/// The list of relays, if it has changed. An empty list is no news at first.
/// A new master's list is empty until the relays find it, and nodes would hang up on those that they still hear.
fn news_of_relays(told: &mut Told, relays: &[RelayAddress]) -> Option<Order> {
    (told.relays != relays).then(|| {
        told.relays = relays.to_vec();
        Order::Relays(relays.to_vec())
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use reshuffle_wire::frame::Incarnation;

    #[test]
    fn nodes_hear_that_there_is_no_relay_only_from_a_master_that_had_listed_one() {
        let (mut told, one) =
            (Told::default(), [RelayAddress { address: "r0".into(), incarnation: Incarnation(1) }]);
        let news = [&[][..], &one, &one, &[]].map(|relays| news_of_relays(&mut told, relays));
        assert_eq!(news, [None, Some(Order::Relays(one.to_vec())), None, Some(Order::Relays(Vec::new()))]);
    }
}
