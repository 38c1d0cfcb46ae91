//! When the takedowns beside a job's `--manifest` are looked for, and what waits for that. The master's shell looks.
//!
//! There is one gate. A master releases an epoch, or tells a worker that its record is the latest, only on a record
//! that has all that a good look has found. That look began after the request. While the store fails or is silent, one
//! that began within the [`LEASE`] will do, since `reshuffle takedown` confirms nothing sooner than that after its write.

use std::{collections::BTreeMap, mem, time::Duration};

use reshuffle_agreement::Quorum;
use reshuffle_node::{Outbox, Time, machine::ms};
use reshuffle_plan::{
    JobSpec, Portion,
    grid::{Addition, SampleSet, TakenDrops},
};
use reshuffle_wire::record::JobName;

use crate::{Master, wording::clipped};

/// For so long after it began, a good look stands for those that fail.
pub const LEASE: Duration = ms(30_000);
/// Between requests, so that the lease is kept, and a job whose delivery waits for a deleted file learns why.
const ROUTINE_EVERY: Duration = ms(10_000);
const AFTER_A_FAILURE_EVERY: Duration = ms(1000);
/// A look that takes longer counts as failed until it ends, and the next begins beside it.
const SILENT_AFTER: Duration = ms(5000);
/// A store's client gives the first of them up by then. A mount that hangs never does.
const MOST_LOOKS_AT_ONCE: usize = 16;

/// A request to look for takedowns.
#[derive(Clone)]
pub struct Look {
    /// The manifest beside which they lie. Absent if the job would have none from now on.
    pub place: Option<String>,
    /// The paths through which links at that place have led. The shell adds those to which they lead now.
    pub trail: Vec<String>,
    /// The name and settings of a job with readers that this master leads. Other machines may drop samples under them.
    pub running: Option<(Option<JobName>, JobSpec)>,
    /// The look is good only if the job may go from there to `place`.
    pub leaves: Option<Departure>,
    /// The manifest that the user has given, if that place has only a copy. The shell fills it in.
    pub original: Option<String>,
    /// The digest of the job's manifest or view.
    pub corpus: [u8; 32],
    /// The sources that the job has added, which may have the same bytes.
    pub additions: Vec<(String, Addition)>,
    /// Rises with each look.
    number: u64,
    /// By [`TakedownWatch::lease_clock`].
    began: Time,
    /// It began after so many of the workers' questions.
    questions: u64,
    /// Likewise, as [`TakedownWatch::asks`] counts.
    asks: u64,
}

/// A job's former place, and the job whose change files may lie there.
#[derive(Clone)]
pub struct Departure {
    pub home: String,
    /// Where links at that place have led, if the record is at hand.
    pub trail: Vec<String>,
    pub name: Option<JobName>,
    /// With every change that the master knows of.
    pub spec: JobSpec,
    /// A record has that name and those settings. Otherwise only the line has, which may be wrong.
    pub is_recorded: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum LookFailure {
    /// Nothing shows whether there is a new takedown.
    Unreachable(String),
    /// There is one that the job cannot take in, so no lease helps.
    Unusable(String),
    /// The master must exit with this line, once anything waits for the look.
    Refused(String),
}

#[derive(Default)]
pub struct TakedownWatch {
    looks_begun: u64,
    last_began: Time,
    /// When each began, by its number.
    under_way: BTreeMap<u64, Time>,
    /// The latest look that has succeeded, and when it ended.
    good: Option<(Look, Time)>,
    /// Of a later look than that.
    failure: Option<(Look, LookFailure)>,
    /// The serial of the last release, and what all members ask for after it.
    asked: Option<(u64, Portion)>,
    /// How often that has changed.
    asks: u64,
    /// A ballot that founds, launches, recovers or moves the job waits for a look.
    is_awaited: bool,
    /// The logbook has the present failure.
    has_noted_a_failure: bool,
    /// How long the machine has been suspended in all, which [`Time`] leaves out.
    suspended_for: Duration,
    /// The user has said that the manifest has no takedowns, and no look has found one.
    needs_no_lease: bool,
}

impl TakedownWatch {
    fn lease_clock(&self, now: Time) -> Time {
        now + self.suspended_for
    }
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
    /// Says that the manifest has no takedowns, so that no outage of its store holds the job up.
    pub fn expect_no_takedowns(&mut self) {
        self.watch.needs_no_lease = true;
    }

    /// Says for how long the machine has been suspended in all. A lease runs out meanwhile.
    pub fn note_suspension(&mut self, total: Duration) {
        self.watch.suspended_for = total;
    }

    /// What is to be looked for now. Each outcome must be given to [`Self::finish_look`].
    pub fn next_look(&mut self, now: Time) -> Option<Look> {
        let (place, corpus, watch) = (self.place_of_the_manifest(), self.spec()?.corpus, &self.watch);
        self.watched_place()?;
        let pause = match self.look_failure() {
            Some(_) => AFTER_A_FAILURE_EVERY,
            None if self.is_a_look_wanted(now) => Duration::ZERO,
            None => self.council.is_leading().then_some(ROUTINE_EVERY)?,
        };
        let is_busy = watch.under_way.len() >= MOST_LOOKS_AT_ONCE
            || watch.under_way.contains_key(&watch.looks_begun) && now < watch.last_began + SILENT_AFTER;
        if is_busy || watch.looks_begun > 0 && now < watch.last_began + pause {
            return None;
        }
        let look = Look {
            place: place.map(String::from),
            trail: self.trail().into(),
            running: (self.committed().filter(|it| self.council.is_leading() && it.spec.grid.is_some()))
                .map(|job| (job.name.clone(), job.spec.clone())),
            leaves: self.home_to_leave().zip(self.known_settings()).map(|(home, spec)| Departure {
                home: home.into(),
                trail: self.council.latest().map(|it| it.payload.trail.clone()).unwrap_or_default(),
                name: self.recorded_name().cloned(),
                spec: spec.clone(),
                is_recorded: self.council.latest().is_some(),
            }),
            original: None,
            corpus,
            additions: self.known_additions(),
            number: watch.looks_begun + 1,
            began: watch.lease_clock(now),
            questions: self.council.questions_so_far(),
            asks: watch.asks,
        };
        (self.watch.looks_begun, self.watch.last_began) = (look.number, now);
        self.watch.under_way.insert(look.number, now);
        Some(look)
    }

    /// Takes all of the job's takedowns, each as a drop. Looks may end in any order.
    pub fn finish_look(&mut self, now: Time, look: Look, outcome: Result<TakenDrops, LookFailure>) {
        self.has_news = true;
        self.watch.under_way.remove(&look.number);
        let outcome = outcome.and_then(|drops| self.take_takedowns(&look, drops));
        if self.watch.good.as_ref().is_some_and(|it| it.0.number > look.number) {
            return;
        }
        match outcome {
            Ok(()) => {
                if look.trail != self.trail() {
                    self.keeping.expect_a_stale_copy();
                }
                self.watch.failure.take_if(|it| it.0.number < look.number);
                self.watch.good = Some((look, now));
            }
            // A store that goes down does not mend what it has shown.
            Err(LookFailure::Unreachable(_))
                if matches!(
                    self.look_failure(),
                    Some(LookFailure::Unusable(_) | LookFailure::Refused(_))
                ) => {}
            Err(failure) => self.watch.failure = Some((look, failure)),
        }
    }

    fn take_takedowns(&mut self, look: &Look, drops: TakenDrops) -> Result<(), LookFailure> {
        if !self.is_for_the_job(look) {
            return Ok(());
        }
        let count = SampleSet::union(&drops.first).len();
        self.watch.needs_no_lease &= count == 0;
        if count > 0 && self.spec().is_some_and(|it| it.grid.is_none()) {
            let manifest = look.original.as_deref().or(look.place.as_deref()).unwrap_or_default();
            return Err(LookFailure::Refused(needs_readers(count, manifest)));
        }
        self.council.take_takedowns(look.corpus, drops);
        Ok(())
    }

    /// Absent if there is nothing to look for.
    fn watched_place(&self) -> Option<&str> {
        self.place_of_the_manifest().or(self.home_to_leave())
    }

    /// With the changes of the record, and any that it is about to take in.
    fn known_settings(&self) -> Option<&JobSpec> {
        self.council.complete_settings().or(self.spec())
    }

    fn known_additions(&self) -> Vec<(String, Addition)> {
        self.known_settings().map(JobSpec::named_additions).unwrap_or_default()
    }

    fn is_the_jobs(&self, departure: &Departure) -> bool {
        self.home_to_leave() == Some(&departure.home)
            && self.recorded_name() == departure.name.as_ref()
            && self.spec().is_some_and(|it| it.is_same_job(&departure.spec))
    }

    /// The master may have learnt of a later record since the look began.
    fn is_for_the_job(&self, look: &Look) -> bool {
        self.place_of_the_manifest() == look.place.as_deref()
            && self.recorded_trail().iter().all(|it| look.trail.contains(it))
            && (self.home_to_leave().is_none() || look.leaves.as_ref().is_some_and(|it| self.is_the_jobs(it)))
            && self.spec().is_some_and(|it| it.corpus == look.corpus)
            && self.known_additions() == look.additions
    }

    pub(crate) fn good_look(&self) -> Option<&Look> {
        self.watch.good.as_ref().map(|it| &it.0).filter(|it| self.is_for_the_job(it))
    }

    fn look_failure(&self) -> Option<&LookFailure> {
        let (look, failure) = self.watch.failure.as_ref()?;
        (self.is_for_the_job(look) && look.leaves.is_some() == self.home_to_leave().is_some())
            .then_some(failure)
    }

    /// Why no look tells whether there is a new takedown, if none does.
    pub(crate) fn outage(&self, now: Time) -> Option<&str> {
        let after_the_good = self.watch.good.as_ref().map_or(0, |it| it.0.number + 1);
        let oldest = self.watch.under_way.range(after_the_good..).next();
        // A master that was paused gives the store its time again.
        let is_silent = oldest.is_some_and(|(_, &began)| now >= began.max(self.woke_at) + SILENT_AFTER);
        match self.look_failure() {
            Some(LookFailure::Unreachable(cause)) => Some(cause),
            Some(_) => None,
            None => is_silent.then_some("their store does not answer, or a new one takes long to read"),
        }
    }

    /// Whether the job rides out an outage.
    fn goes_by_the_lease(&self, now: Time) -> bool {
        let is_recent = |look: &Look| self.watch.lease_clock(now) < look.began + LEASE;
        self.outage(now).is_some()
            && (self.good_look().is_some_and(is_recent)
                || self.watch.needs_no_lease && self.home_to_leave().is_none())
    }

    /// The good look, unless a later one has found what the job cannot take in.
    fn standing_look(&self) -> Option<&Look> {
        self.good_look().filter(|_| matches!(self.look_failure(), None | Some(LookFailure::Unreachable(_))))
    }

    fn has_just_looked(&self, now: Time) -> bool {
        self.standing_look()
            .and(self.watch.good.as_ref())
            .is_some_and(|(_, ended)| now < *ended + ROUTINE_EVERY)
    }

    /// Whether anything waits for a look that has yet to succeed.
    fn is_a_look_wanted(&self, now: Time) -> bool {
        let (watch, look) = (&self.watch, self.standing_look());
        watch.is_awaited && !self.has_just_looked(now)
            || watch.asked.is_some() && look.is_none_or(|it| it.asks < watch.asks)
            || self.council.has_questions_after(look.map_or(0, |it| it.questions))
                && self.council.may_direct()
            || self.stands_by_elsewhere() && look.is_none()
    }

    /// Whether another master's ballot has shown this one that its `--manifest` is not the record's. It had better be
    /// refused now than when it must take over.
    fn stands_by_elsewhere(&self) -> bool {
        self.home_to_leave().is_some() && self.council.has_accepted() && self.committed().is_some()
    }

    /// Notes what the members ask for, and how the store is. Ends a master that a look has refused.
    pub(crate) fn watch_for_takedowns(&mut self, now: Time, out: &mut Outbox) {
        let is_watching = self.council.is_leading() && self.place_of_the_manifest().is_some();
        let asked = is_watching.then(|| self.director.asked_by_all()).flatten();
        self.watch.asks += u64::from(asked != self.watch.asked);
        self.watch.asked = asked;
        self.watch.is_awaited &= !self.council.is_leading();
        if let Some(LookFailure::Refused(line)) = self.look_failure()
            && self.is_a_look_wanted(now)
        {
            return out.fail(line.clone());
        }
        let line = self.unread_takedowns(now);
        if mem::replace(&mut self.watch.has_noted_a_failure, line.is_some()) != line.is_some() {
            self.director.note(now, line.unwrap_or_else(|| "the takedowns' store answers again".into()));
        }
    }

    pub(crate) fn may_release_past_takedowns(&self, now: Time) -> bool {
        self.place_of_the_manifest().is_none()
            || self.watch.asked.is_some()
                && (self.standing_look().is_some_and(|it| it.asks >= self.watch.asks)
                    || self.goes_by_the_lease(now))
    }

    /// The last of the workers' questions that may be answered.
    pub(crate) fn last_question_past_takedowns(&self, now: Time) -> u64 {
        match self.watched_place() {
            None => u64::MAX,
            Some(_) if !self.council.has_questions_after(0) => 0,
            Some(_) if !self.council.has_committed_all_changes() => 0,
            Some(_) if self.goes_by_the_lease(now) => u64::MAX,
            Some(_) => self.standing_look().map_or(0, |it| it.questions),
        }
    }

    /// Whether a ballot with this quorum may be put, or must wait for a look. One that begins or moves the job must,
    /// since that look may refuse it. Any other hands no sample out, and a job that runs must be able to evict.
    pub(crate) fn knows_the_takedowns(&mut self, now: Time, quorum: Quorum) -> bool {
        let is_moving = self.home_to_leave().is_some();
        let knows = self.watched_place().is_none()
            || self.has_missed_no_change(quorum) && !is_moving
            || self.has_just_looked(now)
            || self.goes_by_the_lease(now);
        self.watch.is_awaited = !knows;
        if knows && is_moving {
            self.home.note_a_move();
        }
        knows
    }

    /// Whether the job has changes that new machines would not find among the takedowns.
    pub(crate) fn has_changes_of_its_own(&self) -> bool {
        (self.good_look().is_some() || self.look_failure().is_some())
            && self.council.has_more_than_takedowns()
    }

    /// What `status` says throughout an outage.
    pub(crate) fn unread_takedowns(&self, now: Time) -> Option<String> {
        let (cause, place) = self.outage(now).zip(self.watched_place())?;
        let effect = match self.goes_by_the_lease(now) {
            true if self.watch.needs_no_lease => "the job goes on without any new takedowns".into(),
            true => format!("for up to {} s, the job goes on without any new takedowns", LEASE.as_secs()),
            false => "no epoch begins until the master can read the takedowns".into(),
        };
        Some(clipped(format!("{effect} beside {place}: {cause}")))
    }

    /// Completes "waits for ...", if the job cannot go on until the takedowns can be read.
    pub(crate) fn awaited_takedowns(&self) -> Option<String> {
        let now = self.decided_at;
        let cause = match self.look_failure() {
            Some(LookFailure::Unusable(cause)) => cause,
            _ => self.outage(now).filter(|_| self.is_a_look_wanted(now) && !self.goes_by_the_lease(now))?,
        };
        Some(format!("the takedowns beside {}: {cause}", self.watched_place()?))
    }
}
