//! Restoring the job record from the copies that workers keep.
//!
//! A worker knows more than the record if that was lost or put back from a copy, or if another master has led
//! since. But its folder may also be left over from an earlier run with the same corpus and settings, and its
//! word may be made up. Where a master cannot tell, it turns the worker away and decides nothing until an operator has.

use std::time::Duration;

use reshuffle_node::{Outbox, Time, machine::ms, names::some_of};
use reshuffle_wire::{
    control::{JobState, Order, Progress, Seal, Term},
    election::Voter,
    status::EventKind,
};

use super::{GATHER_FOR, Master, callers::WorkerSlot, election::MAX_COUNT};

/// A worker that is turned away calls again sooner than this, even if other addresses are silent.
const CALLS_AGAIN_WITHIN: Duration = ms(10_000);

/// What a worker says that it remembers.
pub struct WorkersCopy<'a> {
    state: &'a JobState,
    /// It has a master's seal, or the job has no credentials.
    is_sealed: bool,
    /// The term of that seal, or 0.
    pub proven_term: Term,
    /// Its process has had a vote, so this is no folder that was left behind.
    is_in_use: bool,
}

/// A copy that may be the job's record, or may not.
pub struct DoubtfulCopy {
    worker: String,
    /// What it says, and what an operator can do.
    pub line: String,
    offered_at: Time,
}

impl Master {
    pub(super) fn examine<'a>(
        &self,
        state: &'a JobState,
        seal: Option<(Term, Seal)>,
        voter: &Voter,
    ) -> WorkersCopy<'a> {
        let is_sealed = self.sealer.accepts_state(state, seal);
        let proven_term = seal.filter(|_| is_sealed).map_or(0, |(term, _)| term);
        WorkersCopy { state, is_sealed, proven_term, is_in_use: voter.is_caught_up }
    }

    /// Disks from 0.1.0, or from before the credentials were replaced, have no seal that holds. They are believed at
    /// the word of an operator or a launch, until a quorum or a sealed copy has vouched for the record.
    fn believes(&self, copy: &WorkersCopy) -> bool {
        let has_the_word = self.takes_doubtful_copies || self.pending_launch().is_some();
        is_plausible(copy.state) && (copy.is_sealed || !self.is_sealed() && has_the_word)
    }

    /// The answer for a worker whose copy can neither replace the record nor be replaced by it.
    pub(super) fn objection_to_copy(
        &mut self,
        now: Time,
        name: &str,
        copy: &WorkersCopy,
        out: &mut Outbox,
    ) -> Option<Order> {
        let (theirs, ours) = (copy.state, &self.record.state);
        // A change that no leader has signed off was never confirmed, and comes with no seal. 0.1.0 signed none off.
        let may_be_confirmed = theirs.roster.sign_offs > 0 || theirs.roster.founders.is_none();
        let has_a_past = theirs.release.is_some() || theirs.roster.version > 1 && may_be_confirmed;
        let line = if self.believes(copy) {
            self.objection_to_run(now, name, copy, out)
        } else if !self.is_sealed() && has_a_past && is_plausible(theirs) && theirs.key() > ours.key() {
            let what = "has no seal of these credentials, so it is from 0.1.0, from before they were replaced, or made up";
            Some(self.doubt(now, name, theirs, what))
        } else if theirs.release.is_none() {
            None
        } else {
            let is_ahead = theirs.progress() > ours.progress();
            self.objection_to_run(now, name, copy, out).or(is_ahead.then(|| {
                format!(
                    "worker {name} remembers a release that no master with these credentials has made; \
                     if these were put back from a backup, give all nodes the later ones, or new ones; otherwise \
                     give the worker an empty --dir"
                )
            }))
        };
        line.map(Order::WrongJob)
    }

    fn doubt(&mut self, now: Time, name: &str, copy: &JobState, what: &str) -> String {
        let line = format!(
            "the folder of worker {name}, {}, {what}; give the worker an empty --dir, or go on from that folder by \
             `reshuffle members RUN keep --force`",
            summary(copy)
        );
        self.doubtful_copy = Some(DoubtfulCopy { worker: name.into(), line: line.clone(), offered_at: now });
        line
    }

    /// Ends the doubt once that worker has come with another folder, or has stopped calling.
    pub(super) fn review_doubt(&mut self, now: Time) {
        self.doubtful_copy.take_if(|doubt| {
            let slot = self.workers.get(&doubt.worker).filter(|slot| slot.link.is_some());
            slot.is_some_and(|slot| slot.told.hello_at > doubt.offered_at)
                || now >= doubt.offered_at + CALLS_AGAIN_WITHIN
        });
    }

    /// Objects to a worker of another run, whose releases would pass for later ones of this run.
    ///
    /// A master with no release takes the run of the first worker that fits the members that it was given. If that
    /// would change the members, the worker must have run throughout, or most must bring that run, or an operator say
    /// so. That too may be a leftover, so until it has released an epoch it changes to the run that more workers remember.
    fn objection_to_run(
        &mut self,
        now: Time,
        name: &str,
        copy: &WorkersCopy,
        out: &mut Outbox,
    ) -> Option<String> {
        let (theirs, ours) = (copy.state, &self.record.state);
        let run = theirs.roster.run;
        // A launch settles which run goes on, and the samples of any other serve it just as well.
        let is_overruled = theirs.roster.launch.id < ours.roster.launch.id;
        if run == ours.roster.run || is_overruled || self.pending_launch().is_some() {
            return None;
        }
        let is_harmless = theirs.release.is_none() && theirs.key() <= ours.key();
        let may_be_ours = ours.release.is_none() && self.fits_given_members(theirs);
        let is_vouched_for = copy.is_in_use || self.takes_doubtful_copies;
        let is_taken_on_trial = self.record.term == 0 && self.has_only_given_members(theirs);
        if is_harmless || may_be_ours && (is_vouched_for || is_taken_on_trial) {
            return None;
        }
        let line = if may_be_ours && self.believes(copy) {
            self.doubt(now, name, theirs, "may be left from another run of this job")
        } else {
            format!(
                "the folder of worker {name} belongs to another run of this job, {}, than the master's, {}; give \
                 whichever is left over an empty --dir, or the master the right --workers",
                summary(theirs),
                summary(ours),
            )
        };
        if !self.record.epochs.is_empty() || self.hears_quorum(now) || !self.believes(copy) {
            return Some(line);
        }
        self.of_other_runs.retain(|_, (_, at)| now < *at + CALLS_AGAIN_WITHIN);
        self.of_other_runs.insert(name.into(), (run, now));
        let with_theirs = self.of_other_runs.values().filter(|(other, _)| *other == run).count();
        let is_outvoted = if self.record.state.release.is_some() {
            let remembers = |slot: &WorkerSlot| slot.report.as_ref().is_none_or(|it| it.release_serial > 0);
            let with_ours = self.workers.values().filter(|slot| slot.is_live(now) && remembers(slot)).count();
            theirs.release.is_some() && with_theirs > with_ours
        } else {
            with_theirs * 2 > self.given_members.names().len()
        };
        if !is_outvoted {
            return Some(line);
        }
        self.change_run(now, name, copy, out);
        None
    }

    /// Whether the record is only a copy from under half of the workers' folders, none of which is known to be in use.
    /// Those may be left from an earlier run, so nobody is told of its epoch, and nothing is decided. A master that
    /// objects to a new job refuses it instead.
    pub(super) fn may_be_left_over(&self) -> bool {
        let is_a_copy = self.record.term == 0 && self.launch.is_none();
        let Some(run) = self.record.state.run().filter(|_| is_a_copy) else { return false };
        let bringers =
            self.workers.values().filter(|it| it.rights.is_required && it.votes.brought_run == Some(run));
        bringers.count() * 2 < self.electorate.required().len()
            && !self.takes_doubtful_copies
            && self.objection_to_founding().is_none()
            && !self.workers.values().any(|slot| slot.votes.is_caught_up())
    }

    /// At an operator's word.
    pub(super) fn go_on_from_the_copy(&mut self) {
        self.takes_doubtful_copies |= self.doubtful_copy.is_some();
        for slot in self.workers.values_mut().filter(|slot| slot.link.is_some()) {
            slot.votes.brought_run = self.record.state.run().or(slot.votes.brought_run);
        }
    }

    /// Whether a master that was started with these members can have been meant for that job.
    pub(super) fn fits_given_members(&self, state: &JobState) -> bool {
        let given = &self.given_members;
        state.roster.may_have_begun_with(given)
            || state.roster.members == *given
            || state.release.as_ref().is_some_and(|release| release.members == *given)
    }

    /// If so, it gives every worker the slices that a new job would, though it [may be left over](Self::may_be_left_over).
    fn has_only_given_members(&self, state: &JobState) -> bool {
        let given = &self.given_members;
        state.roster.members == *given
            && state.release.as_ref().is_none_or(|release| release.members == *given)
    }

    fn change_run(&mut self, now: Time, name: &str, copy: &WorkersCopy, out: &mut Outbox) {
        for link in self.workers.values().filter_map(|slot| slot.link).collect::<Vec<_>>() {
            self.hang_up(now, link, out);
        }
        self.of_other_runs.clear();
        self.election.forget_proposal();
        self.restore_all(now, name, copy, out);
    }

    /// Takes a worker's copy of the job's state, if that is later than the record's.
    pub(super) fn restore_if_later(
        &mut self,
        now: Time,
        name: &str,
        copy: &WorkersCopy,
        term_seen: Term,
        out: &mut Outbox,
    ) {
        let (theirs, ours) = (copy.state, &self.record.state);
        if !self.believes(copy) {
            return;
        }
        // This master may have saved a release that nobody heard of, and a later one made another in its place.
        let is_remade = theirs.progress() == ours.progress() && theirs.release != ours.release;
        // What the record has on a worker's bare word may be made up, however late it seems.
        let is_hearsay = self.record.is_in_doubt && self.record.sealed_under.is_none() && !self.is_sealed();
        let is_surer = is_hearsay && copy.is_sealed && theirs.release.is_some();
        if theirs.progress() > ours.progress() || is_remade && term_seen > self.record.term || is_surer {
            self.restore_all(now, name, copy, out);
        // A roster that a quorum has not heard of was never confirmed, and must not overrule a leader's.
        } else if theirs.key() > ours.key() && !self.election.is_won() {
            if copy.is_sealed {
                self.record.sealed_under = self.sealer.id();
            }
            self.restore(
                now,
                name,
                JobState { roster: theirs.roster.clone(), ..self.record.state.clone() },
                out,
            );
        }
    }

    fn restore_all(&mut self, now: Time, name: &str, copy: &WorkersCopy, out: &mut Outbox) {
        self.record.is_in_doubt = true;
        self.record.sealed_under = self.sealer.id().filter(|_| copy.is_sealed);
        self.restore(now, name, copy.state.clone(), out);
    }

    fn restore(&mut self, now: Time, name: &str, restored: JobState, out: &mut Outbox) {
        self.doubtful_copy = None;
        self.record.first_to_save.clear();
        let state = &mut self.record.state;
        let has_other_members = state.roster.members != restored.roster.members;
        (state.roster, state.release, state.jump) = (restored.roster, restored.release, restored.jump);
        state.is_filling = restored.is_filling;
        let serial = state.serial();
        self.record.epochs.retain(|figures| figures.serial <= serial);
        self.record.note_as(EventKind::Recovery, now, "restored the job record from a worker".into());
        if has_other_members && self.launch.is_none() {
            let members = some_of(self.record.state.roster.members.names().iter());
            let line = format!(
                "the members are {members}, as the folder of worker {name} says; \
                 if that is left from an earlier run, empty it and the master's"
            );
            self.record.note(now, line);
        }
        self.update_slots(now);
        self.clear_workers(false);
        self.review_catch_ups();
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

fn summary(state: &JobState) -> String {
    let members = some_of(state.roster.members.names().iter());
    match &state.release {
        Some(release) => format!("at epoch {} with {members}", release.epoch),
        None => format!("before its first epoch with {members}"),
    }
}

fn is_plausible(state: &JobState) -> bool {
    let (Progress { launch, generation, serial }, (term, sign_offs, version)) = state.key();
    [launch, generation, serial, term, sign_offs, version].iter().all(|&count| count < MAX_COUNT)
}
