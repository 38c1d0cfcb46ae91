//! The first message on a link: a node's hello, or an operator's request.

use reshuffle_node::{LinkId, Outbox, Time};
use reshuffle_plan::Membership;
use reshuffle_wire::{
    control::{Order, RoleInfo, SenderReport, Term, ToMaster},
    election::Voter,
    frame::Incarnation,
    message::DecodeError,
};

use super::{
    Master,
    callers::{Applicant, Caller, Node, NodeKind, Told, Votes, clipped},
    quorum::Electorate,
    record::difference,
    roster::PendingChange,
};

struct Hello {
    term_seen: Term,
    name: String,
    incarnation: Incarnation,
    role: RoleInfo,
    voter: Voter,
}

impl Master {
    /// Handles the first message on a link.
    pub(super) fn on_first_message(&mut self, now: Time, link: LinkId, message: ToMaster, out: &mut Outbox) {
        match message {
            ToMaster::Hello { term_seen, name, incarnation, role, voter } => {
                let hello = Hello { term_seen, name, incarnation, role: *role, voter: *voter };
                match self.objection_to(now, &hello, out) {
                    Some(answer) => self.answer_and_close(now, link, answer, out),
                    None => self.on_hello(now, link, hello, out),
                }
            }
            request @ (ToMaster::ChangeMembers { .. } | ToMaster::TakeIn { .. })
                if self.gathering_until.is_some() && self.pending_launch().is_none() =>
            {
                self.deferred.retain(|(asker, _)| *asker != link);
                self.deferred.push((link, request));
            }
            ToMaster::ChangeMembers { add, remove, force } => {
                match self.change_members(now, &add, &remove, force, out) {
                    Ok(()) => _ = self.unconfirmed.insert(link, PendingChange::new(now, add, remove, force)),
                    Err(line) => self.answer_and_close(now, link, Order::Refused(line), out),
                }
            }
            ToMaster::TakeIn { names }
                if names.iter().any(|it| self.was_removed(it) && !self.hears(now, it)) =>
            {
                let line = "a worker that is not heard may be one that was removed".into();
                self.answer_and_close(now, link, Order::Refused(line), out)
            }
            ToMaster::TakeIn { names: mut add } => {
                add.retain(|name| !self.was_removed(name));
                let change = ToMaster::ChangeMembers { add, remove: Vec::new(), force: false };
                self.on_first_message(now, link, change, out)
            }
            ToMaster::AskStatus => self.send_status(now, link, out),
            ToMaster::AskStanding { voided, follows, worker } => {
                // Also of another job, since this master may have only guessed at its own.
                if follows.is_some_and(|(_, term)| term > self.record.term) {
                    self.note_another_master(out);
                }
                let mut standing = self.answer_the_roll(now, voided, out);
                standing.does_without_the_asker = worker.is_some_and(|name| {
                    !self.record.state.roster.members.contains(&name) || self.hears(now, &name)
                });
                self.answer_and_close(now, link, Order::Standing(standing), out)
            }
            ToMaster::AskLaunch { launch, worker, has_ended } => {
                let report = self.report_on_launch(now, launch, worker, has_ended);
                self.answer_and_close(now, link, Order::Launch(Box::new(report)), out)
            }
            ToMaster::EndLaunch { launch } => {
                self.end_launch(launch);
                self.answer_and_close(now, link, Order::Alive, out)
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
    fn objection_to(&mut self, now: Time, hello: &Hello, out: &mut Outbox) -> Option<Order> {
        let Hello { term_seen, name, role, voter, .. } = hello;
        if let Err(error) = Membership::check_name(name) {
            return Some(Order::Refused(error.to_string()));
        }
        if let RoleInfo::Worker { remembered, seal, .. } = role {
            self.note_job_of(name, remembered.as_ref().filter(|_| *term_seen > 0), *seal, voter.is_caught_up);
        }
        let spec = &self.record.state.spec;
        match role {
            RoleInfo::Sender { corpus } if *corpus != spec.corpus => {
                let line = format!(
                    "sender {name} reads another corpus than the job's; give it the master's --corpus, and `{}`",
                    self.record.corpus.selection
                );
                let is_mistaken = *term_seen == 0 && self.hears_quorum(now);
                Some(if is_mistaken {
                    let paths = self.record.state.release.as_ref().map(|_| self.record.corpus.clone());
                    Order::OtherCorpus { corpus: spec.corpus, line, paths }
                } else {
                    Order::WrongJob(line)
                })
            }
            RoleInfo::Worker { remembered: Some(state), .. } if state.spec.id() != self.job => {
                Some(Order::WrongJob(format!(
                    "the folder of worker {name} belongs to another job ({}); \
                     start that job's master, or give the worker an empty --dir",
                    difference(&state.spec, spec)
                )))
            }
            RoleInfo::Worker { remembered, seal, launch, .. } => {
                self.objection_to_launch(now, name, *launch, remembered.as_ref()).or_else(|| {
                    self.objection_to_copy(now, name, &self.examine(remembered.as_ref()?, *seal, voter), out)
                })
            }
            _ => None,
        }
    }

    fn on_hello(&mut self, now: Time, link: LinkId, hello: Hello, out: &mut Outbox) {
        let Hello { term_seen, name, incarnation, role, voter } = hello;
        let kind = match role {
            RoleInfo::Worker { disk, remembered, seal, .. } => {
                let knows_the_job = remembered.is_some();
                let copy = remembered.as_ref().map(|state| self.examine(state, seal, &voter));
                self.observe_proven_term(now, copy.as_ref().map_or(0, |copy| copy.proven_term));
                self.observe_term_seen_by(now, &name, term_seen);
                // It would refuse every order.
                if term_seen > self.election.highest_term() {
                    return self.hang_up(now, link, out);
                }
                self.observe_promise(now, voter.promised);
                if let Some(copy) = copy {
                    self.restore_if_later(now, &name, &copy, term_seen, out);
                }
                if let Some(voided) = voter.voided {
                    self.take_void(now, voided, out);
                }
                let brought_a_few = remembered.as_ref().is_some_and(|it| Electorate::of(it).leaves_a_few());
                let (brought_run, brought_progress) =
                    remembered.map(|it| (it.roster.run, it.progress())).unzip();
                let mut votes = Votes { brought_run, brought_progress, brought_a_few, ..Votes::of(&voter) };
                votes.may_have_a_twin =
                    !knows_the_job || !self.ledger.is_shared() && term_seen <= self.voided_term();
                let folder_secret = voter.folder_secret;
                self.record.note_masters(&voter.masters);
                self.merge_votes(voter);
                let applicant =
                    Applicant { name, incarnation, folder_secret, disk, knows_the_job, votes, heard_at: now };
                return self.admit_or_challenge(now, link, applicant, out);
            }
            RoleInfo::Sender { .. } => NodeKind::Sender(SenderReport::default()),
            RoleInfo::Relay { address } => NodeKind::Relay { address: clipped(address) },
        };
        self.observe_proven_term(now, term_seen);
        if self.record.link.uses_relays() != matches!(kind, NodeKind::Sender(_)) {
            self.relay_rates.join(link);
        }
        let old_links =
            self.nodes.iter().filter(|(_, node)| node.incarnation == incarnation && node.name == name);
        for old in old_links.map(|(&old, _)| old).collect::<Vec<_>>() {
            self.hang_up(now, old, out);
        }
        self.callers.insert(link, Caller::Node);
        self.nodes.insert(link, Node { name, incarnation, kind, heard_at: now, told: Told::nothing(now) });
    }
}
