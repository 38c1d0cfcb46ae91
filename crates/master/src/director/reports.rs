//! Taking in what connected nodes report, and noticing when they fall silent or leave.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use reshuffle_node::{LinkId, Outbox, Time};
use reshuffle_plan::{Checkpoint, Needs, Portion};
use reshuffle_wire::{
    cadence::Cadence,
    control::{GoalId, Order, SenderReport, ToMaster, WorkerReport},
    status::EventKind,
};

use super::{
    Director, Movement,
    callers::{Caller, NODE_GONE_AFTER, NodeKind, WorkerSlot},
    delivery::Delivery,
    erasure,
    orders::needs_to_send,
};
use crate::wording::clipped;

const MAX_GUESTS_CHECKPOINT_BYTES: usize = 8 << 20;

impl Director {
    /// What a worker asks for.
    /// An ask counts only if the worker made it knowing the present release and roster.
    pub(super) fn requested(&self, slot: &WorkerSlot) -> Option<Portion> {
        let known = (self.state.serial(), self.state.roster.version);
        let report = slot.report.as_ref().filter(|it| (it.release_serial, it.roster_version) == known)?;
        let checkpoint = match report.resuming {
            Some(id) => Some(slot.checkpoint.clone().filter(|checkpoint| checkpoint.id() == id)?),
            None => None,
        };
        Some(Portion { epoch: report.asking?, checkpoint })
    }

    /// Whether a worker asks for what the link works towards.
    pub(super) fn asks_for_the_goal(&self, slot: &WorkerSlot) -> bool {
        let coming = self.state.coming();
        self.requested(slot).is_some_and(|asked| Some(asked.id()) == coming.map(|coming| coming.id()))
    }

    pub fn has_admitted(&self, link: LinkId) -> bool {
        self.callers.contains_key(&link)
    }

    /// Notes a sign of life. Returns whether a node has been admitted on that link.
    pub fn note_heard(&mut self, now: Time, link: LinkId) -> bool {
        match self.callers.get(&link) {
            None => return false,
            Some(Caller::Challenger) => self.on_challenger_message(now, link),
            Some(Caller::Node) => _ = self.nodes.entry(link).and_modify(|node| node.heard_at = now),
            Some(Caller::Worker(name)) => {
                let slot = self.workers.get_mut(name).expect("a worker that is connected has a slot");
                if !slot.is_live(now) {
                    slot.expect_backlog(now);
                }
                (slot.heard_at, slot.silence) = (now, Duration::ZERO);
                if std::mem::take(&mut slot.noted_silent) {
                    self.log.note_as(
                        &self.state,
                        EventKind::Recovery,
                        now,
                        format!("worker {name} is heard again"),
                    );
                }
            }
        }
        true
    }

    /// Whether nothing need be decided for this message: it repeats the last, from a node that has been heard all along.
    pub fn is_mere_heartbeat(&self, link: LinkId, message: &ToMaster) -> bool {
        match (self.callers.get(&link), message) {
            (Some(Caller::Worker(name)), ToMaster::Worker(report)) => {
                let WorkerSlot { report: last, backlog_until, .. } = &self.workers[name];
                let is_same = |last| WorkerReport { address: None, ..report.clone() }.repeats(last);
                backlog_until.is_none()
                    && last.as_ref().is_some_and(is_same)
                    && report.address.as_ref().is_none_or(|address| self.directory.has(name, address))
            }
            (Some(Caller::Node), ToMaster::Sender(report)) => {
                matches!(self.nodes.get(&link).map(|it| &it.kind), Some(NodeKind::Sender(last)) if last == report)
            }
            // These are only counted.
            (_, ToMaster::Tallies(_) | ToMaster::SenderTallies(_)) => true,
            _ => false,
        }
    }

    pub fn on_message(&mut self, now: Time, link: LinkId, message: ToMaster, out: &mut Outbox) {
        match self.callers.get(&link) {
            Some(Caller::Worker(name)) => self.on_worker_message(now, &name.clone(), message, out),
            Some(Caller::Node) => self.on_node_message(now, link, message, out),
            Some(Caller::Challenger) | None => {}
        }
    }

    fn on_worker_message(&mut self, now: Time, name: &str, message: ToMaster, out: &mut Outbox) {
        let Some(slot) = self.workers.get_mut(name) else { return };
        match message {
            ToMaster::Worker(report) => self.take_worker_report(now, name, report),
            ToMaster::Checkpoint(checkpoint) => self.take_checkpoint(now, name, checkpoint, out),
            ToMaster::Pong { number } => {
                slot.told.unanswered_challenge.take_if(|challenger| challenger.0 == number);
                self.refuse_challenger(now, LinkId(number), name, out)
            }
            ToMaster::Needs { goal, needs } => self.take_needs(name, goal, needs, out),
            ToMaster::NeedsPage { goal, page } => {
                let asker = slot.link.filter(|_| !page.is_last);
                // Only members have needs, so no other caller is given memory for them.
                let most_samples =
                    slot.index.and(self.job.as_ref()).map_or(0, |job| 2 * job.spec.sizes.samples());
                if let Some(needs) = slot.told.partial_needs.add(page, most_samples) {
                    self.take_needs(name, goal, needs, out);
                }
                self.send_orders(asker.map(|link| (link, Order::NextPage)), out);
            }
            _ => {}
        }
    }

    /// Keeps a member's needs, and passes them on to the senders, if they are for the stream that those send.
    fn take_needs(&mut self, name: &str, goal: GoalId, needs: Needs, out: &mut Outbox) {
        let is_current = self.delivery.as_ref().is_some_and(|delivery| delivery.sending().goal.id == goal);
        let Some(slot) = self.workers.get_mut(name).filter(|_| is_current) else { return };
        let Some(worker) = slot.index else { return };
        let (needs, mut orders) = (slot.needs.insert(Arc::new(needs)), Vec::new());
        for (&link, node) in self.nodes.iter_mut().filter(|(_, node)| node.told.has_goal(goal)) {
            node.told.unsent_needs.push(worker, needs.clone());
            orders.extend(needs_to_send(link, &mut node.told));
        }
        self.send_orders(orders, out);
    }

    /// Anybody with a worker's key can call under made-up names, so what those who are no members can make the master
    /// keep is bounded. Honest ones all name the same checkpoint, and share the copy that this returns.
    pub(super) fn guests_copy_of(&self, checkpoint: &Checkpoint) -> Option<Checkpoint> {
        let guests = self.workers.values().filter(|slot| slot.index.is_none());
        let courses = (guests.clone().flat_map(|slot| &slot.course))
            .chain(self.challengers.values().map(|it| &it.info.course));
        let kept = guests.flat_map(|slot| &slot.checkpoint).chain(courses.filter_map(|it| it.checkpoint()));
        let kept = BTreeMap::from_iter(kept.map(|it| (it.id(), it)));
        let kept_bytes: usize = kept.values().map(|it| it.text_bytes()).sum();
        match kept.get(&checkpoint.id()) {
            Some(&same) => (same == checkpoint).then(|| same.clone()),
            None => (kept_bytes < MAX_GUESTS_CHECKPOINT_BYTES).then(|| checkpoint.clone()),
        }
    }

    fn take_checkpoint(&mut self, now: Time, name: &str, mut checkpoint: Checkpoint, out: &mut Outbox) {
        if let Some(link) =
            self.workers.get(name).filter(|slot| slot.index.is_none()).and_then(|slot| slot.link)
        {
            let Some(copy) = self.guests_copy_of(&checkpoint) else { return self.hang_up(now, link, out) };
            checkpoint = copy;
        }
        if let Some(slot) = self.workers.get_mut(name) {
            slot.checkpoint = Some(checkpoint);
        }
    }

    /// Keeps the report, and notes in the logbook what has changed since the last.
    fn take_worker_report(&mut self, now: Time, name: &str, mut report: WorkerReport) {
        let Some(slot) = self.workers.get_mut(name) else { return };
        report.problem = report.problem.map(clipped);
        report.awaited_owner = report.awaited_owner.map(clipped);
        report.erasure = erasure::clip(report.erasure);
        // An early release keeps its goal, so the goal's id does not show that a report is older than it.
        report.progress.take_if(|_| report.release_serial != self.state.serial());
        let last = slot.report.take().unwrap_or_default();
        let ask = |report: &WorkerReport| (report.asking, report.resuming, report.release_serial);
        // A report may have lain unread while this master was paused, and only a later one shows that.
        let asked_at = now.saturating_sub(report.asked_ago);
        slot.asked_at = if ask(&last) == ask(&report) { slot.asked_at.min(asked_at) } else { asked_at };
        if let Some(problem) = report.problem.as_ref().filter(|_| last.problem.is_none()) {
            self.log.note(&self.state, now, format!("worker {name}: {problem}"));
        }
        report.unicast_cause = report.unicast_cause.map(clipped);
        if let Some(cause) = report.unicast_cause.as_ref().filter(|_| last.unicast_cause.is_none()) {
            self.log.note(&self.state, now, format!("worker {name} is served by unicast: {cause}"));
        }
        let identity = report.store_identity;
        let has_another_disk =
            identity != 0 && slot.store_identity.replace(identity).is_some_and(|old| old != identity);
        if has_another_disk {
            self.log.note(&self.state, now, format!("worker {name} came back with another disk"));
            slot.lost_its_disk_in = Some(self.state.serial());
        }
        // Nobody copies from any other worker, and anybody with a worker's key can make up names.
        let owns_samples = || self.state.release.as_ref().is_some_and(|it| it.members.contains(name));
        if let Some(address) = report.address.take().filter(|_| slot.index.is_some() || owns_samples()) {
            self.directory.set(name, &clipped(address));
        }
        if let Some(process) = slot.incarnation.filter(|_| report.release_serial == self.state.serial()) {
            self.accounts.peer_bytes.insert(process, report.peer_bytes);
            if let Some(last) = report.last_peer_bytes {
                self.accounts.complete_peer_bytes(process, last, &mut self.log);
            }
        }
        slot.told.was_ready =
            report.progress.and_then(|it| Some((it.goal, it.ready?))).or(slot.told.was_ready);
        slot.report = Some(report);
        let may_begin_afresh =
            has_another_disk && self.job.is_some() && !self.state.is_filling && self.log.proposed.is_none();
        if may_begin_afresh && self.is_lost(self.state.serial()) {
            (self.state.leg, self.delivery) = (None, None);
        }
    }

    fn on_node_message(&mut self, now: Time, link: LinkId, message: ToMaster, out: &mut Outbox) {
        let Some(node) = self.nodes.get_mut(&link) else { return };
        match (message, &mut node.kind) {
            (ToMaster::Sender(report), NodeKind::Sender(last)) => {
                let problem = report.problem.clone().map(clipped);
                if let Some(problem) = problem.as_ref().filter(|_| report.is_blocked && !last.is_blocked) {
                    self.log.note(&self.state, now, format!("sender {}: {problem}", node.name));
                } else if last.is_blocked && !report.is_blocked {
                    let line = format!("sender {} can read the corpus again", node.name);
                    self.log.note_as(&self.state, EventKind::Recovery, now, line);
                }
                if let Some(delivery) = self.delivery.as_mut().map(Delivery::sending_mut) {
                    delivery
                        .segments
                        .count_bytes(link, report.stream_bytes.saturating_sub(last.stream_bytes));
                    delivery.segments.note_store_reads(link, last, &report);
                    delivery.segments.set_planning(link, report.waits_for_a_plan && last.waits_for_a_plan);
                    if report.stream_bytes > last.stream_bytes {
                        delivery.busy.note_progress();
                    }
                }
                let erasure = erasure::clip(report.erasure);
                *last = SenderReport { problem, erasure, address: report.address.map(clipped), ..report };
            }
            (ToMaster::NextPage, NodeKind::Sender(_)) => {
                node.told.unsent_needs.page_was_taken();
                let orders = Vec::from_iter(needs_to_send(link, &mut node.told));
                self.send_orders(orders, out);
            }
            (ToMaster::Sent { goal, segments }, NodeKind::Sender(last)) => {
                last.unreported_segments -= segments.len() as f64;
                if let Some(delivery) =
                    self.delivery.as_mut().map(Delivery::sending_mut).filter(|it| it.goal.id == goal)
                {
                    delivery.segments.sent(link, segments);
                }
            }
            (ToMaster::Tallies(tallies), NodeKind::Relay { .. })
            | (ToMaster::SenderTallies(tallies), NodeKind::Sender(_)) => {
                // A new master may release before relays report, and be replaced before it saves again.
                let was_missing = self.accounts.take_tallies(
                    node.incarnation,
                    tallies,
                    self.state.open_serial(),
                    &mut self.log,
                );
                if was_missing {
                    self.is_log_to_be_saved = true;
                }
            }

            (ToMaster::RelayLoad(load), NodeKind::Relay { .. }) => self.relay_loads.set(link, load),
            _ => {}
        }
    }

    /// Drops senders and relays that have fallen silent, and notes workers that have.
    pub fn watch_for_silence(&mut self, now: Time, out: &mut Outbox) {
        let gone = self.nodes.iter().filter(|(_, node)| now >= node.heard_at + NODE_GONE_AFTER);
        for link in gone.map(|(&link, _)| link).collect::<Vec<_>>() {
            if !self.log.link.uses_relays() {
                // If it is only cut off, it stops once it gives the master up.
                self.relay_rates.hold(link, now + Cadence::default().give_up_after(0) - NODE_GONE_AFTER);
            }
            self.hang_up(now, link, out);
        }
        for (name, slot) in &mut self.workers {
            slot.backlog_until.take_if(|until| now >= *until);
            slot.kept_for.take_if(|(_, until)| now >= *until);
            if slot.link.is_some() && !slot.noted_silent && slot.is_gone(now) {
                slot.noted_silent = true;
                self.log.note(&self.state, now, format!("worker {name} fell silent"));
            }
        }
        self.admit_challengers(now, out);
    }

    /// Discounts the time for which this master stood still.
    pub fn discount_own_pause(&mut self, now: Time, pause: Duration) {
        for slot in self.workers.values_mut() {
            slot.heard_at = (slot.heard_at + pause).min(now);
            slot.expect_backlog(now);
            if let Some((_, until)) = &mut slot.kept_for {
                *until += pause;
            }
        }
        for node in self.nodes.values_mut() {
            node.heard_at = now;
        }
    }

    pub fn answer_and_close(&mut self, now: Time, link: LinkId, answer: Order, out: &mut Outbox) {
        self.order(link, answer, out);
        self.hang_up(now, link, out);
    }

    pub fn worker_on(&self, link: LinkId) -> Option<&String> {
        if let Caller::Worker(name) = self.callers.get(&link)? { Some(name) } else { None }
    }

    pub fn hang_up(&mut self, now: Time, link: LinkId, out: &mut Outbox) {
        out.close(link);
        self.forget(now, link);
    }

    /// Drops all that was known by way of this link.
    pub fn forget(&mut self, now: Time, link: LinkId) {
        self.challengers.remove(&link);
        self.last_request_shown.remove(&link);
        if let Some(Caller::Worker(name)) = self.callers.remove(&link) {
            self.movements.push(Movement::WorkerLeft(link));
            match self.workers.get_mut(&name) {
                Some(slot) if slot.index.is_some() => {
                    (slot.link, slot.report, slot.needs, slot.told, slot.noted_silent) = Default::default();

                    self.log.note(&self.state, now, format!("worker {name} disconnected"));
                }
                _ => drop(self.workers.remove(&name)),
            }
        }
        if let Some(node) = self.nodes.remove(&link) {
            self.log.note(&self.state, now, format!("{} {} is gone", node.kind.role(), node.name));
            self.relay_rates.leave(link);
            self.relay_loads.leave(link);
            if let Some(delivery) = &mut self.delivery {
                delivery.sending_mut().segments.take_back(link);
            }
        }
    }
}
