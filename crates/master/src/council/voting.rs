//! The ballot under way, and this master's answers to those of others.
//!
//! A leader asks for the next ballot's promises as it commits. So a decision waits only for its proposal to be saved.

use std::{sync::Arc, time::Duration};

use reshuffle_agreement::{Ballot, Circumstances, Quorum, Record, Refused, Word};
use reshuffle_marks::mark;
use reshuffle_node::{LinkId, Outbox, Time, machine::ms};
use reshuffle_wire::{
    ballot::{FromHolder, LedgerReport, ToHolder},
    control::{CONFIRM_WITHIN, Order},
    patch::Patch,
    record::{Decisions, HolderSummary, JobName, RecordLabel},
};

use super::{
    Council, HolderId,
    peers::{PeerKind, Peers},
    remote::{GONE_AFTER, Remote},
};
use crate::wording::clipped;

/// How long a proposal waits for the promise of a holder that it could do without.
const AWAIT_PROMISES_FOR: Duration = ms(1000);
/// How long a holder that is heard may take to save a proposal.
const SAVE_WITHIN: Duration = ms(60_000);
/// How long a holder may take to save a proposal, if those that have saved it are a quorum.
const AWAIT_A_SLOW_DISK_FOR: Duration = ms(4000);
/// While an operator waits. To begin again at every short stall would never end if workers stall in turn.
const SIT_OUT_A_STALL_FOR: Duration = ms(CONFIRM_WITHIN.as_millis() as u64 / 2);
/// The other masters can confirm the lead without a ballot, and usually have by then.
const CONFIRM_BY_BALLOT_AFTER: Duration = ms(500);

/// What a master wants the record to become.
pub struct Motion {
    pub decisions: Decisions,
    pub word: Option<Word>,
    /// How it would pass, by the holders that are present.
    pub quorum: Quorum,
    /// A release does: each member's save is its last word that its trainers still ask.
    pub needs_every_member: bool,
}

/// A ballot with its times.
pub struct Round {
    ballot: Ballot<HolderId>,
    begins_generation: bool,
    began_at: Time,
    proposed_at: Option<Time>,
}

impl Council {
    pub fn is_proposing(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.ballot.is_proposed())
    }

    /// Whether every holder has saved the proposal, so that it can be committed.
    pub fn has_passed(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.ballot.has_passed())
    }

    /// Whether the ballot under way waits for the worker on this link.
    pub fn awaits(&self, link: LinkId) -> bool {
        self.round.as_ref().is_some_and(|round| round.ballot.awaits(HolderId::Link(link)))
    }

    /// Whether the proposal waits for a silent worker, though the others are a quorum.
    pub fn waits_needlessly(&self, now: Time) -> bool {
        let is_silent = |it: &Remote| !it.is_ledger() && now >= it.heard_at + SIT_OUT_A_STALL_FOR;
        self.is_proposing()
            && self.has_warm_quorum()
            && self.remotes.iter().any(|(&link, it)| is_silent(it) && self.awaits(link))
    }

    /// Whether the proposal has long waited only for the disks of holders that are heard, though those that have saved
    /// it are a quorum. A new ballot leaves them out, since they save no promise either.
    pub fn waits_for_a_spare_disk(&self, now: Time, needs_every_member: bool) -> bool {
        let proposed_at = self.round.as_ref().and_then(|round| round.proposed_at);
        if proposed_at.is_none_or(|at| now < at + AWAIT_A_SLOW_DISK_FOR) {
            return false;
        }
        let is_spare = |it: &Remote| it.is_present && !(needs_every_member && it.place.is_member);
        let savers = self.remotes.iter().filter(|&(&link, _)| self.has_promised(link)).map(|(_, it)| it);
        self.remotes.iter().all(|(&link, it)| !self.awaits(link) || is_spare(it))
            && self.last_of_a_warm_quorum(savers).is_some()
    }

    /// The workers and other masters that are heard, and have owed the ballot a save for a while.
    pub fn slow_savers(&self, now: Time) -> Vec<String> {
        let proposed_at = self.round.as_ref().and_then(|round| round.proposed_at);
        let slow = self.remotes.iter().filter(|&(&link, it)| {
            it.is_present
                && self.awaits(link)
                && now >= proposed_at.unwrap_or(it.asked_at) + AWAIT_PROMISES_FOR
        });
        let master_on = |link| {
            let (address, _) =
                self.peers.answers().find(|(_, answer)| answer.is_some_and(|it| it.0 == link))?;
            Some(format!("the master at {}", clipped(address.clone())))
        };
        slow.filter_map(|(&link, it)| it.name().cloned().or_else(|| master_on(link))).collect()
    }

    /// After the proposal: whether it has saved that too.
    fn has_promised(&self, link: LinkId) -> bool {
        !self.awaits(link) && self.round.as_ref().is_some_and(|it| it.ballot.includes(HolderId::Link(link)))
    }

    /// Whether a ballot is due though nothing is to be decided: to take over, to settle a proposal, to take in a
    /// restarted worker or a ledger that is behind, or to confirm the lead.
    pub fn needs_a_ballot(&self, now: Time, woke_at: Time) -> bool {
        let Some(latest) = self.records.latest_label() else { return false };
        let is_unconfirmed =
            |since| now >= since + CONFIRM_BY_BALLOT_AFTER && !self.is_confirmed_since(since);
        let is_due = |(&link, remote): (&LinkId, &Remote)| match remote.place {
            _ if remote.is_ledger() => {
                remote.summary.record.as_ref().is_none_or(|it| it.number < latest.number)
                    && self.has_promised(link)
            }
            place if place.is_listed_process => false,
            place => {
                place.is_member && self.has_promised(link)
                    || remote.is_examined && is_unconfirmed(remote.came_at)
            }
        };
        !self.is_leading()
            || !latest.is_committed
            || !self.is_confirmed_since(woke_at)
            || self.remotes.iter().any(is_due)
    }

    /// Gathers promises, and proposes the motion once it has them. Returns whether it has proposed it.
    pub fn put(&mut self, now: Time, motion: Option<Motion>, out: &mut Outbox) -> bool {
        let is_held = motion.is_some() && self.awaits_a_guest();
        self.intake.count_wait_for_guests(now, is_held);
        let motion = motion.filter(|_| !is_held);
        let begins_generation =
            matches!(&motion, Some(Motion { quorum: Quorum::ByWord, word: Some(Word::Keep { .. }), .. }));
        self.round.take_if(|round| begins_generation && !round.begins_generation);
        if self.has_latecomer(motion.as_ref()) {
            self.round = None;
        }
        if self.round.is_none() && (motion.is_some() || self.is_leading()) {
            self.begin_round(now, begins_generation);
        }
        self.ask_holders(now, motion.as_ref(), out);
        motion.is_some_and(|motion| self.has_the_promises(now, &motion) && self.propose(now, motion))
    }

    /// Whether the ballot must begin again, to [ask](Ballot::ask) a holder that may have started after it began.
    fn has_latecomer(&self, motion: Option<&Motion>) -> bool {
        let Some(round) = self.round.as_ref().filter(|round| !round.ballot.is_proposed()) else {
            return false;
        };
        self.remotes.iter().any(|(&link, remote)| {
            remote.came_at > round.began_at
                && !remote.place.is_listed_process
                && self.is_to_be_asked(link, remote, motion)
        })
    }

    fn is_to_be_asked(&self, link: LinkId, remote: &Remote, motion: Option<&Motion>) -> bool {
        remote.is_in_reach
            && match remote.name() {
                Some(name) => {
                    remote.takes_part() || motion.is_some_and(|it| it.decisions.roster.members.contains(name))
                }
                None => self.peers.answers().any(|(_, answer)| answer == Some((link, PeerKind::Ledger))),
            }
    }

    fn begin_round(&mut self, now: Time, begins_generation: bool) {
        if let Some(number) = self.numbering.take_next(begins_generation)
            && self.ledger.promise(HolderId::Own, self.run(), number).is_ok()
        {
            let ballot = Ballot::new(number, HolderId::Own);
            self.round = Some(Round { ballot, begins_generation, began_at: now, proposed_at: None });
        }
    }

    fn ask_holders(&mut self, now: Time, motion: Option<&Motion>, out: &mut Outbox) {
        let Some(mut round) = self.round.take_if(|round| !round.ballot.is_proposed()) else { return };
        let is_new = |&(&link, remote): &(&LinkId, &Remote)| {
            !round.ballot.includes(HolderId::Link(link)) && self.is_to_be_asked(link, remote, motion)
        };
        let new = self.remotes.iter().filter(is_new).map(|(&link, remote)| (link, remote.party.clone()));
        for (link, party) in new.collect::<Vec<_>>() {
            round.ballot.ask(HolderId::Link(link), party);
            self.remotes.entry(link).and_modify(|remote| remote.asked_at = now);
            self.send(link, ToHolder::Ask(self.run(), round.ballot.number()), out);
        }
        self.round = Some(round);
    }

    fn has_the_promises(&self, now: Time, motion: &Motion) -> bool {
        let mut remotes = self.remotes.iter();
        if motion.needs_every_member {
            let promised =
                remotes.filter(|&(&link, remote)| remote.place.is_member && self.has_promised(link));
            return promised.count() == motion.decisions.roster.members.names().len();
        }
        !remotes
            .any(|(&link, it)| it.is_present && now < it.asked_at + AWAIT_PROMISES_FOR && self.awaits(link))
    }

    fn propose(&mut self, now: Time, motion: Motion) -> bool {
        let Motion { decisions, word, quorum, needs_every_member } = motion;
        // Under etcd, a master that may be leading elsewhere counts as a ledger that does not answer.
        // For a launch, so does one whose answer is older than the ballot, since it may have taken effect there since.
        let is_launch = matches!(word, Some(Word::Launch { .. }));
        let began_at = self.round.as_ref().map(|round| round.began_at).filter(|_| is_launch);
        let unheard =
            usize::from(self.missing_master().is_some() || self.peers.all_answered_since() < began_at);
        let circumstances = Circumstances {
            ledgers: 1 + self.other_ledgers().map_or(unheard, Peers::ledgers),
            has_foreign_ledger: self.other_ledgers().is_some_and(Peers::has_foreign),
            has_etcd: self.has_etcd(),
            is_late: quorum == Quorum::Late,
            word: word.as_ref().filter(|_| quorum == Quorum::ByWord),
        };
        let Some(round) = &mut self.round else { return false };
        let mut without_the_silent = round.ballot.clone();
        for (&link, remote) in &self.remotes {
            if !(remote.is_present || needs_every_member && remote.place.is_member) {
                _ = without_the_silent.go_on_without(HolderId::Link(link));
            }
        }
        let origin = Record::origin(self.config.fresh_run, decisions.clone());
        let (base, members) = (self.records.latest().unwrap_or(&origin), decisions.roster.members.names());
        let propose =
            |ballot: &mut Ballot<_>| ballot.propose(base, members, decisions.clone(), circumstances);
        let proposal = propose(&mut without_the_silent).inspect(|_| round.ballot = without_the_silent);
        let Some(proposal) =
            proposal.or_else(|| (quorum != Quorum::Warm).then(|| propose(&mut round.ballot))?)
        else {
            mark!(
                "a launch waits for a ledger's promise",
                is_launch && self.remotes.iter().any(|(&link, it)| it.is_ledger() && self.awaits(link))
            );
            return false;
        };
        tracing::debug!(number = ?proposal.number, ?quorum, "proposing");
        round.proposed_at = Some(now);
        let proposal = self.config.sealer.sealed(proposal);
        if self.ledger.accept(HolderId::Own, proposal.clone()).is_err() {
            self.round = None;
            return false;
        }
        self.records.add_own_proposal(proposal);
        self.recount();
        true
    }

    /// Takes a worker's or another ledger's answer.
    pub fn take_vote(&mut self, now: Time, link: LinkId, vote: FromHolder, out: &mut Outbox) {
        match vote {
            FromHolder::Record(patch) => self.take_record(now, link, &patch, out),
            FromHolder::Present => _ = self.remotes.entry(link).and_modify(|it| it.roll_call.take_reply()),
            vote => self.count_vote(HolderId::Link(link), vote, out),
        }
    }

    fn count_vote(&mut self, holder: HolderId, vote: FromHolder, out: &mut Outbox) {
        let Some(round) = &mut self.round else { return };
        let may_have_it = holder == HolderId::Own || !round.ballot.awaits(HolderId::Own);
        match vote {
            FromHolder::Promised { ballot, record } if ballot == round.ballot.number() => {
                round.ballot.promised(holder, record)
            }
            FromHolder::Saved(ballot) if ballot == round.ballot.number() && may_have_it => {
                for holder in round.ballot.saved(holder) {
                    self.send_latest(holder, ToHolder::Propose, out);
                }
            }
            _ => {}
        }
    }

    fn send_latest(&mut self, holder: HolderId, request: fn(Arc<Patch>) -> ToHolder, out: &mut Outbox) {
        if let HolderId::Link(link) = holder
            && let Some(remote) = self.remotes.get_mut(&link)
            && let Some(patch) = self.records.patch_to_latest(&mut remote.summary.record)
        {
            self.send(link, request(patch), out);
        }
    }

    /// Makes the proposal that has passed the current record.
    pub fn commit(&mut self, out: &mut Outbox) {
        let passed = self.round.take().filter(|round| round.ballot.has_passed());
        let Some(Round { ballot, proposed_at: Some(proposed_at), .. }) = passed else {
            unreachable!("only a proposal that has passed is committed");
        };
        let proposal = self.latest().filter(|it| it.number == ballot.number());
        let record =
            self.config.sealer.sealed(proposal.expect("any other record ends the round").clone().committed());
        self.ledger.commit(record.clone());
        self.records.add(record);
        self.last_commit = Some((ballot.number().term, proposed_at));
        self.recount();
        let peers = self.peers.links().map(HolderId::Link);
        for peer in peers.filter(|&peer| ballot.includes(peer)).collect::<Vec<_>>() {
            self.send_latest(peer, ToHolder::Commit, out);
        }
    }

    /// Ends the ballot without a commit.
    pub fn give_up(&mut self) {
        self.round = None;
    }

    pub(super) fn go_on_without(&mut self, link: LinkId) {
        self.round.take_if(|round| !round.ballot.go_on_without(HolderId::Link(link)));
    }

    pub(super) fn end_round_if_hopeless(&mut self, now: Time) {
        let gone = self.remotes.iter().filter(|(_, remote)| now >= remote.heard_at + GONE_AFTER);
        for link in gone.map(|(&link, _)| link).collect::<Vec<_>>() {
            self.go_on_without(link);
        }
        self.round.take_if(|it| {
            !self.numbering.is_on_top() || it.proposed_at.is_some_and(|at| now >= at + SAVE_WITHIN)
        });
    }

    /// Passes on the answers that waited for a save, if one has ended. Returns whether one has, or why it failed.
    pub fn finish_save(&mut self, now: Time, out: &mut Outbox) -> Result<bool, String> {
        let Some(answers) = self.ledger.finish_save(now).transpose()? else { return Ok(false) };
        for (asker, answer) in answers {
            match asker {
                HolderId::Own => self.count_vote(asker, answer, out),
                HolderId::Link(link) => self.answer_peer(link, Order::Vote(answer), out),
            }
        }
        Ok(true)
    }

    pub fn report_on_ledger(
        &self,
        link: LinkId,
        job: Option<JobName>,
        label: Option<&RecordLabel>,
        out: &mut Outbox,
    ) {
        let report = LedgerReport {
            master: self.config.id,
            holder: HolderSummary::of(self.ledger.durable()),
            is_foreign: job.zip(self.config.job.as_ref()).is_some_and(|(theirs, ours)| theirs != *ours)
                || label.is_some_and(|label| self.config.contradiction(label).is_some()),
            follows_another_run: label
                .zip(self.latest())
                .is_some_and(|(theirs, ours)| theirs.run != ours.run)
                && self.is_held(),
            has_warm_quorum: self.has_warm_quorum(),
            shown: self.shown_record_for(label).map(|record| Patch::between(None, record).into()),
            run_of_its_workers: self.run_of_the_workers(),
        };
        self.answer_peer(link, Order::Ledger(Box::new(report)), out);
    }

    /// Lets this master's ledger take part in another's ballot.
    pub fn serve_peer(&mut self, link: LinkId, request: ToHolder, out: &mut Outbox) -> Result<(), Refused> {
        match request {
            ToHolder::Fetch => {
                let whole = FromHolder::whole(self.ledger.durable().record().ok_or(Refused)?);
                self.answer_peer(link, Order::Vote(whole), out);
                return Ok(());
            }
            ToHolder::RollCall => return Err(Refused),
            ToHolder::Ask(run, number) => {
                if self.has_warm_quorum() || self.config.launch > Some(number.launch) {
                    return Err(Refused);
                }
                self.ledger.promise(HolderId::Link(link), run, number)?;
                self.numbering.hear(number);
                return Ok(());
            }
            ToHolder::Propose(patch) => {
                let proposal = patch.apply(self.ledger.record());
                let proposal =
                    proposal.filter(|it| self.config.contradiction(&RecordLabel::of(it)).is_none());
                self.ledger.accept(HolderId::Link(link), proposal.ok_or(Refused)?)?;
            }
            ToHolder::Commit(patch) => self.ledger.commit(patch.apply(self.ledger.record()).ok_or(Refused)?),
        }
        let held = self.ledger.record().ok_or(Refused)?;
        if self
            .latest()
            .is_none_or(|it| it.run != held.run || it.rank() < held.rank() || it.passes_over(held))
        {
            self.adopt(held.clone(), false);
        }
        Ok(())
    }
}
