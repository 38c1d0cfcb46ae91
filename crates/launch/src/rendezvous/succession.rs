//! What the machines of a launch know together of the launches before it.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

use reshuffle_agreement::{Seat, Voters};
use reshuffle_node::names::some_of;
use reshuffle_plan::JobId;
use reshuffle_wire::control::LaunchId;

use super::{
    depot::Depot,
    parcel::HeldRecord,
    protocol::{Arrival, Job, LastLaunch, Predecessor},
};
use crate::fence::rules;

const CLOCKS_AGREE_WITHIN_MS: u64 = 24 * 3600 * 1000;
/// How far behind the head's clock is taken to be, on other machines' word. Any machine accepts an id with this lead.
const HEADS_CLOCK_LAGS_BY_MS: u64 = 180 * CLOCKS_AGREE_WITHIN_MS;
/// A command that fails at once can be launched hundreds of times in a night.
const REMEMBERED_LAUNCHES: usize = 1024;

/// Once a job has a name, a machine that brings an unnamed job's folder counts as new, unless the job comes from there.
pub fn without_strangers<'a>(machines: &[&'a Arrival]) -> Vec<Cow<'a, Arrival>> {
    let named = machines.iter().filter_map(|it| it.last.as_ref().filter(|last| last.name().is_some()));
    let named = BTreeMap::from_iter(named.map(|last| (last.id, last)));
    let followed = BTreeSet::from_iter(named.values().flat_map(|it| &it.follows));
    let is_strange =
        |last: &LastLaunch| last.name().is_none() && !named.is_empty() && !followed.contains(&last.id);
    let counted = |&machine: &&'a Arrival| match machine.last.as_ref().is_some_and(is_strange) {
        true => Cow::Owned(Arrival { last: None, ..machine.clone() }),
        false => Cow::Borrowed(machine),
    };
    machines.iter().map(counted).collect()
}

/// Fails if the machines that are not `counted` may well have the job that is to be named, and it has changes. Returns
/// false while that turns on records which have yet to reach the `depot`.
pub fn check_no_trial_has_the_name(
    machines: &[&Arrival],
    counted: &[&Arrival],
    depot: &Depot,
) -> Result<bool, String> {
    let named = Vec::from_iter(
        machines.iter().filter(|it| it.last.as_ref().is_some_and(|last| last.name().is_some())),
    );
    let corpora =
        BTreeSet::from_iter(named.iter().filter_map(|it| it.last.as_ref()?.recipe.as_ref()?.digest));
    let ours =
        BTreeMap::from_iter(named.iter().flat_map(|it| &it.record).map(|it| ((it.job.0, it.changes), it)));
    let strangers =
        machines.iter().zip(counted).filter(|(it, counted)| it.last.is_some() && counted.last.is_none());
    let mut changed = Vec::from_iter(strangers.filter_map(|(it, _)| Some((&it.host, it.record.as_ref()?))));
    changed.retain(|(_, it)| {
        it.changes != 0 && corpora.contains(&it.corpus) && !ours.contains_key(&(it.job.0, it.changes))
    });
    if changed.len() < named.len().max(1) {
        return Ok(true);
    }
    let has_more_changes = |theirs: &HeldRecord| {
        for own in ours.values().filter(|it| it.job == theirs.job && it.changes != 0) {
            let (own, theirs) = (depot.open(own.parcel), depot.open(theirs.parcel));
            if own?.zip(theirs?).is_some_and(|(own, theirs)| theirs.changes_beyond(Some(own)).is_none()) {
                return Some(false);
            }
        }
        Some(true)
    };
    let (mut verdicts, mut hosts) = (BTreeMap::new(), Vec::new());
    for (host, record) in changed {
        let verdict =
            verdicts.entry((record.job.0, record.changes)).or_insert_with(|| has_more_changes(record));
        hosts.extend(verdict.unwrap_or(false).then_some(host));
    }
    if hosts.len() < named.len().max(1) {
        return Ok(verdicts.values().all(Option::is_some));
    }
    Err(format!(
        "the job with this --job is on {}, and an unnamed one that has added or dropped samples is on {}; delete the \
         job's folder in --dir on the machines that have the one you do not want",
        some_of(named.iter().map(|machine| &machine.host)),
        some_of(hosts.into_iter())
    ))
}

/// An id for a launch, which is later than those of the job that the machines or etcd remember. The clock orders it after
/// those that none of them was in. The head comes first among the machines.
pub fn launch_id(machines: &[&Arrival], job: JobId, in_etcd: Option<LaunchId>, clock_ms: u64) -> LaunchId {
    let id_of = |machine: &&Arrival| Some(machine.last_launch_of(job)?.id.0);
    // On the word of other machines alone, ids could be driven to where no later launch can follow.
    let own = id_of(&machines[0]).unwrap_or_default();
    let limit = (own + CLOCKS_AGREE_WITHIN_MS).max(clock_ms + HEADS_CLOCK_LAGS_BY_MS);
    let believed =
        machines.iter().filter_map(id_of).chain(in_etcd.map(|it| it.0)).filter(|&id| id <= limit).max();
    LaunchId(clock_ms.max(believed.unwrap_or(0) + 1))
}

/// The launches of the job that these machines have ruled out, now or before.
pub fn launches_followed(machines: &[&Arrival], job: JobId, launch: LaunchId) -> Vec<LaunchId> {
    let remembered = machines.iter().filter_map(|machine| machine.last_launch_of(job));
    latest(launch, remembered.flat_map(|last| last.follows.iter().chain([&last.id])))
}

/// The launches whose jobs the user has given up for this one: before, or `now`.
pub fn launches_given_up(machines: &[&Arrival], job: JobId, now: &[Job], launch: LaunchId) -> Vec<LaunchId> {
    let held = || machines.iter().filter_map(|machine| machine.last.as_ref());
    let before =
        held().filter(|last| last.job.id == job || now.contains(&last.job)).flat_map(|last| &last.given_up);
    let ended = held().filter(|last| now.contains(&last.job));
    latest(launch, before.chain(ended.flat_map(|last| last.follows.iter().chain([&last.id]))))
}

/// Ids beyond this `launch` come last, or made-up ones would crowd out all true ones for good.
fn latest<'a>(launch: LaunchId, ids: impl Iterator<Item = &'a LaunchId>) -> Vec<LaunchId> {
    let ranked = BTreeSet::from_iter(ids.map(|&id| (id < launch, id)));
    ranked.into_iter().rev().take(REMEMBERED_LAUNCHES).map(|(_, id)| id).collect()
}

/// The size of the largest earlier launch whose commands may still run, if any may.
pub fn machines_to_wait_out(machines: &[&Arrival], job: JobId, in_etcd: &Predecessor) -> Option<u32> {
    // Jobs that follow each other under one name share its claim.
    let held =
        || machines.iter().flat_map(|it| &it.last).filter(|it| it.job.id == job || it.name().is_some());
    let (claim, latest) = (in_etcd.claim.as_ref(), held().map(|it| it.id).max().max(in_etcd.writer));
    let sizes = held().map(|it| it.members.count()).chain(claim.map(|it| it.machines));
    rules::must_wait(claim, latest).then(|| sizes.max().unwrap_or(machines.len() as u32))
}

/// Of the machines' last launches, those that could release epochs without them.
///
/// Only the machines of the new launch count, since it takes effect with all of them or not at all. One that has merely
/// called may go back.
pub fn launches_that_may_go_on(machines: &[&Arrival]) -> BTreeSet<LaunchId> {
    let mut launches = BTreeMap::<_, Vec<_>>::new();
    for (machine, last) in machines.iter().filter_map(|it| Some((*it, it.last.as_ref()?))) {
        launches.entry(last.id).or_default().push((last, machine));
    }
    let followed: BTreeSet<_> = launches.values().flat_map(|here| here[0].0.follows.clone()).collect();
    launches.retain(|id, here| {
        !followed.contains(id) && here.iter().all(|(last, _)| last.may_go_on) && !are_half_of_the_voters(here)
    });
    launches.into_keys().collect()
}

/// Whether these machines of one launch have half of its voters' folders, by the latest record among them. No later
/// record can then have had a majority.
fn are_half_of_the_voters(here: &[(&LastLaunch, &Arrival)]) -> bool {
    let votes = || here.iter().filter_map(|(last, machine)| Some((&last.worker, machine.vote.as_ref()?)));
    let Some((_, latest)) = votes().max_by_key(|(_, vote)| vote.rank) else {
        // A launch takes effect only once all its first machines have saved a record.
        let first = here.iter().filter(|(last, _)| !last.came_late).count();
        return first * 2 >= here[0].0.members.names().len();
    };
    let folders: BTreeSet<_> =
        votes().flat_map(|(name, vote)| [(name, vote.folder), (name, Seat::UNRECORDED.folder)]).collect();
    let is_half_here = |voters: &Voters| {
        voters.iter().filter(|&(name, seat)| folders.contains(&(name, seat.folder))).count() * 2
            >= voters.len()
    };
    latest.voters.iter().all(is_half_here)
}
