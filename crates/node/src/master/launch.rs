//! A launch: an operator's word that the job is, from now on, on these machines and no others.
//!
//! `reshuffle run` gives the master and every worker of a launch the same id, which is higher than that of any
//! launch before. The master decides nothing until every worker that the launch names is connected, and takes
//! the latest record that any of them has. It then makes them the members and the voters, however few of the
//! old ones they are. The roster records that, so it is done once, however often the master restarts.
//!
//! The machines that were left out may still be running. Their nodes are turned away, and what their disks
//! remember no longer counts, even if they went on to later releases. See `journal/a-launch-is-an-act.md`.

use std::time::Duration;

use reshuffle_plan::Membership;
use reshuffle_wire::control::{JobState, Launch, LaunchId, Order};

use super::Master;
use crate::{Outbox, Time, names::some_of};

/// The launch that a master was started for.
pub struct OwnLaunch {
    pub id: LaunchId,
    pub members: Membership,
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

    /// The answer for a worker of another launch. One that was started by hand has none, and may join any.
    pub(super) fn objection_to_launch(
        &mut self,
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
            slot.silence = Duration::ZERO;
        }
        Some(Order::WrongJob(format!(
            "it is of an earlier launch than worker {name}; stop its `reshuffle run`"
        )))
    }

    /// Makes the launch's workers the members, once all of them are there.
    pub(super) fn launch_if_all_have_come(&mut self, now: Time, out: &mut Outbox) {
        let Some(OwnLaunch { id, members }) = self.pending_launch() else { return };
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
        self.adopt_roster(now, roster, "a launch", out);
    }
}
