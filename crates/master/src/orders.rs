//! Sending each node what has changed since it was last told. Its [`Told`] records what that was.

use std::cell::LazyCell;

use reshuffle_node::{
    LinkId, Outbox, Time,
    needs_pages::{NeedsQueue, Piece},
};
use reshuffle_wire::{
    control::{Directive, Order, RelayAddress, RelayAssignment, Release},
    election::Standing,
};

use super::{
    Master,
    callers::{DirectiveKey, NodeKind, Told},
};

impl Master {
    /// Every node's link, with what it has carried.
    pub(super) fn links_told(&mut self) -> impl Iterator<Item = (LinkId, &mut Told)> {
        let workers = self.workers.values_mut().filter_map(|slot| Some((slot.link?, &mut slot.told)));
        workers.chain(self.nodes.iter_mut().map(|(&link, node)| (link, &mut node.told)))
    }

    /// Sends the job's settings to nodes that have had no order yet. That binds a blank node to this job.
    ///
    /// Without a quorum this master may be out of date, so a worker that may have forgotten another must wait.
    /// With no release either it may be a mistake on another job's address, so all wait for most of its workers.
    pub(super) fn welcome_newcomers(&mut self, now: Time, out: &mut Outbox) {
        if self.objection_to_founding().is_some() {
            return;
        }
        let (has_quorum, state) = (self.hears_quorum(now), &self.record.state);
        if !has_quorum && state.release.is_none() && !self.hears_most_members(now) {
            return;
        }
        let (witness, may_be_left_over) = (self.witness(), self.may_be_left_over());
        // A welcome would bind a sender or a relay to a job that may never begin.
        let may_not_begin = !has_quorum && state.release.is_none() && self.record.has_heard_of_another;
        let nodes = self.nodes.iter_mut().filter(|_| !may_not_begin);
        let workers = self.workers.values_mut().filter(|_| !may_be_left_over);
        let workers =
            workers.filter(|slot| has_quorum || witness.vouches_for(slot) || !slot.votes.knows_other_masters);
        let workers = workers.filter_map(|slot| Some((slot.link?, &mut slot.told)));
        let mut links = Vec::new();
        for (link, told) in workers.chain(nodes.map(|(&link, node)| (link, &mut node.told))) {
            if !std::mem::replace(&mut told.welcome, true) {
                links.push(link);
            }
        }
        // A worker must know how far to trust what follows.
        if !links.is_empty() {
            self.announce_standing(now, out);
        }
        for link in links {
            let spec = Box::new(self.record.state.spec.clone());
            self.order(link, Order::Welcome { spec, link: self.record.link.clone() }, out);
        }
    }

    /// Tells nodes how this master stands, so that they can tell whether another is better.
    pub(super) fn announce_standing(&mut self, now: Time, out: &mut Outbox) {
        let (standing, mut links) = (self.standing(now), Vec::new());
        // Workers see each release anyway, so a quorum's serial is not worth a message of its own.
        let Standing { ballot, run, progress, signed_off, voided, has_quorum, has_heard_of_another, .. } =
            standing;
        let without_quorum = (!has_quorum).then_some((progress, has_heard_of_another, standing.is_unproven));
        let gist = (ballot, run, signed_off, voided.map(|it| it.0), without_quorum);
        for (link, told) in self.links_told() {
            if told.standing.replace(gist) != Some(gist) {
                links.push(link);
            }
        }
        for link in links {
            self.order(link, Order::Standing(standing), out);
        }
    }

    /// Moves rate away from those that leave theirs unused. Relays say so as it happens, and senders in their reports.
    pub(super) fn divide_the_cap(&mut self, now: Time) {
        for (&link, node) in &self.nodes {
            if matches!(&node.kind, NodeKind::Sender(report) if !report.uses_its_rate) {
                self.relay_rates.hindered(link);
            }
        }
        self.relay_rates.weigh(now);
    }

    /// Sends relays their rates, and senders the goal, the relays and the workers' needs.
    /// Where no relay runs, the senders stand in for them.
    pub(super) fn update_senders_and_relays(&mut self, out: &mut Outbox) {
        let uses_relays = self.record.link.uses_relays();
        let listed = self.nodes.values().filter_map(|node| {
            let address = node.kind.address_for_workers(uses_relays)?.clone();
            Some(RelayAddress { address, incarnation: node.incarnation })
        });
        self.relays = listed.collect();
        let (goal, key) = (self.goal(), self.directive_key());
        let (state, mut orders) = (&self.record.state, Vec::new());
        let (serial, epoch) = (state.open_serial(), goal.map(|goal| goal.epoch));
        let (workers, relays) = (state.roster.members.count(), self.relays.len() as u32);
        for (&link, node) in self.nodes.iter_mut().filter(|(_, node)| node.told.welcome) {
            let (told, is_sender) = (&mut node.told, matches!(node.kind, NodeKind::Sender(_)));
            if is_sender && uses_relays {
                orders.extend(news_of_relays(told, &self.relays).map(|order| (link, order)));
            }
            let bits_per_second = self.record.link.bits_per_second.map(|cap| self.relay_rates.of(link, cap));
            let assignment = RelayAssignment { bits_per_second, serial, epoch, workers, relays };
            if is_sender != uses_relays && told.assignment.replace(assignment) != Some(assignment) {
                orders.push((link, Order::RelayAssignment(assignment)));
            }
            if let Some(goal) = goal.filter(|goal| is_sender && !told.has_goal(goal.id)) {
                told.directive = Some(key);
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
        let (state, goal) = (&self.record.state, self.goal().map(|goal| goal.id));
        DirectiveKey { roster: (state.roster.key(), self.is_sealed()), progress: state.progress(), goal }
    }

    /// Sends workers the relays, the roster, the release, the goal, and the end of the stream.
    pub(super) fn update_workers(&mut self, out: &mut Outbox) {
        let (goal, key) = (self.goal(), self.directive_key());
        let over = goal.filter(|_| self.delivery.as_ref().is_some_and(|delivery| delivery.over_at.is_some()));
        let (state, mut orders) = (&self.record.state, Vec::new());
        let (term, sealer) = (self.record.term, Some(&self.sealer).filter(|_| self.is_sealed()));
        let seal = LazyCell::new(|| sealer?.seal_state(term, state));
        let first = &self.record.first_to_save;
        for (name, slot) in &mut self.workers {
            let Some(link) = slot.link.filter(|_| slot.told.welcome) else { continue };
            orders.extend(news_of_relays(&mut slot.told, &self.relays).map(|order| (link, order)));
            if !first.is_empty() && !first.contains(name) {
                continue;
            }
            let told = slot.told.directive.replace(key);
            if told != Some(key) {
                // A new goal makes a worker expect the stream anew. So does an early release, which keeps its id.
                if told
                    .is_none_or(|told| (told.goal, told.progress.serial) != (key.goal, key.progress.serial))
                {
                    (slot.told.stream_over, slot.told.fetch_the_rest, slot.told.crossed) = Default::default();
                }
                let lacks_roster = told.is_none_or(|told| told.roster != key.roster);
                let lacks_release = told.is_none_or(|told| told.progress != key.progress);
                let roster = lacks_roster.then(|| state.roster.clone());
                let release = state.release.as_ref().filter(|_| lacks_release);
                let release = release.map(|release @ Release { serial, members, .. }| {
                    (*serial, release.portion(), (*members != state.roster.members).then(|| members.clone()))
                });
                let checkpoint = goal.and_then(|_| state.coming()?.checkpoint);
                let seal = if lacks_roster || lacks_release { *seal } else { None };
                let directive = Directive { roster, release, goal, checkpoint, seal };
                orders.push((link, Order::Direct(Box::new(directive))));
            }
            if let Some(goal) =
                over.filter(|goal| !slot.is_ready(goal.id) && slot.told.stream_over != Some(goal.id))
            {
                slot.told.stream_over = Some(goal.id);
                orders.push((link, Order::StreamOver { goal: goal.id }));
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

    #[test]
    fn nodes_hear_that_there_is_no_relay_only_from_a_master_that_had_listed_one() {
        let (mut told, one) = (Told::default(), [RelayAddress { address: "r0".into(), incarnation: 1 }]);
        let news = [&[][..], &one, &one, &[]].map(|relays| news_of_relays(&mut told, relays));
        assert_eq!(news, [None, Some(Order::Relays(one.to_vec())), None, Some(Order::Relays(Vec::new()))]);
    }
}
