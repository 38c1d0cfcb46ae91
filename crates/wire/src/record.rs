//! The job record, which is the payload of [ballots](reshuffle_agreement), and how a holder says which it has.

use std::{fmt, str::FromStr};

pub use reshuffle_agreement::Seat;
use reshuffle_agreement::{Ancestors, BallotNumber, FolderMark, Holder, ProcessMark, Record, RunId};
use reshuffle_plan::{Epoch, JobId, JobSpec, Membership, SchemeKind, grid::GridKey};
use serde::{Deserialize, Serialize};

use crate::{frame::Incarnation, job_state::Release, roster::Roster, stored::UnknownFields};

pub type JobRecord = Record<Decisions>;
pub type JobHolder = Holder<Decisions>;

/// What `--job` gives.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct JobName(String);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a job's name takes 1 to 128 letters, digits, '-', '_' and '.', and does not start with '.'")]
pub struct BadJobName;

impl JobName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for JobName {
    type Error = BadJobName;

    fn try_from(name: String) -> Result<Self, BadJobName> {
        Membership::check_name(&name).map(|()| Self(name)).map_err(|_| BadJobName)
    }
}

impl FromStr for JobName {
    type Err = BadJobName;

    fn from_str(name: &str) -> Result<Self, BadJobName> {
        name.to_owned().try_into()
    }
}

impl fmt::Display for JobName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// All that slices follow from, and so all that masters must agree on. [`crate::stored`] says how to add a field.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Decisions {
    pub name: Option<JobName>,
    pub spec: JobSpec,
    pub roster: Roster,
    pub release: Option<Release>,
    /// The release was made before its slices were whole, as every trainer had asked.
    pub is_early: bool,
    /// The epoch after the highest that a job with readers has released in any order. Absent if that is the one
    /// after its last release, as it is until the job goes back or changes its order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub frontier: Option<Epoch>,
    /// The job's `--manifest`, beside which its changes and takedowns lie. A master that is given another, or none, can
    /// tell by this. Absent if the job has none, in records up to 0.3.0, and in those of 0.4.0 without readers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub home: Option<String>,
    /// The paths through which links at `home` have led while they had the job's manifest, the latest last. The job keeps
    /// to those when the links move on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub trail: Vec<String>,
    /// Fields that a later release has stored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unknown: Option<UnknownFields>,
}

impl Decisions {
    /// The decisions of a job that is being founded.
    pub fn first(name: Option<JobName>, spec: JobSpec, members: Membership) -> Self {
        Self {
            name,
            spec,
            roster: Roster::first(members),
            release: None,
            is_early: false,
            frontier: None,
            home: None,
            trail: Vec::new(),
            unknown: None,
        }
    }

    /// Whether nothing has been released or changed since the job was founded.
    pub fn are_the_first(&self) -> bool {
        self.release.is_none() && self.roster.version == 1
    }

    #[must_use]
    pub fn releasing(self, release: Release, is_early: bool) -> Self {
        let is_ahead = |&epoch: &Epoch| self.spec.grid.is_some() && epoch > release.epoch.saturating_add(1);
        let frontier = Some(self.first_unreleased()).filter(is_ahead);
        Self { release: Some(release), is_early, frontier, ..self }
    }

    /// No epoch from this one on has been released in any of the job's orders, so no checkpoint lies within one.
    pub fn first_unreleased(&self) -> Epoch {
        let after_the_last = self.release.as_ref().map(|release| release.epoch.saturating_add(1));
        self.frontier.or(after_the_last).unwrap_or(self.spec.epoch_offset())
    }

    /// How many releases there have been.
    pub fn serial(&self) -> u64 {
        self.release.as_ref().map_or(0, |release| release.serial)
    }
}

/// The job for which a change of the corpus was worked out. That can take hours, in which another job may get its address.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MeantJob {
    name: Option<JobName>,
    id: JobId,
    /// The digests of its additions, which decide what the ids of added samples mean.
    additions: Vec<[u8; 32]>,
}

impl MeantJob {
    pub fn new(name: Option<JobName>, spec: &JobSpec) -> Self {
        Self { name, id: spec.id(), additions: spec.additions().iter().map(|it| it.digest).collect() }
    }

    /// Whether these decisions are of that job, as it was or with more changes.
    pub fn fits(&self, decided: &Decisions) -> bool {
        let found = Self::new(decided.name.clone(), &decided.spec);
        (&found.name, found.id) == (&self.name, self.id) && found.additions.starts_with(&self.additions)
    }
}

/// The settings that a master's flags can contradict, and the id that they come to.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobKey {
    pub id: JobId,
    pub seed: u64,
    pub scheme: SchemeKind,
    pub spare: f64,
    pub corpus: [u8; 32],
    #[serde(default)]
    pub grid: Option<GridKey>,
}

impl JobKey {
    pub fn of(spec: &JobSpec) -> Self {
        let &JobSpec { seed, scheme, spare, corpus, ref grid, .. } = spec;
        Self { id: spec.id(), seed, scheme, spare, corpus, grid: grid.as_ref().map(|grid| grid.key()) }
    }
}

/// The holder's record, if that is a founding which may never have passed, and in which nothing is decided.
pub fn unfinished_founding(holder: &JobHolder) -> Option<&JobRecord> {
    holder.record().filter(|it| !it.is_committed && it.payload.are_the_first())
}

/// Says which record a holder has. Its size does not grow with the job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordLabel {
    pub name: Option<JobName>,
    pub job: JobKey,
    pub run: RunId,
    pub number: BallotNumber,
    #[serde(default, skip_serializing_if = "Ancestors::is_empty")]
    pub ancestors: Ancestors,
    pub is_committed: bool,
    /// As [`JobSpec::changes_mark`].
    pub changes: u64,
    /// As [`Decisions::are_the_first`].
    pub is_founding: bool,
}

impl RecordLabel {
    pub fn of(record: &JobRecord) -> Self {
        let &Record { run, number, is_committed, ref payload, .. } = record;
        Self {
            name: payload.name.clone(),
            job: JobKey::of(&payload.spec),
            run,
            number,
            ancestors: record.ancestors.clone(),
            is_committed,
            changes: payload.spec.changes_mark(),
            is_founding: payload.are_the_first(),
        }
    }

    pub fn is_unfinished_founding(&self) -> bool {
        self.is_founding && !self.is_committed
    }

    /// Whether this is an [`unfinished_founding`], and the other a run of the same job that has got further.
    pub fn gives_way_to(&self, other: &Self) -> bool {
        let is_same_job = (&self.name, self.job.id) == (&other.name, other.job.id);
        is_same_job && self.is_unfinished_founding() && !other.is_founding
    }

    /// As [`Record::passes_over`].
    pub fn passes_over(&self, other: &Self) -> bool {
        other.is_committed && other.run == self.run && self.ancestors.pass_over(self.number, other.number)
    }

    /// Of two copies of one run, the one with the greater rank says more.
    pub fn rank(&self) -> (BallotNumber, bool) {
        (self.number, self.is_committed)
    }
}

/// How a holder stands, as it tells a master that it meets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HolderSummary {
    pub promised: BallotNumber,
    pub record: Option<RecordLabel>,
}

impl HolderSummary {
    pub fn of(holder: &JobHolder) -> Self {
        Self { promised: holder.promised(), record: holder.record().map(RecordLabel::of) }
    }
}

/// Every worker sees these marks, and other workers' incarnations. Both rest on the folder's secret, so that it cannot
/// pass for another with them.
pub fn seat_of(folder_secret: u64, incarnation: Incarnation) -> Seat {
    let mark = |process: &[u8]| {
        let hash = blake3::derive_key(
            "reshuffle: a voter's mark",
            &[&folder_secret.to_le_bytes(), process].concat(),
        );
        u64::from_le_bytes(hash.as_chunks().0[0])
    };
    Seat { folder: FolderMark(mark(&[])), process: ProcessMark(mark(&incarnation.0.to_le_bytes()) as u32) }
}
