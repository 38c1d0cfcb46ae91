//! Winning a term from the workers, and having them vote on each release before anybody hears of it.
//!
//! A ledger in one master's folder cannot stop a second master. The workers can: any two quorums share a
//! worker, which refuses the older master and tells the newer what the older had proposed.
//! [`reshuffle_wire::election`] has the messages, and `journal/two-masters.md` the argument.

use std::collections::BTreeMap;

use reshuffle_node::{Outbox, Time, master_link::SETTLED_AFTER};
use reshuffle_wire::{
    control::{Order, Term},
    election::{Ballot, FreshStart, Poll, Proposal, ProposedRelease, Restart, RoundId, Standing, Voter},
    frame::Incarnation,
    status::EventKind,
};

use super::{
    Master,
    callers::{SILENT_AFTER, WorkerSlot},
    quorum::Witness,
};

/// No honest term, serial or version gets this far, and believing one would leave no room to count on.
pub const MAX_COUNT: u64 = u64::MAX / 2;
/// How far a worker's bare word can take the term at one go. It must count
/// for something, since a disk's seal may be missing, older than its term, or of other credentials.
const MAX_UNSEALED_TERMS: u64 = 1 << 16;

pub struct Election {
    incarnation: Incarnation,
    phase: Phase,
    has_ever_won: bool,
    /// Of the record and of every node heard. Above the record's, another master has led since.
    highest_term: Term,
    /// The latest that this master has made or heard of.
    proposal: Option<Proposal>,
    /// The last of its own that it has taken back.
    withdrawn: Option<(u64, Ballot, bool)>,
    /// The last that it knows of, for each voter or member.
    restarts: BTreeMap<String, Restart>,
    /// The members that have no vote yet, as every poll has named them since the round in each.
    joiners: Vec<Restart>,
    fresh_start: Option<FreshStart>,
    round: Round,
    /// The number and the start of the last round that showed this master to lead.
    confirmed: Option<(u64, Time)>,
    /// When it last woke from a pause in which another may have taken over.
    woke_at: Option<Time>,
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
            has_ever_won: false,
            highest_term: recorded_term,
            proposal: None,
            withdrawn: None,
            restarts: BTreeMap::new(),
            joiners: Vec::new(),
            fresh_start: None,
            round,
            confirmed: None,
            woke_at: None,
        }
    }

    pub fn highest_term(&self) -> Term {
        self.highest_term
    }

    pub fn is_won(&self) -> bool {
        self.phase == Phase::Leading
    }

    pub fn forget_proposal(&mut self) {
        self.proposal = None;
    }

    /// No answer that was given until now counts.
    pub fn call_for_a_round(&mut self) {
        self.round.state = RoundState::Due;
    }

    /// Forgets any claim to lead.
    pub fn resign(&mut self) {
        self.joiners.clear();
        self.enter(Phase::Waiting, RoundState::Closed);
    }

    fn enter(&mut self, phase: Phase, round: RoundState) {
        tracing::debug!(from = ?self.phase, to = ?phase, "the election moves on");
        (self.phase, self.round.state, self.confirmed) = (phase, round, None);
        self.has_ever_won |= phase == Phase::Leading;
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

    /// A shared ledger that is blank, or was put back from a snapshot, may lack more than the nodes so far have shown.
    pub(super) fn witness(&self) -> Witness {
        if self.ledger.is_shared() && !self.record.is_in_doubt { Witness::Ledger } else { Witness::Workers }
    }

    pub(super) fn hears_quorum(&self, now: Time) -> bool {
        self.is_quorum(|slot| slot.is_live(now))
    }

    fn is_quorum(&self, counts: impl Fn(&WorkerSlot) -> bool) -> bool {
        self.pending_launch().is_none()
            && self.doubtful_copy.is_none()
            && !self.awaits_standbys
            && !self.may_be_left_over()
            && self.has_one_of_the_first(&counts)
            && self.electorate.is_quorum(self.workers.values().filter(|slot| counts(slot)), self.witness())
    }

    /// Any release or confirmed change is on the disks of most voters, so one of those that have come would have shown it.
    fn is_unproven(&self) -> bool {
        let run = self.record.state.roster.run;
        let has_shown = |slot: &&WorkerSlot| slot.rights.is_voter && slot.votes.brought_run == Some(run);
        !self.election.has_ever_won
            && !self.record.is_blank()
            && self.workers.values().filter(has_shown).count() * 2 <= self.electorate.voters().len()
    }

    pub(super) fn standing(&self, now: Time) -> Standing {
        let has_quorum = self.hears_quorum(now);
        Standing {
            job: self.job,
            run: self.record.state.run().filter(|_| self.launch.is_none()),
            is_standby: false,
            has_quorum,
            waits_with_most: !has_quorum && self.hears_most_members(now),
            does_without_the_asker: false,
            is_unproven: !has_quorum && self.is_unproven(),
            has_settled_workers: self
                .members()
                .any(|(_, slot)| slot.is_live(now) && now >= slot.told.hello_at + SETTLED_AFTER),
            has_heard_of_another: self.has_heard_of_another_than(self.record.state.roster.run),
            progress: self.record.state.progress(),
            signed_off: self.record.state.roster.signed_off(),
            voided: self.sealed_void(self.record.state.roster.run),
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

    /// Takes in a worker's bare word on a term. One that is out of all proportion is a lie if a quorum has told us
    /// theirs, and is otherwise approached a hello at a time.
    pub(super) fn observe_term(&mut self, now: Time, term: Term) {
        let limit = self.election.highest_term.saturating_add(MAX_UNSEALED_TERMS);
        if term <= limit || !self.election.is_won() {
            self.observe_proven_term(now, term.min(limit));
        }
    }

    /// Even a leader approaches a member's term. A liar may have driven another master's up, and a worker that has
    /// heard that one refuses every order below it.
    pub(super) fn observe_term_seen_by(&mut self, now: Time, name: &String, term: Term) {
        let limit = self.election.highest_term.saturating_add(MAX_UNSEALED_TERMS);
        self.observe_term(now, if self.has_or_will_have_a_vote(name) { term.min(limit) } else { term });
    }

    /// Steps down if the term is news. A seal, a sender or a relay must have vouched for it.
    pub(super) fn observe_proven_term(&mut self, now: Time, term: Term) {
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
        self.record.is_in_doubt = true;
        self.election.resign();
    }

    /// Steps down if a worker has promised a higher ballot elsewhere.
    pub(super) fn observe_promise(&mut self, now: Time, promised: Ballot) {
        self.observe_term(now, promised.term);
        if promised.term == self.record.term && promised > self.ballot() {
            self.election.resign();
        }
    }

    /// Takes in what a worker has accepted elsewhere.
    pub(super) fn merge_votes(&mut self, voter: Voter) {
        let Voter { promised, accepted, seal, restarts, fresh_start, .. } = voter;
        let is_news = |proposal: &Proposal| {
            proposal.serial == self.record.state.serial() + 1
                // Whoever signed the roster off had first settled all that was proposed in earlier terms.
                && proposal.ballot.term >= self.record.state.roster.term
                && proposal.ballot <= promised
                && promised.term < MAX_COUNT
                && self.election.proposal.as_ref().is_none_or(|known| known.key() < proposal.key())
                && self.election.withdrawn != Some(proposal.key())
                && proposal
                    .release
                    .as_ref()
                    .zip(self.record.state.run())
                    .is_none_or(|(it, run)| it.run == run)
                && self.sealer.accepts_proposal(self.job, proposal, seal)
        };
        if let Some(proposal) = accepted.filter(is_news) {
            self.election.proposal = Some(proposal);
        }
        let is_ours = |FreshStart(round, run): &FreshStart| {
            round.0 <= self.election.highest_term && *run == self.record.state.roster.run
        };
        self.election.fresh_start =
            self.election.fresh_start.filter(is_ours).max(fresh_start.filter(is_ours));
        for restart in restarts {
            let Restart(name, _, round, _) = &restart;
            let is_later = self.election.restarts.get(name).is_none_or(|known| known.2 < *round);
            if is_later && round.0 <= self.election.highest_term && self.has_or_will_have_a_vote(name) {
                self.election.restarts.insert(name.clone(), restart);
            }
        }
    }

    /// Has a worker catch up again if it did so in another run, or if another process has taken its name since.
    pub(super) fn review_catch_ups(&mut self) {
        let run = self.record.state.run();
        for (name, slot) in &mut self.workers {
            let successor = self.election.restarts.get(name).filter(|it| Some(it.1) != slot.incarnation);
            let outdated = slot.votes.caught_up_in.take_if(|(theirs, round)| {
                run.is_some_and(|run| run != *theirs)
                    || successor.is_some_and(|it| it.2 > *round)
                    || self.election.fresh_start.is_some_and(|it| it.1 == *theirs && it.0 > *round)
                    || self.record.voided_in(*theirs).is_some_and(|it| it.1 >= round.0)
            });
            let has_moved = successor.is_some_and(|it| {
                it.3 != slot.folder_mark() && self.election.fresh_start.is_none_or(|fresh| fresh.0 < it.2)
            });
            slot.votes.may_have_a_twin |= (outdated.is_some() || has_moved) && !self.ledger.is_shared();
        }
    }

    /// Takes back this master's own proposal, if it has a member that is one no longer.
    ///
    /// Nobody has released it, unless another master has won a later term. If so, the election that follows here
    /// learns of that master's proposal. If not, it has a quorum accept that the release is still open.
    pub(super) fn withdraw_outdated_proposal(&mut self) {
        let members = &self.record.state.roster.members;
        let proposed = self.pending_release().and_then(|release| release.members.as_ref());
        if self.election.is_won()
            && proposed.is_some_and(|it| it.names().iter().any(|it| !members.contains(it)))
        {
            self.election.withdrawn = self.election.proposal.as_ref().map(Proposal::key);
            self.restate_proposal(None);
            self.election.resign();
        }
    }

    /// Whether a quorum has vouched for the record under these credentials.
    pub(super) fn is_sealed(&self) -> bool {
        self.record.sealed_under == self.sealer.id()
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

    /// What it tells operators. After a long pause it has old heartbeats, so only a round shows that it still leads.
    pub(super) fn is_sure_to_lead(&self, now: Time) -> bool {
        let Election { confirmed, woke_at, .. } = self.election;
        self.election.is_won()
            && self.hears_quorum(now)
            && !self.may_have_slept_through_a_takeover(now)
            && confirmed.map(|(_, began)| began) >= woke_at
    }

    pub(super) fn doubt_lead_after_a_pause(&mut self, now: Time) {
        if self.may_have_slept_through_a_takeover(now) {
            self.election.woke_at = Some(now);
        }
    }

    /// An open round finishes first, or a master that stalls in each would never count any votes.
    pub(super) fn call_for_a_round_if_in_doubt(&mut self) {
        let Election { confirmed, woke_at, .. } = self.election;
        if self.election.round.state == RoundState::Closed
            && confirmed.is_some_and(|(_, began)| Some(began) < woke_at)
        {
            self.election.call_for_a_round();
        }
    }

    /// No pause of this length counts against the workers' heartbeats, and many in a row outlast their patience.
    fn may_have_slept_through_a_takeover(&self, now: Time) -> bool {
        now > self.decided_at + SILENT_AFTER
            && self.workers.values().any(|slot| slot.votes.knows_other_masters)
    }

    /// Whether this master leads, and its last round has a quorum among the voters that no operator has removed.
    /// If that takes another round, it is asked for.
    pub(super) fn is_upheld_by_the_required(&mut self, now: Time) -> bool {
        let Round { number, state } = self.election.round;
        if !self.election.is_won() || state == RoundState::Due {
            return false;
        }
        let required = |counts: &dyn Fn(&WorkerSlot) -> bool| {
            self.is_quorum(|slot| slot.rights.is_required && counts(slot))
        };
        let is_upheld = required(&|slot| slot.votes.answered == number);
        if !required(&|slot| slot.votes.polled == number)
            && required(&|slot| slot.told.welcome && slot.is_live(now))
        {
            self.election.call_for_a_round();
        }
        is_upheld
    }

    /// Claims a term above all that are known, once a quorum is connected.
    pub(super) fn campaign_if_followed(&mut self, now: Time, out: &mut Outbox) {
        if self.election.phase != Phase::Waiting || !self.hears_quorum(now) {
            return;
        }
        if let Some(line) = self.objection_to_founding().cloned() {
            self.deposed = true;
            return out.fail(line);
        }
        self.objection_to_founding = None;
        self.election.highest_term = self.election.highest_term.max(self.voided_term()) + 1;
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
                if !self.is_sealed() {
                    self.record.sealed_under = self.sealer.id();
                    self.save(out);
                }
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
                    self.workers.values_mut().for_each(|slot| slot.votes.was_turned_away = false);
                }
                self.election.enter(Phase::Leading, RoundState::Closed);
                self.election.confirmed = Some((number, began));
                if std::mem::take(&mut self.record.is_in_doubt) && self.ledger.is_shared() {
                    self.save(out);
                }
            }
        }
    }

    /// Tells restarted workers that they count again, or asks for the round that they need.
    /// A worker has caught up once it has answered in a round that a quorum answered too.
    pub(super) fn catch_workers_up(&mut self, out: &mut Outbox) {
        let Some((confirmed, _)) = self.election.confirmed else { return };
        let (run, mut links) = (self.record.state.roster.run, Vec::new());
        let round = RoundId(self.record.term, self.election.incarnation, confirmed);
        let lags = |slot: &WorkerSlot| slot.votes.caught_up_in.is_none_or(|(theirs, _)| theirs != run);
        for slot in self.workers.values_mut().filter(|slot| slot.told.welcome && lags(slot)) {
            if slot.votes.answered == confirmed {
                slot.votes.caught_up_in = Some((run, round));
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
        if !is_needed
            || !self.record.first_to_save.is_empty()
            || !self.is_quorum(|slot| slot.told.welcome && slot.is_live(now))
        {
            return;
        }
        let round = number + 1;
        self.election.round = Round { number: round, state: RoundState::OpenSince(now) };
        let (master, proposal) = (self.election.incarnation, self.proposal_to_send());
        let sent = self.next_proposal().filter(|_| proposal.is_some());
        let seal = sent.and_then(|proposal| self.sealer.seal_proposal(self.job, proposal));
        let mut restarts = self.note_restarts(round);
        // Each joiner that comes needs a round, so they are not named to all before a release is due.
        if !self.election.joiners.is_empty() || self.pending_release().is_some() {
            restarts.extend_from_slice(self.note_joiners(round));
        }
        let poll = Poll { round, master, proposal, seal, restarts, fresh_start: None };
        let mut orders = Vec::new();
        for slot in self.workers.values_mut().filter(|slot| slot.told.welcome) {
            slot.votes.polled = round;
            let mut poll = poll.clone();
            // It must come to know all that its predecessor did.
            if !slot.votes.is_caught_up() {
                poll.restarts = self.election.restarts.values().cloned().collect();
                poll.fresh_start = self.election.fresh_start;
            }
            orders.extend(slot.link.map(|link| (link, Order::Poll(poll))));
        }
        self.send_orders(orders, out);
    }

    /// The voters that this round is to catch up. None if all have restarted, as at the start of a job: that
    /// is a [`FreshStart`].
    fn note_restarts(&mut self, round: u64) -> Vec<Restart> {
        let mut known = std::mem::take(&mut self.election.restarts);
        known.retain(|name, _| self.has_or_will_have_a_vote(name));
        self.election.restarts = known;
        let round = RoundId(self.record.term, self.election.incarnation, round);
        let counts = |slot: &WorkerSlot| slot.rights.is_voter || slot.rights.is_required;
        let voters = self.workers.iter().filter(|(_, slot)| slot.told.welcome && counts(slot));
        if !voters.clone().any(|(_, slot)| slot.votes.is_caught_up()) {
            self.election.fresh_start = Some(FreshStart(round, self.record.state.roster.run));
            return Vec::new();
        }
        let restarted = voters.filter(|(_, slot)| !slot.votes.is_caught_up());
        let restarts: Vec<_> = restarted.filter_map(|(name, slot)| slot.restart(name, round)).collect();
        self.election.restarts.extend(restarts.iter().map(|restart| (restart.0.clone(), restart.clone())));
        restarts
    }

    fn has_or_will_have_a_vote(&self, name: &String) -> bool {
        self.electorate.voters().contains(name) || self.record.state.roster.members.contains(name)
    }

    /// Returns the members that have no vote yet, as named from this round on unless they are named already.
    /// A process that had one of their names before it was evicted or removed may still run, and be caught up.
    fn note_joiners(&mut self, round: u64) -> &[Restart] {
        let round = RoundId(self.record.term, self.election.incarnation, round);
        let joiners = self.members().filter(|(_, slot)| !slot.rights.is_voter && slot.link.is_some());
        let joiners: Vec<_> = joiners.filter_map(|(name, slot)| slot.restart(name, round)).collect();
        let named = self.election.joiners.iter().map(|it| (&it.0, it.1));
        if !named.eq(joiners.iter().map(|it| (&it.0, it.1))) {
            self.election.restarts.extend(joiners.iter().map(|joiner| (joiner.0.clone(), joiner.clone())));
            self.election.joiners = joiners;
        }
        &self.election.joiners
    }

    /// Whether every member knows which processes the next release gives a vote to. If not, they are told.
    pub(super) fn introduce_joiners(&mut self) -> bool {
        let Some(&Restart(_, _, RoundId(.., since), _)) =
            self.note_joiners(self.election.round.number + 1).first()
        else {
            return true;
        };
        if self.members().any(|(_, slot)| slot.votes.polled < since)
            && self.election.round.state == RoundState::Closed
        {
            self.election.round.state = RoundState::Due;
        }
        self.members().all(|(_, slot)| slot.votes.answered >= since)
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
