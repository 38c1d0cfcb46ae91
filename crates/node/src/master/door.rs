//! Who is let in, and what a newcomer can teach the master.

use std::time::Duration;

use reshuffle_plan::{JobSpec, Membership};
use reshuffle_wire::{
    control::{JobState, Order, Role, SenderReport, Term, ToMaster},
    election::Voter,
    frame::Incarnation,
    message::DecodeError,
    status::EventKind,
};

use super::{
    GATHER_FOR, Master,
    election::{MAX_COUNT, Votes},
    peers::{NODE_GONE_AFTER, Node, NodeKind, Peer, Told, WorkerSlot, clipped},
    roster::Change,
};
use crate::{LinkId, Outbox, Time};

struct Hello {
    term_seen: Term,
    name: String,
    incarnation: Incarnation,
    role: Role,
    voter: Voter,
}

pub struct Applicant {
    pub name: String,
    incarnation: Incarnation,
    disk_bytes: Option<u64>,
    is_caught_up: bool,
}

impl Master {
    pub(super) fn hear_stranger(&mut self, now: Time, link: LinkId, message: ToMaster, out: &mut Outbox) {
        match message {
            ToMaster::Hello { term_seen, name, incarnation, role, voter } => {
                let hello = Hello { term_seen, name, incarnation, role: *role, voter: *voter };
                match self.objection_to(&hello) {
                    Some(answer) => self.turn_away(now, link, answer, out),
                    None => self.hear_hello(now, link, hello, out),
                }
            }
            request @ ToMaster::ChangeMembers { .. } if self.gathering_until.is_some() => {
                self.deferred.retain(|(asker, _)| *asker != link);
                self.deferred.push((link, request));
            }
            ToMaster::ChangeMembers { add, remove } => match self.obey_operator(now, &add, &remove, out) {
                Ok(()) => _ = self.unconfirmed.insert(link, Change { made_at: now, added: add }),
                Err(line) => self.turn_away(now, link, Order::Refused(line), out),
            },
            ToMaster::AskStatus => self.send_status(now, link, out),
            ToMaster::AskStanding => self.turn_away(now, link, Order::Standing(self.standing(now)), out),
            _ => out.close(link),
        }
    }

    /// A node of another version gets an answer, since it can read our version from any message.
    pub(super) fn turn_away_garbage(
        &mut self,
        now: Time,
        link: LinkId,
        error: DecodeError,
        out: &mut Outbox,
    ) {
        match error {
            DecodeError::OtherVersion(other) => {
                self.turn_away(now, link, Order::WrongJob(other.to_string()), out)
            }
            DecodeError::Malformed(_) => self.hang_up(now, link, out),
        }
    }

    fn turn_away(&mut self, now: Time, link: LinkId, answer: Order, out: &mut Outbox) {
        self.order(link, answer, out);
        self.hang_up(now, link, out);
    }

    /// A node that has worked for another job may be right and this master wrong, so it is not made to exit.
    fn objection_to(&self, Hello { term_seen, name, role, .. }: &Hello) -> Option<Order> {
        if let Err(error) = Membership::check_name(name) {
            return Some(Order::Refused(error.to_string()));
        }
        let spec = &self.record.state.spec;
        match role {
            Role::Sender { corpus } if *corpus != spec.corpus => {
                let line = format!(
                    "sender {name} reads another corpus than the job's; give it the master's --corpus, and `{}`",
                    self.record.corpus.selection
                );
                Some(if *term_seen == 0 { Order::Refused(line) } else { Order::WrongJob(line) })
            }
            Role::Worker { remembered: Some(state), .. } if state.spec.id() != self.job => {
                Some(Order::WrongJob(format!(
                    "the folder of worker {name} belongs to another job ({}); \
                     start that job's master, or give the worker an empty --dir",
                    difference(&state.spec, spec)
                )))
            }
            _ => None,
        }
    }

    fn hear_hello(&mut self, now: Time, link: LinkId, hello: Hello, out: &mut Outbox) {
        let Hello { term_seen, name, incarnation, role, voter } = hello;
        self.hear_of_term(now, term_seen);
        let kind = match role {
            Role::Worker { disk_bytes, remembered } => {
                if let Some(state) = remembered {
                    self.restore_if_later(now, state, out);
                }
                let is_caught_up = voter.is_caught_up || self.ledger.is_shared();
                self.hear_voter(now, voter);
                return self.consider(
                    now,
                    link,
                    Applicant { name, incarnation, disk_bytes, is_caught_up },
                    out,
                );
            }
            Role::Sender { .. } => NodeKind::Sender(SenderReport::default()),
            Role::Relay { address } => {
                self.shares.join(link);
                NodeKind::Relay { address: clipped(address) }
            }
        };
        let old_links =
            self.nodes.iter().filter(|(_, node)| node.incarnation == incarnation && node.name == name);
        for old in old_links.map(|(&old, _)| old).collect::<Vec<_>>() {
            self.hang_up(now, old, out);
        }
        self.peers.insert(link, Peer::Node);
        self.nodes.insert(link, Node { name, incarnation, kind, heard_at: now, told: Told::nothing(now) });
    }

    /// A worker knows more than the record if that was lost or put back from a copy, or if another master
    /// has led since.
    fn restore_if_later(&mut self, now: Time, remembered: JobState, out: &mut Outbox) {
        let state = &mut self.record.state;
        // A roster that a quorum has not heard of was never confirmed, and must not overrule a leader's.
        let is_later = match self.election.is_won() {
            true => remembered.serial() > state.serial(),
            false => remembered.key() > state.key(),
        };
        let (serial, term, version) = remembered.key();
        if !is_later || serial.max(term).max(version) >= MAX_COUNT {
            return;
        }
        if serial > state.serial() {
            (state.release, state.jump) = (remembered.release, remembered.jump);
        }
        state.roster = remembered.roster;
        self.record.note_as(EventKind::Recovery, now, "restored the job record from a worker".into());
        self.seat_members(now);
        self.save(out);

        // Those who were told of the old state must say hello again, and others may know of a later one still.
        self.election.resign();
        (self.pursuit, self.gathering_until) = (None, Some(now + GATHER_FOR));
        let welcomed = self.links_told().filter(|(_, told)| told.welcome).map(|(link, _)| link);
        for link in welcomed.collect::<Vec<_>>() {
            self.hang_up(now, link, out);
        }
    }

    /// Every node's link, with what it has carried.
    fn links_told(&mut self) -> impl Iterator<Item = (LinkId, &mut Told)> {
        let workers = self.workers.values_mut().filter_map(|slot| Some((slot.link?, &mut slot.told)));
        workers.chain(self.nodes.iter_mut().map(|(&link, node)| (link, &mut node.told)))
    }

    /// Without a quorum this master may be out of date, so a newcomer is first given time to find a better.
    pub(super) fn welcome_newcomers(&mut self, now: Time, out: &mut Outbox) {
        let (has_quorum, mut links) = (self.hears_quorum(now), Vec::new());
        for (link, told) in self.links_told() {
            if !told.welcome && (has_quorum || now >= told.hello_at + GATHER_FOR) {
                told.welcome = true;
                links.push(link);
            }
        }
        for link in links {
            let spec = Box::new(self.record.state.spec.clone());
            self.order_counted(link, Order::Welcome { spec, link: self.record.link.clone() }, out);
        }
    }

    /// Nodes look for another master for as long as this one says that it lacks a quorum.
    pub(super) fn announce_standing(&mut self, now: Time, out: &mut Outbox) {
        let (standing, mut links) = (self.standing(now), Vec::new());
        let doubt = (!standing.has_quorum).then_some(standing);
        for (link, told) in self.links_told() {
            if std::mem::replace(&mut told.doubt, doubt) != doubt {
                links.push(link);
            }
        }
        for link in links {
            self.order_counted(link, Order::Standing(standing), out);
        }
    }

    fn order_counted(&mut self, link: LinkId, order: Order, out: &mut Outbox) {
        match self.nodes.contains_key(&link) {
            true => _ = self.order(link, order, out),
            false => self.order_worker(link, order, out),
        }
    }

    fn consider(&mut self, now: Time, link: LinkId, applicant: Applicant, out: &mut Outbox) {
        let slot = self.workers.get(&applicant.name);
        let holder = slot.filter(|slot| slot.incarnation != Some(applicant.incarnation));
        if let Some(holder) = holder.and_then(|holder| holder.link) {
            self.order_worker(holder, Order::RollCall { number: link.0 }, out);
            self.spare_from_eviction(&applicant.name);
            self.peers.insert(link, Peer::Challenger(Box::new(applicant)));
        } else {
            self.admit(now, link, applicant, out);
        }
    }

    fn admit(&mut self, now: Time, link: LinkId, applicant: Applicant, out: &mut Outbox) {
        let Applicant { name, incarnation, disk_bytes, is_caught_up } = applicant;
        if let Some(old) = self.workers.get(&name).and_then(|slot| slot.link) {
            self.hang_up(now, old, out);
        }
        let slot = self.workers.entry(name.clone()).or_insert_with(|| WorkerSlot::new(now));
        if slot.incarnation.replace(incarnation).is_some_and(|old| old != incarnation) {
            self.record.note_as(EventKind::Recovery, now, format!("worker {name} restarted"));
        }
        (slot.link, slot.disk_bytes, slot.heard_at) = (Some(link), disk_bytes, now);
        (slot.told, slot.votes) = (Told::nothing(now), Votes::new(is_caught_up));
        (slot.franchise, slot.silence) = (self.electorate.franchise(&name), Duration::ZERO);
        let rivals =
            self.peers.iter().filter(|(_, peer)| matches!(peer, Peer::Challenger(it) if it.name == name));
        for number in rivals.map(|(rival, _)| rival.0).collect::<Vec<_>>() {
            self.order_worker(link, Order::RollCall { number }, out);
        }
        self.peers.insert(link, Peer::Worker(name));
    }

    /// Two processes claim one name, and the first has answered since the second came: so the second is a
    /// mistake. Heartbeats would not prove that, as a dead process's can arrive late.
    pub(super) fn refuse_challenger(&mut self, now: Time, link: LinkId, name: &str, out: &mut Outbox) {
        if matches!(self.peers.get(&link), Some(Peer::Challenger(applicant)) if applicant.name == name) {
            let line = format!("a worker named {name} is already running; give this one another --name");
            self.turn_away(now, link, Order::Refused(line), out);
        }
    }

    /// If the first has fallen silent, the second is its replacement.
    pub(super) fn judge_challengers(&mut self, now: Time, out: &mut Outbox) {
        let challengers = self.peers.iter().filter(|(_, peer)| matches!(peer, Peer::Challenger(_)));
        for link in challengers.map(|(&link, _)| link).collect::<Vec<_>>() {
            let Some(Peer::Challenger(applicant)) = self.peers.get(&link) else { continue };
            let holder = self.workers.get(&applicant.name).filter(|slot| slot.link.is_some());
            if holder.is_none_or(|holder| now >= holder.heard_at + NODE_GONE_AFTER)
                && let Some(Peer::Challenger(applicant)) = self.peers.remove(&link)
            {
                self.admit(now, link, *applicant, out);
            }
        }
    }
}

/// How a job that was found differs from the one that is wanted.
pub fn difference(found: &JobSpec, wanted: &JobSpec) -> String {
    if found.corpus != wanted.corpus {
        "its corpus is another, or has changed, or has other --format or --exclude".into()
    } else {
        format!("it has --seed {} --scheme {} --spare {}", found.seed, found.scheme, found.spare)
    }
}
