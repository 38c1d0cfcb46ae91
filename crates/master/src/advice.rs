//! How this master stands, as nodes and operators are told it, and what an operator can do when it is stuck.

use std::{collections::BTreeSet, time::Duration};

use reshuffle_node::{Time, machine::ms, names::some_of};
use reshuffle_plan::Membership;
use reshuffle_wire::{ballot::Standing, status::Status};

use crate::{
    Master,
    logbook::Standstill,
    wish::word_to_keep,
    wording::{clipped, removal_command},
};

/// With all members there, it is no cause for alarm until then that they are no quorum.
const SETTLES_WITHIN: Duration = ms(3000);
/// A master that may soon hand etcd's lease on gives its advice before that. So does one whose missing workers may
/// stay with another run's master.
const ADVISE_EARLY_WITHIN: Duration = ms(7000);
pub const FORCE_RISKS: &str = "at the risk of undoing a release or change that only they remember";

impl Master {
    pub(crate) fn has_quorum(&self, now: Time) -> bool {
        self.may_decide() && self.council.has_quorum(self.is_late(now))
    }

    /// Whether only a late quorum is left to hope for, and the time for it has come.
    fn is_late(&self, now: Time) -> bool {
        !self.council.has_warm_quorum()
            && self.director.are_the_absent_overdue(now, self.latest_roster(), &self.council)
    }

    pub(crate) fn work_out_standing(&self, now: Time) -> Standing {
        let (record, is_stalled) = (self.council.latest(), self.council.is_stalled(now));
        let in_effect = record.filter(|_| !self.council.is_launch_pending());
        let members = in_effect.map_or(&self.config.members, |it| &it.payload.roster.members);
        Standing {
            name: self.council.job_name().cloned(),
            run: in_effect.filter(|_| self.council.is_held()).map(|it| (it.payload.spec.id(), it.run)),
            has_quorum: !is_stalled
                && (self.has_quorum(now) || self.council.is_proposing() && !self.council.is_leading()),
            is_stalled,
            has_settled_workers: self.director.has_settled_workers(now, members),
            record: record.map(|record| record.number).unwrap_or_default(),
            has_the_word: self.director.logbook().has_init,
            is_listed_first: self.is_listed_first,
            term: self.council.term(),
            master: self.config.id,
            cadence: members.count().into(),
        }
    }

    pub(crate) fn status(&self, now: Time) -> Status {
        let record = self.council.current();
        let mut status = Status {
            job: record.map_or(self.config.job.clone(), |record| record.payload.name.clone()),
            run: record.map(|record| record.run),
            spec: self.spec().cloned(),
            term: self.council.led_in().or(record.map(|record| record.number.term)).unwrap_or_default(),
            home: record.and_then(|record| record.payload.home.clone()),
            trail: record.map(|record| record.payload.trail.clone()).unwrap_or_default(),
            indexing: (self.indexing)().filter(|_| self.spec().is_none() && self.settings_to_found.is_none()),
            unread_takedowns: self.unread_takedowns(now),
            has_etcd: self.council.has_etcd(),
            master_incarnation: Some(self.config.incarnation),
            leads: self.council.is_leading()
                && self.has_quorum(now)
                && self.council.is_confirmed_since(if self.has_stood_still(now) {
                    now
                } else {
                    self.woke_at
                }),
            ..self.director.status(now, self.waiting_for(now))
        };
        if let Some(place) = self.place_of_the_manifest() {
            status.corpus.pinned = place.into();
        }
        if self.is_idle_standby() {
            status.stragglers.clear();
        }
        let status = status.in_trainers_epochs();
        if self.council.has_saved_a_record() { status } else { Status { epoch: self.saved_epoch, ..status } }
    }

    /// Everything that stands between now and the next release, most alarming first.
    pub(crate) fn waiting_for(&self, now: Time) -> String {
        if now < self.stands_by_until && !self.director.has_workers() {
            return "nothing here: this master stands by, and the workers are with another".into();
        }
        self.awaited_by_launch(now).unwrap_or_else(|| {
            let own = [
                (
                    self.awaits_init(),
                    "a worker that has the job's record or, for a new job, `reshuffle init RUN`",
                ),
                (self.spec().is_none(), "the master to index the corpus"),
                (self.council.is_stalled(now), "the master to save the job record"),
            ];
            let own = own.into_iter().filter(|(holds, _)| *holds).map(|(_, reason)| reason.to_owned());
            let slow = self.council.slow_savers(now);
            let is_held_up = !slow.is_empty() && !self.is_settled();
            let saves = is_held_up.then(|| format!("{} to save the job record", some_of(slow.iter())));
            own.chain(saves)
                .chain(self.director.waiting_for(now, |link| self.council.awaits(link)))
                .collect::<Vec<_>>()
                .join("; ")
        })
    }

    /// Whether no worker has come to this master, which has never led or has made way. That is no cause for alarm.
    fn is_idle_standby(&self) -> bool {
        let has_never_led = self.council.led_in().is_none() && self.director.logbook().epochs.is_empty();
        (has_never_led || self.has_made_way) && !self.director.has_workers()
    }

    /// Works out what `status` gives as the obstacle. Until this master has a view, that of the last one stands.
    pub(crate) fn review_obstacle(&mut self, now: Time) {
        let own = self.obstacle(now);
        let is_missing = |name: &&String| !self.director.hears(now, name);
        let standstill = match own.clone() {
            _ if !self.council.has_etcd() || self.council.has_quorum(true) => None,
            Some(advice) => {
                let missing =
                    self.latest_roster().members.names().iter().filter(is_missing).cloned().collect();
                Some(Standstill { missing, advice }).filter(|it| !it.missing.is_empty())
            }
            None => self
                .director
                .logbook()
                .standstill
                .clone()
                .filter(|it| it.missing.iter().all(|it| is_missing(&it))),
        };
        self.director.set_obstacle(now, own.or_else(|| Some(standstill.as_ref()?.advice.clone())));
        self.director.set_standstill(standstill);
    }

    /// Why the job cannot go on until somebody acts, and what they can do.
    fn obstacle(&self, now: Time) -> Option<String> {
        if let Some(line) = self.council.doubt() {
            return Some(line.clone());
        }
        if let Some(awaited) = self.awaited_change_files() {
            return Some(format!("the job waits for {awaited}"));
        }
        if self.council.is_launch_pending() {
            return None;
        }
        let is_missed = |name: &str| self.needs(name) && !self.director.hears(now, name);
        match (self.turned_away.advice(now, is_missed), self.obstacle_to_deciding(now)) {
            (Some(turned_away), Some(other)) => Some(format!("{turned_away}; meanwhile {other}")),
            (turned_away, other) => turned_away.or(other),
        }
    }

    fn obstacle_to_deciding(&self, now: Time) -> Option<String> {
        if self.is_idle_standby() {
            return None;
        }
        if self.could_evict() && self.may_decide() || self.has_quorum(now) {
            return self.members_to_evict(now).err();
        }
        if self.council.led_in().is_some() && !self.council.is_leading() {
            let (term, advice) = (self.council.term(), self.advice_without_quorum(now));
            return Some(format!(
                "superseded by a master of term {term}; if that is gone for good: {advice}"
            ));
        }
        let is_urgent = self.council.has_etcd() || self.council.foreign_master().is_some();
        let most = if is_urgent { ADVISE_EARLY_WITHIN } else { Duration::MAX };
        let patience = self.config.evict_after.unwrap_or(Duration::MAX).min(most);
        let is_stuck = self.director.has_missed_a_member_for(now, patience)
            || self.director.has_had_all_members_for(now, SETTLES_WITHIN);
        (is_stuck && self.spec().is_some()).then(|| self.advice_without_quorum(now))
    }

    /// What to do if this master has only a founding that was cut short, and a listed master has another run. The
    /// founding has nothing to lose, and forcing it could cost the run that the job really has.
    pub(crate) fn advice_on_a_lost_founding(&self) -> Option<String> {
        let address = self.council.foreign_master().filter(|_| self.council.has_only_a_founding())?;
        Some(format!(
            "{} is the master of another job, or of another run of this one, and this master's run was never fully \
             founded; give this master an empty --dir, and any worker that the other master turns away",
            clipped(address.clone())
        ))
    }

    /// Why nothing is decided, and the command that would let the job go on.
    pub(crate) fn advice_without_quorum(&self, now: Time) -> String {
        if let Some(line) = self.council.doubt() {
            return line.clone();
        }
        if let Some(job) = self.config.job.as_ref().filter(|_| self.awaits_init()) {
            return match self.council.latest() {
                Some(_) => format!("the job has no name yet; to make it {job}, run `reshuffle init RUN`"),
                None => format!(
                    "nobody here has a record of the job {job}; start the machines that have; or, if it is new, found \
                     it by `reshuffle init RUN`"
                ),
            };
        }
        if self.doubts_the_unnamed_job() {
            return "the workers' folders hold a job with no name, whose corpus is not known to be this master's; give the master \
 that job's --corpus, or the workers empty folders".into();
        }
        if let Some(advice) = self.advice_on_a_lost_founding() {
            return advice;
        }
        // A change that was cut short still needs the workers that it adds, and those that it removes.
        let members = self.latest_roster().members.names();
        let lists = self.council.latest().into_iter().flat_map(|record| record.open_lists());
        let needed = BTreeSet::from_iter(lists.flat_map(|list| list.keys()).chain(members));
        let (heard, missing): (BTreeSet<_>, _) =
            needed.iter().copied().cloned().partition(|name| self.director.hears(now, name));
        let cause = if self.council.latest().is_none() {
            "and has yet to begin the job"
        } else if self.is_upgrade_under_way() && !missing.is_empty() {
            "and evicts nobody until each has been restarted with its version and credentials"
        } else if heard.len() * 2 > needed.len() {
            "but too few of those can vouch for what happened before they started"
        } else {
            "which is no majority"
        };
        let count = format!("this master hears {} of {} workers, {cause}", heard.len(), needed.len());
        let count = match self.council.foreign_master() {
            Some(address) => format!(
                "{} is the master of another job, or of another run of this one; give whichever is left over an empty \
                 --dir, and its workers too; meanwhile {count}",
                clipped(address.clone())
            ),
            None => count,
        };
        let Ok(rest) = Membership::new(members.iter().filter(|name| heard.contains(*name))) else {
            return format!("{count}; start the workers, or mend the network");
        };
        let remedy = match self.need_for_force(&rest) {
            Some(doubt) if missing.is_empty() && self.council.may_be_left_over() => format!(
                "{doubt}; for a new job, empty those folders; or go on from them by `reshuffle members RUN keep --force`"
            ),
            Some(doubt) if missing.is_empty() => format!(
                "{doubt}; bring back what is lost, or mend the network; or, once it is stopped for good, go on from \
                 this master's record by `reshuffle members RUN keep --force`"
            ),
            Some(doubt) => format!(
                "{doubt}; bring back {}; or, once they are stopped, and {FORCE_RISKS}, go on without them by {}",
                some_of(missing.iter()),
                removal_command(missing.iter(), " --force")
            ),
            None if missing.is_empty() => "an election is under way".into(),
            None => format!(
                "bring back {}; or go on without them by {}",
                some_of(missing.iter()),
                removal_command(missing.iter(), "")
            ),
        };
        format!("{count}; {remedy}")
    }

    /// Why the job can go on with these members only by force, if that is so.
    pub(crate) fn need_for_force(&self, members: &Membership) -> Option<String> {
        if self.council.latest().is_none() {
            return (!self.may_found() && !self.awaits_init())
                .then(|| "the workers list another master first".into());
        }
        let word = word_to_keep(&self.director.roster().members, members);
        let passes = |word| self.council.quorum_for(members, true, word).is_some();
        (passes(Some(&word)) && !passes(None)).then(|| match self.council.missing_master() {
            _ if self.council.may_be_left_over() => format!(
                "this master's record is a copy from {}, and may be left from another run of this job",
                some_of(self.council.workers_with_the_run())
            ),
            Some((address, true)) => format!("the master at {} has a quorum", clipped(address.clone())),
            Some((address, false)) => format!("the master at {} does not answer", clipped(address.clone())),
            None if self.council.has_blank_ledger() => {
                "too few workers are here with their folders, and a master or etcd has lost its record".into()
            }
            None => {
                "too few workers are here with their folders to show that this master's record is the latest"
                    .into()
            }
        })
    }
}
