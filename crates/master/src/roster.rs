//! Changes to the roster. They touch only epochs that are not yet released.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
};

use reshuffle_plan::{JobSpec, Membership, grid::OrderKey};
use reshuffle_wire::{
    control::{EffectiveLaunch, JoiningId, LaunchId, Roster},
    record::Decisions,
    roster::{WorkerEntry, WorkerState, Workers},
};

const REMEMBERED_REMOVALS: usize = 1024;
/// Each worker saves these names, and has them twice as it does, within its 256 KiB for bookkeeping.
const REMEMBERED_NAMES_BYTES: usize = 64 << 10;

/// As an operator asks. Asking for what is already so succeeds, so that a request can be repeated.
pub fn changed(old: &Roster, add: &[String], remove: &[String]) -> Result<Roster, String> {
    if let Some(name) = remove.iter().find(|name| !old.workers().contains_key(*name)) {
        return Err(format!("{name} is not a member; `reshuffle status` lists those that are"));
    }
    let (names, remove) = (old.members.names().iter().chain(add), BTreeSet::from_iter(remove));
    let members =
        Membership::new(&BTreeSet::from_iter(names) - &remove).map_err(|error| error.to_string())?;
    Ok(edited(&with_members(old, &members), |name, entry| {
        if remove.contains(name) {
            forget_eviction(entry);
        }
    }))
}

/// As `reshuffle run` asks. A joining counts only once, so it cannot undo a removal that came after it.
pub fn taking_in(
    old: &Roster,
    joining: &[(String, JoiningId)],
    returning: &[String],
) -> Result<Roster, String> {
    let new = joining.iter().filter(|(name, id)| old.joining_of(name) != Some(*id));
    let returning = returning.iter().filter(|name| old.is_evicted(name));
    let add: Vec<_> = new.clone().map(|(name, _)| name).chain(returning).cloned().collect();
    let joinings: BTreeMap<_, _> = new.cloned().collect();
    Ok(edited(&changed(old, &add, &[])?, |name, entry| {
        entry.joining = joinings.get(name).copied().or(entry.joining);
    }))
}

pub fn evicting(old: &Roster, silent: Vec<String>) -> Option<Roster> {
    Some(edited(&changed(old, &[], &silent).ok()?, |name, entry| {
        if let Some(departure) = entry.state.departure().filter(|_| silent.contains(name)) {
            entry.state = WorkerState::Evicted(departure);
        }
    }))
}

pub fn launched(decided: &Decisions, id: LaunchId, members: &Membership) -> Roster {
    let has_other_members = decided.release.as_ref().is_some_and(|release| {
        release.members != *members
            || decided.spec.grid.is_some() && decided.roster.launch.overrules(release)
            // All of its trainers are new, so the epoch can be released again, and the dropped samples erased.
            || decided.spec.has_dropped_since(release.serial)
    });
    let mut roster = edited(&with_members(&decided.roster, members), |_, entry| {
        forget_eviction(entry);
        entry.joining = None;
    });
    roster.launch = EffectiveLaunch { id, after_serial: decided.serial(), has_other_members };
    roster
}

/// Other settings raise the roster's version as other members do, so that every node begins the goal again.
pub fn with_spec(mut decided: Decisions, spec: JobSpec) -> Decisions {
    decided.roster.version += u64::from(spec != decided.spec);
    Decisions { spec, ..decided }
}

/// For a job whose workers have all been started anew, perhaps to read in another order or with other mixes. Its new
/// trainers must not be handed a release that was made with the old. And its disks may be from before some changes of its corpus.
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
        grid.schedule = order.schedule;
    }
    if decided.spec.order_id() != spec.order_id() {
        decided.frontier = Some(decided.first_unreleased().max(spec.epoch_offset()));
    }
    let [old, new] = [&decided.spec, &spec].map(|it| (it.order_id(), it.additions(), it.schedule()));
    if old != new {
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

fn with_members(old: &Roster, members: &Membership) -> Roster {
    let (mut workers, mut former) = (old.workers().clone(), old.former());
    former.retain(|name| !members.contains(name));
    let mut departure = workers.values().filter_map(|it| it.state.departure()).max().unwrap_or(0);
    for (name, entry) in
        workers.iter_mut().filter(|(name, it)| it.state.is_member() && !members.contains(name))
    {
        departure = departure.saturating_add(1);
        entry.state = WorkerState::Removed(departure);
        former.push(name.clone());
    }
    for name in members.names() {
        workers.entry(name.clone()).or_default().state = WorkerState::Member;
    }
    forget_the_oldest(&mut workers, &former);
    old.with_workers(workers).expect("the members are those of a membership")
}

/// Changes the entries, but not who is a member.
fn edited(old: &Roster, edit: impl Fn(&String, &mut WorkerEntry)) -> Roster {
    let mut workers = old.workers().clone();
    workers.iter_mut().for_each(|(name, entry)| edit(name, entry));
    old.with_workers(workers).expect("the members stay the same")
}

/// An evicted worker may be taken in again when it returns. After this it may not.
fn forget_eviction(entry: &mut WorkerEntry) {
    if let WorkerState::Evicted(departure) = entry.state {
        entry.state = WorkerState::Removed(departure);
    }
}

/// `former` has the last to leave at its end.
fn forget_the_oldest(workers: &mut Workers, former: &[String]) {
    let mut bytes = 0;
    let fitting = former.iter().rev().take(REMEMBERED_REMOVALS).take_while(|name| {
        bytes += name.len();
        bytes <= REMEMBERED_NAMES_BYTES
    });
    for name in &former[..former.len() - fitting.count()] {
        workers.remove(name);
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::{SchemeKind, SizeProfile, grid::Schedule};
    use reshuffle_wire::control::Release;

    use super::*;
    use crate::Expected;

    #[test]
    fn other_mixes_overrule_the_release_and_the_same_rows_do_not() {
        let job = |later: &str| {
            let sizes = SizeProfile::of(80, |_| 1);
            let mut spec = JobSpec::of_sizes(SchemeKind::Uncoded, 2.0, sizes).with_readers(2);
            let mixes = ["a=1,b=1", later].map(|mix| mix.parse().unwrap());
            spec.grid.as_mut().unwrap().schedule = Schedule::new(4, mixes.into()).ok();
            spec
        };
        let members = Membership::numbered(2).unwrap();
        let release = Release { serial: 1, epoch: 3, checkpoint: None, members: members.clone() };
        let decided = Decisions::first(None, job("a=1,b=3@3ep"), members).releasing(release.clone(), false);
        for (later, is_other) in [("b=75,a=25@3ep", false), ("a=3,b=1@3ep", true)] {
            let order = Expected::exactly(&job(later)).other_order_than(&decided.spec);
            let after = started_anew(decided.clone(), None, order);
            assert_eq!(after.roster.launch.overrules(&release), is_other);
            assert_eq!(after.spec, if is_other { job(later) } else { decided.spec.clone() });
        }
    }
}
