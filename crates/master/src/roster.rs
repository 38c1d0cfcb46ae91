//! Changes to the roster. They touch only epochs that are not yet released.

use std::{collections::BTreeSet, iter};

use reshuffle_plan::{JobSpec, Membership, grid::OrderKey};
use reshuffle_wire::{
    control::{EffectiveLaunch, JoiningId, LaunchId, Roster},
    frontier::Frontier,
    record::Decisions,
};

const REMEMBERED_REMOVALS: usize = 1024;
/// Each worker saves these names, and has them twice as it does, within its 256 KiB for bookkeeping.
const REMEMBERED_NAMES_BYTES: usize = 64 << 10;

/// As an operator asks. Asking for what is already so succeeds, so that a request can be repeated.
pub fn changed(old: &Roster, add: &[String], remove: &[String]) -> Result<Roster, String> {
    if let Some(name) = remove.iter().find(|name| !old.members.contains(name) && !old.removed.contains(name))
    {
        return Err(format!("{name} is not a member; `reshuffle status` lists those that are"));
    }
    let (names, remove) = (old.members.names().iter().chain(add), BTreeSet::from_iter(remove));
    let members =
        Membership::new(&BTreeSet::from_iter(names) - &remove).map_err(|error| error.to_string())?;
    let mut roster = with_members(old, members);
    roster.evicted.retain(|name| !remove.contains(name));
    Ok(roster)
}

/// As `reshuffle run` asks. A joining counts only once, so it cannot undo a removal that came after it.
pub fn taking_in(
    old: &Roster,
    joining: &[(String, JoiningId)],
    returning: &[String],
) -> Result<Roster, String> {
    let new = joining.iter().filter(|(name, id)| old.joinings.get(name) != Some(id));
    let returning = returning.iter().filter(|name| old.evicted.contains(name));
    let add: Vec<_> = new.clone().map(|(name, _)| name).chain(returning).cloned().collect();
    let mut roster = changed(old, &add, &[])?;
    roster.joinings.extend(new.cloned());
    Ok(roster)
}

pub fn evicting(old: &Roster, silent: Vec<String>) -> Option<Roster> {
    let mut roster = changed(old, &[], &silent).ok()?;
    roster.evicted.extend(silent.into_iter().filter(|name| roster.removed.contains(name)));
    Some(roster)
}

pub fn launched(decided: &Decisions, id: LaunchId, members: &Membership) -> Roster {
    let has_other_members = decided.release.as_ref().is_some_and(|release| {
        release.members != *members
            || decided.spec.grid.is_some() && decided.roster.launch.overrules(release)
            // All of its trainers are new, so the epoch can be released again, and the dropped samples erased.
            || decided.spec.has_dropped_since(release.serial)
    });
    let (evicted, joinings) = Default::default();
    let launch = EffectiveLaunch { id, after_serial: decided.serial(), has_other_members };
    Roster { launch, evicted, joinings, ..with_members(&decided.roster, members.clone()) }
}

/// Other settings raise the roster's version as other members do, so that every node begins the goal again.
pub fn with_spec(mut decided: Decisions, spec: JobSpec) -> Decisions {
    decided.roster.version += u64::from(spec != decided.spec);
    Decisions { spec, ..decided }
}

/// For a job whose workers have all been started anew, perhaps to read in another order. Its new trainers must not be
/// handed a release that was made in the old order. And its disks may be from before some changes of its corpus.
pub fn started_anew(
    mut decided: Decisions,
    complete: Option<&JobSpec>,
    order: Option<OrderKey>,
) -> Decisions {
    let serial = decided.serial();
    let completed = complete.map(|all| decided.spec.yielding_to(all, serial).adding_no_earlier_than(all));
    let mut spec = completed.unwrap_or_else(|| decided.spec.clone());
    if let Some((grid, order)) = spec.grid.as_mut().zip(order) {
        (grid.order_seed, grid.epoch_offset) = (order.order_seed, order.epoch_offset);
    }
    if decided.spec.order_id() != spec.order_id() {
        decided.frontier = Frontier(Some(spec.epoch_offset()));
    }
    if (decided.spec.order_id(), decided.spec.additions()) != (spec.order_id(), spec.additions()) {
        let roster = &mut decided.roster;
        roster.launch = EffectiveLaunch { after_serial: serial, has_other_members: true, ..roster.launch };
    }
    with_spec(decided, spec)
}

/// With the changes of the corpus that a running job turns out to lack. Its trainers keep the slices that they have, so
/// an addition begins after those.
pub fn catching_up(decided: Decisions, complete: Option<&JobSpec>) -> Decisions {
    let release = decided.release.as_ref().filter(|it| !decided.roster.launch.overrules(it));
    let Some((all, release)) = complete.zip(release) else { return started_anew(decided, complete, None) };
    let unchanged = iter::repeat_n(None, decided.spec.additions_shared_with(all));
    let first_epochs = unchanged.chain(iter::repeat(Some(decided.first_unreleased())));
    let spec = decided.spec.yielding_to(all, release.serial).putting_off_additions(first_epochs);
    with_spec(decided, spec)
}

fn with_members(old: &Roster, members: Membership) -> Roster {
    if members == old.members {
        return old.clone();
    }
    let former = old.removed.iter().chain(old.members.names()).filter(|name| !members.contains(name));
    let mut removed: Vec<_> = former.cloned().collect();
    forget_the_oldest(&mut removed);
    let (mut evicted, mut joinings) = (old.evicted.clone(), old.joinings.clone());
    evicted.retain(|name| removed.contains(name));
    joinings.retain(|name, _| members.contains(name) || removed.contains(name));
    Roster { version: old.version + 1, members, removed, evicted, launch: old.launch, joinings }
}

fn forget_the_oldest(removed: &mut Vec<String>) {
    let mut bytes = 0;
    let fitting = removed.iter().rev().take(REMEMBERED_REMOVALS).take_while(|name| {
        bytes += name.len();
        bytes <= REMEMBERED_NAMES_BYTES
    });
    removed.drain(..removed.len() - fitting.count());
}
