//! The first message on a link: a node's hello, or an operator's request.

use reshuffle_plan::Membership;
use reshuffle_wire::{
    control::{JobState, Order, Role, SenderReport, Term, ToMaster},
    election::Voter,
    frame::Incarnation,
    message::DecodeError,
    status::EventKind,
};

use super::{
    GATHER_FOR, Master,
    election::MAX_COUNT,
    peers::{Applicant, Node, NodeKind, Peer, Told, clipped},
    record::difference,
    roster::PendingChange,
};
use crate::{LinkId, Outbox, Time};

struct Hello {
    term_seen: Term,
    name: String,
    incarnation: Incarnation,
    role: Role,
    voter: Voter,
}

impl Master {
    /// Handles the first message on a link.
    pub(super) fn on_first_message(&mut self, now: Time, link: LinkId, message: ToMaster, out: &mut Outbox) {
        match message {
            ToMaster::Hello { term_seen, name, incarnation, role, voter } => {
                let hello = Hello { term_seen, name, incarnation, role: *role, voter: *voter };
                match self.objection_to(now, &hello) {
                    Some(answer) => self.answer_and_close(now, link, answer, out),
                    None => self.on_hello(now, link, hello, out),
                }
            }
            request @ ToMaster::ChangeMembers { .. } if self.gathering_until.is_some() => {
                self.deferred.retain(|(asker, _)| *asker != link);
                self.deferred.push((link, request));
            }
            ToMaster::ChangeMembers { add, remove } => match self.change_members(now, &add, &remove, out) {
                Ok(()) => _ = self.unconfirmed.insert(link, PendingChange { made_at: now, added: add }),
                Err(line) => self.answer_and_close(now, link, Order::Refused(line), out),
            },
            ToMaster::AskStatus => self.send_status(now, link, out),
            ToMaster::AskStanding => {
                self.answer_and_close(now, link, Order::Standing(self.standing(now)), out)
            }
            _ => out.close(link),
        }
    }

    /// Closes a link that carried what cannot be decoded.
    /// A node of another version gets an answer, since it can read our version from any message.
    pub(super) fn on_undecodable(&mut self, now: Time, link: LinkId, error: DecodeError, out: &mut Outbox) {
        match error {
            DecodeError::OtherVersion(other) => {
                self.answer_and_close(now, link, Order::WrongJob(other.to_string()), out)
            }
            DecodeError::Malformed(_) => self.hang_up(now, link, out),
        }
    }

    pub(super) fn answer_and_close(&mut self, now: Time, link: LinkId, answer: Order, out: &mut Outbox) {
        self.order(link, answer, out);
        self.hang_up(now, link, out);
    }

    /// The answer for a node that cannot be admitted.
    /// A node that has worked for another job may be right and this master wrong, so it is not made to exit.
    fn objection_to(&self, now: Time, Hello { term_seen, name, role, .. }: &Hello) -> Option<Order> {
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
                let is_mistaken = *term_seen == 0 && self.hears_quorum(now);
                Some(if is_mistaken { Order::Refused(line) } else { Order::WrongJob(line) })
            }
            Role::Worker { remembered: Some(state), .. } if state.spec.id() != self.job => {
                Some(Order::WrongJob(format!(
                    "the folder of worker {name} belongs to another job ({}); \
                     start that job's master, or give the worker an empty --dir",
                    difference(&state.spec, spec)
                )))
            }
            // Its releases would pass for later ones of this run, and bring their membership with them.
            Role::Worker { remembered: Some(state), .. }
                if state.roster.run != self.record.state.roster.run =>
            {
                let (theirs, ours) = (state.release.as_ref()?, self.record.state.release.as_ref()?);
                Some(Order::WrongJob(format!(
                    "the folder of worker {name} belongs to another run of this job, at epoch {}, than the master's, \
                     at epoch {}; give whichever is left over an empty --dir",
                    theirs.epoch, ours.epoch
                )))
            }
            _ => None,
        }
    }

    fn on_hello(&mut self, now: Time, link: LinkId, hello: Hello, out: &mut Outbox) {
        let Hello { term_seen, name, incarnation, role, voter } = hello;
        self.observe_term(now, term_seen);
        let kind = match role {
            Role::Worker { disk, remembered } => {
                if let Some(state) = remembered {
                    self.restore_if_later(now, state, out);
                }
                let is_caught_up = voter.is_caught_up || self.ledger.is_shared();
                self.merge_votes(now, voter);
                let applicant = Applicant { name, incarnation, disk, is_caught_up, heard_at: now };
                return self.admit_or_challenge(now, link, applicant, out);
            }
            Role::Sender { .. } => NodeKind::Sender(SenderReport::default()),
            Role::Relay { address } => {
                self.relay_rates.join(link);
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

    /// Takes a worker's copy of the job's state, if that is later than the record's.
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
        self.update_slots(now);
        self.save(out);

        // Those who were told of the old state must say hello again, and others may know of a later one still.
        self.election.resign();
        (self.delivery, self.gathering_until) = (None, Some(now + GATHER_FOR));
        let welcomed = self.links_told().filter(|(_, told)| told.welcome).map(|(link, _)| link);
        for link in welcomed.collect::<Vec<_>>() {
            self.hang_up(now, link, out);
        }
    }
}
