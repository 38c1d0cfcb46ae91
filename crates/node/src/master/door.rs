//! Who is let in, and what a newcomer can teach the master.

use reshuffle_plan::{JobSpec, Membership};
use reshuffle_wire::{
    control::{JobState, Order, Role, SenderReport, Term, ToMaster},
    frame::Incarnation,
    message::DecodeError,
    status::EventKind,
};

use super::{
    GATHER_FOR, Master,
    peers::{NODE_GONE_AFTER, Node, NodeKind, Peer, Told, WorkerSlot, clipped},
    roster::Change,
};
use crate::{LinkId, Outbox, Time};

/// No honest term, serial or version gets this far, and believing one would leave no room to count on.
const MAX_COUNT: u64 = u64::MAX / 2;

pub struct Applicant {
    name: String,
    incarnation: Incarnation,
    disk_bytes: Option<u64>,
}

impl Master {
    pub(super) fn hear_stranger(&mut self, now: Time, link: LinkId, message: ToMaster, out: &mut Outbox) {
        let outcome = match message {
            ToMaster::Hello { term_seen, name, incarnation, role } => {
                self.hear_hello(now, link, term_seen, name, incarnation, *role, out)
            }
            request @ ToMaster::ChangeMembers { .. } if self.gathering_until.is_some() => {
                self.deferred.retain(|(asker, _)| *asker != link);
                return self.deferred.push((link, request));
            }
            ToMaster::ChangeMembers { add, remove } => self
                .change_members(now, &add, &remove, "an operator", out)
                .map(|()| _ = self.unconfirmed.insert(link, Change { made_at: now, added: add })),
            ToMaster::AskStatus => return self.send_status(now, link, out),
            _ => return out.close(link),
        };
        if let Err(line) = outcome {
            self.refuse(now, link, line, out);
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
            DecodeError::OtherVersion(other) => self.refuse(now, link, other.to_string(), out),
            DecodeError::Malformed(_) => self.hang_up(now, link, out),
        }
    }

    fn refuse(&mut self, now: Time, link: LinkId, line: String, out: &mut Outbox) {
        self.order(link, Order::Refused(line), out);
        self.hang_up(now, link, out);
    }

    #[allow(clippy::too_many_arguments, reason = "they are the fields of one message")]
    fn hear_hello(
        &mut self,
        now: Time,
        link: LinkId,
        term_seen: Term,
        name: String,
        incarnation: Incarnation,
        role: Role,
        out: &mut Outbox,
    ) -> Result<(), String> {
        Membership::check_name(&name).map_err(|error| error.to_string())?;
        let spec = &self.record.state.spec;
        let kind = match role {
            Role::Sender { corpus } if corpus != spec.corpus => {
                return Err(format!(
                    "sender {name} reads another corpus than the job's; give it the master's --corpus, and `{}`",
                    self.record.corpus.selection
                ));
            }
            Role::Worker { remembered: Some(state), .. } if state.spec.id() != spec.id() => {
                let difference = difference(&state.spec, spec);
                return Err(format!(
                    "the folder of worker {name} belongs to another job ({difference}); empty it, or give it another --dir"
                ));
            }
            Role::Worker { disk_bytes, remembered } => {
                self.catch_up(now, term_seen, remembered, out);
                self.consider(now, link, Applicant { name, incarnation, disk_bytes }, out);
                return Ok(());
            }
            Role::Sender { .. } => NodeKind::Sender(SenderReport::default()),
            Role::Relay { address } => {
                self.shares.join(link);
                NodeKind::Relay { address: clipped(address) }
            }
        };
        self.catch_up(now, term_seen, None, out);
        let old_links =
            self.nodes.iter().filter(|(_, node)| node.incarnation == incarnation && node.name == name);
        for old in old_links.map(|(&old, _)| old).collect::<Vec<_>>() {
            self.hang_up(now, old, out);
        }
        self.peers.insert(link, Peer::Node);
        self.nodes.insert(link, Node { name, incarnation, kind, heard_at: now, told: Told::default() });
        Ok(())
    }

    /// A node can know more than the record only if the record was lost or put back from a copy, or if
    /// this master has been replaced. In the last case the save fails.
    fn catch_up(&mut self, now: Time, term_seen: Term, remembered: Option<JobState>, out: &mut Outbox) {
        let state = &mut self.record.state;
        let mut restored = false;
        if let Some(JobState { roster, release, jump, .. }) = remembered {
            if release
                .as_ref()
                .is_some_and(|release| (state.serial() + 1..MAX_COUNT).contains(&release.serial))
            {
                (state.release, state.jump, restored) = (release, jump, true);
            }
            // Two first rosters can differ, and the one under which an epoch was released is the job's.
            let supersedes =
                roster.version > state.roster.version || (restored && roster.version == state.roster.version);
            if supersedes && roster.version < MAX_COUNT {
                (state.roster, restored) = (roster, true);
            }
        }
        // While gathering we have welcomed nobody, so even our own term must be another master's.
        let outdated =
            term_seen > self.record.term || (term_seen == self.record.term && self.gathering_until.is_some());
        if !(restored || outdated && term_seen < MAX_COUNT) {
            return;
        }
        if outdated {
            self.record.term = term_seen.min(MAX_COUNT) + 1;
        }
        if restored {
            self.record.note_as(EventKind::Recovery, now, "restored the job record from a worker".into());
            self.seat_members(now);
        }
        self.save(out);
        self.start_afresh(now, out);
    }

    /// Those welcomed under the old term or state must say hello again.
    fn start_afresh(&mut self, now: Time, out: &mut Outbox) {
        self.pursuit = None;
        if self.gathering_until.replace(now + GATHER_FOR).is_none() {
            for link in self.peers.keys().copied().collect::<Vec<_>>() {
                self.hang_up(now, link, out);
            }
        }
    }

    fn consider(&mut self, now: Time, link: LinkId, applicant: Applicant, out: &mut Outbox) {
        let slot = self.workers.get(&applicant.name);
        let holder = slot.filter(|slot| slot.incarnation != Some(applicant.incarnation));
        if let Some(holder) = holder.and_then(|holder| holder.link) {
            self.order_worker(holder, Order::RollCall { number: link.0 }, out);
            self.peers.insert(link, Peer::Challenger(Box::new(applicant)));
        } else {
            self.admit(now, link, applicant, out);
        }
    }

    fn admit(&mut self, now: Time, link: LinkId, applicant: Applicant, out: &mut Outbox) {
        let Applicant { name, incarnation, disk_bytes } = applicant;
        if let Some(old) = self.workers.get(&name).and_then(|slot| slot.link) {
            self.hang_up(now, old, out);
        }
        let slot = self.workers.entry(name.clone()).or_insert_with(|| WorkerSlot::new(now));
        if slot.incarnation.replace(incarnation).is_some_and(|old| old != incarnation) {
            self.record.note_as(EventKind::Recovery, now, format!("worker {name} restarted"));
        }
        (slot.link, slot.disk_bytes, slot.heard_at) = (Some(link), disk_bytes, now);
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
            self.refuse(now, link, line, out);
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
