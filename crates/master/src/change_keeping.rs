//! When the change files beside a pinned job's `--manifest` are read and written. The master's shell does that.

use std::{mem, time::Duration};

use reshuffle_agreement::Quorum;
use reshuffle_node::{Outbox, Time, machine::ms};
use reshuffle_plan::{JobId, JobSpec};
use reshuffle_wire::record::{Decisions, JobName};

use crate::Master;

const PAUSE_BETWEEN_LOOKS: Duration = ms(1000);
/// A ballot that must know the files goes by a look that has ended no longer ago.
const LOOK_HOLDS_FOR: Duration = ms(3000);

/// A request to look a job up in the change files.
#[derive(Clone)]
pub struct Errand {
    /// The manifest beside which they lie: this master's `--manifest`, or else the record's.
    pub place: String,
    /// The paths through which links at that place have led.
    pub trail: Vec<String>,
    pub name: Option<JobName>,
    pub spec: JobSpec,
    /// The files must first be given the changes that they lack.
    pub writes: bool,
    /// An earlier master must have left the job's note at this place, which is the record's.
    pub needs_a_note: bool,
    /// The settings and the place are a record's, and not only those with which a job would be founded or moved.
    pub is_recorded: bool,
    /// The job takes in what they have beyond that.
    looks: bool,
    began: Time,
}

#[derive(Default)]
pub struct ChangeKeeping {
    /// The [`JobSpec::changes_mark`] of the changes that the files are known to have.
    kept: u64,
    /// An operator waits for the files to have all of the job's changes, even those that are takedowns.
    is_write_demanded: bool,
    wants_a_look: bool,
    /// A ballot waits for that.
    is_awaited: bool,
    last_look: Option<(Time, Errand)>,
    /// When the last errand ended and why, if it failed.
    failure: Option<(Time, String)>,
    /// When that errand began.
    last_began: Time,
    /// The name and order of the first record that this master has built on.
    found: Option<(Option<JobName>, JobId)>,
}

impl ChangeKeeping {
    pub fn look_again(&mut self) {
        self.wants_a_look = true;
    }

    /// Files may have been deleted since they were written.
    pub fn write_again(&mut self) {
        (self.kept, self.is_write_demanded) = (0, true);
    }

    /// Links lead to another place than before.
    pub fn expect_a_stale_copy(&mut self) {
        self.kept = 0;
    }

    pub fn failure(&self) -> Option<&str> {
        self.failure.as_ref().map(|(_, cause)| cause.as_str())
    }

    /// An earlier failure says nothing, since the operator may have mended its cause.
    pub fn has_failed_since(&self, time: Time) -> bool {
        self.failure.is_some() && self.last_began > time
    }
}

impl Master {
    pub fn committed(&self) -> Option<&Decisions> {
        self.council.current().filter(|it| it.is_committed).map(|it| &it.payload)
    }

    /// The job's name and order before this master gave it others, if it did. Earlier masters' notes are under those.
    pub fn job_as_found(&self) -> Option<&(Option<JobName>, JobId)> {
        self.keeping.found.as_ref()
    }

    pub(crate) fn note_the_job_as_found(&mut self) {
        if let Some(record) = self.council.latest().filter(|_| self.keeping.found.is_none()) {
            self.keeping.found = Some((record.payload.name.clone(), record.payload.spec.order_id()));
        }
    }

    /// What is to be done now. Its outcome must be given to [`Self::finish_errand`] before the next is asked for.
    pub fn next_errand(&mut self, now: Time) -> Option<Errand> {
        let (spec, place) = self.spec().zip(self.place_of_changes())?;
        let (keeping, is_recent) = (&self.keeping, |at: Time| now < at + PAUSE_BETWEEN_LOOKS);
        // A job that has only takedowns leaves no file, which would tie its name to its settings.
        let writes = self.is_settled()
            && !self.are_changes_kept()
            && (keeping.is_write_demanded || self.has_changes_of_its_own());
        let has_just_looked =
            keeping.last_look.as_ref().is_some_and(|it| is_recent(it.0) && self.is_of_the_job(&it.1));
        let looks = keeping.wants_a_look && !has_just_looked;
        if !writes && !looks || keeping.failure.as_ref().is_some_and(|it| is_recent(it.0)) {
            return None;
        }
        let (name, spec) = (self.recorded_name().cloned(), spec.clone());
        let is_recorded = self.council.current().is_some() && self.home_to_leave().is_none();
        Some(Errand {
            place: place.into(),
            trail: self.trail().into(),
            name,
            spec,
            writes,
            needs_a_note: !self.may_be_first_at_home(),
            is_recorded,
            looks: mem::take(&mut self.keeping.wants_a_look),
            began: now,
        })
    }

    /// Takes the job as the files have it, or why they cannot be used.
    pub fn finish_errand(
        &mut self,
        now: Time,
        errand: Errand,
        outcome: Result<Option<JobSpec>, String>,
        out: &mut Outbox,
    ) {
        (self.has_news, self.keeping.last_began) = (true, errand.began);
        self.keeping.failure = outcome.as_ref().err().map(|cause| (now, cause.clone()));
        let Ok(found) = outcome else {
            self.keeping.wants_a_look |= errand.looks;
            return;
        };
        if errand.writes && errand.trail == self.trail() {
            self.keeping.kept = errand.spec.changes_mark();
        }
        if errand.looks {
            if let Some(Err(line)) =
                found.map(|spec| self.council.take_kept_changes(errand.name.clone(), spec))
                && self.council.led_in().is_none()
            {
                return out.fail(line);
            }
            (self.keeping.last_look, self.keeping.is_awaited) = (Some((now, errand)), false);
        }
    }

    /// Whether the files, if the job has any, have the changes of the latest record.
    pub(crate) fn are_changes_kept(&self) -> bool {
        !self.has_change_files() || self.council.changes_mark() == self.keeping.kept
    }

    /// Whether this master has given the job its name, and the files do not have its changes under that yet.
    pub(crate) fn owes_changes_under_its_name(&self) -> bool {
        self.keeping.found.as_ref().is_some_and(|(name, _)| name.is_none())
            && self.has_named_record()
            && !self.are_changes_kept()
            && self.council.has_more_than_takedowns()
    }

    /// A leader, workers that have run throughout, and the disks of the present launch need not wait for a store.
    pub(crate) fn has_missed_no_change(&self, quorum: Quorum) -> bool {
        self.council.is_leading()
            || quorum == Quorum::Warm
            || quorum != Quorum::ByWord && self.config.launch.is_some()
    }

    /// Whether a ballot with this quorum may be put, or must wait for a look at the files.
    pub(crate) fn knows_the_changes(&mut self, now: Time, quorum: Quorum) -> bool {
        let is_fresh =
            |(at, errand): &(Time, Errand)| now < *at + LOOK_HOLDS_FOR && self.is_of_the_job(errand);
        let knows = self.place_of_changes().is_none()
            || self.has_missed_no_change(quorum)
            || self.keeping.last_look.as_ref().is_some_and(is_fresh);
        self.keeping.is_awaited = !knows;
        self.keeping.wants_a_look |= !knows;
        self.knows_the_takedowns(now, quorum) && knows
    }

    /// Completes "waits for ...", if the job cannot go on until the files can be read.
    pub(crate) fn awaited_change_files(&self) -> Option<String> {
        let cause = self.keeping.failure().unwrap_or("their store has yet to answer");
        let Some(place) = self.place_of_changes().filter(|_| self.keeping.is_awaited) else {
            return self.awaited_takedowns().or_else(|| self.awaited_note());
        };
        Some(format!("the change files beside {place}: {cause}"))
    }

    fn place_of_changes(&self) -> Option<&str> {
        self.spec()?.grid.as_ref()?;
        self.place_of_the_manifest()
    }

    /// Whether this master writes the job's changes beside a `--manifest`: its own, or else the record's.
    pub(crate) fn has_change_files(&self) -> bool {
        self.place_of_changes().is_some()
    }

    fn is_of_the_job(&self, errand: &Errand) -> bool {
        errand.name.as_ref() == self.recorded_name()
            && self.place_of_changes() == Some(&errand.place)
            && self.spec().is_some_and(|it| it.is_same_job(&errand.spec))
    }

    /// An unnamed job that is about to be named still has its changes under no name.
    pub(crate) fn recorded_name(&self) -> Option<&JobName> {
        self.council.current().map_or(self.council.job_name(), |record| record.payload.name.as_ref())
    }
}
