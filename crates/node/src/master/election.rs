//! Winning a term from the workers, and having them vote on each release before anybody hears of it.
//!
//! A ledger in one master's folder cannot stop a second master. The workers can: any two quorums share a
//! worker, which refuses the older master and tells the newer what the older had proposed.
//! [`reshuffle_wire::election`] has the messages, and `journal/two-masters.md` the argument.

use reshuffle_wire::{
    control::{Order, Term},
    election::{Ballot, Poll, Proposal, ProposedRelease, Standing, Voter},
    frame::Incarnation,
    status::EventKind,
};

use super::{
    Master,
    callers::{SILENT_AFTER, WorkerSlot},
    quorum::Witness,
};
use crate::{Outbox, Time, master_link::SETTLED_AFTER};

/// No honest term, serial or version gets this far, and believing one would leave no room to count on.
pub const MAX_COUNT: u64 = u64::MAX / 2;

pub struct Election {
    incarnation: Incarnation,
    phase: Phase,
    /// Of the record and of every node heard. Above the record's, another master has led since.
    highest_term: Term,
    /// The latest that this master has made or heard of.
    proposal: Option<Proposal>,
    round: Round,
    /// The number and the start of the last round that showed this master to lead.
    confirmed: Option<(u64, Time)>,
    /// Some node, or this master's own copy, has known a term or a release that the record lacked, and no election has been won since.
    record_was_behind: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// Claims no term until it hears a quorum, so a master that only a few can reach disturbs no other.
    Waiting,
    /// Gathers promises for its term.
    Campaigning,
    /// Has a quorum accept, in its own term, the latest proposal of earlier masters.
    Recovering,
    Leading,
}

/// One poll of all workers that are connected as it starts. Later ones wait for the next, since a
/// worker that was elsewhere meanwhile may have voted there.
#[derive(Default)]
struct Round {
    number: u64,
    state: RoundState,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum RoundState {
    #[default]
    Closed,
    Due,
    OpenSince(Time),
}

impl Election {
    pub fn new(incarnation: Incarnation, recorded_term: Term) -> Self {
        let (phase, round) = (Phase::Waiting, Round::default());
        Self {
            incarnation,
            phase,
            highest_term: recorded_term,
            proposal: None,
            round,
            confirmed: None,
            record_was_behind: false,
        }
    }

    pub fn highest_term(&self) -> Term {
        self.highest_term
    }

    pub fn is_won(&self) -> bool {
        self.phase == Phase::Leading
    }

    pub fn distrust_record(&mut self) {
        self.record_was_behind = true;
    }

    pub fn forget_proposal(&mut self) {
        self.proposal = None;
    }

    /// Forgets any claim to lead.
    pub fn resign(&mut self) {
        self.enter(Phase::Waiting, RoundState::Closed);
    }

    fn enter(&mut self, phase: Phase, round: RoundState) {
        tracing::debug!(from = ?self.phase, to = ?phase, "the election moves on");
        (self.phase, self.round.state, self.confirmed) = (phase, round, None);
    }
}

impl Master {
    pub(super) fn ballot(&self) -> Ballot {
        Ballot { term: self.record.term, master: self.election.incarnation }
    }

    /// Whether another master has had a later term.
    /// Such a master gives no orders, until it wins a newer term still.
    pub(super) fn is_superseded(&self) -> bool {
        self.election.highest_term > self.record.term
    }

    /// A shared ledger that was wiped or put back from a snapshot may lack more than the nodes so far have shown.
    pub(super) fn witness(&self) -> Witness {
        if self.ledger.is_shared() && !self.election.record_was_behind {
            Witness::Ledger
        } else {
            Witness::Workers
        }
    }

    pub(super) fn hears_quorum(&self, now: Time) -> bool {
        self.is_quorum(|slot| slot.is_live(now))
    }

    fn is_quorum(&self, counts: impl Fn(&WorkerSlot) -> bool) -> bool {
        self.pending_launch().is_none()
            && self.electorate.is_quorum(self.workers.values().filter(|slot| counts(slot)), self.witness())
    }

    pub(super) fn standing(&self, now: Time) -> Standing {
        Standing {
            job: self.job,
            has_quorum: self.hears_quorum(now),
            has_settled_workers: self
                .members()
                .any(|(_, slot)| slot.is_live(now) && now >= slot.told.hello_at + SETTLED_AFTER),
            serial: self.record.state.serial(),
            ballot: self.ballot(),
        }
    }

    /// The next release, if it has been proposed and may have been accepted. Nothing may contradict it.
    pub(super) fn pending_release(&self) -> Option<&ProposedRelease> {
        self.next_proposal()?.release.as_ref()
    }

    fn next_proposal(&self) -> Option<&Proposal> {
        self.election.proposal.as_ref().filter(|proposal| proposal.serial == self.record.state.serial() + 1)
    }

    /// Steps down if the term is news.
    pub(super) fn observe_term(&mut self, now: Time, term: Term) {
        if term <= self.election.highest_term || term >= MAX_COUNT {
            return;
        }
        if !self.is_superseded() && self.record.term > 0 {
            let line = format!(
                "a master of term {term} has superseded this one, of term {}, which stepped down",
                self.record.term
            );
            self.record.note(now, line);
        }
        self.election.highest_term = term;
        self.election.distrust_record();
        self.election.resign();
    }

    /// Takes in what a worker has promised and accepted elsewhere.
    pub(super) fn merge_votes(&mut self, now: Time, Voter { promised, accepted, .. }: Voter) {
        self.observe_term(now, promised.term);
        if promised.term == self.record.term && promised > self.ballot() {
            self.election.resign();
        }
        let is_news = |proposal: &Proposal| {
            proposal.serial == self.record.state.serial() + 1
                && proposal.ballot <= promised
                && promised.term < MAX_COUNT
                && self.election.proposal.as_ref().is_none_or(|known| known.key() < proposal.key())
        };
        if let Some(proposal) = accepted.filter(is_news) {
            self.election.proposal = Some(proposal);
        }
    }

    /// Puts a release to the vote. [`Self::count_votes`] makes it once a quorum has accepted.
    pub(super) fn propose(&mut self, release: ProposedRelease) {
        assert!(self.election.is_won() && self.pending_release().is_none(), "one proposal for each release");
        self.restate_proposal(Some(release));
        self.election.round.state = RoundState::Due;
    }

    fn restate_proposal(&mut self, release: Option<ProposedRelease>) {
        let serial = self.record.state.serial() + 1;
        self.election.proposal = Some(Proposal { ballot: self.ballot(), serial, release });
    }

    /// Whether a quorum has just said that it follows this master. If not, it is asked.
    /// Heartbeats would not do, since those that a master reads after a pause may be old.
    pub(super) fn confirm_lead(&mut self, now: Time) -> bool {
        let is_fresh = self.election.confirmed.is_some_and(|(_, at)| now < at + SILENT_AFTER);
        if !is_fresh && self.election.is_won() && self.election.round.state == RoundState::Closed {
            self.election.round.state = RoundState::Due;
        }
        is_fresh
    }

    /// Claims a term above all that are known, once a quorum is connected.
    pub(super) fn campaign_if_followed(&mut self, now: Time, out: &mut Outbox) {
        if self.election.phase != Phase::Waiting || !self.hears_quorum(now) {
            return;
        }
        self.election.highest_term += 1;
        self.record.term = self.election.highest_term;
        if self.record.term > 1 {
            self.record.note(now, format!("a master took over in term {}", self.record.term));
        }
        self.save(out);
        self.election.enter(Phase::Campaigning, RoundState::Due);
    }

    /// Moves on to the next phase, or makes the release, once a quorum has answered the open round.
    pub(super) fn count_votes(&mut self, now: Time, out: &mut Outbox) {
        let Round { number, state: RoundState::OpenSince(began) } = self.election.round else { return };
        if !self.is_quorum(|slot| slot.votes.answered == number) {
            return;
        }
        let (phase, release) = (self.election.phase, self.pending_release().cloned());
        match (phase, release) {
            (Phase::Waiting, _) => unreachable!("a waiting master has no round open"),
            (Phase::Campaigning, release) => {
                self.restate_proposal(release);
                self.election.enter(Phase::Recovering, RoundState::Due);
            }
            // The earlier master may have gone further, and only this release's members can tell.
            (Phase::Recovering, Some(release)) => {
                let line = format!("completed the release of epoch {} for an earlier master", release.epoch);
                self.record.note_as(EventKind::Recovery, now, line);
                self.release(now, release, out);
                self.election.enter(Phase::Campaigning, RoundState::Due);
            }
            (Phase::Recovering | Phase::Leading, release) => {
                if let Some(release) = release {
                    self.release(now, release, out);
                    self.restate_proposal(None);
                }
                self.election.enter(Phase::Leading, RoundState::Closed);
                self.election.confirmed = Some((number, began));
                self.election.record_was_behind = false;
            }
        }
    }

    /// Tells restarted workers that they count again, or asks for the round that they need.
    /// A worker has caught up once it has answered in a round that a quorum answered too.
    pub(super) fn catch_workers_up(&mut self, out: &mut Outbox) {
        let Some((confirmed, _)) = self.election.confirmed else { return };
        let mut links = Vec::new();
        for slot in self.workers.values_mut().filter(|slot| slot.told.welcome && !slot.votes.is_caught_up) {
            if slot.votes.answered == confirmed {
                slot.votes.is_caught_up = true;
                links.extend(slot.link);
            } else if slot.votes.polled != confirmed && self.election.round.state == RoundState::Closed {
                self.election.round.state = RoundState::Due;
            }
        }
        for link in links {
            self.order(link, Order::CaughtUp, out);
        }
    }

    /// Starts a round if one is due, or if the open one has lost its quorum. Workers must have been sent the
    /// present roster and release first.
    pub(super) fn poll_workers(&mut self, now: Time, out: &mut Outbox) {
        let Round { number, state } = self.election.round;
        let is_needed = match state {
            RoundState::Closed => false,
            RoundState::Due => true,
            RoundState::OpenSince(_) => {
                !self.is_quorum(|slot| slot.votes.polled == number && slot.is_live(now))
            }
        };
        if !is_needed || !self.is_quorum(|slot| slot.told.welcome && slot.is_live(now)) {
            return;
        }
        let round = number + 1;
        self.election.round = Round { number: round, state: RoundState::OpenSince(now) };
        let poll = Poll { round, master: self.election.incarnation, proposal: self.proposal_to_send() };
        let mut links = Vec::new();
        for slot in self.workers.values_mut().filter(|slot| slot.told.welcome) {
            slot.votes.polled = round;
            links.extend(slot.link);
        }
        for link in links {
            self.order(link, Order::Poll(poll.clone()), out);
        }
    }

    fn proposal_to_send(&self) -> Option<(u64, Option<ProposedRelease>)> {
        let proposal = self.next_proposal().filter(|_| self.election.phase != Phase::Campaigning)?;
        let mut release = proposal.release.clone();
        if let Some(release) = &mut release {
            release.members.take_if(|members| *members == self.record.state.roster.members);
        }
        Some((proposal.serial, release))
    }
}
