//! Telling operators and waiting trainers how things stand.

use std::{collections::BTreeSet, time::Duration};

use reshuffle_node::{LinkId, Outbox, Time, machine::ms, names::some_of};
use reshuffle_plan::{SEGMENTS, Stream};
use reshuffle_wire::{
    control::{EarlyStart, Order, SenderReport},
    status::{NextEpoch, NodeStatus, Presence, Status, WorkerStatus},
};

use super::{
    Director, Phase,
    callers::{NodeKind, SILENT_AFTER, WorkerSlot},
    delivery::Delivery,
    erasure::problem_of,
    namesakes::CONTESTED,
};
use crate::{HEARTBEAT_EVERY, logbook::Standstill, wording::clipped};

/// A worker that still lacks its slice this long after the stream ended is a straggler.
pub(super) const STRAGGLING_AFTER: Duration = ms(500);

impl Director {
    pub fn set_obstacle(&mut self, now: Time, obstacle: Option<String>) {
        if let (Some(line), None) = (&obstacle, &self.obstacle) {
            self.note(now, clipped(line.clone()));
        }
        self.obstacle = obstacle;
    }

    /// Leaves this for the next master that has etcd's lease.
    pub fn set_standstill(&mut self, standstill: Option<Standstill>) {
        self.is_log_to_be_saved |= self.log.standstill != standstill;
        self.log.standstill = standstill;
    }

    /// Notes the addresses that another master's workers list, so that this master's folder leads commands there.
    pub fn note_listed_masters(&mut self, masters: Vec<String>) {
        if !self.has_workers() && self.log.masters != masters {
            (self.log.masters, self.is_log_to_be_saved) = (masters, true);
        }
    }

    pub fn set_pinned(&mut self, place: String) {
        self.log.corpus.pinned = place;
    }

    /// All but the job's identity, and whether this master leads.
    pub fn status(&self, now: Time, waiting_for: String) -> Status {
        let mut status = self.log.status(&self.state, self.term);
        self.add_open_waits(now, &mut status.open_waits);
        let goal = self.goal();
        let last_release_s = status.epochs.last().map(|last| last.released_unix_s);
        let [open, run_on] = [0, 1].map(|ahead| self.accounts.total(self.state.open_serial() + ahead));
        let link_bytes = open.plus(run_on).link_bytes;
        let sent = self.fraction_delivered();
        let filling = Some(&self.fill_speed.speedometer).filter(|_| sent < 1.0);
        status.next = Some(NextEpoch {
            epoch: goal.map(|goal| goal.epoch),
            sent,
            bytes_per_second: filling.and_then(|it| it.bytes_per_second()),
            left_s: filling.and_then(|it| it.left_s()),
            link_bytes: link_bytes.saturating_add(self.accounts.control_bytes),
            inherited: self.accounts.inherited,
            elapsed_s: last_release_s.map_or(0.0, |since| (now.as_secs_f64() - since).max(0.0)),
            waiting_for,
            blocked: self.blocked(now),
        });
        let stragglers = self.members().filter(|(_, slot)| self.is_straggling(now, slot));
        status.stragglers = stragglers.map(|(name, _)| name.clone()).collect();
        for (name, slot) in &self.workers {
            let (report, progress) =
                (slot.report.clone().unwrap_or_default(), goal.and_then(|goal| slot.progress(goal.id)));
            status.workers.push(WorkerStatus {
                name: name.clone(),
                member: slot.index.is_some(),
                presence: slot.presence(now),
                asking: self.requested(slot).map(|asked| asked.epoch),
                has_waiting_trainer: report.has_waiting_trainer,
                barrier_wait_s: self.barrier_wait_s(now, slot),
                read_wait_s: self.read_wait_s(slot),
                reading: report.reading.filter(|_| slot.presence(now) == Presence::Live),
                ready: goal.is_some_and(|goal| slot.is_ready(goal.id)),
                held_samples: progress.map_or(0, |progress| progress.held_samples),
                slice_samples: progress.map_or(0, |progress| progress.slice_samples),
                disk_used_bytes: report.disk_used_bytes,
                disk_tasks: report.disk_tasks,
                damaged_samples: report.damaged_samples,
                problem: (now < slot.contested_until)
                    .then(|| CONTESTED.into())
                    .or(report.problem)
                    .or(problem_of(report.erasure.as_ref())),
                should_leave: self.reason_to_leave(name),
                unicast_cause: report.unicast_cause,
            });
        }
        status.nodes.extend(self.nodes.values().map(|node| NodeStatus {
            role: node.kind.role().into(),
            name: node.name.clone(),
            presence: if now < node.heard_at + SILENT_AFTER { Presence::Live } else { Presence::Silent },
            problem: node.kind.report().and_then(|it| it.problem.clone().or(problem_of(it.erasure.as_ref()))),
            store: node.kind.report().map(|report| report.store).unwrap_or_default(),
        }));
        status.nodes.extend(self.waiting_senders.problems(now).map(|(name, problem)| NodeStatus {
            role: "sender".into(),
            name: name.clone(),
            presence: Presence::Absent,
            problem: Some(problem.clone()),
            store: Default::default(),
        }));
        status
    }

    /// How much of the stream has been sent or, in an exchange, how much of their slices the workers hold.
    pub(super) fn fraction_delivered(&self) -> f64 {
        if let Some(goal) = self.goal().filter(|goal| goal.stream == Stream::Exchange) {
            let (held, all) = self.exchange_progress(goal);
            return held as f64 / all.max(1) as f64;
        }
        self.delivery.as_ref().map_or(0.0, |delivery| self.share_sent(delivery))
    }

    pub(super) fn share_sent(&self, delivery: &Delivery) -> f64 {
        let unreported_by = |sender| {
            let report = self.nodes.get(&sender).and_then(|node| node.kind.report());
            report.map_or(0.0, |report| report.unreported_segments)
        };
        if delivery.over_at.is_some() { 1.0 } else { delivery.segments.share_sent(unreported_by) }
    }

    fn is_straggling(&self, now: Time, slot: &WorkerSlot) -> bool {
        let is_behind = self.delivery.as_ref().is_some_and(|delivery| {
            let has_been_late = match delivery.over_at {
                Some(over_at) => now >= over_at + STRAGGLING_AFTER,
                None => {
                    delivery.lagging.has_run_for(now, STRAGGLING_AFTER)
                        && slot.segment_limit(delivery.goal.id) < SEGMENTS
                }
            };
            has_been_late && !slot.is_ready(delivery.goal.id)
        });
        is_behind || !slot.is_live(now) || slot.report.as_ref().is_some_and(|report| report.problem.is_some())
    }

    pub(super) fn senders(&self) -> impl Iterator<Item = (&String, &SenderReport)> {
        self.nodes.values().filter_map(|node| match &node.kind {
            NodeKind::Sender(report) => Some((&node.name, report)),
            NodeKind::Relay { .. } => None,
        })
    }

    fn blocked(&self, now: Time) -> Option<String> {
        let worker = self.members().find_map(|(name, slot)| {
            let report = slot.report.as_ref().filter(|report| report.is_blocked)?;
            Some(format!("worker {name} {}", report.problem.as_ref()?))
        });
        let sender = self
            .senders()
            .find_map(|(_, report)| report.problem.clone())
            .filter(|_| self.senders_are_blocked(now));
        let waiting = self.waiting_senders.problems(now).next().filter(|_| self.senders().next().is_none());
        let sender =
            sender.or(waiting.map(|(name, problem)| format!("sender {name} has no samples: {problem}")));
        sender.or(worker).or_else(|| self.obstacle.clone())
    }

    /// Everything that stands between now and the next release, most alarming first.
    pub fn waiting_for(&self, now: Time, owes_a_vote: impl Fn(LinkId) -> bool) -> Vec<String> {
        let mut reasons = Vec::new();
        reasons.extend(self.senders().next().is_none().then(
            || match self.waiting_senders.problems(now).next() {
                Some((name, problem)) => format!("sender {name} ({problem})"),
                None => "a sender to start".to_owned(),
            },
        ));
        let has_relay = self.nodes.values().any(|node| matches!(node.kind, NodeKind::Relay { .. }));
        let lacks_relay = !has_relay && self.log.link.uses_relays();
        reasons.extend(lacks_relay.then(|| "a relay to start".to_owned()));
        reasons.extend(
            self.senders()
                .filter_map(|(name, report)| Some(format!("sender {name} ({})", report.problem.as_ref()?)))
                .take(1),
        );
        let problem = |(name, slot): (_, &WorkerSlot)| {
            Some(format!("{name} ({})", slot.report.as_ref()?.problem.as_ref()?))
        };
        reasons.extend(self.members().find_map(problem));
        reasons.extend(self.obstacle.as_ref().map(|line| format!("an operator ({line})")));
        let mut asks = self.members().filter_map(|(_, slot)| self.requested(slot));
        if asks.next().is_some_and(|first| asks.any(|it| it.epoch == first.epoch && it.id() != first.id())) {
            reasons.push(reshuffle_wire::local::TO_ASK_ALIKE.into());
        }

        if let Some(group) = self.trainers_group(now) {
            let left_out = self.members().filter(|(name, slot)| !group.contains(name) && slot.is_live(now));
            let names = some_of(left_out.map(|(name, _)| name));
            reasons.extend(
                (!names.is_empty()).then(|| {
                    format!("{names} to join the others' process group, or to be stopped or removed")
                }),
            );
        }

        let goal = self.goal();
        let mut name = |what: &str, test: &dyn Fn(&WorkerSlot) -> bool| {
            let names = self.members().filter(|(_, slot)| test(slot)).map(|(name, _)| name);
            reasons.extend(names.clone().next().map(|_| format!("{} {what}", some_of(names))));
        };
        name("to be heard from", &|slot| !slot.is_live(now));
        name("to keep a new folder for a few seconds", &|slot| slot.kept_for.is_some());
        if let Some((goal, mut coming)) = goal.zip(self.state.coming()) {
            coming.epoch = coming.epoch.saturating_sub(self.spec().epoch_offset());
            let has_asked = |slot: &WorkerSlot| self.state.is_filling || self.asks_for_the_goal(slot);
            name(&format!("to ask for {coming}"), &|slot| slot.is_live(now) && !has_asked(slot));
            name("to get their slices", &|slot| {
                slot.is_live(now) && has_asked(slot) && !slot.is_ready(goal.id)
            });
            if goal.early_start == Some(EarlyStart::Asked) {
                name("to ask for an early start too", &|slot| has_asked(slot) && !slot.asks_early());
            }
        } else {
            name("to ask for an epoch", &|slot| slot.is_live(now) && self.requested(slot).is_none());
        }
        if self.awaits_confirmations() {
            name("to confirm the release", &|slot| {
                !slot.has_confirmed || slot.link.is_some_and(&owes_a_vote)
            });
        }
        let erasing = self.still_erasing();
        if !erasing.is_empty() {
            reasons.push(format!("{} to erase dropped samples", some_of(erasing.into_iter())));
        }
        reasons
    }

    /// Keeps every link from timing out, and tells waiting trainers whom they wait for.
    pub fn send_heartbeats(&mut self, now: Time, waiting_for: String, out: &mut Outbox) {
        let (waiting_for, mut orders) = (clipped(waiting_for), Vec::new());
        for slot in self.workers.values_mut() {
            let (Some(link), told) = (slot.link, &mut slot.told) else { continue };
            let has_waiting_trainer = told.welcome
                && self.phase == Phase::Directing
                && slot.report.as_ref().is_some_and(|report| report.has_waiting_trainer);
            let is_heartbeat_due = now >= told.heartbeat_at;
            if is_heartbeat_due {
                // Less half the time between two calls, so that the nearest one takes it.
                told.heartbeat_at = now + told.cadence.alive_every() - HEARTBEAT_EVERY / 2;
            }
            if has_waiting_trainer
                && told.waiting_for != waiting_for
                && (is_heartbeat_due || told.waiting_for.is_empty())
            {
                told.waiting_for.clone_from(&waiting_for);
                orders.push((link, Order::WaitingFor(waiting_for.clone())));
            } else if is_heartbeat_due {
                orders.push((link, Order::Alive));
            }
            if !has_waiting_trainer {
                told.waiting_for.clear();
            }
        }
        let others = BTreeSet::from_iter(self.nodes.keys().chain(self.challengers.keys()));
        orders.extend(others.into_iter().map(|&link| (link, Order::Alive)));
        self.send_orders(orders, out);
    }
}
