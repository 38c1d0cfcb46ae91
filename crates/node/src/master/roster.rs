//! Joining, leaving and eviction. A change touches only epochs that are not yet released.

use std::{collections::BTreeSet, time::Duration};

use reshuffle_plan::Membership;
use reshuffle_wire::status::EventKind;

use super::{Master, peers::WorkerSlot};
use crate::{Outbox, Time, names::some_of};

const REMEMBERED_REMOVALS: usize = 1024;
/// Each worker saves these names, and has them twice as it does, within its 256 KiB for bookkeeping.
const REMEMBERED_NAMES_BYTES: usize = 64 << 10;
const CONFIRM_WITHIN: Duration = Duration::from_secs(2);

/// One that is made, though its operator is not yet told so.
pub struct Change {
    pub made_at: Time,
    pub added: Vec<String>,
}

impl Master {
    /// Asking for what is already so succeeds, so that a request can be repeated.
    pub(super) fn change_members(
        &mut self,
        now: Time,
        add: &[String],
        remove: &[String],
        by: &str,
        out: &mut Outbox,
    ) -> Result<(), String> {
        let roster = &mut self.record.state.roster;
        add.iter()
            .chain(remove)
            .try_for_each(|name| Membership::check_name(name))
            .map_err(|error| error.to_string())?;
        if let Some(name) =
            remove.iter().find(|name| !roster.members.contains(name) && !roster.removed.contains(name))
        {
            return Err(format!("{name} is not a member; `reshuffle status` lists those that are"));
        }
        let mut names: BTreeSet<_> = roster.members.names().iter().chain(add).collect();
        remove.iter().for_each(|name| _ = names.remove(name));
        let members = Membership::new(names).map_err(|error| error.to_string())?;
        if members == roster.members {
            return Ok(());
        }

        let only_in = |these: &Membership, those: &Membership| -> Vec<String> {
            these.names().iter().filter(|name| !those.contains(name)).cloned().collect()
        };
        let (joined, left) = (only_in(&members, &roster.members), only_in(&roster.members, &members));
        roster.removed.retain(|name| !members.contains(name));
        roster.removed.extend(left.iter().cloned());
        forget_the_oldest(&mut roster.removed);
        (roster.members, roster.version) = (members, roster.version + 1);
        for (verb, names) in [("added", joined), ("removed", left)] {
            if !names.is_empty() {
                self.record.note_as(
                    EventKind::Membership,
                    now,
                    format!("{by} {verb} {}", some_of(names.iter())),
                );
            }
        }
        self.seat_members(now);
        self.save(out);
        Ok(())
    }

    /// A lost record is restored from the workers, so a change is safe only once one of them knows of it.
    /// And a worker that was added back turns its trainers away until it knows.
    pub(super) fn confirm_changes(&mut self, now: Time, out: &mut Outbox) {
        if self.unconfirmed.is_empty() {
            return;
        }
        let live = self.workers.values().filter(|slot| slot.is_live(now));
        let newest = live.filter_map(|slot| Some(slot.report.as_ref()?.roster_version)).max();
        let is_present = |version| version >= self.record.state.roster.version;
        let knows = |name: &String| {
            let report = self.workers.get(name).and_then(|slot| slot.report.as_ref());
            report.is_none_or(|report| is_present(report.roster_version))
        };
        let is_done = |change: &Change| {
            now >= change.made_at + CONFIRM_WITHIN
                || newest.is_none_or(is_present) && change.added.iter().all(knows)
        };
        let done = self.unconfirmed.iter().filter(|(_, change)| is_done(change));
        for link in done.map(|(&link, _)| link).collect::<Vec<_>>() {
            self.unconfirmed.remove(&link);
            self.send_status(now, link, out);
        }
    }

    /// Brings the slots in line with the roster.
    pub(super) fn seat_members(&mut self, now: Time) {
        let members = &self.record.state.roster.members;
        for name in members.names() {
            self.workers.entry(name.clone()).or_insert_with(|| WorkerSlot::new(now));
        }
        self.workers.retain(|name, slot| {
            (slot.index, slot.needs) = (members.index_of(name), None);
            slot.index.is_some() || slot.link.is_some()
        });
        // Needs are addressed by place in the roster, so none of the old goal's may be passed on.
        self.nodes.values_mut().for_each(|node| node.told.directive = None);
    }

    pub(super) fn evict(&mut self, now: Time, out: &mut Outbox) {
        let lost = self.overdue(now);
        let objection = self.objection_to_evicting(&lost);
        if let Some(line) = objection.as_ref().filter(|_| self.eviction_withheld.is_none()) {
            self.record.note(now, line.clone());
        }
        self.eviction_withheld = objection;
        if !lost.is_empty() && self.eviction_withheld.is_none() {
            let evicted = self.change_members(now, &[], &lost, "--evict-after", out);
            debug_assert!(evicted.is_ok(), "a live member remains");
        }
    }

    /// Sorted. A master that hears nobody is more likely cut off itself, and blames nobody.
    fn overdue(&self, now: Time) -> Vec<String> {
        let hears_some = self.members().any(|(_, slot)| slot.is_live(now));
        let lost = self.members().filter(|(_, slot)| hears_some && !slot.is_live(now));
        let lost = lost.filter(|(_, slot)| now.saturating_sub(slot.heard_at) >= self.evict_after);
        lost.map(|(name, _)| name.clone()).collect()
    }

    /// If the rest could not go on anyway, the lost had better stay members: then their return is enough.
    fn objection_to_evicting(&self, lost: &[String]) -> Option<String> {
        lost.first()?;
        let mut rest = self.members().filter(|(name, _)| lost.binary_search(name).is_err());
        let needed = self.record.state.spec.sizes.least_disk(rest.clone().count() as u32);
        let (name, disk) =
            rest.find_map(|(name, slot)| Some((name, slot.disk_bytes.filter(|&disk| disk < needed)?)))?;
        Some(format!(
            "cannot evict {}: slices would need {needed} bytes, and the --disk of {name} is {disk}; \
             bring back what is lost, add workers, or raise --disk",
            some_of(lost.iter())
        ))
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
