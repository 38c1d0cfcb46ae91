//! Following the job record as it changes.

use std::{mem, sync::Arc};

use reshuffle_marks::mark;
use reshuffle_node::{Outbox, Time, names::some_of};
use reshuffle_plan::{Itinerary, JobSpec, Membership};
use reshuffle_wire::{
    control::{BallotNumber, Course, JobState, Release, Roster, RunId},
    numbering::Numbering,
    record::{JobName, JobRecord},
    status::{EventKind, Inherited},
};

use super::{
    Director, Phase,
    callers::{NodeKind, WorkerSlot},
};

/// What the current record says, beside the roster and the release.
pub struct Founded {
    pub name: Option<JobName>,
    pub spec: Arc<JobSpec>,
    pub run: RunId,
    pub number: BallotNumber,
    is_release_early: bool,
}

impl Founded {
    fn of(record: &JobRecord) -> Self {
        let (name, spec) = (record.payload.name.clone(), Arc::new(record.payload.spec.clone()));
        Self { name, spec, run: record.run, number: record.number, is_release_early: record.payload.is_early }
    }
}

impl Director {
    /// Goes on by a record that this master has committed. `by` says who has changed the members, if they differ.
    pub fn take_commit(&mut self, now: Time, record: &JobRecord, by: &str, is_release: bool) {
        let (spec, old) = (&record.payload.spec, self.job.replace(Founded::of(record)));
        // Workers read the settings in the record, but senders and relays only in a welcome.
        if old
            .as_ref()
            .is_some_and(|old| Numbering::of(old.run, &old.spec) != Numbering::of(record.run, spec))
        {
            self.nodes.values_mut().for_each(|node| node.told.welcome = false);
        }
        let old_spec = old.map(|it| it.spec);
        if old_spec.as_ref().is_some_and(|old| **old != *spec) {
            let senders = self.nodes.values_mut().filter(|node| matches!(node.kind, NodeKind::Sender(_)));
            senders.for_each(|sender| sender.told.welcome = false);
            self.log.note_as(
                &self.state,
                EventKind::Membership,
                now,
                "the corpus or its order has changed".into(),
            );
        }
        if old_spec.is_none_or(|old| old.order_id() != spec.order_id()) {
            // The job has just been founded, so these are left from another.
            (self.log.epochs, self.log.course) = Default::default();
        }
        self.set_link_for(&record.payload.spec);
        self.eviction.note_outgoing_voters(record);
        let (old, new) =
            (mem::replace(&mut self.state.roster, record.payload.roster.clone()), &record.payload.roster);
        if (old.version, &old.members) != (new.version, &new.members) {
            for (verb, these, those) in [("added", new, &old), ("removed", &old, new)] {
                let names =
                    some_of(these.members.names().iter().filter(|name| !those.members.contains(name)));
                if !names.is_empty() {
                    self.log.note_as(&self.state, EventKind::Membership, now, format!("{by} {verb} {names}"));
                }
            }
            self.update_slots(now);
        }
        self.log.settle(record.payload.release.as_ref());
        if let Some(release) = record.payload.release.clone().filter(|_| is_release) {
            self.has_released = true;
            self.release(now, release, record.payload.is_early);
        }
    }

    /// Whether trainers have taken up the last release. Until then the job may have come further on other machines.
    pub fn has_training_begun(&self, is_launched: bool) -> bool {
        self.has_released
            || is_launched && self.state.release_since_launch().is_some()
            || self.members().any(|(_, slot)| slot.report.as_ref().is_some_and(|it| it.has_handed_out))
    }

    /// Goes on by a record that was read from a holder, or that another master has proposed.
    pub fn take_found_record(
        &mut self,
        now: Time,
        record: &JobRecord,
        is_from_a_worker: bool,
        out: &mut Outbox,
    ) {
        let (decided, old) = (&record.payload, self.job.replace(Founded::of(record)));
        self.set_link_for(&decided.spec);
        self.eviction.note_outgoing_voters(record);
        let is_other_run = old.is_some_and(|old| old.run != record.run);
        if is_other_run {
            (self.log.epochs, self.log.proposed, self.log.unsettled, self.log.course) = Default::default();
        }
        self.log.align_with(decided.release.as_ref());
        if record.is_committed {
            self.log.settle(decided.release.as_ref());
        }
        self.start_from(now, JobState::new(decided.roster.clone(), decided.release.clone()), out);
        self.accounts.inherited = Some(Inherited { serial: self.state.open_serial(), link_bytes: 0 });
        if is_from_a_worker {
            self.log.note_as(
                &self.state,
                EventKind::Recovery,
                now,
                "restored the job record from a worker".into(),
            );
        }
    }

    /// Goes back to knowing of no job.
    pub fn forget_record(&mut self, now: Time, first_members: Membership, out: &mut Outbox) {
        self.job = None;
        self.set_found_epoch(None);
        self.start_from(now, JobState::new(Roster::first(first_members), None), out);
    }

    fn start_from(&mut self, now: Time, state: JobState, out: &mut Outbox) {
        (self.state, self.delivery, self.phase) = (state, None, Phase::Idle);
        self.update_slots(now);
        // A worker that this master has missed may have been with the one that made the record.
        self.workers.values_mut().for_each(|slot| slot.forgive_silence(now));
        // What those have reported was in answer to another record.
        let welcomed = self.links_told().filter(|(_, told)| told.welcome).map(|(link, _)| link);
        for link in welcomed.collect::<Vec<_>>() {
            self.hang_up(now, link, out);
        }
    }

    /// Turns the link to where the last master had it heading, as far as the ledger or any member knows.
    pub(super) fn resume_course(&mut self) {
        let latest_after = |serial| {
            let courses =
                self.members().filter_map(|(_, slot)| slot.course.as_ref()).chain([&self.log.course]);
            courses.filter(|it| it.serial == serial).max_by_key(|it| (it.term, it.goal))
        };
        let latest = latest_after(self.state.serial());
        let is_early = self.job.as_ref().is_some_and(|job| job.is_release_early);
        let leg = match (latest, &self.state.release) {
            // No goal has followed the release yet. If steps led to its first round, steps go on from there.
            (None, Some(release)) if is_early && self.has_rounds() => {
                let before = latest_after(release.serial.saturating_sub(1));
                before
                    .filter(|it| it.serial > 0 && it.jump.is_none())
                    .map(|_| Itinerary::new(&self.spec(), release.epoch).end_of(0))
            }
            _ => latest.and_then(|course| course.leg),
        };
        mark!("a master goes on with steps after another's release", latest.is_none() && leg.is_some());
        (self.state.is_filling, self.state.jump) = match latest {
            None | Some(Course { is_filling: true, .. }) if is_early => {
                (true, self.state.release.as_ref().map(Release::portion))
            }
            latest => (false, latest.and_then(|course| course.jump.clone())),
        };
        self.state.leg = leg;
        if let Some(inherited) = self.accounts.inherited.as_mut().filter(|it| it.link_bytes == 0) {
            inherited.serial = self.state.open_serial();
        }
    }

    /// Brings the slots in line with the roster.
    pub(super) fn update_slots(&mut self, now: Time) {
        let members = &self.state.roster.members;
        for name in members.names() {
            self.workers.entry(name.clone()).or_insert_with(|| WorkerSlot::new(now));
        }
        self.workers.retain(|name, slot| {
            if slot.index.is_none() {
                slot.forgive_silence(now);
            }
            (slot.index, slot.needs) = (members.index_of(name), None);
            slot.index.is_some() || slot.link.is_some()
        });
        // Needs are addressed by place in the roster, so none of the old goal's may be passed on.
        for node in self.nodes.values_mut() {
            node.told.directive = None;
        }
    }

    /// Whether the worker has been told the present roster, and has reported since.
    pub fn knows_roster(&self, name: &str) -> bool {
        let slot = self.workers.get(name).filter(|slot| slot.told.directive.is_some());
        slot.and_then(|slot| slot.report.as_ref())
            .is_some_and(|it| it.roster_version == self.state.roster.version)
    }

    /// Whether this launch has made its last release without the worker.
    pub fn trains_without(&self, name: &str) -> bool {
        self.state.release_since_launch().is_some_and(|release| !release.members.contains(name))
    }

    /// The members of the last release that are not known to ask for another.
    pub fn still_in_the_epoch(&self) -> impl Iterator<Item = &String> {
        self.members()
            .filter(|(name, slot)| !self.trains_without(name) && self.requested(slot).is_none())
            .map(|(name, _)| name)
    }

    /// Whether the worker is connected, and does not know the present roster.
    pub fn lacks_roster(&self, name: &str) -> bool {
        self.link_of(name).is_some() && !self.knows_roster(name)
    }
}
