//! A launch: an operator's word that the job is, from now on, on these machines and no others.
//!
//! `reshuffle run` gives the master and every worker of a launch the same id, which is higher than that of any
//! launch before. The master decides nothing until every worker that the launch names is connected, and takes
//! the latest record that any of them has. It then makes them the members and the voters, however few of the
//! old ones they are. The roster records that, so it is done once, however often the master restarts.
//!
//! The machines that were left out may still be running. Their nodes are turned away, and what their disks
//! remember no longer counts, even if they went on to later releases. See `journal/a-launch-is-an-act.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshuffle_node::{Outbox, Time, names::some_of};
use reshuffle_plan::Membership;
use reshuffle_wire::{
    control::{JobState, Launch, LaunchId, Order},
    frame::Incarnation,
    status::LaunchReport,
};

use super::Master;

/// Each `reshuffle run` asks well within these two together.
const RUN_SILENT_AFTER: Duration = Duration::from_secs(10);
const LATER_FOR_EACH_MACHINE: Duration = Duration::from_millis(50);

/// The launch that a master was started for.
pub struct OwnLaunch {
    pub id: LaunchId,
    pub members: Membership,
    /// The master passes these two on, from one `reshuffle run` to the others.
    ended: BTreeSet<String>,
    is_replaced: bool,
    /// When the `run` of each member's machine last asked, or was first missed.
    asked_at: BTreeMap<String, Time>,
    /// The last process of each name that an operator has removed. A replacement may take the name.
    removed: BTreeMap<String, Incarnation>,
}

impl OwnLaunch {
    pub fn new(id: LaunchId, members: Membership) -> Self {
        let (ended, asked_at, removed) = Default::default();
        Self { id, members, ended, is_replaced: false, asked_at, removed }
    }

    /// Notes that one machine has asked, and returns the members, present or first, whose machines no longer do.
    fn silent_runs(&mut self, now: Time, asker: &str, members: &Membership) -> Vec<String> {
        let names: BTreeSet<_> = members.names().iter().chain(self.members.names()).collect();
        self.asked_at.retain(|name, _| name != asker && names.contains(name));
        let patience = RUN_SILENT_AFTER + LATER_FOR_EACH_MACHINE * members.count();
        let is_silent =
            |name: &&String| now >= *self.asked_at.entry(name.to_string()).or_insert(now) + patience;
        names.into_iter().filter(is_silent).cloned().collect()
    }
}

impl Master {
    /// This master's launch, until it has taken effect.
    pub(super) fn pending_launch(&self) -> Option<&OwnLaunch> {
        self.launch.as_ref().filter(|launch| launch.id > self.record.state.roster.launch.id)
    }

    /// Whom the launch waits for, unless it has taken effect. No wait is long enough to go on without them.
    pub(super) fn awaited_by_launch(&self, now: Time) -> Option<String> {
        let names = self.pending_launch()?.members.names().iter();
        Some(format!("{} to join the launch", some_of(names.filter(|name| !self.hears(now, name)))))
    }

    /// The answer for the `reshuffle run` of a worker's machine. Its word counts only if it is of this launch.
    pub(super) fn report_on_launch(
        &mut self,
        now: Time,
        theirs: LaunchId,
        worker: String,
        has_ended: bool,
    ) -> LaunchReport {
        let (roster, slot) = (&self.record.state.roster, self.workers.get(&worker));
        let is_member = roster.members.contains(&worker);
        // A command may end at once, and its folder must hold the launch by then, unless the disk refuses that.
        let report = slot.and_then(|slot| slot.report.as_ref());
        let saved = report.filter(|it| it.saved_roster == roster.digest() || it.problem.is_some());
        let known_version = saved.map(|it| it.roster_version);
        let awaited = self
            .awaited_by_launch(now)
            .or_else(|| (!self.election.is_won()).then(|| "a master to lead".into()))
            .or_else(|| {
                let is_seated = is_member && known_version == Some(roster.version);
                (!is_seated).then(|| "this machine's worker to be made a member".into())
            });
        let misses_worker = is_member && slot.is_none_or(|slot| slot.link.is_none());
        let (is_worker_silent, mut silent) = (!self.hears(now, &worker), Vec::new());
        let was_removed = !is_worker_silent && self.was_removed(&worker);
        let has_vote = !is_worker_silent && slot.is_some_and(|slot| slot.votes.is_caught_up());
        if let Some(own) = self.launch.as_mut().filter(|own| own.id == theirs) {
            silent = own.silent_runs(now, &worker, &roster.members);
            own.ended.remove(&worker);
            own.ended.extend((has_ended && slot.is_some()).then_some(worker));
        }
        let own = self.launch.as_ref();
        let ended = own.map(|own| own.ended.clone()).unwrap_or_default();
        let at_work =
            self.workers.iter().filter(|(name, slot)| slot.link.is_some() && !ended.contains(*name));
        // A `run` that is silent cannot say that its command has ended, however well its worker is.
        let asked_at = |name| own?.asked_at.get(name).filter(|_| silent.binary_search(name).is_ok()).copied();
        let last_at_work = at_work
            .map(|(name, slot)| now.saturating_sub(asked_at(name).unwrap_or(now).min(slot.heard_at)))
            .min();
        LaunchReport {
            job: self.job,
            launch: own.map_or(0, |own| own.id),
            awaited,
            misses_worker,
            is_worker_silent,
            has_vote,
            silent,
            last_at_work,
            ended: ended.into_iter().collect(),
            was_removed,
            is_replaced: own.is_some_and(|own| own.is_replaced),
        }
    }

    /// Whether the command on that worker's machine has ended for good. The launch must then end if trainers wait
    /// for it, which an eviction would hide.
    pub(super) fn has_command_ended(&self, worker: &str) -> bool {
        self.launch.as_ref().is_some_and(|own| own.ended.contains(worker))
    }

    pub(super) fn note_removal(&mut self, names: &[String]) {
        if let Some(own) = &mut self.launch {
            let process = |name: &String| Some((name.clone(), self.workers.get(name)?.incarnation?));
            own.removed.extend(names.iter().filter_map(process));
        }
    }

    /// Whether the process that has the name now is out on an operator's word.
    pub(super) fn was_removed(&self, name: &str) -> bool {
        let roster = &self.record.state.roster;
        let is_out = !roster.members.contains(name) && !roster.evicted.iter().any(|it| it == name);
        let removed = self.launch.as_ref().and_then(|own| own.removed.get(name));
        let process = self.workers.get(name).and_then(|slot| slot.incarnation);
        is_out && removed.is_some_and(|&removed| process.is_none_or(|process| process == removed))
    }

    pub(super) fn end_launch(&mut self, theirs: LaunchId) {
        if let Some(own) = &mut self.launch {
            own.is_replaced |= own.id == theirs;
        }
    }

    /// The answer for a worker of another launch. One that was started by hand has none, and may join any.
    pub(super) fn objection_to_launch(
        &mut self,
        now: Time,
        name: &str,
        theirs: Option<LaunchId>,
        remembered: Option<&JobState>,
    ) -> Option<Order> {
        let (own, recorded) = (self.launch.as_ref().map(|own| own.id), self.record.state.roster.launch.id);
        if theirs.is_some_and(|theirs| theirs < recorded.max(own.unwrap_or(0))) {
            return Some(Order::Refused(format!(
                "a later launch has taken the job over, without this process of worker {name}"
            )));
        }
        // This master is the one left over. A worker may lie, so the master does not exit on its word.
        let latest = theirs.max(remembered.map(|state| state.roster.launch.id))?;
        if latest <= own? {
            return None;
        }
        // It is not silent, and to evict it would let this launch go on beside the later one.
        if let Some(slot) = self.workers.get_mut(name) {
            slot.forgive_silence(now);
        }
        Some(Order::WrongJob(format!(
            "it is of an earlier launch than worker {name}; stop its `reshuffle run`"
        )))
    }

    /// Makes the launch's workers the members, once all of them are there.
    pub(super) fn launch_if_all_have_come(&mut self, now: Time, out: &mut Outbox) {
        let Some(OwnLaunch { id, members, .. }) = self.pending_launch() else { return };
        if !members.names().iter().all(|name| self.hears(now, name)) {
            return;
        }
        let state = &self.record.state;
        let old = state.roster.members.names().iter();
        let left_out: Vec<_> = old.filter(|name| !members.contains(name)).cloned().collect();
        let mut roster = self.changed_roster(members.names(), &left_out).expect("a launch has members");
        if roster.members == state.roster.members {
            roster.version = state.roster.version;
        }
        let has_other_members = state.release.as_ref().is_some_and(|release| release.members != *members);
        roster.launch = Launch { id: *id, after_serial: state.serial(), has_other_members };
        (roster.evicted, roster.first_members) = (Vec::new(), None);
        self.record.sealed_under = self.sealer.id();
        self.record.first_to_save.clear();
        self.adopt_roster(now, roster, "a launch", out);
    }
}
