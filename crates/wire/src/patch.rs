//! A job record as its difference from one that the receiver holds. A record lists every worker and every worker
//! holds it, so whole records would make each release cost the square of their number.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Not,
    sync::Arc,
};

use reshuffle_agreement::{Ancestors, BallotNumber, RunId, Seal, Seat, Term, Voters};
use reshuffle_plan::{Epoch, JobSpec, Membership, Portion};
use serde::{Deserialize, Serialize};

use crate::{
    job_state::{EffectiveLaunch, Release},
    record::{Decisions, JobName, JobRecord},
    roster::{RequestId, Roster, WorkerEntry},
    stored::UnknownFields,
};

/// Every part that is absent is as in the base.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Patch {
    /// The number of the record that it applies to. Absent if it needs none.
    base: Option<BallotNumber>,
    number: BallotNumber,
    #[serde(default, skip_serializing_if = "Not::not")]
    is_committed: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    seal: Option<Seal>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    job: Option<Box<(RunId, Option<JobName>, JobSpec)>>,
    /// The home and its trail count as parts of `job`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    home: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    trail: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    roster: Option<Box<RosterChange>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    release: Option<ReleaseChange>,
    /// The frontier and the unknown fields are never taken from the base.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    frontier: Option<Epoch>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unknown: Option<UnknownFields>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    voters: Entries<Seat>,
    /// Each against the new voters.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    earlier_voters: Vec<Entries<Seat>>,
    /// Absent if they are the [usual ones](usual_ancestors).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    ancestors: Option<Ancestors>,
}

/// This lets an `Arc` of it be compared by its address. A job's settings have no NaN.
impl Eq for Patch {}

/// The entries of a map that are new or different, and without a value those that are gone.
type Entries<V> = Vec<(String, Option<V>)>;

/// The names that one membership has and the other lacks.
type NameChanges = Vec<String>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct RosterChange {
    version: u64,
    launch: EffectiveLaunch,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_request: Option<RequestId>,
    workers: Entries<WorkerEntry>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum ReleaseChange {
    Unset,
    /// The serial, the portion, its members against the new roster's, and whether it is early.
    Set(u64, Portion, NameChanges, bool),
}

impl Patch {
    /// From `base`, or from nothing, to `record`.
    pub fn between(base: Option<&JobRecord>, record: &JobRecord) -> Self {
        // No ballot made a record of term 0. It was converted from an earlier format, and its copies may differ.
        let base = base.filter(|base| base.run == record.run && base.number.term > Term(0));
        let (old, new) = (base.map(|base| &base.payload), &record.payload);
        let roster = old.is_none_or(|old| old.roster != new.roster).then(|| {
            let workers = entries(old.map(|old| old.roster.workers()), new.roster.workers());
            let Roster { version, launch, last_request, .. } = new.roster;
            Box::new(RosterChange { version, launch, last_request, workers })
        });
        let release =
            old.is_none_or(|old| (&old.release, old.is_early) != (&new.release, new.is_early)).then(|| {
                new.release.as_ref().map_or(ReleaseChange::Unset, |release| {
                    let members = name_changes(Some(&new.roster.members), &release.members);
                    ReleaseChange::Set(release.serial, release.portion(), members, new.is_early)
                })
            });
        let is_same_job = old.is_some_and(|old| {
            (&old.name, &old.spec, &old.home, &old.trail) == (&new.name, &new.spec, &new.home, &new.trail)
        });
        Self {
            base: base.map(|base| base.number),
            number: record.number,
            is_committed: record.is_committed,
            seal: record.seal,
            job: (!is_same_job).then(|| Box::new((record.run, new.name.clone(), new.spec.clone()))),
            roster,
            release,
            home: new.home.as_ref().filter(|_| !is_same_job).cloned(),
            trail: if is_same_job { Vec::new() } else { new.trail.clone() },
            frontier: new.frontier,
            unknown: new.unknown.clone(),
            voters: entries(base.map(|base| &*base.voters), &record.voters),
            earlier_voters: record
                .earlier_voters
                .iter()
                .map(|list| entries(Some(&record.voters), list))
                .collect(),
            ancestors: Some(record.ancestors.clone()).filter(|it| {
                *it != usual_ancestors(base.map(|it| it.number), record.number, record.is_committed)
            }),
        }
    }

    /// The number of the record that the patch yields.
    pub fn number(&self) -> BallotNumber {
        self.number
    }

    pub fn is_committed(&self) -> bool {
        self.is_committed
    }

    /// Absent if it is for another record than `held`, or makes no sense.
    pub fn apply(&self, held: Option<&JobRecord>) -> Option<JobRecord> {
        let base = match self.base {
            Some(number) => Some(held.filter(|held| held.number == number)?),
            None => None,
        };
        let old = base.map(|base| &base.payload);
        let (run, name, spec) = match &self.job {
            Some(job) => Some((**job).clone()).filter(|(.., spec)| spec.is_valid())?,
            None => (base?.run, old?.name.clone(), old?.spec.clone()),
        };
        let home = if self.job.is_some() { self.home.clone() } else { old?.home.clone() };
        let trail = if self.job.is_some() { self.trail.clone() } else { old?.trail.clone() };
        let roster = match self.roster.as_deref() {
            Some(RosterChange { version, launch, last_request, workers }) => {
                Roster::new(*version, *launch, with_entries(old.map(|old| old.roster.workers()), workers))
                    .ok()?
                    .after(*last_request)
            }
            None => old?.roster.clone(),
        };
        let (release, is_early) = match self.release.clone() {
            Some(ReleaseChange::Set(serial, Portion { epoch, checkpoint }, members, is_early)) => {
                let members = with_names(Some(&roster.members), &members)?;
                (
                    Some(Release {
                        serial: Some(serial).filter(|&it| it < u64::MAX / 2)?,
                        epoch,
                        checkpoint,
                        members,
                    }),
                    is_early,
                )
            }
            Some(ReleaseChange::Unset) => (None, false),
            None => (old?.release.clone(), old?.is_early),
        };
        let voters: Voters = match base {
            Some(base) if self.voters.is_empty() => base.voters.clone(),
            _ => Arc::new(with_entries(base.map(|base| &*base.voters), &self.voters)),
        };
        let earlier_voters =
            self.earlier_voters.iter().map(|list| Arc::new(with_entries(Some(&voters), list))).collect();
        let Self { number, is_committed, seal, frontier, ref unknown, .. } = *self;
        let payload = Decisions {
            name,
            spec,
            roster,
            release,
            is_early,
            frontier,
            home,
            trail,
            unknown: unknown.clone(),
        };
        let ancestors =
            self.ancestors.clone().unwrap_or_else(|| usual_ancestors(self.base, number, is_committed));
        Some(JobRecord { run, number, voters, earlier_voters, ancestors, is_committed, payload, seal })
    }
}

/// A proposal nearly always follows the committed record that its holders have.
fn usual_ancestors(base: Option<BallotNumber>, number: BallotNumber, is_committed: bool) -> Ancestors {
    let base = base.filter(|_| !is_committed);
    base.map_or_else(Ancestors::default, |base| Ancestors::default().followed_by(base, number))
}

fn entries<V: Clone + PartialEq>(old: Option<&BTreeMap<String, V>>, new: &BTreeMap<String, V>) -> Entries<V> {
    let changed = new.iter().filter(|&(name, value)| old.and_then(|old| old.get(name)) != Some(value));
    let gone = old.into_iter().flat_map(BTreeMap::keys).filter(|name| !new.contains_key(*name));
    changed
        .map(|(name, value)| (name.clone(), Some(value.clone())))
        .chain(gone.map(|name| (name.clone(), None)))
        .collect()
}

fn with_entries<V: Clone>(old: Option<&BTreeMap<String, V>>, entries: &Entries<V>) -> BTreeMap<String, V> {
    let mut map = old.cloned().unwrap_or_default();
    for (name, value) in entries {
        match value {
            Some(value) => map.insert(name.clone(), value.clone()),
            None => map.remove(name),
        };
    }
    map
}

fn name_changes(old: Option<&Membership>, new: &Membership) -> NameChanges {
    if old == Some(new) { Vec::new() } else { in_only_one(old, new.names()) }
}

fn with_names(old: Option<&Membership>, changes: &[String]) -> Option<Membership> {
    if changes.is_empty() { old.cloned() } else { Membership::new(in_only_one(old, changes)).ok() }
}

fn in_only_one(one: Option<&Membership>, other: &[String]) -> Vec<String> {
    let one = BTreeSet::from_iter(one.into_iter().flat_map(Membership::names));
    one.symmetric_difference(&other.iter().collect()).map(|&name| name.clone()).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use reshuffle_agreement::{FolderMark, ProcessMark};
    use reshuffle_plan::{SchemeKind, SizeProfile};

    use super::*;
    use crate::message::{read_control, write_control};

    fn record(count: u64, members: Membership, released: Option<Membership>, process: u32) -> JobRecord {
        let spec = JobSpec::of_sizes(SchemeKind::Ring, 2.0, SizeProfile::of(4, |_| 10));
        let seats = |process| {
            let seat = Seat { folder: FolderMark(7), process: ProcessMark(process) };
            Arc::new(members.names().iter().map(|name| (name.clone(), seat)).collect())
        };
        let number = |count| BallotNumber { term: Term(1), count, ..BallotNumber::default() };
        let release = released.map(|members| Release { serial: count, epoch: 3, checkpoint: None, members });
        JobRecord {
            number: number(count),
            voters: seats(process),
            earlier_voters: (0..process).map(seats).collect(),
            ancestors: (1..=process).fold(Ancestors::default(), |all, ago| {
                all.followed_by(number(count.saturating_sub(ago.into())), number(count))
            }),
            is_committed: process == 0,
            ..JobRecord::origin(
                RunId(1),
                Decisions { release, ..Decisions::first(None, spec, members.clone()) },
            )
        }
    }

    fn records() -> impl Strategy<Value = JobRecord> {
        let members =
            || prop::collection::btree_set("w[0-4]", 1..4).prop_map(|it| Membership::new(it).unwrap());
        (0..3u64, members(), prop::option::of(members()), 0..3u32)
            .prop_map(|(count, members, released, process)| record(count, members, released, process))
    }

    fn encoded(patch: &Patch) -> Vec<u8> {
        let mut bytes = Vec::new();
        write_control(patch, &mut bytes);
        bytes
    }

    proptest! {
        #[test]
        fn a_patch_yields_its_record_from_its_base_and_from_no_other(base in records(), new in records(), other in records()) {
            let (patch, _): (Patch, _) = read_control(&encoded(&Patch::between(Some(&base), &new))).unwrap();
            prop_assert_eq!(patch.apply(Some(&base)), Some(new.clone()));
            prop_assert!(other.number == base.number || patch.apply(Some(&other)).is_none());
            prop_assert_eq!(Patch::between(None, &new).apply(Some(&other)), Some(new));
        }
    }

    #[test]
    fn a_release_costs_each_of_4000_workers_as_much_as_each_of_two() {
        let bytes = [2, 4000].map(|workers| {
            let members = Membership::numbered(workers).unwrap();
            let [base, new] = [1, 2].map(|count| record(count, members.clone(), Some(members.clone()), 0));
            encoded(&Patch::between(Some(&base), &new)).len()
        });
        assert_eq!(bytes[0], bytes[1]);
    }
}
