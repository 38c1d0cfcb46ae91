//! Removing members for their silence, and telling the operator where that would not be safe.
//!
//! A master cannot tell silent workers from its own loss of the network. So silence counts only while it
//! hears a majority, and that majority is what an eviction leaves.

use std::{collections::BTreeSet, time::Duration};

use reshuffle_node::{Outbox, Time, names::some_of};

use super::{
    Master,
    callers::{WorkerSlot, clipped},
};

/// Until then it is no cause for alarm that workers have yet to hear from the other masters.
const ROLL_CALL_TAKES: Duration = Duration::from_secs(3);

impl Master {
    fn hears_majority(&self, now: Time) -> bool {
        self.electorate.is_majority(
            self.members().map(|(_, slot)| slot).filter(|slot| slot.is_live(now)),
            self.witness(),
        )
    }

    /// Whether this master has never led and no worker has come to it, which is no cause for alarm.
    pub(super) fn is_idle_standby(&self) -> bool {
        self.record.term == 0 && self.workers.values().all(|slot| slot.link.is_none())
    }

    pub(super) fn hears(&self, now: Time, name: &str) -> bool {
        self.workers.get(name).is_some_and(|slot| slot.is_live(now))
    }

    /// Whether or not they have a vote.
    pub(super) fn hears_most_members(&self, now: Time) -> bool {
        let live = self.members().filter(|(_, slot)| slot.is_live(now)).count();
        live * 2 > self.record.state.roster.members.names().len()
    }

    /// Counts the time since the last call against every worker, if a majority was heard then and is now.
    pub(super) fn count_silence(&mut self, now: Time, elapsed: Duration) {
        let has_majority = self.hears_majority(now);
        if std::mem::replace(&mut self.had_majority, has_majority) && has_majority {
            for slot in self.workers.values_mut() {
                slot.silence += elapsed.min(now.saturating_sub(slot.heard_at.max(slot.silent_since)));
            }
        }
    }

    /// Evicts the members that have been silent for too long, or notes why it must not.
    pub(super) fn evict(&mut self, now: Time, out: &mut Outbox) {
        let is_overdue = |slot: &WorkerSlot| !slot.is_live(now) && slot.silence >= self.evict_after;
        let overdue: Vec<_> = self
            .members()
            .filter(|(name, slot)| is_overdue(slot) && !self.has_command_ended(name))
            .map(|(name, _)| name.clone())
            .collect();
        let hears_majority = self.hears_majority(now);
        let objection = if let Some(doubt) = &self.doubtful_copy {
            Some(doubt.line.clone())
        } else if hears_majority {
            self.lack_of_disk(&overdue)
        } else {
            let is_stuck = self.has_waited_long(now) || self.other_job_ahead(now).is_some();
            (is_stuck && !self.is_idle_standby()).then(|| self.advice_without_quorum(now))
        };
        if let (Some(line), None) = (&objection, &self.eviction_withheld) {
            self.record.note(now, clipped(line.clone()));
        }
        self.eviction_withheld = objection;

        let may_evict = !overdue.is_empty() && self.eviction_withheld.is_none() && hears_majority;
        // Nothing is known of a member's disk until it has come. If it never does, it will be overdue too.
        let knows_the_rest = self.members().all(|(_, slot)| slot.incarnation.is_some() || is_overdue(slot));
        if may_evict && knows_the_rest && self.pending_release().is_none() && self.confirm_lead(now) {
            let mut roster = self.changed_roster(&[], &overdue).expect("a majority remains");
            roster.evicted.extend(overdue);
            self.sign_off(&mut roster);
            self.adopt_roster(now, roster, "--evict-after", out);
        }
    }

    /// Without a majority: whether somebody is missed for as long as an eviction would have taken.
    fn has_waited_long(&self, now: Time) -> bool {
        let is_long_silent =
            |slot: &WorkerSlot| !slot.is_live(now) && now >= slot.heard_at + self.evict_after;
        let has_settled =
            |slot: &WorkerSlot| slot.is_live(now) && now >= slot.told.hello_at + ROLL_CALL_TAKES;
        // An evicted voter was silent that long already, and matters only if nothing goes on without it.
        self.members().any(|(_, slot)| is_long_silent(slot))
            || self.members().all(|(_, slot)| has_settled(slot)) && !self.hears_quorum(now)
    }

    /// Why the other members could not hold the corpus, if so.
    /// If the rest could not go on anyway, the overdue had better stay members: then their return is enough.
    fn lack_of_disk(&self, overdue: &[String]) -> Option<String> {
        overdue.first()?;
        let mut rest = self.members().filter(|(name, _)| overdue.binary_search(name).is_err());
        let needed = self.record.state.spec.sizes.ample_disk(rest.clone().count() as u32);
        let (name, what, bytes) = rest.find_map(|(name, slot)| {
            let capacity = slot.report.as_ref().and_then(|report| report.disk_capacity_bytes);
            match (slot.disk.fixed_bytes(), capacity) {
                (Some(bytes), _) if bytes < needed => Some((name, "--disk", bytes)),
                (_, Some(bytes)) if bytes < needed => Some((name, "room on the file system", bytes)),
                _ => None,
            }
        })?;
        Some(format!(
            "cannot evict {}: slices may need {needed} bytes, and the {what} of {name} is {bytes}; \
             bring back what is lost, add workers, or give them more; or, to go on regardless, run {}",
            some_of(overdue.iter()),
            removal_command(overdue.iter(), ""),
        ))
    }

    /// Why nothing is released or evicted, and the command that would let the job go on.
    pub(super) fn advice_without_quorum(&self, now: Time) -> String {
        if let Some(doubt) = &self.doubtful_copy {
            return doubt.line.clone();
        }
        if let Some(address) = self.other_job_ahead(now) {
            return format!(
                "the master at {address} has another job, which has begun; if these workers are that job's, stop \
                 this master, or give it that job's manifest and settings; if they are a new job's, stop that one, \
                 or take its address out of their --master"
            );
        }
        if !self.has_one_of_the_first(|slot| slot.is_live(now)) {
            let first = self.record.first_to_save.iter();
            return format!(
                "the job may have gone on with {}; bring them back; or, once they are stopped, go on without them by {}",
                some_of(first.clone()),
                removal_command(first, " --force")
            );
        }
        let members = self.record.state.roster.members.names();
        let missing: BTreeSet<_> =
            members.iter().chain(self.electorate.required()).filter(|name| !self.hears(now, name)).collect();
        let voters = self.electorate.voters();
        let heard = voters.iter().filter(|name| self.hears(now, name)).count();
        let cause = match heard * 2 > voters.len() {
            true => "but too few of those can vouch for what happened before they started",
            false => "which is no majority",
        };
        let names = missing.iter().copied();
        let remedy = match self.doubt_about_other_masters(now) {
            _ if members.iter().all(|name| missing.contains(name)) => {
                "start the workers, or mend the network".into()
            }
            Some(doubt) if missing.is_empty() => format!(
                "{doubt}; start it, or mend the network; or, once it is stopped for good, go on from this \
                 master's record by `reshuffle members RUN keep --force`"
            ),
            Some(doubt) => format!(
                "{doubt}; bring back {}; or, once they are stopped, go on without them by {}",
                some_of(names.clone()),
                removal_command(names, " --force")
            ),
            None if missing.is_empty() && self.may_be_left_over() => {
                let has_it =
                    |name: &&String| self.workers[*name].votes.brought_run == self.record.state.run();
                format!(
                    "this master's record is a copy from {}, and may be left from an earlier job; for a new job, \
                     empty those folders and the master's{}; or go on from that folder by \
                     `reshuffle members RUN keep --force`",
                    some_of(members.iter().filter(has_it)),
                    if self.ledger.is_shared() {
                        ", and give every master an empty --dir and a new --etcd-job"
                    } else {
                        ""
                    }
                )
            }
            None if missing.is_empty() => "an election is under way".into(),
            None => format!(
                "bring back {}; or, once they are stopped or can reach no other master, go on without them by {}",
                some_of(names.clone()),
                removal_command(names, "")
            ),
        };
        format!("this master hears {heard} of {} workers, {cause}; {remedy}", voters.len())
    }
}

/// Commands that print it put what they were given in the place of `RUN`.
fn removal_command<'a>(names: impl Iterator<Item = &'a String>, flag: &str) -> String {
    format!(
        "`reshuffle members RUN{flag} remove {}`",
        names.map(String::as_str).collect::<Vec<_>>().join(" ")
    )
}
