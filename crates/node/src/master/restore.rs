//! Restoring the job record from the copies that workers keep.
//!
//! A worker knows more than the record if that was lost or put back from a copy, or if another master has led
//! since. But its folder may also be left over from an earlier run with the same corpus and settings.

use std::time::Duration;

use reshuffle_wire::{
    control::{JobState, Order},
    status::EventKind,
};

use super::{GATHER_FOR, Master, callers::WorkerSlot, election::MAX_COUNT};
use crate::{Outbox, Time, machine::ms, names::some_of};

/// A worker that is turned away calls again sooner than this, even if other addresses are silent.
const CALLS_AGAIN_WITHIN: Duration = ms(10_000);

impl Master {
    /// The answer for a worker of another run, whose releases would pass for later ones of this run.
    ///
    /// A master that has released nothing may have taken its own run from a leftover folder. So it changes
    /// to the run that more workers remember, and then there is no objection.
    pub(super) fn objection_to_run(
        &mut self,
        now: Time,
        name: &str,
        remembered: &JobState,
        out: &mut Outbox,
    ) -> Option<Order> {
        let (theirs, ours) = (remembered.release.as_ref()?.epoch, self.record.state.release.as_ref()?.epoch);
        let run = remembered.roster.run;
        // A launch settles which run goes on, and the samples of any other serve it just as well.
        let is_overruled = remembered.roster.launch.id < self.record.state.roster.launch.id;
        if run == self.record.state.roster.run || is_overruled || self.pending_launch().is_some() {
            return None;
        }
        if self.record.epochs.is_empty() && !self.hears_quorum(now) && is_plausible(remembered) {
            self.of_other_runs.retain(|_, (_, at)| now < *at + CALLS_AGAIN_WITHIN);
            self.of_other_runs.insert(name.into(), (run, now));
            let remembers = |slot: &WorkerSlot| slot.report.as_ref().is_none_or(|it| it.release_serial > 0);
            let with_ours = self.workers.values().filter(|slot| slot.is_live(now) && remembers(slot)).count();
            if self.of_other_runs.values().filter(|(other, _)| *other == run).count() > with_ours {
                self.change_run(now, name, remembered.clone(), out);
                return None;
            }
        }
        Some(Order::WrongJob(format!(
            "the folder of worker {name} belongs to another run of this job, at epoch {theirs}, than the master's, \
             at epoch {ours}; give whichever is left over an empty --dir"
        )))
    }

    fn change_run(&mut self, now: Time, name: &str, state: JobState, out: &mut Outbox) {
        for link in self.workers.values().filter_map(|slot| slot.link).collect::<Vec<_>>() {
            self.hang_up(now, link, out);
        }
        self.of_other_runs.clear();
        self.election.forget_proposal();
        self.restore(now, name, state, out);
    }

    /// Takes a worker's copy of the job's state, if that is later than the record's.
    pub(super) fn restore_if_later(&mut self, now: Time, name: &str, remembered: JobState, out: &mut Outbox) {
        let state = &self.record.state;
        if !is_plausible(&remembered) {
            return;
        }
        let progress = |state: &JobState| (state.roster.launch.id, state.serial());
        if progress(&remembered) > progress(state) {
            self.election.distrust_record();
            self.restore(now, name, remembered, out);
        // A roster that a quorum has not heard of was never confirmed, and must not overrule a leader's.
        } else if remembered.key() > state.key() && !self.election.is_won() {
            self.restore(now, name, JobState { roster: remembered.roster, ..state.clone() }, out);
        }
    }

    fn restore(&mut self, now: Time, name: &str, restored: JobState, out: &mut Outbox) {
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

fn is_plausible(state: &JobState) -> bool {
    let (launch, serial, term, version) = state.key();
    launch.max(serial).max(term).max(version) < MAX_COUNT
}
