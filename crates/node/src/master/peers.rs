//! What the master knows of each node, and how it learns it.

use std::time::Duration;

use reshuffle_plan::{Epoch, Needs, WorkerIx};
use reshuffle_wire::{
    control::{Charge, GoalId, GoalProgress, Order, RelayAddress, SenderReport, ToMaster, WorkerReport},
    election::Standing,
    frame::Incarnation,
    status::{EventKind, Presence},
};

use super::{Master, door::Applicant, election::Votes, quorum::Franchise};
use crate::{LinkId, Outbox, Time, machine::ms};

/// Five missed heartbeats.
pub const SILENT_AFTER: Duration = ms(1000);
/// Giving up on a sender or a relay wastes some bytes, so they are given longer.
pub const NODE_GONE_AFTER: Duration = ms(3000);

pub enum Peer {
    Worker(String),
    Node,
    /// Claims the name of a worker that is still connected.
    Challenger(Box<Applicant>),
}

/// One for every member, and for every other worker that is connected.
pub struct WorkerSlot {
    /// Its place in the roster, if it is a member.
    pub index: Option<WorkerIx>,
    pub link: Option<LinkId>,
    /// Of the process last seen under this name.
    pub incarnation: Option<Incarnation>,
    pub disk_bytes: Option<u64>,
    pub store_identity: Option<u64>,
    pub heard_at: Time,
    pub noted_silent: bool,
    /// How much of the time since then counts towards its eviction.
    pub silence: Duration,
    pub franchise: Franchise,
    /// These last no longer than the link. So nothing is ever coded against a disk but on the word
    /// of the process that has it open, which has hashed all of it.
    pub report: Option<WorkerReport>,
    pub needs: Option<Needs>,
    pub told: Told,
    pub votes: Votes,
    pub asked_at: Time,
}

#[derive(Default)]
pub struct Told {
    /// When the node said hello, from which its welcome is timed.
    pub hello_at: Time,
    pub welcome: bool,
    /// The standing last sent, while that lacked a quorum.
    pub doubt: Option<Standing>,
    pub relays: Vec<RelayAddress>,
    /// Roster version, release serial and goal.
    pub directive: Option<(u64, u64, Option<GoalId>)>,
    pub stream_over: Option<GoalId>,
    pub fetch_the_rest: Option<GoalId>,
    pub charge: Option<Charge>,
    pub waiting_for: String,
    /// Alternates, so that a quiet link carries a word every other time that the master speaks.
    pub reassured: bool,
}

pub struct Node {
    pub name: String,
    pub incarnation: Incarnation,
    pub kind: NodeKind,
    pub heard_at: Time,
    pub told: Told,
}

pub enum NodeKind {
    Sender(SenderReport),
    Relay { address: String },
}

impl NodeKind {
    pub fn role(&self) -> &'static str {
        match self {
            Self::Sender(_) => "sender",
            Self::Relay { .. } => "relay",
        }
    }
}

impl WorkerSlot {
    pub fn new(now: Time) -> Self {
        Self {
            index: None,
            link: None,
            incarnation: None,
            disk_bytes: None,
            store_identity: None,
            heard_at: now,
            noted_silent: false,
            silence: Duration::ZERO,
            franchise: Franchise::default(),
            report: None,
            needs: None,
            told: Told::default(),
            votes: Votes::default(),
            asked_at: now,
        }
    }

    pub fn presence(&self, now: Time) -> Presence {
        match self.link {
            None => Presence::Absent,
            Some(_) if now >= self.heard_at + SILENT_AFTER => Presence::Silent,
            Some(_) => Presence::Live,
        }
    }

    pub fn is_live(&self, now: Time) -> bool {
        self.presence(now) == Presence::Live
    }

    pub fn progress(&self, goal: GoalId) -> Option<GoalProgress> {
        self.report.as_ref()?.progress.filter(|progress| progress.goal == goal)
    }

    pub fn is_ready(&self, goal: GoalId) -> bool {
        self.progress(goal).is_some_and(|progress| progress.ready.is_some())
    }
}

impl Master {
    /// An ask counts only if the worker made it knowing the present release and roster.
    pub(super) fn ask_of(&self, slot: &WorkerSlot) -> Option<Epoch> {
        let known = (self.record.state.serial(), self.record.state.roster.version);
        slot.report.as_ref().filter(|report| (report.release_serial, report.roster_version) == known)?.asking
    }

    pub(super) fn hear_worker(&mut self, now: Time, name: &str, message: ToMaster, out: &mut Outbox) {
        let Some(slot) = self.workers.get_mut(name) else { return };
        (slot.heard_at, slot.silence) = (now, Duration::ZERO);
        if std::mem::take(&mut slot.noted_silent) {
            self.record.note_as(EventKind::Recovery, now, format!("worker {name} is heard again"));
        }
        match message {
            ToMaster::Worker(mut report) => {
                report.problem = report.problem.map(clipped);
                let last = slot.report.take().unwrap_or_default();
                if (last.asking, last.release_serial) != (report.asking, report.release_serial) {
                    slot.asked_at = now.saturating_sub(report.asked_ago);
                }
                if let Some(problem) = report.problem.as_ref().filter(|_| last.problem.is_none()) {
                    self.record.note(now, format!("worker {name}: {problem}"));
                }
                let identity = report.store_identity;
                if identity != 0 && slot.store_identity.replace(identity).is_some_and(|old| old != identity) {
                    self.record.note(now, format!("worker {name} came back with another disk"));
                }
                slot.report = Some(report);
            }
            ToMaster::Vote { round } => slot.votes.answer(round),
            ToMaster::Leaving { term } => self.hear_of_term(now, term),
            ToMaster::Present { number } => self.refuse_challenger(now, LinkId(number), name, out),
            ToMaster::Needs { goal, needs }
                if self.pursuit.as_ref().is_some_and(|pursuit| pursuit.goal.id == goal) =>
            {
                if let Some(worker) = slot.index {
                    slot.needs = Some(needs.clone());
                    for (&link, _) in self.nodes.iter().filter(|(_, node)| node.told.pursues(goal)) {
                        self.order(link, Order::Map { worker, needs: needs.clone() }, out);
                    }
                }
            }
            _ => {}
        }
    }

    pub(super) fn hear_node(&mut self, now: Time, link: LinkId, message: ToMaster, out: &mut Outbox) {
        let Some(node) = self.nodes.get_mut(&link) else { return };
        node.heard_at = now;
        match (message, &mut node.kind) {
            (ToMaster::Sender(report), NodeKind::Sender(last)) => {
                let problem = report.problem.map(clipped);
                if let Some(problem) = problem.as_ref().filter(|_| report.is_blocked && !last.is_blocked) {
                    self.record.note(now, format!("sender {}: {problem}", node.name));
                } else if last.is_blocked && !report.is_blocked {
                    let line = format!("sender {} can read the corpus again", node.name);
                    self.record.note_as(EventKind::Recovery, now, line);
                }
                *last = SenderReport { problem, ..report };
            }
            (ToMaster::Sent { goal, segments }, NodeKind::Sender(_)) => {
                if let Some(pursuit) = self.pursuit.as_mut().filter(|pursuit| pursuit.goal.id == goal) {
                    pursuit.sweep.sent(link, segments);
                }
            }
            (ToMaster::Tallies(tallies), NodeKind::Relay { .. }) => {
                // A new master may release before relays report, and be replaced before it saves again.
                let was_missing = self.accounts.take_tallies(node.incarnation, tallies, &mut self.record);
                if was_missing {
                    self.save(out);
                }
            }
            (ToMaster::Leaving { term }, _) => self.hear_of_term(now, term),
            (ToMaster::Hindered, NodeKind::Relay { .. }) => self.shares.hindered(link),
            _ => {}
        }
    }

    pub(super) fn watch_peers(&mut self, now: Time, out: &mut Outbox) {
        let gone = self.nodes.iter().filter(|(_, node)| now >= node.heard_at + NODE_GONE_AFTER);
        for link in gone.map(|(&link, _)| link).collect::<Vec<_>>() {
            self.hang_up(now, link, out);
        }
        for (name, slot) in &mut self.workers {
            if slot.link.is_some() && !slot.noted_silent && now >= slot.heard_at + NODE_GONE_AFTER {
                slot.noted_silent = true;
                self.record.note(now, format!("worker {name} fell silent"));
            }
        }
        self.judge_challengers(now, out);
    }

    pub(super) fn forgive_silence(&mut self, now: Time) {
        self.workers
            .values_mut()
            .for_each(|slot| slot.heard_at = (slot.heard_at + (now - self.decided_at)).min(now));
        self.nodes.values_mut().for_each(|node| node.heard_at = now);
    }

    pub(super) fn hang_up(&mut self, now: Time, link: LinkId, out: &mut Outbox) {
        out.close(link);
        self.forget(now, link);
    }

    pub(super) fn forget(&mut self, now: Time, link: LinkId) {
        self.deferred.retain(|(asker, _)| *asker != link);
        self.unconfirmed.remove(&link);
        if let Some(Peer::Worker(name)) = self.peers.remove(&link) {
            match self.workers.get_mut(&name) {
                Some(slot) if slot.index.is_some() => {
                    (slot.link, slot.report, slot.needs, slot.told, slot.noted_silent) = Default::default();
                    slot.votes = Votes::default();
                    self.record.note(now, format!("worker {name} disconnected"));
                }
                _ => drop(self.workers.remove(&name)),
            }
        }
        if let Some(node) = self.nodes.remove(&link) {
            self.record.note(now, format!("{} {} is gone", node.kind.role(), node.name));
            self.shares.leave(link);
            self.pursuit.iter_mut().for_each(|pursuit| pursuit.sweep.take_back(link));
        }
    }
}

impl Told {
    pub fn nothing(hello_at: Time) -> Self {
        Self { hello_at, ..Self::default() }
    }

    pub fn pursues(&self, goal: GoalId) -> bool {
        self.directive.is_some_and(|(.., told)| told == Some(goal))
    }
}

/// A peer's words end up in the record, so their length is ours to choose.
pub fn clipped(text: String) -> String {
    // Enough for two long paths and a remedy.
    if text.len() <= 1000 { text } else { text.chars().take(1000).collect() }
}
