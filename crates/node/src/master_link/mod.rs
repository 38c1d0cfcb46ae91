//! A node's link to whichever master leads, and the fence against those that no longer do.

mod search;
mod voter;

use std::time::Duration;

use reshuffle_plan::{JobId, Membership};
use reshuffle_wire::{
    control::{FromMaster, Order, RoleInfo, RunId, Term, ToMaster},
    election::{RollCall, RoundId, Standing, Voter},
    message::{self, DecodeError},
};

pub use self::search::SETTLED_AFTER;
use self::search::Search;
use crate::{Action, Follower, Identity, LinkId, Outbox, Time, machine::ms};

/// How often a node reports even when nothing has changed.
pub const HEARTBEAT: Duration = ms(200);
const REDIAL_AFTER: Duration = ms(100);
/// Longer than an election takes, so that the next master tried is likely to be the leader.
const GIVE_UP_AFTER: Duration = ms(4000);
const MOST_PATIENCE: Duration = ms(32_000);
/// If the election is not over after all, going back to the silent master would cost that long again.
const AVOID_SILENT_FOR: Duration = ms(1500);
/// A master of another job may be there for hours.
const RETRY_WRONG_JOB_AFTER: Duration = ms(500);
const OTHER_JOB: &str =
    "it runs another job; to join that one, restart this node, with an empty --dir if it has one";

pub struct MasterLink {
    identity: Identity,
    addresses: Vec<String>,
    /// The index of the address to dial next.
    next: usize,
    session: Option<Session>,
    /// When to dial if there is no session, or to give the session up if there is.
    deadline: Time,
    /// For how long a master that has spoken may be silent. It is while it saves, and an election is lost with its
    /// links, so this doubles whenever one is given up before it has a quorum.
    patience: Duration,
    heartbeat_at: Time,
    /// The address last given up for its silence, and until when others are preferred.
    avoided: Option<(usize, Time)>,
    search: Search,
    /// The highest that any master has given an order in.
    term: Term,
    voter: Voter,
    /// A node serves one job for all its life.
    job: Option<JobId>,
    /// What was last found in place of the job's master, since that one was last heard.
    wrong_job: Option<String>,
}

/// One link to one master.
struct Session {
    link: LinkId,
    address: usize,
    is_welcomed: bool,
    /// The members of the last roster that it carried.
    roster: Option<Membership>,
    /// That roster's run, and the last round that the node has answered.
    answered: (RunId, RoundId),
}

impl MasterLink {
    pub fn new(identity: Identity, addresses: Vec<String>, term: Term) -> Self {
        assert!(!addresses.is_empty(), "a node needs a master's address");
        Self {
            voter: Voter { knows_other_masters: addresses.len() > 1, ..Voter::default() },
            identity,
            addresses,
            next: 0,
            session: None,
            deadline: Time::ZERO,
            patience: GIVE_UP_AFTER,
            heartbeat_at: Time::ZERO,
            avoided: None,
            search: Search::default(),
            term,
            job: None,
            wrong_job: None,
        }
    }

    pub fn with_folder_secret(mut self, secret: u64) -> Self {
        self.voter.folder_secret = secret;
        self
    }

    /// Whether the link leads to a master, so that its events are for [`Self::receive`] and [`Self::closed`].
    pub fn is(&self, link: LinkId) -> bool {
        self.session.as_ref().is_some_and(|session| session.link == link) || self.search.is(link)
    }

    pub fn is_welcomed(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.is_welcomed)
    }

    /// Until a worker has caught up, its master may have taken old heartbeats for a quorum, and its disk be too old to tell.
    /// A job's only master can be behind only by coming back on an old disk itself.
    pub fn may_be_superseded(&self) -> bool {
        let is_directed = self.session.as_ref().is_some_and(|session| session.roster.is_some());
        (self.voter.knows_other_masters || self.search.is_unproven() || !is_directed)
            && !self.voter.is_caught_up
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn vitals(&self) -> Follower {
        Follower {
            has_master: self.is_welcomed(),
            term: self.term,
            problem: self.wrong_job.clone(),
            worker: None,
        }
    }

    /// Completes "waiting for ...", while no master has welcomed the node.
    pub fn awaited(&self) -> String {
        let why = match &self.wrong_job {
            _ if self.session.is_some() && self.search.lacks_quorum() => {
                " (it hears too few workers; see `reshuffle status`)".into()
            }
            Some(line) => format!(" ({line})"),
            None => String::new(),
        };
        format!("the master at {}{why}", self.addresses.join(", "))
    }

    /// What the other masters have said, while the present one lacks a quorum.
    pub fn roll_call(&self, now: Time) -> Option<RollCall> {
        self.search.roll_call(now, &self.addresses, self.session.as_ref()?.address)
    }

    pub fn will_dial(&self, now: Time) -> bool {
        now >= self.deadline
    }

    /// Keeps the link up, and returns when to be polled again.
    pub fn poll(&mut self, now: Time, out: &mut Outbox, role: impl FnOnce() -> RoleInfo) -> Time {
        if self.will_dial(now) {
            self.dial(now, role(), out);
        }
        let Some(session) = &self.session else { return self.deadline };
        let wake = self.deadline.min(self.heartbeat_at.max(now + ms(1)));
        wake.min(self.search.poll(now, &self.addresses, session.address, out))
    }

    fn dial(&mut self, now: Time, role: RoleInfo, out: &mut Outbox) {
        if let Some(silent) = &self.session {
            self.avoided = Some((silent.address, now + AVOID_SILENT_FOR));
            if self.search.lacks_quorum() {
                self.patience = MOST_PATIENCE.min(self.patience * 2);
            }
        }
        self.hang_up(now, out);
        let is_avoided = self.avoided.is_some_and(|(silent, until)| silent == self.next && now < until);
        let address = (self.next + usize::from(is_avoided)) % self.addresses.len();
        self.next = (address + 1) % self.addresses.len();

        if let RoleInfo::Worker { remembered: Some(state), .. } = &role {
            self.job = Some(state.spec.id());
        }
        let link = out.dial_master(&self.addresses[address]);
        let Identity { name, incarnation } = self.identity.clone();
        let is_blank = matches!(role, RoleInfo::Worker { .. }) && self.job.is_none();
        self.search.blank_worker = is_blank.then(|| name.clone());
        let masters = if self.voter.knows_other_masters { self.addresses.clone() } else { Vec::new() };
        let (term_seen, role, voter) =
            (self.term, role.into(), Voter { masters, ..self.voter.clone() }.into());
        out.send(link, &ToMaster::Hello { term_seen, name, incarnation, role, voter });
        self.session =
            Some(Session { link, address, is_welcomed: false, roster: None, answered: Default::default() });
        (self.deadline, self.heartbeat_at) = (now + GIVE_UP_AFTER, now);
    }

    /// Returns the order if it is one for the node itself to act on.
    pub fn receive(&mut self, now: Time, link: LinkId, body: &[u8], out: &mut Outbox) -> Option<Order> {
        let message = message::decode::<FromMaster>(body);
        if let Ok(FromMaster { order: Order::Standing(standing), .. }) = &message {
            voter::note_void(&mut self.voter, standing);
        }
        if let Some(address) = self.search.end(link) {
            out.close(link);
            if let Ok(FromMaster { order: Order::Standing(standing), .. }) = message {
                self.search.note_answer(now, address, standing);
                self.move_if_better(now, address, standing, out);
            }
            return None;
        }
        let FromMaster { term, order } = match message {
            Ok(message) => message,
            Err(DecodeError::OtherVersion(other)) => {
                FromMaster { term: 0, order: Order::WrongJob(other.to_string()) }
            }
            Err(DecodeError::Malformed(_)) => {
                self.hang_up(now, out);
                return None;
            }
        };
        self.hear(now);
        // These order nothing, so they need no fence. Terms of different jobs say nothing about each other.
        match order {
            Order::Alive => {}
            Order::Refused(line) => out.fail(line),
            order @ Order::OtherCorpus { .. } => return Some(order),
            Order::WrongJob(line) => self.pass_over(now, line, out),
            Order::NameIsTaken => {
                self.voter.was_turned_away = true;
                return Some(Order::NameIsTaken);
            }
            Order::Ping { number } => self.send(&ToMaster::Pong { number }, out),
            Order::Standing(Standing { job, .. }) if self.is_other_job(job) => {
                self.pass_over(now, OTHER_JOB.into(), out)
            }
            Order::Welcome { spec, .. } if self.is_other_job(spec.id()) => {
                self.pass_over(now, OTHER_JOB.into(), out)
            }
            Order::Standing(standing) => self.search.set_standing(now, standing),
            order => return self.fence(now, term, order, out),
        }
        None
    }

    /// As [`Machine::receive_part`](crate::Machine::receive_part), for any link.
    pub fn receive_part(&mut self, now: Time, link: LinkId) {
        if self.session.as_ref().is_some_and(|session| session.link == link) {
            self.hear(now);
        }
    }

    fn hear(&mut self, now: Time) {
        if self.search.has_quorum_since().is_some_and(|since| now >= since + self.patience) {
            self.patience = GIVE_UP_AFTER;
        }
        self.deadline = now + self.patience;
    }

    fn is_other_job(&self, job: JobId) -> bool {
        self.job.is_some_and(|ours| ours != job)
    }

    /// Lets an order pass only from a master that has welcomed the node, in a term no older than any seen.
    fn fence(&mut self, now: Time, term: Term, order: Order, out: &mut Outbox) -> Option<Order> {
        let session = self.session.as_mut()?;
        let is_acceptable = match (&order, &session.roster) {
            _ if term < self.term => false,
            (Order::Welcome { spec, .. }, _) => spec.is_valid(),
            (Order::Poll(poll), Some(roster)) => voter::vote(&mut self.voter, term, poll, roster),
            (Order::Poll(_), None) => false,
            _ => session.is_welcomed,
        };
        if !is_acceptable {
            tracing::warn!(term, newest = self.term, "refused an order");
            self.hang_up(now, out);
            return None;
        }
        self.term = term;
        match &order {
            Order::Welcome { spec, .. } => {
                (session.is_welcomed, self.wrong_job, self.job) = (true, None, Some(spec.id()));
                self.search.blank_worker = None;
                out.actions.push(Action::Follow(session.link));
            }
            Order::Direct(directive) => {
                if let Some(roster) = &directive.roster {
                    (session.roster, session.answered.0) = (Some(roster.members.clone()), roster.run);
                }
                if let Some((serial, ..)) = directive.release {
                    self.search.set_serial(serial);
                }
            }
            Order::Poll(poll) => {
                session.answered.1 = RoundId(term, poll.master, poll.round);
                self.send(&ToMaster::Vote { round: poll.round }, out);
            }
            Order::CaughtUp => {
                (self.voter.is_caught_up, self.voter.caught_up_in) = (true, session.answered);
                self.voter.voided = None;
            }
            _ => {}
        }
        Some(order)
    }

    fn move_if_better(&mut self, now: Time, address: usize, other: Standing, out: &mut Outbox) {
        if self.session.is_some() && self.search.prefers(now, address, &other, self.job.is_some()) {
            tracing::info!(to = self.addresses[address], "moving to another master");
            self.send(&ToMaster::Leaving { term: other.ballot.term }, out);
            self.hang_up(now, out);
            (self.next, self.avoided, self.deadline) = (address, None, now);
        }
    }

    /// For a worker that finds, only after the welcome, that its disk belongs to another job.
    pub fn disown_job(&mut self, now: Time, line: String, out: &mut Outbox) {
        let Voter { knows_other_masters, folder_secret, .. } = self.voter;
        (self.job, self.term, self.voter) =
            (None, 0, Voter { knows_other_masters, folder_secret, ..Voter::default() });
        self.pass_over(now, line, out);
    }

    /// Leaves a master that runs another job, for the reason given, and keeps looking for the right one.
    fn pass_over(&mut self, now: Time, line: String, out: &mut Outbox) {
        let Some(session) = &self.session else { return };
        let line = format!("the one at {} will not do: {line}", self.addresses[session.address]);
        if self.wrong_job.as_ref() != Some(&line) {
            tracing::warn!("waiting for this job's master; {line}");
        }
        self.wrong_job = Some(line);
        self.hang_up(now, out);
        self.deadline = now + RETRY_WRONG_JOB_AFTER;
    }

    pub fn closed(&mut self, now: Time, link: LinkId) {
        if self.search.end(link).is_none() {
            (self.session, self.deadline) = (None, now + REDIAL_AFTER);
        }
    }

    fn hang_up(&mut self, now: Time, out: &mut Outbox) {
        if let Some(session) = self.session.take() {
            out.close(session.link);
        }
        self.search.stop(out);
        self.deadline = now + REDIAL_AFTER;
    }

    pub fn heartbeat_is_due(&self, now: Time) -> bool {
        self.session.is_some() && now >= self.heartbeat_at
    }

    /// Sends the node's state, which doubles as its heartbeat.
    pub fn report(&mut self, now: Time, report: &ToMaster, out: &mut Outbox) {
        self.heartbeat_at = now + HEARTBEAT;
        self.send(report, out);
    }

    pub fn send(&self, message: &ToMaster, out: &mut Outbox) {
        if let Some(session) = &self.session {
            out.send(session.link, message);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_master_is_passed_over_while_a_standby_is_being_elected() {
        let identity = Identity { name: "r0".into(), incarnation: 1 };
        let mut link = MasterLink::new(identity, vec!["paused".into(), "standby".into()], 0);
        let dialled = [0, 4000, 4200, 5400, 5600].map(|now| {
            let mut out = Outbox::default();
            link.poll(ms(now), &mut out, || RoleInfo::Relay { address: String::new() });
            if now > 0 {
                link.closed(ms(now), LinkId(1));
            }
            out.actions.into_iter().find_map(|action| match action {
                Action::Dial { address, .. } => Some(address),
                _ => None,
            })
        });
        assert_eq!(dialled.map(Option::unwrap), ["paused", "standby", "standby", "standby", "paused"]);
    }

    /// Dials, and hears these standings, each so long after that. Returns how long it then bears silence.
    fn patience_after(link: &mut MasterLink, standings: &[(u64, bool)]) -> Duration {
        let (dialled_at, mut out) = (link.deadline, Outbox::default());
        link.poll(dialled_at, &mut out, || RoleInfo::Relay { address: String::new() });
        let mut now = dialled_at;
        for &(after, has_quorum) in standings {
            now = dialled_at + ms(after);
            let order = Order::Standing(search::tests::standing(has_quorum));
            let message = message::encode(&FromMaster { term: 0, order });
            link.receive(now, LinkId(1), &message[message::LENGTH_BYTES..], &mut out);
        }
        link.deadline - now
    }

    #[test]
    fn nodes_outwait_a_master_whose_every_save_breaks_off_its_election() {
        let identity = Identity { name: "r0".into(), incarnation: 1 };
        let mut link = MasterLink::new(identity, vec!["slow".into(), "slow too".into()], 0);
        let waits = [(); 5].map(|()| patience_after(&mut link, &[(0, false)]).as_secs());
        assert_eq!(waits, [4, 8, 16, 32, 32]);
        assert_eq!(patience_after(&mut link, &[]), GIVE_UP_AFTER, "for one that has not spoken");
        assert_eq!(patience_after(&mut link, &[(0, true), (10_000, true)]), MOST_PATIENCE);
        for _ in 0..2 {
            assert_eq!(patience_after(&mut link, &[(0, true), (32_000, true)]), GIVE_UP_AFTER);
        }
    }
}
