//! Ruling out that another master knows better, where the workers cannot.
//!
//! Workers that have all restarted may have come back on old disks, and the few that an operator has left cannot
//! speak for the rest. Either is a quorum only once every master that they list has answered them, or an operator
//! has said that the silent ones are stopped. The workers that are connected at that moment are *cleared*: for as
//! long as they stay, they can have voted nowhere else.
//!
//! The processes that they replace may only be frozen, and be a majority at a standby later. So with no shared ledger,
//! every master that answers must first have saved that all votes so far are [void](Voided). Such a process that
//! hears of it tells every master that it comes to.

use std::time::Duration;

use reshuffle_node::{Action, Exit, Outbox, Time, machine::ms};
use reshuffle_plan::JobId;
use reshuffle_wire::{
    control::{RunId, Seal, Term},
    election::{RollCall, Standing, Voided},
};

use super::{
    Master,
    callers::{WorkerSlot, clipped},
    election::MAX_COUNT,
    quorum::Witness,
};

/// Time enough for a worker that knows as much as the standby to come.
const MAKE_WAY_AFTER: Duration = ms(5000);

impl Master {
    pub(super) fn call_the_roll(&mut self, now: Time, out: &mut Outbox) {
        if self.hears_quorum(now) {
            return;
        }
        self.observe_term(now, self.roll_calls(now).map(|(call, _)| call.term).max().unwrap_or(0));
        if self.master_ahead(now).is_some() {
            self.note_another_master(out);
        }
        if self.may_found_the_job(now) || self.other_masters_are_no_further(now) {
            if self.void_earlier_votes(now, out) {
                self.clear_workers(true);
            }
        } else if self.ledger.is_shared()
            && let Some((address, since)) = self.master_ahead(now)
            && now >= since + MAKE_WAY_AFTER
        {
            self.deposed = true;
            let cause = format!("the standby at {address} has a later record than etcd");
            out.actions.push(Action::Exit(Exit::Deposed(cause)));
        }
        // With a shared ledger, even a majority that has run throughout may have been removed without its knowing.
        let live = self.workers.values().filter(|slot| slot.is_live(now));
        self.awaits_standbys &= !(self.electorate.is_quorum(live, self.witness())
            && self.none_has_answered_that_it_is_further(now));
    }

    /// Once all the workers are here that the job is to go on with. Returns whether the other masters know of it.
    /// A new job has no votes to void, but so they come to know that it has begun.
    pub(super) fn void_earlier_votes(&mut self, now: Time, out: &mut Outbox) -> bool {
        let term = self.election.highest_term().max(self.voided_term());
        let has_news = self.roll_calls(now).next().is_some() && self.objection_to_founding().is_none();
        if self.ledger.is_shared() || term == 0 && !has_news {
            return true;
        }
        if !self.electorate.required().iter().all(|name| self.hears(now, name)) {
            return false;
        }
        self.void(Voided(self.record.state.roster.run, term), out);
        self.roll_calls(now).all(|(call, _)| call.voided >= Some(term))
    }

    fn void(&mut self, voided @ Voided(run, term): Voided, out: &mut Outbox) {
        if self.record.voided_in(run).is_some_and(|known| known.1 >= term) {
            return;
        }
        self.record.void(voided);
        self.save(out);
        self.review_catch_ups();
        if run == self.record.state.roster.run && term >= self.record.term {
            self.election.resign();
        }
    }

    /// Up to which term the votes of this run are void.
    pub(super) fn voided_term(&self) -> Term {
        self.record.voided_in(self.record.state.roster.run).map_or(0, |voided| voided.1)
    }

    /// Takes in what a node has heard from another master, and returns whether that is sound. A master with a quorum
    /// voids nothing: the other then waits.
    pub(super) fn take_void(
        &mut self,
        now: Time,
        (voided, seal): (Voided, Option<Seal>),
        out: &mut Outbox,
    ) -> bool {
        let is_sound = voided.1 < MAX_COUNT && self.sealer.accepts_void(self.job, voided, seal);
        if is_sound && !self.hears_quorum(now) {
            self.void(voided, out);
        }
        is_sound
    }

    /// The answer for a node of another master.
    pub(super) fn answer_the_roll(
        &mut self,
        now: Time,
        voided: Option<(JobId, Voided, Option<Seal>)>,
        out: &mut Outbox,
    ) -> Standing {
        match voided {
            Some((job, voided, seal)) if job == self.job && self.take_void(now, (voided, seal), out) => {
                let has_heard_of_another = self.has_heard_of_another_than(voided.0);
                Standing { voided: self.sealed_void(voided.0), has_heard_of_another, ..self.standing(now) }
            }
            _ => self.standing(now),
        }
    }

    pub(super) fn sealed_void(&self, run: RunId) -> Option<(Voided, Option<Seal>)> {
        self.record.voided_in(run).map(|voided| (voided, self.sealer.seal_void(self.job, voided)))
    }

    pub(super) fn clear_workers(&mut self, is_cleared: bool) {
        for slot in self.workers.values_mut().filter(|slot| slot.link.is_some()) {
            slot.votes.is_cleared = is_cleared;
        }
    }

    /// With when each worker said hello.
    fn roll_calls(&self, now: Time) -> impl Iterator<Item = (&RollCall, Time)> + Clone {
        let live = self.workers.values().filter(move |slot| slot.is_live(now));
        live.filter_map(|slot| Some((slot.report.as_ref()?.roll_call.as_deref()?, slot.told.hello_at)))
    }

    /// A new job must start while its standbys are not running. So it needs only one master: the one that the workers
    /// list first, though they may gather at another, or the one that etcd or a launch has chosen. But those that do
    /// answer are heeded, also after they have fallen silent, and so is any node that has had another master.
    fn may_found_the_job(&self, now: Time) -> bool {
        let state = &self.record.state;
        let is_first = self.ledger.is_shared() || self.roll_calls(now).any(|(call, _)| call.is_first);
        state.release_since_launch().is_none()
            && self.electorate.is_whole()
            && (state.roster.launch.id > 0 || is_first && !self.has_heard_of_another())
            && self.none_has_answered_that_it_is_further(now)
    }

    /// It matters only until the record has a release.
    pub(super) fn note_another_master(&mut self, out: &mut Outbox) {
        let is_open = self.record.state.release_since_launch().is_none();
        if is_open && !std::mem::replace(&mut self.record.has_heard_of_another, true) {
            self.save(out);
        }
    }

    fn has_heard_of_another(&self) -> bool {
        self.is_superseded() || self.record.has_heard_of_another
    }

    /// If so, its being listed first lets nobody begin this run.
    pub(super) fn has_heard_of_another_than(&self, run: RunId) -> bool {
        self.has_heard_of_another() || self.record.voided.iter().any(|voided| voided.0 != run)
    }

    /// Not until every worker that lists other masters has asked them.
    fn none_has_answered_that_it_is_further(&self, now: Time) -> bool {
        let askers = self.workers.values().filter(|slot| slot.is_live(now) && slot.votes.knows_other_masters);
        self.roll_calls(now).count() >= askers.count() && self.master_ahead(now).is_none()
    }

    /// Whether some worker that lists them all has just heard from each. Not every worker need reach them.
    pub(super) fn other_masters_are_no_further(&self, now: Time) -> bool {
        let mut calls = self.roll_calls(now).map(|(call, _)| call);
        let most = calls.clone().map(|call| call.masters).max();
        !self.majority_may_be_elsewhere(now)
            && self.none_has_answered_that_it_is_further(now)
            && calls.any(|call| Some(call.masters) == most && call.silent.is_none())
    }

    /// If so, a master's answer settles nothing: they may come to it a moment later. They elect nobody once they
    /// know that they were removed.
    fn majority_may_be_elsewhere(&self, now: Time) -> bool {
        let is_confirmed = self.record.is_minority_confirmed();
        // All voters together go on whatever they have lost, as they do after any power cut.
        let must_remember = self.electorate.leaves_a_few()
            && !self.electorate.voters().iter().all(|name| self.hears(now, name));
        let live = self.workers.values().filter(|slot| slot.is_live(now));
        let mut heard = live.filter(|slot| !must_remember || self.remembers(slot, is_confirmed));
        self.witness() == Witness::Workers
            && heard.clone().filter(|slot| slot.rights.is_voter).count() * 2 < self.electorate.voters().len()
            && !(is_confirmed && heard.any(|slot| slot.rights.is_required))
    }

    /// Whether it would show that the few have gone on at another master, with workers added back or new ones.
    /// One that was welcomed has run throughout, or has been told the record by this master.
    fn remembers(&self, slot: &WorkerSlot, is_removal_confirmed: bool) -> bool {
        let (theirs, ours) = (slot.votes.brought_progress, self.record.state.progress());
        slot.told.welcome
            || match is_removal_confirmed {
                // One of the few had saved it, and those removed need have heard of nothing since.
                true => slot.rights.is_required && slot.votes.brought_a_few && theirs == Some(ours),
                false => theirs.map_or(0, |it| it.serial) == ours.serial,
            }
    }

    pub(super) fn master_ahead(&self, now: Time) -> Option<(String, Time)> {
        self.roll_calls(now).find_map(|(call, since)| Some((clipped(call.ahead.clone()?), since)))
    }

    pub(super) fn other_job_ahead(&self, now: Time) -> Option<String> {
        let mut calls = self.roll_calls(now).filter(|(call, _)| call.is_other_job_ahead);
        calls.find_map(|(call, _)| call.ahead.clone().map(clipped))
    }

    /// Why other masters cannot be ruled out, unless they can.
    pub(super) fn doubt_about_other_masters(&self, now: Time) -> Option<String> {
        let lists_others =
            self.workers.values().any(|slot| slot.is_live(now) && slot.votes.knows_other_masters);
        if !lists_others || self.other_masters_are_no_further(now) {
            return None;
        }
        let silent = self.roll_calls(now).find_map(|(call, _)| call.silent.clone());
        Some(match (self.master_ahead(now), silent) {
            (Some((address, _)), _) => format!("the master at {address} has got further"),
            (None, Some(address)) => format!("the master at {} does not answer", clipped(address)),
            (None, None) if self.majority_may_be_elsewhere(now) => {
                "most workers may follow another master".into()
            }
            (None, None) => "the other masters have yet to answer".into(),
        })
    }
}
