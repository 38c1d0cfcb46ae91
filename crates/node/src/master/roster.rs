//! Joining and leaving. A change touches only epochs that are not yet released.

use std::{collections::BTreeSet, time::Duration};

use reshuffle_plan::Membership;
use reshuffle_wire::{
    control::{JobState, Roster},
    status::EventKind,
};

use super::{Master, callers::WorkerSlot, quorum::Electorate};
use crate::{Outbox, Time, names::some_of};

const REMEMBERED_REMOVALS: usize = 1024;
/// Each worker saves these names, and has them twice as it does, within its 256 KiB for bookkeeping.
const REMEMBERED_NAMES_BYTES: usize = 64 << 10;
const CONFIRM_WITHIN: Duration = Duration::from_secs(2);

/// A change of the roster that is made, but whose operator has no answer yet.
pub struct PendingChange {
    pub made_at: Time,
    pub added: Vec<String>,
}

impl Master {
    /// Changes the roster as an operator asks, or says why not.
    /// Asking for what is already so succeeds, so that a request can be repeated.
    pub(super) fn change_members(
        &mut self,
        now: Time,
        add: &[String],
        remove: &[String],
        out: &mut Outbox,
    ) -> Result<(), String> {
        if let Some(awaited) = self.awaited_by_launch(now) {
            return Err(format!("the job waits for {awaited}; to go on without them, launch it again"));
        }
        let old = &self.record.state.roster;
        for name in add.iter().chain(remove) {
            Membership::check_name(name).map_err(|error| error.to_string())?;
        }
        let is_known = |name: &String| {
            old.members.contains(name) || old.removed.contains(name) || old.evicted.contains(name)
        };
        if let Some(name) = remove.iter().find(|name| !is_known(name)) {
            return Err(format!("{name} is not a member; `reshuffle status` lists those that are"));
        }
        let mut roster = self.changed_roster(add, remove)?;
        roster.evicted.retain(|name| !remove.contains(name));
        if (&roster.members, &roster.evicted) == (&old.members, &old.evicted) {
            return Ok(());
        }
        if self.is_superseded() && !self.would_hear_everybody(now, &roster) {
            return Err(format!("this master does not lead: {}", self.advice_without_quorum(now)));
        }
        self.adopt_roster(now, roster, "an operator", out);
        Ok(())
    }

    fn would_hear_everybody(&self, now: Time, roster: &Roster) -> bool {
        let electorate = Electorate::of(&JobState { roster: roster.clone(), ..self.record.state.clone() });
        electorate.required().iter().all(|name| self.hears(now, name))
    }

    /// The next version of the roster.
    pub(super) fn changed_roster(&self, add: &[String], remove: &[String]) -> Result<Roster, String> {
        let old = &self.record.state.roster;
        let names: BTreeSet<_> =
            old.members.names().iter().chain(add).filter(|name| !remove.contains(name)).collect();
        let members = Membership::new(names).map_err(|error| error.to_string())?;
        let gone = |name: &&String| !members.contains(name);
        let mut removed = old.removed.iter().chain(old.members.names()).filter(gone).cloned().collect();
        forget_the_oldest(&mut removed);
        let has_a_vote = |name: &&String| self.electorate.voters().contains(*name);
        let evicted = old.evicted.iter().filter(gone).filter(has_a_vote).cloned().collect();
        let first_members = old.first_members.as_ref().unwrap_or(&old.members);
        let first_members = self.record.state.release_since_launch().is_none().then(|| first_members.clone());
        let (term, version) = (self.election.highest_term(), old.version + 1);
        Ok(Roster {
            run: old.run,
            term,
            version,
            members,
            removed,
            evicted,
            first_members,
            launch: old.launch,
        })
    }

    pub(super) fn adopt_roster(&mut self, now: Time, roster: Roster, by: &str, out: &mut Outbox) {
        let (new, old) =
            (roster.members.clone(), std::mem::replace(&mut self.record.state.roster, roster).members);
        for (verb, these, those) in [("added", &new, &old), ("removed", &old, &new)] {
            let names = these.names().iter().filter(|name| !those.contains(name));
            if names.clone().next().is_some() {
                self.record.note_as(EventKind::Membership, now, format!("{by} {verb} {}", some_of(names)));
            }
        }
        self.update_slots(now);
        self.save(out);
    }

    /// Answers operators whose changes the workers have heard of.
    /// A lost record is restored from a quorum of the workers, so a change is safe only once a quorum knows.
    /// And a worker that was added back turns its trainers away until it knows.
    pub(super) fn confirm_changes(&mut self, now: Time, out: &mut Outbox) {
        if self.unconfirmed.is_empty() {
            return;
        }
        let version = self.record.state.roster.version;
        let knows =
            |slot: &WorkerSlot| slot.report.as_ref().is_some_and(|report| report.roster_version == version);
        let is_safe =
            self.electorate.is_quorum(self.workers.values().filter(|slot| knows(slot)), self.witness());
        let is_unaware =
            |name: &String| self.workers.get(name).is_some_and(|slot| slot.report.is_some() && !knows(slot));
        let is_done = |change: &PendingChange| {
            now >= change.made_at + CONFIRM_WITHIN || is_safe && !change.added.iter().any(is_unaware)
        };
        let done = self.unconfirmed.iter().filter(|(_, change)| is_done(change));
        for link in done.map(|(&link, _)| link).collect::<Vec<_>>() {
            self.unconfirmed.remove(&link);
            self.send_status(now, link, out);
        }
    }

    /// Brings the slots in line with the roster.
    pub(super) fn update_slots(&mut self, now: Time) {
        let members = &self.record.state.roster.members;
        for name in members.names() {
            self.workers.entry(name.clone()).or_insert_with(|| WorkerSlot::new(now));
        }
        self.workers.retain(|name, slot| {
            if slot.index.is_none() {
                slot.silence = Duration::ZERO;
            }
            (slot.index, slot.needs) = (members.index_of(name), None);
            slot.index.is_some() || slot.link.is_some()
        });
        // Needs are addressed by place in the roster, so none of the old goal's may be passed on.
        for node in self.nodes.values_mut() {
            node.told.directive = None;
        }
        self.update_electorate();
    }

    /// Brings the electorate in line with the release and the roster.
    pub(super) fn update_electorate(&mut self) {
        self.electorate = Electorate::of(&self.record.state);
        for (name, slot) in &mut self.workers {
            slot.rights = self.electorate.rights(name);
        }
    }
}

fn forget_the_oldest(removed: &mut Vec<String>) {
    let mut bytes = 0;
    let fitting = removed.iter().rev().take(REMEMBERED_REMOVALS).take_while(|name| {
        bytes += name.len();
        bytes <= REMEMBERED_NAMES_BYTES
    });
    removed.drain(..removed.len() - fitting.count());
}
