//! When the takedowns beside a job's `--manifest` are looked for, and what waits for that. The master's shell looks.
//!
//! A release waits for a look that began after every member had asked for it, so it has each takedown that was
//! confirmed before then. It does not wait long for a store that is down.

use std::{mem, time::Duration};

use reshuffle_agreement::Quorum;
use reshuffle_node::{Outbox, Time, machine::ms};
use reshuffle_plan::{
    JobSpec, Portion,
    grid::{Addition, SampleSet, TakenDrops},
};

use crate::{Master, wording::clipped};

/// Between releases, so that a job whose delivery waits for a deleted file learns why it was deleted.
const ROUTINE_EVERY: Duration = ms(10_000);
const PAUSE_AFTER_A_FAILURE: Duration = ms(1000);
/// How long a release waits for the store, and how long once that has failed.
const PATIENCE: Duration = ms(5000);
const PATIENCE_AFTER_A_FAILURE: Duration = ms(1000);
/// How long it waits once the store has shown a new takedown, for the file and then for any pass over the manifest.
const PATIENCE_FOR_NEWS: Duration = ms(30_000);
const PATIENCE_FOR_A_SEARCH: Duration = ms(600_000);
/// A ballot that must know the takedowns goes by a look that has ended no longer ago.
const LOOK_HOLDS_FOR: Duration = ms(30_000);

/// A request to look for takedowns. One urgent and one routine look may be under way at once.
#[derive(Clone)]
pub struct Look {
    /// The manifest beside which they lie.
    pub place: String,
    /// That place is the record's, and no longer this master's.
    pub is_former: bool,
    /// This master has a `--manifest`.
    pub has_own_place: bool,
    /// The manifest that the user has given, if that place has only a copy. The shell fills it in.
    pub original: Option<String>,
    /// The digest of the job's manifest or view.
    pub corpus: [u8; 32],
    /// The sources that the job has added, which may have the same bytes.
    pub additions: Vec<(String, Addition)>,
    /// A ballot waits for it, so it should take one request.
    pub is_urgent: bool,
    /// The look must tell a denial from a missing file, whatever that takes.
    pub is_thorough: bool,
    /// Rises with each look.
    number: u64,
}

/// How far a look has come that has found a new takedown.
#[derive(Clone, Copy)]
pub enum LookStage {
    Reading,
    /// For its samples in the job's manifest.
    Searching,
}

#[derive(Clone, Debug, PartialEq)]
pub enum LookFailure {
    /// Nothing shows whether there is a new takedown, so the job goes on.
    Unreachable(String),
    /// There is one that the job cannot take in, so it releases nothing.
    Unusable(String),
}

#[derive(Default)]
pub struct TakedownWatch {
    looks_begun: u64,
    urgent: Option<UrgentLook>,
    /// It is never while a routine look is under way.
    routine_at: Time,
    /// The number of the last urgent look that has ended, and when it did.
    ended: (u64, Time),
    /// The number of the look that searches the manifest. An urgent one may be waiting for it.
    searching: Option<u64>,
    /// An urgent look with at least this number is wanted.
    wanted: u64,
    /// The serial of the last release, and what all members ask for after it.
    asked: Option<(u64, Portion)>,
    /// How many sources the job had added by then.
    additions: usize,
    /// The last look that has succeeded, and when it ended.
    known: Option<(Time, Look)>,
    failure: Option<LookFailure>,
    /// `run` or `up` has started this master.
    is_supervised: bool,
    /// The place that the record had before a ballot of this master's may have given it another.
    left: Option<String>,
    /// The record's place, once a master that has left it has looked there, and the samples that are down there.
    former: Option<(String, SampleSet)>,
    /// A ballot that founds, launches or recovers the job waits for a look.
    is_awaited: bool,
    /// Why this job must end.
    refusal: Option<String>,
}

struct UrgentLook {
    began: Time,
    patience: Duration,
}

/// Why a job without readers is refused.
pub fn needs_readers(count: usize, manifest: &str) -> String {
    format!(
        "{count} of the job's samples are taken down from {manifest}, and only a job with --readers can drop samples; \
         begin one with --readers, or one on a view without them: `reshuffle index CORPUS --manifest {manifest} \
         --block FILE --view NAME`"
    )
}

impl Master {
    /// Says that `run` or `up` has started this master, so that its `--manifest` is the job's from now on.
    pub fn note_supervision(&mut self) {
        self.watch.is_supervised = true;
        self.move_the_home();
    }

    /// What is to be looked for now. Each outcome must be given to [`Self::finish_look`].
    pub fn next_look(&mut self, now: Time) -> Option<Look> {
        let (place, corpus) = (self.place_of_takedowns()?.to_owned(), self.spec()?.corpus);
        let is_former = self.unread_former_home().is_some();
        let has_own_place = self.place_of_the_manifest().is_some();
        let watch = &mut self.watch;
        let must_pause =
            watch.failure.is_some() && now < watch.ended.1 + PAUSE_AFTER_A_FAILURE && watch.asked.is_none();
        let is_urgent = watch.wanted > watch.ended.0 && watch.urgent.is_none() && !must_pause;
        if is_urgent {
            let patience = if watch.failure.is_some() { PATIENCE_AFTER_A_FAILURE } else { PATIENCE };
            watch.urgent = Some(UrgentLook { began: now, patience });
        } else if self.council.is_leading() && now >= watch.routine_at {
            watch.routine_at = Time::MAX;
        } else {
            return None;
        }
        watch.looks_begun += 1;
        let (is_thorough, number) = (!is_urgent || watch.is_awaited, watch.looks_begun);
        Some(Look {
            place,
            is_former,
            has_own_place,
            original: None,
            corpus,
            additions: self.known_additions(),
            is_urgent,
            is_thorough,
            number,
        })
    }

    pub fn note_stage_of(&mut self, look: &Look, stage: LookStage) {
        match (stage, &mut self.watch.urgent) {
            (LookStage::Reading, Some(urgent)) if look.is_urgent => urgent.patience = PATIENCE_FOR_NEWS,
            (LookStage::Reading, _) => {}
            (LookStage::Searching, _) => self.watch.searching = Some(look.number),
        }
    }

    /// Takes all of the job's takedowns, each as a drop.
    pub fn finish_look(&mut self, now: Time, look: Look, outcome: Result<TakenDrops, LookFailure>) {
        self.has_news = true;
        if self.watch.searching.take_if(|it| *it == look.number).is_some() {
            self.watch.urgent.iter_mut().for_each(|it| it.began = now);
        }
        match look.is_urgent {
            true => (self.watch.urgent, self.watch.ended) = (None, (look.number, now)),
            false => self.watch.routine_at = now + ROUTINE_EVERY,
        }
        let drops = match outcome {
            Ok(drops) => drops,
            // A job that is running waits for no store.
            Err(LookFailure::Unreachable(cause)) if look.is_former && self.council.is_leading() => {
                tracing::warn!("the job goes on without any new takedowns beside {}: {cause}", look.place);
                TakenDrops::default()
            }
            // A line of `run` or `up` has somebody at hand to correct it.
            Err(LookFailure::Unreachable(cause) | LookFailure::Unusable(cause))
                if look.is_former && self.watch.is_supervised =>
            {
                let line = format!(
                    "this job had --manifest {}, whose takedowns cannot be read: {cause}",
                    look.place
                );
                self.watch.refusal = Some(line);
                return;
            }
            Err(failure) => return self.note_failed_look(now, failure),
        };
        if self.watch.failure.take().is_some() {
            self.director.note(now, "the takedowns can be read again".into());
        }
        let down = self.spec().map(|spec| SampleSet::union(&drops.in_job(spec))).unwrap_or_default();
        if look.is_former {
            self.watch.former = Some((look.place, down));
            // This look stands for none at the master's own place.
            self.watch.wanted = self.watch.looks_begun + 1;
            if self.place_of_the_manifest().is_none() {
                self.refuse_to_leave_takedowns(&SampleSet::default());
            }
            return;
        }
        self.refuse_to_leave_takedowns(&down);
        let count = SampleSet::union(&drops.first).len();
        if self.spec().is_some_and(|it| it.grid.is_none() && it.corpus == look.corpus) && count > 0 {
            self.watch.refusal = Some(needs_readers(count, look.original.as_ref().unwrap_or(&look.place)));
        }
        self.council.take_takedowns(look.corpus, drops);
        self.watch.known = Some((now, look));
    }

    /// Ends the job unless all that is down at its former place is among the samples that are down at this master's.
    fn refuse_to_leave_takedowns(&mut self, down: &SampleSet) {
        let Some((former, theirs)) = &mut self.watch.former else { return };
        if mem::take(theirs).iter().any(|&id| !down.has(id)) {
            self.watch.refusal = Some(format!(
                "samples of this job are taken down from {former}, and this launch would not heed that; give --manifest \
                 {former} or, if the manifest has moved, bring the files beside it along"
            ));
        }
    }

    /// A master that has another `--manifest` than the record, or none, first looks once more at the record's.
    fn place_of_takedowns(&self) -> Option<&str> {
        self.unread_former_home().or(self.place_of_the_manifest())
    }

    fn unread_former_home(&self) -> Option<&str> {
        self.former_home()
            .or(self.watch.left.as_deref())
            .filter(|&home| self.watch.former.as_ref().is_none_or(|it| it.0 != home))
    }

    fn former_home(&self) -> Option<&str> {
        self.recorded_home().filter(|&it| self.place_of_the_manifest() != Some(it))
    }

    /// The additions of the record, and any that it is about to take in.
    fn known_additions(&self) -> Vec<(String, Addition)> {
        self.council.complete_settings().or(self.spec()).map(JobSpec::named_additions).unwrap_or_default()
    }

    fn note_failed_look(&mut self, now: Time, failure: LookFailure) {
        let earlier = self.watch.failure.take();
        let is_first = earlier.is_none();
        // A store that goes down does not mend a takedown that it has shown to be unusable.
        let lasts = |it: &LookFailure| {
            matches!((it, &failure), (LookFailure::Unusable(_), LookFailure::Unreachable(_)))
        };
        // The job stands still until a look finds that file mended.
        if matches!(failure, LookFailure::Unusable(_)) && self.watch.routine_at != Time::MAX {
            self.watch.routine_at = now + PAUSE_AFTER_A_FAILURE;
        }
        self.watch.failure = earlier.filter(lasts).or(Some(failure));
        if let Some(line) = self.unread_takedowns().filter(|_| is_first && !self.watch.is_awaited) {
            tracing::warn!("{line}");
            self.director.note(now, line);
        }
    }

    /// Asks for a look as soon as all members ask for a release. Ends a job that cannot drop what is taken down.
    pub(crate) fn watch_for_takedowns(&mut self, now: Time, out: &mut Outbox) {
        let is_watching = self.council.is_leading() && self.place_of_the_manifest().is_some();
        let asked = is_watching.then(|| self.director.asked_by_all()).flatten();
        let additions = self.known_additions().len();
        if asked.is_some() && (asked != self.watch.asked || additions != self.watch.additions) {
            self.watch.wanted = self.watch.looks_begun + 1;
        }
        (self.watch.asked, self.watch.additions) = (asked, additions);
        self.watch.is_awaited &= !self.council.is_leading();
        if self.is_look_overdue(now) && self.watch.failure.is_none() {
            self.note_failed_look(now, LookFailure::Unreachable("their store does not answer".into()));
        }
        let is_due = self.watch.asked.is_some() || self.watch.is_awaited;
        if let Some(line) = self.watch.refusal.clone().filter(|_| is_due) {
            out.fail(line);
        }
    }

    /// A master that was paused gives the store its time again.
    fn is_look_overdue(&self, now: Time) -> bool {
        let search = self.watch.searching.map(|_| PATIENCE_FOR_A_SEARCH);
        self.watch
            .urgent
            .as_ref()
            .is_some_and(|it| now >= it.began.max(self.woke_at) + search.unwrap_or(it.patience))
    }

    pub(crate) fn may_release_past_takedowns(&self, now: Time) -> bool {
        let watch = &self.watch;
        self.place_of_the_manifest().is_none()
            || watch.asked.is_some()
                && watch.additions == self.known_additions().len()
                && watch.refusal.is_none()
                && !matches!(watch.failure, Some(LookFailure::Unusable(_)))
                && (watch.ended.0 >= watch.wanted || self.is_look_overdue(now))
    }

    /// Whether a ballot with this quorum may be put, or must wait for a look. Trainers may resume a release that is
    /// older than a takedown, so a job that has not been running needs them before it hands anything out.
    pub(crate) fn knows_the_takedowns(&mut self, now: Time, quorum: Quorum) -> bool {
        let is_fresh = self.takedowns_known_at().is_some_and(|at| now < at + LOOK_HOLDS_FOR);
        self.watch.left = self.former_home().map(String::from).or(self.watch.left.take());
        let leaves_its_home =
            self.watch.is_supervised && !self.council.is_leading() && self.former_home().is_some();
        let knows = self.has_missed_no_change(quorum) && !leaves_its_home
            || (is_fresh || self.place_of_takedowns().is_none()) && self.watch.refusal.is_none();
        self.watch.is_awaited = !knows;
        if !knows && self.watch.urgent.is_none() {
            self.watch.wanted = self.watch.looks_begun + 1;
        }
        knows
    }

    fn takedowns_known_at(&self) -> Option<Time> {
        let (at, look) = self.watch.known.as_ref()?;
        let is_of_the_job = self.spec()?.corpus == look.corpus && self.known_additions() == look.additions;
        (self.place_of_takedowns()? == look.place && is_of_the_job).then_some(*at)
    }

    /// Whether the job has changes that new machines would not find among the takedowns.
    pub(crate) fn has_changes_of_its_own(&self) -> bool {
        let has_looked = self.takedowns_known_at().is_some() || self.watch.failure.is_some();
        has_looked && self.council.has_more_than_takedowns()
    }

    /// What `status` says while releases do without a look.
    pub(crate) fn unread_takedowns(&self) -> Option<String> {
        let Some(LookFailure::Unreachable(cause)) = &self.watch.failure else { return None };
        let place = self.place_of_the_manifest()?;
        Some(clipped(format!("the job goes on without any new takedowns beside {place}: {cause}")))
    }

    /// Completes "waits for ...", if the job cannot go on until the takedowns can be read.
    pub(crate) fn awaited_takedowns(&self) -> Option<String> {
        let cause = match self.watch.failure.as_ref()? {
            LookFailure::Unusable(cause) => cause,
            LookFailure::Unreachable(cause) => Some(cause).filter(|_| self.watch.is_awaited)?,
        };
        Some(format!("the takedowns beside {}: {cause}", self.place_of_takedowns()?))
    }
}
